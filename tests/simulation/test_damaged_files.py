"""A damaged file never reaches an answer, and is repaired from another member."""

import asyncio
import math
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.replica import list_keys
from tests.support.simulation.damage_steps import (
    damage_row,
    find_unreadable_keys,
    list_segment_paths,
)
from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.faults.directories import FILE_DAMAGES
from tests.support.simulation.script import run_script
from tests.support.tables import build_indexes
from topicring.curve.interval import KEY_SPACE
from topicring.raft.driver import snapshots
from topicring.raft.driver.download import SnapshotDownloader

OPTIONS = {"initial_row_count": 2000, "request_rate": 10.0, "has_small_files": True}


async def damage_files(controller, node, damage="flipped bit"):
    rng = controller.exchange.scheduler.create_rng("damage")
    for path in await list_segment_paths(node):
        FILE_DAMAGES[damage](node.drive.file_system, path, rng)
    assert node.drive.image.is_corrupt or damage == "unreadable"


async def wait_for_repair(controller, nodes):
    await controller.exchange.wait_until(
        lambda: all(node.is_ready and not node.drive.has_damaged_file for node in nodes)
    )


@pytest.mark.parametrize("damage", FILE_DAMAGES)
@pytest.mark.parametrize("voter_index", [0, 1], ids=["leader", "follower"])
def test_running_member_repairs_its_files_and_keeps_its_id(damage, voter_index):
    async def damage_voter(controller):
        node = controller.get_voters(controller.get_group_ids()[0])[voter_index]
        await asyncio.sleep(20)
        identity = node.replica.identity
        await damage_files(controller, node, damage)
        await wait_for_repair(controller, [node])
        assert node.replica.identity == identity and not node.drive.image.quarantined

    run_script(damage_voter, [5], **OPTIONS)


def test_identical_file_is_repaired_without_loading_the_replica_again():
    async def damage_copied_file(controller):
        node = controller.exchange.add_node()
        await controller.exchange.wait_until(lambda: node.is_ready)
        for other in controller.exchange.nodes.values():
            await list_segment_paths(other)
        replica = node.replica
        await damage_files(controller, node)
        await wait_for_repair(controller, [node])
        assert node.replica is replica

    run_script(damage_copied_file, [5], **OPTIONS | {"request_rate": 0.0})


def test_members_with_damage_repair_themselves_from_the_only_intact_one():
    async def damage_most_voters(controller):
        nodes = controller.get_voters(controller.get_group_ids()[0])[:4]
        await asyncio.sleep(20)
        for node in nodes:
            await damage_files(controller, node)
        await wait_for_repair(controller, nodes)

    run_script(damage_most_voters, [5], **OPTIONS)


@pytest.mark.parametrize("request_rate", [0.0, 10.0])
@pytest.mark.parametrize("metadata_bytes", [0, 400])
def test_members_that_all_have_damage_repair_each_other(metadata_bytes, request_rate):
    async def damage_all_voters(controller):
        nodes = controller.get_voters(controller.get_group_ids()[0])
        await asyncio.sleep(40)
        for node in nodes:
            await list_segment_paths(node)
        replicas = [node.replica for node in nodes]
        for index, node in enumerate(nodes):
            for fraction in (0.1 + 0.3 * index, 0.2 + 0.3 * index):
                damage_row(node, fraction)
        assert all(map(find_unreadable_keys, nodes)) == bool(metadata_bytes)
        assert not set.intersection(*map(find_unreadable_keys, nodes))
        await wait_for_repair(controller, nodes)
        assert [node.replica for node in nodes] == replicas
        for node in nodes:
            assert len(node.replica.state.table.scan(KEY_SPACE, 10_000))
        cut_power(nodes)
        start_nodes(nodes)

    options = {"request_rate": request_rate, "metadata_bytes": metadata_bytes}
    run_script(damage_all_voters, [3], **OPTIONS | options | {"initial_row_count": 600})


def test_damaged_deduplication_records_are_replaced_by_the_state_of_another_member():
    async def damage_records(controller):
        node = controller.get_voters(controller.get_group_ids()[0])[1]
        await list_segment_paths(node)
        replica = node.replica
        file = min(
            replica.state.history.list_files(), key=lambda history_file: history_file.ref.name
        )
        [path] = (path for path, _ in node.drive.list_files() if path.endswith(file.ref.name))
        node.drive.file_system.flip_bit(path, 0)
        file.report_damage("a test has flipped a bit")
        with mock.patch.object(SnapshotDownloader, "fetch_file", return_value=None):
            await wait_for_repair(controller, [node])
        await controller.exchange.wait_until(lambda: node.replica not in (None, replica))
        assert node.replica.identity == replica.identity

    run_script(damage_records, [5], **OPTIONS)


async def damage_all_records(controller, is_reported=True):
    for node in controller.get_voters(controller.get_group_ids()[0]):
        await list_segment_paths(node)
        for file in node.replica.state.history.list_files():
            [path] = (p for p, _ in node.drive.list_files() if p.endswith(file.ref.name))
            node.drive.file_system.flip_bit(path, 0)
            if is_reported:
                file.report_damage("a test has flipped a bit")


@mark_open_bug("10.237: a start needs the records, and the group has not evicted them yet")
def test_members_restart_before_their_damaged_deduplication_records_are_evicted():
    async def damage_and_restart(controller):
        await damage_all_records(controller)
        nodes = list(controller.exchange.nodes.values())
        for node in nodes:
            node.kill()
        start_nodes(nodes)
        await asyncio.sleep(30)
        assert all(node.is_ready for node in nodes), "open bug"

    run_script(damage_and_restart, [5], **OPTIONS | {"request_rate": 0.0})


@mark_open_bug("10.237: a sender does not learn that its file has failed the joiner's checksum")
def test_joiner_does_not_wait_for_the_scrub_to_find_damaged_deduplication_records():
    async def damage_and_join(controller):
        await damage_all_records(controller, is_reported=False)
        joiner = controller.exchange.add_node()
        await asyncio.sleep(180)
        assert joiner.replica and joiner.replica.state.table.row_count, "open bug"

    # One scrub covers a replica this small. A large one's pass takes at least 30 minutes.
    with mock.patch.object(snapshots, "_SCRUB_PERIOD", 1800.0):
        run_script(damage_and_join, [5], **OPTIONS | {"request_rate": 0.0})


def test_peer_joins_a_range_whose_members_all_have_damaged_deduplication_records():
    async def damage_records(controller):
        await damage_all_records(controller)
        joiner = controller.exchange.add_node()
        await asyncio.sleep(180)
        assert joiner.replica and joiner.replica.state.table.row_count
        nodes = list(controller.exchange.nodes.values())
        await wait_for_repair(controller, nodes)
        for node in nodes:
            node.kill()
        start_nodes(nodes)
        await wait_for_repair(controller, nodes)
        assert not any(node.drive.image.quarantined for node in nodes)

    run_script(damage_records, [5], **OPTIONS | {"request_rate": 0.0})


def test_registering_the_rows_again_ends_damage_that_every_member_has():
    async def damage_all_voters(controller):
        nodes = controller.get_voters(controller.get_group_ids()[0])
        client, rows = controller.client, nodes[0].replica.state.table.scan(KEY_SPACE, 1000)
        for node in nodes:
            await damage_files(controller, node, "unreadable")
        await asyncio.sleep(120)
        assert all("damaged_copy" in node.peer.get_status().faults for node in nodes)
        for key in list_keys(rows):
            await controller.send_write(client.create_update(key), nodes[0])
        await wait_for_repair(controller, nodes)
        await asyncio.sleep(30)
        assert not any("damaged_copy" in node.peer.get_status().faults for node in nodes)

    run_script(
        damage_all_voters,
        [3],
        **OPTIONS | {"request_rate": 0.0, "initial_row_count": 200, "metadata_bytes": 400},
    )


def test_damaged_copy_stays_until_there_is_space_for_its_repair():
    async def damage_full_disk(controller):
        node = controller.get_voters(controller.get_group_ids()[0])[1]
        await damage_files(controller, node)
        paths = set(node.drive.image.tree)
        for other in controller.exchange.nodes.values():
            other.drive.capacity_bytes = other.drive.image.count_bytes() + 20_000
        await controller.exchange.wait_until(
            lambda: "damaged_copy" in node.peer.get_status().faults
        )
        assert paths <= set(node.drive.image.tree)
        for other in controller.exchange.nodes.values():
            other.drive.capacity_bytes = math.inf
        await wait_for_repair(controller, [node])
        await asyncio.sleep(2)  # The member checks its files once a second.
        assert "damaged_copy" not in node.peer.get_status().faults

    run_script(damage_full_disk, [3], **OPTIONS | {"request_rate": 0.0})


def test_damaged_hot_part_is_quarantined_at_a_start():
    async def damage_stopped_member(controller):
        node = controller.get_voters(controller.get_group_ids()[0])[1]
        [path, *_] = await list_segment_paths(node)
        node.kill()
        file_system = node.drive.file_system
        file_system.flip_bit(path, 8 * len(file_system.find_node(path).data) - 300)
        node.start()
        await wait_for_repair(controller, [node])
        assert node.drive.image.quarantined

    run_script(damage_stopped_member, [5], **OPTIONS | {"request_rate": 0.0})


@pytest.mark.parametrize("is_lasting", [False, True])
def test_read_error_at_a_start_quarantines_the_copy_only_if_it_lasts(is_lasting):
    async def fail_first_read(controller):
        node = controller.get_voters(controller.get_group_ids()[0])[1]
        [path, *_] = await list_segment_paths(node)
        node.kill()
        file = node.drive.file_system.find_node(path)
        file.is_unreadable = True
        node.start()
        await asyncio.sleep(5)
        assert "disk_failed" in node.peer.get_status().faults
        file.is_unreadable = is_lasting
        await wait_for_repair(controller, [node])
        assert bool(node.drive.image.quarantined) == is_lasting

    run_script(fail_first_read, [3], **OPTIONS | {"request_rate": 0.0})


@pytest.mark.parametrize("damage", ["missing", "flipped bit"])
def test_field_index_is_needed_for_neither_a_start_nor_a_copy(damage):
    async def damage_index(controller):
        nodes = controller.get_voters(controller.get_group_ids()[0])
        for node in nodes:
            build_indexes(node.replica.state.table, node.peer._context.disk.files)
            await list_segment_paths(node)
        node, joiner = nodes[1], controller.exchange.add_node()
        await controller.exchange.wait_until(lambda: joiner.is_ready)
        assert not any(file.is_optional for file in joiner.replica.machine.list_files())
        name = next(f.ref.name for f in node.replica.machine.list_files() if f.is_optional)
        [path] = (path for path, _ in node.drive.list_files() if path.endswith(name))
        node.kill()
        if damage == "missing":
            node.drive.file_system.put_node(path, None)
        else:
            node.drive.file_system.flip_bit(path, 0)
        node.start()
        await wait_for_repair(controller, [node])
        await list_segment_paths(node)
        assert not node.drive.image.quarantined

    run_script(damage_index, [3], **OPTIONS | {"request_rate": 0.0})
