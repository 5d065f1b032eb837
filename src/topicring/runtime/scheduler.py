"""Shares one thread between costly requests: in bounded slices, and by the time each has used.

The work of a request is a generator that yields after each bounded *step*. It runs only while its
request awaits it, so a request that expires or is cancelled does no further step. The next *turn*
goes to the client that has used the least time since it became active. A client's turns alternate
between the job that has used the least, so that a cheap one ends soon, and its *favoured* job, so
that some end in time in an overload. See journal/costly-requests.md.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from topicring.model.errors import OverloadedError
from topicring.model.stepwise import Steps
from topicring.runtime.tasks import mark_critical

T = TypeVar("T")

# A slice ends with the first step that ends after this time. A switch of threads takes 0.1 ms.
SLICE_DURATION = 0.005
# A client may open a job while it has under this multiple of the free ones: 70% if it is alone.
CLIENT_SHARE_FACTOR = 4
RESERVED_JOB_SHARE = 1 / 8  # These count as free only for a client that has no job.


@dataclass(slots=True)
class Client:
    id: Hashable
    virtual_time: float  # Start-time fair queueing: it rises by the duration of each turn.
    job_count: int = 0
    turn_count: int = 0
    favoured_sequence: int | None = None  # Of a job that stays so until it ends.


@dataclass(slots=True)
class Job:
    client: Client
    sequence: int
    used_time: float = 0.0


class FairScheduler:
    def __init__(
        self,
        get_time: Callable[[], float],
        run_in_thread: Callable[[Callable[[], Any]], Awaitable[Any]],
    ) -> None:
        self.job_count = 0
        self._get_time = get_time
        self._run_in_thread = run_in_thread
        self._clients: dict[Hashable, Client] = {}  # Those that have open jobs.
        self._waiters: dict[asyncio.Future[None], Job] = {}
        self._is_busy = False  # A job has the turn, or the next one is about to be chosen.
        self._virtual_time = 0.0  # That of the last turn's client, at its start.
        self._sequence = itertools.count()

    def check_job_limit(self, client_id: Hashable, max_job_count: int) -> None:
        """Raise OverloadedError if `client_id` has its share of `max_job_count` open jobs."""
        own_count = client.job_count if (client := self._clients.get(client_id)) else 0
        limit = max_job_count * (1 - RESERVED_JOB_SHARE if own_count else 1)
        if own_count >= CLIENT_SHARE_FACTOR * (limit - self.job_count):
            raise OverloadedError(
                f"{self.job_count} batches or costly queries are in progress, "
                f"{own_count} of them from this client"
            )

    @contextlib.contextmanager
    def open_job(self, client_id: Hashable) -> Iterator[Job]:
        if (client := self._clients.get(client_id)) is None:
            client = self._clients[client_id] = Client(client_id, self._virtual_time)
        client.job_count += 1
        self.job_count += 1
        job = Job(client, next(self._sequence))
        try:
            yield job
        finally:
            if client.favoured_sequence == job.sequence:
                client.favoured_sequence = None
            self.job_count -= 1
            client.job_count -= 1
            if not client.job_count:
                del self._clients[client_id]

    @contextlib.asynccontextmanager
    async def take_turn(self, job: Job) -> AsyncIterator[None]:
        """Exclude all other turns, and charge the duration to `job`. It should be one slice."""
        if self._is_busy:
            await self._wait_for_turn(job)
        self._is_busy, client, start_time = True, job.client, self._get_time()
        # A client gains no credit for the time in which it asked for no turn.
        self._virtual_time = client.virtual_time = max(client.virtual_time, self._virtual_time)
        try:
            yield
        finally:
            duration = self._get_time() - start_time
            job.used_time += duration
            client.virtual_time += duration
            self._end_turn()

    async def run_steps(
        self,
        job: Job,
        steps: Steps[T],
        wait_for_capacity: Callable[[], Awaitable[None]] | None = None,
    ) -> T:
        """Run `steps` in the thread, a slice in each turn. `wait_for_capacity` precedes each."""
        run_slice = functools.partial(self._run_slice, steps)
        while True:
            if wait_for_capacity is not None:
                await wait_for_capacity()
            async with self.take_turn(job):
                results: list[T] = await self._run_in_thread(run_slice)
            if results:
                return results[0]

    def _run_slice(self, steps: Steps[T]) -> list[T]:
        """Return a list with the result of `steps`, or an empty one if they have not ended."""
        end_time = self._get_time() + SLICE_DURATION
        try:
            next(steps)
            while self._get_time() < end_time:
                next(steps)
        except StopIteration as stop:
            return [stop.value]
        return []

    async def _wait_for_turn(self, job: Job) -> None:
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = job
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():  # The turn was granted first.
                self._end_turn()
            raise
        finally:
            del self._waiters[waiter]

    def _end_turn(self) -> None:
        if self._waiters:  # The job that had the turn may ask for its next one before the choice.
            asyncio.get_running_loop().call_soon(self._grant_turn)
        else:
            self._is_busy = False

    @mark_critical
    def _grant_turn(self) -> None:
        waiters = [(waiter, job) for waiter, job in self._waiters.items() if not waiter.done()]
        if not waiters:
            self._is_busy = False
            return
        client = min((job.client for _, job in waiters), key=lambda client: client.virtual_time)
        waiters = [entry for entry in waiters if entry[1].client is client]
        client.turn_count += 1
        if client.turn_count % 2:
            waiter, _ = min(waiters, key=lambda entry: entry[1].used_time)
        else:
            # The newest job has the most time left. In an overload, the oldest is about to expire.
            favoured = [entry for entry in waiters if entry[1].sequence == client.favoured_sequence]
            waiter, job = max(favoured or waiters, key=lambda entry: entry[1].sequence)
            client.favoured_sequence = job.sequence
        waiter.set_result(None)
