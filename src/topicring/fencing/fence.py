"""The permanent record of one recovery, and how several of them relate. Pure."""

from collections.abc import Sequence

import msgspec

from topicring.curve.interval import Interval
from topicring.model.keys import split_keys
from topicring.model.ring import GroupId, MemberId, PeerInfo
from topicring.protocol.raft_state import Lineage, Position
from topicring.raft.core import rules


class CopyVersion(msgspec.Struct, frozen=True, array_like=True, order=True):
    """How recent a copy is: the generation and the log index of the owner that it comes from."""

    generation: int
    index: int
    is_written: bool = True  # Only release 0.5 reads it, to settle rival recoveries by itself.


class RowLoss(msgspec.Struct, frozen=True, array_like=True):
    """The rows of a damaged copy that no surveyed peer could supply."""

    member_id: MemberId  # Of that copy.
    row_count: int  # Its takeover or export deletes at most this many.
    checked_names: tuple[str, ...]  # No copy on these peers has any of them.
    position: Position  # These two are of the copy's log.
    lineage: Lineage | None
    keys: bytes = b""  # Concatenated. Empty if they are too many, or if some are unknown.


class Restoration(msgspec.Struct, frozen=True, array_like=True):
    """The copy from which a recovery has restored `interval`."""

    interval: Interval
    version: CopyVersion  # (0, 0) if the keys restarted empty.
    # Its log, whose prefixes are redundant. No group if a rejected rival could pass for one.
    group_id: GroupId | None = None
    position: Position = (0, 0)
    recovery_id: int = 0
    lineage: Lineage | None = None
    # With it, the fields above name no log, so release 0.6 also keeps the other copies of that log.
    row_loss: RowLoss | None = None
    last_write_time: float | None = None  # As in `StateSummary`. Release 0.6 does not pass it on.

    def get_whole_log(self) -> "Restoration":
        """Return what the copy would be without its `row_loss`."""
        if (loss := self.row_loss) is None:
            return self
        return msgspec.structs.replace(
            self, position=loss.position, lineage=loss.lineage, row_loss=None
        )

    def includes(self, other: "Restoration") -> bool:
        """Whether this copy certainly has every committed write of `other`."""
        if self.lineage is None or other.lineage is None:
            return other.version.generation < max(self.version.generation, 1)
        if self.group_id != other.group_id:
            return other.version <= self.version
        if (index := rules.find_fork_index(other.lineage, self.lineage)) is not None:
            return not _may_have_own_writes(other.lineage, self.lineage, index)
        return (other.lineage.command_position or other.position) <= self.position


def _may_have_own_writes(own: Lineage, other: Lineage, fork_index: int) -> bool:
    """Return whether `own` may have an acknowledged command that `other` lacks.

    If only `other` knows `fork_index` as acknowledged, the tail of `own` has never committed, and
    a member truncates it (`rules.is_fork_newer`). Only its acknowledged prefix counts then. `other`
    has that up to the term before its recovery, whose leader had every earlier committed entry.
    """
    if own.command_position is None or not (
        own.acknowledged_index < fork_index <= other.acknowledged_index
    ):
        return rules.has_own_commands(own, other, fork_index)
    recovery, (term, _) = other.find_recovery(fork_index), own.command_position
    return (
        recovery is not None
        and own.acknowledged_index > recovery.acknowledged_index
        and term > recovery.previous_term
        and rules.has_own_commands(own, other, fork_index)
    )


class Dispute(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A member's statement that its group was still serving `interval` when a fence gave it up."""

    group_id: GroupId
    interval: Interval


DisputeId = tuple[int, GroupId]  # The generation of the fence, and the group that disputes it.


class Fence(msgspec.Struct, frozen=True, array_like=True):
    generation: int  # Of the new owners of `intervals`. Identifies the recovery.
    # The keys that no live group owned, or that one was moving with a dead group.
    intervals: tuple[Interval, ...]
    dead_ids: tuple[GroupId, ...]
    live_ids: tuple[GroupId, ...]
    peers: tuple[PeerInfo, ...]  # May hold fenced copies, which a repeated recovery must find.
    # Of the highest fence that the surveyed peers knew, or 0. None up to release 0.2.
    parent_generation: int | None = None
    # Of all fences that they knew. Release 0.4 neither sets nor passes on the fields from here on.
    known_generations: tuple[int, ...] | None = None
    restorations: tuple[Restoration, ...] = ()
    owner_names: tuple[str, ...] = ()  # The peers that were to take keys over.
    resolves_conflict: bool = False  # It has chosen between the sides of a dispute or of rivals.
    # The median wall time of the survey. Release 0.5 neither sets nor passes on the rest.
    survey_time: float | None = None
    replaced_ids: tuple[GroupId, ...] = ()  # Serving groups that its grant gives up on purpose.
    resolved_disputes: tuple[DisputeId, ...] = ()  # All that its survey knew.
    disputes: tuple[Dispute, ...] = ()  # Against this fence, sorted. The only field that grows.

    def merge(self, other: "Fence") -> "Fence":
        """Combine two copies of one fence, of which either may lack the later fields.

        Release 0.6 relays such copies, and a peer keeps one that it stored under any release.
        """
        longest = max(
            (self, other),
            key=lambda fence: (
                fence.known_generations is not None,
                fence.survey_time is not None,
                any(source.row_loss or source.last_write_time for source in fence.restorations),
            ),
        )
        disputes = tuple(sorted({*self.disputes, *other.disputes}))
        return msgspec.structs.replace(longest, disputes=disputes)

    def covers(self, group_id: GroupId, generation: int, interval: Interval | None) -> bool:
        """The overlap test covers groups that no surveyed peer had heard of."""
        if generation >= self.generation or group_id in self.live_ids:
            return False
        return group_id in self.dead_ids or self.overlaps(interval)

    def overlaps(self, interval: Interval | None) -> bool:
        return interval is not None and any(map(interval.overlaps, self.intervals))

    def find_restoration(self, part: Interval) -> Restoration:
        """`part` is within one of `intervals`. Release 0.4 names no copies."""
        sources = (
            restoration for restoration in self.restorations if restoration.interval.covers(part)
        )
        return next(sources, Restoration(part, CopyVersion(0, 0)))

    def get_lost_row_count(self, member_id: MemberId) -> int:
        """Return how many rows this recovery gives up from the copy of that member."""
        losses = filter(None, (source.row_loss for source in self.restorations))
        return max((loss.row_count for loss in losses if loss.member_id == member_id), default=0)

    def get_lost_keys(self) -> bytes:
        """Return the keys of all rows that this recovery gives up; none unless it lists all."""
        keys = [source.row_loss.keys for source in self.restorations if source.row_loss]
        return b"".join(sorted(set(split_keys(b"".join(keys))))) if all(keys) else b""

    def omit_all_row_losses(self) -> "Fence":
        """Return the fence for a copy that lacks the lost rows too."""
        restorations = tuple(source.get_whole_log() for source in self.restorations)
        return msgspec.structs.replace(self, restorations=restorations)

    def omit_row_losses(self, peer_name: str) -> "Fence":
        """Return the fence for that peer's copies, which lack the lost rows if it was checked."""
        restorations = tuple(
            source.get_whole_log()
            if source.row_loss and peer_name in source.row_loss.checked_names
            else source
            for source in self.restorations
        )
        return msgspec.structs.replace(self, restorations=restorations)

    def overrides(self, other: "Fence") -> bool:
        """Whether `other` is void. Between two rivals of release 0.4, the higher one has won."""
        if self.known_generations is not None or other.known_generations is not None:
            return False
        if self.parent_generation is not None:
            return self.parent_generation < other.generation < self.generation
        has_conflict = not set(self.live_ids).isdisjoint(other.dead_ids)
        return has_conflict and self.generation > other.generation


def find_origin(fences: Sequence[Fence], generation: int) -> Fence | None:
    """Return the last recovery before `generation`: handoffs add far less than a recovery.

    `fences` are in descending order of generation, as in `find_sides`.
    """
    return next((fence for fence in fences if fence.generation <= generation), None)


def build_histories(fences: Sequence[Fence]) -> dict[int, set[int]]:
    """Map each fence's generation to itself and to those of all fences that its recovery knew."""
    histories: dict[int, set[int]] = {}
    for fence in reversed(fences):
        known = fence.known_generations
        if known is None:
            settled = (fence.generation for fence in fences if fence.known_generations is None)
            known = (fence.parent_generation or 0, *settled)
        histories[fence.generation] = {fence.generation}.union(
            *(histories.get(generation, ()) for generation in known)
        )
    return histories


def find_sides(fences: Sequence[Fence]) -> list[list[Fence]]:
    """Return the histories of rival recoveries, without the fences that all of them share.

    Recoveries are rivals if they ran without knowledge of each other, and no later one knew both.
    """
    histories = build_histories(fences).values()
    sides = [history for history in histories if not any(history < other for other in histories)]
    if len(sides) < 2:
        return []
    shared = set.intersection(*sides)
    return [[fence for fence in fences if fence.generation in side - shared] for side in sides]


def list_dispute_ids(fences: Sequence[Fence]) -> tuple[DisputeId, ...]:
    dispute_ids = {(f.generation, dispute.group_id) for f in fences for dispute in f.disputes}
    return tuple(sorted(dispute_ids))


def find_open_disputes(fences: Sequence[Fence]) -> list[tuple[Fence, Dispute]]:
    """Return each dispute that no recovery has resolved, with the fence that it is against.

    A replaced group disputes a fence only if a peer of release 0.5 has dropped `replaced_ids`.
    """
    resolved_ids = {dispute_id for fence in fences for dispute_id in fence.resolved_disputes}
    return [
        (fence, dispute)
        for fence in fences
        for dispute in fence.disputes
        if dispute.group_id not in fence.replaced_ids
        and (fence.generation, dispute.group_id) not in resolved_ids
    ]
