"""How a recovery changes the interval of a group without a handoff."""

from topicring.curve.interval import KEY_SPACE
from topicring.protocol.commands import Takeover
from topicring.protocol.steps import TargetPhase
from topicring.replica.state.range_state import RangeState


def apply_takeover(state: RangeState, takeover: Takeover) -> bool:
    """Return False if the interval has changed, or a handoff with a live group is in progress."""
    handoff = state.handoff
    participant_ids = (handoff.source.group_id, handoff.target.group_id) if handoff else ()
    has_live_partner = participant_ids and set(participant_ids).isdisjoint(takeover.dead_ids)
    if has_live_partner or state.generation != takeover.previous_generation:
        return False
    if state.incoming and state.incoming.phase is TargetPhase.RESERVED:
        state.table.delete_interval(state.incoming.handoff.interval)  # An incomplete copy.
    for part in KEY_SPACE.subtract(takeover.interval):
        state.table.delete_interval(part)
    state.interval, state.generation = takeover.interval, takeover.generation
    state.outgoing = state.incoming = None
    state.history.raise_floor(takeover.request_floor)
    return True
