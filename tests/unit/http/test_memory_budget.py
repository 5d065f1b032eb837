"""Bodies, pages and facets count against the memory budget, and are released with the response."""

import contextlib
import select
import socket

import pytest

from tests.support.http_requests import register_rows
from tests.support.memory_budgets import fix_budget
from tests.support.waiting import wait_until
from topicring.runtime.memory_budget import Reservation

ROWS = [{"vector": [0, 0, 0], "source": f"{row:01000}"} for row in range(200)]
QUERY = {"vector": [0, 0, 0], "k": 1000}
REQUESTS = {
    "write": ("POST", "/v1/descriptors/batch", {"descriptors": ROWS}),
    "listing": ("GET", "/v1/descriptors?limit=3000"),
    "facets": ("POST", "/v1/facets", QUERY | {"k": 3000, "facets": ["source"]}),
    "batch": ("POST", "/v1/query/batch", {"queries": [QUERY] * 4}),
}


@pytest.mark.parametrize("name", REQUESTS)
def test_request_gets_429_while_the_budget_is_in_use(server, name):
    register_rows(server, 3000)
    budget = server.peer.runtime.memory_budget
    wait_until(lambda: not budget.request_bytes)
    with fix_budget(8 << 20):
        budget.measure_free_bytes()
        others = [Reservation(budget, owner) for owner in range(3)]
        for other in others:
            other.add_bytes((budget.request_limit - budget.request_bytes) * 3 // 4)
        assert server.send_request(*REQUESTS[name]).status == 429
        assert len(server.coordinator.rows) == 3000
        assert server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}).status == 200
        for other in others:
            other.release()
        assert server.send_request(*REQUESTS[name]).status == 200
    wait_until(lambda: not budget.request_bytes)


@pytest.mark.parametrize("name", ["write", "listing", "facets"])
def test_request_that_could_never_fit_gets_413(server, name):
    assert server.openapi  # The harness fetches it once, and it is a large body itself.
    register_rows(server, 3000)
    with fix_budget(500_000):
        server.peer.runtime.memory_budget.measure_free_bytes()
        response = server.send_request(*REQUESTS[name])
    assert response.status == 413
    assert "of memory" in response.body["error"]["message"]


def test_large_batch_arrives_whole_in_parts(server):
    register_rows(server, 1000)
    answers = server.send_request(*REQUESTS["batch"]).body["answers"]
    expected = server.send_request("POST", "/v1/query", QUERY).body
    assert answers == [expected] * 4


def test_unfinished_heads_keep_to_the_budget(server):
    budget = server.peer.runtime.memory_budget
    head = b"GET /v1/status HTTP/1.1\r\n" + b"Padding: %b\r\n" % (b"p" * 8000) * 60
    host, port = server.url.removeprefix("http://").split(":")
    with fix_budget(2 << 20), contextlib.ExitStack() as stack:
        budget.measure_free_bytes()
        clients = [stack.enter_context(socket.create_connection((host, port))) for _ in range(8)]
        for client in clients:
            with contextlib.suppress(ConnectionError):
                client.sendall(head)
        wait_until(lambda: len(select.select(clients, [], [], 0)[0]) >= 5, timeout=30)
        assert server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}).status == 200
    wait_until(lambda: not (budget.request_bytes or budget.transfers))
