"""Measure the share of the top 20 that `max_ranges` finds among wide vectors. Prints a table.

    python -m benchmarks.range_ranking vectors.npy [--queries queries.npy] [--ranges 200]

The files hold unit vectors, and the rows of the first must be in random order. Its first 1,000 are
held out as queries. The ranges are equal, with the balancer's choice of boundaries.
"""

import argparse
from bisect import bisect_right

import numpy as np

from benchmarks.fanout import compute_keys
from topicring.cluster.manifest import build_manifest
from topicring.coordinator.coverage import build_partition
from topicring.curve.fitting.fanout import find_equal_boundaries
from topicring.curve.interval import Interval
from topicring.model.grid import build_grid
from topicring.model.manifest import MAX_SAMPLE_ROWS
from topicring.oracle.search import find_nearest_rows

K = 20
HELD_OUT_COUNT = 1000
BUDGETS = (1, 2, 4, 8, 16, 32)


def find_ranks(manifest, edges, queries, neighbours):
    """Return, for each of a query's `neighbours`, the rank of its range."""
    partition, ranks = build_partition(manifest, list(map(Interval, edges, edges[1:]))), []
    for query, vectors in zip(queries, neighbours, strict=True):
        order = list(partition.rank_intervals(query.tobytes())[1])
        keys = map(bytes, compute_keys(manifest, vectors))
        ranks.append([order.index(bisect_right(edges, key) - 1) for key in keys])
    return np.array(ranks)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("vectors")
    parser.add_argument("--queries", help="further queries, such as embedded questions")
    parser.add_argument("--ranges", type=int, default=200)
    options = parser.parse_args()
    held_out, rows = np.split(np.load(options.vectors, mmap_mode="r"), [HELD_OUT_COUNT])
    query_sets = {"Held-out rows": np.array(held_out)}
    if options.queries:
        query_sets["Other queries"] = np.float32(np.load(options.queries))
    layouts = {}
    for label, sample in (("No sample", None), ("Fitted", rows[-MAX_SAMPLE_ROWS:])):
        manifest = build_manifest(
            {"dimensions": rows.shape[1], "metric": "cosine", "sample": sample}
        )
        edges = find_equal_boundaries(build_grid(manifest), rows[:MAX_SAMPLE_ROWS], options.ranges)
        layouts[label] = manifest, edges
    print(
        f"| Queries | Layout | {' | '.join(map(str, BUDGETS))} |\n|---|---|{'--:|' * len(BUDGETS)}"
    )
    for name, queries in query_sets.items():
        chunks = np.array_split(rows, -(-len(rows) // MAX_SAMPLE_ROWS))
        neighbours = [rows[list(hits)] for hits in find_nearest_rows(chunks, queries, K, 2)]
        for label, layout in layouts.items():
            ranks = find_ranks(*layout, queries, neighbours)
            shares = (f"{(ranks < budget).mean():.1%}" for budget in BUDGETS)
            print(f"| {' | '.join([name, label, *shares])} |", flush=True)


if __name__ == "__main__":
    main()
