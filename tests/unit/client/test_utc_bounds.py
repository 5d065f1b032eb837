"""A UTC bound selects stored times in time order, in each of their spellings."""

import itertools
import json
import math
from unittest import mock

import numpy as np
import pandas as pd
import pytest

from tests.unit.client.test_clients import client, client_type
from tests.unit.client.test_stored_forms import COMPARISONS, MIDNIGHT
from topicring.client.encoding import copy_filter
from topicring.curve.interval import KEY_SPACE
from topicring.index.table import HITS_DECODER, DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.errors import InvalidRequestError
from topicring.model.filters import compile_filter
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.oracle.filters import matches_filter
from topicring.server.http import queries

__all__ = ["client", "client_type"]

FRACTIONS = ["", ".0", ".000000", ".000000001", ".2", ".25", ".250", ".250000", ".250000001", ".9"]
TIMES = {
    text: pd.Timestamp(text)
    for text in map(
        "".join, itertools.product(["2024-03-01T00:00:0"], "012", FRACTIONS, ["Z", "+00:00"])
    )
}


@pytest.fixture(scope="module")
def table():
    """Each source is the JSON of its row's field."""
    manifest = Manifest(exchange_id="test", dimensions=2)
    values = [*TIMES, *map(list, zip(TIMES, reversed(TIMES), strict=True)), 1, None]
    sources, metadata = list(map(json.dumps, values)), [{"x": value} for value in values]
    batch = build_batch(manifest, "a", np.ones((len(values), 2)), sources, metadata)
    table = DescriptorTable(manifest)
    table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    return table


def search_rows(table, clauses):
    selection = table.freeze_view().search(
        Query(bytes(8), 1000, math.inf, filter=clauses), KEY_SPACE
    )
    return [json.loads(payload) for *_, payload in HITS_DECODER.decode(selection.encoded_hits)]


@pytest.mark.parametrize("names", [*zip(COMPARISONS), ("gt", "lte"), ("gte", "lt")])
def test_bounds_select_in_time_order(table, names):
    rows = search_rows(table, ())
    for index in range(len(TIMES)):
        texts = dict(zip(names, [*TIMES, *TIMES][index::3], strict=False))
        matches = {
            text
            for text, time in TIMES.items()
            if all(COMPARISONS[name](time, TIMES[bound]) for name, bound in texts.items())
        }
        expected = [row for row in rows if matches.intersection(np.ravel(row["metadata"]["x"]))]
        bounds = {name: TIMES[text] for name, text in texts.items()}
        for conditions in (
            {"metadata.x": {name: {"utc": text} for name, text in texts.items()}},
            json.loads(bytes(copy_filter({"metadata.x": bounds}))),
        ):
            assert search_rows(table, compile_filter(conditions)) == expected
            assert [row for row in rows if matches_filter(conditions, row)] == expected


def test_bound_combines_with_other_operators(table):
    texts, rows = list(TIMES), search_rows(table, ())
    for others in ({"in": texts[::3]}, {"not_in": texts[::3]}, {"lt": texts[40]}, {"lt": 2}):
        conditions = {"metadata.x": {"gt": {"utc": texts[30]}, **others}}
        expected = [row for row in rows if matches_filter(conditions, row)]
        assert search_rows(table, compile_filter(conditions)) == expected


@pytest.mark.parametrize(
    "bound",
    [
        *({"utc": text} for text in (1, None, "2024-03-01", "12:00:00+01:00", "12:00:00")),
        {"utc": "12:00:00.0123456789Z"},
        {"utc": "12:00:00Z", "other": 1},
    ],
)
def test_malformed_bound_is_refused(bound):
    with pytest.raises(InvalidRequestError, match="must be a UTC time"):
        compile_filter({"metadata.x": {"gt": bound}})


def test_peer_of_release_0_4_gets_text_bounds(client, monkeypatch):
    refusal = InvalidRequestError(
        "filter['metadata.x'].gt must be a string or a number, got {'utc': '2024-03-01T00:00:00Z'}"
    )
    compiler = mock.Mock(side_effect=[refusal, (), refusal, refusal, (), refusal])
    monkeypatch.setattr(queries, "compile_filter", compiler)
    conditions = {"metadata.x": {"gt": MIDNIGHT}, "source": '{"utc": "a"}'}
    client.query([1, 2, 3], filter=conditions)
    assert len(client.query_many([[1, 2, 3]] * 2, filter=conditions)) == 2
    expected = mock.call({**conditions, "metadata.x": {"gt": "2024-03-01T00:00:00Z"}})
    assert compiler.mock_calls[1] == compiler.mock_calls[4] == expected
    with pytest.raises(InvalidRequestError, match="a string or a number"):
        client.query([1, 2, 3], filter={"metadata.x": {"gt": {"utc": "2024-03-01T00:00:00Z"}}})
