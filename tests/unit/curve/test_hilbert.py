import math
from fractions import Fraction

import numpy as np
import pytest
from hilbertcurve.hilbertcurve import HilbertCurve

from tests.support.batches import encode_vectors
from topicring.curve.grid import Grid, find_cell_edge, quantize_coordinate


def compute_exact_cell(value, grid):
    low, high = map(Fraction, grid.bounds)
    cell = math.floor((Fraction(float(value)) - low) / (high - low) * 2**grid.axis_bits)
    return min(max(cell, 0), 2**grid.axis_bits - 1)


@pytest.mark.parametrize("dimensions", range(2, 33))
def test_indices_match_hilbertcurve(dimensions):
    grid = Grid(dimensions, (-1.0, 2.0))
    vectors = np.random.default_rng(0).uniform(-1.2, 2.2, (600, dimensions)).astype(np.float32)
    curve = HilbertCurve(grid.axis_bits, dimensions)
    padding_bits = 256 - dimensions * grid.axis_bits
    indices = encode_vectors(grid, vectors)
    for row in [*range(0, 600, 13), 255, 256, 599]:
        expected = curve.distance_from_point([compute_exact_cell(x, grid) for x in vectors[row]])
        assert int.from_bytes(indices[row].tobytes()) == expected << padding_bits
        assert encode_vectors(grid, vectors[row : row + 1]).tobytes() == indices[row].tobytes()


def test_axis_bits_are_fixed():
    # These values are part of every stored id.
    bits = {dimensions: Grid(dimensions, (0, 1)).axis_bits for dimensions in (2, 8, 9, 16, 17, 32)}
    assert bits == {2: 32, 8: 32, 9: 28, 16: 16, 17: 15, 32: 8}


def test_empty_input_is_encoded():
    assert encode_vectors(Grid(4, (0.0, 1.0)), np.empty((0, 4))).shape == (0, 32)


@pytest.mark.parametrize(
    "bounds", [(-1.0, 2.0), (-1.0, 1.0), (1e9, 1e9 + 1e-3), (0.0, 5e-324), (-1e300, 1e300)]
)
@pytest.mark.parametrize("axis_bits", [8, 16, 32])
def test_cell_edges_agree_with_quantization(bounds, axis_bits):
    cell_count = 1 << axis_bits
    cells = np.random.default_rng(0).integers(1, cell_count, 50).tolist()
    for cell in [1, cell_count // 2, cell_count - 1, *cells]:
        below, above = map(np.float32, find_cell_edge(cell, *bounds, axis_bits))
        with np.errstate(over="ignore"):
            assert np.nextafter(below, np.float32(np.inf)) == above
        assert quantize_coordinate(below, *bounds, axis_bits) < cell
        assert quantize_coordinate(above, *bounds, axis_bits) >= cell
