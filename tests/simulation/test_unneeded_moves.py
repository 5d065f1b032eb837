"""Peers and rows that move although the cause would pass, or does no harm."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.health_steps import get_voters, limit_write_stall
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.script import define_script_test, run_script
from topicring.balancing.placement import SLOW_APPENDS_FAILED_AFTER


@pytest.mark.parametrize("voter_index", [0, 1], ids=["leader", "follower"])
def test_restart_that_takes_a_minute_merges_no_ranges(voter_index):
    range_counts = []

    async def restart_slowly(controller):
        controller.is_balancer_enabled = True
        node = get_voters(controller)[voter_index]
        await node.stop()
        await asyncio.sleep(60)
        range_counts.append(len(controller.get_group_ids()))
        node.start()

    run_script(restart_slowly, (5, 5))
    assert range_counts == [2]


def test_restart_of_two_voters_merges_no_ranges():
    range_counts = []

    async def restart_slowly(controller):
        controller.is_balancer_enabled = True
        nodes = get_voters(controller)[1:3]
        for node in nodes:
            await node.stop()
        await asyncio.sleep(60)
        range_counts.append(len(controller.get_group_ids()))
        for node in nodes:
            node.start()

    run_script(restart_slowly, (5, 5))
    assert range_counts == [2]


@pytest.mark.parametrize(("duration", "is_merged"), [(120.0, False), (480.0, True)])
def test_absent_region_causes_merges_only_after_minutes(duration, is_merged):
    range_counts = []

    async def crash_region(controller):
        controller.is_balancer_enabled = True
        nodes = controller.exchange.nodes.values()
        region = next(iter(nodes)).host.region
        absent_nodes = [node for node in nodes if node.host.region == region]
        for node in absent_nodes:
            node.kill()
        await asyncio.sleep(duration)
        range_counts.append(len(controller.get_group_ids()))
        for node in absent_nodes:
            node.start()

    run_script(crash_region, (5, 5, 5), region_count=3)
    assert (range_counts[0] < 3) == is_merged


@pytest.mark.parametrize(("is_killed", "duration"), [(True, 45.0), (False, 130.0)])
def test_group_merges_if_its_voter_does_not_return(is_killed, duration):
    async def remove_voter(controller):
        controller.is_balancer_enabled = True
        node = get_voters(controller)[1]
        if not is_killed:
            await node.stop()
        node.decommission()
        await asyncio.sleep(duration)
        assert len(controller.get_group_ids()) == 1

    run_script(remove_voter, (5, 5))


@define_script_test(7)
async def test_late_voters_stay_however_long_all_hosts_are_saturated(controller):
    voters = _, writer, late, *_ = get_voters(controller)
    await asyncio.sleep(5)
    with (
        mock.patch.object(SimulatedRuntime, "get_spare_cpu_time", lambda _: 0.0),
        controller.degrade_interface(late.host, extra_delay=0.3),
    ):
        async with limit_write_stall(controller, writer):
            await asyncio.sleep(2 * SLOW_APPENDS_FAILED_AFTER)
        assert get_voters(controller) == voters
