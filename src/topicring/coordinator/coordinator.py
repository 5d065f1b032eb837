"""The entry point for the requests that a peer serves on behalf of the whole exchange."""

import functools
import math
from collections import Counter
from collections.abc import Callable, Sequence

from topicring.coordinator.batch_search import BatchSearch
from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.coverage import build_partition
from topicring.coordinator.delegation import (
    DELEGATE_QUERY,
    DelegatedQuery,
    choose_delegate,
    serve_delegated_query,
)
from topicring.coordinator.deletions import check_deletions
from topicring.coordinator.fair_queue import Flow, Ticket
from topicring.coordinator.fanout import RunningRead, run_read
from topicring.coordinator.filtered_search import FilteredSearchPlan, SlotClaim
from topicring.coordinator.leases import ReadClock
from topicring.coordinator.publishers import count_descriptors
from topicring.coordinator.quotas import QuotaEnforcer
from topicring.coordinator.scan import run_scan
from topicring.coordinator.search import (
    MAX_SMALL_K,
    AnswerCallback,
    QueryAnswer,
    SearchPlan,
    create_plan,
)
from topicring.coordinator.source_deletion import SourceSelector, delete_source
from topicring.coordinator.writes import (
    AbandonmentCheck,
    CancellationResult,
    RowResult,
    cancel_request,
    delete_keys,
    register_rows,
)
from topicring.curve.interval import KEY_SPACE_END, Interval, increment_key
from topicring.gossip.gossip import Gossip
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.model.manifest import Manifest
from topicring.model.query import ClientQuery
from topicring.model.read_policy import DEFAULT_READ_POLICY, ReadPolicy
from topicring.protocol.replica_messages import NarrowScanRequest, ScanRequest
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint


def warm_up_kernels(manifest: Manifest) -> None:
    """Compile or load the geometry kernels, so that no query does it on the event loop."""
    build_partition(manifest, []).compute_bounds(bytes(4 * manifest.dimensions))


class Coordinator:
    def __init__(
        self,
        runtime: Runtime,
        endpoint: Endpoint,
        manifest: Manifest,
        gossip: Gossip,
        read_policy: ReadPolicy = DEFAULT_READ_POLICY,
        read_clock: ReadClock = lambda: None,
        get_clock_error: Callable[[], float] = lambda: 0.0,
        get_voter_offset: Callable[[], float] = lambda: math.inf,
    ) -> None:
        self._context = CoordinatorContext(
            runtime, endpoint, manifest, gossip, read_policy, read_clock
        )
        self._context.write_clock.get_clock_error = get_clock_error
        self._context.write_clock.get_voter_offset = get_voter_offset
        self.check_deletions = functools.partial(check_deletions, self._context)
        quotas = QuotaEnforcer(self._context)
        self.charge_rows, self.charge_accounts = quotas.charge_rows, quotas.charge_accounts
        self.admission = self._context.admission
        self.retry_budget = self._context.retry_budget
        self.clock_sources = self._context.clock_sources
        self.landmarks = self._context.landmarks
        self.topology = self._context.topology
        self.delegated_count = 0
        self._is_wide = manifest.is_wide
        endpoint.register(DELEGATE_QUERY, functools.partial(serve_delegated_query, self._context))

    def start(self) -> None:
        context = self._context
        is_restart = context.endpoint.ring_id is not None  # Only the disk can have set it yet.
        context.tasks.spawn(context.landmarks.maintain_entries(is_restart))

    async def close(self) -> None:
        await self._context.tasks.close()

    def start_query(
        self, query: ClientQuery, timeout: float, ticket: Ticket | None, callback: AnswerCallback
    ) -> RunningRead:
        """Like `query`, without a task or a future. See `Fanout.start` for `callback`."""
        context, memory = self._context, None if ticket is None else ticket.memory
        plan: SearchPlan
        if query.filter or query.is_distinct or query.after or query.facets:
            claim = SlotClaim(context, ticket.flow if ticket else Flow(), timeout)
            plan = FilteredSearchPlan(context, query, claim)
        elif context.overload.lag_level and (delegate := choose_delegate(context, query, timeout)):
            self.delegated_count += 1
            return DelegatedQuery(context, query, delegate, timeout, memory).start(callback)
        else:
            plan = create_plan(context, query)
            if ticket is not None and (self._is_wide or query.k > MAX_SMALL_K):
                plan.client_id = ticket.flow.client_id
        plan.memory = memory
        return plan.start(timeout, callback)

    async def query(
        self, query: ClientQuery, timeout: float, ticket: Ticket | None = None
    ) -> QueryAnswer:
        """Return the top k that qualify. UnavailableError if no range answers."""
        return await run_read(functools.partial(self.start_query, query, timeout, ticket))

    async def query_many(
        self, queries: Sequence[ClientQuery], timeout: float, ticket: Ticket | None = None
    ) -> list[QueryAnswer | TopicringError]:
        """Return the result of each query, in order."""
        flow, memory = (ticket.flow, ticket.memory) if ticket else (Flow(), None)
        return await BatchSearch(self._context, queries, timeout, flow, memory).run()

    async def register(
        self,
        batch: DescriptorBatch,
        request_id: bytes,
        timeout: float,
        is_abandoned: AbandonmentCheck = None,
        full_timeout: float | None = None,
        token: str = "",
    ) -> list[RowResult]:
        """Return the result of each row, in request order. Of repeated keys, the last is stored."""
        return await register_rows(
            self._context, batch, request_id, timeout, is_abandoned, full_timeout, token
        )

    async def delete(
        self,
        keys: Sequence[bytes],
        publisher: str | None,
        request_id: bytes,
        timeout: float,
        is_abandoned: AbandonmentCheck = None,
        full_timeout: float | None = None,
        token: str = "",
    ) -> list[RowResult]:
        """Return the result of each key, in request order. `publisher` None may delete any."""
        return await delete_keys(
            self._context,
            keys,
            publisher,
            request_id,
            timeout,
            is_abandoned,
            full_timeout=full_timeout,
            token=token,
        )

    async def delete_source(
        self,
        selector: SourceSelector,
        request_id: bytes,
        timeout: float,
        is_abandoned: AbandonmentCheck = None,
        token: str = "",
    ) -> tuple[dict[bytes, RowResult], list[Interval]]:
        """Return the result of each key that was found, and the intervals that may hold more."""
        return await delete_source(
            self._context, selector, request_id, timeout, is_abandoned, token
        )

    async def cancel_request(
        self, keys: Sequence[bytes], request_id: bytes, timeout: float, token: str = ""
    ) -> list[CancellationResult]:
        """Keep late copies of a write from changing `keys`. Return each key's result."""
        return await cancel_request(self._context, keys, request_id, timeout, token)

    async def get_descriptor(self, key: bytes, timeout: float) -> DescriptorBatch:
        """Return the row with `key`, or an empty batch. UnavailableError if that is unknown."""
        request = ScanRequest(Interval(key, increment_key(key)), 1, None, None, timeout)
        rows, _ = await run_scan(self._context, request)
        return rows

    async def list_descriptors(
        self,
        start: bytes,
        limit: int,
        publisher: str | None,
        source: str | None,
        timeout: float,
        needs_copies: bool = False,
        end: bytes = KEY_SPACE_END,
    ) -> tuple[DescriptorBatch, bytes | None]:
        """Return a page of at most `limit` matches, and the `start` of the next page if any."""
        request = ScanRequest(
            Interval(start, end),
            limit,
            publisher,
            source,
            timeout,
            needs_copies=needs_copies,
        )
        return await run_scan(self._context, request)

    async def list_digests(
        self, start: bytes, limit: int, publisher: str | None, timeout: float, needs_copies: bool
    ) -> tuple[DescriptorBatch, bytes | None]:
        """Like `list_descriptors`, with `DescriptorBatch.from_digests` for a page."""
        request = NarrowScanRequest(Interval(start, KEY_SPACE_END), limit, publisher, None, timeout)
        request.needs_copies, request.returns_digests = needs_copies, True
        return await run_scan(self._context, request)

    async def get_descriptors(
        self, keys: Sequence[bytes], timeout: float, needs_copies: bool
    ) -> tuple[DescriptorBatch, bytes | None]:
        """Return a page of the rows with the ascending `keys`, and the first key that it omits."""
        interval = Interval(keys[0], increment_key(keys[-1]))
        request = NarrowScanRequest(interval, len(keys), None, None, timeout)
        request.needs_copies, request.keys = needs_copies, b"".join(keys)
        return await run_scan(self._context, request)

    async def count_descriptors(self, publisher: str | None, timeout: float) -> Counter[str]:
        """Count by publisher. UnavailableError unless every range answers."""
        return await count_descriptors(self._context, publisher, timeout)
