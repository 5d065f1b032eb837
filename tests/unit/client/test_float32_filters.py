"""A float32 in a filter matches that value, whether a client or `import` stored it."""

import json

import numpy as np
import pandas as pd
import pytest

from topicring.client import queries
from topicring.client.encoding import convert_descriptor, encode_body
from topicring.oracle.filters import matches_filter

DECIMALS = [0.1, 0.5, 0.7]  # Widening raises 0.1 and lowers 0.7.
FRAME = pd.DataFrame({"x": np.float32(DECIMALS), "y": [1.0, 2.0, 3.0]})


def find_matches(condition):
    """Return which rows match: with the shortest decimals, as float32, and as widened by pandas."""
    request = queries.build_request(1, False, {"metadata.x": condition}, None, None)
    conditions = json.loads(encode_body(request))["filter"]
    return [
        matches_filter(conditions, json.loads(encode_body(convert_descriptor([1], "s", row))))
        for frame in (pd.DataFrame({"x": DECIMALS}), FRAME[["x"]], FRAME)
        for _, row in frame.iterrows()
    ]


@pytest.mark.parametrize("value", FRAME["x"].to_numpy())
def test_float32_matches_both_stored_forms(value):
    column = FRAME["x"]
    for condition, expected in [
        (value, column == value),
        ({"in": [value, "text"]}, column == value),
        ({"in": column[column == value]}, column == value),
        ({"not_in": {value}}, column != value),
        ({"gt": value}, column > value),
        ({"gte": value}, column >= value),
        ({"lt": value}, column < value),
        ({"lte": value}, column <= value),
    ]:
        assert find_matches(condition) == expected.tolist() * 3, condition


def test_float64_matches_only_itself():
    assert find_matches(0.1) == [True] + [False] * 8


@pytest.mark.parametrize("index", range(len(FRAME)))
def test_widened_filter_value_matches_float32(index):
    column, value = FRAME["x"], FRAME["x"].tolist()[index]
    for condition, expected in [
        (value, column == value),
        ({"gte": value}, column >= value),
        ({"lte": value}, column <= value),
    ]:
        assert find_matches(condition)[len(DECIMALS) :] == expected.tolist() * 2, condition
