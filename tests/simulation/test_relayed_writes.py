import asyncio
from unittest import mock

from tests.support.simulation.health_steps import register_batch
from tests.support.simulation.script import define_script_test, run_script
from tests.support.simulation.write_steps import delete_absent_key
from topicring.coordinator.leader_locator import LeaderLocator
from topicring.coordinator.writes import MAX_RELAYED_WRITES, RELAYED_WRITE_INTERVAL
from topicring.model.clocks import LEASE_DURATION
from topicring.model.errors import InvalidRequestError, OutcomeUnknownError
from topicring.protocol.replica_messages import RowOutcome


@define_script_test(5, 5)
async def test_follower_relays_a_write_only_on_request(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])
    assert (await delete_absent_key(controller, follower, may_relay=False)).leader == leader.info
    reply = await delete_absent_key(controller, follower, may_relay=True)
    assert (reply).outcomes == bytes([RowOutcome.ABSENT])


@define_script_test(5, 5)
async def test_leader_checks_a_relayed_write(controller):
    own_id, other_id = controller.get_group_ids()
    follower, other_key = controller.get_voters(own_id)[1], controller.get_interval(other_id).start
    redirect = await delete_absent_key(controller, follower, may_relay=True, key=other_key)
    assert [record.group_id for record in redirect.records] == [other_id]
    assert redirect.leader is None
    error = await delete_absent_key(controller, follower, may_relay=True, key=b"partial key")
    assert isinstance(error, InvalidRequestError)


@define_script_test(5, 5)
async def test_unanswered_relay_has_an_unknown_outcome(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])
    await controller.open_link(controller.get_voters(controller.get_group_ids()[1])[0], follower)
    with controller.partition_nodes([follower], [leader]):
        error = await delete_absent_key(controller, follower, may_relay=True)
    assert isinstance(error, OutcomeUnknownError)


@define_script_test(5, 5)
async def test_unsent_relay_is_a_redirect(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])
    leader.kill()
    await asyncio.sleep(0.1)
    assert (await delete_absent_key(controller, follower, may_relay=True)).leader == leader.info
    leader.start()


@define_script_test(5, 5)
async def test_batch_leaves_a_relay_that_it_cannot_reach(controller):
    own_id, other_id = controller.get_group_ids()
    relay, writer = controller.get_voters(own_id)[1], controller.get_voters(other_id)[0]
    await controller.open_link(writer, relay)
    client, peers, choose_peer = controller.client, iter([relay.info]), LeaderLocator.choose_peer
    vector = client.history.get_vector(controller.get_key(controller.get_interval(own_id)))
    request = client.create_registration("importer", [vector] * 100, list(map(str, range(100))))
    with (
        mock.patch.object(
            LeaderLocator, "choose_peer", lambda *args: next(peers, None) or choose_peer(*args)
        ),
        controller.degrade_interface(relay.host, max_frame_bytes=1400),
    ):
        assert await client.send_write(request, 6.0, writer)


def measure_write_during_election(seed):
    durations = []

    async def write_after_kill(controller):
        own_id, other_id = controller.get_group_ids()
        leader, writer = controller.get_voters(own_id)[0], controller.get_voters(other_id)[0]
        await asyncio.sleep(10)
        leader.kill()
        started_at = controller.exchange.scheduler.now
        await controller.update_key(controller.get_key(controller.get_interval(own_id)), writer)
        durations.append(controller.exchange.scheduler.now - started_at)
        leader.start()

    run_script(write_after_kill, (5, 5), seed=seed)
    return durations[0]


def test_write_ends_with_the_old_leases_in_every_election():
    for seed in range(24):
        assert measure_write_during_election(seed) < 1.06 * LEASE_DURATION, seed


@define_script_test(5, 20)
async def test_only_frequent_writes_open_a_link_to_the_leader(controller):
    leader, nodes = (
        controller.get_voters(controller.get_group_ids()[0])[0],
        controller.exchange.nodes,
    )
    voters = controller.get_voters(controller.get_group_ids()[1])  # The leader may dial these.
    entry = next(
        node
        for node in nodes.values()
        if node not in voters and not node.peer.endpoint.is_connected(leader.info)
    )
    for interval in (2 * RELAYED_WRITE_INTERVAL, 1):
        for _ in range(MAX_RELAYED_WRITES + 1):
            assert await register_batch(controller, entry, row_count=1)
            await asyncio.sleep(interval)
        assert entry.peer.endpoint.is_connected(leader.info) == (interval == 1)
