"""What becomes of the copy of a member whose group has merged away while it was down."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import sort_leader_last
from tests.support.simulation.recovery_steps import restart_nodes
from topicring.recovery import quarantine


@pytest.mark.parametrize("are_others_restarted", [False, True])
def test_redundant_copy_of_a_dissolved_group_is_deleted(harness, monkeypatch, are_others_restarted):
    monkeypatch.setattr(quarantine.QuarantineCleaner, "_lacks_space", lambda _: True)

    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        stale, *others = sort_leader_last(source)
        stale.kill()
        await asyncio.sleep(10)
        harness.request_handoff(others, target, is_merge=True)
        await asyncio.sleep(30)
        assert len(harness.get_groups()) == 1
        for node in others if are_others_restarted else ():
            await restart_nodes([node])
            await asyncio.sleep(10)
        stale.start()
        await asyncio.sleep(4 * quarantine.MAX_DELAY)
        assert stale.is_ready
        assert not stale.drive.image.quarantined
