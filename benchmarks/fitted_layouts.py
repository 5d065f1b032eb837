"""Compare the fitted grid with its runner-up, balanced k-means cells. Prints a table.

    python -m benchmarks.fitted_layouts topics embedding vectors.npy [--ranges 50]

Each layout is fitted for --ranges. The real balancer then grows and loads rings of half, once and
twice that size on the ring model. A figure is the mean / p99 of the ranges within the true top-20
radius. A .npy file has 16 columns; its rows must be distinct and in random order.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from unittest import mock

import numba
import numpy as np
from msgspec.structs import replace

from benchmarks.distributions import DISTRIBUTIONS
from benchmarks.fanout import compute_keys
from tests.support.balancing import model_workload
from tests.support.balancing.ring_model import RingModel
from topicring.cluster.manifest import build_manifest
from topicring.coordinator.coverage import build_partition
from topicring.curve.geometry import Geometry
from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, Interval, decode_boundary
from topicring.curve.paths import get_depth
from topicring.model.grid import build_grid
from topicring.model.manifest import MAX_SAMPLE_ROWS, Fit
from topicring.oracle.search import find_nearest_rows

GROUP_SIZE = 6
QUERY_COUNT = 2000
MODEL_KEY_COUNT = 100_000
MODEL_ROWS_PER_RANGE = 250_000
LOAD_RATE = 250_000
MAX_CELL_RATIO = 1.13
LLOYD_STEP_COUNT = 30
PENALTY_STEP_COUNT = 10
BOUNDING_CENTER_COUNT = 32
SWEEP_COUNT = 4
KEY_BITS = 8 * KEY_BYTES


class PlaneLayout:
    """The product. Without a sample, it is the default grid."""

    def __init__(self, options, sample, range_count):
        self.manifest = build_manifest({**options, "sample": sample}, GROUP_SIZE * range_count)

    def compute_keys(self, vectors):
        return list(map(bytes, compute_keys(self.manifest, vectors)))

    def compute_bounds(self, ranges, queries):
        partition = build_partition(self.manifest, ranges)
        return np.array([partition.compute_bounds(query.tobytes()) for query in queries])


class CellLayout(PlaneLayout):
    """A power diagram. A key is the code of a cell, followed by the Hilbert index."""

    def __init__(self, options, sample, range_count):
        super().__init__(options, None, range_count)
        centers, penalties = fit_cells(sample, range_count)
        keys = super().compute_keys(np.float32(centers))
        order = sorted(range(range_count), key=keys.__getitem__)
        self._centers, self._penalties = centers[order], penalties[order]
        self._paths = list_codes(1, range_count)
        fit = Fit(
            sample_digest="",
            expected_peers=GROUP_SIZE * range_count,
            tile_paths=tuple(self._paths),
            fitted_fanout=0,
            default_fanout=0,
        )
        self.manifest = replace(self.manifest, fit=fit)

    def compute_keys(self, vectors):
        cells = (compute_scores(vectors, self._centers) + self._penalties).argmin(axis=1)
        paths = (self._paths[cell] for cell in cells)
        return [
            (((path << KEY_BITS | int.from_bytes(key)) >> get_depth(path)) % 2**KEY_BITS).to_bytes(
                KEY_BYTES
            )
            for path, key in zip(paths, super().compute_keys(vectors), strict=True)
        ]

    def compute_bounds(self, ranges, queries):
        """The bound of a range's part of a cell is the larger of the cell's and the boxes'."""
        parts = []
        for (index, interval), (cell, path) in product(enumerate(ranges), enumerate(self._paths)):
            depth = get_depth(path)
            offset = (path - (1 << depth)) << KEY_BITS
            start = max(0, (decode_boundary(interval.start) << depth) - offset)
            end = min(1 << KEY_BITS, (decode_boundary(interval.end) << depth) - offset)
            if start < end:
                end = KEY_SPACE_END if end >> KEY_BITS else end.to_bytes(KEY_BYTES)
                parts.append((index, cell, Interval(start.to_bytes(KEY_BYTES), end)))
        owners, cells, intervals = zip(*parts, strict=True)
        is_cosine = self.manifest.metric == "cosine"
        boxes = Geometry(build_grid(self.manifest), is_cosine, intervals)
        levels = np.square(self._centers).sum(axis=1) + self._penalties
        bounds = []
        for query in queries:
            squares = bound_cells(np.float64(query), self._centers, levels, is_cosine)[list(cells)]
            cell_bounds = squares / 2 if is_cosine else np.sqrt(squares)
            bounds.append(np.maximum(cell_bounds, boxes.compute_bounds(query.tobytes())))
        return np.minimum.reduceat(bounds, np.unique(owners, return_index=True)[1], axis=1)


def list_codes(path, count):
    """Return the leaves of a balanced tree, in key order."""
    if count == 1:
        return [path]
    return list_codes(2 * path, count // 2) + list_codes(2 * path + 1, count - count // 2)


def compute_scores(vectors, centers):
    """Return the squared distances, less the square of each vector."""
    return np.float32(np.square(centers).sum(axis=1)) - vectors @ np.float32(2 * centers.T)


def fit_cells(sample, count):
    """Run Lloyd's algorithm, with penalties that keep each cell within MAX_CELL_RATIO."""
    centers = np.float64(np.random.default_rng(0).choice(sample, count, replace=False))
    penalties, signs = np.zeros((2, count))
    steps = np.full(count, sample.var(axis=0).sum() / 100)
    for step in range(LLOYD_STEP_COUNT):
        scores = compute_scores(sample, centers)
        is_last = step == LLOYD_STEP_COUNT - 1
        for _ in range(PENALTY_STEP_COUNT * (10 if is_last else 1)):
            cells = (scores + np.float32(penalties)).argmin(axis=1)
            sizes = np.bincount(cells, minlength=count)
            previous = signs
            signs = np.where(sizes > MAX_CELL_RATIO * len(sample) / count, 1, -1 * (penalties > 0))
            steps *= np.select([signs * previous > 0, signs * previous < 0], [1.2, 0.6], 1)
            penalties = np.maximum(penalties + signs * steps, 0)
        if not is_last:
            steps = np.maximum(steps, sample.var(axis=0).sum() / 2000)
            for cell in np.flatnonzero(sizes):
                centers[cell] = sample[cells == cell].mean(axis=0)
    return centers, penalties


@numba.njit
def bound_cells(query, centers, levels, is_spherical):
    """Apply the bound of curve/polytopes.py to each cell's bisectors with the nearest centers."""
    scores, squares = levels - 2 * (centers * query).sum(axis=1), np.zeros(len(centers))
    nearest = scores.argsort()[:BOUNDING_CENTER_COUNT]
    for cell in range(len(centers)):
        others = nearest[nearest != cell]
        normals = centers[cell] - centers[others]
        offsets, lengths = (levels[cell] - levels[others]) / 2, (normals * normals).sum(axis=1)
        weights, point, norm = np.zeros(len(others)), query.copy(), 1.0
        for _ in range(SWEEP_COUNT):
            for plane in range(len(others)):
                height = 0.0
                for axis in range(len(query)):
                    height += normals[plane, axis] * point[axis]
                step = max((norm * offsets[plane] - height) / lengths[plane], -weights[plane])
                if step != 0:
                    weights[plane] += step
                    point += step * normals[plane]
            norm = np.sqrt((point * point).sum()) if is_spherical else 1.0
        gap_sum = (weights * (offsets - (normals * query).sum(axis=1))).sum()
        squares[cell] = max(0.0, 2 * gap_sum - ((point - query) ** 2).sum() + (1 - norm) ** 2)
    return squares


def load_data(name, row_count):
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
            for distances_by_key in find_nearest_rows([rows], queries, 20, 4)
        ]
    )
    radii = squares / 2 if metric == "cosine" else np.sqrt(squares)
    options = {"metric": metric, "bounds": bounds, "group_size": GROUP_SIZE}
    return options, sample, rows[:MODEL_KEY_COUNT], queries, radii


def settle_ring(layout, rows, range_count):
    keys = sorted(layout.compute_keys(rows))
    with mock.patch.object(model_workload, "sample_keys", return_value=(keys, np.zeros(len(keys)))):
        model = RingModel(model_workload.ModelWorkload(), manifest=layout.manifest)
    model.add_peers(GROUP_SIZE * range_count - len(model.get_peer_names()))
    model.run_until_stable()
    model.run_for(
        model.workload.start_load(model.now, MODEL_ROWS_PER_RANGE * range_count, LOAD_RATE)
    )
    model.run_until_stable()
    return sorted(group.interval for group in model.ranges)


def measure_layout(label, data, range_count):
    options, sample, rows, queries, radii = data
    layout_type = CellLayout if label == "cells" else PlaneLayout
    layout = layout_type(options, None if label == "default" else sample, range_count)
    figures = []
    for count in (range_count // 2, range_count, 2 * range_count):
        bounds = layout.compute_bounds(settle_ring(layout, rows, count), queries)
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
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    print("| Data | Layout | Half | Once | Twice |\n|---|---|---|---|---|")
    with ProcessPoolExecutor(options.jobs) as processes:
        results = {}
        for name in options.data:
            data = load_data(name, options.descriptors)
            for label in ("default", "planes", "cells"):
                results[name, label] = processes.submit(measure_layout, label, data, options.ranges)
        for key, result in results.items():
            print(f"| {' | '.join([*key, *result.result()])} |", flush=True)


if __name__ == "__main__":
    main()
