import itertools

import pytest

from topicring.server.http.parsing import MAX_TARGET_BYTES, RequestParser

# The first body looks like a request, and the trailer like the next request's header.
STREAM = (
    b"POST /v1/query?source=a%20b+%C3%A9&limit= HTTP/1.1\r\nX-A: 1\r\nx-a: 2\r\n"
    b"Content-Length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n"
    b"POST http://test/%76%31 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
    b"2\r\nab\r\n1;name=value\r\nc\r\n0\r\nAuthorization: trailer\r\n\r\n"
    b"POST /offer HTTP/1.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n"
    b"Content-Length: 2\r\n\r\n{}"
    b"GET //test/livez HTTP/1.0\r\n\r\n"
)


def parse_chunks(chunks):
    parser = RequestParser()
    for chunk in chunks:
        parser.feed_data(chunk)
    return parser


def test_requests_do_not_depend_on_how_the_bytes_arrive():
    requests = list(parse_chunks([STREAM]).requests)
    assert [(request.path, request.body, request.is_keep_alive) for request in requests] == [
        ("/v1/query", b"GET / HTTP/1.1\r\n\r\n", True),
        ("/v1", b"abc", True),
        ("/offer", b"{}", True),
        ("//test/livez", b"", False),
    ]
    assert requests[0].query == (("source", "a b é"), ("limit", ""))
    assert requests[0].get_header(b"x-a") == "1,2"
    assert all(
        request.is_complete and not request.get_header(b"authorization") for request in requests
    )
    for edges in [range(len(STREAM) + 1), *((0, cut, None) for cut in range(len(STREAM)))]:
        parser = parse_chunks(STREAM[start:stop] for start, stop in itertools.pairwise(edges))
        assert (list(parser.requests), parser.failure) == (requests, "")


@pytest.mark.parametrize(
    "head",
    [
        b"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2",
        b"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked",
        b"POST / HTTP/1.1\r\nBare: a\nContent-Length: 0",
        b"POST / HTTP/1.1\r\nFolded: a\r\n b",
        b"POST / HTTP/1.1\r\nContent-Length : 1",
        b"CONNECT test:443 HTTP/1.1",
        b"GET http://[/ HTTP/1.1",
        b"GET /%b HTTP/1.1" % (b"a" * MAX_TARGET_BYTES),
    ],
    ids=lambda head: head[:80].decode(),
)
def test_ambiguous_or_unsupported_head_gives_no_request(head):
    parser = parse_chunks([head + b"\r\n\r\n"])
    assert parser.failure and not parser.requests
