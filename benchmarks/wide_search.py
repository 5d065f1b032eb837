"""Compare one range's exact search of wide vectors with faiss and Qdrant. Prints a Markdown table.

    pip install -e '.[alternatives]'
    export OPENBLAS_NUM_THREADS=1
    python -m benchmarks.wide_search VECTORS.npy [faiss qdrant] [--rows 250000] [--no-sample]

VECTORS.npy has real embeddings in random order. Its first rows are stored; its last ones are the
queries, and those before them the sample. The table's files are in the page cache. The systems take
turns in each pass, and the CPU caches are evicted before each call. Recall is against brute force.
"""

import argparse
import asyncio
import contextlib
import math
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives import BUILDERS, K
from topicring.bench.workload import format_source
from topicring.cluster.manifest import build_manifest
from topicring.curve.interval import KEY_SPACE
from topicring.index.compilation import warm_up_kernels
from topicring.index.merge_policy import BULK_POLICY, IDLE_POLICY
from topicring.index.pending_search import MAX_PASS_SEARCHES, iterate_searches
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.stepwise import finish_steps
from topicring.model.vectors import canonicalize_vectors
from topicring.oracle.distances import compute_squared_distances
from topicring.oracle.search import find_nearest_rows
from topicring.protocol.replica_messages import HITS_DECODER
from topicring.storage.system_disk import SystemDisk

PASS_COUNT = 5
QUERIES_PER_PASS = 2 * MAX_PASS_SEARCHES
SAMPLE_ROWS = 30_000
BATCH_ROWS = 1000
EVICTION_BYTES = 96 << 20
# The radius that a range gets from the best of four equal ones is about its own fifth distance.
NEIGHBOUR_RANK = 5


class Case(NamedTuple):
    query: np.ndarray
    radius: float
    squares: list[float]  # The squared distances of the expected rows.


def load_table(manifest, vectors, store):
    """Return a table that was loaded as a replica's is, and the row of each key."""
    table, rows_by_key, cpu_time = DescriptorTable(manifest), {}, 0.0
    for start in range(0, len(vectors), BATCH_ROWS):
        rows = range(start, min(start + BATCH_ROWS, len(vectors)))
        batch = build_batch(manifest, "publisher", vectors[rows], list(map(format_source, rows)))
        rows_by_key.update((batch.get_key(index), row) for index, row in enumerate(rows))
        cpu_time -= time.process_time()
        table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
        policy = IDLE_POLICY if rows.stop == len(vectors) else BULK_POLICY
        while compaction := table.plan_compaction(policy):
            compaction.run(store)
            table.finish_compaction(compaction)
        cpu_time += time.process_time()
    content = table.capture().persist(store)
    print(f"Loading takes {1e6 * cpu_time / len(vectors):.0f} us of CPU a row, with its merges.")
    return DescriptorTable.open(manifest, content), rows_by_key


def measure_calls(find_rows, calls, vectors, eviction_buffer):
    """Return the CPU ms a query, and the recall in percent. `find_rows` answers a list of cases."""
    cpu_time = found_count = 0
    for cases in calls:
        eviction_buffer.max()
        start_time = time.process_time()
        answers = find_rows(cases)
        cpu_time += time.process_time() - start_time
        for rows, case in zip(answers, cases, strict=True):
            # Distances are compared instead of rows, so that any order of ties is right.
            squares = Counter(compute_squared_distances(vectors[rows], case.query).tolist())
            found_count += (squares & Counter(case.squares)).total()
    cases = [case for cases in calls for case in cases]
    return 1e3 * cpu_time / len(cases), 100 * found_count / sum(len(case.squares) for case in cases)


def measure_pass(table, rows_by_key, others, vectors, queries, eviction_buffer):
    """Return the result of `measure_calls` for each system."""

    def search_table(cases):
        searches = [
            table.freeze_search(case.query.tobytes(), K, case.radius, KEY_SPACE) for case in cases
        ]
        answers = map(HITS_DECODER.decode, finish_steps(iterate_searches(searches)))
        return [[rows_by_key[key] for _, key, _ in hits] for hits in answers]

    home, neighbour, systems = [], [], {}
    for query, nearest in zip(queries, find_nearest_rows([vectors], queries, K, 1), strict=True):
        squares = sorted(nearest.values())
        limit = squares[NEIGHBOUR_RANK - 1]
        home.append(Case(query, math.inf, squares))
        neighbour.append(Case(query, limit / 2, [square for square in squares if square <= limit]))
    for name, cases in ("topicring", home), ("topicring, with a radius", neighbour):
        systems[name] = search_table, cases, 1
        systems[f"{name}, {MAX_PASS_SEARCHES} a pass"] = search_table, cases, MAX_PASS_SEARCHES
    for name, find_rows, *_ in others:
        systems[name] = lambda cases, find_rows=find_rows: [find_rows(cases[0].query)], home, 1
    results = {}
    for name, (find_rows, cases, size) in systems.items():
        calls = [cases[start : start + size] for start in range(0, len(cases), size)]
        results[name] = measure_calls(find_rows, calls, vectors, eviction_buffer)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("systems", nargs="*", help=f"Any of {', '.join(BUILDERS)}.")
    parser.add_argument("--rows", type=int, default=250_000)
    parser.add_argument("--no-sample", action="store_true", help="Fit no rotation and no cells.")
    options = parser.parse_args()
    data, query_count = np.load(options.path, mmap_mode="r"), PASS_COUNT * QUERIES_PER_PASS
    if len(data) < options.rows + SAMPLE_ROWS + query_count:
        parser.error(f"path must have {options.rows + SAMPLE_ROWS + query_count} rows")
    dimensions = data.shape[1]
    vectors, sample, queries = (
        canonicalize_vectors(part, dimensions, "cosine")
        for part in (
            data[: options.rows],
            data[-query_count - SAMPLE_ROWS : -query_count],
            data[-query_count:],
        )
    )
    settings = {"dimensions": dimensions, "metric": "cosine"}
    manifest = build_manifest(settings if options.no_sample else settings | {"sample": sample})
    warm_up_kernels(manifest)
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        disk = SystemDisk(directory / "data", directory / "watermark")
        cleanup.callback(lambda: asyncio.run(disk.close()))
        table, rows_by_key = load_table(manifest, vectors, disk.files)
        print(f"Memory: {table.estimate_sizes().memory_bytes / len(vectors):.0f} bytes a row.\n")
        others = []
        for system in options.systems:
            others += cleanup.enter_context(BUILDERS[system](vectors))
        eviction_buffer = np.ones(EVICTION_BYTES // 8, np.int64)
        passes = [
            measure_pass(table, rows_by_key, others, vectors, part, eviction_buffer)
            for part in np.split(queries, PASS_COUNT)
        ]
    print(f"| {len(vectors):,} rows of {dimensions} dimensions | CPU ms a query | Recall % |")
    print("|---|--:|--:|")
    for name in passes[0]:
        times, recalls = np.array([results[name] for results in passes]).T
        spread = f"{np.median(times):.3g} ({times.min():.3g} to {times.max():.3g})"
        print(f"| {name} | {spread} | {recalls.mean():.1f} |")


if __name__ == "__main__":
    main()
