"""How `query_many` divides, repeats and orders its batches, on scripted replies."""

import json

import numpy as np
import pandas as pd
import pytest

from tests.support.client.scripted_replies import ScriptedShell, create_error
from topicring.client import queries
from topicring.client.effects import HttpResponse
from topicring.model.api import QueryRequest
from topicring.model.errors import InvalidRequestError, OverloadedError, TooLargeError


def create_answers(*items):
    """An item is an error code, or a number that the answer carries as its `rounds`."""
    answers = [
        {"error": {"code": item, "message": "reason"}}
        if isinstance(item, str)
        else {"results": [], "stats": {"peers_contacted": 1, "ranges_searched": 1, "rounds": item}}
        for item in items
    ]
    return HttpResponse(207, json.dumps({"answers": answers}).encode())


def run_queries(shell, vectors, k=20):
    procedure = queries.query_many(shell.session, vectors, QueryRequest(k=k), None)
    return [answer.stats.rounds for answer in shell.run_procedure(procedure)]


def list_batches(shell):
    bodies = [json.loads(request.body)["queries"] for request in shell.requests]
    return [[query["vector"][0] for query in body] for body in bodies]


def test_only_refused_queries_are_repeated_on_another_peer():
    shell = ScriptedShell(create_answers("overloaded", 1, "unavailable"), create_answers(0, 2))
    assert run_queries(shell, pd.DataFrame({"ice": [0, 1, 2]})) == [0, 1, 2]
    assert list_batches(shell) == [[0, 1, 2], [0, 2]]
    assert shell.requests[0].url != shell.requests[1].url


def test_batch_that_is_too_large_is_halved():
    shell = ScriptedShell(create_error(TooLargeError), create_answers(0, 1), create_answers(2, 3))
    assert run_queries(shell, np.arange(4).reshape(4, 1)) == [0, 1, 2, 3]
    assert list_batches(shell) == [[0, 1, 2, 3], [0, 1], [2, 3]]
    with pytest.raises(TooLargeError):
        run_queries(ScriptedShell(create_error(TooLargeError)), [[0], [1], [2]])


def test_errors_name_the_row_of_the_whole_matrix():
    shell = ScriptedShell(create_answers(*range(20)), create_answers(20, "invalid_request"))
    with pytest.raises(InvalidRequestError, match="row 21: reason"):
        run_queries(shell, np.zeros((22, 1)), k=1000)
    with pytest.raises(OverloadedError, match="row 0"):
        run_queries(ScriptedShell(create_answers("overloaded")), [[0]])
    with pytest.raises(InvalidRequestError, match=r"row 1: vector\[0\] must be finite"):
        run_queries(shell, [[0], [np.nan]])
    with pytest.raises(InvalidRequestError, match="row 0: vector must be"):
        run_queries(shell, np.zeros(16))


def test_options_that_json_would_drop_are_refused():
    with pytest.raises(InvalidRequestError, match="max_distance"):
        queries.build_request(20, False, None, None, np.float32("nan"))
    with pytest.raises(InvalidRequestError, match="after"):
        queries.build_request(20, False, None, None, None, "abc")
