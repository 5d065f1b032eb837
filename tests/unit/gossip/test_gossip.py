"""Gossip between simulated peers. All timeouts are virtual seconds."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.builders import build_interval
from tests.support.gossip_ring import RING_ID, GossipRing
from tests.support.simulation.network import Partition
from tests.support.simulation.scheduler import Scheduler
from topicring.curve.interval import Interval
from topicring.gossip.gossip import MEMBER_ROUND_INTERVAL
from topicring.gossip.pacing import HEALTH_UPDATE_BURST, PACED_UPDATE_RATE
from topicring.gossip.store import STATE_NAME
from topicring.model.impairment import Impairment

RANGE_COUNT = 12


@pytest.fixture
def ring():
    return GossipRing(Scheduler(seed=1), RANGE_COUNT, group_size=5)


def run_in_simulator(test):
    return lambda ring: ring.scheduler.run(test(ring))


def isolate_nodes(ring, nodes):
    partition = Partition(frozenset(node.peer.name for node in nodes))
    ring.fabric.add_partition(partition)
    return partition


def create_node(ring):
    return ring.nodes[ring.create_member().peer.name]


def get_follower(ring, index):
    return next(node for node in ring.get_nodes([index]) if node is not ring.get_leader(index))


@run_in_simulator
async def test_boundary_shift_reaches_leaders_then_all_peers(ring):
    await ring.start()
    await asyncio.sleep(30)
    boundary = build_interval(7, 8, 2 * RANGE_COUNT).start
    ring.publish_record(
        3, generation=2, interval=Interval(ring.records[3].interval.start, boundary)
    )
    ring.publish_record(4, generation=2, interval=Interval(boundary, ring.records[4].interval.end))
    await ring.wait_until_known(1.5, ring.get_leaders())
    await ring.wait_until_known(1.5)


@run_in_simulator
async def test_member_change_reaches_all_peers(ring):
    await ring.start()
    await asyncio.sleep(30)
    joiner = ring.create_member()
    await ring.nodes[joiner.peer.name].start([ring.get_leader(0).peer.address])
    ring.publish_members(5, (*ring.records[5].members, joiner))
    await ring.wait_until_known(3)


@run_in_simulator
async def test_rate_change_reaches_leaders_by_announcement_and_members_by_digest(ring):
    await ring.start()
    await asyncio.sleep(30)
    ring.publish_load(9, query_rate=900.0)
    await ring.wait_until_known(1.5, ring.get_leaders())
    await ring.wait_until_known(4 * MEMBER_ROUND_INTERVAL)


@run_in_simulator
async def test_changing_rates_of_all_ranges_cause_few_announcements(ring):
    await ring.start()
    await asyncio.sleep(30)

    def double_rates():
        for index, record in enumerate(ring.records):
            ring.publish_load(index, query_rate=2 * record.load.query_rate)

    frame_rate, _ = await ring.measure_traffic(20, double_rates)
    assert frame_rate < 1.2  # Announcing each change at once, also to members, needs over 2.
    await ring.wait_until_known(3, ring.get_leaders())


@run_in_simulator
async def test_final_count_of_a_bulk_load_reaches_all_peers(ring):
    await ring.start()
    await asyncio.sleep(30)
    for count in (200_000, 200_100, 200_100):
        await asyncio.sleep(1)
        ring.publish_load(2, descriptor_count=count)
    await ring.wait_until_known(2.5)


@run_in_simulator
async def test_steady_traffic_causes_no_announcements(ring):
    await ring.start()
    await asyncio.sleep(30)
    frame_rate, byte_rate = await ring.measure_traffic(60, ring.publish_steady_loads)
    assert frame_rate < 0.5  # Announcing would cost each member 0.5 frames a second by itself.
    assert byte_rate < 250


@run_in_simulator
async def test_many_peers_join_through_one_seed(ring):
    await ring.start()
    joiners = [create_node(ring) for _ in range(200)]
    await asyncio.gather(*(node.start([ring.get_leader(0).peer.address]) for node in joiners))
    await ring.wait_until_known(2, joiners)
    assert {node.endpoint.ring_id for node in joiners} == {RING_ID}


@run_in_simulator
async def test_seeds_may_be_down_without_a_ring_or_the_peer_itself(ring):
    joiner, node_without_ring = create_node(ring), create_node(ring)
    await node_without_ring.start()
    await joiner.start(
        [node.peer.address for node in (joiner, node_without_ring, ring.get_leader(0))]
    )
    await asyncio.sleep(20)
    assert joiner.endpoint.ring_id is None
    await ring.start()
    await ring.wait_until_known(20, [joiner])
    assert node_without_ring.endpoint.ring_id is None


@run_in_simulator
async def test_restart_of_all_peers_needs_no_seed(ring):
    await ring.start()
    await asyncio.sleep(5)
    for node in ring.get_nodes():
        node.process.kill()
    await ring.start(has_full_maps=False)
    await ring.wait_until_known(10)


@run_in_simulator
async def test_settled_ring_does_not_write_to_disk(ring):
    await ring.start()
    await asyncio.sleep(5)
    images = [node.drive.image for node in ring.get_nodes()]
    await ring.measure_traffic(130, ring.publish_steady_loads)
    for node, image in zip(ring.get_nodes(), images, strict=True):
        assert node.drive.image is image


@run_in_simulator
async def test_member_without_seeds_or_valid_saved_state_finds_the_ring(ring):
    await ring.start()
    node = get_follower(ring, 0)
    node.process.kill()
    node.drive.set_values({STATE_NAME: b"\xc1"})
    await node.start()
    await asyncio.sleep(10)
    ring.publish_load(0, query_rate=900.0)
    await ring.wait_until_known(10, [node])


@run_in_simulator
async def test_maps_converge_after_a_long_partition(ring):
    await ring.start()
    await asyncio.sleep(5)
    partition = isolate_nodes(ring, ring.get_nodes(range(5)))
    for index in range(RANGE_COUNT):
        ring.publish_record(index, term=2, leader_id=ring.records[index].members[0].id)
    await asyncio.sleep(600)
    assert ring.get_leader(0).gossip.range_map.get_records() != tuple(ring.records)
    ring.fabric.remove_partition(partition)
    await ring.wait_until_known(30)


@run_in_simulator
async def test_refresh_learns_the_owner_and_coalesces_callers(ring):
    await ring.start()
    await asyncio.sleep(30)
    # Merged directly into the maps, so that nobody announces it.
    record = replace(ring.records[6], group_id=99, generation=2)
    for node in ring.get_nodes([7]):
        node.gossip.range_map.merge_record(record)
    node, frame_count = get_follower(ring, 0), ring.fabric.frame_count
    await asyncio.gather(
        *(node.process.run(node.gossip.refresh_routes(record.interval, 2.0)) for _ in range(500))
    )
    assert node.gossip.range_map.get_records(record.interval) == (record,)
    assert ring.fabric.frame_count - frame_count < 200


@run_in_simulator
async def test_refresh_returns_at_its_timeout_without_a_network(ring):
    await ring.start()
    node = ring.get_leader(0)
    isolate_nodes(ring, [node])
    start = ring.scheduler.now
    await node.process.run(node.gossip.refresh_routes(ring.records[6].interval, 0.3))
    assert ring.scheduler.now - start == pytest.approx(0.3, abs=0.01)


@run_in_simulator
async def test_valid_items_accumulate_and_survive_a_restart(ring):
    await ring.start()
    await asyncio.sleep(30)
    faulty, origin, late = (get_follower(ring, index) for index in range(3))
    nodes = [node for node in ring.get_nodes() if node not in (faulty, origin, late)]
    late.process.kill()
    faulty.share_value(b"invalid")
    origin.share_value(b"second")
    await ring.wait_until(lambda: all(node.accepted_values for node in nodes), 3)
    partition = isolate_nodes(ring, [late])
    await late.start()
    late.share_value(b"first")
    await asyncio.sleep(10)
    ring.fabric.remove_partition(partition)
    await ring.wait_until(lambda: all(len(n.accepted_values) == 2 for n in [*nodes, late]), 20)
    assert all(node.accepted_values == [b"second", b"first"] for node in nodes)

    await asyncio.sleep(1)
    late.process.kill()
    isolate_nodes(ring, [late])
    await late.start()
    assert late.accepted_values == [b"first", b"second"]
    assert late.endpoint.ring_id == RING_ID


@run_in_simulator
async def test_changes_of_size_and_health_are_paced_but_a_new_leader_is_not(ring):
    await ring.start()
    gossip, record = ring.get_leader(0).gossip, ring.records[0]
    period, versions = RANGE_COUNT / PACED_UPDATE_RATE, set()
    for step in range(100):
        impairments = ((record.members[1].id, Impairment.SLOW_APPENDS),) * (step % 2)
        ring.publish_load(0, descriptor_count=round(1e5 * 1.04**step), impairments=impairments)
        versions.add(gossip.range_map.get_record(record.group_id).version)
        await asyncio.sleep(period / 10)
    assert 10 <= len(versions) <= 2 * 10 + HEALTH_UPDATE_BURST + 1
    ring.publish_record(0, term=2)
    assert gossip.range_map.get_record(record.group_id).term == 2
