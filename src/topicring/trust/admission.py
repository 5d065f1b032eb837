"""Admitting an institution: its request, the administrator's answer, and its acceptance.

Neither file is secret. The institution's key never leaves its directory.
"""

import hashlib
import time
from pathlib import Path
from typing import Literal

import msgspec

from topicring.model.errors import InvalidRequestError, UnauthenticatedError
from topicring.model.manifest import Manifest, require_manifest_format
from topicring.runtime.files import create_directory, path_exists, write_private_file
from topicring.trust import certificates
from topicring.trust.authority import (
    AUTHORITY_FILE,
    Authority,
    AuthorityFile,
    lock_exchange_directory,
    write_authority_file,
)
from topicring.trust.issuances import Issuance, Subject
from topicring.trust.names import validate_admitted_name
from topicring.trust.replacement import allow_intermediates
from topicring.trust.revocation import group_publisher_entries
from topicring.trust.roots import Root, RootHistory, verify_revocations

_KEY_FILE = "institution.key"


class Admission(msgspec.Struct, frozen=True):
    manifest: Manifest
    certificate: str
    first_root: Root
    root_updates: tuple[str, ...]
    format_version: Literal[1, 2, 3] = 1  # 2 with `revocations`, which release 0.4.0 would drop.
    # Signed. Set if the name is that of a revoked publisher, whose new tokens need these entries.
    revocations: str = ""

    def __post_init__(self) -> None:
        require_manifest_format(self, self.manifest)


def compute_fingerprint(public_key: str) -> str:
    """Return a digest of a PEM key that two people can compare over another channel."""
    return hashlib.sha256(public_key.encode()).digest()[:12].hex("-", 2)


def request_admission(directory: Path, institution: str) -> tuple[str, str]:
    """Return a signing request and its fingerprint. Creates the key unless `directory` has one."""
    validate_admitted_name(institution)
    if not path_exists(directory / _KEY_FILE):
        if path_exists(directory / AUTHORITY_FILE):
            raise InvalidRequestError(f"{directory} already holds an exchange; choose a new one")
        create_directory(directory)
        pem = certificates.encode_private_key(certificates.generate_key())
        write_private_file(directory / _KEY_FILE, pem.encode(), overwrite=False)
    key = _read_key(directory)
    fingerprint = compute_fingerprint(certificates.encode_public_key(key.public_key()))
    return certificates.create_signing_request(institution, key), fingerprint


def admit_institution(
    authority: Authority,
    institution: str,
    request: bytes,
    *,
    allows_new_key: bool = False,
    max_descriptors: int | None = None,
    max_peers: int | None = None,
) -> tuple[Admission, str]:
    """Return the admission, and the fingerprint of `request`. A limit of None stays as it was."""
    authority.check_administrator("admit an institution")
    validate_admitted_name(institution)
    try:
        requested_name, key = certificates.read_signing_request(request)
    except ValueError as error:
        raise InvalidRequestError(f"the signing request is invalid: {error}") from error
    if requested_name != institution:
        raise InvalidRequestError(f"the request is for {requested_name!r}, not {institution!r}")
    with authority.lock_directory():
        if institution in authority.read_revocations().institutions:
            raise InvalidRequestError(f"institution {institution} is revoked; choose another name")
        digest = certificates.compute_institution_digest(institution, key)
        known_digests = {
            issuance.institution_digest
            for issuance in authority.read_issuances()
            if issuance.name == institution and issuance.institution_digest
        }
        if known_digests and digest not in known_digests and not allows_new_key:
            raise InvalidRequestError(
                f"institution {institution} was admitted with another key, which stays valid; "
                "if that key was lost, pass --new-key"
            )
        allow_intermediates(authority)
        previous = authority.read_institution_limits().get(institution, certificates.NO_LIMITS)
        limits = _revise_limits(previous, max_descriptors, max_peers)
        certificate = certificates.create_institution_certificate(
            authority.issuer, institution, key, limits
        )
        expires_at = certificates.read_expiry(certificate)
        pem = certificates.encode_chain(certificate)
        authority.record_issuance(Issuance(institution, expires_at, institution_digest=digest))
        authority.record_subject(Subject(institution, certificate=pem))
        revocations = authority.read_revocations().restrict_to(institution)
    admission = Admission(
        authority.manifest,
        pem,
        authority.roots.updates[0].roots[0],
        authority.roots.signed_updates,
    )
    if not known_digests and (institution, institution) in group_publisher_entries(revocations):
        signed_list = authority.sign_document(revocations, "revocation-list")
        admission = msgspec.structs.replace(admission, format_version=2, revocations=signed_list)
    return admission, compute_fingerprint(certificates.encode_public_key(key))


def _revise_limits(
    previous: certificates.InstitutionLimits, max_descriptors: int | None, max_peers: int | None
) -> certificates.InstitutionLimits:
    if max_descriptors is None and max_peers is None:
        return previous
    return certificates.InstitutionLimits(
        # The time orders the admissions from different copies of the directory.
        max(previous.revision + 1, int(time.time())),
        previous.max_descriptors if max_descriptors is None else max_descriptors,
        previous.max_peers if max_peers is None else max_peers,
    )


def accept_admission(directory: Path, content: bytes) -> Authority:
    """Make `directory` that of an admitted institution. A later admission replaces an earlier."""
    key = _read_key(directory)
    try:
        admission = msgspec.json.decode(content, type=Admission)
        certificate = certificates.decode_chain(admission.certificate)[0]
        exchange_id = admission.manifest.exchange_id
        roots = RootHistory.load(exchange_id, admission.first_root, admission.root_updates)
        if not certificates.is_issued_by(certificate, roots.newest_root.decode_certificate()):
            raise ValueError("its root did not sign its certificate")
        revocations = verify_revocations(admission.revocations.encode(), roots)
    except (ValueError, UnauthenticatedError) as error:
        raise InvalidRequestError(f"the admission file is invalid: {error}") from error
    institution = certificates.read_institution(certificate)
    if certificate.public_key() != key.public_key():
        raise InvalidRequestError(f"the admission of {institution} is for another directory's key")
    pem = certificates.encode_private_key(key)
    stored = AuthorityFile(
        format_version=2,
        manifest=admission.manifest,
        ca_certificate=admission.first_root.certificate,
        ca_key=pem,
        signing_key=pem,
        verification_key=admission.first_root.verification_key,
        root_updates=roots.signed_updates,
        institution_certificate=admission.certificate,
    )
    with lock_exchange_directory(directory):
        if path_exists(directory / AUTHORITY_FILE):
            current = Authority.load(directory)
            if (current.institution, current.roots.updates[0]) != (institution, roots.updates[0]):
                raise InvalidRequestError(
                    f"{directory} belongs to institution {current.institution} of exchange "
                    f"{current.manifest.exchange_id}; request this admission in a new directory"
                )
            if len(current.roots.updates) > len(roots.updates):
                raise InvalidRequestError(f"the admission is older than the one in {directory}")
        write_authority_file(directory, stored, overwrite=True, owner_path=directory / _KEY_FILE)
    authority = Authority(directory, stored)
    authority.merge_revocations(revocations)
    return authority


def _read_key(directory: Path) -> certificates.PrivateKey:
    try:
        return certificates.decode_private_key((directory / _KEY_FILE).read_text())
    except FileNotFoundError:
        raise InvalidRequestError(
            f"{directory} holds no {_KEY_FILE}; start with `topicring request-admission`"
        ) from None
    except ValueError as error:
        raise InvalidRequestError(f"cannot read {directory / _KEY_FILE}: {error}") from error
