"""Random rings stop moving, and refuse rows only when nearly full. See random_rings.py."""

import pytest

from tests.support.balancing.random_rings import find_violation
from tests.support.open_bugs import mark_open_bug

# Each showed a cause of its own; see journal/bugs/bug-10.493-voters-and-learners-cycle.md.
REGRESSION_SEEDS = 114, 295, 535, 1149, 1155, 1582, 1780, 2181, 10191, 10618, 20529


@pytest.mark.parametrize("seed", [*range(24), *REGRESSION_SEEDS])
def test_ring_stops_moving_and_uses_its_capacity(seed):
    assert find_violation(seed) is None


@mark_open_bug("10.494: a split that cannot gather its founders passes from range to range")
def test_learners_stop_moving_for_a_split_that_cannot_happen():
    assert find_violation(20035) != "ranges or members keep changing", "open bug"
