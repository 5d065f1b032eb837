"""Which keys a log leaves to its group, without the cost of applying its writes."""

import copy
from collections.abc import Iterable

from topicring.protocol.commands import DecodedCommand, Write
from topicring.protocol.steps import Seal, Stage, TargetPhase
from topicring.replica.replica import Replica
from topicring.replica.state.machine import apply_command
from topicring.replica.state.range_state import RangeState


def predict_ownership(
    applied: RangeState, commands: Iterable[tuple[int, DecodedCommand]]
) -> RangeState:
    """Return a state without rows, which owns what `applied` would after `commands`."""
    state = RangeState(applied.manifest)
    state.interval, state.generation = applied.interval, applied.generation
    state.outgoing, state.incoming = copy.copy(applied.outgoing), copy.copy(applied.incoming)
    for index, command in commands:
        if not isinstance(command, Write | Stage):
            apply_without_rows(state, command, index)
    return state


def apply_without_rows(state: RangeState, command: DecodedCommand, index: int) -> None:
    """Like `apply_command`, for a state that lacks the rows of its checkpoint."""
    if not isinstance(command, Seal):  # It would compare the rows.
        apply_command(state, command, index)
    elif state.incoming and state.incoming.phase is TargetPhase.RESERVED:
        state.incoming.phase = TargetPhase.SEALED


def predict_replica_ownership(replica: Replica) -> RangeState:
    """Like `predict_ownership`, for a whole log. After a restart, most of it may be unapplied."""
    return predict_ownership(replica.state, replica.machine.pending.items())
