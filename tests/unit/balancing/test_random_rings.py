"""Random rings stop moving, and refuse rows only when nearly full. See random_rings.py."""

import pytest

from tests.support.balancing.random_rings import find_violation

# Each showed a cause of its own; see journal/bugs/bug-10.493-voters-and-learners-cycle.md.
REGRESSION_SEEDS = 114, 295, 535, 1149, 1155, 1582, 1780, 2181, 10191, 10618


@pytest.mark.parametrize("seed", [*range(24), *REGRESSION_SEEDS])
def test_ring_stops_moving_and_uses_its_capacity(seed):
    assert find_violation(seed) is None
