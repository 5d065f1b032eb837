"""Voters that reach each other only through one of them."""

import asyncio

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.health_steps import get_voters, register_batch
from tests.support.simulation.network import Partition
from tests.support.simulation.script import run_script

OPEN_BUG = mark_open_bug("10.402: the only voter that reaches a majority has the shortest log")


@pytest.mark.parametrize("is_hub_behind", [False, pytest.param(True, marks=OPEN_BUG)])
def test_voter_that_reaches_all_others_is_elected(is_hub_behind):
    async def cut_links(controller):
        fabric, (leader, hub, *others) = controller.exchange.fabric, get_voters(controller)
        if is_hub_behind:
            isolation = Partition(frozenset({hub.name}))
            fabric.add_partition(isolation)
            assert await register_batch(controller, leader, row_count=1)
            fabric.remove_partition(isolation)
        names = frozenset(node.name for node in (leader, *others))
        partitions = [Partition(frozenset({name}), names - {name}) for name in sorted(names)]
        for partition in partitions:
            fabric.add_partition(partition)
        if is_hub_behind:  # Until it steps down, the leader would send the hub that write.
            partitions.append(Partition(frozenset({hub.name}), frozenset({leader.name})))
            fabric.add_partition(partitions[-1])
            await asyncio.sleep(5)
            fabric.remove_partition(partitions.pop())
        await asyncio.sleep(20)
        assert hub.is_leader, "open bug"
        for partition in partitions:
            fabric.remove_partition(partition)

    run_script(cut_links, (5,))
