"""The balancer and the placement finish a repair, whatever else is wrong with the ring."""

import asyncio
from collections import Counter

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.script import define_script_test, run_script

TIMEOUT = {"convergence_timeout": 120.0}


def get_learners(controller, group_id):
    voters = controller.get_voters(group_id)
    return [node for node in controller.exchange.get_group_nodes(group_id) if node not in voters]


def list_ineligible_voters(controller):
    groups = map(controller.get_voters, controller.get_group_ids())
    return [node.name for voters in groups for node in voters if node.avoids_voting]


@pytest.mark.parametrize("group_sizes", [(4, 4), (4, 3), (3, 3, 3)])
def test_groups_of_under_5_voters_merge(group_sizes):
    async def wait_for_merge(controller):
        controller.is_balancer_enabled = True
        await controller.exchange.wait_until(lambda: len(controller.get_group_ids()) == 1)

    run_script(wait_for_merge, group_sizes, **TIMEOUT)


@define_script_test(5, 5, 5, uniform_fraction=1.0, **TIMEOUT)
async def test_repair_merge_avoids_a_dead_neighbour(controller):
    first_id, middle_id, last_id = controller.get_group_ids()
    dead_nodes = min(
        map(controller.get_voters, (first_id, last_id)),
        key=lambda voters: voters[0].replica.state.table.row_count,
    )[:3]
    await asyncio.sleep(5.0)
    for node in dead_nodes:
        node.kill()
    controller.is_balancer_enabled = True
    async with asyncio.timeout(90.0):
        await controller.get_voters(middle_id)[1].leave()
    assert middle_id not in controller.get_group_ids()
    for node in dead_nodes:
        node.start()


@define_script_test(6, 6, **TIMEOUT)
async def test_impaired_learner_does_not_count_as_a_replacement(controller):
    exchange, group_id = controller.exchange, controller.get_group_ids()[0]
    [learner], voter = get_learners(controller, group_id), controller.get_voters(group_id)[1]
    learner.drive.hang_writes()
    await asyncio.sleep(90.0)
    voter.decommission()
    controller.is_balancer_enabled = True
    await exchange.wait_until(
        lambda: all(
            member.peer.name not in (voter.name, learner.name)
            for member in exchange.monitor.groups[group_id].members
            if member.is_voter
        )
    )
    learner.drive.resume_writes()


@define_script_test(5, **TIMEOUT)
async def test_ring_splits_only_once_each_group_can_have_5_willing_voters(controller):
    exchange = controller.exchange
    controller.is_balancer_enabled = True
    for avoids_voting in [True] * 6 + [False] * 2:
        node = exchange.create_node()
        node.avoids_voting = avoids_voting
        node.start()
    await asyncio.sleep(40.0)
    assert not list_ineligible_voters(controller)
    for _ in range(8):
        exchange.add_node()
    await exchange.wait_until(lambda: len(controller.get_group_ids()) == 3)
    assert not list_ineligible_voters(controller)


@define_script_test(6, 5, **TIMEOUT)
async def test_learner_of_another_group_replaces_an_unwilling_voter(controller):
    node = controller.get_voters(controller.get_group_ids()[1])[1]
    await node.stop()
    node.avoids_voting = True
    node.start()
    controller.is_balancer_enabled = True
    await controller.exchange.wait_until(lambda: not list_ineligible_voters(controller))


@define_script_test(5, region_count=2, **TIMEOUT)
async def test_leader_is_demoted_if_only_that_improves_the_spread(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    leader = controller.get_voters(group_id)[0]

    def count_region_voters():
        return Counter(node.host.region for node in controller.get_voters(group_id))

    assert count_region_voters()[leader.host.region] == 3
    exchange.add_node(exchange.add_host("region2", leader.institution))
    await exchange.wait_until(lambda: max(count_region_voters().values()) == 2)
    await exchange.wait_until(
        lambda: len({node.institution for node in controller.get_voters(group_id)}) == 5
    )


@pytest.mark.parametrize(("old_size", "dead_index"), [(6, 0), (5, 1)])
def test_repair_during_an_upgrade_leaves_no_peer_without_a_group(old_size, dead_index):
    async def kill_voter(controller):
        exchange, group_ids = controller.exchange, controller.get_group_ids()
        voter = controller.get_voters(group_ids[dead_index])[1]
        voter.kill()
        controller.is_balancer_enabled = True
        await asyncio.sleep(60.0)
        groups = map(controller.get_voters, controller.get_group_ids())
        assert any(voter in voters for voters in groups) == bool(dead_index)
        assert all(node.is_ready for node in exchange.nodes.values() if node is not voter)
        voter.start()

    older_names = [f"p{5 + index}" for index in range(old_size)]
    run_script(kill_voter, (5, old_size), older_names=older_names, **TIMEOUT)


@pytest.mark.parametrize("old_index", [0, 2])
@pytest.mark.parametrize("is_leaving", [False, True])
def test_merge_of_upgraded_groups_repairs_the_last_older_one(old_index, is_leaving):
    async def remove_voter(controller):
        group_id = controller.get_group_ids()[old_index]
        voter = controller.get_voters(group_id)[1]
        controller.is_balancer_enabled = True
        if is_leaving:
            await asyncio.wait_for(voter.leave(), 180.0)
        else:
            voter.decommission()
        await asyncio.sleep(400.0)  # Enough for a second, needless merge.
        assert voter not in controller.get_voters(group_id)
        assert len(controller.get_group_ids()) == 2

    older_names = [f"p{5 * old_index + index}" for index in range(5)]
    run_script(remove_voter, (5, 5, 5), older_names=older_names, **TIMEOUT)


@mark_open_bug("a merge would leave the older peers without a group that admits them")
@define_script_test(5, 5, older_names=[f"p{index}" for index in range(5, 10)], **TIMEOUT)
async def test_last_group_of_an_older_release_is_repaired_without_a_spare_peer(controller):
    voter = controller.get_voters(controller.get_group_ids()[1])[1]
    voter.kill()
    controller.is_balancer_enabled = True
    await asyncio.sleep(60.0)
    groups = map(controller.get_voters, controller.get_group_ids())
    assert not any(voter in voters for voters in groups), "open bug"
    voter.start()


@pytest.mark.parametrize(
    "absence_duration",
    [5.0, pytest.param(60.0, marks=mark_open_bug("10.562: a group's version never falls"))],
)
def test_last_older_peer_rejoins_with_an_empty_disk(absence_duration):
    async def replace_disk(controller):
        node = controller.exchange.nodes["p9"]
        controller.is_balancer_enabled = True
        node.kill()
        node.drive.wipe()
        await asyncio.sleep(absence_duration)
        node.start()
        await asyncio.sleep(60.0)
        assert not controller.exchange.counters["fatal_exits"], "open bug"
        assert node.is_ready

    run_script(replace_disk, (5, 5), older_names=["p9"], **TIMEOUT)


@pytest.mark.parametrize("colocated_count", [2, 3, 4])
def test_new_range_survives_the_loss_of_a_host_after_a_split(colocated_count):
    async def fail_host(controller):
        exchange, client, [group_id] = (
            controller.exchange,
            controller.client,
            controller.get_group_ids(),
        )
        entry = controller.get_voters(group_id)[0]
        colocated = [exchange.add_node()]
        colocated += [exchange.add_node(colocated[0].host) for _ in range(colocated_count - 1)]
        for _ in range(5 - colocated_count):
            exchange.add_node()
        await exchange.wait_until(lambda: all(node.is_ready for node in exchange.nodes.values()))
        handoff = await controller.complete_handoff("split", group_id)
        for node in colocated:
            node.kill()
        controller.is_balancer_enabled = True
        await asyncio.sleep(30.0)
        update = client.create_update(controller.get_key(handoff.interval))
        assert await client.send_write(update, node=entry)
        for node in colocated:
            node.start()

    run_script(fail_host, (5,), **TIMEOUT)


@pytest.mark.parametrize("seed", range(3))
def test_split_divides_the_4_peers_of_one_host_and_institution(seed):
    async def grow_ring(controller):
        exchange = controller.exchange
        controller.is_balancer_enabled = True
        host = exchange.add_node().host
        for _ in range(3):
            exchange.add_node(host)
        exchange.add_node()
        await exchange.wait_until(lambda: len(controller.get_group_ids()) == 2)
        for voters in map(controller.get_voters, controller.get_group_ids()):
            assert sum(node.host is host for node in voters) == 2

    run_script(grow_ring, (5,), seed=seed, **TIMEOUT)


@define_script_test(5, 5, **TIMEOUT)
async def test_range_merges_once_its_willing_voters_have_left(controller):
    exchange = controller.exchange
    voters = controller.get_voters(controller.get_group_ids()[1])
    controller.is_balancer_enabled = True
    for _ in range(5):
        node = exchange.create_node()
        node.avoids_voting = True
        node.start()
    await asyncio.sleep(20.0)
    async with asyncio.timeout(120.0):
        for node in voters:
            await node.leave()
    await asyncio.sleep(120.0)
    assert not list_ineligible_voters(controller)


@define_script_test(5, 5, **TIMEOUT)
async def test_restart_of_a_willing_voter_beside_unwilling_peers_merges_no_range(controller):
    group_ids = controller.get_group_ids()
    controller.is_balancer_enabled = True
    for _ in range(4):
        node = controller.exchange.create_node()
        node.avoids_voting = True
        node.start()
    await asyncio.sleep(20.0)
    voter = controller.get_voters(group_ids[0])[0]
    await voter.stop()
    await asyncio.sleep(50.0)
    voter.start()
    await asyncio.sleep(30.0)
    assert controller.get_group_ids() == group_ids


async def add_ineligible_voters(controller):
    """Start 5 peers with `--no-vote`, and return the original voters."""
    voters = controller.get_voters(controller.get_group_ids()[0])
    for _ in range(5):
        node = controller.exchange.create_node()
        node.avoids_voting = True
        node.start()
    await asyncio.sleep(20.0)
    return voters


@define_script_test(5, **TIMEOUT)
async def test_last_willing_voter_can_leave(controller):
    voters = await add_ineligible_voters(controller)
    async with asyncio.timeout(60.0):
        for node in voters:
            await node.leave()


@define_script_test(5, **TIMEOUT)
async def test_last_willing_voters_can_leave_together(controller):
    voters = await add_ineligible_voters(controller)
    async with asyncio.timeout(60.0):
        for node in voters[2:]:
            await node.leave()
        await asyncio.sleep(10.0)
        first_leave = asyncio.ensure_future(voters[0].leave())
        await asyncio.sleep(0.25)  # Half a period of the leave requests.
        await asyncio.gather(first_leave, voters[1].leave())
