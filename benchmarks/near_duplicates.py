"""Time a top-20 search among 500,000 near-duplicates, and among as many rows of `topics`.

Usage: python benchmarks/near_duplicates.py
"""

import math
import time

import numpy as np

from topicring.bench.workload import generate_vectors
from topicring.curve.interval import KEY_SPACE
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest

MANIFEST = Manifest(exchange_id="benchmark", bounds=(0, 1))
ROW_COUNT = 500_000
CLUSTER_WIDTH = 2e-7


def build_table(vectors):
    batch = build_batch(MANIFEST, "publisher", vectors, list(map(str, range(len(vectors)))))
    encoded = batch.take(sort_unique_keys(batch.keys)[0]).encode()
    return DescriptorTable.from_batches(MANIFEST, [encoded])


def measure_searches(label, table, queries):
    start_time = time.process_time()
    for query in queries.astype(np.float32):
        table.search(query.tobytes(), 20, math.inf, KEY_SPACE)
    print(f"{label}: {1000 * (time.process_time() - start_time) / len(queries):.3f} ms")


def main():
    rng = np.random.default_rng(0)
    center = rng.random(16)
    table = build_table(rng.normal(center, CLUSTER_WIDTH, (ROW_COUNT, 16)))
    for spread in (CLUSTER_WIDTH, 0.1):
        measure_searches(f"queries {spread:g} away", table, rng.normal(center, spread, (100, 16)))
    table = build_table(generate_vectors("topics", ROW_COUNT, seed=1))
    measure_searches("topics", table, generate_vectors("topics", 10_000, seed=2))


if __name__ == "__main__":
    main()
