"""Serves batches, and queries with options, without holding the event loop.

A single query gets two slices of work in its handler. Anything longer runs on a frozen view of the
table, in the turns of a `FairScheduler`: on the event loop, or in a worker thread if one query
alone exceeds a slice. A view's radii are not known when it is taken, so it first waits briefly for
every pending write. If one takes longer, the queries are searched without it, and only those whose
hits it could change wait further.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from topicring.curve.interval import Interval
from topicring.index.view import FilteredHits, TableView
from topicring.model.errors import OverloadedError
from topicring.model.filters import Version7TextTest, list_text_tests
from topicring.model.query import Query
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import (
    HITS_DECODER,
    LeaseClaim,
    Redirect,
    SelectReply,
    SelectRequest,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.meter import SearchMeter
from topicring.replica.reads.cold import TIMEOUT_SHARE, convert_disk_error, load_from_disk
from topicring.replica.reads.freshness import read_fresh
from topicring.replica.reads.search import find_scope, may_change_hits
from topicring.replica.replica import Replica
from topicring.replica.state.pending import PendingCommands
from topicring.runtime.scheduler import FairScheduler, Job
from topicring.runtime.tasks import cancel_tasks
from topicring.storage.errors import CorruptDataError, DiskFailedError

# In the units of `index.view`: 0.5 to 1 ms.
SLICE_WORK = 30_000
# As much as the payload reads of a plain query. A search beyond it starts again in the thread.
HANDLER_SLICE_COUNT = 2
# One that has missed the page cache first gets this much in a disk thread: about 100 misses.
DISK_SEARCH_WORK = 10 * SLICE_WORK
# Each view holds a byte for each row, and keeps merged segments from being freed.
MAX_VIEW_COUNT = 32
# The coordinator asks again for the queries that do not fit.
MAX_REPLY_BYTES = 4 << 20
# The unfinished replies of all views take at most this share of the memory budget for requests.
# Sending one early frees its memory, and costs only a call.
UNFINISHED_REPLY_SHARE = 1 / 16
LAG_POLL_INTERVAL = 0.05
# With a live leader, waiting this long is cheaper than searching some queries twice.
MAX_COMMIT_WAIT = 0.15


@dataclass(slots=True)
class DeferredFilteredSearch:
    reply: SelectReply  # Without hits.
    view: TableView
    interval: Interval
    meter: SearchMeter
    lease: LeaseClaim | None = None
    # Whether a write that was pending at the view's time could change the hits of a vector.
    is_affected: Callable[[bytes, FilteredHits], bool] | None = None

    def add_hits(self, query: Query, filtered_hits: FilteredHits) -> None:
        is_skipped = self.is_affected and self.is_affected(query.vector, filtered_hits)
        self.reply.hits.append(b"" if is_skipped else filtered_hits.encoded_hits)


_Attempted = SelectReply | Redirect | DeferredFilteredSearch


class FilteredSearchService:
    def __init__(self, context: ReplicaContext) -> None:
        self._runtime = context.runtime
        self._overload = context.endpoint.overload
        self._scheduler = FairScheduler(
            self._runtime.get_time, lambda function: self._runtime.run_at_low_priority(function)
        )

    def select_hits(
        self, replica: Replica, request: SelectRequest
    ) -> SelectReply | Redirect | Awaitable[SelectReply | Redirect]:
        """The reply has b"" for a query that must wait for a pending write."""
        _check_text_rules(request)
        deadline = self._runtime.get_time() + TIMEOUT_SHARE * request.timeout
        result = read_fresh(replica, request, self._attempt_search)
        if isinstance(result, (SelectReply, Redirect)):
            return result
        if isinstance(result, DeferredFilteredSearch):
            return self._finish_search(request, result, deadline)
        return self._select_after_wait(replica, request, result, deadline)

    async def _select_after_wait(
        self,
        replica: Replica,
        request: SelectRequest,
        result: Awaitable[_Attempted],
        deadline: float,
    ) -> SelectReply | Redirect:
        waiting = asyncio.ensure_future(result)
        try:
            await asyncio.wait([waiting], timeout=min(MAX_COMMIT_WAIT, request.timeout / 4))
            if not waiting.done() and (replica.machine.pending or replica.machine.unacknowledged):
                attempt = functools.partial(self._attempt_search, waits_for_writes=False)
                early_result = read_fresh(replica, request, attempt)
                reply = await self._finish_search(request, early_result, deadline)
                if isinstance(reply, Redirect):
                    return reply
                if any(reply.hits):
                    return reply
            return await self._finish_search(request, waiting, deadline)
        finally:
            await cancel_tasks([waiting])
            if not waiting.cancelled():
                waiting.exception()  # Marks it as retrieved.

    def _attempt_search(
        self,
        replica: Replica,
        request: SelectRequest,
        pending: PendingCommands,
        waits_for_writes: bool = True,
    ) -> _Attempted | None:
        state = replica.state
        interval, records = find_scope(replica, request.interval, request.version, pending)
        if interval is None:
            return Redirect(records)
        reply = SelectReply(interval, [], records)
        state.table.is_filtered |= any(request.filters.values())
        if len(request.queries) == 1:
            query = _restore_query(request, 0)
            if filtered_hits := state.table.try_search(
                query, interval, HANDLER_SLICE_COUNT * SLICE_WORK
            ):
                encoded_hits, radius = filtered_hits
                if pending and may_change_hits(
                    state, pending, query.vector, HITS_DECODER.decode(encoded_hits), radius
                ):
                    return None
                reply.hits.append(encoded_hits)
                return reply
        writes = [command for command in pending if isinstance(command, Write)]
        if writes and waits_for_writes:
            return None
        if state.table.is_filtered:
            replica.request_indexes()
        view = state.table.freeze_view()
        view.has_missed_cache = len(request.queries) == 1 and state.table.has_missed_cache
        pending = PendingCommands(writes)  # A frozen copy.

        def is_affected(vector: bytes, filtered_hits: FilteredHits) -> bool:
            view.work += sum(write.row_count for write in writes)
            hits = HITS_DECODER.decode(filtered_hits.encoded_hits)
            return may_change_hits(state, pending, vector, hits, filtered_hits.radius)

        return DeferredFilteredSearch(
            reply, view, interval, replica.search_meter, is_affected=is_affected if writes else None
        )

    async def _finish_search(
        self,
        request: SelectRequest,
        result: _Attempted | Awaitable[_Attempted],
        deadline: float,
    ) -> SelectReply | Redirect:
        if isinstance(result, Awaitable):
            result = await result
        if not isinstance(result, DeferredFilteredSearch):
            return result
        try:
            async with asyncio.timeout(deadline - self._runtime.get_time()):
                if result.view.has_missed_cache:
                    await self._search_in_disk_thread(request, result)
                if not result.reply.hits:
                    await self._run_job(request, result)
        except TimeoutError:
            if not result.reply.hits:
                raise OverloadedError(
                    f"a costly query did not finish in {request.timeout:.3g} s"
                ) from None
        except (CorruptDataError, DiskFailedError) as error:
            raise convert_disk_error(error) from error
        result.reply.lease = result.lease
        return result.reply

    async def _search_in_disk_thread(
        self, request: SelectRequest, deferred: DeferredFilteredSearch
    ) -> None:
        """A cheap query waits for the disk outside any turn, where `check_disk_backlog` sees it."""
        query, view = _restore_query(request, 0), deferred.view
        search = functools.partial(
            view.try_search, query, deferred.interval, DISK_SEARCH_WORK, True
        )
        if filtered_hits := await load_from_disk(self._runtime, search):
            deferred.add_hits(query, filtered_hits)

    async def _run_job(self, request: SelectRequest, deferred: DeferredFilteredSearch) -> None:
        self._scheduler.check_job_limit(request.client_id, MAX_VIEW_COUNT)
        with self._scheduler.open_job(request.client_id) as job, deferred.meter.time_search():
            await self._search_view(request, deferred, job)

    async def _search_view(
        self, request: SelectRequest, deferred: DeferredFilteredSearch, job: Job
    ) -> None:
        view, interval, hits = deferred.view, deferred.interval, deferred.reply.hits
        byte_count = 0
        while len(hits) < len(request.queries) and byte_count < self._get_max_reply_bytes():
            first = len(hits)
            if len(request.queries) == 1 or not await self._search_slice(request, deferred, job):
                indices = range(len(hits), len(request.queries))
                queries = (_restore_query(request, index) for index in indices)
                steps = view.iterate_next_searches(queries, interval)
                for result in await self._scheduler.run_steps(job, steps, self._wait_for_spare_cpu):
                    deferred.add_hits(_restore_query(request, len(hits)), result)
            byte_count += sum(map(len, hits[first:]))

    def _get_max_reply_bytes(self) -> float:
        shared_bytes = UNFINISHED_REPLY_SHARE * self._runtime.memory_budget.request_limit
        return min(MAX_REPLY_BYTES, shared_bytes / self._scheduler.job_count)

    async def _search_slice(
        self, request: SelectRequest, deferred: DeferredFilteredSearch, job: Job
    ) -> bool:
        """Answer the next queries. Return False if that stops at one which exceeds a slice."""
        view, hits = deferred.view, deferred.reply.hits
        await self._wait_for_spare_cpu()
        async with self._scheduler.take_turn(job):
            await asyncio.sleep(0)  # One slice for each iteration of the event loop.
            final_work = view.work + SLICE_WORK
            while len(hits) < len(request.queries) and view.work < final_work:
                query = _restore_query(request, len(hits))
                if not (filtered_hits := view.try_search(query, deferred.interval, SLICE_WORK)):
                    return False
                deferred.add_hits(query, filtered_hits)
        return True

    async def _wait_for_spare_cpu(self) -> None:
        """Plain queries come first. A thread competes with them too, if the host lacks cores."""
        while self._overload.is_lagging():
            await asyncio.sleep(LAG_POLL_INTERVAL)


def _check_text_rules(request: SelectRequest) -> None:
    """Refuse what a coordinator of release 0.6.0 has compiled by its own rules.

    It would take any error but an overload for an outage of the range, in its other reads too.
    """
    for clauses in request.filters.values():
        for test in list_text_tests(clauses):
            if test.depends_on_version and not isinstance(test, Version7TextTest):
                raise OverloadedError("words and time bounds need an entry peer newer than 0.6.0")


def _restore_query(request: SelectRequest, index: int) -> Query:
    query, filter_number = request.queries[index]
    clauses = request.filters[filter_number]
    return replace(query, filter=clauses) if clauses else query
