"""A deletion check names every publisher whose source a listing may have missed."""

import asyncio
import os

import pytest

from tests.support.simulation.listings import CHECK_TIMEOUT, ListingChecker
from tests.support.simulation.random_balancer import patch_balancer
from tests.support.simulation.recovery_harness import RecoveryHarness, sort_leader_last
from tests.support.simulation.run import apply_load, run_scenario, start_ring
from tests.support.simulation.scenario import generate_scenario
from tests.support.simulation.script import define_script_test
from topicring.model.errors import UnavailableError
from topicring.protocol.replica_messages import CHECK_DELETIONS, DeletionCheckRequest, LogPosition

SEED_COUNT = int(os.environ.get("TOPICRING_LISTING_SEEDS", "2"))
_MOVE_PERIODS = {"fast": 0.5, "medium": 4.0, "slow": 15.0, "rare": 40.0}


async def start_checker(controller, interval=None):
    """Return a checker whose publishers have a source in `interval`, and the first positions."""
    checker = ListingChecker(controller.exchange, controller.client)
    for name in ("busy", "idle", "idle"):
        await checker.move_source(name, interval)
    return checker, (await checker.check_deletions()).positions


@define_script_test(5, 5, 5)
async def test_shift_leaves_other_publishers_proven(controller):
    source_id, target_id, _ = controller.get_group_ids()
    checker, positions = await start_checker(controller, controller.get_interval(source_id))
    assert (await checker.check_deletions(positions)).publishers == []
    await checker.move_source("busy")
    await controller.complete_handoff("shift", source_id, target_id)
    assert (await checker.check_deletions(positions)).publishers == ["busy"]


@define_script_test(10)
async def test_group_of_split_reports_its_deletions(controller):
    checker, positions = await start_checker(controller)
    handoff = await controller.complete_handoff("split", *controller.get_group_ids())
    assert (await checker.check_deletions(positions)).publishers == []
    for _ in range(2):
        await checker.move_source("new", handoff.interval)
    assert (await checker.check_deletions(positions)).publishers == ["new"]


@define_script_test(10)
async def test_deletion_in_group_that_splits_off_and_merges_back_is_not_overlooked(controller):
    """Neither check sees that group."""
    [group_id] = controller.get_group_ids()
    checker, positions = await start_checker(controller)
    handoff = await controller.complete_handoff("split", group_id)
    for _ in range(2):
        await checker.move_source("new", handoff.interval)
    await controller.complete_handoff("merge", handoff.target.group_id, group_id)
    check = await checker.check_deletions(positions)
    assert check.publishers is None
    assert (await checker.check_deletions(check.positions)).publishers == []


@define_script_test(5)
async def test_restarted_replicas_know_the_deletions_of_their_logs(controller):
    checker, positions = await start_checker(controller)
    await checker.move_source("busy")
    for node in controller.get_voters(*controller.get_group_ids()):
        node.kill()
        node.start()
        await controller.exchange.wait_until(lambda node=node: node.is_ready)
    assert (await checker.check_deletions(positions)).publishers == ["busy"]


@define_script_test(5)
async def test_follower_waits_for_a_pending_deletion(controller):
    [group_id] = controller.get_group_ids()
    checker, positions = await start_checker(controller)
    leader, follower, *_ = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))
    for _ in range(8):  # Only a steady stream of appends defers the commit notification.
        await controller.update_key(key, leader)
    await checker.move_source("busy")
    assert follower.replica.machine.pending
    since = LogPosition(group_id, positions[group_id])
    request = DeletionCheckRequest(controller.get_interval(group_id), since, CHECK_TIMEOUT)

    async def call_follower():
        return await leader.peer.endpoint.call(follower.info, CHECK_DELETIONS, request, 15)

    assert (await leader.process.run(call_follower())).publishers == ["busy"]


@define_script_test(5, 5)
async def test_unreachable_range_fails_a_check_unless_it_is_allowed_or_skipped(controller):
    lost_id, other_id = controller.get_group_ids()
    lost_interval, lost_nodes = controller.get_interval(lost_id), controller.get_voters(lost_id)
    checker, positions = await start_checker(controller, controller.get_interval(other_id))
    await checker.move_source("busy", controller.get_interval(other_id))
    check_deletions = controller.get_voters(other_id)[0].peer.coordinator.check_deletions
    for node in lost_nodes:
        node.kill()
    with pytest.raises(UnavailableError, match="unreachable"):
        await check_deletions(positions, [], False, 5)
    check = await check_deletions(positions, [], True, 5)
    assert (check.publishers, check.missing) == (["busy"], [lost_interval])
    check = await check_deletions(positions, [lost_interval], False, 5)
    assert (check.publishers, check.missing) == (["busy"], [])
    for node in lost_nodes:
        node.start()


def test_recovery_counts_as_a_deletion_by_every_publisher(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor = sort_leader_last(nodes)[0]
        checker = ListingChecker(harness.exchange, harness.client)
        positions = (await checker.check_deletions()).positions
        harness.destroy_nodes([node for node in nodes if node is not survivor])
        await harness.recover_ranges(survivor)
        assert (await checker.check_deletions(positions, survivor)).publishers is None


def run_listings_under_faults(seed):
    async def run_phases(exchange):
        await start_ring(exchange)
        async with apply_load(exchange) as workload:
            checker = ListingChecker(exchange, workload.client)
            rng = exchange.scheduler.create_rng("moves")
            stop_time = exchange.scheduler.now + exchange.scenario.duration

            async def move_repeatedly(publisher, period):
                while exchange.scheduler.now < stop_time:
                    await checker.move_source(publisher)
                    await asyncio.sleep(rng.expovariate(1 / period))

            async def list_repeatedly(page_delay):
                while exchange.scheduler.now < stop_time:
                    await checker.check_listing(page_delay)
                    await asyncio.sleep(page_delay)

            loops = [move_repeatedly(*item) for item in _MOVE_PERIODS.items()]
            loops += map(list_repeatedly, (0.2, 1.0, 4.0))
            with patch_balancer(exchange.scheduler.create_rng("balancer")):
                tasks = list(map(exchange.scheduler.driver.spawn, loops))
                await asyncio.sleep(exchange.scenario.duration)
        await asyncio.gather(*tasks)

    scenario = generate_scenario(
        seed,
        peer_count=16,
        group_size="auto",
        faults=generate_scenario(seed).faults,
        mean_fault_gap=4.0,
        initial_row_count=100,
        uniform_fraction=1.0,
        request_rate=0.0,
        duration=90.0,
    )
    return run_scenario(scenario, script=run_phases).counters


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_proven_listing_lacks_no_source_under_faults(seed):
    assert run_listings_under_faults(seed)["listings.proven"]
