"""A part of the crash matrix: every step of each kind of handoff, with varying voters."""

import itertools

import pytest

from tests.simulation import crash_matrix as matrix


def select_cases():
    variants = itertools.cycle(
        itertools.product(matrix.EVENTS, matrix.PARTICIPANTS, matrix.CRASHED_VOTERS)
    )
    steps = itertools.product(matrix.GROUP_SIZES, matrix.STEP_NAMES)
    return [matrix.Case(*step, *next(variants), index % 2) for index, step in enumerate(steps)]


@pytest.mark.parametrize("case", select_cases(), ids=str)
def test_promises_hold_after_a_crash_during_a_handoff(case):
    counters = matrix.run_case(case).counters
    assert counters["rows.acknowledged"] > 0 and counters["queries.complete"] > 0
