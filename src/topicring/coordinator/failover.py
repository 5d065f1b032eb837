"""Decides when a read calls which member, if the preferred one is busy, late or failing."""

import math
from collections.abc import Callable, Container, Sequence

import msgspec

from topicring.coordinator.context import IMMEDIATE_RETRY_COUNT, CoordinatorContext
from topicring.curve.interval import Interval
from topicring.model.errors import OverloadedError
from topicring.model.ring import PeerInfo, RangeRecord
from topicring.protocol.replica_messages import Redirect
from topicring.routing.breaker import PROBE_INTERVAL, CircuitBreaker
from topicring.routing.hedging import HedgeDelay

# A range is overloaded once this many of its members shed a read: as many as there are partners.
MAX_SHEDDING_MEMBERS = 2
RECEIVING_RECHECK_DELAY = 0.05


class Subrequest(msgspec.Struct, gc=False):
    """The attempts to get one reply for one interval."""

    interval: Interval
    round_number: int
    start_time: float
    stall_time: float  # From this time on, the next round does not wait for this one.
    retry_time: float = math.inf
    tried_names: tuple[str, ...] = ()  # In this pass over the members.
    pending_names: tuple[str, ...] = ()
    call_count: int = 0
    refusal_count: int = 0  # Of the last consecutive `overloaded` replies.
    is_deferred: bool = False  # The next call has been postponed at least once.
    backoff: float = 0.0


class Failover:
    def __init__(
        self,
        context: CoordinatorContext,
        start_time: float,
        deadline: float,
        hedge_delay: HedgeDelay,
        resume_read: Callable[[], None],
    ) -> None:
        self.last_failure = "no reply before the deadline"
        self.is_outage = False  # A call has failed for another reason than an overload.
        self._context = context
        self._monitor = context.admission.monitor
        self._half_time = (start_time + deadline) / 2
        self._hedge_delay = hedge_delay
        self._resume_read = resume_read
        self._awaited_breakers: list[CircuitBreaker] = []
        # One for the whole read, so that its chance of refusal does not compound over its ranges.
        self._priority: int | None = None
        self._deferral_time = -math.inf  # Of the last call that was postponed.

    def close(self) -> None:
        for breaker in self._awaited_breakers:
            breaker.waiters.pop(self._resume_read, None)
        del self._resume_read  # Breaks the reference cycle with the caller.

    def admit_batch(self, batch: Sequence[Interval], names: Container[str]) -> None:
        """Raise OverloadedError before any call of a round, if one of its ranges sheds the read.

        `names` is the result of `find_shedding_names`.
        """
        context = self._context
        for interval in batch:
            partner = context.replicas.find_partner(interval)
            if partner is not None and partner.peer.name not in names:
                continue
            route = context.range_map.find_route(interval.start)
            if route is None or context.breakers.find_open_breaker(route.record):
                continue
            if sum(m.peer.name in names for m in route.record.members) >= MAX_SHEDDING_MEMBERS:
                peer = context.replicas.choose_peer(route.record, names)
                if peer is None or not context.replicas.is_direct(peer):
                    raise _build_overload_error(interval)

    def choose_replica(
        self, subrequest: Subrequest, now: float
    ) -> tuple[RangeRecord, PeerInfo] | None:
        """Return the group and the member to call now, or else set `subrequest.retry_time`."""
        context = self._context
        route = context.range_map.find_route(subrequest.interval.start)
        if route is None:
            self.last_failure = "no owner is known"
            self._handle_unreachable_range(subrequest, now)
            return None
        if breaker := context.breakers.find_open_breaker(route.record):
            peer = self._choose_probed_member(subrequest, route.record, breaker, now)
        elif subrequest.call_count:
            peer = self._choose_next_member(subrequest, route.record, now)
        else:
            peer = context.replicas.choose_peer(route.record, self.find_shedding_names(now))
            peer = peer or context.replicas.choose_peer(route.record, ())
        return None if peer is None else (route.record, peer)

    def record_error(
        self, subrequest: Subrequest, peer: PeerInfo, error: Exception, now: float
    ) -> None:
        self.last_failure = f"{peer.name}: {error}"
        self._end_call(subrequest, peer, now)
        if isinstance(error, OverloadedError):
            subrequest.refusal_count += 1
            return
        subrequest.refusal_count, self.is_outage = 0, True
        if subrequest.call_count > IMMEDIATE_RETRY_COUNT:
            self._handle_unreachable_range(subrequest, now)

    def record_redirect(
        self, subrequest: Subrequest, peer: PeerInfo, redirect: Redirect, now: float
    ) -> None:
        self.last_failure = f"{peer.name} does not hold the range"
        self._end_call(subrequest, peer, now)
        if self._context.gossip.merge_records(redirect.records):
            subrequest.call_count = 0  # The next call follows a newer record, and is no retry.
            return
        self._context.request_refresh(subrequest.interval)
        if subrequest.call_count > IMMEDIATE_RETRY_COUNT:
            self._handle_unreachable_range(subrequest, now)

    def record_unverified_lease(self, subrequest: Subrequest, peer: PeerInfo, now: float) -> None:
        """`peer` is not at fault, and may serve the quorum read that follows."""
        self.last_failure = f"3 institutions' clocks did not confirm the lease of {peer.name}"
        self._end_call(subrequest, peer, now)
        subrequest.tried_names, subrequest.call_count = subrequest.pending_names, 0

    def find_shedding_names(self, now: float) -> Container[str]:
        """Return the peers that have asked not to receive this read. It is false if none has."""
        if not self._monitor.reports or self._context.breakers.is_isolated():
            return ()
        if self._priority is None:
            # The read has passed this peer's own level already.
            entry_level = self._monitor.compute_entry_level()
            self._priority = self._context.admission.draw_priority(entry_level)
        return set(self._monitor.find_shedding_names(self._priority, now))

    def _choose_probed_member(
        self, subrequest: Subrequest, record: RangeRecord, breaker: CircuitBreaker, now: float
    ) -> PeerInfo | None:
        context, peer = self._context, None
        if self._resume_read not in breaker.waiters:
            breaker.waiters[self._resume_read] = None
            self._awaited_breakers.append(breaker)
        subrequest.stall_time = min(subrequest.stall_time, now)
        if now < breaker.next_probe_time:
            subrequest.retry_time = breaker.next_probe_time
        elif subrequest.call_count and not context.retry_budget.admit_call(now, is_urgent=False):
            subrequest.retry_time = now + PROBE_INTERVAL
        else:
            subrequest.retry_time = breaker.next_probe_time = now + PROBE_INTERVAL
            if not (peer := context.replicas.choose_peer(record, breaker.probed_names)):
                breaker.probed_names.clear()
                peer = context.replicas.choose_peer(record, ())
            if peer is not None:
                breaker.probed_names.append(peer.name)
            if peer is None or context.endpoint.is_suspected(peer):
                # No member is left that could send a redirect if the record is stale.
                context.request_refresh(subrequest.interval)
        return peer

    def _choose_next_member(
        self, subrequest: Subrequest, record: RangeRecord, now: float
    ) -> PeerInfo | None:
        context = self._context
        if context.breakers.is_isolated() and now < self._half_time:
            subrequest.retry_time = self._half_time
            return None
        if any(map(context.endpoint.is_receiving, subrequest.pending_names)):
            # A second copy of a large reply would share the same slow link.
            subrequest.retry_time = now + RECEIVING_RECHECK_DELAY
            subrequest.stall_time = max(subrequest.stall_time, subrequest.retry_time)
            return None
        if self._is_hedge_futile(subrequest, now):
            self._defer_call(subrequest, now)
            return None
        peer = context.replicas.choose_peer(record, subrequest.tried_names)
        is_refused = (
            not subrequest.pending_names and subrequest.refusal_count >= MAX_SHEDDING_MEMBERS
        )
        if is_refused and not (peer and context.replicas.is_direct(peer)):
            raise _build_overload_error(subrequest.interval)
        if peer is None:
            subrequest.tried_names = subrequest.pending_names
            self._handle_unreachable_range(subrequest, now)
            return None
        if not self._admit_retry(subrequest, peer, now):
            if subrequest.refusal_count and not subrequest.pending_names:
                raise _build_overload_error(subrequest.interval)
            self._defer_call(subrequest, now)
            return None
        subrequest.is_deferred = False
        if subrequest.call_count > IMMEDIATE_RETRY_COUNT:
            context.request_refresh(subrequest.interval)
        return peer

    def _needs_second_call(self, subrequest: Subrequest, now: float) -> bool:
        """No range is reported as missing because one of its members is.

        A call that is no later than the recent ones is hedged only within the budget.
        """
        is_late = now >= subrequest.start_time + self._hedge_delay.seconds
        is_due = subrequest.call_count == 1 and now >= self._half_time
        return is_due and (is_late or not subrequest.pending_names)

    def _is_hedge_futile(self, subrequest: Subrequest, now: float) -> bool:
        """Return whether an overload makes every reply late."""
        monitor = self._monitor
        if not subrequest.pending_names or self._needs_second_call(subrequest, now):
            return False
        for name in subrequest.pending_names:
            monitor.record_late_call(name, now)
        return bool(monitor.shed_level) or monitor.is_congested()

    def _defer_call(self, subrequest: Subrequest, now: float) -> None:
        """Each further check wakes this process, so it waits at least as long as its loop lags.

        For the same reason, all postponed calls of a read are checked together.
        """
        subrequest.is_deferred = True
        subrequest.backoff = self._context.compute_backoff(
            max(subrequest.backoff, self._monitor.loop_lag)
        )
        if self._deferral_time <= now:
            self._deferral_time = now + subrequest.backoff
        subrequest.retry_time = self._deferral_time

    def _admit_retry(self, subrequest: Subrequest, peer: PeerInfo, now: float) -> bool:
        """Hedges and retries have the lowest priority, so they never add to an overload.

        The first retry after a refusal keeps the read's own. It replaces a call that did no work,
        and without it the read's other calls would be wasted.
        """
        monitor, is_hedge = self._monitor, bool(subrequest.pending_names)
        if self._needs_second_call(subrequest, now):
            return True
        if subrequest.call_count == subrequest.refusal_count == 1:
            if peer.name in self.find_shedding_names(now):
                return False
        elif peer.name in monitor.reports and peer.name in monitor.find_shedding_names(0, now):
            return False
        if subrequest.call_count == 1 and not (is_hedge or subrequest.refusal_count):
            return True  # It replaces the failed call, and adds no load.
        is_urgent = subrequest.call_count <= IMMEDIATE_RETRY_COUNT and (
            subrequest.is_deferred or not is_hedge
        )
        return self._context.retry_budget.admit_call(now, is_urgent=is_urgent)

    def _end_call(self, subrequest: Subrequest, peer: PeerInfo, now: float) -> None:
        subrequest.pending_names = tuple(n for n in subrequest.pending_names if n != peer.name)
        subrequest.retry_time = now

    def _handle_unreachable_range(self, subrequest: Subrequest, now: float) -> None:
        # One backoff is routine during a handoff. From the second on, the range may be down.
        if subrequest.backoff:
            subrequest.stall_time = now
            self._context.request_refresh(subrequest.interval)
        subrequest.backoff = self._context.compute_backoff(subrequest.backoff)
        subrequest.retry_time = now + subrequest.backoff


def _build_overload_error(interval: Interval) -> OverloadedError:
    return OverloadedError(f"the replicas of range {interval} are overloaded")
