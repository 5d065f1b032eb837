"""How many rows each peer can hold, and each range's fair share of the rows. Pure.

Sizes and capacities are in units of the ring's average row.
"""

import functools
import math
from collections.abc import Collection, Sequence
from itertools import accumulate
from typing import NamedTuple

from topicring.balancing.counts import count_spare_peers
from topicring.index.merge_policy import estimate_segment_rows
from topicring.model.capacity import UNKNOWN_LEVEL, decode_capacity
from topicring.model.ring import VOTER_COUNT, GroupId, Member, PeerInfo, RangeLoad, RangeRecord
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.state_size import StateSize

# A range's fair size stays at this share of its capacity, while any other range has more room.
TARGET_USE = 0.6
# While every peer could hold this many times the mean range, capacities change no decision.
AMPLE_CAPACITY_RATIO = 8.0


class RangeSize(NamedTuple):
    """A range's size by each of two measures. The larger one counts."""

    by_bytes: float  # Follows the encoded sizes of its rows, as the disk does.
    by_rows: float = 0.0  # Follows their number, as the memory does: long metadata is on the disk.


class _RowCost(NamedTuple):
    """What one row takes of the memory or of the disk."""

    used_bytes: float
    reserve_bytes: float  # The reserve for a merge grows with the rows, up to one segment.
    segment_rows: float

    def count_rows(self, level: int) -> float:
        byte_count = decode_capacity(level)
        return max(
            byte_count / (self.used_bytes + self.reserve_bytes),
            (byte_count - self.reserve_bytes * self.segment_rows) / self.used_bytes,
        )


def _measure_row_costs(dimensions: int, loads: Sequence[RangeLoad]) -> tuple[_RowCost, _RowCost]:
    """Return the mean cost of the rows of `loads` in memory, and on the disk."""
    sizes = list(map(StateSize.from_load, loads))
    row_count = sum(load.descriptor_count for load in loads)
    row_bytes = sum(size.byte_count for size in sizes) / row_count
    segment_rows = estimate_segment_rows(dimensions, row_bytes)
    merged_count = sum(min(segment_rows, size.byte_count / row_bytes) for size in sizes)

    def compute_cost(costs: list[tuple[int, int]]) -> _RowCost:
        used_bytes, reserve_bytes = map(sum, zip(*costs, strict=True))
        return _RowCost(max(1, used_bytes) / row_count, reserve_bytes / merged_count, segment_rows)

    return (
        compute_cost([(size.memory_bytes, size.reserve_memory_bytes) for size in sizes]),
        compute_cost([(size.snapshot_bytes, size.reserve_disk_bytes) for size in sizes]),
    )


def _is_measured(load: RangeLoad) -> bool:
    """A follower's record has a row count only."""
    return bool(load.byte_count and load.descriptor_count)


class CapacityModel:
    """Converts a peer's memory and disk to rows, at the mean cost of the rows in `records`.

    Every capacity is infinite without rows, and until all members have published their levels.
    """

    def __init__(self, dimensions: int, records: Collection[RangeRecord]) -> None:
        peers = [member.peer for record in records for member in record.members]
        memory_level = min([peer.memory_level for peer in peers], default=UNKNOWN_LEVEL)
        disk_level = min([peer.disk_level for peer in peers], default=UNKNOWN_LEVEL)
        loads = [record.load for record in records if _is_measured(record.load)]
        row_count = sum(load.descriptor_count for load in loads)
        self.min_capacity = math.inf  # No member has less.
        self._dimensions = dimensions
        self._own_costs: dict[GroupId, tuple[_RowCost, _RowCost]] = {}
        self._rows_per_byte = row_count / max(1, sum(load.byte_count for load in loads))
        self._shortage = 0.0  # Rises above 1 once a peer cannot hold AMPLE_CAPACITY_RATIO ranges.
        if UNKNOWN_LEVEL in (memory_level, disk_level) or not loads:
            return
        self._count_memory_rows, self._count_disk_rows = (
            functools.cache(cost.count_rows) for cost in _measure_row_costs(dimensions, loads)
        )
        self.min_capacity = min(
            self._count_memory_rows(memory_level), self._count_disk_rows(disk_level)
        )
        # Leaders of release 0.6 compare only bytes, and would undo the shifts of any other measure.
        if all(peer.version >= PROTOCOL_VERSION_7 for peer in peers):
            self._shortage = AMPLE_CAPACITY_RATIO * row_count / len(records) / self.min_capacity

    def compute_capacity(self, peer: PeerInfo) -> float:
        if self.min_capacity == math.inf:
            return math.inf
        memory_rows = self._count_memory_rows(peer.memory_level)
        disk_rows = self._count_disk_rows(peer.disk_level)
        return memory_rows if memory_rows < disk_rows else disk_rows

    def compute_group_capacity(self, members: Sequence[Member]) -> float:
        """Return that of the smallest voter. A learner leaves a range that has outgrown it."""
        voters = (member.peer for member in members if member.is_voter)
        return min(map(self.compute_capacity, voters), default=math.inf)

    def count_own_rows(self, record: RangeRecord, peers: Sequence[PeerInfo]) -> tuple[float, float]:
        """Return how many rows like those of `record` fit the memory, and the disk, of `peers`."""
        if self.min_capacity == math.inf or not peers:
            return math.inf, math.inf
        memory_level = min([peer.memory_level for peer in peers])
        disk_level = min([peer.disk_level for peer in peers])
        if not _is_measured(record.load):
            return self._count_memory_rows(memory_level), self._count_disk_rows(disk_level)
        if record.group_id not in self._own_costs:
            self._own_costs[record.group_id] = _measure_row_costs(self._dimensions, [record.load])
        memory_cost, disk_cost = self._own_costs[record.group_id]
        return memory_cost.count_rows(memory_level), disk_cost.count_rows(disk_level)

    def measure_size(self, record: RangeRecord) -> RangeSize:
        """Return the average rows that would fill the voters of `record` as much as its own do.

        While capacities are ample, ranges are balanced by their bytes instead. The weights of the
        two change continuously with the ring's rows, so that no single row reorders the ranges.
        """
        row_count = record.load.descriptor_count
        if not _is_measured(record.load):
            return RangeSize(float(row_count))
        byte_size = record.load.byte_count * self._rows_per_byte / max(1.0, self._shortage)
        if not (self._shortage and (voters := list_voters(record))):
            return RangeSize(byte_size)
        size = row_count * self.compute_group_capacity(record.members) * min(1.0, self._shortage)
        memory_rows, disk_rows = self.count_own_rows(record, voters)
        return RangeSize(max(byte_size, size / disk_rows), size / memory_rows)


def list_voters(record: RangeRecord) -> list[PeerInfo]:
    return [member.peer for member in record.members if member.is_voter]


def estimate_row_capacities(dimensions: int, records: Sequence[RangeRecord]) -> list[int | None]:
    """Return how many rows like its own each range can hold; None if that is unknown."""
    model = CapacityModel(dimensions, records)
    counts = (min(model.count_own_rows(record, list_voters(record))) for record in records)
    return [None if count == math.inf else int(count) for count in counts]


def compute_fair_sizes(capacities: Sequence[float], row_count: float) -> list[float]:
    """Divide `row_count` equally, except that no range gets more than TARGET_USE of its capacity.

    If the rows exceed that everywhere, all ranges get the same share of their capacities.
    """
    remaining_count = row_count
    for index, capacity in enumerate(sorted(capacities)):
        size = remaining_count / (len(capacities) - index)
        if size <= TARGET_USE * capacity:
            return [min(size, TARGET_USE * range_capacity) for range_capacity in capacities]
        remaining_count -= TARGET_USE * capacity
    total = sum(capacities)
    return [row_count * capacity / total for capacity in capacities]


def list_tiers(capacities: Sequence[float], count: int) -> list[float]:
    """Return the capacities of `count` groups, formed in the order of the descending `capacities`.

    Spare peers are of every size, because only a large one can repair a large group.
    """
    voter_counts = range(VOTER_COUNT, VOTER_COUNT * count + 1, VOTER_COUNT)
    return [
        capacities[min(len(capacities), voter_count + count_spare_peers(voter_count)) - 1]
        for voter_count in voter_counts
    ]


def count_required_ranges(capacities: Sequence[float], row_count: float, share: float) -> int:
    """Return the fewest ranges for `row_count` rows, such that each fits `share` of the peers."""
    max_capacity = capacities[int(share * len(capacities))]
    tiers = list_tiers(capacities, len(capacities) // VOTER_COUNT)
    totals = accumulate(TARGET_USE * min(tier, max_capacity) for tier in tiers)
    return 1 + sum(total < row_count for total in totals)
