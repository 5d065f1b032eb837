import contextlib
import socket
import threading
from unittest import mock

import pytest

from topicring.client.effects import HttpRequest, TransportFailure
from topicring.client.http_messages import InvalidResponseError, ResponseParser, format_request_head
from topicring.client.sync_transport import SyncTransport

OK = b"HTTP/1.1 200 OK\r\n"
SIZED = OK + b"Content-Length: 4\r\n\r\nbody"
CHUNKED = OK + b"Transfer-Encoding: chunked\r\n\r\n2\r\nbo\r\n2\r\ndy\r\n"


def parse_response(data, step):
    parser = ResponseParser()
    for start in range(0, len(data) + step, step):
        if not parser.is_complete:
            parser.feed_data(data[start : start + step])
    return parser


@pytest.mark.parametrize("step", [1, 1 << 16])
@pytest.mark.parametrize(
    ("data", "is_keep_alive"),
    [
        (SIZED, True),
        (SIZED.replace(b"\r\n", b"\n"), True),
        (b"HTTP/1.1 103 Early Hints\r\nRetry-After: 1\r\n\r\n" + SIZED, True),
        (b"HTTP/1.1 100 Continue\r\n\r\n" + SIZED, True),
        (CHUNKED + b"0\r\nRetry-After: 1\r\n\r\n", True),
        (SIZED.replace(OK, OK + b"Connection: close\r\n"), False),
        (SIZED.replace(b"1.1", b"1.0"), False),
        (OK + b"\r\nbody", False),
    ],
)
def test_each_framing_gives_the_body(data, is_keep_alive, step):
    parser = parse_response(data, step)
    assert (parser.status, b"".join(parser.body_parts)) == (200, b"body")
    assert (parser.is_complete, parser.is_keep_alive) == (True, is_keep_alive)
    assert parser.get_header("Retry-After") is None


@pytest.mark.parametrize("surplus", [b"x", b"HTTP/1.1 4", SIZED.replace(b"200", b"408")])
def test_surplus_bytes_end_the_connection_and_change_nothing(surplus):
    parser = parse_response(SIZED + surplus, 1 << 16)
    assert (parser.status, parser.body_parts, parser.is_keep_alive) == (200, [b"body"], False)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "closed without a response"),
        (OK + b"Content-Le", "closed without a response"),
        (SIZED[:-1], "closed after 3 bytes"),
        (CHUNKED, "closed after 4 bytes"),
        (b"SSH-2.0-OpenSSH\r\n", "no valid HTTP"),
        (OK + b"Content-Length: 3\r\nContent-Length: 4\r\n\r\nbody", "no valid HTTP"),
        (b"HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n", "no valid HTTP"),
        pytest.param(OK + b"A: b\r\n" * 20_000, "headers exceed", id="headers"),
        pytest.param(b"HTTP/1.1 100 Continue\r\n\r\n" * 5000, "headers exceed", id="interim"),
    ],
)
def test_broken_response_is_an_error(data, message):
    with pytest.raises(InvalidResponseError, match=message):
        parse_response(data, 1000)


def test_header_names_ignore_case_and_repeated_values_are_joined():
    parser = parse_response(SIZED.replace(OK, OK + b"a-b: 1 \r\nA-B: \xe9\r\nC:\r\n"), 1)
    assert (parser.get_header("A-b"), parser.get_header("c")) == ("1 , \xe9", "")


def test_interrupt_during_parsing_is_raised(monkeypatch):
    monkeypatch.setattr(ResponseParser, "on_body", mock.Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        parse_response(SIZED, 1000)


@pytest.mark.parametrize("value", ["secret\r\nA: b", "secret\n", "secret\0", "secret\u0100"])
def test_header_value_cannot_add_a_line(value):
    with pytest.raises(ValueError, match=r"^the header Authorization must be printable ASCII$"):
        format_request_head("GET", "/", "host", {"Authorization": value}, None)


@pytest.mark.parametrize(
    ("response", "connection_count"),
    [(SIZED, 1), (SIZED.replace(OK, OK + b"Connection: close\r\n"), 2), (b"nonsense", 2)],
)
def test_request_arrives_in_one_read_and_reuses_only_a_clean_connection(response, connection_count):
    received, connections = [], []

    def serve_requests():
        for _ in range(connection_count):
            connections.append(connection := listener.accept()[0])
            for _ in range(2 // connection_count):
                received.append(connection.recv(1000))
                connection.sendall(response)

    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as cleanup:
        host = f"127.0.0.1:{listener.getsockname()[1]}"
        server, transport = (
            threading.Thread(target=serve_requests, daemon=True),
            SyncTransport(None),
        )
        cleanup.callback(transport.close)
        server.start()
        request = HttpRequest(f"http://{host}/a", "POST", "/b", {"C": "d"}, b"{}", 60, 60, None)
        replies = [transport.send_request(request) for _ in range(2)]
        server.join(60)
        for connection in connections:
            connection.close()
    head = f"POST /a/b HTTP/1.1\r\nHost: {host}\r\nAccept-Encoding: identity\r\nContent-Length: 2"
    assert received == [f"{head}\r\nC: d\r\n\r\n{{}}".encode()] * 2
    for reply in replies:
        if response == b"nonsense":
            assert isinstance(reply, TransportFailure) and reply.may_have_arrived
        else:
            assert reply.body == b"body"
