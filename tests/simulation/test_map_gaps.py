import asyncio

from tests.simulation.script import define_script_test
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
