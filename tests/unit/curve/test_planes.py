import math

import numpy as np
import pytest

from tests.support.batches import encode_vectors
from tests.support.curve_trees import find_cell, find_leaf, generate_cells, generate_planes
from topicring.curve.cells import encode_cells
from topicring.curve.geometry import Geometry
from topicring.curve.grid import Grid
from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, Interval
from topicring.curve.paths import get_depth, list_leaf_paths
from topicring.curve.planes import PlaneTree, build_plane_type
from topicring.model.vectors import UNIT_NORM_TOLERANCE


def build_tree(*planes):
    dimensions = len(planes[0][2])
    return PlaneTree.decode(np.array([*planes], build_plane_type(dimensions)).tobytes(), dimensions)


def generate_tree(rng, vectors, cell_count):
    """Return a tree, and the leaf of each vector by the documented rules."""
    cells, roots = generate_cells(rng, vectors, cell_count), list_leaf_paths(cell_count)
    planes = generate_planes(rng, vectors, roots)
    planes_by_path = {path: (offset, normal) for path, offset, normal in planes.tolist()}
    leaves = [find_leaf(planes_by_path, row, roots[find_cell(cells, row)]) for row in vectors]
    cell_data = cells.tobytes() if cell_count > 1 else b""
    return PlaneTree.decode(planes.tobytes(), vectors.shape[1], cell_data), leaves


def build_geometry(tree, paths, is_spherical):
    def find_edge(path, step):
        value = (path + step - (1 << get_depth(path))) << (8 * KEY_BYTES - get_depth(path))
        return KEY_SPACE_END if value >> (8 * KEY_BYTES) else value.to_bytes(KEY_BYTES)

    intervals = [Interval(find_edge(path, 0), find_edge(path, 1)) for path in paths]
    return Geometry(Grid(len(tree.cells.weights), (0, 1), tree), is_spherical, intervals)


def compute_squared_bounds(tree, query, *paths, is_spherical=False):
    bounds = build_geometry(tree, paths, is_spherical).compute_bounds(np.float32(query).tobytes())
    return 2 * bounds if is_spherical else np.square(bounds)


@pytest.mark.parametrize("cell_count", [1, 11])
@pytest.mark.parametrize("dimensions", [2, 7, 16, 17, 32])
def test_index_is_the_leaf_path_followed_by_the_hilbert_index(dimensions, cell_count):
    rng = np.random.default_rng(dimensions)
    vectors = rng.random((50, dimensions), np.float32)
    tree, leaves = generate_tree(rng, vectors, cell_count)
    hilbert_indices = encode_vectors(Grid(dimensions, (0, 1)), vectors)
    indices = encode_vectors(Grid(dimensions, (0, 1), tree), vectors)
    for leaf, hilbert_index, index in zip(leaves, hilbert_indices, indices, strict=True):
        expected = f"{leaf:b}{int.from_bytes(hilbert_index):0256b}"
        assert f"{int.from_bytes(index):0256b}" == expected[1:257]


def test_bounds_are_tight_for_orthogonal_planes():
    tree = build_tree((1, 3, [0.6, 0.8]), (2, -2, [-0.8, 0.6]), (3, 4, [-0.8, 0.6]))
    bounds = compute_squared_bounds(tree, [0, 0], *range(1, 8))
    assert bounds == pytest.approx([0, 0, 9, 4, 0, 9, 25], rel=1e-6)


def test_second_sweep_drops_a_plane_that_does_not_touch_the_nearest_point():
    tree = build_tree((1, 1, [1, 0]), (3, 5, [0.6, 0.8]))
    assert compute_squared_bounds(tree, [0, 0], 0b111) == pytest.approx([25], rel=0.01)


def test_spherical_bound_is_the_chord_to_the_cap():
    tree = build_tree((1, 0.6, [1, 0]))
    [bound] = compute_squared_bounds(tree, [0, 1], 0b11, is_spherical=True)
    assert 0.39 < bound <= 0.6**2 + 0.2**2
    assert compute_squared_bounds(tree, [0, 1], 0b11) == pytest.approx([0.36])


@pytest.mark.parametrize("is_spherical", [False, True])
@pytest.mark.parametrize("cell_count", [1, 11])
@pytest.mark.parametrize("seed", range(60))
def test_bounds_of_all_nodes_stay_below_brute_force(seed, cell_count, is_spherical):
    """Clusters down to a few rounding steps wide put vectors and queries on the planes."""
    rng = np.random.default_rng(seed)
    dimensions, width = int(rng.integers(2, 33)), 10 ** rng.uniform(-7, 0.5)
    vectors = rng.normal(rng.normal(size=dimensions), width, (60, dimensions))
    if is_spherical:
        norms = 1 + UNIT_NORM_TOLERANCE * rng.choice([-0.9, 0, 0.9], (60, 1))
        vectors *= norms / np.linalg.norm(vectors, axis=1, keepdims=True)
    else:
        vectors *= 10 ** rng.uniform(-20, 14)
    vectors = np.float32(vectors)
    tree, leaves = generate_tree(rng, vectors, cell_count)
    rows, paths = zip(
        *((row, leaf >> n) for row, leaf in enumerate(leaves) for n in range(leaf.bit_length())),
        strict=True,
    )
    geometry = build_geometry(tree, paths, is_spherical)
    for query in [*vectors, *-vectors[:5], *np.roll(vectors[:5], 1, axis=1)]:
        squares = np.square(np.float64(vectors) - query).cumsum(axis=1)[:, -1]
        distances = (squares / 2 if is_spherical else np.sqrt(squares))[list(rows)]
        bounds = geometry.compute_bounds(query.tobytes())
        assert (bounds <= distances).all()
        radius = np.median(bounds)
        lazy_bounds = np.asarray(geometry.rank_intervals(query.tobytes(), radius)[0])
        assert (lazy_bounds <= distances).all()
        assert np.array_equal(lazy_bounds[bounds < radius], bounds[bounds < radius])
        assert (lazy_bounds[bounds > radius] >= radius).all()


def test_bound_of_a_cell_combines_its_boundaries_with_its_planes():
    """The cells are the quadrants of the first two axes, and a plane divides the last."""
    weights = [[-1, -1, 0], [-1, 1, 0], [1, -1, 0], [1, 1, 0]]
    planes = np.array([(7, 12, [0, 0, 1])], build_plane_type(3)).tobytes()
    tree = PlaneTree.decode(planes, 3, encode_cells(np.float32(weights), np.zeros(4)))
    bounds = compute_squared_bounds(tree, [-1, -7, 0], 4, 5, 6, 7, 14, 15)
    assert bounds == pytest.approx([0, 49, 1, 50, 50, 194], rel=0.01)


def test_bound_stays_below_the_distance_along_the_normal():
    """The exact bound equals the distance here, so only the margin absorbs the rounding."""
    rng = np.random.default_rng(0)
    for dimensions in range(2, 33):
        tree = build_tree((1, 0, [dimensions**-0.5] * dimensions))
        for magnitude in (1, 1 << 10, 1 << 18):
            vector = rng.integers(-magnitude, magnitude, dimensions)
            vector[0] -= vector.sum()
            for step in rng.integers(1, 1000, 10).tolist():
                [bound] = compute_squared_bounds(tree, vector - step, 0b11)
                assert 0.99 * dimensions * step**2 < bound <= dimensions * step**2


@pytest.mark.parametrize("dimensions", [2, 8, 32])
def test_bound_has_a_margin_at_the_origin(dimensions):
    for factor in np.float32(np.linspace(1 - 1e-6, 1 + 1e-6, 20) * dimensions**-0.5):
        # The vector of all ones lies exactly on this plane.
        tree = build_tree((1, dimensions * factor, [factor] * dimensions))
        assert compute_squared_bounds(tree, [0] * dimensions, 0b11) <= dimensions


def test_bound_covers_a_vector_that_rounding_puts_on_the_other_side():
    tree = build_tree((1, -1e-3, [0.5] * 4))
    for axes in ([0, 1, 2, 3], [0, 1, 3, 2], [1, 0, 2, 3]):
        # In axis order the large coordinate absorbs the small one, but not in every other order.
        vector = np.float32([1e15, -0.01, -1e15, 0])[axes]
        assert encode_vectors(Grid(4, (0, 1), tree), vector[None])[0, 0] >> 7 == 1
        query = np.where(vector == np.float32(-0.01), np.float32(-0.07), vector)
        assert compute_squared_bounds(tree, query, 0b11) <= 0.06**2


@pytest.mark.parametrize(
    ("planes", "message"),
    [
        ([(2, 0, [1, 0])], "must have a parent"),
        ([(1, 0, [1, 0]), (1, 0, [1, 0])], "must ascend from 1"),
        ([(1, 0, [1, 0]), (4, 0, [1, 0])], "must have a parent"),
        ([(1, 0, [1, 1])], "unit length"),
        ([(1, 0, [math.nan, 1])], "unit length"),
        ([(1, math.inf, [1, 0])], "must be finite"),
    ],
)
def test_invalid_planes_are_rejected(planes, message):
    with pytest.raises(ValueError, match=message):
        build_tree(*planes)
