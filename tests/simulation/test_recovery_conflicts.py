"""A group that one recovery found live has taken part in its rival."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.dispute_support import check_dispute, keep_side
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    RecoveryHarness,
    get_replica,
)
from tests.support.simulation.recovery_steps import SEED_COUNT
from topicring.recovery import procedure


@pytest.fixture(params=range(SEED_COUNT or 1))
def harness(request, monkeypatch):
    return RecoveryHarness(request.param, monkeypatch)


@pytest.fixture(autouse=True)
def make_first_recovery_win(monkeypatch):
    increments, draw = iter([1_900_000, 1_100_000]), procedure._draw_generation_increment
    monkeypatch.setattr(
        procedure, "_draw_generation_increment", lambda rng: next(increments, 0) or draw(rng)
    )


def isolate_nodes(harness, nodes):
    partition = Partition(frozenset(node.name for node in nodes))
    harness.exchange.fabric.add_partition(partition)
    return partition


async def recover_without_informing(harness, founder):
    """Cut `founder` off between its last survey and the publication of its fence."""
    build_fence, partitions = procedure._build_fence, []

    def isolate_and_build_fence(*arguments):
        partitions.append(isolate_nodes(harness, [founder]))
        return build_fence(*arguments)

    with mock.patch.object(procedure, "_build_fence", isolate_and_build_fence):
        [takeover] = await harness.recover_ranges(founder)
    assert takeover.peer == founder.name
    return partitions[0]


async def grow_group(harness, member):
    with mock.patch.object(harness.exchange, "choose_seeds", lambda _: [member.address]):
        while (
            sum(
                other_member.is_voter
                for other_member in get_replica(member).log.configuration.members
            )
            < 5
        ):
            harness.add_nodes(1)
            await asyncio.sleep(LEADER_LOSS_DELAY)


async def check_convergence(harness, expected_keys):
    nodes = harness.exchange.nodes.values()
    await harness.wait_until(lambda: all(node.is_ready for node in nodes))
    harness.add_nodes(4)  # In place of the lost ones.
    harness.is_balancing = True
    await harness.wait_until_stable()
    assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize("step", ["takeover", "handoff"])
def test_live_group_that_joined_the_void_recovery_keeps_its_keys(harness, step):
    @harness.run_test
    async def run_steps():
        (winner, loser, *lost), live = await harness.start_groups(2)
        expected_keys = harness.list_stored_keys()
        harness.exchange.monitor.observe_replica = lambda _: None
        harness.destroy_nodes([loser, *lost])
        partition = await recover_without_informing(harness, winner)
        for node in live:  # A restart forgets the promise.
            node.kill()
            node.start()
        if step == "handoff":
            harness.restore_nodes([loser])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.recover_ranges(live[0])
        if step == "handoff":
            await grow_group(harness, loser)
            harness.request_handoff(live, [loser])
        await harness.wait_until(lambda: get_replica(live[0]).state.generation > 1_000_000)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        harness.exchange.fabric.remove_partition(partition)
        await harness.wait_until(lambda: len(live[0].peer.membership.fences.fences) > 1)
        await check_dispute([winner])
        await keep_side(live[0], winner)
        await check_convergence(harness, expected_keys)
