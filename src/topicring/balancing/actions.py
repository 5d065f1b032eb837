"""What the balancer can ask of a group."""

from dataclasses import dataclass
from typing import Literal

from topicring.balancing.capacity import RangeSize
from topicring.model.ring import RangeRecord

Side = Literal["low", "high"]
Basis = Literal["rows", "writes"]
_BYTES_ONLY = RangeSize(by_bytes=1.0)


@dataclass(frozen=True)
class Cut:
    """The share of a range to hand over, measured from one of its edges."""

    side: Side
    min_fraction: float
    max_fraction: float
    basis: Basis
    # If set, the only boundary to take. `fallback` applies if its share is outside the window.
    boundary: bytes | None = None
    fallback: "Cut | None" = None
    # With the basis "rows", the fractions are of the larger measure, and limit the edge by both.
    size: RangeSize = _BYTES_ONLY


@dataclass(frozen=True)
class Shift:
    target: RangeRecord
    cut: Cut


@dataclass(frozen=True)
class Align(Shift):
    """A shift toward a tile boundary."""


@dataclass(frozen=True)
class Merge:
    target: RangeRecord


@dataclass(frozen=True)
class Relocate(Merge):
    """A merge after which the group, with its members and links, claims a part of another range."""

    is_bypass: bool = False  # See `ranges._add_bypasses`.


@dataclass(frozen=True)
class ReleaseMembers(Merge):
    """A merge of a healthy group, so that its members can repair or regroup other groups."""


@dataclass(frozen=True)
class HostLossMerge(Merge):
    """A repair that most ranges need without one host's workers, so it outwaits a reboot.

    As another type, it has a timer of its own: those workers return one by one.
    """


@dataclass(frozen=True)
class RegionLossMerge(Merge):
    """A repair that many ranges need without most of one region, so it outwaits a partition."""


@dataclass(frozen=True)
class Claim:
    source: RangeRecord
    piece_count: int
    basis: Basis


@dataclass(frozen=True)
class Split:
    cut: Cut
    member_count: int  # Learners that form the new group.


@dataclass(frozen=True)
class Donate:
    target: RangeRecord
    member_count: int  # Learners to move to `target`.
    for_voting: bool = False  # Only learners that are willing to vote.
    names: frozenset[str] | None = None  # Only these learners, if it matters.


Action = Shift | Merge | Split | Donate
