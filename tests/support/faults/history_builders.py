"""Builders of recorded histories, for the tests of the checkers."""

from tests.support.faults.checker import Checker
from tests.support.faults.history import Header, Query, Row, Write

HEADER = Header("l2", "host-a", 0.0)
UNKNOWN = {"status": 504, "error_code": "outcome_unknown"}


def build_row(number, version=1):
    """Return the descriptor with id `number`, at distance `number` from the origin."""
    return Row(f"source-{number}", version, str(number), [float(number), 0.0], float(number))


def build_call(call_type, start, *arguments, **fields):
    return call_type(*arguments, **{"start": start, "end": start + 1, "status": 200} | fields)


def build_write(start, *rows, key=None, **fields):
    return build_call(Write, start, key or f"key-{start}", list(rows), **fields)


def build_query(start, *rows, k=2, **fields):
    return build_call(Query, start, [0.0, 0.0], k, list(rows), **fields)


def find_promises(*histories, **options):
    checker = Checker(histories, **options)
    return {
        violation.promise for history in histories for violation in checker.find_violations(history)
    }


NEW, FIRST, SECOND, THIRD = map(build_row, range(4))
LOAD = build_write(0, FIRST, SECOND, THIRD)
