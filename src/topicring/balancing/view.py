"""The ring as the balancer sees it: sizes and member counts once current handoffs have ended."""

import functools
import math
import operator
import sys
from collections.abc import Container, Iterable, Sequence

from topicring.balancing.capacity import (
    AMPLE_CAPACITY_RATIO,
    CapacityModel,
    compute_fair_sizes,
    list_voters,
)
from topicring.balancing.counts import compute_group_size
from topicring.balancing.spread import count_possible_groups, count_voter_slots
from topicring.gossip.range_map import RangeMap
from topicring.model.manifest import Manifest
from topicring.model.ring import (
    COPY_COUNT,
    VOTER_COUNT,
    GroupId,
    Member,
    PeerInfo,
    RangeRecord,
    get_live_members,
)
from topicring.model.worker_names import WORKER_SEPARATOR

# A range is split for its writes if it has HOT_WRITE_RATIO times the mean, and HOT_WRITE_SHARE of
# the ring's requests a second, clamped to these two rates. Each such split takes a group from the
# rest of the ring, whose ranges then grow.
HOT_WRITE_RATIO = 4.0
HOT_WRITE_SHARE = 0.33
MIN_HOT_WRITE_RATE = 100.0
MAX_HOT_WRITE_RATE = 1000.0
# A difference of fewer rows is never worth a handoff.
MIN_EXCESS_ROWS = 250
# Shifts fill a range to this many times its fair size.
FILL_RATIO = 1.1
# The ratios apply in full to a range with this much room beyond its fair size, relative to that
# size. With less, they approach 1, so that no range refuses rows while another has room.
FULL_TOLERANCE_ROOM = 0.4
MIN_TOLERANCE_SHARE = 0.25
# A handoff may fill a range to this share of its capacity, or to this many times its fair size.
MAX_USE = 0.85
MAX_SIZE_RATIO = 1.3
# A peer moves only to a range that takes at most MAX_USE of it, or whose capacity it nearly has.
SIMILAR_CAPACITY_SHARE = 0.9


def get_current_records(range_map: RangeMap) -> dict[GroupId, RangeRecord]:
    """Return the newest record of each group that has a route."""
    return {
        route.record.group_id: route.record
        for route in range_map.routes
        if route.record is range_map.get_record(route.record.group_id)
    }


class RingView:
    """Parallel lists with one item for each range, in key order.

    Sizes are in units of the ring's average row; see `CapacityModel.measure_size`. Each range is
    measured against its *fair size*, which is the mean unless the capacity of some group is too low
    for that.
    """

    def __init__(self, manifest: Manifest, records: dict[GroupId, RangeRecord]) -> None:
        self.manifest = manifest
        self.tiles = manifest.get_tiles()
        self.peer_count = sum(len(get_live_members(record)) for record in records.values())
        self.group_size = compute_group_size(manifest, self.peer_count)
        self.row_count = sum(record.load.descriptor_count for record in records.values())
        self.group_ids = records.keys()  # Includes the groups that are merging away.
        self.handoffs = {  # By the id of the source.
            group_id: handoff
            for group_id, record in records.items()
            if (handoff := record.load.handoff) and handoff.role == "source"
        }
        # A group without keys has no record before it adopts.
        self.split_target_ids = {
            group_id: handoff.partner_id
            for group_id, handoff in self.handoffs.items()
            if handoff.partner_id not in records
        }
        model = self.capacity_model = CapacityModel(manifest.dimensions, records.values())
        self.measured_sizes = {key: model.measure_size(record) for key, record in records.items()}
        self.total_size = sum(map(max, self.measured_sizes.values()))
        row_counts = self._project_handoffs(records)
        self.peer_count += len(self.split_target_ids) * VOTER_COUNT
        self.range_count = len(row_counts) + len(self.split_target_ids)
        self.has_spare_groups = False
        self.records: Sequence[RangeRecord] = sorted(
            (records[group_id] for group_id in row_counts), key=lambda record: record.interval.start
        )
        self.live_counts = [len(get_live_members(record)) for record in self.records]
        self.protocol_versions = [record.protocol_version for record in self.records]
        self.eligible_voter_counts = list(map(_count_eligible_members, self.records))
        self.ineligible_voter_count = sum(
            len(get_live_members(record)) - _count_eligible_members(record)
            for record in records.values()
        )
        self.has_workers = any(
            WORKER_SEPARATOR in member.peer.name
            for record in records.values()
            for member in record.members
        )
        # Workers of one credential are one possible voter in each group.
        self.voter_slot_counts, self.max_group_count = self.live_counts, sys.maxsize
        if self.has_workers:
            self.voter_slot_counts = [
                count_voter_slots(member.peer for member in get_live_members(record))
                for record in self.records
            ]
            peers = {peer for record in records.values() for peer in _list_eligible_peers(record)}
            self.max_group_count = count_possible_groups(peers) + len(self.split_target_ids)
        reports = {group for record in records.values() for group in record.load.leaderless_groups}
        self.is_leaderless = [(record.group_id, record.term) in reports for record in self.records]

        write_rates = self.write_rates = [
            record.load.divisible_write_rate for record in self.records
        ]
        self.write_limit = max(
            MIN_HOT_WRITE_RATE,
            min(MAX_HOT_WRITE_RATE, HOT_WRITE_SHARE * sum(write_rates)),
            HOT_WRITE_RATIO * sum(write_rates) / self.range_count,
        )
        self.mean_size = self.total_size / self.range_count
        self._reserved_names: Container[str] = ()
        self._measure_capacities(records)
        self._row_sizes = self.sizes = [row_counts[record.group_id] for record in self.records]
        self._assign_limits()
        # Space comes first: the writes of a range must not keep it, or a full one, from shifting.
        if any(map(operator.gt, self.sizes, self.max_sizes)):
            self.write_limit = math.inf
        self.sizes = [
            max(row_counts[record.group_id], fair_size * self._compute_write_size(rate))
            for record, rate, fair_size in zip(
                self.records, write_rates, self.fair_sizes, strict=True
            )
        ]
        self.mean_size += (sum(self.sizes) - sum(row_counts.values())) / self.range_count
        self.has_data = max(self.sizes) > MIN_EXCESS_ROWS
        self._assign_limits()

    @property
    def has_aligned_count(self) -> bool:
        """Tiles have equal sizes, so they suit only ranges that have the mean as their goal."""
        if self.tiles is None or self.range_count not in self.tiles.aligned_counts:
            return False
        return not self.is_constrained or min(self.tolerances) == max(self.fair_sizes)

    def add_spare_groups(self, capacities: Sequence[float]) -> None:
        """Count relocating groups of average size, which own no keys at the moment."""
        if not capacities:
            return
        factor = (self.range_count + len(capacities)) / self.range_count
        self.range_count += len(capacities)
        self.has_spare_groups = True
        self.peer_count = round(factor * self.peer_count)
        self.mean_size /= factor
        self._other_capacities += capacities
        self._assign_limits()

    def shrink_for_repair(self, indices: Iterable[int]) -> None:
        """Make the ranges `indices` small enough for a spare peer, if the others have the room."""
        capacity = max(self.learner_capacities) or self.capacity_model.min_capacity
        for index in indices:
            loss = self.capacities[index] - capacity
            if loss > 0 and self.total_size <= MAX_USE * (sum(self.capacities) - loss):
                self.capacities[index] = capacity
                self._assign_limits()

    def reserve_learners(self, names: Container[str], indices: Iterable[int]) -> None:
        """Withhold the learners `names`, of the ranges `indices`, from further donations."""
        self._reserved_names = names
        for index in indices:
            self.learner_capacities[index] = self._find_learner_capacity(index)

    def compute_size_limit(self, index: int, ratio: float) -> float:
        """Return `ratio` times the fair size of range `index`, or less if that is nearly full."""
        return self.fair_sizes[index] + (ratio - 1) * self.tolerances[index]

    def can_merge(self, source: int, target: int) -> bool:
        return self.sizes[source] + self.sizes[target] <= self.max_sizes[target]

    def has_founders(self, index: int) -> bool:
        """Return whether the ring has the learners for a split, which must first copy the range."""
        return self._founder_capacity >= self.min_member_capacities[index]

    def list_movable_learners(self, donor: int, recipient: int) -> list[Member]:
        """Return the learners of range `donor` that can hold range `recipient`."""
        min_capacity = self.min_member_capacities[recipient]
        return [
            learner
            for learner in self.list_free_learners(donor)
            if self.can_hold(learner.peer, recipient, min_capacity)
        ]

    def can_hold(self, peer: PeerInfo, index: int, min_capacity: float) -> bool:
        """Return whether `peer` has `min_capacity`, and room for the rows of range `index`.

        Those may need more of its memory or of its disk than average rows do.
        """
        model, record = self.capacity_model, self.records[index]
        if not self.is_constrained:
            return True
        if model.compute_capacity(peer) < min_capacity:
            return False
        row_counts = (min(model.count_own_rows(record, [voter])) for voter in list_voters(record))
        required_count = _limit_to_voters(record.load.descriptor_count, row_counts)
        return min(model.count_own_rows(record, [peer])) >= required_count

    def is_overfull(self, index: int) -> bool:
        """Return whether range `index` may not fit a peer that it admits for a repair or split."""
        return self.is_constrained and self._row_sizes[index] > self._required_capacities[index]

    def is_idle(self, index: int) -> bool:
        return self.records[index].load.handoff is None

    def can_split(self, index: int) -> bool:
        """Return whether the members of range `index` include the voters of two groups."""
        return count_voter_slots(_list_eligible_peers(self.records[index]), 2) >= 2 * VOTER_COUNT

    def can_admit_learner(self, recipient: int, donor: int) -> bool:
        """During an upgrade, the learners of `donor` may all be too old for `recipient`."""
        if self.learner_capacities[donor] < self.min_member_capacities[recipient]:
            return False
        version = self.protocol_versions[recipient]
        return self.protocol_versions[donor] >= version or any(
            not member.is_voter and member.peer.version >= version
            for member in get_live_members(self.records[donor])
        )

    def get_neighbours(self, index: int) -> list[int]:
        """Return the indices of the ranges that share a boundary with range `index`."""
        records, interval = self.records, self.records[index].interval
        neighbours = []
        if index > 0 and records[index - 1].interval.end == interval.start:
            neighbours.append(index - 1)
        if index + 1 < len(records) and records[index + 1].interval.start == interval.end:
            neighbours.append(index + 1)
        return neighbours

    def _measure_capacities(self, records: dict[GroupId, RangeRecord]) -> None:
        model = self.capacity_model
        self.is_constrained = model.min_capacity < AMPLE_CAPACITY_RATIO * self.mean_size
        self.capacities = [math.inf] * len(self.records)
        self.learner_capacities = [math.inf] * len(self.records)  # The largest; 0 without one.
        self.peer_capacities: list[float] = []  # Of those that are willing to vote, descending.
        self._other_capacities: list[float] = []  # Of the groups that will soon have a range.
        if not self.is_constrained:
            return
        self.capacities = [model.compute_group_capacity(record.members) for record in self.records]
        self.learner_capacities = list(map(self._find_learner_capacity, range(len(self.records))))
        self._other_capacities = [
            model.compute_group_capacity(records[key].members) for key in self.split_target_ids
        ]
        peers = {
            member.peer.name: member.peer
            for record in records.values()
            for member in record.members
            if not member.peer.avoids_voting
        }
        capacities = sorted(map(model.compute_capacity, peers.values()), reverse=True)
        self.peer_capacities = capacities or [model.min_capacity]

    def _assign_fair_sizes(self) -> None:
        self.fair_sizes = [self.mean_size] * len(self.records)
        if self.is_constrained:
            capacities = self.capacities + self._other_capacities
            sizes = compute_fair_sizes(capacities, self.mean_size * self.range_count)
            self.fair_sizes = sizes[: len(self.records)]

    def _assign_limits(self) -> None:
        self._assign_fair_sizes()
        self.tolerances = self.fair_sizes  # What the ratios' excess over 1 is a share of.
        self.max_sizes = self.capacities
        self.min_member_capacities = [0.0] * len(self.records)
        if self.is_constrained:
            pairs = list(zip(self.fair_sizes, self.capacities, strict=True))
            self.tolerances = [
                min(fair, max(MIN_TOLERANCE_SHARE * fair, (capacity - fair) / FULL_TOLERANCE_ROOM))
                for fair, capacity in pairs
            ]
            self.max_sizes = list(map(self._compute_max_size, range(len(pairs))))
            self.min_member_capacities = [
                max(min(SIMILAR_CAPACITY_SHARE * capacity, max(size, fair) / MAX_USE), required)
                for size, required, (fair, capacity) in zip(
                    self.sizes, self._required_capacities, pairs, strict=True
                )
            ]
        self.free_row_counts = [
            self.compute_size_limit(index, FILL_RATIO) - size
            for index, size in enumerate(self.sizes)
        ]

    def _compute_max_size(self, index: int) -> float:
        """Voters refuse a handoff beyond their capacity, unless the stored rows disprove it."""
        capacity, limit = self.capacities[index], self.compute_size_limit(index, MAX_SIZE_RATIO)
        if self.fair_sizes[index] > capacity:
            return limit
        return min(capacity, max(MAX_USE * capacity, limit))

    @functools.cached_property
    def _required_capacities(self) -> list[float]:
        """A peer joins only a range that fits it."""
        return [
            _limit_to_voters(size, map(self.capacity_model.compute_capacity, list_voters(record)))
            for record, size in zip(self.records, self._row_sizes, strict=True)
        ]

    @functools.cached_property
    def _founder_capacity(self) -> float:
        """The capacity that VOTER_COUNT learners have."""
        indices = (index for index, is_dead in enumerate(self.is_leaderless) if not is_dead)
        learners = (member for index in indices for member in self.list_free_learners(index))
        capacities = [self.capacity_model.compute_capacity(learner.peer) for learner in learners]
        return sorted([0.0] * VOTER_COUNT + capacities)[-VOTER_COUNT]

    def list_free_learners(self, index: int) -> list[Member]:
        return [
            member
            for member in get_live_members(self.records[index])
            if not (member.is_voter or member.peer.name in self._reserved_names)
        ]

    def _find_learner_capacity(self, index: int) -> float:
        peers = (learner.peer for learner in self.list_free_learners(index))
        return max(map(self.capacity_model.compute_capacity, peers), default=0.0)

    def _project_handoffs(self, records: dict[GroupId, RangeRecord]) -> dict[GroupId, float]:
        """Return the row counts after the merges and splits in progress."""
        row_counts = {group_id: max(size) for group_id, size in self.measured_sizes.items()}
        for group_id, handoff in self.handoffs.items():
            if group_id in self.split_target_ids:
                row_counts[group_id] /= 2
            elif handoff.interval == records[group_id].interval and (
                handoff.partner_id in row_counts
            ):
                row_counts[handoff.partner_id] += row_counts.pop(group_id)
        return row_counts

    def _compute_write_size(self, write_rate: float) -> float:
        """Return the share of its fair size that a range counts as, however few rows it has.

        It rises from 0 at a third of `write_limit` to 1 at half, or merges would undo write splits.
        """
        return min(1.0, max(0.0, 6 * write_rate / self.write_limit - 2))


def _limit_to_voters(size: float, capacities: Iterable[float]) -> float:
    """Published capacities are too low: a range certainly fits its COPY_COUNT largest voters."""
    return min([size, *sorted(capacities, reverse=True)[:COPY_COUNT]])


def _list_eligible_peers(record: RangeRecord) -> list[PeerInfo]:
    return [member.peer for member in get_live_members(record) if not member.peer.avoids_voting]


def _count_eligible_members(record: RangeRecord) -> int:
    return sum(not member.peer.avoids_voting for member in get_live_members(record))
