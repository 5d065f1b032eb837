"""Interleavings that have broken other systems, or that one safety rule exists for.

Every read is checked against the history of writes, so most scripts need few assertions.
"""

import asyncio
import math

import pytest

from tests.support.simulation.script import define_script_test, run_script, skip_fence_check
from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import VOTER_COUNT
from topicring.protocol import steps
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import SearchRequest
from topicring.replica.reads.search import attempt_search


@define_script_test(5, 5)
async def test_write_waits_for_the_lease_of_an_isolated_reader(controller):
    own_id, other_id = controller.get_group_ids()
    voters, caller = controller.get_voters(own_id), controller.get_voters(other_id)[0]
    key = controller.get_key(controller.get_interval(own_id))
    await controller.open_link(caller, voters[1])
    with controller.partition_nodes(voters[1:2], voters):
        assert await controller.read_replica(key, caller, voters[1])
        await controller.update_key(key, voters[0])
        assert not await controller.read_replica(key, caller, voters[1])


@define_script_test(5, 5)
async def test_reader_whose_clock_stopped_refuses(controller):
    own_id, other_id = controller.get_group_ids()
    voters, caller = controller.get_voters(own_id), controller.get_voters(other_id)[0]
    key, reader = controller.get_key(controller.get_interval(own_id)), voters[1]
    await controller.open_link(caller, reader)
    with controller.partition_nodes([reader], voters):
        reader.host.pause(stop_clock=True)
        await controller.update_key(key, voters[0])
        reader.host.resume()
        assert reader.replica.log.has_lease()
        assert not await controller.read_replica(key, caller, reader)


@define_script_test(5, 5, region_count=3)
async def test_reads_are_fresh_before_the_first_commit_of_a_new_leader(controller):
    own_id, other_id = controller.get_group_ids()
    leader, *followers = controller.get_voters(own_id)
    caller = controller.get_voters(other_id)[0]
    key = controller.get_key(controller.get_interval(own_id))
    await asyncio.gather(*(controller.open_link(caller, node) for node in followers))
    write = asyncio.create_task(controller.update_key(key, leader))
    await asyncio.gather(*(controller.wait_for_step(Write, "appended", n) for n in followers))
    # The followers acknowledge the write, and never hear that it committed.
    with controller.partition_nodes([leader], followers, blocks_inbound=False):
        await write
        leader.kill()
        assert all(node.replica.machine.pending for node in followers)
        reads = []
        for _ in range(200):
            calls = (controller.read_replica(key, caller, node) for node in followers)
            reads.append(asyncio.gather(*calls))
            await asyncio.sleep(0.04)
        assert all((await asyncio.gather(*reads))[-1])
    leader.start()


@define_script_test(6)
async def test_voter_that_missed_two_changes_wins_no_majority_of_the_old_voters(controller):
    [group_id] = controller.get_group_ids()
    nodes = controller.exchange.nodes.values()
    leader, _, *minority = controller.get_voters(group_id)
    stale = minority[0]
    with controller.partition_nodes([stale], nodes):
        await controller.exchange.wait_until(lambda: stale not in controller.get_voters(group_id))
        for connection in list(stale.network.connections):
            connection.reset()
    with controller.partition_nodes(minority, nodes):
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert not any(node.is_leader for node in minority)
        await controller.update_key(controller.get_key(KEY_SPACE), leader)


@pytest.mark.parametrize("phase", ["transfer", "promotion"])
def test_group_recovers_when_its_leader_dies_while_leaving(phase):
    async def kill_leaving_leader(controller):
        [group_id] = controller.get_group_ids()
        leader = controller.get_voters(group_id)[0]
        departure = asyncio.create_task(leader.leave())
        conditions = {
            "transfer": lambda: not leader.is_leader,
            "promotion": lambda: leader.replica.log.latest_configuration.is_joint,
        }
        await controller.exchange.wait_until(conditions[phase], poll_interval=0.005)
        leader.decommission()
        await departure

    run_script(kill_leaving_leader, [6], region_count=6)


@define_script_test(10, 5)
async def test_read_sent_before_a_split_and_delivered_after_it_is_redirected(controller):
    source_id, other_id = controller.get_group_ids()
    reader, caller = controller.get_voters(source_id)[1], controller.get_voters(other_id)[1]
    await controller.open_link(caller, reader)
    handoff = await controller.begin_handoff("split", source_id)
    key = controller.get_key(handoff.interval)
    with controller.partition_nodes([caller], [reader]):
        read = asyncio.create_task(controller.read_replica(key, caller, reader, timeout=30.0))
        await controller.wait_for_step(steps.Finish)
        await controller.update_key(key, reader)
        assert not read.done()
    async with asyncio.timeout(5.0):
        assert not await read


@define_script_test(5, 5)
async def test_reader_honours_a_release_that_it_has_not_applied(controller):
    source_id, target_id = controller.get_group_ids()
    voters, caller = controller.get_voters(source_id), controller.get_voters(target_id)[0]
    reader = voters[1]
    await controller.open_link(caller, reader)
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    key = controller.get_key(handoff.interval)
    await controller.wait_for_step(steps.Release, "appended", reader)
    with controller.partition_nodes([reader], voters, blocks_outbound=False):
        await controller.wait_for_step(steps.Activate)
        await controller.update_key(key, caller)
        assert reader.replica.log.has_lease() and key in reader.replica.state.interval
        assert not await controller.read_replica(key, caller, reader)
        replica, vector = reader.replica, controller.client.history.get_vector(key).tobytes()
        owned, version = replica.state.interval, replica.build_record().version[:2]
        request = SearchRequest(vector, 1, math.inf, owned.start, owned.end, *version, 1.0)
        reply = attempt_search(replica, request, replica.machine.list_pending())
        assert reply.interval.subtract(handoff.interval) == [reply.interval] != [owned]


@define_script_test(5, 5)
async def test_write_after_the_seal_reaches_the_target(controller):
    source_id, target_id = controller.get_group_ids()
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    await controller.wait_for_step(steps.Seal, "appended")
    key = controller.get_key(handoff.interval)
    await controller.update_key(key, controller.get_voters(source_id)[0])


@define_script_test(5, 5)
async def test_repeated_registration_does_not_undo_a_deletion_after_a_merge(controller):
    source_id, target_id = controller.get_group_ids()
    key = controller.get_key(controller.get_interval(source_id))
    node = controller.get_voters(target_id)[0]
    registration = await controller.update_key(key, node)
    await controller.send_write(controller.client.create_deletion([key], None), node)
    await controller.complete_handoff("merge", source_id, target_id)
    await controller.send_write(registration, node)


@define_script_test(5, 5, 5)
async def test_query_routed_by_an_outdated_map_covers_the_moved_keys(controller):
    source_id, target_id, other_id = controller.get_group_ids()
    client, node = controller.client, controller.get_voters(other_id)[1]
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    vector = client.history.get_vector(controller.get_key(handoff.interval))
    node.process.pause()
    query = asyncio.create_task(client.query(vector, 20, node=node))
    await controller.wait_for_step(steps.Finish)
    node.process.resume()
    assert await query


@define_script_test(5, 5)
async def test_source_leader_that_was_paused_during_a_merge_refuses(controller):
    source_id, target_id = controller.get_group_ids()
    voters, caller = controller.get_voters(source_id), controller.get_voters(target_id)[0]
    leader = voters[0]
    await controller.open_link(caller, leader)
    handoff = await controller.begin_handoff("merge", source_id, target_id)
    key = controller.get_key(handoff.interval)
    await controller.wait_for_step(steps.Commit)
    with controller.partition_nodes([leader], voters):
        leader.host.pause(stop_clock=True)
        await controller.wait_for_step(steps.Finish)
        await controller.update_key(key, caller)
        leader.host.resume()
        assert leader.is_leader and key in leader.replica.state.interval
        assert not await controller.read_replica(key, caller, leader)


# With so few rows, a split cuts the key space in half.
@define_script_test(5, 5, 10, 5, initial_row_count=10)
async def test_shift_aborts_if_its_target_merged_and_split_at_the_same_key(controller):
    _, source_id, target_id, merged_id = controller.get_group_ids()
    intervals = controller.get_interval(source_id), controller.get_interval(target_id)
    target_nodes = controller.exchange.get_group_nodes(target_id)
    with controller.partition_nodes(controller.get_voters(source_id), target_nodes):
        await controller.begin_handoff("shift", source_id, target_id)
        await controller.wait_for_step(steps.Begin)
        await controller.complete_handoff("merge", merged_id, target_id)
        await controller.complete_handoff("split", target_id)
    assert await controller.wait_for_step(steps.Reserve) is False
    assert await controller.wait_for_step(steps.Abort)
    assert (controller.get_interval(source_id), controller.get_interval(target_id)) == intervals


@define_script_test(5, 5)
async def test_cleanup_during_a_handoff_deletes_no_serving_copy(controller):
    source_id, target_id = controller.get_group_ids()
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    await controller.wait_for_step(steps.Adopt, "appended")
    proposals = []
    for group_id, step_type in ((source_id, steps.Finish), (target_id, steps.Cancel)):
        leader = controller.get_voters(group_id)[0]
        proposals.append(leader.process.run(leader.replica.propose(step_type(handoff.id), 5.0)))
    assert await asyncio.gather(*proposals) == [False, False]


@define_script_test(3)
async def test_acknowledgement_waits_for_a_slow_third_disk(controller):
    leader, _, slow = controller.get_voters(*controller.get_group_ids())
    slow.drive.mean_latency = 0.2
    await controller.update_key(controller.get_key(KEY_SPACE), leader)


@define_script_test(5)
async def test_write_survives_a_power_cut_right_after_its_acknowledgement(controller):
    voters = controller.get_voters(*controller.get_group_ids())
    await controller.update_key(controller.get_key(KEY_SPACE), voters[0])
    for node in voters:
        node.host.power_off()
    await asyncio.sleep(1.0)
    for node in voters:
        node.host.power_on()
        node.start()


@pytest.mark.parametrize("has_watermark", [True, False])
def test_rolled_back_voter_forms_no_quorum_with_lagging_voters(has_watermark):
    async def roll_back_voter(controller):
        voters = controller.get_voters(*controller.get_group_ids())
        key, rolled_back = controller.get_key(KEY_SPACE), voters[2]
        backup = rolled_back.drive.image
        for node in voters[3:]:
            node.kill()
        await controller.update_key(key, voters[0])
        for node in voters[:3]:
            node.kill()
        rolled_back.drive.restore(backup)
        if not has_watermark:
            rolled_back.drive.watermarks.clear()
        for node in voters[2:]:
            node.start()
        await asyncio.sleep(10.0)
        assert not await controller.read_replica(key, voters[3], voters[4])
        for node in voters[:2]:
            node.start()

    with skip_fence_check():
        run_script(roll_back_voter, [5])


@define_script_test(5)
async def test_corrupt_minority_is_replaced_from_the_healthy_copies(controller):
    for node in controller.get_voters(*controller.get_group_ids())[:2]:
        node.kill()
        node.drive.corrupt()
        node.start()


def test_target_learns_of_no_commit_that_is_on_only_two_disks(monkeypatch):
    async def split_with_a_hung_disk(controller):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        *_, third = controller.get_voters(group_id)
        learners = [exchange.add_node() for _ in range(VOTER_COUNT)]
        await exchange.wait_until(lambda: all(node.is_ready for node in learners))
        await controller.begin_handoff("split", group_id)
        await controller.wait_for_step(steps.Commit, "appended")
        third.drive.hang_writes()
        await controller.wait_for_step(steps.Commit)
        await asyncio.sleep(30)
        assert all(node.replica.state.interval is None for node in learners)
        third.drive.resume_writes()
        await controller.wait_for_step(steps.Finish)
        monkeypatch.undo()

    # No learner is promoted, as if none had caught up yet.
    monkeypatch.setattr(
        "topicring.membership.leadership.reconfigurator.plan_members", lambda *_: None
    )
    run_script(split_with_a_hung_disk, [3])
