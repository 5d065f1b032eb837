"""Which calls a read omits or defers under load.

The coordinator applies the shed levels that replicas report, so that a refusal costs them nothing.
"""

from collections.abc import Iterable, Sequence

from topicring.coordinator.context import CoordinatorContext
from topicring.curve.interval import Interval
from topicring.model.errors import OverloadedError
from topicring.model.ring import RangeRecord
from topicring.runtime.overload import TARGET_LAG

# One shedding member may be a slow machine, which is worth a handshake with another member.
MIN_SHEDDING_MEMBERS = 2
# Covers the time until shedding starts, in which failovers would open thousands of links.
MAX_FAILOVER_POSTPONEMENT = 1.0


def build_range_error(interval: Interval) -> OverloadedError:
    return OverloadedError(f"the replicas of range {interval} are overloaded")


class ReadShedding:
    """One read has one priority, so its chance of refusal does not compound over its ranges."""

    __slots__ = ("_context", "_priority")

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._priority: int | None = None

    def admit_batch(self, batch: Sequence[Interval], now: float) -> Sequence[str]:
        """Return the names of the peers to avoid. OverloadedError if a range has no other."""
        context = self._context
        monitor = context.admission.monitor
        if not (monitor.reports and batch):
            return ()
        if self._priority is None:
            # The read has passed this peer's own level already.
            self._priority = context.admission.draw_priority(monitor.shed_level)
        names = monitor.find_shedding_names(self._priority, now)
        if len(names) >= MIN_SHEDDING_MEMBERS:
            for interval in batch:
                route = context.range_map.find_route(interval.start)
                if route is None or context.outages.has_outage(route.record):
                    continue
                if not self._has_capacity(route.record, names, (), now):
                    raise build_range_error(interval)
        return names

    def filter_batch(
        self, batch: Sequence[Interval], asked: Iterable[Interval]
    ) -> Sequence[Interval]:
        """Under load, a read that waits for an outage defers its other ranges until that ends.

        It will probably be partial, so the capacity goes to the reads that can be complete.
        """
        admission = self._context.admission
        if not (batch and admission.may_shed()) or admission.monitor.has_spare_capacity():
            return batch
        unavailable = [interval for interval in batch if self._has_outage(interval)]
        return unavailable if unavailable or any(map(self._has_outage, asked)) else batch

    def is_lag_local(self, stall_duration: float) -> bool:
        """Return whether this peer's own lag explains a late call, so that a failover can wait."""
        monitor = self._context.admission.monitor
        return stall_duration < MAX_FAILOVER_POSTPONEMENT and monitor.loop_lag > TARGET_LAG

    def admit_retry(
        self, record: RangeRecord, tried_names: Sequence[str], late_names: Sequence[str], now: float
    ) -> bool:
        """Retries and hedges have the lowest priority, so they never add to an overload."""
        admission = self._context.admission
        if not admission.may_shed():
            return True
        names = admission.monitor.find_shedding_names(0, now)
        for name in late_names:
            admission.monitor.record_late_call(name, now)
        if late_names and admission.monitor.shed_level:
            return False  # This peer's own lag makes every reply late.
        return self._has_capacity(record, names, tried_names, now)

    def _has_outage(self, interval: Interval) -> bool:
        route = self._context.range_map.find_route(interval.start)
        return route is not None and self._context.outages.has_outage(route.record)

    def _has_capacity(
        self, record: RangeRecord, shedding_names: list[str], tried_names: Sequence[str], now: float
    ) -> bool:
        shedding_count = sum(member.peer.name in shedding_names for member in record.members)
        if shedding_count < MIN_SHEDDING_MEMBERS:
            return True
        selector, endpoint = self._context.selector, self._context.endpoint
        peer = selector.choose_peer(record, [*shedding_names, *tried_names], now)
        if peer is None or not endpoint.is_connected(peer) or not selector.is_healthy(peer, now):
            return False
        # A read that waits both in queues and for a more distant region is answered too late.
        nearest_round_trip = selector.rank_members(record)[0].region_round_trip
        return selector.get_region_round_trip(peer.region) <= nearest_round_trip
