"""How many rows each peer can hold, and each range's fair share of the rows. Pure.

Sizes and capacities are bytes, in units of the ring's average row.
"""

import functools
import math
from collections.abc import Collection, Sequence
from itertools import accumulate

from topicring.balancing.counts import count_spare_peers
from topicring.index.merge_policy import estimate_segment_rows
from topicring.model.capacity import UNKNOWN_LEVEL, decode_capacity
from topicring.model.ring import VOTER_COUNT, GroupId, Member, PeerInfo, RangeRecord
from topicring.protocol.state_size import StateSize

# A range's fair size stays at this share of its capacity, while any other range has more room.
TARGET_USE = 0.6


def measure_sizes(records: Collection[RangeRecord]) -> dict[GroupId, float]:
    loads = [record.load for record in records if record.load.byte_count]
    row_count = sum(load.descriptor_count for load in loads)
    rows_per_byte = row_count / max(1, sum(load.byte_count for load in loads))
    # A follower's record has a row count only.
    return {
        record.group_id: record.load.byte_count * rows_per_byte
        or float(record.load.descriptor_count)
        for record in records
    }


class CapacityModel:
    """Converts a peer's memory and disk to rows, at the cost of the rows in `records`.

    Every capacity is infinite without rows, and until all members have published their levels.
    """

    def __init__(self, dimensions: int, records: Collection[RangeRecord]) -> None:
        peers = [member.peer for record in records for member in record.members]
        memory_level = min([peer.memory_level for peer in peers], default=UNKNOWN_LEVEL)
        disk_level = min([peer.disk_level for peer in peers], default=UNKNOWN_LEVEL)
        loads = [
            record.load
            for record in records
            if record.load.byte_count and record.load.descriptor_count
        ]
        self.min_capacity = math.inf  # No member has less.
        if UNKNOWN_LEVEL in (memory_level, disk_level) or not loads:
            return
        sizes = list(map(StateSize.from_load, loads))
        row_count = sum(load.descriptor_count for load in loads)
        row_bytes = sum(size.byte_count for size in sizes) / row_count
        segment_rows = estimate_segment_rows(dimensions, row_bytes)
        merged_count = sum(min(segment_rows, size.byte_count / row_bytes) for size in sizes)

        def count_rows(used_bytes: int, reserve_bytes: int, level: int) -> float:
            """The reserve for a merge grows with the rows, up to one segment."""
            row_cost, reserve_cost = max(1, used_bytes) / row_count, reserve_bytes / merged_count
            byte_count = decode_capacity(level)
            return max(
                byte_count / (row_cost + reserve_cost),
                (byte_count - reserve_cost * segment_rows) / row_cost,
            )

        self._count_memory_rows, self._count_disk_rows = (
            functools.cache(functools.partial(count_rows, *map(sum, zip(*costs, strict=True))))
            for costs in (
                [(size.memory_bytes, size.reserve_memory_bytes) for size in sizes],
                [(size.snapshot_bytes, size.reserve_disk_bytes) for size in sizes],
            )
        )
        self.min_capacity = min(
            self._count_memory_rows(memory_level), self._count_disk_rows(disk_level)
        )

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


def estimate_row_capacities(dimensions: int, records: Sequence[RangeRecord]) -> list[int | None]:
    """Return how many rows like its own each range can hold; None if that is unknown."""
    model, sizes = CapacityModel(dimensions, records), measure_sizes(records)

    def count_rows(record: RangeRecord) -> int | None:
        capacity, size = model.compute_group_capacity(record.members), sizes[record.group_id]
        if capacity == math.inf:
            return None
        return int(capacity * record.load.descriptor_count / size if size else capacity)

    return list(map(count_rows, records))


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
