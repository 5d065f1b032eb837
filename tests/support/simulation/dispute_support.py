"""Checks that disputed keys stay stopped, and resolves the dispute as an operator would."""

import asyncio

import pytest

from tests.support.simulation.recovery_operator import execute_plan, preview_recovery
from topicring.model.errors import UnavailableError

# Longer than the sides of a healed partition need to find each other.
CONTACT_DELAY = 100.0


async def check_dispute(nodes):
    """Require that `nodes` stop and keep their copies, and that `recover` asks for a choice."""
    await asyncio.sleep(CONTACT_DELAY)
    for node in nodes:
        assert node.replica is None and node.peer.membership.fenced_replica
        status = node.peer.get_status()
        assert "--keep" in status.unready_reason and "disputed_range" in status.faults
    with pytest.raises(UnavailableError, match="--keep"):
        await preview_recovery(nodes[0])


async def keep_side(node, *kept):
    """Run `recover` on `node`, with `--keep` for each of the nodes or texts in `kept`."""
    names = [getattr(choice, "name", choice) for choice in kept]
    report = await preview_recovery(node, names)
    assert report.takeovers
    await execute_plan(node, report)


async def start_handoff(harness, source, target, phase, on_phase):
    """Call `on_phase` as the source or the target reaches `phase`."""
    monitor, has_reached = harness.exchange.monitor, []

    def check_phase(group_id):
        state = monitor.groups[group_id].state
        progress = state.outgoing or state.incoming
        if not has_reached and progress and progress.phase is phase:
            has_reached.append(True)
            harness.scheduler.call_later(0, on_phase)

    monitor.handoff_listeners.append(check_phase)
    harness.request_handoff(source, target)
    await harness.wait_until(lambda: has_reached)
