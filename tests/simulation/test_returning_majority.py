"""A majority that was down together may have missed a recovery, and serves only after a check."""

import asyncio

import pytest

from tests.simulation.network import Partition
from tests.simulation.recovery_harness import LEADER_LOSS_DELAY, sort_leader_last
from tests.simulation.scheduler import SimulationError
from tests.simulation.test_recovery import harness  # noqa: F401
from tests.simulation.test_required_waits import mark_open_bug

# ruff: noqa: F811

_IS_UNDETECTABLE = pytest.mark.xfail(
    strict=True,
    raises=SimulationError,
    reason="a voter that ran throughout cannot tell a recovering minority from a stopped one",
)


@pytest.mark.parametrize(
    "faults",
    [
        ("kill", "kill", "kill"),
        ("pause", "pause", "pause"),
        ("kill", "kill", "pause"),
        pytest.param((None, None, None), marks=_IS_UNDETECTABLE),
        pytest.param(("kill", "kill", None), marks=_IS_UNDETECTABLE),
    ],
    ids=["restarted", "paused", "paused leader", "only partitioned", "one partitioned"],
)
def test_a_majority_that_missed_a_recovery_neither_answers_nor_acknowledges(harness, faults):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, _, *majority = sort_leader_last(nodes)
        harness.exchange.monitor.observe_replica = lambda _: None
        partition = Partition(frozenset(node.name for node in majority))
        harness.exchange.fabric.add_partition(partition)
        for node, fault in zip(majority, faults, strict=True):
            if fault:
                getattr(node.process, fault)()
        await harness.recover_ranges(survivor)
        [spare] = harness.add_nodes(1)
        await harness.wait_until(lambda: spare.is_ready)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        registration = harness.create_registration(1)
        assert await harness.client.send_write(registration, node=survivor)

        for node, fault in zip(majority, faults, strict=True):
            node.process.resume() if fault == "pause" else node.start()
        await harness.wait_until(lambda: all(node.peer for node in majority))
        for node in majority[::-1] * 3:
            await harness.client.get_descriptor(registration.writes[0].key, node=node)
            assert not await harness.client.send_write(harness.create_registration(1), 2.0, node)
        harness.exchange.fabric.remove_partition(partition)
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("remedy", ["last voter", "recovery"])
def test_a_restarted_majority_waits_for_its_last_voter_or_for_a_recovery(harness, remedy):
    @harness.run_test
    async def run_steps():
        [[absent, *others]] = await harness.start_groups(1)
        harness.exchange.monitor.observe_replica = lambda _: None
        harness.destroy_nodes([absent, *others])
        harness.restore_nodes(others)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        assert f"waiting for {absent.name};" in others[0].peer.get_status().unready_reason
        if remedy == "recovery":
            await harness.recover_ranges(others[0])
        else:
            harness.restore_nodes([absent])
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("group_count", [1, 2], ids=["own member", "other group"])
def test_one_peer_that_kept_running_lets_a_restarted_majority_serve(harness, group_count):
    @harness.run_test
    async def run_steps():
        nodes, *_ = await harness.start_groups(group_count)
        for node in nodes[:2]:
            node.decommission()
        for node in nodes[2 : 3 + group_count]:
            node.kill()
            node.start()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.register_rows(20)


@mark_open_bug("the absent voter may have recovered the range during the pause")
def test_four_of_five_voters_serve_after_a_common_pause(harness):
    @harness.run_test
    async def run_steps():
        [[absent, *others]] = await harness.start_groups(1)
        harness.destroy_nodes([absent])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        for node in others:
            node.process.pause()
        await asyncio.sleep(60)
        for node in others:
            node.process.resume()
        await asyncio.sleep(60)
        assert all(node.is_ready for node in others), "open bug"
