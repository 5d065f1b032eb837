import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.batches import encode_vectors
from tests.support.curve_trees import generate_cells, generate_planes
from topicring.curve.boxes import compute_region
from topicring.curve.geometry import Geometry
from topicring.curve.grid import Grid, find_cell_edge
from topicring.curve.interval import (
    KEY_SPACE,
    KEY_SPACE_END,
    KEY_SPACE_START,
    Interval,
    find_shortest_boundary,
    increment_key,
)
from topicring.curve.paths import list_leaf_paths
from topicring.curve.planes import PlaneTree
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.grid import build_grid
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.vectors import UNIT_NORM_TOLERANCE, canonicalize_vectors

BOUNDS = [(-1.0, 2.0), (0.0, 1.0), (-1.0, 1.0), (0.1, 0.7), (1e6, 1e6 + 1), (-1e-30, 1e-30)]


def generate_edge_vectors(rng, grid, count):
    """Return vectors whose coordinates are on cell edges, inside cells or outside the bounds."""
    low, high = grid.bounds
    values = [low, high, *rng.uniform(low, high, 2)]
    for level in rng.integers(1, grid.axis_bits + 1, 3).tolist():
        cell = int(rng.integers(1, 1 << level)) << (grid.axis_bits - level)
        values += find_cell_edge(cell, low, high, grid.axis_bits)
    if rng.random() < 0.5:
        values += [2 * low - high, 2 * high - low, rng.choice([-1e14, 1e14])]
    return rng.choice(np.array(values, np.float32), (count, grid.dimensions))


def split_key_space(boundaries):
    edges = sorted({KEY_SPACE_START, *boundaries, KEY_SPACE_END})
    return list(map(Interval, edges, edges[1:]))


@pytest.mark.parametrize(("has_tree", "cell_count"), [(False, 1), (True, 1), (True, 7)])
@settings(max_examples=150)
@given(st.integers(2, 32), st.sampled_from(BOUNDS), st.booleans(), st.integers(0, 2**32))
def test_bound_never_exceeds_the_index_distance(
    has_tree, cell_count, dimensions, bounds, is_cosine, seed
):
    rng, grid = np.random.default_rng(seed), Grid(dimensions, bounds)
    options = {"exchange_id": "test", "dimensions": dimensions, "bounds": bounds}
    vectors = generate_edge_vectors(rng, grid, 40)
    if has_tree and is_cosine:  # The bounds of a tree rely on unit length.
        vectors[~vectors.any(axis=1), 0] = 1
        vectors = canonicalize_vectors(vectors, dimensions, "cosine")
        # A norm within the tolerance is stored as it is.
        vectors = vectors * (1 + 0.8 * UNIT_NORM_TOLERANCE * rng.integers(-1, 2, (40, 1)))
        vectors = vectors.astype(np.float32)
    if has_tree:
        options["planes"] = generate_planes(rng, vectors, list_leaf_paths(cell_count)).tobytes()
        if cell_count > 1:
            options["cells"] = generate_cells(rng, vectors, cell_count).tobytes()
        grid = build_grid(Manifest(**options))
    # Built as l2 even for cosine, because normalisation would move the vectors off the edges.
    batch = build_batch(Manifest(**options), "p", vectors, ["s"] * 40)
    batch = batch.take(sort_unique_keys(batch.keys)[0])
    table = DescriptorTable(Manifest(**options, metric="cosine" if is_cosine else "l2"))
    table.upsert(batch)
    keys = [batch.get_key(row) for row in range(len(batch))]
    boundaries = list(map(find_shortest_boundary, keys[::5], keys[2::5]))
    isolated_key = keys[rng.integers(len(keys))]
    intervals = split_key_space([*boundaries, isolated_key, increment_key(isolated_key)])
    geometry = Geometry(grid, is_cosine, intervals)
    for query in [*generate_edge_vectors(rng, grid, 10), *batch.vectors]:
        vector = query.tobytes()
        for interval, bound in zip(intervals, geometry.compute_bounds(vector), strict=True):
            for distance, _, _ in table.search(vector, 1, np.inf, interval):
                assert bound <= distance


@pytest.mark.parametrize("dimensions", range(2, 33))
def test_bound_equals_the_index_distance_to_the_nearest_corner(dimensions):
    rng = np.random.default_rng(dimensions)
    manifest = Manifest(exchange_id="test", dimensions=dimensions)
    grid = Grid(dimensions, manifest.bounds)
    for query, point in rng.uniform(-1.5, 2.5, (10, 2, dimensions)).astype(np.float32):
        index = encode_vectors(grid, point[None]).tobytes()
        cell = Interval(index + bytes(16), increment_key(index + b"\xff" * 16))
        lows, highs = compute_region(grid, cell).boxes.squeeze(axis=2)
        table = DescriptorTable(manifest)
        table.upsert(build_batch(manifest, "p", [np.clip(query, lows, highs)], ["s"]))
        [(distance, _, _)] = table.search(query.tobytes(), 1, np.inf, cell)
        assert Geometry(grid, False, [KEY_SPACE]).compute_bound(query.tobytes(), cell) == distance


@pytest.mark.parametrize(("dimensions", "levels"), [(2, 4), (3, 3), (5, 2), (9, 1)])
def test_boxes_contain_exactly_the_cells_of_the_interval(dimensions, levels):
    rng, grid = np.random.default_rng(0), Grid(dimensions, (0.0, float(1 << levels)))
    cells = np.array(list(itertools.product(range(1 << levels), repeat=dimensions)), np.float32)
    keys = [index.tobytes() + bytes(16) for index in encode_vectors(grid, cells)]
    for _ in range(30):
        prefixes = sorted(rng.choice(len(cells), 2, replace=False).tolist())
        interval = Interval(*((x << (384 - dimensions * levels)).to_bytes(48) for x in prefixes))
        lows, highs = compute_region(grid, interval).boxes
        is_inside = ((lows <= cells[:, :, None]) & (cells[:, :, None] <= highs)).all(axis=1)
        assert is_inside.sum(axis=1).tolist() == [int(key in interval) for key in keys]


def test_key_space_is_one_infinite_box():
    boxes = compute_region(Grid(2, (0.0, 1.0)), KEY_SPACE).boxes
    assert boxes.tolist() == [[[-np.inf]] * 2, [[np.inf]] * 2]


@pytest.mark.parametrize("has_tree", [False, True])
def test_cached_regions_give_the_same_bounds(has_tree):
    rng = np.random.default_rng(0)
    tree = PlaneTree(generate_planes(rng, rng.random((40, 16)))) if has_tree else None
    grid = Grid(16, (0.0, 1.0), tree)
    boundaries = [rng.bytes(48) for _ in range(6)]
    previous = Geometry(grid, False, split_key_space(boundaries[:-1]))
    intervals, vector = split_key_space(boundaries[1:]), rng.random(16, np.float32).tobytes()
    expected = Geometry(grid, False, intervals).compute_bounds(vector)
    actual = Geometry(grid, False, intervals, previous).compute_bounds(vector)
    assert np.array_equal(actual, expected)


def test_vector_of_wrong_length_is_rejected():
    with pytest.raises(ValueError, match="must be 8 bytes, got 12"):
        Geometry(Grid(2, (0.0, 1.0)), False, [KEY_SPACE]).compute_bounds(bytes(12))


@pytest.mark.parametrize("interval_count", [1, 2, 3, 50, 700])
def test_intervals_are_ranked_by_bound_and_then_by_key(interval_count):
    rng = np.random.default_rng(0)
    starts = rng.choice(np.arange(1, 1024), interval_count - 1, replace=False).tolist()
    intervals = split_key_space((64 * start).to_bytes(2) + KEY_SPACE_START[2:] for start in starts)
    geometry = Geometry(Grid(4, (0.0, 1.0)), False, intervals)
    for vector in rng.choice(np.float32([0.25, 0.5, 0.6]), (20, 4)):  # Many bounds are equal.
        bounds, order = geometry.rank_intervals(vector.tobytes())
        assert list(order) == np.argsort(bounds, kind="stable").tolist()
