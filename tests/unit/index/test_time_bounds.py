"""Time bounds select by instant, in the kernel, through the field index, and in the oracle."""

import datetime
import json
import random
from fractions import Fraction

import numpy as np
import pytest

from tests.support.tables import search_view
from topicring.curve.interval import KEY_SPACE
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.errors import InvalidRequestError
from topicring.model.filters import compile_filter
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.oracle.filters import matches_filter
from topicring.protocol.replica_messages import HITS_DECODER

OPERATORS = ("gt", "gte", "lt", "lte")
# Ascending. The times of one row are equal.
INSTANTS = [
    ["0000-01-01T00:00:00+23:59"],
    ["0000-02-29T23:00:00-01:00", "0000-03-01T00:00:00Z"],
    ["1900-02-28T23:30:00-00:30", "1900-03-01T00:00:00Z"],
    ["2016-12-31T23:59:59.999999999999Z"],
    ["2016-12-31T23:59:60Z", "2017-01-01T05:29:60+05:30", "2016-12-31 15:59:60.0-08:00"],
    ["2016-12-31T23:59:60.5Z"],
    ["2017-01-01T00:00:00Z", "2017-01-01t00:00:00z", "2017-01-01 00:00:00.000-00:00"],
    ["2017-01-01T00:00:00.0000000001Z"],
    ["2017-01-01T00:00:00.25+00:00", "2016-12-31T23:00:00.250-01:00"],
    ["2024-02-29T22:30:00Z", "2024-03-01T00:30:00+02:00"],
    ["2024-03-01 12:00:00+00:00"],
    ["9999-12-31T23:59:59-23:59"],
]
# Not RFC 3339, but a `time` bound reads each key as its value.
OTHER_SPELLINGS = {
    "2024": "2024-01-01T00:00:00Z",
    "2024-03": "2024-03-01T00:00:00Z",
    "2024-03-02": "2024-03-02T00:00:00Z",
    "2024-03-02/2024-04-01": "2024-03-02T00:00:00Z",
    "2024-03-02T10": "2024-03-02T10:00:00Z",
    "2024-03-02 10:30Z": "2024-03-02T10:30:00Z",
    "2024-03-02 10:30:01.5": "2024-03-02T10:30:01.5Z",
    "2024-03-02 10:30:02 UTC": "2024-03-02T10:30:02Z",
    "2024-03-02T10:30:03Z ": "2024-03-02T10:30:03Z",
    "2024-03-02T10:30:04.Z": "2024-03-02T10:30:04Z",
    "2024-03-02 10:30:00+02": "2024-03-02T08:30:00Z",
    "2024-03-02 10:30:00 -0130": "2024-03-02T12:00:00Z",
    "2024-03-02T01:00:00,5+05:00": "2024-03-01T20:00:00.5Z",
    "2024-03-02T01:00:00,2024-03-03T01:00:00": "2024-03-02T01:00:00Z",
    "2024-03-02 24h mean": "2024-03-02T00:00:00Z",
    "2024-03-02 10-20 cm": "2024-03-02T10:00:00Z",
    "2024-03-02 10-03": "2024-03-02T13:00:00Z",
    "2024-03-02 1200 stations": "2024-03-02T00:00:00Z",
    "2024-03-02T24:00:00Z": "2024-03-03T00:00:00Z",
    "2024-03-02T020304+05:00": "2024-03-01T21:03:04Z",
    "2024-03-02T0203-0100": "2024-03-02T03:03:00Z",
    "1901-01-01T00:00:00+00:09:21": "1900-12-31T23:50:39Z",
}
INVALID_TIMES = [
    *(f"{date}T00:00:00Z" for date in ("2023-02-29", "1900-02-29", "2024-04-31", "2024-13-01")),
    *(f"{date}T00:00:00Z" for date in ("2024-00-10", "2024-01-00", "2024-3-1", "12024-03-01")),
    *(f"2024-03-01T{time}" for time in ("24:00:01Z", "24:00:00.1Z", "12:30.5+05", "123Z")),
    *(f"2024-03-01T{time}" for time in ("12:60:00Z", "23:59:61Z", "12:00:60Z")),
    *(f"2024-03-01T23:59:{time}" for time in ("60+01:00", "00+24:00", "00+01:60")),
    *("unknown", "", "12:00:00Z", " 2024-03-01T00:00:00Z", "2024/03/01", "2024 report"),
    "\N{FULLWIDTH DIGIT TWO}024-03-01T00:00:00Z",
]
TIMES = [text for row in INSTANTS for text in row]
VALUES = [*TIMES, *OTHER_SPELLINGS, *INVALID_TIMES, 2024, True, None, {"utc": TIMES[0]}]


def build_table(values):
    """The source of a row is its index in `values`."""
    manifest = Manifest(exchange_id="test", dimensions=2)
    vectors = np.random.default_rng(0).random((len(values), 2))
    metadata = [{"x": value} for value in values]
    batch = build_batch(manifest, "a", vectors, list(map(str, range(len(values)))), metadata)
    table = DescriptorTable(manifest)
    table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    return table


def build_query(condition):
    return Query(bytes(8), 1000, filter=compile_filter({"metadata.x": condition}))


def select_values(table, values, condition):
    """Return the matching values, on which the oracle and the searches agree."""
    query, view = build_query(condition), table.freeze_view()
    selection = search_view(view, query, KEY_SPACE)
    view.work += 1 << 40  # Masks are due, and so the index is built.
    assert search_view(view, query, KEY_SPACE) == selection
    hits = HITS_DECODER.decode(selection.encoded_hits)
    rows = sorted(int(json.loads(payload)["source"]) for *_, payload in hits)
    conditions = {"metadata.x": condition}
    expected = [value for value in values if matches_filter(conditions, {"metadata": {"x": value}})]
    assert [values[row] for row in rows] == expected, condition
    return expected


@pytest.fixture(scope="module")
def table():
    return build_table(VALUES)


def test_utc_bound_orders_rfc_3339_times_and_matches_nothing_else(table):
    for index, row in enumerate(INSTANTS):
        slices = [INSTANTS[index + 1 :], INSTANTS[index:], INSTANTS[:index], INSTANTS[: index + 1]]
        for operator, rows in zip(OPERATORS, slices, strict=True):
            for text in row:
                expected = [row_id for other_row in rows for row_id in other_row]
                assert select_values(table, VALUES, {operator: {"utc": text}}) == expected


def test_time_bound_also_reads_other_spellings(table):
    assert select_values(table, VALUES, {"lte": {"time": "9999"}}) == [
        *TIMES[:-1],
        *OTHER_SPELLINGS,
    ]
    for text, instant in OTHER_SPELLINGS.items():
        bound = {"time": instant.removesuffix("Z")}
        assert text in select_values(table, VALUES, {"gte": bound, "lte": bound})


@pytest.mark.parametrize(
    ("period", "expected"),
    [("2016", INSTANTS[3:6]), ("2024-02", INSTANTS[9:10]), ("2017-01-01", INSTANTS[6:9])],
)
def test_year_month_or_day_as_a_bound_is_the_whole_period(table, period, expected):
    bound, texts = {"time": period}, [text for row in expected for text in row]
    assert select_values(table, VALUES, {"gte": bound, "lte": bound}) == texts
    for operator in ("gt", "lt"):
        assert not set(texts) & set(select_values(table, VALUES, {operator: bound}))


def draw_time(rng):
    """Return text, and its seconds by the standard library."""
    zone = datetime.timezone(datetime.timedelta(minutes=rng.choice([0, rng.randint(-1439, 1439)])))
    start = datetime.datetime(rng.choice([2, 1900, 2000, 2023, 2024, 9998]), 2, 27, tzinfo=zone)
    time = start + datetime.timedelta(seconds=rng.randrange(rng.choice([3, 300_000, 30_000_000])))
    fraction = rng.choice(["", ".0", ".5", ".50", ".05", ".0000000001"])
    text = time.isoformat(rng.choice("Tt "))
    offset = text[19:].replace("+00:00", rng.choice(["Z", "z", "+00:00", "-00:00"]))
    return text[:19] + fraction + offset, int(time.timestamp()) + Fraction(f"0{fraction}")


def test_random_instants_order_as_in_the_standard_library():
    rng = random.Random(0)
    seconds = dict(draw_time(rng) for _ in range(900))
    values = list(seconds)
    table = build_table(values)
    for _ in range(40):
        low, high = sorted(rng.sample(values, 2), key=seconds.get)
        expected = [text for text in values if seconds[low] < seconds[text] <= seconds[high]]
        assert select_values(table, values, {"gt": {"utc": low}, "lte": {"utc": high}}) == expected


def test_damaged_times_lists_and_other_operators_agree_with_the_oracle():
    rng = random.Random(0)

    def draw_value():
        text = rng.choice([*TIMES, *OTHER_SPELLINGS])
        index = rng.randrange(len(text))
        replacement = rng.choice([text[index], "", *"0169:-+., TZx\n\x14é"])
        return text[:index] + replacement + rng.choice([text[index + 1 :], text[index:], ""])

    values = [rng.choice([draw_value(), [draw_value(), rng.choice(VALUES)]]) for _ in range(1000)]
    table, match_count = build_table(values), 0
    for _ in range(120):
        operands = {"in": rng.sample(TIMES, 9), "not_in": rng.sample(TIMES, 9), "prefix": "20"}
        for operator in OPERATORS:
            text = rng.choice(TIMES)
            period = text[: rng.choice([4, 7, 10, 16])]
            operands[operator] = rng.choice([{"utc": text}, {"time": period}, {"time": text}, text])
        condition = dict(rng.sample(sorted(operands.items()), rng.randint(1, 3)))
        match_count += bool(select_values(table, values, condition))
    assert match_count > 60


def test_index_bounds_the_work_of_a_selective_time_bound():
    start = datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC)
    zones = [datetime.timezone(datetime.timedelta(hours=hours)) for hours in range(-11, 13)]
    times = [start + datetime.timedelta(minutes=row) for row in range(20_000)]
    table = build_table([time.astimezone(zones[time.minute % 24]).isoformat() for time in times])
    query = build_query(
        {"gte": {"utc": "2024-01-05T00:00:00Z"}, "lt": {"time": "2024-01-05T00:20"}}
    )
    assert table.try_search(query, KEY_SPACE, 30_000) is None
    search_view(table.freeze_view(), query, KEY_SPACE)
    assert len(HITS_DECODER.decode(table.try_search(query, KEY_SPACE, 5000).encoded_hits)) == 20
    text_query = build_query({"prefix": "2024-01-05T00:00:00-11"})
    selection = search_view(table.freeze_view(), text_query, KEY_SPACE)
    assert len(HITS_DECODER.decode(selection.encoded_hits)) == 1


@pytest.mark.parametrize("text", [*INVALID_TIMES, *OTHER_SPELLINGS, 1, None])
def test_utc_bound_must_be_rfc_3339(text):
    with pytest.raises(InvalidRequestError, match="gt must be an RFC 3339 time"):
        build_query({"gt": {"utc": text}})


def test_time_bound_must_be_iso_8601():
    for text in (*INVALID_TIMES, "2024-03-02 10:30:02 UTC", 2024):
        with pytest.raises(InvalidRequestError, match="gt must be an ISO 8601 date or time"):
            build_query({"gt": {"time": text}})
    for bound in ({}, {"date": "2024"}, {"utc": TIMES[0], "time": "2024"}):
        with pytest.raises(InvalidRequestError, match="one of the keys utc, time and text"):
            build_query({"gt": bound})
