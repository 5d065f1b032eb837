"""A peer that returns within minutes keeps its membership, and replays only the missed entries."""

import asyncio
import contextlib
from unittest import mock

from tests.support.simulation.script import define_script_test
from topicring.balancing import placement
from topicring.balancing.placement import ABSENT_AFTER
from topicring.raft.core import tracker
from topicring.raft.driver import download
from topicring.storage import log_history

_ABSENCE = ABSENT_AFTER + 10.0


def get_leader(controller):
    return controller.get_voters(controller.get_group_ids()[0])[0]


def get_absent_names(controller):
    members = get_leader(controller).replica.log.configuration.members
    return [member.peer.name for member in members if member.is_absent]


def get_published_names(controller):
    records = get_leader(controller).peer.gossip.range_map.get_records()
    return [member.peer.name for record in records for member in record.members]


@contextlib.contextmanager
def expect_no_copy(nodes):
    identities = [node.stored_identity for node in nodes]
    with mock.patch.object(download, "PartFetcher", wraps=download.PartFetcher) as fetch:
        yield
    assert [node.stored_identity for node in nodes] == identities
    copying_names = {call.args[1].local.name for call in fetch.call_args_list}
    assert copying_names.isdisjoint(node.name for node in nodes)


@define_script_test(8, 8, region_count=4, request_rate=2.0)
async def test_region_that_was_cut_off_copies_nothing(controller):
    nodes = list(controller.exchange.nodes.values())
    region = [node for node in nodes if node.host.region == "region0"]
    with expect_no_copy(nodes):
        with controller.partition_nodes(region, nodes):
            await asyncio.sleep(_ABSENCE)
            assert len(get_published_names(controller)) == len(nodes) - len(region)
        async with asyncio.timeout(15.0):
            await controller.exchange.wait_until_converged()
    assert len(get_published_names(controller)) == len(nodes)


@define_script_test(7, request_rate=2.0)
async def test_absence_of_a_rebooted_peer_outlasts_an_election(controller):
    node = get_leader(controller)
    with expect_no_copy([node]):
        node.host.power_off()
        await asyncio.sleep(_ABSENCE)
        leader = get_leader(controller)
        await leader.stop()
        leader.start()
        await asyncio.sleep(10.0)
        assert get_leader(controller) is not leader
        assert get_absent_names(controller) == [node.name]
        assert node.name not in get_published_names(controller)
        assert get_leader(controller).replica.log._local.is_low_latency
        node.port += 1
        node.host.power_on()
        node.start()
        await controller.exchange.wait_until_converged()


@define_script_test(11, request_rate=2.0)
async def test_absent_peer_replays_a_split(controller):
    node = controller.exchange.nodes["p10"]
    with expect_no_copy([node]):
        node.kill()
        await asyncio.sleep(_ABSENCE)
        await controller.complete_handoff("split", *controller.get_group_ids())
        node.start()
        await controller.exchange.wait_until_converged()


@define_script_test(6, request_rate=1.0)
async def test_absent_peer_is_removed_at_the_timeout(controller):
    node = controller.exchange.nodes["p5"]
    identity = node.stored_identity
    with mock.patch.object(placement, "REMOVE_AFTER", 2 * ABSENT_AFTER):
        node.kill()
        await asyncio.sleep(_ABSENCE)
        assert get_absent_names(controller) == [node.name]
        await asyncio.sleep(ABSENT_AFTER)
    assert get_absent_names(controller) == []
    node.start()
    await controller.exchange.wait_until_converged()
    assert node.stored_identity != identity


@define_script_test(6, request_rate=5.0)
async def test_absent_peer_is_removed_once_the_log_is_trimmed_past_it(controller):
    controller.exchange.nodes["p5"].decommission()
    await asyncio.sleep(_ABSENCE)
    assert get_absent_names(controller) == ["p5"]
    with mock.patch.object(tracker, "_UNREACHABLE_RETENTION_BYTES", 1000):
        await asyncio.sleep(5.0)
        assert get_absent_names(controller) == ["p5"]
        leader = get_leader(controller)
        with mock.patch.object(log_history, "_MAX_FILE_COUNT", 0):
            await leader.process.run(leader.replica.log.request_checkpoint())
        await asyncio.sleep(5.0)
    assert len(get_leader(controller).replica.log.configuration.members) == 5


@define_script_test(6, initial_row_count=4000, has_small_files=True)
async def test_absent_member_stays_while_the_leaders_disk_has_its_entries(controller):
    node = controller.get_voters(controller.get_group_ids()[0])[1]
    with expect_no_copy([node]):
        last_index = node.replica.log.last_index
        node.kill()
        leader = get_leader(controller)
        key = controller.get_key(leader.replica.state.interval)
        for _ in range(round(2 * ABSENT_AFTER)):
            await controller.update_key(key, leader)
            await asyncio.sleep(1.0)
        assert leader.drive.image.replica.snapshot.point.index > last_index
        assert get_absent_names(controller) == [node.name]
        node.start()
        await controller.exchange.wait_until(lambda: node.is_ready)
