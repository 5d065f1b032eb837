"""The checker accepts what the promises allow, and reports each kind of bad history."""

import math

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tests.faults.__main__ import main
from tests.support.faults.history import (
    Header,
    History,
    Listing,
    Lookup,
    save_history,
)
from tests.support.faults.history_builders import (
    FIRST,
    HEADER,
    LOAD,
    NEW,
    SECOND,
    THIRD,
    UNKNOWN,
    build_call,
    build_query,
    build_row,
    build_write,
    find_promises,
)
from tests.support.faults.recorder import parse_version
from topicring.oracle.distances import compute_distances, convert_to_stored
from topicring.oracle.search import BoxTree

REFUSED = {"status": 503, "error_code": "unavailable"}
NO_RESPONSE = {"status": None}
NOT_SENT = {"status": None, "error_code": "not_sent"}


def build_partial_query(start, *rows, missing):
    missing_ranges = [{"start": missing[0], "end": missing[1]}]
    return build_query(start, *rows, partial=True, missing_ranges=missing_ranges)


def build_listing(start, *rows):
    return build_call(Listing, start, rows=list(rows))


DELETION = build_row(1, version=None)
TIE = replace(SECOND, source="tie", id="2a")
PARTS = [replace(build_row(number), source=f"shared#part={number}") for number in (4, 5)]
DISTINCT = {"distinct": "source", "after": {"distance": 3.0, "id": "3"}}
NEW_VERSIONS = {"filter": {"metadata.version": {"gt": 1}}}

VALID_HISTORIES = {
    "exact": [build_query(2, FIRST, SECOND), build_listing(2, FIRST, SECOND, THIRD)],
    "fewer than k": [build_query(2, FIRST, SECOND, THIRD, k=9)],
    "tie by id": [build_write(2, TIE), build_query(4, FIRST, SECOND)],
    "partial": [build_partial_query(2, SECOND, THIRD, missing=("1", "2"))],
    "overlapping write": [
        build_write(2, DELETION, end=9),
        build_query(3, SECOND, THIRD),
        build_query(5, FIRST, SECOND),
    ],
    "unknown write takes effect late": [
        build_write(2, NEW, **UNKNOWN),
        build_write(4, NEW, key="key-2", **REFUSED),
        build_query(6, FIRST, SECOND),
        build_query(8, NEW, FIRST),
    ],
    "no response": [build_write(2, NEW, **NO_RESPONSE), build_query(4, NEW, FIRST)],
    "repeated deletions": [
        build_write(2, replace(DELETION, deleted=True)),
        build_write(4, replace(DELETION, deleted=False)),
        build_write(6, replace(DELETION, deleted=True), key="key-2"),
    ],
    "options": [
        build_write(2, *PARTS, build_row(2, 2)),
        build_query(4, build_row(2, 2), options=NEW_VERSIONS),
        build_query(4, FIRST, options={"max_distance": 1.0}),
        build_query(4, PARTS[0], options=DISTINCT),
    ],
    "explicit errors": [
        build_query(2, **REFUSED),
        build_query(2, status=429, error_code="overloaded", retry_after="1"),
    ],
}

INVALID_HISTORIES = {
    "lost": ("P1", build_listing(2, FIRST, THIRD)),
    "lost before its deletion": ("P1", build_write(2, replace(DELETION, deleted=False))),
    "lost deletion": (
        "P1",
        build_write(2, replace(DELETION, deleted=True)),
        build_write(4, replace(DELETION, deleted=True)),
    ),
    "lost before a deletion that was not sent": (
        "P1",
        build_write(2, DELETION, **NOT_SENT),
        build_listing(4, SECOND, THIRD),
    ),
    "corrupt vector": ("P1", build_listing(2, FIRST, SECOND, replace(THIRD, vector=[3, 1]))),
    "stale deletion": ("P2", build_write(2, DELETION), build_query(4, FIRST, SECOND)),
    "stale metadata": ("P2", build_write(2, build_row(1, 2)), build_query(4, FIRST, SECOND)),
    "stale lookup": ("P2", build_call(Lookup, 2, FIRST.source, status=404, error_code="not_found")),
    "read before write": ("P2", build_query(2, NEW, FIRST), build_write(4, NEW)),
    "duplicate undoes deletion": (
        "P2",
        build_write(2, DELETION),
        build_write(4, FIRST, key=LOAD.idempotency_key),
        build_query(6, FIRST, SECOND),
    ),
    "duplicate of a write that was read undoes deletion": (
        "P2",
        build_write(2, NEW, **UNKNOWN),
        build_query(4, NEW, FIRST),
        build_write(6, build_row(0, version=None)),
        build_query(8, NEW, FIRST),
    ),
    "stale registration": ("P2/P3", build_write(2, NEW), build_query(4, FIRST, SECOND)),
    "acknowledged item of a failed batch": (
        "P2/P3",
        build_write(2, NEW, replace(TIE, error_code="unavailable"), status=207),
        build_query(4, FIRST, SECOND),
    ),
    "unfiltered hit": ("P3", build_query(2, FIRST, options=NEW_VERSIONS)),
    "omitted match": (
        "P2/P3",
        build_write(2, build_row(3, 2)),
        build_query(4, options=NEW_VERSIONS),
    ),
    "beyond max_distance": ("P3", build_query(2, FIRST, SECOND, options={"max_distance": 1.5})),
    "omitted at max_distance": ("P2/P3", build_query(2, FIRST, options={"max_distance": 2.0})),
    "repeated cursor": ("P3", build_query(2, THIRD, options=DISTINCT)),
    "omitted after cursor": ("P2/P3", build_write(2, *PARTS), build_query(4, options=DISTINCT)),
    "repeated source": ("P5", build_write(2, *PARTS), build_query(4, *PARTS, options=DISTINCT)),
    "farther of a source": (
        "P2/P3",
        build_write(2, *PARTS),
        build_query(4, PARTS[1], options=DISTINCT),
    ),
    "omitted neighbour": ("P2/P3", build_query(2, FIRST, THIRD)),
    "short answer": ("P2/P3", build_query(2, FIRST)),
    "empty answer": ("P2/P3", build_query(2)),
    "wrong tie": ("P2/P3", build_write(2, TIE), build_query(4, FIRST, TIE)),
    "wrong missing range": ("P2/P3", build_partial_query(2, SECOND, THIRD, missing=("0", "1"))),
    "partial without ranges": ("P3", build_query(2, FIRST, SECOND, partial=True)),
    "wrong order": ("P3", build_query(2, SECOND, FIRST)),
    "more than k": ("P3", build_query(2, FIRST, SECOND, THIRD)),
    "wrong distance": ("P3", build_query(2, replace(FIRST, distance=1 + 1e-15), SECOND)),
    "never written": ("P3", build_query(2, NEW, FIRST)),
    "refused write is visible": ("P4", build_write(2, NEW, **REFUSED), build_query(4, NEW, FIRST)),
    "internal error": ("P4", build_query(2, status=500, error_code="internal")),
    "multi-status read": ("P4", build_query(2, status=207)),
    "multi-status write without an error": ("P4", build_write(2, NEW, status=207)),
    "item error with status 200": ("P4", build_write(2, replace(NEW, error_code="unavailable"))),
    "lookup of another descriptor": ("P5", build_call(Lookup, 2, FIRST.source, [SECOND])),
    "no Retry-After": ("P4", build_query(2, status=429, error_code="overloaded")),
    "duplicate result": ("P5", build_query(2, FIRST, FIRST)),
    "duplicate in listing": ("P5", build_listing(2, FIRST, SECOND, SECOND, THIRD)),
    "unordered listing": ("P5", build_listing(2, SECOND, FIRST, THIRD)),
    "extra in listing": ("P5", build_listing(2, NEW, FIRST, SECOND, THIRD)),
    "two ids": ("P5", build_query(2, replace(FIRST, id="1a"), SECOND)),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name):
    assert find_promises(History(HEADER, [LOAD, *VALID_HISTORIES[name]])) == set()


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_is_reported(name):
    expected_promise, *calls = INVALID_HISTORIES[name]
    assert find_promises(History(HEADER, [LOAD, *calls])) == {expected_promise}


@pytest.mark.parametrize(
    ("call", "expected_promises"),
    [
        (build_query(2, FIRST, SECOND), set()),
        (build_partial_query(2, SECOND, THIRD, missing=("1", "2")), set()),
        (build_listing(2, FIRST, SECOND, THIRD), set()),
        (build_partial_query(2, THIRD, missing=("0", "3")), set()),
        (build_partial_query(2, FIRST, missing=("2", None)), set()),
        (build_partial_query(2, THIRD, missing=("0", "2")), {"P2/P3"}),
        (build_partial_query(2, SECOND, THIRD, missing=("0", "1")), {"P2/P3"}),
        (build_query(2, FIRST, THIRD), {"P2/P3"}),
        (build_query(2, FIRST), {"P2/P3"}),
        (build_query(2, replace(FIRST, source="other"), SECOND), {"P5"}),
        (build_query(2, NEW, FIRST), {"P3"}),
        (build_listing(2, FIRST, THIRD), {"P1"}),
    ],
)
def test_baseline_is_checked(call, expected_promises):
    assert find_promises(History(HEADER, [call]), baseline_rows=LOAD.rows) == expected_promises


@pytest.mark.parametrize("stored", [{"version": 0}, {"version": -1}, {"title": "Ice"}])
@pytest.mark.parametrize("changed", [{}, {"version": False}, {"version": 0, "title": "Ice"}])
def test_changed_metadata_is_reported(stored, changed):
    baseline_rows = [build_row(1, parse_version(stored))]
    for metadata, expected_promises in (stored, set()), (changed, {"P2"}):
        history = History(HEADER, [build_listing(2, build_row(1, parse_version(metadata)))])
        assert find_promises(history, baseline_rows=baseline_rows) == expected_promises


@pytest.mark.parametrize(
    ("history", "baseline_rows", "expected_message"),
    [
        (History(HEADER, [LOAD]), [TIE, NEW], "duplicate or unordered"),
        (History(HEADER, []), [NEW], "nothing was checked"),
        (History(HEADER, [LOAD, build_query(2, **REFUSED)]), [NEW], "nothing was checked"),
        (History(replace(HEADER, format_version=2), [LOAD]), [NEW], "format_version is 2"),
    ],
)
def test_invalid_input_is_refused(tmp_path, monkeypatch, history, baseline_rows, expected_message):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("gc.disable", lambda: None)
    save_history(history, tmp_path / "history")
    save_history(History(HEADER, [build_listing(0, *baseline_rows)]), tmp_path / "baseline")
    result = CliRunner().invoke(main, ["check", "history", "--baseline", "baseline"])
    assert (result.exit_code, expected_message in result.stderr) == (1, True)


@pytest.mark.parametrize(("clock_error", "expected_promises"), [(0.5, {"P2"}), (1.5, set())])
def test_clock_error_applies_between_hosts(clock_error, expected_promises):
    writer = History(HEADER, [LOAD, build_write(10, DELETION)])
    reader = History(Header("l2", "host-b", -100.0), [build_query(112, FIRST, SECOND)])
    assert find_promises(writer, reader, clock_error=clock_error) == expected_promises
    writer.calls.append(build_query(12, FIRST, SECOND))
    assert find_promises(writer, clock_error=clock_error) == {"P2"}


@pytest.mark.parametrize("metric", ["l2", "cosine"])
@pytest.mark.parametrize(("offset", "scale"), [(0, 1), (1e7, 1), (0, 1e-22), (0, 1e-44), (0, 2e14)])
def test_block_filter_omits_no_row_at_the_radius(metric, offset, scale):
    vectors = offset + scale * np.random.default_rng(0).integers(1, 5, (3000, 8))
    all_distances = [compute_distances(vectors, vector, metric) for vector in vectors[:20]]
    radii = [np.sort(distances)[30] for distances in all_distances[:-1]] + [math.inf]
    stored = convert_to_stored(vectors, metric)
    search_indexes, rows, _ = BoxTree(stored, metric).find_rows(stored[:20], radii)
    for index, (distances, radius) in enumerate(zip(all_distances, radii, strict=True)):
        assert sorted(rows[search_indexes == index]) == np.flatnonzero(distances <= radius).tolist()
