"""Writes, joins, catch-up and merges agree on what fits a peer."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.limit_steps import get_size, remove_limits
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.script import define_script_test, run_script
from topicring.model.request_id import generate_request_id
from topicring.protocol import steps
from topicring.raft.driver.checkpoints import CheckpointSchedule
from topicring.replica.space import IDLE_CHECK_PERIOD

OPTIONS = {
    "initial_row_count": 4000,
    "metadata_bytes": 900,
    "uniform_fraction": 1.0,
    "convergence_timeout": 120.0,
}


async def limit_disks(nodes, size_ratio):
    for node in nodes:
        node.drive.capacity_bytes = int(size_ratio * get_size(node).byte_count)
    await asyncio.sleep(IDLE_CHECK_PERIOD + 3)
    assert not any(node.replica.space.warning.message for node in nodes)


def restart_beside_old_copy(resource, later_write_count):
    """The other voters have `later_write_count` writes of about 110 KB after their checkpoints."""

    async def cut_power(controller):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        leader, node, *others = controller.get_voters(group_id)
        client = controller.client

        async def update_rows():
            request = client.create_registration(
                "publisher", [[0.5, 0.5]] * 200, list(map(str, range(200)))
            )
            await controller.send_write(request, leader)

        async def update_until_checkpoints(nodes):
            index = leader.replica.log.last_index + 10
            while any(member.drive.image.replica.snapshot.point.index < index for member in nodes):
                await update_rows()

        await update_until_checkpoints([node])
        if resource == "disk":
            await limit_disks([node], 2.9)
        node.kill()
        await update_until_checkpoints([leader, *others])
        for member in (leader, *others):
            await member.process.run(member.replica.log.request_checkpoint())
        with mock.patch.object(CheckpointSchedule, "is_due", return_value=False):
            for _ in range(later_write_count):
                await update_rows()
        available_memory = (
            int(1.7 * get_size(leader).memory_bytes) if resource == "memory" else 1 << 50
        )
        for member in (leader, node, *others):
            member.host.power_off()
        for member in (leader, node, *others):
            member.reboot()
        await exchange.wait_until(lambda: node.peer, poll_interval=0.001)
        node.peer.runtime.available_memory = available_memory
        await exchange.wait_until(lambda: node.is_ready)
        remove_limits(exchange)

    run_script(cut_power, (5,), **OPTIONS)


@pytest.mark.parametrize("resource", ["disk", "memory"])
def test_voter_installs_a_snapshot_beside_its_old_copy_after_a_power_cut(resource):
    restart_beside_old_copy(resource, later_write_count=80)


def test_voter_with_a_small_disk_catches_up_with_a_long_log_after_a_power_cut():
    restart_beside_old_copy("disk", later_write_count=140)


@pytest.mark.parametrize("has_log", [False, True])
def test_needed_voter_with_a_full_disk_catches_up_with_a_range_that_has_shrunk(has_log):
    async def restart_with_full_disk(controller):
        leader, node, _, *stopped = controller.get_voters(controller.get_group_ids()[0])
        client, coordinator = controller.client, leader.peer.coordinator
        await node.process.run(node.replica.log.request_checkpoint())
        node.kill()
        keys = sorted(client.history.keys)[:3500]
        client.history.begin_attempt([client.history.add_write(key, None) for key in keys])
        request_id = generate_request_id(leader.host.get_wall_time(), leader.peer.runtime.rng)
        await leader.process.run(coordinator.delete(keys, None, request_id, 30.0))
        for _ in range(3 if has_log else 150):
            request = client.create_registration(
                "publisher", [[0.5, 0.5]] * 200, list(map(str, range(200)))
            )
            await controller.send_write(request, leader)
        for member in stopped:
            member.kill()
        node.drive.capacity_bytes = node.drive.image.count_bytes() + 100_000
        node.start()
        await asyncio.sleep(90)
        assert node.is_ready
        remove_limits(controller.exchange)
        for member in stopped:
            member.start()

    run_script(restart_with_full_disk, (5,), **OPTIONS, request_rate=0.0)


def test_voter_that_caught_up_from_the_log_reports_no_lack_of_space_for_a_snapshot():
    async def restart_with_full_disk(controller):
        leader, node, _, *stopped = controller.get_voters(controller.get_group_ids()[0])
        await node.process.run(node.replica.log.request_checkpoint())
        node.kill()
        sources = list(map(str, range(50)))
        request = controller.client.create_registration("publisher", [[0.5, 0.5]] * 50, sources)
        await controller.send_write(request, leader)
        for member in stopped:
            member.kill()
        node.drive.capacity_bytes = node.drive.image.count_bytes() + 45_000
        node.start()
        await asyncio.sleep(1)
        downloader = node.replica.log._snapshots.downloader
        await controller.exchange.wait_until(lambda: downloader.lacks_capacity)
        await controller.exchange.wait_until(lambda: node.is_ready)
        remove_limits(controller.exchange)
        for member in stopped:
            member.start()
        await asyncio.sleep(10)
        assert not downloader.lacks_capacity and not downloader.warning.message

    run_script(restart_with_full_disk, (5,), **OPTIONS, request_rate=0.0)


@define_script_test(3, **OPTIONS, is_metadata_compressible=True, has_small_files=True)
async def test_compressible_range_fits_an_empty_disk_of_the_same_size(controller):
    exchange = controller.exchange
    await limit_disks(exchange.nodes.values(), 1.7)
    node = controller.get_voters(controller.get_group_ids()[0])[1]
    node.kill()
    node.drive.wipe()
    node.start()
    await exchange.wait_until(lambda: node.is_ready)
    remove_limits(exchange)


@pytest.mark.parametrize("limited_index", [0, 1])
def test_outage_of_one_peer_causes_no_merge_beyond_the_disks_of_either_group(limited_index):
    async def stop_peer(controller):
        exchange, group_ids = controller.exchange, controller.get_group_ids()
        await limit_disks(controller.get_voters(group_ids[limited_index]), 3.5)
        node = controller.get_voters(group_ids[0])[1]
        node.kill()
        controller.is_balancer_enabled = True
        await asyncio.sleep(60.0)
        assert controller.get_group_ids() == group_ids
        assert not exchange.counters["handoff_steps"]
        node.start()

    run_script(stop_peer, (5, 5), **OPTIONS)


@define_script_test(5, 5, **OPTIONS)
async def test_leaving_peer_learns_that_the_merge_lacks_room(controller):
    source_id, target_id = controller.get_group_ids()
    leaving, targets = controller.get_voters(source_id)[1], controller.get_voters(target_id)
    await limit_disks(targets, 3.0)
    controller.is_balancer_enabled = True
    leave = asyncio.create_task(leaving.leave())
    await asyncio.sleep(30.0)
    obstacle = leaving.peer.membership.current.removal_obstacle
    assert "without room" in obstacle and all(node.name in obstacle for node in targets)
    remove_limits(controller.exchange)
    await leave
    assert not leaving.is_running


@define_script_test(5, 5, **OPTIONS)
async def test_stages_of_an_aborted_merge_do_not_keep_the_reserve_in_use(controller):
    source_id, target_id = controller.get_group_ids()
    source_leader, targets = controller.get_voters(source_id)[0], controller.get_voters(target_id)
    capacity_bytes = int(3.5 * get_size(targets[0]).byte_count)
    await controller.begin_handoff("merge", source_id, target_id)
    await controller.wait_for_step(steps.Freeze)
    source_leader.kill()
    await controller.wait_for_step(steps.Cancel)
    source_leader.start()
    for node in targets:
        node.drive.capacity_bytes = capacity_bytes
    await asyncio.sleep(4 * IDLE_CHECK_PERIOD)
    assert not any(node.replica.space.warning.message for node in targets)


@define_script_test(5, **OPTIONS)
async def test_peer_that_a_range_overflows_rejoins_it_ever_more_rarely(controller):
    """The peer has room until it has joined, as if the range's record understated its size."""
    exchange, member_ids = controller.exchange, set()
    node = exchange.create_node()

    def measure_available_memory(runtime):
        if node.peer and runtime is node.peer.runtime and node.replica:
            member_ids.add(node.replica.identity.member_id)
            return 1
        return 1 << 50

    with mock.patch.object(SimulatedRuntime, "measure_available_memory", measure_available_memory):
        node.start()
        await asyncio.sleep(120.0)
    assert 2 <= len(member_ids) <= 4
