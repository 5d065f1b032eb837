import numpy as np
import pytest

from tests.support.batches import assemble_batch
from tests.support.simulation.history import History, Outcome, ViolationError
from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.model.keys import decode_keys

A, B, C, D = (bytes([index]) * KEY_BYTES for index in (1, 2, 3, 4))
ORIGIN = np.zeros(2, np.float32)
VECTORS = {A: (1, 0), B: (2, 0), C: (0, 2)}
HIT_A, HIT_B, HIT_C = (1.0, A, b"old"), (2.0, B, b"old"), (2.0, C, b"old")


def record_write(history, key, payload, outcome=Outcome.ACKNOWLEDGED):
    write = history.add_write(key, payload)
    history.end_attempt(write, history.begin_attempt([write]), outcome)
    return write


def is_readable(history, payload, start_tick=None):
    try:
        history.check_value(A, payload, start_tick or history.take_tick())
    except ViolationError:
        return False
    return True


def build_rows(keys, vectors=VECTORS):
    coordinates = np.array([vectors[key] for key in keys], np.float32)
    return assemble_batch(decode_keys(b"".join(keys)), coordinates, [b"old"] * len(keys))


@pytest.fixture
def history():
    history = History(dimensions=2, metric="l2")
    for key, vector in VECTORS.items():
        history.add_key(key, vector)
        record_write(history, key, b"old")
    return history


@pytest.mark.parametrize("payload", [b"new", None])
@pytest.mark.parametrize(
    ("outcome", "is_old_readable", "is_new_readable"),
    [
        (Outcome.ACKNOWLEDGED, False, True),
        (Outcome.UNKNOWN, True, True),
        (Outcome.REFUSED, True, False),
    ],
)
def test_outcome_decides_the_values(history, payload, outcome, is_old_readable, is_new_readable):
    record_write(history, A, payload, outcome)
    assert is_readable(history, b"old") == is_old_readable
    assert is_readable(history, payload) == is_new_readable


def test_read_that_overlaps_a_write_may_return_either_value(history):
    start_tick = history.take_tick()
    record_write(history, A, b"new")
    assert is_readable(history, b"old", start_tick) and is_readable(history, b"new", start_tick)
    assert not is_readable(history, None, start_tick)


@pytest.mark.parametrize("first_outcome", [Outcome.ACKNOWLEDGED, Outcome.UNKNOWN])
def test_duplicate_of_a_write_that_was_read_must_not_undo_a_deletion(history, first_outcome):
    write = record_write(history, A, b"new", first_outcome)
    assert is_readable(history, b"new")
    record_write(history, A, None)
    history.end_attempt(write, history.begin_attempt([write]), Outcome.ACKNOWLEDGED)
    assert is_readable(history, None) and not is_readable(history, b"new")


def test_unknown_write_may_take_effect_after_a_later_deletion(history):
    record_write(history, A, b"new", Outcome.UNKNOWN)
    record_write(history, A, None)
    assert is_readable(history, b"new")


def test_write_that_is_read_and_then_refused_is_a_violation(history):
    write = history.add_write(A, b"new")
    start_tick = history.begin_attempt([write])
    assert is_readable(history, b"new")
    with pytest.raises(ViolationError, match="refused write"):
        history.end_attempt(write, start_tick, Outcome.REFUSED)


def test_deletion_must_report_whether_the_key_was_present(history):
    for was_present in (True, False):
        deletion = record_write(history, A, None)
        history.check_deletion_result(deletion, was_present)
        with pytest.raises(ViolationError, match="deletion reported"):
            history.check_deletion_result(deletion, not was_present)


@pytest.mark.parametrize(
    ("k", "hits", "missing"),
    [
        (2, [HIT_A, HIT_B], []),
        (9, [HIT_A, HIT_B, HIT_C], []),
        (2, [HIT_A, HIT_C], [Interval(B, C)]),
    ],
)
def test_correct_answer_is_accepted(history, k, hits, missing):
    assert history.check_query(ORIGIN, k, hits, missing, history.take_tick()) is None


@pytest.mark.parametrize(
    ("hits", "missing", "message"),
    [
        ([HIT_B, HIT_C], [], "is missing"),
        ([HIT_A], [], "is missing"),
        ([HIT_A, HIT_C], [], "is missing"),  # The tie goes to the lower key.
        ([HIT_C], [Interval(B, C)], "is missing"),
        ([HIT_B, HIT_A], [], "unordered"),
        ([HIT_A, HIT_A], [], "repeated"),
        ([HIT_A, HIT_B, HIT_C], [], "more than k=2"),
        ([(1.5, A, b"old"), HIT_B], [], "distance=1.5"),
        ([(1.0, A, b"other"), HIT_B], [], "stale or unwritten"),
        ([HIT_A, (1.5, D, b"old")], [], "never written"),
    ],
)
def test_wrong_answer_is_a_violation(history, hits, missing, message):
    with pytest.raises(ViolationError, match=message):
        history.check_query(ORIGIN, 2, hits, missing, history.take_tick())


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (build_rows([A, C]), "is missing"),
        (build_rows([A, B, B, C]), "repeated"),
        (build_rows([A, B, C], {**VECTORS, B: (3, 3)}), "vector"),
    ],
)
def test_wrong_listing_is_a_violation(history, rows, message):
    history.check_listing(KEY_SPACE, build_rows([A, B, C]), history.take_tick())
    with pytest.raises(ViolationError, match=message):
        history.check_listing(KEY_SPACE, rows, history.take_tick())


@pytest.mark.parametrize("interval", [Interval(A, B), Interval(B, C)])
def test_rollback_excuses_a_lost_read_only_in_its_interval(history, interval):
    record_write(history, A, b"new", Outcome.UNKNOWN)
    assert is_readable(history, b"new")
    history.forget_unacknowledged_reads(interval)
    record_write(history, A, b"later")
    assert is_readable(history, b"new") == (A in interval)
