"""Time one replica's table: cache-cold searches, writes and memory.

    python -m benchmarks.search_kernel search [--profile blob] [--range-rows 500000] [--k 200]
    python -m benchmarks.search_kernel operations

The data set is cut into equal ranges in Hilbert order. A query makes a *home* search, without a
radius, in its own range, and a *neighbour* search with the resulting radius in every other range
that geometry cannot prune. A *far* search has a query from a wide normal distribution. A sample of
the answers is checked against brute force. With scipy, each range is also a presorted cKDTree.
"""

import importlib.util
import math
import time
from pathlib import Path

import click
import numpy as np
import psutil

from tests.support.batches import encode_vectors
from topicring.bench.workload import (
    DIMENSIONS,
    PROFILES,
    format_source,
    generate_vectors,
    get_bounds,
    get_metric,
)
from topicring.curve.geometry import Geometry
from topicring.curve.grid import Grid
from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.index.compilation import warm_up_kernels
from topicring.index.merge_policy import BULK_POLICY, IDLE_POLICY
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.vectors import canonicalize_vectors

RANGE_COUNT = 100
TIMED_RANGES = range(2, RANGE_COUNT, 5)
QUERY_COUNT = 3000
SEARCH_COUNT = 400
CHECKED_SEARCH_COUNT = 20
EVICTION_BYTES = 96 << 20


def create_manifest(profile):
    return Manifest(exchange_id="bench", metric=get_metric(profile), bounds=get_bounds(profile))


def build_sorted_batch(manifest, vectors, first_index=0):
    sources = [format_source(first_index + index) for index in range(len(vectors))]
    batch = build_batch(manifest, "publisher", vectors, sources)
    return batch.take(sort_unique_keys(batch.keys)[0])


def build_table(manifest, vectors):
    table = DescriptorTable(manifest)
    table.upsert(build_sorted_batch(manifest, vectors))
    return table


def build_ckdtree(vectors):
    from scipy.spatial import cKDTree

    order = cKDTree(vectors, leafsize=64, balanced_tree=False).indices
    return cKDTree(vectors[order], leafsize=64, balanced_tree=False)


def compact_table(table, is_idle):
    while compaction := table.plan_compaction(IDLE_POLICY if is_idle else BULK_POLICY):
        compaction.run()
        table.finish_compaction(compaction)


def time_call(function, *arguments):
    """Return the duration of a call in microseconds."""
    start = time.perf_counter()
    function(*arguments)
    return 1e6 * (time.perf_counter() - start)


def format_durations(durations):
    median, p99 = np.percentile(durations, [50, 99])
    return f"mean {np.mean(durations):6.1f}  p50 {median:6.1f}  p99 {p99:6.1f} us"


def generate_workload(profile, range_rows, k):
    """Return the timed ranges' vectors, the queries, and each (query, range)'s radius or NaN."""
    manifest = create_manifest(profile)
    grid = Grid(DIMENSIONS, manifest.bounds)
    vectors = generate_vectors(profile, RANGE_COUNT * range_rows, seed=1)
    indices = encode_vectors(grid, vectors).view("S32").ravel()
    ranges = indices.argsort().reshape(RANGE_COUNT, range_rows)
    cuts = indices[ranges[1:, 0]]
    boundaries = [KEY_SPACE.start, *(cut.ljust(KEY_BYTES, b"\0") for cut in cuts), KEY_SPACE.end]
    intervals = list(map(Interval, boundaries, boundaries[1:]))
    geometry = Geometry(grid, manifest.metric == "cosine", intervals)

    queries = generate_vectors(profile, QUERY_COUNT, seed=2)
    queries = canonicalize_vectors(queries, DIMENSIONS, manifest.metric)
    homes = cuts.searchsorted(encode_vectors(grid, queries).view("S32").ravel(), "right")
    radii = np.full((QUERY_COUNT, RANGE_COUNT), np.nan)
    for home, rows in enumerate(ranges):
        table = build_table(manifest, vectors[rows])
        for query in np.flatnonzero(homes == home):
            vector = queries[query].tobytes()
            radius = table.search(vector, k, math.inf, KEY_SPACE)[-1][0]
            radii[query, geometry.compute_bounds(vector) <= radius] = radius
            radii[query, home] = math.inf
    return vectors[ranges[TIMED_RANGES]], queries, radii[:, TIMED_RANGES]


def load_workload(profile, range_rows, k, cache_directory):
    if cache_directory is None:
        return generate_workload(profile, range_rows, k)
    path = cache_directory / f"{profile}-{range_rows}-{k}.npz"
    if not path.exists():
        np.savez(path, *generate_workload(profile, range_rows, k))
    return tuple(np.load(path).values())


def check_search(table, vectors, metric, query, k, radius):
    squares = ((vectors - query.astype(np.float64)) ** 2).cumsum(axis=1)[:, -1]
    distances = np.sort(squares / 2 if metric == "cosine" else np.sqrt(squares))[:k]
    hits = table.search(query.tobytes(), k, radius, KEY_SPACE)
    if [hit[0] for hit in hits] != distances[distances <= radius].tolist():
        raise click.ClickException(f"wrong answer for vector={query.tolist()}, radius={radius}")


@click.group(help=__doc__)
def main():
    warm_up_kernels(create_manifest("topics"))


@main.command("search")
@click.option("--profile", "profiles", type=click.Choice(PROFILES), multiple=True, default=PROFILES)
@click.option("--range-rows", default=125_000, show_default=True)
@click.option("--k", default=20, show_default=True)
@click.option("--cache-directory", type=click.Path(exists=True, path_type=Path))
def time_searches(profiles, range_rows, k, cache_directory):
    """Time searches with the table evicted from every cache, and the code cached."""
    eviction_buffer = np.ones(EVICTION_BYTES // 8, np.int64)
    for profile in profiles:
        manifest = create_manifest(profile)
        ranges, queries, radii = load_workload(profile, range_rows, k, cache_directory)
        tables = [build_table(manifest, vectors) for vectors in ranges]
        trees = list(map(build_ckdtree, ranges)) if importlib.util.find_spec("scipy") else []
        small_table, rng = build_table(manifest, ranges[0][:1000]), np.random.default_rng(0)
        far_queries = canonicalize_vectors(
            rng.normal(size=queries.shape), DIMENSIONS, manifest.metric
        )
        for kind, vectors, is_searched in (
            ("home", queries, np.isinf(radii)),
            ("neighbour", queries, np.isfinite(radii)),
            ("far", far_queries, np.isinf(radii)),
        ):
            searches = rng.permutation(np.argwhere(is_searched))
            durations, tree_durations = [], []
            for query, index in searches[:SEARCH_COUNT]:
                vector, radius = vectors[query].tobytes(), float(radii[query, index])
                eviction_buffer.max()
                small_table.search(vector, k, math.inf, KEY_SPACE)
                durations.append(time_call(tables[index].search, vector, k, radius, KEY_SPACE))
                if trees:
                    limit = math.sqrt(2 * radius) if manifest.metric == "cosine" else radius
                    trees[index - 1].query(vectors[query], k, distance_upper_bound=0)
                    tree_durations.append(
                        time_call(trees[index].query, vectors[query], k, 0, 2, limit)
                    )
            for query, index in searches[:CHECKED_SEARCH_COUNT]:
                radius = radii[query, index]
                check_search(
                    tables[index], ranges[index], manifest.metric, vectors[query], k, radius
                )
            tree_time = f"; cKDTree mean {np.mean(tree_durations):7.1f} us" if trees else ""
            click.echo(f"{profile:9} {kind:9} {format_durations(durations)}{tree_time}")
    bandwidth = EVICTION_BYTES / min(time_call(eviction_buffer.max) for _ in range(5)) / 1e3
    click.echo(f"sequential read: {bandwidth:.0f} GB/s")


@main.command("operations")
@click.option("--range-rows", default=125_000, show_default=True)
def time_operations(range_rows):
    """Time writes and the other reads with warm caches, and measure memory."""
    manifest = create_manifest("topics")
    vectors = generate_vectors("topics", range_rows, seed=1)
    sources = [format_source(index) for index in range(10_000)]
    duration = time_call(build_batch, manifest, "publisher", vectors[:10_000], sources)
    click.echo(f"build_batch: {duration / 10_000:.2f} us a row")
    tables = [time_bulk_load(manifest, vectors, batch_rows) for batch_rows in (100, 1000, 5000)]
    table = tables.pop()
    resident_bytes = psutil.Process().memory_info().rss
    tables.pop()
    freed_bytes = resident_bytes - psutil.Process().memory_info().rss
    click.echo(f"resident memory: {freed_bytes / range_rows:.0f} bytes a row")

    segments = list(table.capture().export_batches())
    for name, *call in (
        ("compute_checksum", table.compute_checksum, KEY_SPACE),
        ("count_outside_bounds", table.count_outside_bounds, KEY_SPACE),
        ("get_key_at_rank", table.get_key_at_rank, KEY_SPACE, range_rows // 2),
        ("scan of 10,000 rows", table.scan, KEY_SPACE, 10_000),
        ("scan for one source", table.scan, KEY_SPACE, 10, None, format_source(7)),
        ("capture", table.capture),
        ("export of a capture", list, table.capture().export_batches()),
        ("from_batches", DescriptorTable.from_batches, manifest, segments),
    ):
        click.echo(f"{name}: {time_call(*call) / 1e3:.2f} ms")
    time_single_writes(manifest, table)


def time_bulk_load(manifest, vectors, batch_rows):
    table = DescriptorTable(manifest)
    upserts, compactions = [], []
    for start in range(0, len(vectors), batch_rows):
        batch = build_sorted_batch(manifest, vectors[start : start + batch_rows], start)
        upserts.append(time_call(table.upsert, batch))
        compactions.append(time_call(compact_table, table, False))
    compactions.append(time_call(compact_table, table, True))
    click.echo(
        f"upsert of {batch_rows:4} rows: {format_durations(upserts)}; "
        f"{sum(upserts + compactions) / len(vectors):.2f} us a row with compaction"
    )
    return table


def time_single_writes(manifest, table):
    batches = [build_sorted_batch(manifest, [row]) for row in generate_vectors("topics", 5000, 3)]
    upserts = []
    for batch in batches:
        upserts.append(time_call(table.upsert, batch))
        compact_table(table, is_idle=False)
    deletions = [time_call(table.delete, batch.key_data, "publisher") for batch in batches]
    click.echo(f"upsert of 1 row: {format_durations(upserts)}")
    click.echo(f"delete of 1 row: {format_durations(deletions)}")


if __name__ == "__main__":
    main()
