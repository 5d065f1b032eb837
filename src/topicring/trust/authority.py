"""The keys of the administrator or of an institution, and what they sign. Not a service.

An exchange directory holds `authority.json` (the manifest and the keys), `issued.jsonl` and
`revocations.jwt` (its current signed list). An institution's directory has the same files.
"""

import contextlib
import fcntl
import os
import secrets
import threading
import time
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec

from topicring.model.descriptor import validate_publisher
from topicring.model.errors import InvalidRequestError, UnauthenticatedError
from topicring.model.manifest import Manifest, require_manifest_format
from topicring.runtime.files import create_directory, path_exists, write_private_file
from topicring.trust import certificates
from topicring.trust.certificates import Issuer
from topicring.trust.credentials import Credentials
from topicring.trust.issuances import Issuance, Subject, append_issuance, read_issuances
from topicring.trust.names import is_own_publisher, qualify_name
from topicring.trust.revocation import (
    RevocationList,
    compute_epoch,
    create_publisher_entry,
    group_publisher_entries,
    unite_lists,
)
from topicring.trust.roots import Root, RootHistory, verify_revocations
from topicring.trust.signing import DocumentKind, sign_document
from topicring.trust.tokens import Claims, decode_token

SECONDS_PER_DAY = 86_400
PEER_LIFETIME_DAYS = 730
TOKEN_LIFETIME_DAYS = 365
# It may change every descriptor, and travels to the leaders of other institutions.
ADMINISTRATOR_TOKEN_LIFETIME_DAYS = 1

AUTHORITY_FILE = "authority.json"


class AuthorityFile(msgspec.Struct, frozen=True, kw_only=True):
    """Keys and certificates are PEM."""

    format_version: Literal[1, 2, 3] = 1  # 2 if any field after `signing_key` is set.
    manifest: Manifest
    ca_certificate: str  # Of the first root.
    ca_key: str  # The institution's key, or that of the newest root.
    signing_key: str
    verification_key: str | None = None  # Of the first root; by default, that of `signing_key`.
    root_updates: tuple[str, ...] = ()
    previous_ca_key: str | None = None  # While the root is being replaced.
    institution_certificate: str | None = None

    def __post_init__(self) -> None:
        require_manifest_format(self, self.manifest)


def generate_exchange_id() -> str:
    return secrets.token_hex(8)


class Authority:
    def __init__(self, directory: Path, stored: AuthorityFile) -> None:
        self.directory = directory
        self.manifest = stored.manifest
        self._revocations_path = directory / "revocations.jwt"
        self._issuances_path = directory / "issued.jsonl"
        self._subjects_path = directory / "subjects.jsonl"
        self._lock_thread_id: int | None = None
        self._set_stored(stored)

    @classmethod
    def create(cls, directory: Path, manifest: Manifest) -> "Authority":
        """Create an exchange in `directory`, which must not hold one."""
        ca_key = certificates.generate_key()
        certificate = certificates.create_root_certificate(ca_key, manifest.exchange_id, 0)
        stored = AuthorityFile(
            manifest=manifest,
            ca_certificate=certificates.encode_chain(certificate),
            ca_key=certificates.encode_private_key(ca_key),
            signing_key=certificates.encode_private_key(certificates.generate_key()),
        )
        create_directory(directory)
        try:
            write_authority_file(directory, stored, overwrite=False)
        except FileExistsError:
            raise InvalidRequestError(
                f"{directory} already holds an exchange, whose keys are never overwritten"
            ) from None
        return cls(directory, stored)

    @classmethod
    def load(cls, directory: Path) -> "Authority":
        path = directory / AUTHORITY_FILE
        try:
            return cls(directory, msgspec.json.decode(path.read_bytes(), type=AuthorityFile))
        except FileNotFoundError:
            raise InvalidRequestError(
                f"{directory} holds no exchange; create one with `topicring init`, or finish an "
                "institution's admission with `topicring accept-admission`"
            ) from None
        except (OSError, ValueError) as error:
            raise InvalidRequestError(f"cannot read {path}: {error}") from error

    def check_administrator(self, action: str) -> None:
        if self.institution:
            raise InvalidRequestError(
                f"only the exchange's administrator can {action}, and {self.directory} is the "
                f"directory of institution {self.institution}"
            )

    @contextlib.contextmanager
    def lock_directory(self) -> Iterator[None]:
        """Exclude other commands' changes, and load those that they have made. Reentrant."""
        if self._lock_thread_id == threading.get_ident():
            yield
            return
        with lock_exchange_directory(self.directory):
            self._set_stored(Authority.load(self.directory).stored)
            self._lock_thread_id = threading.get_ident()
            try:
                yield
            finally:
                self._lock_thread_id = None

    def save_changes(self, **changes: Any) -> None:
        """Change fields of `authority.json`. Call it within `lock_directory`."""
        first_key = self.roots.updates[0].roots[0].verification_key
        stored = msgspec.structs.replace(
            self.stored, format_version=2, verification_key=first_key, **changes
        )
        write_authority_file(self.directory, stored, overwrite=True)
        self._set_stored(stored)

    def issue_peer(
        self,
        name: str,
        *,
        institution: str = "",
        lifetime: float = PEER_LIFETIME_DAYS * SECONDS_PER_DAY,
    ) -> Credentials:
        """Return credentials with a new key, valid for `lifetime` seconds."""
        key = certificates.generate_key()
        chain = self.certify_peer(name, institution, key.public_key(), int(lifetime))
        if not self.institution:
            self.record_subject(Subject(institution, name))
        return self._build_credentials(key, chain)

    def certify_peer(
        self, name: str, institution: str, key: certificates.PublicKey, lifetime: int
    ) -> str:
        """Return the chain of a new certificate for `key`."""
        if self.institution and institution not in ("", self.institution):
            self.check_administrator(f"issue a peer of institution {institution}")
        name, institution = qualify_name(name, self.institution), self.institution or institution
        revocations = self.read_revocations()
        if name in revocations.peer_names:
            raise InvalidRequestError(f"peer name {name!r} is revoked; choose another name")
        if institution in revocations.institutions:
            raise InvalidRequestError(f"institution {institution} is revoked")
        expires_at = int(time.time() + lifetime)
        chain = self._create_chain(name, institution, key, expires_at)
        self.record_issuance(Issuance(name, expires_at, lifetime=lifetime))
        return chain

    def issue_command_credentials(self) -> Credentials:
        """Return credentials for one administrative command, which keeps them in memory."""
        key = certificates.generate_key()
        name, expires_at = f"administrator-{secrets.token_hex(4)}", time.time() + SECONDS_PER_DAY
        chain = self._create_chain(name, "", key.public_key(), int(expires_at))
        return self._build_credentials(key, chain)

    def issue_token(
        self,
        publisher: str,
        *,
        lifetime: float | None = None,
        is_administrator: bool = False,
        quota: int = 0,
        write_rate: int = 0,
    ) -> str:
        """Return a token for `publisher`, valid for `lifetime` seconds. A limit of 0 is none."""
        validate_publisher(publisher)
        institution = self.institution
        if is_administrator:
            self.check_administrator("issue an administrator token")
        if institution and not is_own_publisher(publisher, institution):
            raise InvalidRequestError(
                f"publisher must be {institution} or NAME@{institution}, got {publisher!r}"
            )
        if lifetime is None:
            days = ADMINISTRATOR_TOKEN_LIFETIME_DAYS if is_administrator else TOKEN_LIFETIME_DAYS
            lifetime = days * SECONDS_PER_DAY
        token_id, expires_at = secrets.token_hex(8), int(time.time() + lifetime)
        token_id = qualify_name(token_id, institution)
        entry_ids = group_publisher_entries(self.read_revocations())
        epoch = compute_epoch(entry_ids.get((publisher, institution), ()))
        claims = Claims(
            publisher, token_id, expires_at, is_administrator, institution, quota, write_rate, epoch
        )
        self.record_issuance(Issuance(publisher, expires_at, token_id))
        return self.sign_document(claims, "token")

    def decode_token(self, token: str) -> Claims:
        """Return the claims of a token of this exchange, even if it is no longer valid."""
        return decode_token(token, self.roots, accepts_retired=True)

    def sign_document(self, document: msgspec.Struct, kind: DocumentKind) -> str:
        certificate = self.issuer.certificate if self.institution else None
        exchange_id = self.manifest.exchange_id
        return sign_document(document, kind, exchange_id, self.stored.signing_key, certificate)

    def read_issuances(self) -> list[Issuance]:
        return read_issuances(self._issuances_path, Issuance)

    def read_subjects(self) -> list[Subject]:
        return read_issuances(self._subjects_path, Subject)

    def read_institution_limits(self) -> dict[str, certificates.InstitutionLimits]:
        """Return the limits of each institution's last admission from this directory."""
        return {
            subject.institution: certificates.read_limits(
                certificates.decode_chain(subject.certificate)[0]
            )
            for subject in self.read_subjects()
            if subject.certificate
        }

    def record_subject(self, subject: Subject) -> None:
        append_issuance(self._subjects_path, subject, self.directory / AUTHORITY_FILE)

    def record_issuance(self, issuance: Issuance) -> None:
        issuance = msgspec.structs.replace(issuance, root_number=self.roots.newest_root.number)
        append_issuance(self._issuances_path, issuance, self.directory / AUTHORITY_FILE)

    def read_signed_revocations(self) -> bytes:
        return self._revocations_path.read_bytes() if path_exists(self._revocations_path) else b""

    def read_revocations(self) -> RevocationList:
        return verify_revocations(self.read_signed_revocations(), self.roots, is_local=True)

    def export_revocations(self) -> list[bytes]:
        """Return the stored list, if any, with a signature that peers accept."""
        signed_list = self.read_signed_revocations()
        try:
            verify_revocations(signed_list, self.roots)
        except UnauthenticatedError:
            signed_list = self.sign_document(self.read_revocations(), "revocation-list").encode()
        return [signed_list] if signed_list else []

    def revoke(
        self,
        *,
        token_ids: Iterable[str] = (),
        peer_names: Iterable[str] = (),
        institutions: Iterable[str] = (),
        publishers: Collection[str] = (),
    ) -> RevocationList:
        """Add to the stored revocation list, and return it."""
        issuances = self.read_issuances() if publishers else []
        version = self.read_revocations().version
        token_ids = [
            *token_ids,
            *(
                create_publisher_entry(publisher, issuer, version)
                for publisher in publishers
                for issuer in self._list_issuers(publisher)
            ),
            # Peers of release 0.4.0 enforce only these.
            *(
                issuance.token_id
                for issuance in issuances
                if issuance.token_id and issuance.name in publishers
            ),
        ]
        added = RevocationList(
            0, frozenset(token_ids), frozenset(peer_names), frozenset(institutions)
        )
        if not added.restrict_to(self.institution).includes(added):
            self.check_administrator("revoke institutions, or what another has issued")
        return self.merge_revocations(added)

    def merge_revocations(self, other: RevocationList) -> RevocationList:
        """Make the stored list include what this authority may revoke of `other`, and return it."""
        other = other.restrict_to(self.institution)
        with self.lock_directory():
            current = self.read_revocations()
            if current.includes(other):
                return current
            union = unite_lists([current, other])
            merged = msgspec.structs.replace(union, version=union.version + 1)
            signed_list = self.sign_document(merged, "revocation-list")
            write_private_file(
                self._revocations_path,
                signed_list.encode(),
                owner_path=self.directory / AUTHORITY_FILE,
            )
            return merged

    def _list_issuers(self, publisher: str) -> list[str]:
        """Return those whose tokens for `publisher` this authority revokes."""
        if self.institution:
            return [self.institution]
        # Another copy of the directory may have admitted an institution with this name.
        return ["", publisher.rpartition("@")[2]]

    def _set_stored(self, stored: AuthorityFile) -> None:
        self.stored = stored
        first_key = stored.verification_key or certificates.encode_public_key(
            certificates.decode_private_key(stored.signing_key).public_key()
        )
        first_root = Root(stored.ca_certificate, first_key)
        self.roots = RootHistory.load(stored.manifest.exchange_id, first_root, stored.root_updates)
        pem = stored.institution_certificate or self.roots.newest_root.certificate
        certificate = certificates.decode_chain(pem)[0]
        self.issuer = Issuer(certificates.decode_private_key(stored.ca_key), certificate)
        self.institution = certificates.read_institution(certificate)  # "" for the administrator.

    def _create_chain(
        self,
        name: str,
        institution: str,
        key: certificates.PublicKey,
        expires_at: int,
    ) -> str:
        leaf = certificates.create_peer_certificate(self.issuer, name, institution, key, expires_at)
        return certificates.encode_chain(leaf) + (self.stored.institution_certificate or "")

    def _build_credentials(self, key: certificates.PrivateKey, chain: str) -> Credentials:
        leaf, first_root = certificates.decode_chain(chain)[0], self.roots.updates[0].roots[0]
        return Credentials(
            format_version=self.stored.format_version,
            name=certificates.read_subject(leaf)[0],
            expires_at=certificates.read_expiry(leaf),
            manifest=self.manifest,
            certificate=chain,
            private_key=certificates.encode_private_key(key),
            ca_certificate=first_root.certificate,
            verification_key=first_root.verification_key,
            root_updates=self.roots.signed_updates,
        )


@contextlib.contextmanager
def lock_exchange_directory(directory: Path) -> Iterator[None]:
    """Not reentrant. The kernel releases the lock of a killed command."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def write_authority_file(
    directory: Path, stored: AuthorityFile, *, overwrite: bool, owner_path: Path | None = None
) -> None:
    content = msgspec.json.format(msgspec.json.encode(stored))
    path = directory / AUTHORITY_FILE
    owner_path = path if path_exists(path) else owner_path
    write_private_file(path, content, overwrite=overwrite, owner_path=owner_path)
