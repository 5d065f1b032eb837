"""Count the peers that an exact top-k query contacts, without running any. Prints a table.

    python -m benchmarks.fanout topics seams [--descriptors 50000000 --peers 4000]

Keys, geometry and the search plan are the production code. The ranges are those that the real
balancing policy leaves on the ring model after a bulk load; each seed gives another ring, and
another sample for the fitted grid. Every answer is compared with brute force. The predicted
columns are those of one coordinator that starts without samples.
"""

import argparse
import math
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace
from unittest import mock

import numpy as np

from benchmarks.distributions import DISTRIBUTIONS
from tests.support.balancing import model_workload
from tests.support.balancing.ring_model import RingModel
from tests.support.batches import encode_vectors
from topicring.cluster.manifest import build_manifest
from topicring.coordinator.coverage import build_partition
from topicring.coordinator.prediction import RadiusPredictor
from topicring.coordinator.search import SearchPlan, SpeculativeSearchPlan
from topicring.curve.interval import DIGEST_BYTES, KEY_BYTES
from topicring.index.landmarks import (
    LANDMARK_K,
    choose_landmarks,
    compute_radius_factor,
    encode_landmarks,
    estimate_radius,
)
from topicring.model.grid import build_grid
from topicring.model.manifest import MAX_SAMPLE_ROWS
from topicring.model.query import ClientQuery
from topicring.oracle.search import find_nearest_rows
from topicring.replica.reads.landmarks import (
    CALIBRATION_ROW_COUNT,
    SAMPLE_ROWS_PER_LANDMARK,
    compute_landmark_count,
)

MODEL_KEYS_PER_PEER = 200
LOAD_RATE = 250_000  # Rows per second.
DATA_SEED, QUERY_SEED, FIRST_SAMPLE_SEED = range(3)


def compute_keys(manifest, vectors):
    """Random bytes stand in for the digests."""
    digests = np.random.default_rng(0).integers(0, 256, (len(vectors), DIGEST_BYTES), np.uint8)
    return np.hstack([encode_vectors(build_grid(manifest), vectors), digests])


def build_ring(options, name, sample_row_count, seed):
    """Return the manifest and the settled ranges of a new exchange."""
    generate_vectors, metric, bounds = DISTRIBUTIONS[name]
    settings = {"metric": metric, "bounds": options.bounds or bounds}
    if sample_row_count:
        sample = generate_vectors(sample_row_count, FIRST_SAMPLE_SEED + seed)
        settings["sample"] = sample[:, ::-1] if options.drift else sample
    manifest = build_manifest(settings, options.expected_peers or options.peers)
    vectors = generate_vectors(MODEL_KEYS_PER_PEER * options.peers, DATA_SEED)
    keys = sorted(map(bytes, compute_keys(manifest, vectors)))
    with mock.patch.object(model_workload, "sample_keys", return_value=(keys, np.zeros(len(keys)))):
        model = RingModel(model_workload.ModelWorkload(seed=seed), seed, manifest=manifest)
    model.add_peers(options.peers - len(model.get_peer_names()))
    model.run_until_stable()
    model.run_for(model.workload.start_load(model.now, options.descriptors, LOAD_RATE))
    model.run_until_stable()
    return manifest, sorted(group.interval for group in model.ranges)


def find_owners(manifest, ranges, vectors, threads):
    """Return the index of the range of each vector."""
    starts = np.array([interval.start for interval in ranges[1:]], f"S{KEY_BYTES}")

    def find_chunk_owners(chunk):
        keys = compute_keys(manifest, chunk).view(starts.dtype).ravel()
        return starts.searchsorted(keys, "right").astype(np.uint16)

    return np.concatenate(list(threads.map(find_chunk_owners, np.array_split(vectors, 256))))


def search_ranges(range_indices, vectors, owners, queries, k, threads):
    """Return for each query the nearest rows of its range in `range_indices`."""
    answers = [None] * len(queries)

    def search_range(range_index):
        rows = np.flatnonzero(owners == range_index)
        indices = np.flatnonzero(range_indices == range_index)
        found = find_nearest_rows([vectors[rows]], queries[indices], k, thread_count=1)
        for index, squares in zip(indices, found, strict=True):
            answers[index] = {rows[row]: square for row, square in squares.items()}

    list(threads.map(search_range, np.unique(range_indices)))
    return answers


def build_landmarks(range_count, vectors, owners, range_index):
    """Like a replica, but with the radii found by brute force."""
    rows, count = vectors[owners == range_index], compute_landmark_count(range_count)
    points = choose_landmarks(rows[: SAMPLE_ROWS_PER_LANDMARK * count], count)
    found = find_nearest_rows([rows], points, LANDMARK_K, thread_count=1)
    data = encode_landmarks(
        points, [max(distances.values()) ** 0.5 for distances in found], is_cosine=False
    )
    queries = rows[-CALIBRATION_ROW_COUNT:]
    found = find_nearest_rows([rows], queries, LANDMARK_K + 1, thread_count=1)
    radii = [max(distances.values()) ** 0.5 for distances in found]
    return data, compute_radius_factor(queries, radii, data, is_cosine=False)


def group_hits(manifest, partition, squares, owners):
    """Return the ascending hits of each range, among the rows of `squares`."""
    get_distance = math.sqrt if manifest.metric == "l2" else lambda square: square / 2
    hits = {}
    for hit in sorted((get_distance(square), row, b"") for row, square in squares.items()):
        hits.setdefault(partition.intervals[owners[hit[1]]], []).append(hit)
    return hits


def run_plan(plan, hits, expected_rows):
    """Return the number of ranges that `plan` asks, and its number of rounds."""
    record = SimpleNamespace(generation=0, configuration_index=0)
    asked, round_count = set(), 0
    while needed := plan.find_needed():
        batch = plan.select_batch(needed, is_round_over=True)
        radii = [plan.build_request(interval, record, 1.0).radius for interval in batch]
        for interval, radius in zip(batch, radii, strict=True):
            found = [hit for hit in hits.get(interval, ()) if hit[0] <= radius]
            plan.accept_reply(interval, SimpleNamespace(interval=interval, hits=found, records=()))
        asked.update(batch)
        round_count += 1
    if {row for _, row, _ in plan.hits} != expected_rows:
        raise RuntimeError(f"{type(plan).__name__} returned other rows than brute force")
    return len(asked), round_count


def measure_ring(manifest, ranges, vectors, queries, nearest, threads):
    partition = build_partition(manifest, ranges)
    owners = find_owners(manifest, ranges, vectors, threads)
    partition.compute_bounds(queries[0].tobytes())  # Loads the kernels.
    start = time.process_time()
    bounds = [partition.compute_bounds(query.tobytes()) for query in queries]
    bound_time = (time.process_time() - start) / len(queries)
    k, homes = len(nearest[0]), np.argmin(bounds, axis=1)
    home_answers = search_ranges(homes, vectors, owners, queries, k, threads)
    context, predictor = SimpleNamespace(get_partition=lambda: partition), RadiusPredictor()
    build_range_landmarks = partial(build_landmarks, len(ranges), vectors, owners)
    landmarks = list(threads.map(build_range_landmarks, range(len(ranges))))
    results, final_radii = [], []
    for query, home, home_answer, expected in zip(
        queries, homes, home_answers, nearest, strict=True
    ):
        hits = group_hits(manifest, partition, home_answer | expected, owners)
        plan = SearchPlan(context, ClientQuery(query.tobytes(), k))
        result = run_plan(plan, hits, expected.keys())
        (data, factor), is_cosine = landmarks[home], manifest.metric == "cosine"
        estimate = factor ** (1 + is_cosine) * estimate_radius(query.tobytes(), data, is_cosine)
        predicted_radius = predictor.predict_radius(k, estimate)
        plan = SpeculativeSearchPlan(context, plan.query)
        plan.set_prediction(predicted_radius)
        predicted_result = run_plan(plan, hits, expected.keys())
        predictor.record_radius(k, predicted_radius, plan.radius)
        results.append(result + predicted_result)
        final_radii.append([plan.radius])
    counts, rounds, predicted_counts, predicted_rounds = np.transpose(results)
    return {
        "Mean": np.mean(counts),
        "p99": round(np.percentile(counts, 99)),
        "Second rounds %": 100 * np.mean(rounds > 1),
        "Predicted: mean": np.mean(predicted_counts),
        "Predicted: second rounds %": 100 * np.mean(predicted_rounds > 1),
        "Mean within the final radius": (bounds <= np.array(final_radii)).sum(axis=1).mean(),
        "Mean with results": np.mean([len(set(owners[list(rows)])) for rows in nearest]),
        "Largest / mean range": np.bincount(owners).max() * len(ranges) / len(vectors),
        "Bounds µs": 1e6 * bound_time,
    }


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("distributions", nargs="+", choices=DISTRIBUTIONS)
    parser.add_argument("--descriptors", type=int, default=12_500_000)
    parser.add_argument("--peers", type=int, default=1000)
    parser.add_argument("--expected-peers", type=int, help="of the fit; default: --peers")
    parser.add_argument("--queries", type=int, default=4000)
    parser.add_argument("-k", type=int, default=20)
    parser.add_argument("--bounds", type=float, nargs=2, help="default: the distribution's")
    parser.add_argument(
        "--sample-rows", type=int, nargs="+", default=[0, MAX_SAMPLE_ROWS], help="0 fits nothing"
    )
    parser.add_argument("--drift", action="store_true", help="fit to a sample with reversed axes")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    return parser.parse_args()


def measure_distribution(options, name, processes, threads):
    """Yield the label of each grid, and its figures for each seed."""
    rings = {
        row_count: processes.map(
            partial(build_ring, options, name, row_count), range(options.seeds)
        )
        for row_count in options.sample_rows
    }
    vectors = DISTRIBUTIONS[name].generate_vectors(options.descriptors, DATA_SEED)
    queries = DISTRIBUTIONS[name].generate_vectors(options.queries, QUERY_SEED)
    nearest = find_nearest_rows([vectors], queries, options.k, options.jobs)
    for row_count, measured_ring in rings.items():
        runs = [measure_ring(*ring, vectors, queries, nearest, threads) for ring in measured_ring]
        yield f"{name}, fitted to {row_count:,}" if row_count else name, runs


def main():
    options = parse_options()
    with (
        ProcessPoolExecutor(options.jobs) as processes,
        ThreadPoolExecutor(options.jobs) as threads,
    ):
        rows = (
            row
            for name in options.distributions
            for row in measure_distribution(options, name, processes, threads)
        )
        for index, (label, runs) in enumerate(rows):
            if index == 0:
                print(f"| One value for each seed | {' | '.join(runs[0])} |")
                print("|---" * (1 + len(runs[0])) + "|")
            cells = [", ".join(f"{run[column]:.3g}" for run in runs) for column in runs[0]]
            print(f"| {label} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
