"""Completes the plain queries that their handler does not answer at once.

A query on wide vectors, or one that exceeds its handler's limits, runs in a thread, on frozen rows.
Its radius is known only afterwards, so only then are the pending writes checked. If one could
change the hits, the query waits for it and is searched again.
"""

import asyncio
import functools
from collections.abc import Awaitable, Hashable

import msgspec

from topicring.index.hits import iterate_projection
from topicring.index.pending_search import MAX_PASS_SEARCHES, PendingSearch
from topicring.index.view import FilteredHits
from topicring.model.descriptor import MAX_PAYLOAD_BYTES
from topicring.model.errors import OverloadedError
from topicring.model.query import Query
from topicring.protocol.replica_messages import (
    HITS_DECODER,
    Redirect,
    SearchReply,
    SearchRequest,
)
from topicring.replica.reads.cold import TIMEOUT_SHARE, ColdReply, complete_reply, load_from_disk
from topicring.replica.reads.freshness import read_fresh
from topicring.replica.reads.passes import PassQueue
from topicring.replica.reads.search import (
    FrozenSearch,
    freeze_search,
    get_fields,
    may_change_hits,
    restrict_reply,
)
from topicring.replica.replica import Replica
from topicring.runtime.environment import Runtime
from topicring.runtime.memory_budget import Reservation
from topicring.runtime.scheduler import FairScheduler, Job

# Bounds the memory of frozen rows. One client may have about 4 passes of them.
MAX_JOB_COUNT = 6 * MAX_PASS_SEARCHES

_Reply = SearchReply | Redirect
_Attempted = _Reply | ColdReply[SearchReply] | FrozenSearch


class FrozenSearchService:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._scheduler = FairScheduler(
            runtime.get_time, functools.partial(load_from_disk, runtime)
        )
        self._passes = PassQueue(self._scheduler)

    def complete_search(
        self,
        replica: Replica,
        request: SearchRequest,
        client_id: Hashable,
        result: _Attempted | Awaitable[_Attempted],
    ) -> _Reply | Awaitable[_Reply]:
        """`result` is that of `read_fresh` for `attempt_search`."""
        if isinstance(result, FrozenSearch):
            return self._finish_search(replica, request, client_id, result)
        if not isinstance(result, (SearchReply, Redirect, ColdReply)):
            return self._complete_later(replica, request, client_id, result)
        reply, fields = complete_reply(self._runtime, result, request.timeout), get_fields(request)
        return reply if fields is None else restrict_reply(reply, fields)

    async def _complete_later(
        self,
        replica: Replica,
        request: SearchRequest,
        client_id: Hashable,
        waiting: Awaitable[_Attempted],
    ) -> _Reply:
        start_time = self._runtime.get_time()
        result = await waiting
        request.timeout -= self._runtime.get_time() - start_time
        reply = self.complete_search(replica, request, client_id, result)
        return reply if isinstance(reply, (SearchReply, Redirect)) else await reply

    async def _finish_search(
        self, replica: Replica, request: SearchRequest, client_id: Hashable, frozen: FrozenSearch
    ) -> _Reply:
        self._scheduler.check_job_limit(client_id, MAX_JOB_COUNT)
        # The sizes of the hits are known only once the search has built its reply.
        memory = Reservation(self._runtime.memory_budget, ("replies", client_id))
        memory.expect_bytes(request.k * MAX_PAYLOAD_BYTES)
        try:
            with self._scheduler.open_job(client_id) as job:
                return await self._search_until_fresh(replica, request, job, frozen)
        except TimeoutError:
            raise OverloadedError(
                f"a costly query did not finish in {request.timeout:.3g} s"
            ) from None
        finally:
            memory.release()

    async def _search_until_fresh(
        self, replica: Replica, request: SearchRequest, job: Job, frozen: FrozenSearch | Redirect
    ) -> _Reply:
        get_time = self._runtime.get_time
        deadline = get_time() + TIMEOUT_SHARE * request.timeout
        while not isinstance(frozen, Redirect):
            async with asyncio.timeout(deadline - get_time()):
                with replica.search_meter.time_search():
                    encoded_hits, radius = await self._run_search(request, job, frozen)
            hits = HITS_DECODER.decode(encoded_hits) if frozen.writes else []
            if not may_change_hits(replica.state, frozen.writes, request.vector, hits, radius):
                return frozen.build_reply(encoded_hits)
            attempt = functools.partial(freeze_search, previous=(hits, radius))
            result = read_fresh(replica, request, attempt)
            frozen = await result if isinstance(result, Awaitable) else result
        return frozen

    async def _run_search(
        self, request: SearchRequest, job: Job, frozen: FrozenSearch
    ) -> FilteredHits:
        rows, fields = frozen.rows, get_fields(request)
        run_steps = self._scheduler.run_steps
        if not isinstance(rows, PendingSearch):
            query = Query(request.vector, request.k, request.radius, fields=fields)
            return await run_steps(job, rows.iterate_search(query, frozen.interval))
        await self._passes.run_in_pass(job.client, rows)
        encoded_hits = rows.encoded_hits or await run_steps(job, rows.iterate_steps())
        if fields is not None:
            projection = iterate_projection(HITS_DECODER.decode(encoded_hits), fields)
            encoded_hits = msgspec.msgpack.encode(await run_steps(job, projection))
        return FilteredHits(encoded_hits, rows.search.radius)
