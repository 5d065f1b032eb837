"""What one leader remembers of earlier maps: recent totals, and groups that fail to act."""

import math
import sys
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

from topicring.balancing.capacity import count_required_ranges
from topicring.balancing.counts import compute_member_limit, compute_range_count
from topicring.balancing.ranges import TRIGGER_RATIO, RangeLimits, RangePlan
from topicring.balancing.view import RingView
from topicring.model.ring import (
    VOTER_COUNT,
    GroupId,
    HandoffSummary,
    get_expected_members,
    get_live_members,
)

# Peers count for this long after they vanish: they may be between groups, or partitioned.
TRANSIT_WINDOW = 8.0
SHRINK_WINDOW = 60.0
JOIN_WINDOW = 1.0  # Peers have stopped joining if their count has had no new peak for this long.
# Ranges merge only if the ring would have too many even with this many times its peers.
SHRINK_MARGIN = 1.019
# Ranges split once the rows outgrow half of the peers. They merge again only if this many times the
# rows would fit three quarters.
SPLIT_PEER_SHARE = 0.5
MERGE_PEER_SHARE = 0.75
MERGE_ROW_MARGIN = 1.5
# A group that no spare peer can repair sheds rows after this long, which outlasts a restart.
REPAIR_SHRINK_DELAY = 120.0
# The ring is loading while its row count grows by this factor within TRANSIT_WINDOW.
LOADING_GROWTH = 1.02
# The growth of the rows, during one leader's term, that allows it a merge for regrouping.
REGROUPING_GROWTH = 1.1
# A value of 2 avoids about half of a bulk load's shifts, but a large ring settles 20-50 s later.
# Raise it if the write freezes of handoffs limit the load rate. See journal/balancing-policy.md.
LOADING_TRIGGER_RATIO = TRIGGER_RATIO
# From this many ranges on, gossip delays a size by 5 s or more, but by no more than a doubling.
MIN_STALE_RANGE_COUNT = 100
MAX_STALE_GROWTH = 2.0
# A group that has not done its part for this long is left out of the plan for STALL_DURATION.
STALL_TIMEOUT = 15.0
STALL_DURATION = 45.0
# Members count as moving for this long after any group gained one. Under STALL_TIMEOUT, so that
# leaders who disagree about it blame no donor.
MOVE_WINDOW = 10.0
# A relocating group looks for its next range for this long, and then dissolves.
SPARE_TIMEOUT = 12.0
# It is missing from the map until its first handoff is published, and counts for this long.
SPARE_WINDOW = SPARE_TIMEOUT + 4.0
# A handoff costs two groups a copy, a compaction and a checkpoint on every member. Above this many
# searches a second per range, only a share of the ranges begins one at a time.
MIN_PROTECTED_QUERY_RATE = 2.0
HANDOFFS_PER_RANGE = 0.05
MIN_HANDOFF_LIMIT = 3
# A handoff that lasts longer probably has a dead participant, and must not block all others.
MAX_COUNTED_HANDOFF_DURATION = 60.0
# After a restart, a group reports its snapshot's size until its first leader has replayed the log.
# Handoffs wait this long for the replay, and at most MAX_ELECTION_WAIT for the election.
REPLAY_WAIT = 15.0
MAX_ELECTION_WAIT = 60.0


class _Sample(NamedTuple):
    time: float
    live_count: int
    member_count: int
    row_count: int
    eligible_voter_count: int  # The live members that do not avoid voting.
    eligible_member_count: int  # The same of `member_count`.
    retained_range_count: int  # The ranges that the rows keep from merging.


class RingHistory:
    def __init__(self) -> None:
        self._samples: deque[_Sample] = deque()
        # Seconds that a group has had a part in the plan, by (id, generation, configuration index).
        self._waiting_times: dict[tuple[GroupId, int, int], float] = {}
        self._suspect_keys: set[tuple[GroupId, int, int]] = set()  # Those that have ever stalled.
        self._awaiting_ids: set[GroupId] = set()  # Timed only for awaiting a spare group.
        self._last_seen_times: dict[GroupId, float] = {}
        self._capacities: dict[GroupId, float] = {}  # Of those groups, while it limits the ring.
        self._incomplete_since: dict[GroupId, float] = {}  # The groups that lack live members.
        self._regrouping_time = -math.inf
        self._handoff_start_times: dict[tuple[GroupId, HandoffSummary], float] = {}
        self._member_counts: dict[GroupId, int] = {}
        self._arrival_time = -math.inf
        self._unmeasured_since: dict[GroupId, float] = {}
        self._replay_deadline = -math.inf
        self._tracked_at = 0.0
        self._peak_time = 0.0
        self._lowest_row_count = math.inf
        self.have_rows_grown = False  # By REGROUPING_GROWTH, since the lowest count.

    def update_limits(self, view: RingView, now: float) -> RangeLimits:
        """Record `view`, add the spare groups to it, and return the limits for its plan."""
        samples = self._samples
        live_count = view.peer_count - _count_duplicate_members(view)
        member_count = (
            live_count
            + sum(len(get_expected_members(record)) for record in view.records)
            - sum(view.live_counts)
        )
        if all(member_count > sample.member_count for sample in samples):
            self._peak_time = now
        counts = {record.group_id: len(record.members) for record in view.records}
        if any(count > self._member_counts.get(key, count) for key, count in counts.items()):
            self._arrival_time = now
        self._member_counts = counts
        eligible_voter_count = live_count - view.ineligible_voter_count
        eligible_member_count = member_count - _count_ineligible_peers(view)
        required_count = retained_count = 1
        if view.is_constrained:
            capacities, row_count = view.peer_capacities, view.total_size
            required_count = count_required_ranges(capacities, row_count, SPLIT_PEER_SHARE)
            retained_count = count_required_ranges(
                capacities, MERGE_ROW_MARGIN * row_count, MERGE_PEER_SHARE
            )
        samples.append(
            _Sample(
                now,
                live_count,
                member_count,
                view.row_count,
                eligible_voter_count,
                eligible_member_count,
                retained_count,
            )
        )
        while samples[0].time < now - SHRINK_WINDOW:
            samples.popleft()
        recent = [sample for sample in samples if sample.time >= now - TRANSIT_WINDOW]
        if len(recent) < len(
            samples
        ):  # Beside a handoff, one map may count rows twice or miss them.
            row_counts = [sample.row_count for sample in recent]
            self._lowest_row_count = min(self._lowest_row_count, max(row_counts))
            self.have_rows_grown = min(row_counts) > REGROUPING_GROWTH * self._lowest_row_count
        min_count = min(
            compute_range_count(
                view.manifest, max(sample.live_count for sample in recent), required_count
            ),
            max(1, max(sample.eligible_voter_count for sample in recent) // VOTER_COUNT),
            max(1, view.max_group_count),
        )
        peak_count = max(sample.member_count for sample in samples)
        retained_count = max(sample.retained_range_count for sample in samples)
        max_count = compute_range_count(
            view.manifest, int(SHRINK_MARGIN * peak_count), retained_count
        )
        eligible_peak_count = max(sample.eligible_member_count for sample in samples)
        max_count = min(max_count, _compute_voting_limit(view, peak_count, eligible_peak_count))
        spare_ids = self._find_missing_groups(view, now)
        spare_count = max(0, min(len(spare_ids), max_count - view.range_count))
        view.add_spare_groups(self._update_capacities(view, spare_ids)[:spare_count])
        view.shrink_for_repair(self._find_unrepaired_ranges(view, now))
        budget = self._compute_handoff_budget(view, spare_ids if spare_count else set(), now)
        if now < self._update_replay_deadline(view, now):
            budget = 0
        is_loading = view.row_count > LOADING_GROWTH * recent[0].row_count
        trigger_ratio = LOADING_TRIGGER_RATIO if is_loading else TRIGGER_RATIO
        # Records of different ages differ by up to this factor.
        growth = view.row_count / max(1, recent[0].row_count)
        if is_loading and view.has_aligned_count:  # The tiles predict equal sizes.
            trigger_ratio *= growth
        elif is_loading and view.range_count >= MIN_STALE_RANGE_COUNT:
            trigger_ratio *= min(growth, MAX_STALE_GROWTH)
        return RangeLimits(min_count, max_count, trigger_ratio, is_loading, spare_count, budget)

    def is_peer_count_rising(self, now: float) -> bool:
        return now < self._peak_time + JOIN_WINDOW

    def are_members_moving(self, now: float) -> bool:
        return now < self._arrival_time + MOVE_WINDOW

    def record_regrouping(self, now: float) -> None:
        self._regrouping_time = now

    def is_regrouping(self, now: float) -> bool:
        """A plan shows no exchange while its peer is between two groups."""
        return now < self._regrouping_time + TRANSIT_WINDOW

    def get_stalled_ids(self) -> set[GroupId]:
        return {key[0] for key, seconds in self._waiting_times.items() if seconds > STALL_TIMEOUT}

    def get_suspect_ids(self) -> set[GroupId]:
        """Return the groups that have stalled, and whose range and members are still the same."""
        return {key[0] for key in self._suspect_keys}

    def track_assignments(
        self, view: RingView, plan: RangePlan, donations: Collection[tuple[int, int]], now: float
    ) -> None:
        """Time the groups that should act: the record of a dead group looks like any other."""
        elapsed, self._tracked_at = now - self._tracked_at, now
        actors = {*plan.merge_targets, *plan.merge_targets.values()}
        actors.update(donor for donor, _ in donations)
        recipients = {recipient for _, recipient in donations}
        actors.update(target for target, _ in plan.shifts.values())
        if not view.has_spare_groups:
            self._awaiting_ids.clear()
        elif plan.awaited_counts:
            # The spare groups may all prefer this range, so only its failure to split is a stall.
            awaiting = max(plan.awaited_counts, key=view.sizes.__getitem__)
            if awaiting not in actors and plan.piece_counts[awaiting] == 1:
                self._awaiting_ids.add(view.records[awaiting].group_id)
            actors.add(awaiting)
        previous, self._waiting_times = self._waiting_times, {}
        suspect_keys, self._suspect_keys = self._suspect_keys, set()
        for index, record in enumerate(view.records):
            key = record.group_id, record.generation, record.configuration_index
            seconds = previous.get(key, -elapsed) + elapsed
            # Without members or a donor, a failure to split is not this group's.
            is_assigned = index in actors or (
                plan.piece_counts[index] > 1 and (index in recipients or view.can_split(index))
            )
            is_stalled = previous.get(key, 0.0) > STALL_TIMEOUT
            if is_stalled or key in suspect_keys:
                self._suspect_keys.add(key)
            if is_stalled:
                if seconds < STALL_TIMEOUT + STALL_DURATION:
                    self._waiting_times[key] = seconds
            elif is_assigned and view.is_idle(index):
                self._waiting_times[key] = seconds

    def _find_missing_groups(self, view: RingView, now: float) -> set[GroupId]:
        """Return the groups that are merging away or lately have, and have no next range yet."""
        times = self._last_seen_times | dict.fromkeys(view.group_ids, now)
        self._last_seen_times = {
            key: time for key, time in times.items() if time > now - SPARE_WINDOW
        }
        if len(self._last_seen_times) < len(times):
            # A spare group has dissolved or died, which is no failure of the range that awaited it.
            self._waiting_times = {
                key: seconds
                for key, seconds in self._waiting_times.items()
                if key[0] not in self._awaiting_ids
            }
        owner_ids = (record.group_id for record in view.records)
        return set(self._last_seen_times).difference(owner_ids, view.split_target_ids.values())

    def _update_capacities(self, view: RingView, spare_ids: set[GroupId]) -> list[float]:
        """Return the capacities that the groups of `spare_ids` last had."""
        known = self._capacities
        self._capacities = {key: known.get(key, max(view.capacities)) for key in sorted(spare_ids)}
        capacities = list(self._capacities.values())
        if view.is_constrained:
            group_ids = (record.group_id for record in view.records)
            self._capacities.update(zip(group_ids, view.capacities, strict=True))
        return [min(capacity, max(view.capacities)) for capacity in capacities]

    def _find_unrepaired_ranges(self, view: RingView, now: float) -> list[int]:
        indices = {
            view.records[index].group_id: index
            for index, count in enumerate(view.live_counts)
            if count < VOTER_COUNT and view.is_constrained
        }
        times = self._incomplete_since
        times = self._incomplete_since = {key: times.get(key, now) for key in indices}
        return [indices[key] for key, time in times.items() if now >= time + REPAIR_SHRINK_DELAY]

    def _update_replay_deadline(self, view: RingView, now: float) -> float:
        """Return the time until which the sizes in the map may be those of old snapshots."""
        self._unmeasured_since = {
            record.group_id: self._unmeasured_since.get(record.group_id, now)
            for record in view.records
            if record.leader_id is None and not record.load.byte_count and view.has_data
        }
        if any(now < since + MAX_ELECTION_WAIT for since in self._unmeasured_since.values()):
            self._replay_deadline = now + REPLAY_WAIT
        return self._replay_deadline

    def _compute_handoff_budget(self, view: RingView, spare_ids: set[GroupId], now: float) -> int:
        times = self._handoff_start_times
        times = self._handoff_start_times = {
            key: times.get(key, now) for key in view.handoffs.items()
        }
        query_rate = sum(record.load.query_rate for record in view.records)
        if query_rate < MIN_PROTECTED_QUERY_RATE * view.range_count:
            return sys.maxsize
        oldest_time = now - MAX_COUNTED_HANDOFF_DURATION
        source_ids = {group_id for (group_id, _), time in times.items() if time > oldest_time}
        limit = max(MIN_HANDOFF_LIMIT, math.ceil(HANDOFFS_PER_RANGE * view.range_count))
        return max(0, limit - len(source_ids | spare_ids))


def _compute_voting_limit(view: RingView, peer_count: int, eligible_voter_count: int) -> int:
    """Return the range count above which some voters are unwilling, if merges can help."""
    range_count = max(1, eligible_voter_count // VOTER_COUNT)
    max_peer_count = range_count * compute_member_limit(view.group_size)
    if eligible_voter_count == peer_count or peer_count > max_peer_count:
        return sys.maxsize
    return range_count


def _count_ineligible_peers(view: RingView) -> int:
    peers = (member.peer for record in view.records for member in get_expected_members(record))
    return len({peer.name for peer in peers if peer.avoids_voting})


def _count_duplicate_members(view: RingView) -> int:
    """A peer that has changed groups is in two records, until the older one is replaced."""
    names = [member.peer.name for record in view.records for member in get_live_members(record)]
    return len(names) - len(set(names))
