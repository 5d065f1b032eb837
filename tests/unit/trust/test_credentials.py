import ssl

import pytest

from tests.support.tls_handshake import create_anonymous_context, perform_handshake
from topicring.model.errors import InvalidRequestError
from topicring.trust.credentials import Credentials


def test_strict_handshake_names_both_peers(authority):
    server_context = authority.issue_peer("oslo").create_server_context()
    client_context = authority.issue_peer("b" * 64).create_client_context()
    assert server_context.verify_flags & client_context.verify_flags & ssl.VERIFY_X509_STRICT
    server, client = perform_handshake(server_context, client_context)
    assert client.getpeercert()["subject"] == ((("commonName", "oslo"),),)
    assert server.getpeercert()["subject"] == ((("commonName", "b" * 64),),)


def test_certificate_names_the_institution(authority):
    credentials = authority.issue_peer("oslo", institution="polar-lab")
    server, _ = perform_handshake(
        credentials.create_server_context(), credentials.create_client_context()
    )
    assert server.getpeercert()["subject"][0] == (("organizationName", "polar-lab"),)
    assert credentials.institution == "polar-lab"
    assert authority.issue_peer("bergen").institution == ""
    with pytest.raises(InvalidRequestError, match="institution name"):
        authority.issue_peer("alta", institution="two words")


def test_key_stays_off_the_disk_without_memfd(authority, monkeypatch, tmp_path):
    credentials = authority.issue_peer("oslo")
    monkeypatch.delattr("os.memfd_create", raising=False)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "absent"))
    server, _ = perform_handshake(
        credentials.create_server_context(), credentials.create_client_context()
    )
    assert server.getpeercert()["subject"] == ((("commonName", "oslo"),),)


def test_peer_of_another_exchange_is_refused_in_both_directions(authority, other_authority):
    member, foreign_peer = authority.issue_peer("oslo"), other_authority.issue_peer("bergen")
    server_context = foreign_peer.create_server_context()
    client_context = foreign_peer.create_client_context()
    for context in (server_context, client_context):
        context.verify_mode = ssl.CERT_NONE  # So that only the member can refuse.
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(member.create_server_context(), client_context)
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(server_context, member.create_client_context())


def test_expired_or_absent_certificate_is_refused(authority):
    server_context = authority.issue_peer("oslo").create_server_context()
    expired = authority.issue_peer("bergen", lifetime=-10)
    with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
        perform_handshake(server_context, expired.create_client_context())
    with pytest.raises(ssl.SSLError, match="did not return a certificate"):
        perform_handshake(server_context, create_anonymous_context())


def test_credentials_round_trip_and_stay_private(authority, tmp_path):
    credentials, path = authority.issue_peer("oslo"), tmp_path / "oslo.json"
    credentials.save(path)
    assert Credentials.load(path) == credentials
    assert path.stat().st_mode & 0o777 == 0o600
    assert path.read_text().count("BEGIN PRIVATE KEY") == 1
    assert "PRIVATE" not in repr(credentials)


@pytest.mark.parametrize("content", [b"", b"\xff", b"{}", b'{"format_version": 2}'])
def test_invalid_credentials_file_is_named(tmp_path, content):
    (path := tmp_path / "oslo.json").write_bytes(content)
    with pytest.raises(InvalidRequestError, match=r"oslo\.json"):
        Credentials.load(path)


@pytest.mark.parametrize("name", ["", "../oslo", "-oslo", "oslo\n", "two words", "a" * 65])
def test_invalid_peer_name_is_refused(authority, name):
    with pytest.raises(InvalidRequestError, match="peer name"):
        authority.issue_peer(name)
