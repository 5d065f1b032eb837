"""A fitted ring that grows by splits and is bulk loaded ends with its boundaries on the tiles."""

import asyncio

import numpy as np

from tests.simulation.load.traffic import Traffic
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from topicring.balancing.counts import compute_range_count
from topicring.bench.workload import DIMENSIONS, format_source, generate_topics, generate_vectors
from topicring.cluster.manifest import build_manifest
from topicring.model.batch import build_batch

BATCH_COUNT = 20
QUIET_DURATION = 30.0


def load_fitted_ring(peer_count, row_count, is_sorted, expected_peers=None, seed=0):
    """Return the misaligned boundaries after growth and after the load, and the final sizes."""
    vectors = generate_vectors("topics", row_count, 2)
    options = {"exchange_id": "simulation", "sample": vectors}
    manifest = build_manifest(options, expected_peers or peer_count)
    range_count = compute_range_count(manifest, peer_count)
    goals = set(manifest.get_tiles().compute_boundaries(range_count))
    sources = list(map(format_source, range(row_count)))
    rows = build_batch(manifest, "load", vectors, sources)
    if is_sorted:
        rows = rows.take(generate_topics("topics", row_count, 2).argsort(kind="stable"))
    misaligned_counts, sizes = [], []

    async def wait_until_quiet(exchange):
        step_count = None
        while step_count != exchange.counters["handoff_steps"]:
            step_count = exchange.counters["handoff_steps"]
            await asyncio.sleep(QUIET_DURATION)
        states = exchange.monitor.get_owning_states()
        assert len(states) == range_count
        misaligned_counts.append(sum(state.interval.start not in goals for state in states))
        sizes[:] = [state.table.count_rows(state.interval) for state in states]

    async def grow_and_load(exchange):
        exchange.manifest = manifest
        await exchange.bootstrap_ring(5)
        for _ in range(peer_count - 5):
            exchange.add_node()
        await wait_until_quiet(exchange)
        traffic = Traffic(exchange)
        for indices in np.array_split(np.arange(row_count), max(BATCH_COUNT, row_count // 2000)):
            await traffic.register_rows(rows.take(indices))
            await asyncio.sleep(1)
        await wait_until_quiet(exchange)

    scenario = build_plain_scenario(seed=seed, peer_count=peer_count, dimensions=DIMENSIONS)
    run_scenario(scenario, script=grow_and_load)
    return misaligned_counts, sizes


def test_boundaries_return_to_the_tiles_after_a_sorted_load():
    misaligned_counts, sizes = load_fitted_ring(30, 15_000, is_sorted=True)
    assert misaligned_counts == [0, 0]
    assert sum(sizes) == 15_000
    assert max(sizes) <= 1.25 * np.mean(sizes)
