"""Survivors each recover while the others are down. Only an operator chooses between them."""

import asyncio

import pytest

from tests.support.simulation.dispute_support import check_dispute, keep_side
from tests.support.simulation.recovery_harness import get_keys, preview_recovery, sort_leader_last
from tests.support.simulation.recovery_steps import order_generations  # noqa: F401
from topicring.model.errors import UnavailableError


async def create_rivals(harness, row_counts):
    """Return the stopped nodes of each side, and its keys."""
    [nodes] = await harness.start_groups(1)
    harness.exchange.monitor.observe_replica = lambda _: None
    harness.destroy_nodes(nodes)
    sides = []
    for founder, row_count in zip(nodes, row_counts, strict=False):
        harness.restore_nodes(side := [founder])
        await harness.recover_ranges(founder)
        if row_count:
            side += harness.add_nodes(2)
            await harness.wait_until_stable()
            await harness.register_rows(row_count)
            await harness.wait_until_stable()
        sides.append((side, get_keys(founder)))
        harness.destroy_nodes(side)
    return sides


@pytest.mark.parametrize("row_counts", [(20, 30), (20, 0), (0, 20), (0, 0)], ids=str)
def test_rivals_wait_for_the_operator_whichever_side_has_writes(harness, row_counts):
    @harness.run_test
    async def run_steps():
        (kept, expected_keys), (other, _) = await create_rivals(harness, row_counts)
        harness.restore_nodes(nodes := kept + other)
        await check_dispute(nodes)
        assert not any(node.drive.image.quarantined for node in nodes)
        await keep_side(other[0], kept[-1])
        harness.add_nodes(2)
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


def test_a_side_that_cannot_be_surveyed_does_not_lose_by_default(harness):
    @harness.run_test
    async def run_steps():
        (written, expected_keys), (unwritten, _) = await create_rivals(harness, [20, 0])
        harness.restore_nodes(written + unwritten)
        await harness.wait_until(lambda: unwritten[0].peer)
        await harness.wait_until(lambda: len(unwritten[0].peer.membership.fences.fences) == 2)
        harness.destroy_nodes(written)
        await check_dispute(unwritten)
        harness.restore_nodes(written)
        await check_dispute(written)
        await keep_side(unwritten[0], written[0])
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize(
    ("early_count", "late_count"), [(20, 1), (20, 0), (0, 1)], ids=["both", "early", "late"]
)
def test_kept_side_has_the_writes_from_before_its_recovery(harness, early_count, late_count):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.exchange.monitor.observe_replica = lambda _: None
        *majority, leader = sort_leader_last(nodes)

        async def append_uncommitted_entries():
            for _ in range(0 if late_count else 30):  # Its log becomes the longer one.
                leader.replica.log.probe_members()

        with harness.refuse_connections([leader]):
            await leader.process.run(append_uncommitted_entries())
            await asyncio.sleep(10)
            harness.destroy_nodes([leader])
        if early_count:
            await harness.register_rows(early_count)
        await asyncio.sleep(10)
        expected_keys = get_keys(early := majority[0])
        harness.destroy_nodes(majority[1:])
        await harness.recover_ranges(early)
        harness.destroy_nodes([early])
        harness.restore_nodes([leader])
        await harness.recover_ranges(leader)
        harness.add_nodes(2)
        await harness.wait_until_stable()
        if late_count:
            await harness.register_rows(late_count)

        harness.restore_nodes([early])
        await check_dispute([leader, early])
        await keep_side(leader, early)
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


def test_a_kept_peer_names_its_side_and_not_its_quarantined_copy(harness):
    @harness.run_test
    async def run_steps():
        low, high = await harness.start_groups(2)
        harness.exchange.monitor.observe_replica = lambda _: None
        with harness.refuse_connections(low[:3] + high[:2]):
            for node in (low[0], high[-1]):
                await harness.recover_ranges(node)
            harness.exchange.choose_seeds = lambda _: [high[-1].address]
            spares = harness.add_nodes(3)
            await harness.wait_until(lambda: all(node.is_ready for node in spares + low[3:]))
            await asyncio.sleep(20)
            assert await harness.client.send_write(harness.create_registration(50), node=high[-1])
        [survivor] = (node for node in low[3:] if node.drive.image.quarantined)
        await asyncio.sleep(150)
        await keep_side(survivor, survivor)
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("kept_index", [0, 1])
def test_an_interrupted_choice_has_to_be_made_again(harness, kept_index):
    @harness.run_test
    async def run_steps():
        sides = await create_rivals(harness, [20, 30])
        harness.restore_nodes(nodes := sides[0][0] + sides[1][0])
        await check_dispute(nodes)
        [kept, *_], expected_keys = sides[kept_index]
        choice = asyncio.ensure_future(keep_side(kept, kept))
        await harness.wait_until(
            lambda: all(len(n.peer.membership.fences.fences) == 3 for n in nodes)
        )
        for node in nodes:
            node.kill()
        await asyncio.gather(choice, return_exceptions=True)
        harness.restore_nodes(nodes)
        await asyncio.sleep(30)
        with pytest.raises(UnavailableError, match="--keep"):
            await preview_recovery(kept)
        await keep_side(kept, kept)
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize("late_count", [0, 1])
def test_a_third_side_stops_the_range_again_after_a_choice(harness, late_count):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.exchange.monitor.observe_replica = lambda _: None
        stale, third, *majority = sort_leader_last(nodes)
        harness.destroy_nodes([stale, third])
        await harness.register_rows(20)
        await asyncio.sleep(10)
        expected_keys = get_keys(current := majority[0])
        harness.destroy_nodes(majority)
        for node in (stale, current, third):
            harness.restore_nodes(side := [node])
            await harness.recover_ranges(node)
            if node is third and late_count:
                side += harness.add_nodes(2)
                await harness.wait_until_stable()
                await harness.register_rows(late_count)
            harness.destroy_nodes(side)
        harness.restore_nodes([stale, current])
        await check_dispute([stale, current])
        await keep_side(stale, current)
        assert get_keys(current) == expected_keys

        harness.restore_nodes(side)
        await check_dispute([third, current])
        await keep_side(third, current)
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys
