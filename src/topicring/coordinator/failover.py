"""Decides when a read calls which replica, if the preferred one is busy, late or failing."""

import math
from collections.abc import Iterable

import msgspec

from topicring.coordinator.context import IMMEDIATE_RETRY_COUNT, CoordinatorContext
from topicring.coordinator.shedding import ReadShedding, build_range_error
from topicring.curve.interval import Interval
from topicring.model.errors import OverloadedError
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.replica.messages import Redirect
from topicring.routing.hedging import RESERVED_TOKENS, HedgePolicy
from topicring.routing.outages import MIN_OUTAGE_DURATION

MIN_FAILOVER_DELAY = 0.2
# A read is urgent, for the dial budget, after a third of its timeout or after this time.
MAX_URGENCY_DELAY = 1.0
# Each check wakes a peer that already lags.
LAG_RECHECK_INTERVAL = 0.25


class Subrequest(msgspec.Struct, gc=False):
    """The attempts to get one reply for one interval."""

    interval: Interval
    start_time: float
    stall_time: float  # From this time on, the next round does not wait for this one.
    tried_names: list[str]
    pending_names: list[str]
    retry_time: float = math.inf
    failover_time: float | None = None  # None after a failure: the next call is not a duplicate.
    failure_count: int = 0
    backoff: float = 0.0
    outage_id: GroupId | None = None  # The group whose outage a reply would end.


class Failover:
    def __init__(
        self, context: CoordinatorContext, hedging: HedgePolicy, start_time: float, deadline: float
    ) -> None:
        self.last_failure = "no reply before the deadline"
        self.shedding = ReadShedding(context)
        self._context = context
        self._hedging = hedging
        self._urgent_time = start_time + min((deadline - start_time) / 3, MAX_URGENCY_DELAY)

    def choose_replica(
        self, subrequest: Subrequest, now: float
    ) -> tuple[RangeRecord, PeerInfo] | None:
        """Return the group and the member to call now, or else set `subrequest.retry_time`."""
        route = self._context.range_map.find_route(subrequest.interval.start)
        if route is None:
            self.last_failure = "no owner is known"
            self._handle_unreachable_range(subrequest, now)
            return None
        record = route.record
        peer = None
        if self._context.outages.has_outage(record):
            peer = self._choose_probed_member(subrequest, record, now)
        elif self._admit_attempt(subrequest, record, now):
            peer = self._choose_next_member(subrequest, record, now)
        if peer is None or not self._admit_duplicate(subrequest, peer, now):
            return None
        self._context.dial_budget.record_call(record, peer, now)
        return record, peer

    def record_error(
        self, subrequest: Subrequest, peer: PeerInfo, error: Exception, now: float
    ) -> None:
        self.last_failure = f"{peer.name}: {error}"
        is_overloaded = isinstance(error, OverloadedError)
        # A shed level diverts reads already, and without new handshakes.
        if peer.name not in self._context.admission.monitor.reports:
            self._context.selector.penalize_peer(peer.name, now)
        self._schedule_retry(subrequest, peer, now, is_overloaded=is_overloaded)

    def record_redirect(
        self, subrequest: Subrequest, peer: PeerInfo, redirect: Redirect, now: float
    ) -> None:
        self.last_failure = f"{peer.name} does not hold the range"
        if not self._context.gossip.merge_records(redirect.records):
            self._context.selector.penalize_peer(peer.name, now)
            self._context.request_refresh(subrequest.interval)
        self._schedule_retry(subrequest, peer, now, is_overloaded=False)

    def record_unverified_lease(self, subrequest: Subrequest, peer: PeerInfo, now: float) -> None:
        """`peer` is not at fault, and may serve the quorum read that follows."""
        self.last_failure = f"3 institutions' clocks did not confirm the lease of {peer.name}"
        subrequest.pending_names.remove(peer.name)
        subrequest.tried_names = subrequest.pending_names.copy()
        subrequest.failover_time = None
        subrequest.retry_time = now

    def record_deadline(self, unanswered: Iterable[Subrequest], now: float) -> None:
        for subrequest in unanswered:
            # A read that has waited for one outage has hardly tried the range since its end.
            if (
                subrequest.outage_id is not None
                or now - subrequest.start_time < MIN_OUTAGE_DURATION
            ):
                continue
            if route := self._context.range_map.find_route(subrequest.interval.start):
                subrequest.outage_id = route.record.group_id
                self._context.outages.start_outage(route.record)

    def _choose_probed_member(
        self, subrequest: Subrequest, record: RangeRecord, now: float
    ) -> PeerInfo | None:
        context, peer = self._context, None
        subrequest.outage_id, subrequest.failover_time = record.group_id, None
        if context.outages.acquire_probe(record.group_id, now):
            refused_names = context.dial_budget.find_refused_names(record, now, is_urgent=False)
            excluded_names = subrequest.pending_names + refused_names
            # Probes rotate, because a failed member's penalty may expire before the next one.
            probed_names = context.outages.entries[record.group_id].probed_names
            peer = context.selector.choose_peer(record, excluded_names + probed_names, now)
            if peer is None:
                probed_names.clear()
                peer = context.selector.choose_peer(record, excluded_names, now)
            if peer is not None:
                probed_names.append(peer.name)
            if peer is None or context.endpoint.is_suspected(peer):
                # No member is left that could send a redirect if the record is stale.
                context.request_refresh(subrequest.interval)
        subrequest.retry_time = context.outages.get_retry_time(now)
        return peer

    def _admit_attempt(self, subrequest: Subrequest, record: RangeRecord, now: float) -> bool:
        """Return whether load shedding allows a call. If not, set when to reconsider."""
        if subrequest.pending_names and self.shedding.is_lag_local(now - subrequest.stall_time):
            subrequest.retry_time = now + LAG_RECHECK_INTERVAL
            return False
        is_retry = subrequest.pending_names or subrequest.failure_count
        if not is_retry or self.shedding.admit_retry(
            record, subrequest.tried_names, subrequest.pending_names, now
        ):
            return True
        if not subrequest.pending_names:
            raise build_range_error(subrequest.interval)
        self._extend_backoff(subrequest, now)
        return False

    def _choose_next_member(
        self, subrequest: Subrequest, record: RangeRecord, now: float
    ) -> PeerInfo | None:
        context, is_urgent = self._context, now >= self._urgent_time
        refused_names = context.dial_budget.find_refused_names(record, now, is_urgent=is_urgent)
        peer = context.selector.choose_peer(record, subrequest.tried_names + refused_names, now)
        if peer is None:
            subrequest.tried_names = subrequest.pending_names.copy()
            if refused_names:
                self._extend_backoff(subrequest, now)
            else:
                self._handle_unreachable_range(subrequest, now)
        return peer

    def _admit_duplicate(self, subrequest: Subrequest, peer: PeerInfo, now: float) -> bool:
        """Return whether the hedge budget allows a call. If not, set when to reconsider."""
        if subrequest.failover_time is None:
            return True
        is_healthy = self._context.selector.is_healthy(peer, now)
        if now < subrequest.failover_time:
            # A hedge saves milliseconds, which is not worth a handshake.
            subrequest.retry_time = subrequest.failover_time
            is_ready = is_healthy and self._context.endpoint.is_connected(peer)
            return is_ready and self._hedging.acquire_token(now, RESERVED_TOKENS)
        subrequest.retry_time = now + MIN_FAILOVER_DELAY
        for name in subrequest.pending_names:
            self._context.selector.penalize_peer(name, now)
        if not is_healthy or len(subrequest.pending_names) > 1:
            self._context.request_refresh(subrequest.interval)
        return self._hedging.acquire_token(now, 0.0 if is_healthy else RESERVED_TOKENS)

    def _schedule_retry(
        self, subrequest: Subrequest, failed_peer: PeerInfo, now: float, *, is_overloaded: bool
    ) -> None:
        subrequest.pending_names.remove(failed_peer.name)
        subrequest.failure_count += 1
        subrequest.failover_time = None
        subrequest.retry_time = now
        if is_overloaded:
            # Neither a refresh nor a wider search: both would add load.
            self._extend_backoff(subrequest, now)
        elif subrequest.failure_count > IMMEDIATE_RETRY_COUNT:
            self._handle_unreachable_range(subrequest, now)

    def _handle_unreachable_range(self, subrequest: Subrequest, now: float) -> None:
        # One backoff is routine during a handoff. From the second on, the range may be down.
        if subrequest.backoff:
            subrequest.stall_time = now
            self._context.request_refresh(subrequest.interval)
        self._extend_backoff(subrequest, now)

    def _extend_backoff(self, subrequest: Subrequest, now: float) -> None:
        subrequest.backoff = self._context.compute_backoff(subrequest.backoff)
        subrequest.retry_time = now + subrequest.backoff
