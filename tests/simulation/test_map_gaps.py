import asyncio

from tests.support.simulation.fork_steps import create_rival_forks
from tests.support.simulation.recovery_harness import RecoveryHarness
from tests.support.simulation.recovery_operator import execute_plan, preview_recovery
from tests.support.simulation.recovery_steps import resume_nodes, return_majority_during_recovery
from tests.support.simulation.script import define_script_test
from topicring.cli.status import summarize_ring
from topicring.server.metrics import Metrics
from topicring.server.views import describe_ring


@define_script_test(5, 5)
async def test_range_without_a_record_counts_as_leaderless(controller):
    live, dead = map(controller.get_voters, controller.get_group_ids())
    for node in live + dead:
        node.kill()
    for node in live:
        node.start()
    await asyncio.sleep(1.0)
    metrics = Metrics(live[0].peer)
    assert b"topicring_ring_leaderless_ranges 0.0" in metrics.render_text()
    await asyncio.sleep(30.0)
    assert b"topicring_ring_leaderless_ranges 1.0" in metrics.render_text()
    assert summarize_ring(describe_ring(live[0].peer)).leaderless_count == 1
    for node in dead:
        node.start()


@define_script_test(5)
async def test_restarted_minority_reports_its_leaderless_range(controller):
    voters = controller.get_voters(controller.get_group_ids()[0])
    for node in voters:
        node.kill()
    for node in voters[:2]:
        node.start()
    await asyncio.sleep(30.0)
    peer = voters[0].peer
    assert summarize_ring(describe_ring(peer), is_member=True).leaderless_count == 1
    for node in voters[2:]:
        node.start()


async def check_outage_is_reported(nodes):
    metrics = [Metrics(node.peer) for node in nodes]
    await asyncio.sleep(30.0)
    for node, node_metrics in zip(nodes, metrics, strict=True):
        assert b"topicring_ring_leaderless_ranges 1.0" in node_metrics.render_text()
        is_member = node.peer.get_status().group_id is not None
        assert summarize_ring(describe_ring(node.peer), is_member).leaderless_count == 1


def test_range_that_a_failed_recovery_has_fenced_counts_as_leaderless(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        nodes, stale = await return_majority_during_recovery(harness, 0.0)
        await check_outage_is_reported(nodes)
        await harness.recover_ranges(stale)


def test_range_with_rival_forks_counts_as_leaderless(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        founders, others = await create_rival_forks(harness)
        resume_nodes(others)
        await check_outage_is_reported(founders + others)
        names = [others[0].name]
        report = await preview_recovery(others[0], names)
        await execute_plan(others[0], report)
        await harness.wait_until_stable()
