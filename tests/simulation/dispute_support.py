"""Checks that disputed keys stay stopped, and resolves the dispute as an operator would."""

import asyncio

import pytest

from tests.simulation.recovery_operator import execute_plan, preview_recovery
from topicring.model.errors import UnavailableError

# Longer than the sides of a healed partition need to find each other.
CONTACT_DELAY = 100.0


async def check_dispute(nodes):
    """Require that `nodes` stop and keep their copies, and that `recover` asks for a choice."""
    await asyncio.sleep(CONTACT_DELAY)
    for node in nodes:
        assert node.replica is None and node.peer.membership.fenced_replica
        assert "--keep" in node.peer.get_status().unready_reason
    with pytest.raises(UnavailableError, match="--keep"):
        await preview_recovery(nodes[0])


async def keep_side(node, *kept):
    """Run `recover` on `node`, with `--keep` for each of the nodes or texts in `kept`."""
    names = [getattr(choice, "name", choice) for choice in kept]
    report = await preview_recovery(node, names)
    assert report.takeovers
    await execute_plan(node, report)
