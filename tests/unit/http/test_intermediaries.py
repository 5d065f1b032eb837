"""What caches, proxies and monitoring need from a peer."""

import http.client
import socket
import time
from urllib.parse import urljoin

import pytest

from tests.support.http_requests import register_rows
from topicring.server.http import connections


@pytest.mark.parametrize(
    "target",
    [
        "/v1/descriptors",
        f"/v1/descriptors/{'0' * 96}",
        "/v1/ring",
        "/readyz",
        "/metrics",
        "/absent",
    ],
)
def test_no_response_may_be_cached(server, target):
    register_rows(server, 1000)  # A large response takes another path.
    assert server.send_request("GET", target).headers["Cache-Control"] == "no-store"


@pytest.mark.parametrize(("path", "expected_status"), [("/v1/descriptors", 401), ("/absent", 404)])
def test_refusal_instead_of_100_continue_closes_the_connection(server, path, expected_status):
    with socket.create_connection(("127.0.0.1", server.port), 60) as client:
        head = "HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"
        client.sendall(f"POST {path} {head}".encode())
        with http.client.HTTPResponse(client) as response:
            response.begin()
            assert (response.status, response.headers["Connection"]) == (expected_status, "close")


def test_openapi_keeps_the_path_prefix_of_a_proxy(server):
    (entry,) = server.openapi["servers"]
    assert urljoin("https://a.test/index/openapi.json", entry["url"]) == "https://a.test/index/"


def test_error_counters_start_at_zero(server):
    text = server.send_request("GET", "/metrics").body
    for name in ("http_errors", "batch_item_errors"):
        assert f'topicring_{name}_total{{code="clock_skew"}} 0.0' in text


def test_slow_reader_gets_the_whole_page(server, monkeypatch):
    rows = [{"vector": [0, 0, 0], "source": f"{row:02000}"} for row in range(3500)]
    server.send_request("POST", "/v1/descriptors/batch", {"descriptors": rows})
    monkeypatch.setattr(connections, "STALL_TIMEOUT", 0.5)
    with socket.create_connection(("127.0.0.1", server.port), 60) as client:
        client.sendall(b"GET /v1/descriptors?limit=3500 HTTP/1.1\r\nHost: test\r\n\r\n")
        with http.client.HTTPResponse(client) as response:
            response.begin()
            for _ in range(30):  # Too little for the socket to become writable again.
                response.read(40_000)
                time.sleep(0.04)
            assert response.read().endswith(b'"next_cursor":null}')
