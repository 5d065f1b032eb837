"""Handoffs at the documented minimum bandwidth."""

import asyncio

import pytest

from tests.support.simulation.scenario import MIN_BYTES_PER_SECOND
from tests.support.simulation.script import run_script
from topicring.protocol.steps import Stage

LARGE_RANGES = {"initial_row_count": 10_000, "metadata_bytes": 900, "uniform_fraction": 1.0}


def limit_bandwidth(exchange, nodes):
    for node in nodes:
        exchange.limit_bandwidth(node.host, MIN_BYTES_PER_SECOND)


async def check_handoff_commits(controller, handoff):
    groups = controller.exchange.monitor.groups
    await asyncio.sleep(1.0)
    await controller.exchange.wait_until(
        lambda: groups[handoff.source.group_id].state.handoff != handoff
    )
    interval = controller.get_interval(handoff.target.group_id)
    assert interval and interval.covers(handoff.interval)


@pytest.mark.parametrize(
    ("kind", "group_sizes"), [("merge", (5, 5)), ("shift", (5, 20)), ("split", (10,))]
)
def test_handoff_completes_at_its_first_attempt(kind, group_sizes):
    async def run_handoff(controller):
        limit_bandwidth(controller.exchange, controller.exchange.nodes.values())
        handoff = await controller.begin_handoff(kind, *controller.get_group_ids())
        await check_handoff_commits(controller, handoff)

    run_script(run_handoff, group_sizes, **LARGE_RANGES)


def test_handoff_survives_a_drop_of_bandwidth_with_a_full_window():
    async def run_handoff(controller):
        source_id, target_id = controller.get_group_ids()
        handoff = await controller.begin_handoff("merge", source_id, target_id)
        while (await controller.wait_for_step(Stage, "appended")).sequence < 18:
            pass
        limit_bandwidth(controller.exchange, controller.exchange.get_group_nodes(target_id))
        await check_handoff_commits(controller, handoff)

    run_script(run_handoff, (5, 7), **{**LARGE_RANGES, "initial_row_count": 22_000})
