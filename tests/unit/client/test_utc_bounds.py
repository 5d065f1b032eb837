"""The clients send timestamps as bounds that compare instants."""

import datetime
import json
import zoneinfo

import numpy as np
import pandas as pd
import pytest

from topicring.client.encoding import copy_filter
from topicring.model.errors import InvalidRequestError
from topicring.model.filters import compile_filter
from topicring.oracle.filters import matches_filter

MIDNIGHT = datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC)
NAIVE_MIDNIGHTS = [
    MIDNIGHT.replace(tzinfo=None),
    pd.Timestamp("2026-03-01"),
    *(np.datetime64("2026-03-01", unit) for unit in ("s", "ns")),
]
PERIODS = [MIDNIGHT.date(), *(np.datetime64("2026-03-01", unit) for unit in ("M", "D"))]
EARLIER, EQUAL = "2026-03-01T00:30:00+02:00", "2026-02-28 19:00:00-05:00"
LATER = "2026-03-01 00:00:00.000000001+00:00"


def encode_filter(condition):
    conditions = json.loads(bytes(copy_filter({"metadata.x": condition})))
    compile_filter(conditions)
    return conditions


def check_bound(bound, earlier, equal, later, others):
    values = [*earlier, *equal, *later, *others]
    expected = {"gt": later, "gte": equal + later, "lt": earlier, "lte": earlier + equal}
    for operator, matches in expected.items():
        conditions = encode_filter({operator: bound})
        assert [x for x in values if matches_filter(conditions, {"metadata": {"x": x}})] == matches


@pytest.mark.parametrize(
    "bound",
    [
        MIDNIGHT,
        MIDNIGHT.astimezone(zoneinfo.ZoneInfo("Asia/Kathmandu")),
        MIDNIGHT.astimezone(datetime.timezone(datetime.timedelta(seconds=561))),
        pd.Timestamp(MIDNIGHT),
        pd.Timestamp(MIDNIGHT).tz_convert("America/New_York"),
        *(
            {"utc": instant}
            for instant in (MIDNIGHT, *NAIVE_MIDNIGHTS, *PERIODS, "2026-03-01T00:00:00Z", EQUAL)
        ),
    ],
    ids=repr,
)
def test_bound_with_a_time_zone_compares_rfc_3339_times(bound):
    check_bound(
        bound, [EARLIER], [EQUAL], [LATER], ["unknown", "2026-03-02", "2026-03-01 12:00:00"]
    )


@pytest.mark.parametrize(
    ("bound", "last_time"),
    [
        (MIDNIGHT.date(), "2026-03-01T23:59:59.9"),
        (np.datetime64("2026-03-01"), "2026-03-01T23:59:59.9"),
        (np.datetime64("2026-03"), "2026-03-31T23:59:59.9"),
    ],
    ids=repr,
)
def test_day_or_month_as_a_bound_is_the_whole_period(bound, last_time):
    equal = [EQUAL, "2026-03-01", "2026-03-01T00:00:00", LATER, last_time]
    next_day = str(np.datetime64(last_time[:10]) + 1)
    check_bound(bound, [EARLIER, "2026-02-28"], equal, [next_day], ["unknown"])


@pytest.mark.parametrize("bound", NAIVE_MIDNIGHTS, ids=repr)
def test_bound_without_a_time_zone_is_in_utc_like_such_stored_times(bound):
    equal = [EQUAL, "2026-03-01", "2026-03-01T00:00:00"]
    check_bound(bound, [EARLIER, "2026-02-28"], equal, [LATER, "2026-03-01 12:00:00"], ["unknown"])


def test_nanoseconds_of_a_bound_count():
    for bound in (
        pd.Timestamp(LATER).tz_convert("Asia/Tokyo"),
        pd.Timestamp(LATER).to_datetime64(),
    ):
        check_bound(bound, [EQUAL], [LATER], [], [])


@pytest.mark.parametrize("bound", [pd.NaT, np.datetime64("NaT"), MIDNIGHT.timetz()], ids=repr)
def test_bound_that_is_no_instant_is_refused(bound):
    with pytest.raises(InvalidRequestError, match=r"got null|time of day"):
        encode_filter({"gte": bound})
