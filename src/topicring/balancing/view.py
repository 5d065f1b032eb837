"""The ring as the balancer sees it: sizes and member counts once current handoffs have ended."""

import sys
from collections.abc import Sequence
from itertools import pairwise

from topicring.balancing.spread import Spread, count_possible_groups, count_voter_slots
from topicring.gossip.range_map import RangeMap
from topicring.model.manifest import MAX_GROUP_SIZE, MIN_GROUP_SIZE, Manifest
from topicring.model.ring import (
    VOTER_COUNT,
    GroupId,
    Member,
    PeerInfo,
    RangeRecord,
    get_live_members,
)
from topicring.model.worker_names import WORKER_SEPARATOR

# With `auto`, the ring stays at this many ranges while its groups grow from the smallest size to
# the largest. A further range would cost queries more than a further learner costs writes; see
# journal/group-size.md.
AUTO_RANGE_COUNT = 50
# A fitted ring takes an aligned range count if its usual count is within these multiples of it, and
# the group sizes absorb the difference.
AUTO_ALIGNED_WINDOW = (0.8, 1.15)
FIXED_ALIGNED_WINDOW = (0.95, 1.05)
# Beyond the first peers, this share stays learners even in groups of 5, for repair and hot ranges.
SPARE_SHARE = 0.1
PEERS_WITHOUT_SPARES = 40
# A range is split for its writes if it has HOT_WRITE_RATIO times the mean, and HOT_WRITE_SHARE of
# the ring's requests a second, clamped to these two rates. Each such split takes a group from the
# rest of the ring, whose ranges then grow.
HOT_WRITE_RATIO = 4.0
HOT_WRITE_SHARE = 0.33
MIN_HOT_WRITE_RATE = 100.0
MAX_HOT_WRITE_RATE = 1000.0
# A difference of fewer rows is never worth a handoff.
MIN_EXCESS_ROWS = 250


def compute_group_size(manifest: Manifest, peer_count: int) -> int:
    if manifest.group_size != "auto":
        return manifest.group_size
    return min(MAX_GROUP_SIZE, max(MIN_GROUP_SIZE, round(peer_count / AUTO_RANGE_COUNT)))


def compute_member_limit(group_size: int) -> int:
    """Return the number of members that a group admits."""
    return 4 * group_size + 10


def has_sibling_limit(members: Sequence[Member], peer: PeerInfo, group_size: int) -> bool:
    """Return whether `members` admit no further worker of the credential of `peer`.

    Otherwise fewer than VOTER_COUNT credentials could fill a group, which then could never split.
    """
    return Spread(members).count_siblings(peer) >= compute_member_limit(group_size) // VOTER_COUNT


def compute_range_count(manifest: Manifest, peer_count: int) -> int:
    """Return the number of ranges that `peer_count` live peers split into."""
    if manifest.group_size == "auto":
        range_count = max(AUTO_RANGE_COUNT, peer_count // MAX_GROUP_SIZE)
    else:
        range_count = peer_count // manifest.group_size
    spare_count = int(SPARE_SHARE * max(0, peer_count - PEERS_WITHOUT_SPARES))
    max_count = (peer_count - spare_count) // VOTER_COUNT
    range_count = min(range_count, max_count)
    if tiles := manifest.get_tiles():
        window = AUTO_ALIGNED_WINDOW if manifest.group_size == "auto" else FIXED_ALIGNED_WINDOW
        range_count = min(_prefer_counts(range_count, tiles.aligned_counts, window), max_count)
    return max(1, range_count)


def _prefer_counts(count: int, preferred: list[int], window: tuple[float, float]) -> int:
    """Return the one of `preferred` whose window has `count`, and interpolate between windows.

    The result is continuous, so a peer that comes and goes never splits or merges many ranges.
    """
    lowest, highest = preferred[0] / 2, preferred[-1] * 2
    knots = [(factor * target, target) for target in preferred for factor in window]
    for (start, low), (end, high) in pairwise([(lowest, lowest), *knots, (highest, highest)]):
        if start <= count <= end:
            return int(low + (high - low) * (count - start) / (end - start))
    return count


def get_current_records(range_map: RangeMap) -> dict[GroupId, RangeRecord]:
    """Return the newest record of each group that has a route."""
    return {
        route.record.group_id: route.record
        for route in range_map.routes
        if route.record is range_map.get_record(route.record.group_id)
    }


class RingView:
    """Parallel lists with one item for each range, in key order.

    Sizes are bytes, in units of the ring's average row. A row's key and vector count too, so small
    rows are not free.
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

        write_rates = [record.load.write_rate for record in self.records]
        self.write_limit = max(
            MIN_HOT_WRITE_RATE,
            min(MAX_HOT_WRITE_RATE, HOT_WRITE_SHARE * sum(write_rates)),
            HOT_WRITE_RATIO * sum(write_rates) / self.range_count,
        )
        mean_row_count = self.row_count / self.range_count
        self.sizes = [
            max(row_counts[record.group_id], mean_row_count * self._compute_write_size(rate))
            for record, rate in zip(self.records, write_rates, strict=True)
        ]
        padding = sum(self.sizes) - sum(row_counts.values())
        self.mean_size = mean_row_count + padding / self.range_count

    @property
    def has_data(self) -> bool:
        return max(self.sizes) > MIN_EXCESS_ROWS

    @property
    def has_aligned_count(self) -> bool:
        return self.tiles is not None and self.range_count in self.tiles.aligned_counts

    def add_spare_groups(self, count: int) -> None:
        """Count `count` relocating groups of average size, which own no keys at the moment."""
        factor = (self.range_count + count) / self.range_count
        self.range_count += count
        self.has_spare_groups = count > 0
        self.peer_count = round(factor * self.peer_count)
        self.mean_size /= factor

    def is_idle(self, index: int) -> bool:
        return self.records[index].load.handoff is None

    def can_split(self, index: int) -> bool:
        """Return whether the members of range `index` include the voters of two groups."""
        return count_voter_slots(_list_eligible_peers(self.records[index]), 2) >= 2 * VOTER_COUNT

    def can_admit_learner(self, recipient: int, donor: int) -> bool:
        """During an upgrade, the learners of `donor` may all be too old for `recipient`."""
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

    def _project_handoffs(self, records: dict[GroupId, RangeRecord]) -> dict[GroupId, float]:
        """Return the row counts after the merges and splits in progress."""
        row_counts = _measure_sizes(records)
        for group_id, handoff in self.handoffs.items():
            if group_id in self.split_target_ids:
                row_counts[group_id] /= 2
            elif handoff.interval == records[group_id].interval and (
                handoff.partner_id in row_counts
            ):
                row_counts[handoff.partner_id] += row_counts.pop(group_id)
        return row_counts

    def _compute_write_size(self, write_rate: float) -> float:
        """Return the share of the mean size that a range counts as, however few rows it has.

        It rises from 0 at a third of `write_limit` to 1 at half, or merges would undo write splits.
        """
        return min(1.0, max(0.0, 6 * write_rate / self.write_limit - 2))


def _list_eligible_peers(record: RangeRecord) -> list[PeerInfo]:
    return [member.peer for member in get_live_members(record) if not member.peer.avoids_voting]


def _count_eligible_members(record: RangeRecord) -> int:
    return sum(not member.peer.avoids_voting for member in get_live_members(record))


def _measure_sizes(records: dict[GroupId, RangeRecord]) -> dict[GroupId, float]:
    loads = [record.load for record in records.values() if record.load.byte_count]
    row_count = sum(load.descriptor_count for load in loads)
    rows_per_byte = row_count / max(1, sum(load.byte_count for load in loads))
    # A follower's record has a row count only.
    return {
        group_id: record.load.byte_count * rows_per_byte or float(record.load.descriptor_count)
        for group_id, record in records.items()
    }
