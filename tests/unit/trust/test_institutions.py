import contextlib
import fcntl
import os
import ssl
import time

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes

from tests.support.institutions import create_institution
from tests.support.tls_handshake import perform_handshake
from topicring.model.errors import InvalidRequestError, UnauthenticatedError
from topicring.transport.tls import _read_subject
from topicring.trust import certificates, replacement
from topicring.trust.admission import accept_admission, admit_institution, request_admission
from topicring.trust.authority import Authority
from topicring.trust.renewal import Renewer
from topicring.trust.revocation import RevocationList
from topicring.trust.roots import RootUpdate
from topicring.trust.signing import sign_document
from topicring.trust.tokens import Claims


@pytest.fixture
def polar(authority, tmp_path):
    return create_institution(authority, tmp_path / "polar", "polar")


def identify_client(server, client):
    connection, _ = perform_handshake(
        server.create_server_context(), client.create_client_context()
    )
    return _read_subject(connection.getpeercert())


def sign_subject(institution, subject):
    """Return credentials with any `subject`, which `issue-peer` would refuse."""
    credentials = institution.issue_peer("oslo")
    leaf, intermediate = certificates.decode_chain(credentials.certificate)
    builder = x509.CertificateBuilder(
        leaf.issuer,
        x509.Name.from_rfc4514_string(subject),
        leaf.public_key(),
        1,
        leaf.not_valid_before_utc.replace(tzinfo=None),
        leaf.not_valid_after_utc.replace(tzinfo=None),
        list(leaf.extensions),
    )
    signed = builder.sign(institution.issuer.key, hashes.SHA256())
    chain = certificates.encode_chain(signed, intermediate)
    return msgspec.structs.replace(credentials, certificate=chain)


def test_institution_issues_peers_and_tokens_that_others_accept(authority, polar):
    other, peer = authority.issue_peer("oslo"), polar.issue_peer("oslo")
    assert (peer.name, peer.institution, peer.format_version) == ("oslo@polar", "polar", 2)
    assert identify_client(other, peer) == ("oslo@polar", "polar")
    assert identify_client(peer, other) == ("oslo", "")
    for publisher in ("polar", "ice@polar"):
        claims = other.create_token_verifier().verify_token(polar.issue_token(publisher), 0)
        assert (claims.publisher, claims.institution) == (publisher, "polar")


def test_token_with_the_longest_names_is_accepted(authority, tmp_path):
    institution = create_institution(authority, tmp_path / "long", "a" * 64)
    token = institution.issue_token("a" * 64, quota=10**12, write_rate=10**12)
    assert authority.issue_peer("oslo").create_token_verifier().verify_token(token, 0).quota


def test_peer_with_a_name_outside_its_institution_is_refused(authority, polar):
    server = authority.issue_peer("oslo")
    valid = sign_subject(polar, "CN=bergen,OU=institution,O=polar")
    assert identify_client(server, valid) == ("bergen@polar", "polar")
    for subject in (
        "CN=bergen",
        "CN=bergen,O=polar",
        "CN=bergen,O=ocean",
        "CN=bergen,OU=institution,O=ocean",
        "CN=bergen,OU=institution,O=Polar",
        "CN=bergen,O=ocean,OU=institution,O=polar",
        "CN=bergen@ocean,OU=institution,O=polar",
    ):
        with pytest.raises(ssl.SSLError):
            identify_client(server, sign_subject(polar, subject))


@pytest.mark.parametrize(
    "changes",
    [
        {"publisher": "ocean"},
        {"publisher": "ice@ocean"},
        {"publisher": "subpolar"},
        {"institution": "ocean"},
        {"institution": ""},
        {"token_id": "1@ocean"},
        {"is_administrator": True},
    ],
)
def test_token_with_claims_outside_its_institution_is_refused(authority, polar, changes):
    verifier = authority.issue_peer("oslo").create_token_verifier()
    claims = Claims("polar", "1@polar", 1, institution="polar")
    assert verifier.verify_token(polar.sign_document(claims, "token"), 0) == claims
    token = polar.sign_document(msgspec.structs.replace(claims, **changes), "token")
    with pytest.raises(UnauthenticatedError, match="cannot issue"):
        verifier.verify_token(token, 0)


def test_only_an_admitted_institution_signs_tokens(authority, other_authority, tmp_path):
    peer = authority.issue_peer("oslo", institution="polar")
    claims, leaf = (
        Claims("polar", "1@polar", 1, institution="polar"),
        certificates.decode_chain(peer.certificate)[0],
    )
    for token in (
        sign_document(claims, "token", "test", peer.private_key, leaf),
        create_institution(other_authority, tmp_path / "foreign", "polar").issue_token("polar"),
    ):
        with pytest.raises(UnauthenticatedError):
            peer.create_token_verifier().verify_token(token, 0)


def test_revocations_cover_what_their_signer_issued(authority, polar):
    peer, token = authority.issue_peer("oslo"), polar.issue_token("polar")
    listed = RevocationList(
        1, frozenset({"1", "2@polar"}), frozenset({"oslo", "a@polar", "a@ocean"}), frozenset("b")
    )
    accepted = peer.verify_revocations(polar.sign_document(listed, "revocation-list").encode())
    assert accepted == RevocationList(1, frozenset({"2@polar"}), frozenset({"a@polar"}))
    verifier = peer.create_token_verifier()
    verifier.revocations = authority.revoke(institutions=["polar"])
    assert verifier.revocations.format_version == 2
    assert verifier.revocations.covers_peer("any@polar", "polar")
    with pytest.raises(UnauthenticatedError, match=r"institution polar.*revoked"):
        verifier.verify_token(token, 0)


def test_admission_is_refused_for_another_name_key_or_directory(authority, polar, tmp_path):
    request = request_admission(tmp_path / "second", "polar")[0].encode()
    for name, content, message in (
        ("ocean", request, "is for 'polar'"),
        ("polar", request, "another key"),
        ("polar", b"text", "invalid"),
        ("Polar", request, "lower case"),
    ):
        with pytest.raises(InvalidRequestError, match=message):
            admit_institution(authority, name, content)
    with pytest.raises(InvalidRequestError, match="only the exchange's administrator"):
        admit_institution(polar, "polar", request)
    admission, _ = admit_institution(authority, "polar", request, allows_new_key=True)
    with pytest.raises(InvalidRequestError, match="another directory's key"):
        accept_admission(polar.directory, msgspec.json.encode(admission))
    with pytest.raises(InvalidRequestError, match="already holds"):
        request_admission(authority.directory, "polar")


def test_certificate_is_renewed_in_its_last_third_for_a_recorded_name(polar, monkeypatch):
    peer, now = polar.issue_peer("oslo", lifetime=900), time.time()
    renewer = Renewer(polar)
    assert renewer.renew_chain(peer.name, "polar", peer.certificate, False) is None
    monkeypatch.setattr(time, "time", lambda: now + 610)
    chain = renewer.renew_chain(peer.name, "polar", peer.certificate, False)
    renewed = peer.adopt_renewal(msgspec.structs.replace(peer, certificate=chain))
    assert renewed.expires_at == int(now + 610 + 900)
    with pytest.raises(InvalidRequestError, match="no record"):
        renewer.renew_chain("bergen@polar", "polar", peer.certificate, True)


def test_root_without_intermediates_is_reissued_by_an_update(authority, tmp_path):
    root = authority.issuer.certificate
    builder = x509.CertificateBuilder(root.issuer, root.subject, root.public_key(), 1)
    builder = builder.not_valid_before(root.not_valid_before_utc)
    builder = builder.not_valid_after(root.not_valid_after_utc)
    for extension in root.extensions:
        is_basic = isinstance(extension.value, x509.BasicConstraints)
        value = x509.BasicConstraints(True, 0) if is_basic else extension.value
        builder = builder.add_extension(value, extension.critical)
    pem = certificates.encode_chain(builder.sign(authority.issuer.key, hashes.SHA256()))
    path = authority.directory / "authority.json"
    path.write_bytes(
        msgspec.json.encode(msgspec.structs.replace(authority.stored, ca_certificate=pem))
    )
    authority = Authority.load(authority.directory)
    old_peer, token = authority.issue_peer("oslo"), authority.issue_token("lab")
    new_peer = create_institution(authority, tmp_path / "polar", "polar").issue_peer("alta")
    with pytest.raises(ssl.SSLCertVerificationError, match="path length"):
        identify_client(old_peer, new_peer)
    updated = old_peer.add_root_updates(authority.roots.signed_updates)
    assert identify_client(updated, new_peer) == ("alta@polar", "polar")
    assert identify_client(new_peer, updated) == ("oslo", "")
    assert new_peer.create_token_verifier().verify_token(token, 0).publisher == "lab"


def test_retired_root_keeps_only_revocations_and_institutions_tokens(authority, polar, tmp_path):
    peer, own_token = authority.issue_peer("oslo"), authority.issue_token("lab")
    institution_token = polar.issue_token("polar")
    authority.revoke(peer_names=["bergen"])
    old_copy = Authority(authority.directory, authority.stored)
    replacement.introduce_root(authority)
    assert replacement.list_outdated_publishers(authority) == ["lab"]
    new_token = authority.issue_token("lab")
    assert replacement.list_outdated_publishers(authority) == []
    verifier = peer.add_root_updates(authority.roots.signed_updates).create_token_verifier()
    assert all(
        verifier.verify_token(token, 0) for token in (own_token, new_token, institution_token)
    )

    assert identify_client(peer, authority.issue_peer("alta")) == ("alta", "")  # Without updates.

    replacement.retire_root(authority)
    current = peer.add_root_updates(reversed(authority.roots.signed_updates))
    verifier.set_roots(current.load_roots())
    assert all(verifier.verify_token(token, 0) for token in (new_token, institution_token))
    assert current.verify_revocations(authority.read_signed_revocations()).peer_names == {"bergen"}
    key = certificates.generate_key()
    unadmitted = certificates.create_institution_certificate(
        old_copy.issuer, "polar", key.public_key()
    )
    claims, pem = polar.decode_token(institution_token), certificates.encode_private_key(key)
    for token in (own_token, sign_document(claims, "token", "test", pem, unadmitted)):
        with pytest.raises(UnauthenticatedError):
            verifier.verify_token(token, 0)
    with pytest.raises(ssl.SSLCertVerificationError):
        identify_client(authority.issue_peer("alta"), peer)
    reinstatement = old_copy.sign_document(
        RootUpdate(3, old_copy.roots.current.roots), "root-update"
    )
    assert current.add_root_updates([reinstatement]) == current


def test_directory_of_an_institution_refuses_what_it_may_not_issue(polar):
    for issue in (
        lambda: polar.issue_peer("oslo", institution="ocean"),
        lambda: polar.issue_peer("oslo@ocean"),
        lambda: polar.issue_token("ocean"),
        lambda: polar.issue_token("polar", is_administrator=True),
        lambda: polar.revoke(peer_names=["oslo"]),
        lambda: polar.revoke(institutions=["ocean"]),
        lambda: replacement.introduce_root(polar),
    ):
        with pytest.raises(InvalidRequestError):
            issue()
    assert polar.read_issuances() == []


def test_acceptance_keeps_a_root_update_saved_before_it_gets_the_lock(
    authority, polar, monkeypatch
):
    request, _ = request_admission(polar.directory, "polar")
    admission, _ = admit_institution(authority, "polar", request.encode())
    replacement.introduce_root(authority)

    def save_update_and_lock(descriptor, operation):
        monkeypatch.undo()
        assert os.path.samestat(os.fstat(descriptor), polar.directory.stat())
        Renewer(polar).adopt_state(list(authority.roots.signed_updates), chain)
        fcntl.flock(descriptor, operation)

    chain = polar.issue_peer("oslo").certificate
    monkeypatch.setattr(fcntl, "flock", save_update_and_lock)
    with contextlib.suppress(InvalidRequestError):
        accept_admission(polar.directory, msgspec.json.encode(admission))
    assert Authority.load(polar.directory).roots.signed_updates == authority.roots.signed_updates
