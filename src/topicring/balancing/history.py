"""What one leader remembers of earlier maps: recent totals, and groups that fail to act."""

from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from topicring.balancing.ranges import TRIGGER_RATIO, RangeLimits, RangePlan
from topicring.balancing.view import RingView, compute_range_count
from topicring.model.ring import GroupId, get_expected_members, get_live_members

# Peers count for this long after they vanish: they may be between groups, or partitioned.
TRANSIT_WINDOW = 8.0
SHRINK_WINDOW = 60.0
JOIN_WINDOW = 1.0  # Peers have stopped joining if their count has had no new peak for this long.
# Ranges merge only if the ring would have too many even with this many times its peers.
SHRINK_MARGIN = 1.019
# The ring is loading while its row count grows by this factor within TRANSIT_WINDOW.
LOADING_GROWTH = 1.02
# A value of 2 avoids about half of a bulk load's shifts, but a large ring settles 20-50 s later.
# Raise it if the write freezes of handoffs limit the load rate. See journal/balancing-policy.md.
LOADING_TRIGGER_RATIO = TRIGGER_RATIO
# From this many ranges on, gossip delays a size by 5 s or more, but by no more than a doubling.
MIN_STALE_RANGE_COUNT = 100
MAX_STALE_GROWTH = 2.0
# A group that has not done its part for this long is left out of the plan for STALL_DURATION.
STALL_TIMEOUT = 15.0
STALL_DURATION = 45.0


class _Sample(NamedTuple):
    time: float
    live_count: int
    member_count: int
    row_count: int


class RingHistory:
    def __init__(self) -> None:
        self._samples: deque[_Sample] = deque()
        # Seconds that a group has had a part in the plan, by (id, generation, configuration index).
        self._waiting_times: dict[tuple[GroupId, int, int], float] = {}
        self._tracked_at = 0.0
        self._peak_time = 0.0

    def update_limits(self, view: RingView, now: float) -> RangeLimits:
        """Record `view`, and return the limits for its plan."""
        samples = self._samples
        live_count = view.peer_count - _count_duplicate_members(view)
        member_count = (
            live_count
            + sum(len(get_expected_members(record)) for record in view.records)
            - sum(view.live_counts)
        )
        if all(member_count > sample.member_count for sample in samples):
            self._peak_time = now
        samples.append(_Sample(now, live_count, member_count, view.row_count))
        while samples[0].time < now - SHRINK_WINDOW:
            samples.popleft()
        recent = [sample for sample in samples if sample.time >= now - TRANSIT_WINDOW]
        min_count = compute_range_count(view.manifest, max(each.live_count for each in recent))
        peak_count = max(each.member_count for each in samples)
        max_count = compute_range_count(view.manifest, int(SHRINK_MARGIN * peak_count))
        is_loading = view.row_count > LOADING_GROWTH * recent[0].row_count
        trigger_ratio = LOADING_TRIGGER_RATIO if is_loading else TRIGGER_RATIO
        # Records of different ages differ by up to this factor.
        growth = view.row_count / max(1, recent[0].row_count)
        if is_loading and view.has_aligned_count:  # The tiles predict equal sizes.
            trigger_ratio *= growth
        elif is_loading and view.range_count >= MIN_STALE_RANGE_COUNT:
            trigger_ratio *= min(growth, MAX_STALE_GROWTH)
        return RangeLimits(min_count, max_count, trigger_ratio, is_loading)

    def is_peer_count_rising(self, now: float) -> bool:
        return now < self._peak_time + JOIN_WINDOW

    def get_stalled_ids(self) -> set[GroupId]:
        return {key[0] for key, seconds in self._waiting_times.items() if seconds > STALL_TIMEOUT}

    def track_assignments(
        self, view: RingView, plan: RangePlan, donors: Iterable[int], now: float
    ) -> None:
        """Time the groups that should act: the record of a dead group looks like any other."""
        elapsed, self._tracked_at = now - self._tracked_at, now
        actors = {*donors, *plan.merge_targets, *plan.merge_targets.values()}
        actors.update(target for target, _ in plan.shifts.values())
        previous, self._waiting_times = self._waiting_times, {}
        for index, record in enumerate(view.records):
            key = record.group_id, record.generation, record.configuration_index
            seconds = previous.get(key, -elapsed) + elapsed
            is_splitting = plan.piece_counts[index] > 1
            is_assigned = is_splitting or index in actors
            is_stalled = previous.get(key, 0.0) > STALL_TIMEOUT
            if is_splitting and view.is_merging:
                seconds = previous.get(key, 0.0)  # It may be waiting for the members of that merge.
            if is_stalled:
                if seconds < STALL_TIMEOUT + STALL_DURATION:
                    self._waiting_times[key] = seconds
            elif is_assigned and view.is_idle(index):
                self._waiting_times[key] = seconds


def _count_duplicate_members(view: RingView) -> int:
    """A peer that has changed groups is in two records, until the older one is replaced."""
    names = [member.peer.name for record in view.records for member in get_live_members(record)]
    return len(names) - len(set(names))
