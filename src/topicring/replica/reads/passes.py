"""Groups the waiting searches of wide vectors into passes, which share only their reads of codes.

The searches of clients that have no other one share passes. A client with several has passes of its
own, so that no other client waits for those.
"""

import asyncio
from collections import deque
from collections.abc import Hashable

from topicring.index.pending_search import MAX_PASS_SEARCHES, PendingSearch, iterate_pass
from topicring.runtime.jobs import resolve_future
from topicring.runtime.scheduler import Client, FairScheduler
from topicring.runtime.tasks import TaskSet

_Entry = tuple[PendingSearch, asyncio.Future[None]]


class PassQueue:
    def __init__(self, scheduler: FairScheduler) -> None:
        self._scheduler = scheduler
        # By client id; None is for the shared passes. Each has a task until it is empty.
        self._queues: dict[Hashable, deque[_Entry]] = {}
        self._tasks = TaskSet(is_critical=False)

    async def run_in_pass(self, client: Client, pending: PendingSearch) -> None:
        """Return once `pending` has its hits, or has left its pass because it is costly."""
        owner = client.id if client.job_count > 1 else None
        if (queue := self._queues.get(owner)) is None:
            queue = self._queues[owner] = deque()
            self._tasks.spawn(self._run_passes(owner, queue))
        waiter = asyncio.get_running_loop().create_future()
        queue.append((pending, waiter))
        try:
            await waiter
        except asyncio.CancelledError:
            pending.search.cancel()
            raise

    async def _run_passes(self, owner: Hashable, queue: deque[_Entry]) -> None:
        try:
            while queue:
                entries: list[_Entry] = []
                while queue and len(entries) < MAX_PASS_SEARCHES:
                    if not (entry := queue.popleft())[1].done():
                        entries.append(entry)
                await self._run_pass(owner, entries)
        finally:
            del self._queues[owner]

    async def _run_pass(self, owner: Hashable, entries: list[_Entry]) -> None:
        failure = None
        try:
            with self._scheduler.open_job(owner) as job:
                await self._scheduler.run_steps(job, iterate_pass([entry[0] for entry in entries]))
        except Exception as error:  # Each caller gets it.
            failure = error
        for _, waiter in entries:
            resolve_future(waiter, None, failure)
