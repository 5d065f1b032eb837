"""What a peer holds at one time, and the transitions that its main loop may make.

Requests to found, recover or join a group are not states. They can arrive in any state, and wait
until the peer is `Unassigned`; a recovered group also replaces a `Fenced` replica.
"""

from dataclasses import dataclass

from topicring.membership.membership import Membership
from topicring.protocol.raft_state import Position
from topicring.replica.replica import Replica
from topicring.storage.errors import DiskFailedError


class Unassigned:
    """No replica is open. The disk may have one while it is being created, opened or discarded."""


@dataclass(frozen=True)
class Active:
    """The peer is a member of a group."""

    membership: Membership


@dataclass(frozen=True)
class Fenced:
    """The replica is closed but stored: a recovery may need it until its keys have a new owner."""

    replica: Replica


@dataclass(frozen=True)
class Reloading:
    """The stored replica was closed only for a new member id, after a repair, or to be emptied."""

    superseded_position: Position | None = None  # The end of the log that is to be discarded.


@dataclass(frozen=True)
class DiskFailed:
    """The peer retries the disk, and then continues from what it holds, as a restart would."""

    error: DiskFailedError
    fenced_replica: Replica | None  # From the previous state. Recoveries still learn of it.


class Gateway:
    """The peer runs with `--gateway`. It never holds a replica, votes or founds a group."""


class Left:
    """No group gives the peer a slot, and the main loop has ended."""


LifecycleState = Unassigned | Active | Fenced | Reloading | DiskFailed | Gateway | Left

# An open replica is always closed first, so `Active` leads to neither a failure nor another group.
TRANSITIONS: dict[type[LifecycleState], tuple[type[LifecycleState], ...]] = {
    Unassigned: (Unassigned, Active, Fenced, Reloading, DiskFailed, Gateway, Left),
    Active: (Unassigned, Fenced),
    Fenced: (Unassigned, DiskFailed),
    Reloading: (Unassigned, Active, Fenced, DiskFailed),
    DiskFailed: (Unassigned, Active, Fenced, DiskFailed),
    Gateway: (Left,),
    Left: (),
}


def check_transition(old: LifecycleState, new: LifecycleState) -> None:
    if type(new) not in TRANSITIONS[type(old)]:
        raise RuntimeError(f"a peer cannot go from {type(old).__name__} to {type(new).__name__}")
