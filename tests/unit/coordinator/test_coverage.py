import itertools
import math
import random

import numpy as np
import pytest

from topicring.coordinator.coverage import Coverage, build_partition
from topicring.curve.cells import encode_cells
from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, Interval
from topicring.curve.paths import list_leaf_paths
from topicring.curve.tiles import Tiles
from topicring.model.manifest import Manifest

MANIFEST = Manifest(exchange_id="test", dimensions=2)
CELL_COUNT = 32
EDGES = [bytes([8 * cell]).ljust(KEY_BYTES, b"\0") for cell in range(CELL_COUNT)] + [KEY_SPACE_END]


def build_intervals(cuts):
    return [Interval(EDGES[start], EDGES[end]) for start, end in itertools.pairwise(cuts)]


@pytest.mark.parametrize("seed", range(20))
def test_uncovered_intervals_match_a_cell_by_cell_model(seed):
    """Answers are intervals of the current partition at first, and later also of another one."""
    rng = random.Random(seed)
    vector = np.float32([rng.random(), rng.random()]).tobytes()
    cells = build_intervals(range(CELL_COUNT + 1))
    bounds = dict(zip(cells, build_partition(MANIFEST, cells).compute_bounds(vector), strict=True))
    ranges, other_ranges = (
        build_intervals([0, *sorted(rng.sample(range(1, CELL_COUNT), 9)), CELL_COUNT])
        for _ in range(2)
    )
    partition, coverage = build_partition(MANIFEST, ranges), Coverage(vector)
    for answer in rng.sample(ranges, 3) + rng.sample(other_ranges, 3):
        coverage.answers.append(answer)
        cells = [cell for cell in cells if not answer.covers(cell)]
        radius = rng.choice([*bounds.values(), math.inf])
        uncovered = coverage.find_uncovered(partition, radius)
        parts = [[cell for cell in bounds if part.covers(cell)] for part in uncovered]
        needed_cells = {cell for cell in cells if bounds[cell] <= radius}
        assert needed_cells <= set(itertools.chain(*parts)) <= set(cells)
        assert all(min(map(bounds.get, part)) <= radius for part in parts)
        owners = [owner for part in uncovered for owner in ranges if owner.covers(part)]
        owner_bounds = [partition.compute_bound(vector, owner) for owner in owners]
        assert owner_bounds == sorted(owner_bounds)
        assert coverage.find_uncovered(partition, radius, 2) == uncovered[:2]


def test_bounds_are_tightened_as_far_as_each_radius_needs():
    rng = np.random.default_rng(0)
    vectors = rng.normal(size=(40, 8)).astype(np.float32)
    cells = encode_cells(vectors, -np.square(vectors).sum(axis=1) / 2)
    edges = Tiles(list_leaf_paths(40)).compute_boundaries(40)
    manifest = Manifest(exchange_id="test", dimensions=8, cells=cells)
    partition = build_partition(manifest, list(map(Interval, edges, edges[1:])))
    for vector in map(bytes, rng.normal(size=(20, 8)).astype(np.float32)):
        bounds, order = partition.rank_intervals(vector)
        ranked = [partition.intervals[index] for index in order]
        radii = {count: (bounds[order[count - 1]] + bounds[order[count]]) / 2 for count in (5, 20)}
        coverage = Coverage(vector)
        assert coverage.find_uncovered(partition, math.inf, limit=1) == ranked[:1]
        for count in (5, 20, 5):
            assert coverage.find_uncovered(partition, radii[count]) == ranked[:count]
        assert Coverage(vector).find_uncovered(partition, math.inf, max_ranges=9) == ranked[:9]
        nearest = Coverage(vector).find_nearest(partition, radii[5], radii[20])
        assert nearest == (ranked[:5], bounds[order[5]])
