"""`POST /v1/facets` counts values as a filter compares them, and refuses what exceeds a limit."""

import pytest

from topicring.model import api

QUERY = {"vector": [0, 0, 0], "facets": ["metadata.x"]}


def register_values(server, values):
    for index, value in enumerate(values):
        server.register_descriptor([index / 100, 0, 0], f"s{index}", x=value)


def post_facets(server, **fields):
    return server.send_request("POST", "/v1/facets", QUERY | fields)


def test_values_are_counted_once_for_each_descriptor(server):
    objects = [{"a": 1, "b": [2]}, {"b": [2], "a": 1}]
    register_values(
        server, [1, 1.0, True, "1", None, [], ["b", "b", None, [1]], "b", *objects, 10**30]
    )
    expected = [(1, 2), ("b", 2), (objects[0], 2), (True, 1), (10**30, 1), ("1", 1), ([1], 1)]
    assert post_facets(server).body == {
        "total": 11,
        "facets": {"metadata.x": [{"value": value, "count": count} for value, count in expected]},
        "partial": False,
        "missing_ranges": [],
    }
    assert post_facets(server, k=3, facets=[]).body["total"] == 3


def test_equal_numbers_in_lists_and_objects_share_a_count(server):
    groups = [
        [[[2]], [[2.0]]],
        [{"a": [10**30, 0]}, {"a": [1e30, -0.0]}],
        *([value] for value in ([[2.5]], [["2"]], [[True]], [[1]], {"a": [int(1e30), 0]})),
    ]
    register_values(server, [value for group in groups for value in group])
    counts = [item["count"] for item in post_facets(server).body["facets"]["metadata.x"]]
    assert counts == list(map(len, groups))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"k": 10_001}, "10000"),
        ({"facets": ["licence"]}, "an item of facets must be publisher, source"),
        ({"facets": ["source"] * 17}, "16"),
        ({"vector": None}, "got neither"),
        ({"filter": {"source": {"words": 1}}}, "words must be a string"),
        ({"distinct": "source"}, "distinct"),
    ],
)
def test_invalid_request_is_refused(server, fields, message):
    response = post_facets(server, **fields)
    assert response.status in (400, 413) and message in response.body["error"]["message"]


def test_counts_are_never_cut_silently(server, monkeypatch):
    register_values(server, ["value"] * 30)
    monkeypatch.setattr(api, "MAX_FACET_HITS", 30)
    assert post_facets(server, max_distance=1).body["total"] == 30
    monkeypatch.setattr(api, "MAX_FACET_HITS", 29)
    response = post_facets(server, max_distance=1)
    assert response.status == 413 and "within max_distance" in response.body["error"]["message"]
    monkeypatch.setattr(api, "MAX_RESULT_BYTES", 100)
    response = post_facets(server)
    assert response.status == 413 and "lower k" in response.body["error"]["message"]
