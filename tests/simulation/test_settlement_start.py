"""No stored or received fence makes a peer start a recovery without an operator."""

import asyncio

import pytest

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import Fence


def build_fence(generation, known_generations=None, resolves_conflict=False):
    """Its run has made no takeover. Without `known_generations`, it is from release 0.4."""
    parent_generation = max(known_generations or [0])
    fields = generation, (KEY_SPACE,), (), (), (), parent_generation, known_generations
    return Fence(*fields, owner_names=("p0",), resolves_conflict=resolves_conflict)


async def publish_fences(nodes, fences):
    async def add_fences(node):
        node.peer.membership.fences.add_fences(fences)

    for node in nodes:
        await node.process.run(add_fences(node))


def count_fences(nodes):
    return max(len(node.peer.membership.fences.fences) for node in nodes)


RIVALS = [build_fence(100, ()), build_fence(200, ())]
SETTLED_RIVALS = [*RIVALS, build_fence(300, (200, 100), resolves_conflict=True)]


@pytest.mark.parametrize(
    "fences",
    [
        RIVALS,
        SETTLED_RIVALS,
        [*SETTLED_RIVALS, build_fence(400, (300,))],
        [build_fence(100), build_fence(200)],
    ],
    ids=["rivals", "settlement", "after a settlement", "after a void recovery"],
)
def test_interrupted_recovery_waits_for_the_operator(harness, fences):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        await publish_fences(nodes, fences)
        await asyncio.sleep(60)
        assert count_fences(nodes) == len(fences)
        await harness.recover_ranges(nodes[0])
        await harness.check_nothing_is_lost()


def test_void_group_does_not_replace_a_winner_that_has_no_known_owner(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        void_fence = build_fence(nodes[0].replica.state.generation)
        await publish_fences(nodes, [void_fence, build_fence(200)])
        await asyncio.sleep(60)
        assert count_fences(nodes) == 2
        assert all(node.peer.membership.fenced_replica for node in nodes)


def test_void_group_keeps_the_keys_that_a_finished_winner_left_to_it_for_the_operator(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        replica = nodes[0].replica
        winner = Fence(200, (), (), (replica.identity.group_id,), (), 0)
        await publish_fences(nodes, [build_fence(replica.state.generation), winner])
        await asyncio.sleep(60)
        assert count_fences(nodes) == 2
        await harness.recover_ranges(nodes[0])
        await harness.check_nothing_is_lost()
        assert count_fences(nodes) == 3
