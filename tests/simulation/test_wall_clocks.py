"""Wrong wall clocks stop no writes, and their peers say what is wrong."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness, sort_leader_last
from tests.support.simulation.script import define_script_test, run_script
from topicring.model.errors import ClockSkewError, InvalidRequestError, RequestExpiredError
from topicring.model.request_id import generate_request_id
from topicring.protocol.replica_messages import RowOutcome

DAY = 86_400


@pytest.mark.parametrize("error", [-90, DAY])
def test_request_ids_are_checked_against_the_voters_and_not_the_leader(error):
    async def skew_leader_clock(controller):
        [group_id] = controller.get_group_ids()
        leader, follower, *others = controller.get_voters(group_id)
        key = controller.get_key(controller.get_interval(group_id))
        for node in (leader, others[0]):
            node.host.wall_clock_error = error
        await asyncio.sleep(2)
        await controller.update_key(key, follower)
        request_id = generate_request_id(
            follower.host.get_wall_time() + 90, follower.peer.runtime.rng
        )
        deletion = follower.peer.coordinator.delete([key], None, request_id, 5.0)
        [result] = await follower.process.run(deletion)
        assert isinstance(result, ClockSkewError)

        assert leader.is_leader and follower.peer.get_status().clock_error is None
        for node in (leader, others[0]):
            assert node.peer.get_status().clock_error == pytest.approx(error, abs=1)
            assert node.replica.log.read_clock() is None
            assert await controller.read_replica(key, node, node)
            node.host.synchronize_wall_clock()

    run_script(skew_leader_clock, [5])


@pytest.mark.parametrize("error", [-30, -10, 30])
@pytest.mark.parametrize("skewed_side", ["writer", "reader", "both"])
def test_shared_wrong_wall_clock_gives_no_stale_read(error, skewed_side):
    async def skew_shared_clock(controller):
        own_id, other_id = controller.get_group_ids()
        voters, others = controller.get_voters(own_id), controller.get_voters(other_id)
        leader, reader, caller = voters[0], voters[1], others[0]
        key = controller.get_key(controller.get_interval(own_id))
        request = controller.client.create_update(key)
        await controller.open_link(caller, reader)
        sides = {"writer": [leader, *voters[2:]], "reader": [reader, *others]}
        skewed = sides.get(skewed_side, voters + others)
        with controller.partition_nodes([reader, caller], voters):  # No writer is a clock source.
            assert await controller.read_replica(key, caller, reader)
            attempt = asyncio.ensure_future(controller.send_write(request, leader))
            await asyncio.sleep(0.1)
            for node in skewed:
                node.host.wall_clock_error = error
            while not attempt.done():
                await controller.read_replica(key, caller, reader, timeout=0.1)
            await attempt
            assert not await controller.read_replica(key, caller, reader)
        for node in skewed:
            node.host.synchronize_wall_clock()

    run_script(skew_shared_clock, [5, 5])


def test_a_recovery_waits_until_its_fast_clocks_are_corrected(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivors, lost_nodes = (nodes := sort_leader_last(nodes))[:2], nodes[2:]
        earlier_request = harness.create_registration(1)
        harness.destroy_nodes(lost_nodes)
        for node in survivors:
            node.host.wall_clock_error = DAY
        with pytest.raises(InvalidRequestError, match="ahead of the administrator's clock"):
            await harness.recover_ranges(survivors[0])
        for node in survivors:
            node.host.synchronize_wall_clock()
        await harness.recover_ranges(survivors[0])
        harness.add_nodes(3)
        await harness.wait_until_stable()
        await harness.register_rows(10)
        node = survivors[0]
        [result] = await node.process.run(earlier_request.send(node.peer.coordinator, 5.0))
        assert isinstance(result, RequestExpiredError)


@define_script_test(5, institution_count=4)
async def test_group_without_leases_is_live_and_says_why_it_has_none(controller):
    await asyncio.sleep(20)
    for node in controller.exchange.nodes.values():
        status = node.peer.get_status()
        assert status.unready_reason is None and not node.peer.find_leaderless_ids()
        assert "belong to 4 institutions" in status.quorum_read_cause.reason
    leader, *followers = controller.get_voters(controller.get_group_ids()[0])
    with controller.partition_nodes([leader], followers):
        await asyncio.sleep(5)
        assert not leader.is_ready

    newcomer = controller.exchange.add_node()
    newcomer.kill()
    newcomer.institution = "fifth"
    newcomer.start()
    await controller.exchange.wait_until(
        lambda: newcomer.is_ready and newcomer.replica.log.has_lease()
    )
    assert newcomer.peer.get_status().quorum_read_cause is None


@pytest.mark.parametrize("delay", [0.0, 0.1, 0.3, 0.6, 1.0, 2.0])
def test_write_just_after_all_clocks_step_back_has_a_definite_outcome(delay):
    """Until the voters' next replies, the leader may still have their old time, like the key."""

    async def step_clocks_back(controller):
        own_id, other_id = controller.get_group_ids()
        leader, node = controller.get_voters(own_id)[0], controller.get_voters(other_id)[0]
        key = controller.get_interval(own_id).start
        request_id = generate_request_id(node.host.get_wall_time(), node.peer.runtime.rng)
        for host in controller.exchange.hosts:
            host.wall_clock_error = -DAY
        await asyncio.sleep(delay)
        deletion = node.peer.coordinator.delete([key], None, request_id, 5.0)
        [outcome] = await node.process.run(deletion)
        await asyncio.sleep(10)
        if leader.replica.state.history.count_record_rows(request_id + b"d"):
            assert outcome == RowOutcome.ABSENT and delay < 2
        else:
            assert isinstance(outcome, ClockSkewError)
        for host in controller.exchange.hosts:
            host.synchronize_wall_clock()
        await asyncio.sleep(2)

    run_script(step_clocks_back, (5, 5))
