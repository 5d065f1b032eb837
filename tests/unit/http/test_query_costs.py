"""Options and batches are admitted by their cost, and never in the class of plain queries."""

import json

import msgspec
import pytest

from topicring.coordinator.admission import MAX_COST, RequestClass
from topicring.model.errors import InvalidRequestError
from topicring.server.http.decoding import decode_body
from topicring.server.http.queries import _estimate_batch, _estimate_query


def estimate_demand(estimator, document):
    body = json.dumps(document).encode()
    return estimator(len(body), body, {})


@pytest.mark.parametrize(
    "option",
    [{"filter": {"source": "a"}}, {"distinct": "source"}, {"max_distance": 0}, {"after": {}}],
)
def test_an_option_leaves_the_class_of_plain_queries(option):
    assert estimate_demand(_estimate_query, option)[0] is RequestClass.LARGE_READ
    unused = dict.fromkeys(option)
    assert estimate_demand(_estimate_query, unused) == estimate_demand(_estimate_query, {})


def test_the_cost_of_a_batch_grows_with_its_queries_and_is_admissible():
    batches = [[], [{}] * 100, [{"k": 100}] * 100, [{"k": 100, "filter": {"source": "a"}}] * 100]
    batches.append([{}] * 100_000)
    demands = [estimate_demand(_estimate_batch, {"queries": queries}) for queries in batches]
    assert {request_class for request_class, _ in demands} == {RequestClass.LARGE_READ}
    costs = [cost for _, cost in demands]
    assert costs == sorted(set(costs)) and costs[-1] < MAX_COST


@pytest.mark.parametrize("estimator", [_estimate_query, _estimate_batch])
def test_a_large_invalid_body_is_charged_for_its_size(estimator):
    request_class, cost = estimate_demand(estimator, {"vector": [[0] * 16] * 5000})
    assert request_class is RequestClass.LARGE_READ and cost > 10_000


def test_the_search_for_an_invalid_value_is_bounded():
    body = json.dumps([[[]] * 200] * 200 + [float("nan")]).encode()
    with pytest.raises(InvalidRequestError, match="not valid JSON"):
        decode_body(msgspec.json.Decoder(), body)
