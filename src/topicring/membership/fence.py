"""The permanent record of one recovery, and how several of them relate. Pure."""

from collections.abc import Sequence

import msgspec

from topicring.curve.interval import Interval
from topicring.model.ring import GroupId, PeerInfo
from topicring.raft.core import rules
from topicring.raft.core.state import Lineage, Position


class CopyVersion(msgspec.Struct, frozen=True, array_like=True, order=True):
    """How recent a copy is: the generation and the log index of the owner that it comes from."""

    generation: int
    index: int
    is_written: bool = True  # False if that owner has certainly applied no write at `generation`.


class Restoration(msgspec.Struct, frozen=True, array_like=True):
    """The copy from which a recovery has restored `interval`."""

    interval: Interval
    version: CopyVersion  # (0, 0) if the keys restarted empty.
    # Its log, whose prefixes are redundant. No group if an operator chose between rival copies.
    group_id: GroupId | None = None
    position: Position = (0, 0)
    recovery_id: int = 0
    lineage: Lineage | None = None

    def includes(self, other: "Restoration") -> bool:
        """Whether this copy certainly has every committed write of `other`."""
        if self.lineage is None or other.lineage is None:
            return other.version.generation < max(self.version.generation, 1)
        if self.group_id != other.group_id:
            return other.version <= self.version
        if (index := rules.find_fork_index(other.lineage, self.lineage)) is not None:
            return not rules.has_own_commands(other.lineage, self.lineage, index)
        return (other.lineage.command_position or other.position) <= self.position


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
    is_settlement: bool = False  # It has chosen between the copies of rival recoveries.

    def covers(self, group_id: GroupId, generation: int, interval: Interval | None) -> bool:
        """The overlap test covers groups that no surveyed peer had heard of."""
        if generation >= self.generation or group_id in self.live_ids:
            return False
        return group_id in self.dead_ids or self.overlaps(interval)

    def overlaps(self, interval: Interval | None) -> bool:
        return interval is not None and any(map(interval.overlaps, self.intervals))

    def find_restoration(self, part: Interval) -> Restoration:
        """`part` is within one of `intervals`. Release 0.4 names no copies."""
        sources = (each for each in self.restorations if each.interval.covers(part))
        return next(sources, Restoration(part, CopyVersion(0, 0)))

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


def find_sides(fences: Sequence[Fence]) -> list[list[Fence]]:
    """Return the histories of rival recoveries, without the fences that all of them share.

    Recoveries are rivals if they ran without knowledge of each other, and no later one knew both.
    """
    histories: dict[int, set[int]] = {}
    for fence in reversed(fences):
        known = fence.known_generations
        if known is None:
            settled = (each.generation for each in fences if each.known_generations is None)
            known = (fence.parent_generation or 0, *settled)
        histories[fence.generation] = {fence.generation}.union(
            *(histories.get(generation, ()) for generation in known)
        )
    sides = [each for each in histories.values() if not any(each < h for h in histories.values())]
    if len(sides) < 2:
        return []
    shared = set.intersection(*sides)
    return [[fence for fence in fences if fence.generation in side - shared] for side in sides]
