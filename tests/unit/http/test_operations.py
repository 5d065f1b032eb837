import random
import time
import uuid
from unittest import mock

import openapi_spec_validator
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tests.support.fake_peer import create_intervals, create_record
from tests.support.http_requests import register_rows
from topicring.model.errors import OutcomeUnknownError, OverloadedError, UnavailableError
from topicring.model.impairment import Impairment
from topicring.model.manifest import Fit
from topicring.model.request_id import format_request_id, generate_request_id, get_issue_time
from topicring.model.ring import HandoffSummary
from topicring.server.http import reads


def list_pages(server, parameters):
    pages, cursor = [], ""
    while cursor is not None:
        page = server.send_request("GET", f"/v1/descriptors?{parameters}&cursor={cursor}").body
        pages.append([descriptor["id"] for descriptor in page["descriptors"]])
        cursor = page["next_cursor"]
    return pages


def test_descriptor_lifecycle_keeps_text_verbatim(server):
    source = 'https://data.test/"},\\ é 海 %b'
    descriptor_id = server.register_descriptor([3, 4, 0], source, title="<b>", nested={"a": [1]})
    fields = {
        "id": descriptor_id,
        "source": source,
        "publisher": "alice",
        "metadata": {"title": "<b>", "nested": {"a": [1]}},
    }
    path = f"/v1/descriptors/{descriptor_id}"
    assert server.send_request("GET", path).body == {**fields, "vector": [3, 4, 0]}
    assert server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}).body == {
        "results": [{**fields, "distance": 5.0}],
        "partial": False,
        "missing_ranges": [],
        "stats": {"peers_contacted": 2, "ranges_searched": 1, "rounds": 1},
    }
    assert server.send_request("DELETE", path).body == {"deleted": True}
    assert server.send_request("DELETE", path).body == {"deleted": False}
    assert server.send_request("GET", path).status == 404
    assert server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}).body["results"] == []


def test_query_like_reports_missing_and_searched_ranges(server):
    ids = [server.register_descriptor([value, 0, 0]) for value in (0, 5, 6)]
    low, high = create_intervals(2)
    server.coordinator.searched, server.coordinator.missing = [low], [high]
    body = server.send_request("POST", "/v1/query", {"like": ids[2], "k": 2, "explain": True}).body
    assert [hit["id"] for hit in body["results"]] == [ids[2], ids[1]]
    assert body["partial"] is True
    assert body["missing_ranges"] == [{"start": high.start.hex(), "end": None}]
    assert body["stats"]["searched_ranges"] == [{"start": "0" * 96, "end": low.end.hex()}]


@pytest.mark.parametrize("row_count", [0, 1, 257, 10_000])
def test_batch_results_are_in_request_order(server, row_count):
    response = register_rows(server, row_count)
    keys = [key.hex() for key in server.coordinator.rows]
    assert (response.status, len(keys)) == (200, row_count)
    assert response.body["results"] == [{"id": key} for key in keys]
    response = server.send_request("POST", "/v1/descriptors/delete", {"ids": keys})
    assert response.body["results"] == [{"id": key, "deleted": True} for key in keys]


@pytest.mark.parametrize(
    ("error_type", "expected"), [(OverloadedError, "1"), (UnavailableError, None)]
)
def test_batch_with_overloaded_items_has_retry_after(server, error_type, expected):
    server.coordinator.row_errors = [None, error_type("reason")]
    assert register_rows(server, 2).headers["Retry-After"] == expected


def test_batch_with_failed_items_is_207(server):
    server.coordinator.row_errors = [UnavailableError("down"), None, OutcomeUnknownError("lost")]
    response = register_rows(server, 3)
    assert response.status == 207
    assert [result.get("error") for result in response.body["results"]] == [
        {"code": "unavailable", "message": "down"},
        None,
        {"code": "outcome_unknown", "message": "lost"},
    ]


def test_only_publisher_or_administrator_deletes(server, authority):
    descriptor_id = server.register_descriptor([1, 2, 3], token=authority.issue_token("bob"))
    path = f"/v1/descriptors/{descriptor_id}"
    assert server.send_request("DELETE", path).status == 403
    response = server.send_request(
        "POST", "/v1/descriptors/delete", {"ids": [descriptor_id, "0" * 96]}
    )
    foreign, absent = response.body["results"]
    assert (response.status, foreign["error"]["code"], absent["deleted"]) == (
        207,
        "forbidden",
        False,
    )
    token = authority.issue_token("root", is_administrator=True)
    assert server.send_request("DELETE", path, token=token).body == {"deleted": True}


def test_listing_pages_and_filters(server, monkeypatch):
    ids = [result["id"] for result in register_rows(server, 600).body["results"]]
    ordered = sorted(ids)
    assert list_pages(server, "limit=400") == [ordered[:400], ordered[400:]]
    assert list_pages(server, "publisher=alice&source=s5") == [[ids[5]]]
    assert list_pages(server, "publisher=bob") == [[]]
    monkeypatch.setattr(reads, "MAX_PAGE_BYTES", 1)
    assert list_pages(server, "limit=") == [ordered[:256], ordered[256:512], ordered[512:]]


def test_only_a_large_page_pauses_for_queries(server, monkeypatch):
    register_rows(server, 600)
    yield_to_queries = mock.AsyncMock()
    monkeypatch.setattr(server.coordinator.admission, "yield_to_queries", yield_to_queries)
    list_pages(server, "source=s5")
    assert yield_to_queries.await_count == 0
    list_pages(server, "limit=600")
    assert yield_to_queries.await_count == 3


# The kernel counts a request's age in ticks of 4 ms, and a write's timeout excludes that age.
@mock.patch("topicring.server.http.connections.Connection.measure_request_age", lambda *_: 0.0)
def test_timeout_and_idempotency_key_reach_the_coordinator(server, monkeypatch):
    # A read's timeout excludes it too, while the event loop lags.
    monkeypatch.setattr("topicring.server.http.server.measure_receive_age", lambda _: 0.0)
    server.peer.runtime.get_time = lambda: 100.0
    request_id = generate_request_id(1234.5, random.Random(1))
    key = format_request_id(request_id)
    assert (uuid.UUID(key).version, get_issue_time(request_id)) == (7, 1234.5)
    start_time = time.time()
    path = f"/v1/descriptors/{server.register_descriptor([1, 2, 3])}"
    server.send_request("GET", path)
    server.send_request("DELETE", f"{path}?timeout_ms=250", headers={"Idempotency-Key": key})
    assert server.coordinator.timeouts == [15, 2, 0.25]
    generated_id, given_id = server.coordinator.request_ids
    assert given_id == request_id + b"alice"
    assert start_time - 0.01 <= get_issue_time(generated_id) <= time.time()


def test_ring_reports_health_and_handoffs(server):
    low, high = create_intervals(2)
    handoff = HandoffSummary("source", 1, high)
    degraded = create_record(
        1, high, unreachable_ids=(41,), impairments=((45, Impairment.SLOW_DISK),), handoff=handoff
    )
    server.peer.set_records([create_record(0, low, descriptor_count=7), degraded])
    first, last = server.send_request("GET", "/v1/ring").body["ranges"]
    assert (first["start"], first["end"], last["end"]) == ("0" * 96, last["start"], None)
    assert (first["leader"], first["learners"], first["descriptor_count"]) == (
        "peer-0",
        ["peer-5"],
        7,
    )
    assert (first["under_replicated"], last["under_replicated"]) == (False, True)
    assert (last["unreachable"], last["lagging"]) == (["peer-41"], ["peer-45"])
    assert last["impairments"] == {"peer-45": "slow_disk"}
    assert last["handoff"]["partner"] == first["group"]


def test_exchange_reports_a_fitted_grid_without_its_planes(server):
    unfitted = server.send_request("GET", "/v1/exchange").body
    assert unfitted["fitted"] is False
    server.peer.manifest = replace(server.peer.manifest, planes=b"planes")
    assert server.send_request("GET", "/v1/exchange").body == {**unfitted, "fitted": True}


def test_status_has_the_measured_and_the_predicted_peers_per_query(server):
    assert "peers_per_query" not in server.send_request("GET", "/v1/status").body
    fit = Fit(sample_digest="", expected_peers=9, tile_paths=(), fitted_fanout=3, default_fanout=2)
    server.peer.manifest = replace(server.peer.manifest, fit=fit)
    stats = server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}).body["stats"]
    status = server.send_request("GET", "/v1/status").body
    assert status["peers_per_query"] == stats["peers_contacted"]
    assert (status["expected_peers_per_query"], status["expected_peers"]) == (2, 9)


def test_status_exchange_and_probes(server):
    assert server.send_request("GET", "/v1/exchange").body["bounds"] == [-1, 2]
    status = server.send_request("GET", "/v1/status?memory=true").body
    assert (status["name"], status["range"]) == ("peer-0", {"start": "0" * 96, "end": None})
    assert status["pss_bytes"] > 0
    assert server.send_request("GET", "/readyz").status == 200
    server.peer.unready_reason = "no lease"
    response = server.send_request("GET", "/readyz")
    assert (response.status, response.body["error"]["message"]) == (503, "no lease")
    assert server.send_request("HEAD", "/livez").status == 200


def test_metrics_count_requests_refusals_and_under_replication(server):
    (interval,) = server.coordinator.missing = create_intervals(1)
    server.peer.set_records([create_record(0, interval, member_count=4)])
    server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]})
    server.send_request("POST", "/v1/query", {})
    samples = {
        (sample.name.removeprefix("topicring_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(server.send_request("GET", "/metrics").body)
        for sample in family.samples
    }
    assert samples["http_request_duration_seconds_count", "query", "200"] == 1
    assert samples["http_errors_total", "invalid_request"] == 1
    assert samples[("query_peers_contacted_sum",)] == 2
    bounds = ("1.0", "2.0", "4.0", "+Inf")
    assert [samples["query_peers_contacted_bucket", bound] for bound in bounds] == [0, 1, 1, 1]
    assert samples[("partial_answers_total",)] == 1
    assert samples[("ring_under_replicated_ranges",)] == 1


def test_openapi_description_is_valid(server):
    openapi_spec_validator.validate(server.openapi)
    assert set(server.openapi["paths"]["/v1/descriptors/{id}"]) == {"get", "delete"}
