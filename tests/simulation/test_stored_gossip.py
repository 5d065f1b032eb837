"""A peer that has learned of a fence or a revocation still knows it after a restart."""

import asyncio

from tests.support.simulation.script import define_script_test
from topicring.gossip.store import STATE_NAME, WRITE_RETRY_INTERVAL


@define_script_test(5)
async def test_revoked_peer_knows_it_after_an_isolated_restart(controller):
    [group_id] = controller.get_group_ids()
    *others, revoked = controller.get_voters(group_id)

    async def revoke_peer(node):
        node.peer.endpoint.set_revocations(lambda name, _: name == revoked.name)

    for node in others:
        await node.process.run(revoke_peer(node))
    await asyncio.sleep(5.0)
    assert revoked.peer.endpoint.is_revoked
    with controller.partition_nodes([revoked], others):
        revoked.kill()
        revoked.start()
        await asyncio.sleep(10.0)
        assert revoked.peer.endpoint.is_revoked
    revoked.decommission()


@define_script_test(5)
async def test_set_that_arrives_on_a_full_disk_is_stored_once_there_is_room(controller):
    [group_id] = controller.get_group_ids()
    node = controller.get_voters(group_id)[-1]
    await asyncio.sleep(30.0)  # Until the contacts are saved.

    async def share_set():
        node.peer.gossip.share_set("example", [b"new item"])

    capacity_bytes, node.drive.capacity_bytes = node.drive.capacity_bytes, 1
    await node.process.run(share_set())
    await asyncio.sleep(0.5)
    assert b"new item" not in node.drive.image.values[STATE_NAME]
    node.drive.capacity_bytes = capacity_bytes
    await asyncio.sleep(2 * WRITE_RETRY_INTERVAL)
    assert b"new item" in node.drive.image.values[STATE_NAME]


@define_script_test(5)
async def test_restarted_peer_has_the_sets_only_once_a_voter_has_sent_them(controller):
    [group_id] = controller.get_group_ids()
    *others, node = controller.get_voters(group_id)
    with controller.partition_nodes([node], others):
        node.kill()
        node.start()
        await asyncio.sleep(10.0)
        assert not await node.process.run(node.peer.gossip.wait_for_shared_sets(5.0))
    assert await node.process.run(node.peer.gossip.wait_for_shared_sets(30.0))
