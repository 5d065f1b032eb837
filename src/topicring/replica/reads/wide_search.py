"""Serves plain queries on wide vectors, whose scan takes milliseconds and runs in a thread.

A query freezes its own rows, with its ownership, lease and pending writes, before it is queued. The
queries that are queued when a pass begins share its reads of the codes, and nothing else. The
radius is known only afterwards, so only then are the pending writes checked. If one could change
the hits, the query waits for it and is searched again.
"""

import asyncio
import functools
from collections import deque
from collections.abc import Awaitable
from dataclasses import dataclass

from topicring.index.pending_search import MAX_PASS_SEARCHES, PendingSearch, run_searches
from topicring.model.descriptor import MAX_PAYLOAD_BYTES
from topicring.model.errors import OverloadedError
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import (
    HITS_DECODER,
    LeaseClaim,
    RawHit,
    Redirect,
    SearchReply,
    SearchRequest,
)
from topicring.replica.reads.cold import TIMEOUT_SHARE, load_from_disk
from topicring.replica.reads.freshness import read_fresh
from topicring.replica.reads.search import find_scope, may_change_hits
from topicring.replica.replica import Replica
from topicring.replica.state.pending import PendingCommands
from topicring.runtime.environment import Runtime
from topicring.runtime.memory_budget import Reservation

# Bounds the memory of frozen rows, and the time by which a burst delays the queries after it.
MAX_QUEUED_SEARCHES = 4 * MAX_PASS_SEARCHES

_Job = tuple[PendingSearch, asyncio.Future[bytes]]
# The hits of a search, and its final radius.
_Outcome = tuple[list[RawHit], float]


@dataclass(slots=True)
class _FrozenSearch:
    search: PendingSearch
    reply: SearchReply  # Without hits.
    writes: PendingCommands
    lease: LeaseClaim | None = None


class WideSearchService:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._queue: deque[_Job] = deque()
        self._scanner: asyncio.Task[None] | None = None  # It ends when the queue is empty.

    async def search(self, replica: Replica, request: SearchRequest) -> SearchReply | Redirect:
        # The sizes of the hits are known only once a whole pass has built its replies.
        memory = Reservation(self._runtime.memory_budget, "replies")
        memory.expect_bytes(request.k * MAX_PAYLOAD_BYTES)
        try:
            return await self._search_until_fresh(replica, request)
        finally:
            memory.release()

    async def _search_until_fresh(
        self, replica: Replica, request: SearchRequest
    ) -> SearchReply | Redirect:
        deadline = self._runtime.get_time() + TIMEOUT_SHARE * request.timeout
        outcome: _Outcome | None = None
        while True:
            if len(self._queue) >= MAX_QUEUED_SEARCHES:
                raise OverloadedError(f"{len(self._queue)} searches are waiting for a scan")
            attempt = functools.partial(_freeze_search, previous=outcome)
            result = read_fresh(replica, request, attempt)
            frozen = await result if isinstance(result, Awaitable) else result
            if isinstance(frozen, Redirect):
                return frozen
            with replica.search_meter.time_search():
                hits = HITS_DECODER.decode(await self._run_search(frozen.search, deadline))
            outcome = hits, frozen.search.search.radius
            if not may_change_hits(replica.state, frozen.writes, request.vector, *outcome):
                frozen.reply.hits, frozen.reply.lease = hits, frozen.lease
                return frozen.reply

    async def _run_search(self, search: PendingSearch, deadline: float) -> bytes:
        loop = asyncio.get_running_loop()
        result: asyncio.Future[bytes] = loop.create_future()
        self._queue.append((search, result))
        if self._scanner is None or self._scanner.done():
            self._scanner = loop.create_task(self._run_passes())
        try:
            async with asyncio.timeout(deadline - self._runtime.get_time()):
                return await result
        except TimeoutError:
            raise OverloadedError("the scan of a wide range did not finish in time") from None
        finally:
            search.search.cancel()

    async def _run_passes(self) -> None:
        """Run one pass at a time, because a peer has one core."""
        while self._queue:
            jobs: list[_Job] = []
            while self._queue and len(jobs) < MAX_PASS_SEARCHES:
                if not (job := self._queue.popleft())[1].done():
                    jobs.append(job)
            run = functools.partial(run_searches, [search for search, _ in jobs])
            try:
                encoded_hits = await load_from_disk(self._runtime, run)
            except Exception as error:
                for _, result in jobs:
                    if not result.done():
                        result.set_exception(error)
                continue
            for (_, result), encoded in zip(jobs, encoded_hits, strict=True):
                if not result.done():
                    result.set_result(encoded)


def _freeze_search(
    replica: Replica, request: SearchRequest, pending: PendingCommands, previous: _Outcome | None
) -> _FrozenSearch | Redirect | None:
    """The `ReadAttempt` of a wide query. A `previous` outcome predicts which writes matter."""
    version = request.generation, request.configuration_index
    interval, records = find_scope(replica, request.interval, version, pending)
    if interval is None:
        return Redirect(records)
    writes = PendingCommands(command for command in pending if isinstance(command, Write))
    if previous and may_change_hits(replica.state, writes, request.vector, *previous):
        return None
    search = replica.state.table.freeze_search(request.vector, request.k, request.radius, interval)
    answered = None if interval == request.interval else interval
    return _FrozenSearch(search, SearchReply(answered, [], records), writes)
