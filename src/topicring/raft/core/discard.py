"""What a member keeps when it discards a copy that is in the way of a newer one."""

from msgspec.structs import replace

from topicring.protocol.raft_state import HardState, Position, SnapshotPoint


def build_empty_copy(
    hard_state: HardState, base: SnapshotPoint, last_position: Position
) -> tuple[HardState, SnapshotPoint]:
    """Return the state of a new learner, with the term, the vote and the position of the copy."""
    position = max(last_position, hard_state.discarded_position)
    hard_state = replace(hard_state, acknowledged_index=0, discarded_position=position)
    return hard_state, SnapshotPoint(0, 0, base.configuration)
