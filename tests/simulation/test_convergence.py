"""An exchange under load returns to full service by itself after its peers change."""

import asyncio
import math
from unittest import mock

import pytest

from tests.support.simulation.run import apply_load, run_scenario, start_ring
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import define_script_test, run_script
from topicring.balancing import placement
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.model.errors import OverloadedError
from topicring.model.ring import COPY_COUNT
from topicring.protocol import steps
from topicring.protocol.steps import SourcePhase, TargetPhase


def restart_at_new_addresses(nodes):
    for node in nodes:
        node.kill()
        node.port += 1
    for node in nodes:
        node.start()


@pytest.mark.parametrize(
    ("group_sizes", "moved_count"), [([5], 3), ([5], 5), ([5, 5, 5, 5], 5), ([5, 5, 5, 5], 20)]
)
def test_peers_restart_at_new_addresses_at_once(group_sizes, moved_count):
    async def move_peers(controller):
        restart_at_new_addresses(list(controller.exchange.nodes.values())[:moved_count])

    run_script(move_peers, group_sizes, convergence_timeout=60.0)


def test_moved_minority_that_first_reaches_only_itself_finds_the_majority(monkeypatch):
    async def move_peers(controller):
        nodes = list(controller.exchange.nodes.values())
        with controller.partition_nodes(nodes[:2], nodes):
            restart_at_new_addresses(nodes)
            await asyncio.sleep(90.0)

    monkeypatch.setattr("tests.support.simulation.exchange._SEED_COUNT", 4)
    run_script(move_peers, [5], convergence_timeout=60.0)


@pytest.mark.parametrize("step_type", [steps.Seal, steps.Commit, steps.Release])
@pytest.mark.parametrize("participant", ["source", "target"])
def test_group_restarts_at_new_addresses_during_a_split(participant, step_type):
    async def move_group(controller):
        handoff = await controller.begin_handoff("split", *controller.get_group_ids())
        await controller.wait_for_step(step_type)
        restart_at_new_addresses(controller.get_voters(getattr(handoff, participant).group_id))

    run_script(move_group, [10], convergence_timeout=60.0)


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_exchange_shrinks_to_three_peers_and_grows_again(is_concurrent):
    async def shrink_and_grow(exchange):
        await start_ring(exchange)
        async with apply_load(exchange) as workload:
            nodes = list(exchange.nodes.values())
            exchange.scheduler.create_rng("departures").shuffle(nodes)
            async with asyncio.timeout(300.0):
                if is_concurrent:
                    await asyncio.gather(*(node.leave() for node in nodes[COPY_COUNT:]))
                else:
                    for node in nodes[COPY_COUNT:]:
                        await node.leave()
                await nodes[0].leave()  # Refused.
            assert len(exchange.nodes) == COPY_COUNT
            await workload.check_service()
            for _ in nodes[COPY_COUNT:]:
                exchange.add_node()
            await exchange.wait_until(lambda: len(exchange.monitor.get_owning_states()) == 3)

    scenario = build_plain_scenario(peer_count=16, is_restored=True, request_rate=2.0)
    assert run_scenario(scenario, script=shrink_and_grow).range_count == 3


def test_peers_join_at_once():
    async def add_peers(exchange):
        await exchange.bootstrap_ring(COPY_COUNT)
        async with apply_load(exchange):
            for _ in range(47):
                exchange.add_node()
            await exchange.wait_until(lambda: len(exchange.monitor.get_owning_states()) >= 8)

    scenario = build_plain_scenario(peer_count=50, request_rate=5.0, convergence_timeout=120.0)
    assert run_scenario(scenario, script=add_peers).peer_count == 50


@mock.patch.object(placement, "REMOVE_AFTER", placement.ABSENT_AFTER)
@define_script_test(6, request_rate=1.0)
async def test_peer_returns_after_its_removal_although_the_leader_is_overloaded(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    node = controller.get_voters(group_id)[0]
    identity = node.stored_identity
    node.kill()
    await exchange.wait_until(lambda: node not in exchange.get_group_nodes(group_id))
    node.start()
    with mock.patch.object(
        Reconfigurator, "check_member_status", side_effect=OverloadedError("busy")
    ) as check:
        await exchange.wait_until(lambda: check.called)
    await exchange.wait_until(lambda: node.is_ready)
    assert node.stored_identity != identity


@mock.patch.object(placement, "REMOVE_AFTER", placement.ABSENT_AFTER)
@define_script_test(3)
async def test_removed_peer_returns_to_a_group_that_needs_its_disk(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    node = exchange.add_node()
    await exchange.wait_until(lambda: node.replica, poll_interval=0.0001)
    node.kill()
    await exchange.wait_until(lambda: node not in exchange.get_group_nodes(group_id))
    controller.get_voters(group_id)[1].decommission()
    node.start()


@pytest.mark.parametrize("is_dissolution_unknown", [False, True])
def test_peer_returns_after_its_group_dissolved(is_dissolution_unknown):
    async def merge_without_member(controller):
        source_id, target_id = controller.get_group_ids()
        *others, node = controller.get_voters(source_id)
        node.kill()
        await controller.complete_handoff("merge", source_id, target_id)
        await asyncio.sleep(5.0)
        if is_dissolution_unknown:
            for other in others:
                await other.stop()
                other.start()
        node.start()
        await controller.exchange.wait_until(lambda: node.is_ready)
        assert node.stored_identity.group_id == target_id

    run_script(merge_without_member, [5, 5], request_rate=1.0)


@pytest.mark.parametrize("seed", range(2))
def test_settled_ring_moves_nothing_under_steady_traffic(seed):
    """A range may settle just below the limit, which the workload's brief deletions then lower."""

    async def apply_steady_traffic(exchange):
        def get_members():
            return [view.members for view in exchange.monitor.groups.values()]

        def has_oversized_range():
            sizes = [x.table.count_rows(x.interval) for x in exchange.monitor.get_owning_states()]
            mean_size = sum(sizes) / len(sizes)
            return max(sizes) > max(1.2 * mean_size, mean_size + 250)  # As documented.

        async def is_layout_stable(duration):
            """Fails at a handoff that does not directly follow an oversized range."""
            step_count, oversized_at = exchange.counters["handoff_steps"], -math.inf
            deadline = exchange.scheduler.now + duration
            while (now := exchange.scheduler.now) < deadline:
                oversized_at = now if has_oversized_range() else oversized_at
                await asyncio.sleep(0.1)
                if exchange.counters["handoff_steps"] != step_count:
                    assert now - oversized_at < 5.0
                    return False
            return True

        await start_ring(exchange)
        async with apply_load(exchange):
            await asyncio.sleep(90.0)
            members, step_count = get_members(), exchange.counters["handoff_steps"]
            if not await is_layout_stable(120.0):
                await asyncio.sleep(5.0)  # That one shift ends, and must suffice.
                assert await is_layout_stable(120.0)
            assert get_members() == members
            steps_per_handoff = len(SourcePhase) + len(TargetPhase) + 2  # Each side also ends it.
            assert exchange.counters["handoff_steps"] - step_count <= steps_per_handoff

    scenario = build_plain_scenario(
        seed=seed,
        peer_count=22,
        is_restored=True,
        initial_row_count=4000,
        request_rate=5.0,
        is_key_set_fixed=True,
    )
    assert run_scenario(scenario, script=apply_steady_traffic).counters["handoff_steps"] > 0
