import contextlib
import random

import pytest

from topicring.model.errors import InvalidRequestError
from topicring.server.http.messages import MAX_HEAD_BYTES, SLICE_BYTES, RequestParser

CHUNKED_HEAD = b"POST /chunked HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
STREAM = (
    b"GET /a%20b?source=x%26y HTTP/1.1\r\nAUTHORIZATION: Bearer token\r\n\r\n"
    + CHUNKED_HEAD
    + b"2\r\nab\r\n1;extension\r\nc\r\n0\r\nAuthorization: trailer\r\n\r\n"
    + b"POST /offer HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 2\r\n\r\n{}"
    + b"DELETE http://data.test:80/absolute/form?a=1 HTTP/1.0\r\n\r\n"
)


def parse_stream(data, chunk_bytes):
    parser = RequestParser()
    for offset in range(0, len(data), chunk_bytes):
        parser.unparsed += data[offset : offset + chunk_bytes]
        while parser.unparsed:
            parser.parse_slice()
    return list(parser.requests)


def test_requests_do_not_depend_on_how_the_stream_is_split():
    requests = parse_stream(STREAM, len(STREAM))
    assert [
        (each.method, each.path, each.query_string, each.body, each.headers.get(b"authorization"))
        for each in requests
    ] == [
        ("GET", "/a b", "source=x%26y", b"", b"Bearer token"),
        ("POST", "/chunked", "", b"abc", None),
        ("POST", "/offer", "", b"{}", None),
        ("DELETE", "/absolute/form", "a=1", b"", None),
    ]
    assert [request.is_keep_alive for request in requests] == [True, True, True, False]
    assert all(request.is_complete for request in requests)
    for chunk_bytes in range(1, len(STREAM)):
        assert parse_stream(STREAM, chunk_bytes) == requests


@pytest.mark.parametrize(
    ("prefix", "repeated"),
    [
        (b"GET /", b"a"),
        (b"GET / HTTP/1.1\r\nName: ", b"a"),
        (b"GET / HTTP/1.1\r\n", b"a: b\r\n"),
        (CHUNKED_HEAD + b"0\r\nTrailer: ", b"a"),
    ],
)
def test_unbounded_headers_are_refused(prefix, repeated):
    with pytest.raises(InvalidRequestError, match=f"at most {MAX_HEAD_BYTES} bytes"):
        parse_stream(prefix + repeated * 2 * MAX_HEAD_BYTES, 1 << 20)


def test_one_slice_queues_a_bounded_number_of_requests():
    request = b"GET / HTTP/1.1\r\n\r\n"
    parser = RequestParser()
    parser.unparsed += request * 10_000
    parser.parse_slice()
    assert len(parser.requests) == SLICE_BYTES // len(request)


def test_mutated_streams_raise_only_invalid_request():
    rng = random.Random(0)
    accepted_count = 0
    for _ in range(3000):
        data = bytearray(STREAM)
        offset = rng.randrange(len(data))
        data[offset : offset + rng.randrange(4)] = rng.randbytes(rng.randrange(4))
        with contextlib.suppress(InvalidRequestError):
            parse_stream(data, rng.randrange(1, len(data)))
            accepted_count += 1
    assert 0 < accepted_count < 3000
