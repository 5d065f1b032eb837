"""Behind a proxy, a refusal counts only if every copy of the request gets it."""

import functools
import hashlib
import ssl

import pytest

from tests.support.client.fixtures import write_self_signed_certificate
from tests.support.client.scripted_replies import ScriptedShell, create_forwarded_error
from tests.support.client.write_outcomes import create_id_response, delete_source, settle_writes
from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.tcp_relay import serve_relay
from topicring import BulkWriteError, Client
from topicring.model import errors
from topicring.model.connection_id import (
    compute_connection_id,
    compute_network_id,
    format_id_headers,
)
from topicring.model.manifest import Manifest
from topicring.server.http import connections
from topicring.trust.authority import Authority
from topicring.trust.revocation import RevocationList


def test_revocation_between_two_copies_gives_an_unknown_outcome(
    client_type, server, authority, verifier, monkeypatch
):
    token = authority.issue_token("alice")
    revocations = RevocationList(token_ids=frozenset([authority.decode_token(token).token_id]))
    revoke_token = functools.partial(monkeypatch.setattr, verifier, "revocations", revocations)
    with (
        serve_relay(server.port, before_resend=revoke_token) as port,
        client_type(f"http://127.0.0.1:{port}", token) as client,
        pytest.raises(errors.OutcomeUnknownError, match="is revoked") as raised,
    ):
        client.register([1, 2, 3], "s")
    assert isinstance(raised.value.__cause__, errors.UnauthenticatedError)
    assert len(server.coordinator.rows) == 1
    with client_type(server.url, token) as client, pytest.raises(errors.UnauthenticatedError):
        client.register([1, 2, 3], "other")


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.parametrize("route", ["direct", "tunnel", "proxy"])
def test_refusal_over_tls_is_proof_unless_a_proxy_ends_the_session(
    client_type, authority, verifier, tmp_path, route, version
):
    write_self_signed_certificate(path := tmp_path / "localhost.pem")
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(path)
    client_context = ssl.create_default_context(cafile=path)
    contexts = server_context, client_context
    server_context.maximum_version = version
    token = authority.issue_token("alice", lifetime=0)
    expected_error = errors.OutcomeUnknownError if route == "proxy" else errors.UnauthenticatedError
    with (
        serve_peer(FakePeer(authority.manifest), verifier, server_context) as peer_port,
        serve_relay(peer_port, tls_contexts=contexts if route == "proxy" else None) as relay_port,
    ):
        url = f"https://localhost:{peer_port if route == 'direct' else relay_port}"
        with (
            client_type(url, token, ssl_context=client_context) as client,
            pytest.raises(expected_error, match="expired"),
        ):
            client.register([1, 2, 3], "s")


def test_listener_on_all_ipv6_interfaces_computes_the_id_of_an_ipv4_client():
    mapped_ends = ("::ffff:127.0.0.1", 50_000, 0, 0), ("::ffff:127.0.0.1", 7400, 0, 0)
    connection_id = compute_connection_id(None, ("127.0.0.1", 50_000), ("127.0.0.1", 7400))
    assert connection_id == compute_connection_id(None, *mapped_ends)
    assert connection_id == hashlib.sha256(b"127.0.0.1 50000 127.0.0.1 7400").hexdigest()


def test_token_that_has_just_expired_gives_an_unknown_outcome(
    client_type, proxied_server, authority
):
    with client_type(proxied_server.url, authority.issue_token("alice", lifetime=0)) as client:
        with pytest.raises(BulkWriteError, match=r"0 refused, 1 unknown.* expired"):
            client.register_many([[1, 2, 3]], ["s"])
        with pytest.raises(errors.OutcomeUnknownError):
            client.settle_writes()


def test_token_that_no_copy_can_have_used_is_refused(proxied_server, authority, tmp_path):
    for token in (
        "secret",
        proxied_server.token[:-5],
        authority.issue_token("alice", lifetime=-600),
        Authority.create(tmp_path, Manifest(exchange_id="other")).issue_token("alice"),
    ):
        with Client(proxied_server.url, token) as client:
            with pytest.raises(errors.UnauthenticatedError):
                client.register([1, 2, 3], "s")
            client.settle_writes()


def test_peer_that_lacks_the_tls_proxy_option_proves_nothing(proxied_server, monkeypatch):
    monkeypatch.setattr("topicring.server.http.parameters._is_from_local_host", lambda _: False)
    with (
        Client(proxied_server.url, proxied_server.token) as client,
        pytest.raises(BulkWriteError, match=r"0 refused, 1 unknown.* plain HTTP"),
    ):
        client.register_many([[1, 2, 3]], ["s"])


@pytest.mark.parametrize("is_prevented", [False, True])
def test_stalled_copy_is_confirmed_by_a_cancellation(is_prevented):
    message = "body is incomplete after 5 bytes: it stalled"
    refusal = create_forwarded_error(errors.InvalidRequestError, message, reason="incomplete_body")
    with pytest.raises(errors.InvalidRequestError if is_prevented else errors.OutcomeUnknownError):
        ScriptedShell(refusal, create_id_response(prevented=is_prevented)).register_row()


@pytest.mark.parametrize("suffix", ["", "; an earlier attempt was recorded, and may have deleted"])
def test_absent_kept_descriptor_is_a_refusal_only_for_the_first_copy(suffix):
    message = f"nothing was deleted: except must be the id of a descriptor{suffix}"
    reason = "absent_after_earlier_attempt" if suffix else "absent_descriptor"
    refusal = create_forwarded_error(errors.NotFoundError, message, reason=reason)
    with pytest.raises(errors.OutcomeUnknownError if suffix else errors.NotFoundError):
        delete_source(ScriptedShell(refusal, create_id_response()))


def test_equal_addresses_in_another_network_namespace_prove_nothing(
    client_type, server, monkeypatch
):
    def format_foreign_headers(*ends):
        return format_id_headers(*ends).replace(compute_network_id().encode(), b"other")

    monkeypatch.setattr(connections, "format_id_headers", format_foreign_headers)
    server.coordinator.error = errors.RequestExpiredError("too old")
    with client_type(server.url, server.token) as client, pytest.raises(errors.OutcomeUnknownError):
        client.delete("0" * 96)


def test_key_from_a_fast_clock_stays_unknown_until_it_can_be_cancelled():
    refusal = create_forwarded_error(errors.ClockSkewError, "65 s ahead")
    failure = create_id_response(error={"code": "clock_skew", "message": "65 s ahead"})
    shell = ScriptedShell(refusal, *[create_id_response(), failure] * 2, create_id_response())
    for send_request in (ScriptedShell.register_row, settle_writes):
        with pytest.raises(errors.OutcomeUnknownError, match="65 s ahead"):
            send_request(shell)
    settle_writes(shell)


def test_direct_refusal_of_a_token_is_proof(client_type, server, authority, monkeypatch):
    with client_type(server.url, authority.issue_token("alice", lifetime=0)) as client:
        with pytest.raises(errors.UnauthenticatedError):
            client.register([1, 2, 3], "s")
        monkeypatch.setattr("topicring.server.http.parameters._is_from_local_host", lambda _: False)
        with pytest.raises(errors.ForbiddenError):
            client.register([1, 2, 3], "s")
        client.settle_writes()
