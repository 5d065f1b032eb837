import asyncio
import time
from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.x509.oid import ExtendedKeyUsageOID

from tests.support.institutions import create_institution
from tests.support.tls_handshake import (
    create_anonymous_context,
    get_remote_certificate,
    perform_handshake,
)
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest
from topicring.server.tls_contexts import HttpsContext, PeerContexts
from topicring.trust import certificates
from topicring.trust.authority import Authority
from topicring.trust.renewal import Renewer
from topicring.trust.replacement import introduce_root


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "exchange", Manifest(exchange_id="test"))


def test_peer_certificate_is_replaced_only_by_a_valid_renewal(authority, tmp_path):
    original, renewed = authority.issue_peer("oslo"), authority.issue_peer("oslo")
    path = tmp_path / "oslo.json"
    contexts = PeerContexts(original, path, tmp_path)

    def get_presented_certificates():
        sides = perform_handshake(contexts.server_context, contexts.client_context)
        return set(map(get_remote_certificate, sides))

    for invalid in (
        authority.issue_peer("bergen"),
        authority.issue_peer("oslo", lifetime=-10),
        Authority.create(tmp_path / "other", Manifest(exchange_id="other")).issue_peer("oslo"),
        msgspec.structs.replace(renewed, private_key=original.private_key),
        msgspec.structs.replace(renewed, certificate="truncated"),
        msgspec.structs.replace(authority.issue_peer("bergen"), name="oslo"),
        msgspec.structs.replace(authority.issue_peer("oslo", lifetime=-10), expires_at=1 << 32),
        authority.issue_peer("oslo", institution="other"),
        Authority.create(tmp_path / "same id", Manifest(exchange_id="test")).issue_peer("oslo"),
    ):
        invalid.save(path)
        with pytest.raises(InvalidRequestError):
            contexts.reload_certificate()
        assert get_presented_certificates() == {original.certificate}
    renewed.save(path)
    contexts.reload_certificate()
    assert get_presented_certificates() == {renewed.certificate}


async def test_renewal_outlasts_restarts_and_reloads_until_the_file_changes(authority, tmp_path):
    issued, path = authority.issue_peer("oslo"), tmp_path / "oslo.json"
    issued.save(path)
    contexts = PeerContexts(issued, path, tmp_path)
    renewed = Renewer(authority).renew_chain("oslo", "", issued.certificate, is_forced=True)
    contexts.install_certificate(renewed, contexts.credentials)
    await contexts.save_renewal()
    assert "PRIVATE" not in (tmp_path / "renewal.json").read_text()
    contexts = PeerContexts(issued, path, tmp_path)
    contexts.reload_certificate()
    assert contexts.credentials.certificate == renewed != issued.certificate
    reissued = authority.issue_peer("oslo")
    assert PeerContexts(reissued, path, tmp_path).credentials == reissued


def create_workers(issued, directory):
    (directory / "2").mkdir(exist_ok=True)
    path = directory / "oslo.json"
    return [PeerContexts(issued, path, own, directory) for own in (directory, directory / "2")]


async def install_chain(contexts, chain):
    contexts.install_certificate(chain, contexts.credentials)
    await contexts.save_renewal()


async def test_returning_worker_prefers_the_newest_root_to_a_later_expiry(authority, tmp_path):
    polar = create_institution(authority, tmp_path / "polar", "polar")
    issued = polar.issue_peer("oslo", lifetime=86_400)
    first, second = create_workers(issued, tmp_path)
    key = certificates.get_public_key(certificates.decode_chain(issued.certificate)[0])
    await install_chain(second, polar.certify_peer(issued.name, "polar", key, 2 * 86_400))
    introduce_root(authority)
    moved = Renewer(authority).renew_chain(issued.name, "polar", issued.certificate, False)
    first.add_root_updates(authority.roots.signed_updates)
    await install_chain(first, moved)
    assert create_workers(issued, tmp_path)[1].credentials.certificate == moved


async def test_running_worker_adopts_the_first_workers_renewal(authority, tmp_path, monkeypatch):
    monkeypatch.setattr("topicring.server.tls_contexts._HOST_RENEWAL_INTERVAL", 0.001)
    issued = authority.issue_peer("oslo")
    first, second = create_workers(issued, tmp_path)
    is_changed = asyncio.Event()
    second.change_callbacks.append(is_changed.set)
    task = asyncio.create_task(second.follow_host_renewals())
    renewed = Renewer(authority).renew_chain("oslo", "", issued.certificate, is_forced=True)
    await install_chain(first, renewed)
    await asyncio.wait_for(is_changed.wait(), 30)
    task.cancel()
    assert second.credentials.certificate == renewed


async def test_running_peer_reports_the_expiry_of_its_current_certificate(
    authority, tmp_path, monkeypatch, caplog
):
    day, path, now = 86_400, tmp_path / "oslo.json", time.time() + 60
    contexts = PeerContexts(authority.issue_peer("oslo", lifetime=40 * day), path, tmp_path)
    authority.issue_peer("oslo", lifetime=100 * day).save(path)
    contexts.reload_certificate()
    end = now + 100.5 * day

    async def advance_clock(seconds):
        nonlocal now
        now += 360 * seconds
        if now > end:
            raise TimeoutError

    with monkeypatch.context() as patch, pytest.raises(TimeoutError):
        patch.setattr(time, "time", lambda: now)
        patch.setattr(asyncio, "sleep", advance_clock)
        await contexts.monitor_expiry()
    assert [record.levelname for record in caplog.records] == ["WARNING"] * 30 + ["ERROR"]


def create_https_certificate(start_day, end_day, purpose):
    key, name = certificates.generate_key(), x509.Name.from_rfc4514_string("CN=oslo")
    dates = (datetime.now(UTC) + timedelta(days=day) for day in (start_day, end_day))
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *dates)
    builder = builder.add_extension(x509.ExtendedKeyUsage([purpose]), critical=False)
    pem = builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    return pem.decode(), certificates.encode_private_key(key)


def test_https_certificate_is_replaced_only_by_a_valid_one(authority, tmp_path):
    original, renewed = authority.issue_peer("oslo"), authority.issue_peer("oslo")
    (certificate_path := tmp_path / "certificate.pem").write_text(original.certificate)
    (key_path := tmp_path / "key.pem").write_text(original.private_key)
    context = HttpsContext(certificate_path, key_path)

    def get_presented_certificate():
        _, client = perform_handshake(context.listener_context, create_anonymous_context())
        return get_remote_certificate(client)

    certificate_path.write_text(renewed.certificate)
    with pytest.raises(InvalidRequestError, match="--http-cert"):
        context.reload_certificate()
    assert get_presented_certificate() == original.certificate
    for message, (certificate, key) in {
        "expired": create_https_certificate(-2, -1, ExtendedKeyUsageOID.SERVER_AUTH),
        "not valid before": create_https_certificate(1, 2, ExtendedKeyUsageOID.SERVER_AUTH),
        "serverAuth": create_https_certificate(-1, 1, ExtendedKeyUsageOID.CLIENT_AUTH),
        "cannot load": ("", renewed.private_key),
    }.items():
        certificate_path.write_text(certificate)
        key_path.write_text(key)
        with pytest.raises(InvalidRequestError, match=message):
            context.reload_certificate()
        assert get_presented_certificate() == original.certificate
    certificate_path.write_text(renewed.certificate)
    key_path.write_text(renewed.private_key)
    context.reload_certificate()
    assert get_presented_certificate() == renewed.certificate
