"""The founders return on their first disks, out of reach of the ring, and form a fork."""

import asyncio
import contextlib

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.election_operator import wait_for_election
from tests.support.simulation.recovery_operator import recover_ranges
from tests.support.simulation.run import apply_load, run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import Controller


def run_with_old_founders(script, peer_count):
    """Run `script(controller, founders, images)` on a group whose 3 founders no longer vote."""

    async def run_phases(exchange):
        controller = Controller(exchange)
        with controller.install_hooks():
            await exchange.bootstrap_ring(3)
            founders = list(exchange.nodes.values())
            images = [node.drive.image for node in founders]
            for _ in range(peer_count - len(founders)):
                exchange.add_node()
            await exchange.wait_until_converged()
            await demote_nodes(controller, founders)
            async with apply_load(exchange) as workload:
                controller.client = workload.client
                await workload.wait_for_initial_rows()
                await script(controller, founders, images)
                controller.is_balancer_enabled = True

    run_scenario(build_plain_scenario(peer_count=peer_count), script=run_phases)


async def demote_nodes(controller, nodes):
    for node in nodes:
        node.kill()
        await controller.exchange.wait_until(
            lambda node=node: all(
                node not in controller.get_voters(group_id)
                for group_id in controller.get_group_ids()
            )
        )
    start_nodes(nodes)
    await controller.exchange.wait_until_converged()


@contextlib.asynccontextmanager
async def form_fork(controller, founders, images):
    """Yield the fork's leader, and then end the partition. The operator vouches falsely."""
    exchange = controller.exchange
    with controller.partition_nodes(founders, exchange.nodes.values()):
        cut_power(founders)
        for node, image in zip(founders, images, strict=True):
            node.drive.restore(image)
        start_nodes(founders)
        await wait_for_election(exchange, founders[0])
        yield next(node for node in founders if node.is_leader)


async def wait_until_rejoined(exchange, founders):
    async with asyncio.timeout(90):
        await exchange.wait_until(lambda: all(node.drive.image.quarantined for node in founders))
        await exchange.wait_until_converged()


def test_record_of_an_ended_fork_does_not_keep_the_routes():
    async def publish_newer_record(controller, founders, images):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        async with form_fork(controller, founders, images) as leader:
            for _ in range(500):
                leader.replica.log.probe_members()
            next(node for node in founders if node is not leader).reboot()
            await exchange.wait_until(lambda: leader.replica.log.configuration.index > 500)
        await wait_until_rejoined(exchange, founders)
        await asyncio.sleep(20)
        members = controller.get_voters(group_id)[0].replica.build_record().members
        for node in exchange.nodes.values():
            assert node.peer.gossip.range_map.get_record(group_id).members == members

    run_with_old_founders(publish_newer_record, peer_count=8)


def test_fork_of_a_group_that_has_merged_away_ends():
    async def merge_first_group(controller, founders, images):
        exchange, [first_id] = controller.exchange, controller.get_group_ids()
        await controller.complete_handoff("split", first_id)
        await exchange.wait_until_converged()
        [other_id] = (group_id for group_id in controller.get_group_ids() if group_id != first_id)
        await controller.complete_handoff("merge", first_id, other_id)
        await exchange.wait_until_converged()
        await demote_nodes(controller, founders)
        async with form_fork(controller, founders, images) as leader:
            assert leader.replica.identity.group_id == first_id
        await wait_until_rejoined(exchange, founders)

    run_with_old_founders(merge_first_group, peer_count=10)


async def fork_merged_group_from_voters(controller, founders, images):
    """Return the 2 other voters of the only range, which lacks the founders' votes."""
    exchange, [first_id] = controller.exchange, controller.get_group_ids()
    await controller.complete_handoff("split", first_id)
    await exchange.wait_until_converged()
    [other_id] = (group_id for group_id in controller.get_group_ids() if group_id != first_id)
    await controller.complete_handoff("merge", first_id, other_id)
    await exchange.wait_until_converged()
    others = [node for node in exchange.nodes.values() if node not in founders]
    for node in others[2:]:
        await node.leave()
    await exchange.wait_until_converged()
    async with form_fork(controller, founders, images) as leader:
        assert leader.replica.identity.group_id == first_id
    await asyncio.sleep(60)
    return others[:2]


@mark_open_bug("10.182: the fork counts as the live owner of the keys")
def test_range_is_recovered_while_most_of_its_voters_run_a_fork_of_a_merged_group():
    async def recover_range(controller, founders, images):
        holders = await fork_merged_group_from_voters(controller, founders, images)
        assert await recover_ranges(controller.exchange, holders[0]), "open bug"
        await wait_until_rejoined(controller.exchange, founders)

    run_with_old_founders(recover_range, peer_count=10)


def test_range_is_recovered_while_the_fork_of_a_merged_group_is_stopped():
    async def recover_range(controller, founders, images):
        holders = await fork_merged_group_from_voters(controller, founders, images)
        for node in founders:
            await node.stop()
        assert await recover_ranges(controller.exchange, holders[0])
        start_nodes(founders)
        await wait_until_rejoined(controller.exchange, founders)

    run_with_old_founders(recover_range, peer_count=10)
