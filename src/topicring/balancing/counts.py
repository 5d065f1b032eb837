"""How many ranges a ring has, and how many members a group."""

from collections.abc import Sequence
from itertools import pairwise

from topicring.balancing.spread import Spread
from topicring.model.manifest import MAX_GROUP_SIZE, MIN_GROUP_SIZE, Manifest
from topicring.model.ring import VOTER_COUNT, Member, PeerInfo, RangeRecord

# With `auto`, the ring stays at this many ranges while its groups grow from the smallest size to
# the largest. A further range would cost queries more than a further learner costs writes; see
# journal/group-size.md.
AUTO_RANGE_COUNT = 50
# Each peer has 2 to 4 links for each range. So beyond this count, groups grow instead, up to
# MAX_MEAN_GROUP_SIZE.
MAX_RANGE_COUNT = 256
MAX_MEAN_GROUP_SIZE = 64
# A fitted ring takes an aligned range count if its usual count is within these multiples of it, and
# the group sizes absorb the difference.
AUTO_ALIGNED_WINDOW = (0.8, 1.15)
FIXED_ALIGNED_WINDOW = (0.95, 1.05)
# Beyond the first peers, this share stays learners even in groups of 5, for repair and hot ranges.
SPARE_SHARE = 0.1
PEERS_WITHOUT_SPARES = 40


def count_spare_peers(peer_count: int) -> int:
    return int(SPARE_SHARE * max(0, peer_count - PEERS_WITHOUT_SPARES))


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


def compute_range_count(manifest: Manifest, peer_count: int, required_count: int = 1) -> int:
    """Return the ranges that `peer_count` live peers form, if their rows need `required_count`."""
    if manifest.group_size == "auto":
        range_count = min(max(AUTO_RANGE_COUNT, peer_count // MAX_GROUP_SIZE), MAX_RANGE_COUNT)
        range_count = max(range_count, peer_count // MAX_MEAN_GROUP_SIZE)
    else:
        range_count = peer_count // manifest.group_size
    max_count = (peer_count - count_spare_peers(peer_count)) // VOTER_COUNT
    range_count = min(max(range_count, min(required_count, MAX_RANGE_COUNT)), max_count)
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


def is_surplus_worker(manifest: Manifest, records: Sequence[RangeRecord], peer: PeerInfo) -> bool:
    """Return whether every group has its limit of the other workers of the credential of `peer`."""
    group_size = compute_group_size(manifest, sum(len(record.members) for record in records))
    return bool(records) and all(has_sibling_limit(r.members, peer, group_size) for r in records)
