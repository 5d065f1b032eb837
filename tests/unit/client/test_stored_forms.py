"""Filters match and order times and decimals, whether a client or `import` stored them."""

import datetime
import decimal
import itertools
import json
import operator

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from topicring.client.encoding import copy_as_json, copy_filter
from topicring.files.arrow_values import convert_column
from topicring.model.errors import InvalidRequestError
from topicring.model.filters import compile_filter
from topicring.oracle.filters import matches_filter

COMPARISONS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
MIDNIGHT = datetime.datetime(2024, 3, 1, tzinfo=datetime.UTC)
NANOSECONDS = [0, 1, 1000, 250_000_000, 250_000_001, 10**9]


def encode_value(value):
    return json.loads(bytes(copy_as_json(value)))


def import_value(value, data_type):
    return convert_column(pa.field("x", data_type), pa.array([value], data_type), False)[0]


def is_match(condition, stored):
    conditions = json.loads(bytes(copy_filter({"metadata.x": condition})))
    return matches_filter(conditions, {"metadata": {"x": stored}})


@pytest.mark.parametrize("zone", ["UTC", "Europe/London"])
def test_bounds_order_timestamps_within_a_second(zone):
    values = [pd.Timestamp("2024-03-01", tz=zone) + pd.Timedelta(count) for count in NANOSECONDS]
    for value, bound, name in itertools.product(values, values, COMPARISONS):
        assert is_match({name: bound}, encode_value(value)) == COMPARISONS[name](value, bound)


@pytest.mark.parametrize(
    ("zone", "expected"),
    [
        ("UTC", "2024-03-01T00:00:00Z"),
        ("UTC", "2024-03-01T00:00:00.250000Z"),
        ("Europe/Paris", "1901-01-01T00:00:00+00:09:21"),
        ("Africa/Monrovia", "1970-06-01T00:00:00-00:44:30"),
    ],
)
def test_timestamp_keeps_its_offset_and_the_utc_form_of_release_0_4(zone, expected):
    value = pd.Timestamp(datetime.datetime.fromisoformat(expected).astimezone(datetime.UTC))
    value = value.tz_convert(zone)
    pandas_form = expected.replace("Z", "+00:00")
    assert encode_value([value, {value}]) == [pandas_form, [pandas_form]]
    assert encode_value(value.to_pydatetime()) == expected
    for unit in ("ms", "us", "ns"):
        assert import_value(value, pa.timestamp(unit, zone)) == expected


@pytest.mark.parametrize("stored", ["2024-03-01T00:00:00+00:00", "2024-03-01T00:00:00Z"])
@pytest.mark.parametrize("value", [MIDNIGHT, pd.Timestamp(MIDNIGHT)], ids=["datetime", "pandas"])
def test_filter_matches_both_utc_forms(value, stored):
    assert is_match({"lte": value}, encode_value(value))
    for condition in (value, {"in": [value]}, {"in": pd.Series([value])}, {"gte": value}):
        assert is_match(condition, stored)
    assert not is_match({"gt": value}, encode_value(value))
    assert not is_match({"lt": value}, stored)
    assert not is_match({"not_in": [value]}, stored)


@pytest.mark.parametrize("name", COMPARISONS)
def test_duration_is_stored_but_refused_as_a_bound(name):
    duration = pd.Timedelta(seconds=5)
    for value in (duration, duration.to_pytimedelta(), duration.as_unit("ns").to_timedelta64()):
        assert encode_value(value) == import_value(duration, pa.duration("ns")) == "PT5S"
        assert is_match(value, "PT5S")
        with pytest.raises(InvalidRequestError, match=f"{name} cannot compare durations"):
            copy_filter({"metadata.x": {name: value}})


def test_decimal_matches_number_of_a_client_and_text_of_import():
    value = decimal.Decimal("1.50")
    for stored in (encode_value(value), import_value(value, pa.decimal128(3, 2))):
        assert is_match(value, stored)
        assert not is_match({"not_in": [value]}, stored)
    assert is_match({"gte": value}, 10)


@pytest.mark.parametrize("name", ["gte", "lt"])
def test_whole_second_bound_orders_z_forms(name):
    for count in (-(10**6), -1, 0, 1, 250_000, 10**6):
        value = MIDNIGHT + datetime.timedelta(microseconds=count)
        assert is_match({name: MIDNIGHT}, encode_value(value)) == COMPARISONS[name](value, MIDNIGHT)


@pytest.mark.parametrize(
    ("name", "bound", "value"),
    [
        ("lte", pd.Timestamp(MIDNIGHT), MIDNIGHT),
        ("lte", MIDNIGHT, MIDNIGHT.replace(microsecond=1)),
        ("gt", pd.Timestamp(MIDNIGHT), MIDNIGHT),
        ("gt", MIDNIGHT, MIDNIGHT.replace(microsecond=1)),
        ("lt", MIDNIGHT.replace(microsecond=1), MIDNIGHT),
    ],
)
def test_bound_orders_z_form_in_its_own_second(name, bound, value):
    assert is_match({name: bound}, encode_value(value)) == COMPARISONS[name](value, bound)


@pytest.mark.parametrize("bound", [MIDNIGHT, pd.Timestamp(MIDNIGHT)], ids=["datetime", "pandas"])
def test_gt_matches_a_list_that_also_holds_the_bound(bound):
    assert is_match({"gt": bound}, encode_value([MIDNIGHT, MIDNIGHT.replace(day=2)]))


@pytest.mark.parametrize("unit", ["M", "h", "m", "ms", "us", "ns"])
def test_datetime64_filter_matches_the_form_of_release_0_4(unit):
    values = np.datetime64("2024-03-01", unit) + np.array([-1, 0, 1, 250, 1000])
    assert encode_value(values[1]) == ("2024-03-01" if unit == "M" else "2024-03-01T00:00:00")
    for value, operand in itertools.product(values, values):
        for stored in (str(value), encode_value(value)):
            for condition in (operand, {"in": [operand]}, {"in": np.array([operand])}):
                assert is_match(condition, stored) == (value == operand)
            assert is_match({"not_in": [operand]}, stored) == (value != operand)
            for name, compare in COMPARISONS.items():
                assert is_match({name: operand}, stored) == compare(value, operand)


@pytest.mark.parametrize("create_array", [pd.Series, pd.DatetimeIndex, pd.array])
@pytest.mark.parametrize("text", ["2020-01-01", "2020-01-01 05:00:00", "2020-01-01 00:00:00+00:00"])
def test_pandas_times_match_their_csv_text_as_in_release_0_4(create_array, text):
    times = create_array(pd.to_datetime([text]))
    for stored in (text, encode_value(times[0])):
        assert is_match({"in": times}, stored)
        assert not is_match({"not_in": times}, stored)
    assert not is_match({"in": times}, text.replace("01-01", "01-02"))


@pytest.mark.parametrize("zone", [None, "UTC"])
@pytest.mark.parametrize("repeat_count", [1, 100])
def test_1000_different_pandas_times_fit_the_limits(zone, repeat_count):
    times = pd.date_range("2020-01-01 00:00:00.000000001", periods=1000, tz=zone)
    days = pd.Series(times.repeat(repeat_count))
    assert compile_filter(json.loads(bytes(copy_filter({"metadata.x": {"in": days}}))))


@pytest.mark.parametrize(
    "create_array",
    [
        pd.Series,
        np.array,
        pa.array,
        pd.Categorical,
        lambda values: pd.Series(values, dtype=pd.ArrowDtype(pa.decimal128(3, 2))),
    ],
)
def test_array_of_decimals_matches_like_a_list(create_array):
    value = decimal.Decimal("1.50")
    for stored in (encode_value(value), import_value(value, pa.decimal128(3, 2))):
        assert is_match({"in": create_array([value])}, stored)
        assert not is_match({"not_in": create_array([value])}, stored)


def test_zero_dimensional_duration_array_is_refused_as_a_bound():
    with pytest.raises(InvalidRequestError, match="gte cannot compare durations"):
        copy_filter({"metadata.x": {"gte": np.array(5, "timedelta64[s]")}})


@pytest.mark.parametrize(
    "create_number",
    [float, decimal.Decimal, np.float32, np.float64, lambda x: np.array([float(x)])],
)
def test_infinity_is_refused_and_nan_is_missing(create_number):
    assert encode_value({"x": create_number("nan")})["x"] in (None, [None])
    for text in ("inf", "-inf"):
        with pytest.raises(InvalidRequestError, match="no infinity"):
            encode_value({"x": [create_number(text)]})
