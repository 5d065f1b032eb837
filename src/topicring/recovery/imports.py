"""Gives a new owner the keys whose best copy it does not hold itself.

They arrive as a handoff from the dead group would, up to Seal. A `Takeover` then adopts them, and
a repeated recovery can end an interrupted import like any other handoff with a dead group.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from topicring.curve.interval import Interval
from topicring.model.ring import generate_id
from topicring.protocol.commands import Takeover
from topicring.protocol.steps import Handoff, Participant, Reserve, TargetStep
from topicring.recovery.copies import CopyReader
from topicring.recovery.messages import ImportRequest
from topicring.replica.handoff.copier import Copier
from topicring.runtime.environment import Runtime

# Applies a command to the new owner's state, or raises.
CommandSink = Callable[[Takeover | TargetStep], Awaitable[None]]


async def import_intervals(
    runtime: Runtime,
    copies: CopyReader,
    request: ImportRequest,
    commit_command: CommandSink,
) -> None:
    """Perform the takeover of `request`, one import at a time."""
    takeover, owned = request.takeover, request.own_interval
    group_id = request.identity.group_id if request.identity else 0
    # First, because the own copy may be a source, and the first takeover trims it.
    states = [await copies.fetch_state(source) for source in request.imports]

    async def take_interval(interval: Interval) -> None:
        nonlocal takeover
        await commit_command(replace(takeover, interval=interval))
        generation = takeover.generation
        takeover = replace(takeover, previous_generation=generation, generation=generation + 1)

    for source, state in zip(request.imports, states, strict=True):
        owned = owned.join(source.interval)
        await take_interval(owned.subtract(source.interval)[0])
        source_id, generation = source.identity.group_id, takeover.previous_generation
        if source_id in request.fence.live_ids:
            source_id = generate_id(runtime.rng)  # A live group would deny this handoff.
        participants = (
            Participant(participant_id, generation, ()) for participant_id in (source_id, group_id)
        )
        handoff = Handoff(generate_id(runtime.rng), source.interval, *participants)
        await commit_command(Reserve(handoff.id, handoff, 0))
        copier = Copier(runtime, state, handoff, lambda stage, *_: commit_command(stage))
        try:
            await copier.copy_interval()
        finally:
            await copier.close()
        await commit_command(copier.build_seal())
        takeover = replace(takeover, dead_ids=(source_id,))
    await take_interval(takeover.interval)
