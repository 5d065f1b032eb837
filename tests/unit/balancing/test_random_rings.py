"""Random rings stop moving, and refuse rows only when nearly full. See random_rings.py."""

import pytest

from tests.support.balancing.random_rings import find_violation


@pytest.mark.parametrize("seed", range(24))
def test_ring_stops_moving_and_uses_its_capacity(seed):
    assert find_violation(seed) is None
