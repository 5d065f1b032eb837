"""Both clients and the commands, with the proxy variables."""

import socket
import ssl

import pytest

from tests.support.client.fixtures import write_self_signed_certificate
from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.http_proxy import HttpProxy
from topicring import TopicringError, UnavailableError
from topicring.runtime.proxies import ProxyError, ProxySettings

VECTOR = [0.1, 0.2, 0.3]


@pytest.fixture
def https_peer(authority, verifier, tmp_path):
    """The address of a peer with a certificate for peer.test, and a context that trusts it."""
    write_self_signed_certificate(path := tmp_path / "https.pem", "peer.test")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    with serve_peer(FakePeer(authority.manifest), verifier, ssl_context=context) as port:
        yield ("127.0.0.1", port), ssl.create_default_context(cafile=path)


def test_https_passes_a_tunnel_that_hides_the_token(
    client_type, https_peer, authority, monkeypatch
):
    address, context = https_peer
    with HttpProxy({"peer.test:443": address}, "al@ice:p/w ø") as proxy:
        monkeypatch.setenv("HTTPS_PROXY", f"http://al%40ice:p%2Fw%20ø@{proxy.address}")
        token = authority.issue_token("alice")
        with client_type("https://peer.test", token, ssl_context=context) as client:
            client.register(VECTOR, "https://data.test/a")
            assert len(client.query(VECTOR).results) == 1
    (head,) = proxy.request_heads
    assert head.startswith("CONNECT peer.test:443 ") and token not in head


def test_certificate_is_verified_through_a_tunnel(client_type, https_peer, monkeypatch):
    address, context = https_peer
    with HttpProxy({"other.test:443": address}) as proxy:
        monkeypatch.setenv("https_proxy", proxy.address)
        with (
            client_type("https://other.test", ssl_context=context) as client,
            pytest.raises(UnavailableError, match="certificate"),
        ):
            client.query(VECTOR)


def test_plain_requests_go_to_the_proxy_and_bypass_its_cache(client_type, server, monkeypatch):
    server.register_descriptor(VECTOR)
    with HttpProxy({"peer.test:7400": ("127.0.0.1", server.port)}, "alice:secret") as proxy:
        monkeypatch.setenv("http_proxy", f"http://alice:secret@{proxy.address}/")
        with client_type("http://peer.test:7400") as client:
            assert len(client.query(VECTOR).results) == 1
    assert " http://peer.test:7400/v1/" in proxy.request_heads[0]
    assert "Cache-Control: no-cache" in proxy.request_heads[0]


@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize(
    ("credentials", "expected"),
    [
        ("", "HTTP 407: set .*_PROXY to http://USER:PASSWORD@"),
        ("alice:hunter2@", "HTTP 407: it does not accept the user name"),
        ("alice:secret@", "HTTP 403: it may not allow that host or port"),
    ],
)
def test_refusal_names_the_proxy_and_the_remedy(
    client_type, monkeypatch, scheme, credentials, expected
):
    with HttpProxy({}, "alice:secret") as proxy:
        monkeypatch.setenv(f"{scheme}_proxy", f"http://{credentials}{proxy.address}")
        with (
            client_type(f"{scheme}://peer.test") as client,
            pytest.raises(TopicringError, match=expected) as raised,
        ):
            client.query(VECTOR)
    assert f"the proxy {proxy.address} ({scheme.upper()}_PROXY)" in str(raised.value)
    assert "hunter2" not in str(raised.value) and "secret" not in str(raised.value)


def test_write_through_an_unreachable_proxy_is_known_to_have_failed(
    client_type, server, monkeypatch
):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        monkeypatch.setenv("HTTPS_PROXY", f"127.0.0.1:{closed.getsockname()[1]}")
        with (
            client_type("https://peer.test", server.token) as client,
            pytest.raises(UnavailableError, match="no connection through the proxy"),
        ):
            client.register(VECTOR, "https://data.test/a")


def test_invalid_proxy_fails_only_the_requests_that_need_it(client_type, server, monkeypatch):
    monkeypatch.setenv("HTTP_PROXY", "socks5://127.0.0.1:1080")
    with client_type(server.url) as client:
        assert client.query(VECTOR).results == []
    with client_type("http://peer.test") as client, pytest.raises(UnavailableError, match="SOCKS"):
        client.query(VECTOR)


@pytest.mark.parametrize(
    ("url", "no_proxy", "is_direct"),
    [
        ("https://localhost:7400", "", True),
        ("https://LOCALHOST.", "", True),
        ("https://127.8.0.1", "", True),
        ("https://[::1]:7400", "", True),
        ("https://[::ffff:127.0.0.1]", "", True),
        ("https://0.0.0.0:7400", "", True),
        ("https://localhost.peer.test", "", False),
        ("http://peer.test", "", True),
        ("https://a.peer.test:7400", "other.test, .peer.test", True),
        ("https://otherpeer.test", "peer.test", False),
        ("https://peer.test:7400", "peer.test:7400", True),
        ("https://peer.test:7400", "peer.test:443", False),
        ("https://[2001:db8::1]:7400", "2001:db8::1", True),
        ("https://peer.test", "*", True),
    ],
)
def test_choice_of_the_proxy(monkeypatch, url, no_proxy, is_direct):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert (ProxySettings().find_proxy(url) is None) == is_direct


@pytest.mark.parametrize(
    "url",
    [
        "http://alice:hunter/2@proxy.test",
        "http://alice:2#hunter@proxy.test",
        "https://alice:hunter@proxy.test",
        "http://alice:hunter@",
        "http://alice:hunter@proxy.test:70000",
    ],
)
def test_invalid_proxy_url_is_refused_without_its_password(monkeypatch, url):
    monkeypatch.setenv("HTTPS_PROXY", url)
    with pytest.raises(ProxyError, match="HTTPS_PROXY must be") as raised:
        ProxySettings().find_proxy("https://peer.test")
    assert "hunter" not in str(raised.value)


@pytest.mark.parametrize("chunks", [[b""], [b"SSH-2.0\r\n", b""], [b"x" * (64 << 10)]])
def test_response_that_is_not_http_ends_the_tunnel(monkeypatch, chunks):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test")
    proxy, head = ProxySettings().find_proxy("https://peer.test"), bytearray()
    assert not any(proxy.extend_tunnel_response(head, chunk) for chunk in chunks[:-1])
    with pytest.raises(ProxyError, match="no HTTP response"):
        proxy.extend_tunnel_response(head, chunks[-1])
