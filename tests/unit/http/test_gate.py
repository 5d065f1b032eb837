"""Who a client is, and refusals that are sent before any handler runs."""

import http.client
import ipaddress
import json
import socket

import pytest

from topicring.coordinator.admission import Admission, RequestClass, estimate_read
from topicring.model.errors import OverloadedError
from topicring.runtime.overload import OverloadMonitor
from topicring.server.http.clients import ClientResolver
from topicring.server.http.parsing import RequestParser

BODY = b'{"vector": [0, 0, 0], "k": 500}'


def build_request(body=BODY, headers="", path="/v1/query"):
    head = f"POST {path} HTTP/1.1\r\nHost: test\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


def fetch_response(client, request):
    client.sendall(request)
    with http.client.HTTPResponse(client) as response:
        response.begin()
        headers = {name: value for name, value in response.getheaders() if name != "Date"}
        return response.status, headers, json.load(response)


def get_admitted_cost(server):
    """A ticket is released just after its response is sent, so let the server's thread finish."""
    server.send_request("GET", "/unknown")
    return server.coordinator.admission.cost


@pytest.fixture
def admissions(server, monkeypatch):
    """The arguments of each admission. Large reads are refused."""
    calls, admit_request = [], Admission.admit_request

    def refuse_large_reads(admission, client, demand, now):
        calls.append((client, demand))
        if demand[0] is RequestClass.LARGE_READ:
            raise OverloadedError("full")
        return admit_request(admission, client, demand, now)

    monkeypatch.setattr(Admission, "admit_request", refuse_large_reads)
    return calls


@pytest.mark.parametrize(
    ("remote_address", "forwarded_for", "expected_client"),
    [
        ("192.0.2.1", "192.0.2.2", "192.0.2.1/32"),
        ("10.0.0.1", "", "10.0.0.1/32"),
        ("10.0.0.1", "192.0.2.9, 192.0.2.2, 10.0.0.2", "192.0.2.2/32"),
        ("10.0.0.1", "192.0.2.9, unknown", "10.0.0.1/32"),
        ("::ffff:10.0.0.1", "2001:db8::1:2", "2001:db8::/64"),
    ],
)
def test_only_a_trusted_proxy_names_the_client(remote_address, forwarded_for, expected_client):
    resolver = ClientResolver([ipaddress.ip_network("10.0.0.0/8")])
    assert resolver.resolve_client(remote_address, forwarded_for) == expected_client


def test_refusal_needs_no_task_and_keeps_the_connection(server, admissions, monkeypatch):
    with socket.create_connection(("127.0.0.1", server.port), 60) as client:
        with monkeypatch.context() as patch:
            patch.delattr("topicring.server.http.server.HttpServer._run_call")
            refusal = fetch_response(client, build_request())
        assert refusal[0] == 429
        for body, expected_status in [(b'{"vector": [0, 0, 0]}', 200), (b"{", 400), (b"\xff", 400)]:
            assert fetch_response(client, build_request(body))[0] == expected_status
        assert fetch_response(client, build_request(headers="A: 1\r\nA: 2\r\n")) == refusal
    demands = [estimate_read(k) for k in (500, 20, 20, 20, 500)]
    assert admissions == [("127.0.0.1/32", demand) for demand in demands]
    assert get_admitted_cost(server) == 0


def test_pipelined_requests_get_their_responses_in_order(server, admissions):
    requests = [build_request(), build_request(b'{"vector": [0, 0, 0]}'), build_request()] * 20
    with socket.create_connection(("127.0.0.1", server.port), 60) as client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for request in requests:
            client.sendall(request)
            server.send_request("GET", "/unknown")  # Makes each request arrive by itself.
        with client.makefile("rb") as stream:
            for expected_status in [b"429", b"200", b"429"] * 20:
                assert stream.readline().split()[1] == expected_status
                stream.read(int(http.client.parse_headers(stream)["Content-Length"]))
    assert get_admitted_cost(server) == 0


def test_client_is_its_valid_token_or_else_its_address(server, admissions):
    write = b'{"vector": [0, 0, 0], "source": "s"}'
    with socket.create_connection(("127.0.0.1", server.port), 60) as client:
        for token in (server.token, "forged"):
            headers = f"Authorization: Bearer {token}\r\nX-Forwarded-For: 192.0.2.1\r\n"
            fetch_response(client, build_request(headers=headers))
            status, *_ = fetch_response(client, build_request(write, headers, "/v1/descriptors"))
            assert status == (401 if token == "forged" else 200)
    clients = [client for client, _ in admissions]
    assert clients == [clients[0], clients[0], "127.0.0.1/32"] and clients[0] != clients[2]
    assert get_admitted_cost(server) == 0


def test_repeated_head_skips_the_parser_and_changes_no_response(server, monkeypatch):
    """Only the length may differ. Anything else, also split or pipelined input, is parsed."""
    parsed, feed_data = [], RequestParser.feed_data
    monkeypatch.setattr(
        RequestParser, "feed_data", lambda *args: (parsed.append(args[1]), feed_data(*args))
    )
    path, other_body = "/v1/query?timeout_ms=%31000", b'{"vector":\r\n\r\n[1, 2, 3]}'
    requests = [
        (build_request(path=path), 200, True),
        (build_request(other_body, path=path), 200, False),
        (build_request(b'{"k": 0}', path=path), 400, False),
        (build_request(b" " * 70_000 + BODY, path=path)[:-1], None, True),
        (b"}", 200, True),
        (build_request(path=path), 200, False),
        (build_request(path=path) + build_request(b"{}", path=path)[:-1], 200, True),
        (b"}", 400, True),
        (build_request(path=path), 200, False),
        (build_request(path="/v1/query?timeout_ms=0"), 400, True),
        (build_request(headers="Content-Encoding: gzip\r\n", path=path), 415, True),
    ]
    with socket.create_connection(("127.0.0.1", int(server.url.rpartition(":")[2]))) as client:
        for request, expected_status, is_parsed in requests:
            parsed.clear()
            if expected_status is None:
                client.sendall(request)
                continue
            assert (fetch_response(client, request)[0], bool(parsed)) == (
                expected_status,
                is_parsed,
            )
    assert max(server.coordinator.timeouts) <= 1.0


def test_refusal_is_repeated_without_admission_until_it_expires(server, admissions, monkeypatch):
    with socket.create_connection(("127.0.0.1", int(server.url.rpartition(":")[2]))) as client:
        request, refusing = build_request(b'{"vector": [0, 0, 0]}'), []

        def refuse_request(admission, flow, now):
            refusing.append(admission)
            admission._shed_request(flow, "full", now + 3600)

        assert fetch_response(client, request)[0] == 200
        with monkeypatch.context() as patch:
            patch.setattr(Admission, "_may_shed_request", lambda *_: True)
            patch.setattr(Admission, "_check_shed_level", refuse_request)
            patch.setattr(
                OverloadMonitor, "shed_level", property(lambda _: 1, lambda *_: None), False
            )
            refusal = fetch_response(client, request)
        assert refusal[0] == 429
        assert [fetch_response(client, request) for _ in range(3)] == [refusal] * 3
        assert len(admissions) == 2
        refusing[0].refusal_expiry = 0.0
        assert fetch_response(client, request)[0] == 200
    assert get_admitted_cost(server) == 0
