"""Options and batches are admitted by their cost, and never in the class of plain queries."""

import json

import pytest

from topicring.coordinator.admission import MAX_COST, RequestClass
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
