"""The effect of each handoff step on a group's state. A step out of sequence returns False."""

from topicring.model.batch import DescriptorBatch
from topicring.protocol import steps
from topicring.protocol.steps import Handoff, Incoming, Outgoing, SourcePhase, TargetPhase
from topicring.replica.state.range_state import RangeState, remove_edge


def apply_source_step(state: RangeState, step: steps.SourceStep, index: int) -> bool:
    if isinstance(step, steps.Begin):
        if not _can_begin_handoff(state, step.handoff):
            return False
        state.outgoing = Outgoing(step.handoff, index)
        return True

    outgoing = state.outgoing
    if outgoing is None or outgoing.handoff.id != step.handoff_id:
        return False
    handoff = outgoing.handoff
    match step, outgoing.phase:
        case steps.Freeze(), SourcePhase.COPYING:
            outgoing.phase = SourcePhase.FROZEN
        case steps.Abort(), SourcePhase.COPYING | SourcePhase.FROZEN:
            state.outgoing = None
        case steps.Commit(), SourcePhase.FROZEN:
            outgoing.phase = SourcePhase.COMMITTED
        case steps.Release(), SourcePhase.COMMITTED:
            outgoing.phase = SourcePhase.RELEASED
            state.interval = remove_edge(state.interval, handoff.interval)
            state.generation = handoff.generation
        case steps.Finish(), SourcePhase.RELEASED:
            state.outgoing = None
            state.table.delete_interval(handoff.interval)
        case _:
            return False
    return True


def apply_target_step(state: RangeState, step: steps.TargetStep) -> bool:
    """Apply `step`. Repeating the latest step succeeds, because its reply may have been lost."""
    if isinstance(step, steps.Reserve) and _can_reserve_interval(state, step.handoff):
        if state.outgoing:
            apply_source_step(state, steps.Finish(state.outgoing.handoff.id), 0)
        state.incoming = Incoming(step.handoff, step.begin_index)

    incoming = state.incoming
    if incoming is None or incoming.handoff.id != step.handoff_id:
        # Activate is sent only after Adopt, and nothing else ends an adopted handoff.
        return isinstance(step, steps.Activate | steps.Cancel)
    handoff = incoming.handoff
    match step, incoming.phase:
        case steps.Stage() as stage, TargetPhase.RESERVED:
            if stage.sequence == incoming.stage_count:
                incoming.stage_count += 1
                _apply_stage(state, stage)
            return stage.sequence < incoming.stage_count
        case steps.Seal() as seal, TargetPhase.RESERVED if _is_copy_complete(state, incoming, seal):
            incoming.phase = TargetPhase.SEALED
            state.history.raise_floor(seal.request_floor)
            state.history.add_evicted_spans(seal.evicted_spans)
        case steps.Cancel(), TargetPhase.RESERVED | TargetPhase.SEALED:
            state.incoming = None
            state.table.delete_interval(handoff.interval)
        case steps.Adopt(), TargetPhase.SEALED:
            incoming.phase = TargetPhase.ADOPTED
            state.interval = handoff.interval.join(state.interval or handoff.interval)
            state.generation = handoff.generation
        case steps.Activate(), TargetPhase.ADOPTED:
            state.incoming = None
        case (
            (steps.Reserve(), TargetPhase.RESERVED)
            | (steps.Seal(), TargetPhase.SEALED)
            | (steps.Adopt(), TargetPhase.ADOPTED)
        ):
            pass
        case _:
            return False
    return True


def _can_begin_handoff(state: RangeState, handoff: Handoff) -> bool:
    owned, edge = state.interval, handoff.interval
    return (
        state.handoff is None
        and state.generation == handoff.source.generation
        and owned is not None
        and owned.covers(edge)
        and (edge.start == owned.start or edge.end == owned.end)
    )


def _can_reserve_interval(state: RangeState, handoff: Handoff) -> bool:
    owned, edge = state.interval, handoff.interval
    if state.generation != handoff.target.generation:
        return False
    if owned is None:
        # No record has this generation, so the source learned it from the group's claim.
        return state.outgoing is not None
    return state.handoff is None and (edge.start == owned.end or edge.end == owned.start)


def _apply_stage(state: RangeState, stage: steps.Stage) -> None:
    # Staged rows lie outside `state.interval`, so no read sees them before Adopt.
    if stage.rows:
        rows = DescriptorBatch.decode(stage.rows, state.manifest.dimensions)
        state.table.upsert(rows, state.dictionary)
    if stage.deleted_keys:
        state.table.delete(stage.deleted_keys, None)
    state.history.import_records(stage.requests)


def _is_copy_complete(state: RangeState, incoming: Incoming, seal: steps.Seal) -> bool:
    interval = incoming.handoff.interval
    return (
        incoming.stage_count == seal.stage_count
        and state.table.count_rows(interval) == seal.row_count
        and state.table.compute_checksum(interval) == seal.checksum
    )
