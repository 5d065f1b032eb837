"""Compare the fitted grid with the default one. Prints a table.

    python -m benchmarks.fitted_layouts topics embedding vectors.npy [--ranges 50]

The grid is fitted for --ranges. The real balancer then grows and loads rings of half, once and
twice that size on the ring model. A figure is the mean / p99 of the ranges within the true radius.
A .npy file has up to 32 columns; its rows must be distinct and in random order.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np

from benchmarks.distributions import DISTRIBUTIONS
from benchmarks.fanout import compute_keys
from tests.support.balancing import model_workload
from tests.support.balancing.ring_model import RingModel
from topicring.cluster.manifest import build_manifest
from topicring.coordinator.coverage import build_partition
from topicring.model.manifest import MAX_SAMPLE_ROWS
from topicring.oracle.search import find_nearest_rows

GROUP_SIZE = 6
QUERY_COUNT = 2000
MODEL_KEY_COUNT = 100_000
MODEL_ROWS_PER_RANGE = 250_000
LOAD_RATE = 250_000
DRIFT_TOPIC_COUNT = 200


def remove_topics(sample, share):
    """Drop the rows whose nearest of DRIFT_TOPIC_COUNT rows is among the first `share` of those."""
    centers = sample[:DRIFT_TOPIC_COUNT]
    topics = (np.square(centers).sum(axis=1) - 2 * sample @ centers.T).argmin(axis=1)
    return sample[topics >= share * DRIFT_TOPIC_COUNT]


def load_data(name, row_count, k, drift):
    """Return manifest options, a sample, rows for the ring model, queries, and their radii."""
    if name in DISTRIBUTIONS:
        generate, metric, bounds = DISTRIBUTIONS[name]
        rows, queries = generate(row_count, 0), generate(QUERY_COUNT, 1)
        sample = generate(MAX_SAMPLE_ROWS, 2)
    else:
        queries, rows = np.split(np.float32(np.load(name)), [QUERY_COUNT])
        sample, bounds = rows[-min(MAX_SAMPLE_ROWS, len(rows) // 2) :], (-1.0, 2.0)
        metric = "cosine" if np.allclose(np.linalg.norm(queries, axis=1), 1) else "l2"
    squares = np.array(
        [
            max(distances_by_key.values())
            for distances_by_key in find_nearest_rows([rows], queries, k, 4)
        ]
    )
    radii = squares / 2 if metric == "cosine" else np.sqrt(squares)
    options = {"metric": metric, "bounds": bounds, "group_size": GROUP_SIZE}
    options["dimensions"] = rows.shape[1]
    return options, remove_topics(sample, drift), rows[:MODEL_KEY_COUNT], queries, radii


def build_ring(manifest, rows, range_count):
    keys = sorted(map(bytes, compute_keys(manifest, rows)))
    with mock.patch.object(model_workload, "sample_keys", return_value=(keys, np.zeros(len(keys)))):
        model = RingModel(model_workload.ModelWorkload(), manifest=manifest)
    model.add_peers(GROUP_SIZE * range_count - len(model.get_peer_names()))
    model.run_until_stable()
    model.run_for(
        model.workload.start_load(model.now, MODEL_ROWS_PER_RANGE * range_count, LOAD_RATE)
    )
    model.run_until_stable()
    return sorted(group.interval for group in model.ranges)


def measure_layout(label, data, range_count):
    options, sample, rows, queries, radii = data
    options = {**options, "sample": sample if label == "fitted" else None}
    manifest = build_manifest(options, GROUP_SIZE * range_count)
    figures = []
    for count in (range_count // 2, range_count, 2 * range_count):
        partition = build_partition(manifest, build_ring(manifest, rows, count))
        bounds = np.array([partition.compute_bounds(query.tobytes()) for query in queries])
        fanouts = (bounds <= radii[:, None]).sum(axis=1)
        figures.append(f"{fanouts.mean():.1f} / {np.percentile(fanouts, 99):.0f}")
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "data", nargs="+", help=f"a .npy file, or one of {', '.join(DISTRIBUTIONS)}"
    )
    parser.add_argument("--descriptors", type=int, default=12_500_000)
    parser.add_argument("--ranges", type=int, default=50)
    parser.add_argument("-k", type=int, default=20)
    parser.add_argument(
        "--drift", type=float, default=0, help="share of topics that the sample lacks"
    )
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    print("| Data | Layout | Half | Once | Twice |\n|---|---|---|---|---|")
    with ProcessPoolExecutor(options.jobs) as processes:
        results = {}
        for name in options.data:
            data = load_data(name, options.descriptors, options.k, options.drift)
            for label in ("default", "fitted"):
                results[name, label] = processes.submit(measure_layout, label, data, options.ranges)
        for key, result in results.items():
            print(f"| {' | '.join([*key, *result.result()])} |", flush=True)


if __name__ == "__main__":
    main()
