"""Measure the CPU time per top-20 query of single-machine alternatives, on the benchmark's data.

    pip install -e '.[alternatives]'
    export OPENBLAS_NUM_THREADS=1  # The brute force has its own threads.
    python benchmarks/alternatives.py ckdtree faiss qdrant [--descriptors 12500000] [--profile blob]

Every system runs in this process and gets one query per call. Each pass has fresh queries, and
every answer is compared with brute force. Prints a Markdown table with one value for each pass.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple

import numpy as np

from topicring.bench.workload import PROFILES, generate_vectors
from topicring.oracle.distances import compute_squared_distances
from topicring.oracle.search import find_nearest_rows

K = 20
PASS_COUNT = 3
QUERIES_PER_PASS = 2000
SCAN_QUERIES_PER_PASS = 50
UPSERT_ROWS = 10_000
# Building one HNSW graph of 50M vectors needs over 47 GiB.
MAX_SHARD_ROWS = 12_500_000
CORE_COUNT = len(os.sched_getaffinity(0))


class Searcher(NamedTuple):
    name: str
    find_rows: Callable  # Maps a query to the indices of its K nearest rows.
    query_count: int = QUERIES_PER_PASS
    thread_count: int = 1


@contextmanager
def build_ckdtree(vectors):
    from scipy.spatial import cKDTree

    # On rows in the leaf order of a first tree, each leaf of the second is contiguous in memory.
    order = cKDTree(vectors, leafsize=64, balanced_tree=False).indices
    tree = cKDTree(vectors[order], leafsize=64, balanced_tree=False)

    def find_rows(query):
        return order[tree.query(query, K)[1]]

    yield [
        Searcher("cKDTree, presorted", find_rows),
        Searcher(f"cKDTree, presorted, {CORE_COUNT} threads", find_rows, thread_count=CORE_COUNT),
    ]


@contextmanager
def build_faiss(vectors):
    import faiss

    index = faiss.IndexFlatL2(vectors.shape[1])
    index.add(vectors)

    def find_rows(query):
        faiss.omp_set_num_threads(1)  # The setting is per thread.
        return index.search(query[None], K)[1][0]

    yield [Searcher("faiss flat", find_rows, SCAN_QUERIES_PER_PASS)]


def write_qdrant_shard(has_graph, directory, vectors, first_id):
    import qdrant_edge as qdrant

    # The defaults spend CPU to lower the latency: several segments, searched in parallel.
    config = qdrant.EdgeConfig(
        qdrant.EdgeVectorParams(vectors.shape[1], qdrant.Distance.Euclid),
        optimizers=qdrant.EdgeOptimizersConfig(
            default_segment_number=1,
            max_segment_size=10**8,
            indexing_threshold=None if has_graph else 0,
        ),
        max_search_threads=1,
        wal_enabled=False,  # Affects only the load, which needs less time and disk without it.
    )
    shard_directory = tempfile.mkdtemp(dir=directory)
    shard = qdrant.EdgeShard.create(shard_directory, config)
    for start in range(0, len(vectors), UPSERT_ROWS):
        rows = enumerate(vectors[start : start + UPSERT_ROWS].tolist(), first_id + start)
        shard.update(qdrant.UpdateOperation.upsert_points([qdrant.Point(*row) for row in rows]))
    shard.close()
    return shard_directory


@contextmanager
def build_qdrant(vectors, has_graph=True):
    import qdrant_edge as qdrant

    def create_search(**parameters):
        def find_rows(query):
            nearest = qdrant.Query.Nearest(query.tolist())
            request = qdrant.QueryRequest(
                K, query=nearest, params=qdrant.SearchParams(**parameters)
            )
            hits = [(point.score, point.id) for shard in shards for point in shard.query(request)]
            return [row for _, row in sorted(hits)[:K]]

        return find_rows

    starts = range(0, len(vectors), MAX_SHARD_ROWS)
    parts = [vectors[start : start + MAX_SHARD_ROWS] for start in starts]
    with tempfile.TemporaryDirectory() as directory:
        with ProcessPoolExecutor(len(parts)) as processes:
            paths = processes.map(partial(write_qdrant_shard, has_graph, directory), parts, starts)
        shards = [qdrant.EdgeShard.load(path) for path in paths]
        for shard in shards:
            shard.optimize()
            print(f"<!-- {shard.info().indexed_vectors_count} vectors are in an HNSW graph -->")
        searchers = [
            Searcher("Qdrant Edge, exact", create_search(exact=True), SCAN_QUERIES_PER_PASS)
        ]
        if has_graph:
            searchers.append(Searcher("Qdrant Edge, HNSW", create_search()))
            searchers.append(Searcher("Qdrant Edge, HNSW, ef 512", create_search(hnsw_ef=512)))
        yield searchers
        for shard in shards:
            shard.close()


BUILDERS = {
    "ckdtree": build_ckdtree,
    "faiss": build_faiss,
    "qdrant": build_qdrant,
    "qdrant-exact": partial(build_qdrant, has_graph=False),
}


def measure_pass(searcher, vectors, queries, expected_distances):
    """Return the CPU ms per query, the queries per second and the percentage of wrong answers."""
    queries = queries[: searcher.query_count]
    with ThreadPoolExecutor(searcher.thread_count) as threads:
        cpu_start, wall_start = time.process_time(), time.perf_counter()
        parts = threads.map(
            lambda part: [searcher.find_rows(query) for query in part],
            np.array_split(queries, searcher.thread_count),
        )
        answers = [rows for part in parts for rows in part]
        cpu_time, wall_time = time.process_time() - cpu_start, time.perf_counter() - wall_start
    # Distances are compared instead of rows, so that any order of ties is right.
    wrong_count = sum(
        sorted(compute_squared_distances(vectors[rows], query)) != expected
        for rows, query, expected in zip(answers, queries, expected_distances, strict=False)
    )
    return 1e3 * cpu_time / len(queries), len(queries) / wall_time, 100 * wrong_count / len(queries)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", choices=BUILDERS)
    parser.add_argument("--descriptors", type=int, default=12_500_000)
    parser.add_argument("--profile", choices=PROFILES, default="topics")
    options = parser.parse_args()
    # The vectors of `sphere` have unit length, so the Euclidean order is also the cosine order.
    vectors = generate_vectors(options.profile, options.descriptors, seed=0)
    passes = []
    for seed in range(1, PASS_COUNT + 1):
        queries = generate_vectors(options.profile, QUERIES_PER_PASS, seed)
        nearest = find_nearest_rows([vectors], queries, K, CORE_COUNT)
        passes.append((queries, [sorted(rows.values()) for rows in nearest]))
    print(f"| {len(vectors):,} {options.profile} | Build s | CPU ms | Queries/s | Wrong % |")
    print("|---" * 5 + "|")
    for system in options.systems:
        build_start = time.perf_counter()
        with BUILDERS[system](vectors) as searchers:
            build_time = time.perf_counter() - build_start
            for searcher in searchers:
                runs = [measure_pass(searcher, vectors, *arguments) for arguments in passes]
                columns = zip(*runs, strict=True)
                cells = [", ".join(f"{x:.4g}" for x in column) for column in columns]
                print(f"| {searcher.name} | {build_time:.0f} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
