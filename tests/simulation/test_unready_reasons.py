"""A peer that is not ready names the cause."""

import asyncio

from tests.support.simulation.script import define_script_test


@define_script_test(10)
async def test_young_group_without_a_leader_says_so(controller):
    """Its snapshot owns no keys yet, and only a leader can commit the later entries again."""
    handoff = await controller.complete_handoff("split", controller.get_group_ids()[0])
    node, *others = controller.get_voters(handoff.target.group_id)
    await asyncio.sleep(5.0)
    for other_node in (node, *others):
        other_node.kill()
    node.start()
    await asyncio.sleep(30.0)
    assert "no leader" in node.peer.get_status().unready_reason
    for other in others:
        other.start()
