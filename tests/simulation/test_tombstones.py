"""A tombstone refuses the logs from before a peer's removal, and no later one."""

import asyncio

import pytest

from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.script import define_script_test, run_script


async def remove_by_notice(controller, node):
    await node.process.run(node.peer.leave())


async def remove_by_status_reply(controller, node):
    """No notice is sent, so `node` learns of its removal only when it asks."""
    leader = controller.get_voters(node.stored_identity.group_id)[0]
    member = leader.replica.log.configuration.get_member(node.replica.identity.member_id)
    node.kill()
    reconfigurator = leader.peer.membership.current.leader.reconfigurator
    await leader.process.run(reconfigurator.remove_learners([member]))
    node.start()
    await controller.exchange.wait_until(lambda: not node.stored_identity, poll_interval=0.0005)


async def remove_by_split(controller, node):
    await controller.complete_handoff("split", node.stored_identity.group_id)


@pytest.mark.parametrize(
    ("peer_count", "remove_peer"),
    [(6, remove_by_notice), (6, remove_by_status_reply), (10, remove_by_split)],
)
def test_old_directory_with_a_tombstone_votes_after_its_peer_has_rejoined(peer_count, remove_peer):
    async def restore_old_directory(controller):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        node = list(exchange.nodes.values())[-1]
        await remove_peer(controller, node)
        node.kill()
        old_image = node.drive.image

        node.drive.wipe()
        node.start()
        await exchange.wait_until(lambda: node.peer, poll_interval=0.001)
        node.peer.membership._joiner.next_group_id = group_id
        await exchange.wait_until(lambda: node.is_ready)
        await controller.get_voters(group_id)[-1].leave()
        await exchange.wait_until(lambda: node in controller.get_voters(group_id))
        await asyncio.sleep(5)
        voters = controller.get_voters(group_id)
        key = controller.get_key(controller.get_interval(group_id))
        cut_power(voters)
        node.drive.restore(old_image)
        start_nodes(voters)
        async with asyncio.timeout(30):
            await exchange.wait_until(lambda: controller.get_voters(group_id)[0].is_leader)
        await asyncio.sleep(5)
        await controller.update_key(key, controller.get_voters(group_id)[0])

    run_script(restore_old_directory, [peer_count])


@define_script_test(3)
async def test_removed_voters_elect_no_log_from_before_their_removal(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    *removed, outdated = founders = controller.get_voters(group_id)
    outdated.kill()
    others = [exchange.add_node() for _ in range(5)]
    await exchange.wait_until(lambda: all(node.is_ready for node in others))
    for node in removed:
        await remove_by_notice(controller, node)
        node.kill()
    key = controller.client.history.keys[0]
    await controller.update_key(key, others[0])
    with controller.partition_nodes(founders, others):
        start_nodes(founders)
        await asyncio.sleep(40)
        assert not await controller.read_replica(key, outdated, outdated)
