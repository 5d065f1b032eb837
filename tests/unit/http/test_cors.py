import pytest

from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.http_server import ServerHarness
from topicring.model.errors import InvalidRequestError, OverloadedError
from topicring.server.settings import parse_origin

ORIGIN = "https://portal.test"
ALLOW_ORIGIN = "Access-Control-Allow-Origin"
QUERY = {"vector": [0, 0, 0], "k": 100}


@pytest.fixture(params=[ORIGIN, "*"])
def allowed_origin(request):
    return request.param


@pytest.fixture
def cors_server(authority, verifier, allowed_origin):
    peer = FakePeer(authority.manifest)
    with serve_peer(peer, verifier, cors_origins=[allowed_origin]) as port:
        yield ServerHarness(peer, port, authority.issue_token("alice"))


def send_preflight(server, method, path, origin=ORIGIN):
    headers = {"Origin": origin, "Access-Control-Request-Method": method}
    return server.send_request("OPTIONS", path, headers=headers)


def send_query(server, body=QUERY, origin=ORIGIN):
    return server.send_request("POST", "/v1/query", body, headers={"Origin": origin})


def test_no_origin_is_allowed_by_default(server):
    assert ALLOW_ORIGIN not in send_preflight(server, "POST", "/v1/query").headers
    assert ALLOW_ORIGIN not in send_query(server).headers


def test_answers_and_refusals_of_reads_are_readable(cors_server, allowed_origin, monkeypatch):
    def refuse_request(*_):
        raise OverloadedError("busy")

    responses = [send_preflight(cors_server, "POST", "/v1/query"), send_query(cors_server)]
    assert responses[0].headers["Access-Control-Allow-Headers"] == "Content-Type"
    for index in range(100):  # A large response takes another path.
        cors_server.register_descriptor([index, 0, 0], note="x" * 1000)
    responses += [send_query(cors_server), send_query(cors_server, {})]
    monkeypatch.setattr(cors_server.coordinator.admission, "admit_request", refuse_request)
    responses.append(send_query(cors_server))
    assert [response.status for response in responses] == [204, 200, 200, 400, 429]
    assert all(response.headers.get_all(ALLOW_ORIGIN) == [allowed_origin] for response in responses)


def test_writes_and_other_origins_get_no_header(cors_server, allowed_origin):
    body = {"vector": [0, 0, 0], "source": "s"}
    responses = [
        send_preflight(cors_server, "POST", "/v1/descriptors"),
        send_preflight(cors_server, "DELETE", "/v1/descriptors"),
        cors_server.send_request("POST", "/v1/descriptors", body, headers={"Origin": ORIGIN}),
    ]
    if allowed_origin != "*":
        other = f"{ORIGIN}.other.test"
        responses.append(send_preflight(cors_server, "POST", "/v1/query", other))
        responses.append(send_query(cors_server, origin=other))
    assert not any(ALLOW_ORIGIN in response.headers for response in responses)


def test_origin_is_normalized_or_refused():
    assert parse_origin("HTTPS://Portal.test:443/") == ORIGIN
    assert parse_origin("http://[::1]:8080") == "http://[::1]:8080"
    for text in ("portal.test", "null", f"{ORIGIN}/page", "https://*.test", f"{ORIGIN}\n"):
        with pytest.raises(InvalidRequestError, match="CORS origin"):
            parse_origin(text)
