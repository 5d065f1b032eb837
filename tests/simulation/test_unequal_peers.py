"""Whole peers whose capacities differ 100-fold, with every check of a random run."""

import asyncio

from tests.support.simulation.exchange import CAPACITY_RATIO
from tests.support.simulation.run import apply_load, run_scenario, start_ring
from tests.support.simulation.scenario import build_plain_scenario
from topicring.server.views import describe_ring

SMALL_BYTES = 700_000


def test_rows_follow_the_capacities_and_restarts_move_none():
    async def run_ring(exchange):
        await start_ring(exchange)
        await exchange.wait_until_converged()
        nodes = list(exchange.nodes.values())
        for index, node in enumerate(nodes):
            await node.stop()
            node.capacity_bytes = SMALL_BYTES * (1 if index % 3 == 0 else CAPACITY_RATIO)
            node.start()
            await exchange.wait_until_converged()
        async with apply_load(exchange):
            await exchange.wait_until_stable()
            ranges = describe_ring(nodes[0].peer).ranges
            small = min(ranges, key=lambda entry: entry.capacity)
            assert set(small.voters) <= {node.name for node in nodes[::3]}
            mean_count = sum(entry.descriptor_count for entry in ranges) / len(ranges)
            assert small.descriptor_count < 0.75 * small.capacity < mean_count

            step_count = exchange.counters["handoff_steps"]
            for node in nodes[:6]:
                await node.stop()
                await asyncio.sleep(10.0)
                node.start()
                await exchange.wait_until_converged()
            assert exchange.counters["handoff_steps"] == step_count

    scenario = build_plain_scenario(
        peer_count=16, is_restored=True, initial_row_count=6000, uniform_fraction=1.0
    )
    run_scenario(scenario, script=run_ring)
