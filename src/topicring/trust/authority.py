"""The administrator's side of an exchange: its keys, and what they sign. Not a service.

An exchange directory holds `authority.json` (the manifest and the keys), `issued.jsonl` (one line
for each certificate and token, without secrets) and `revocations.jwt` (the current signed list).
"""

import fcntl
import os
import secrets
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from topicring.model.descriptor import validate_publisher
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest
from topicring.runtime.files import (
    create_directory,
    path_exists,
    sync_directory,
    write_private_file,
)
from topicring.trust import certificates
from topicring.trust.credentials import Credentials
from topicring.trust.revocation import RevocationList, sign_revocations, verify_revocations
from topicring.trust.signing import sign_document, verify_document
from topicring.trust.tokens import Claims

SECONDS_PER_DAY = 86_400
PEER_LIFETIME_DAYS = 730
TOKEN_LIFETIME_DAYS = 365

_AUTHORITY_FILE = "authority.json"


class _AuthorityFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    manifest: Manifest
    ca_certificate: str
    ca_key: str
    signing_key: str


class Issuance(msgspec.Struct, frozen=True):
    name: str  # Of the peer or the publisher.
    expires_at: int
    token_id: str | None = None  # None for a peer certificate.
    format_version: Literal[1] = 1


def _remove_torn_line(lines: bytes) -> bytes:
    """An interrupted write leaves part of a line, whose token or certificate nobody received."""
    last_line = lines.rpartition(b"\n")[2]
    try:
        msgspec.json.decode(last_line)
    except ValueError:
        return lines.removesuffix(last_line)
    return lines


def generate_exchange_id() -> str:
    return secrets.token_hex(8)


class Authority:
    def __init__(self, directory: Path, stored: _AuthorityFile) -> None:
        self.manifest = stored.manifest
        self._revocations_path = directory / "revocations.jwt"
        self._issuances_path = directory / "issued.jsonl"
        self._authority_path = directory / _AUTHORITY_FILE
        self._exchange_id = stored.manifest.exchange_id
        self._ca_certificate = stored.ca_certificate
        self._ca_key = certificates.decode_private_key(stored.ca_key)
        self._signing_key = stored.signing_key
        self._verification_key = certificates.encode_public_key(
            certificates.decode_private_key(stored.signing_key)
        )

    @classmethod
    def create(cls, directory: Path, manifest: Manifest) -> "Authority":
        """Create an exchange in `directory`, which must not hold one."""
        ca_key = certificates.generate_key()
        stored = _AuthorityFile(
            manifest=manifest,
            ca_certificate=certificates.create_ca_certificate(ca_key, manifest.exchange_id),
            ca_key=certificates.encode_private_key(ca_key),
            signing_key=certificates.encode_private_key(certificates.generate_key()),
        )
        create_directory(directory)
        content = msgspec.json.format(msgspec.json.encode(stored))
        try:
            write_private_file(directory / _AUTHORITY_FILE, content, overwrite=False)
        except FileExistsError:
            raise InvalidRequestError(
                f"{directory} already holds an exchange, whose keys are never overwritten"
            ) from None
        return cls(directory, stored)

    @classmethod
    def load(cls, directory: Path) -> "Authority":
        path = directory / _AUTHORITY_FILE
        try:
            return cls(directory, msgspec.json.decode(path.read_bytes(), type=_AuthorityFile))
        except FileNotFoundError:
            raise InvalidRequestError(
                f"{directory} holds no exchange; create one with `topicring init`"
            ) from None
        except (OSError, ValueError) as error:
            raise InvalidRequestError(f"cannot read {path}: {error}") from error

    def issue_peer(
        self,
        name: str,
        *,
        institution: str = "",
        lifetime: float = PEER_LIFETIME_DAYS * SECONDS_PER_DAY,
    ) -> Credentials:
        """Return credentials with a new key, valid for `lifetime` seconds."""
        if name in self.read_revocations().peer_names:
            raise InvalidRequestError(f"peer name {name!r} is revoked; choose another name")
        credentials = self._create_credentials(name, institution, lifetime)
        self._record_issuance(Issuance(name, credentials.expires_at))
        return credentials

    def issue_command_credentials(self) -> Credentials:
        """Return credentials for one administrative command, which keeps them in memory."""
        name = f"administrator-{secrets.token_hex(4)}"
        return self._create_credentials(name, "", SECONDS_PER_DAY)

    def issue_token(
        self,
        publisher: str,
        *,
        lifetime: float = TOKEN_LIFETIME_DAYS * SECONDS_PER_DAY,
        is_administrator: bool = False,
    ) -> str:
        """Return a token for `publisher`, valid for `lifetime` seconds."""
        validate_publisher(publisher)
        expires_at = int(time.time() + lifetime)
        claims = Claims(publisher, secrets.token_hex(8), expires_at, is_administrator)
        self._record_issuance(Issuance(publisher, expires_at, claims.token_id))
        return sign_document(claims, "token", self._exchange_id, self._signing_key)

    def decode_token(self, token: str) -> Claims:
        """Return the claims of a token of this exchange, even if it is expired or revoked."""
        return verify_document(token, Claims, "token", self._exchange_id, self._verification_key)

    def read_issuances(self) -> list[Issuance]:
        try:
            lines = _remove_torn_line(self._issuances_path.read_bytes())
            return msgspec.json.Decoder(Issuance).decode_lines(lines)
        except FileNotFoundError:
            return []
        except ValueError as error:
            raise InvalidRequestError(f"cannot read {self._issuances_path}: {error}") from error

    def read_signed_revocations(self) -> bytes:
        return self._revocations_path.read_bytes() if path_exists(self._revocations_path) else b""

    def read_revocations(self) -> RevocationList:
        signed_list = self.read_signed_revocations()
        return verify_revocations(signed_list, self._exchange_id, self._verification_key)

    def revoke(
        self, *, token_ids: Iterable[str] = (), peer_names: Iterable[str] = ()
    ) -> RevocationList:
        """Add to the stored revocation list, and return it."""
        return self.merge_revocations(
            RevocationList(0, frozenset(token_ids), frozenset(peer_names))
        )

    def merge_revocations(self, other: RevocationList) -> RevocationList:
        """Make the stored list include `other`, and return it."""
        with self._authority_path.open("rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            current = self.read_revocations()
            if current.includes(other):
                return current
            merged = RevocationList(
                max(current.version, other.version) + 1,
                current.token_ids | other.token_ids,
                current.peer_names | other.peer_names,
            )
            signed_list = sign_revocations(merged, self._exchange_id, self._signing_key)
            write_private_file(self._revocations_path, signed_list)
            return merged

    def _create_credentials(self, name: str, institution: str, lifetime: float) -> Credentials:
        key = certificates.generate_key()
        expires_at = int(time.time() + lifetime)
        return Credentials(
            name=name,
            expires_at=expires_at,
            manifest=self.manifest,
            certificate=certificates.create_peer_certificate(
                self._ca_key, self._exchange_id, name, institution, key, expires_at
            ),
            private_key=certificates.encode_private_key(key),
            ca_certificate=self._ca_certificate,
            verification_key=self._verification_key,
        )

    def _record_issuance(self, issuance: Issuance) -> None:
        """Without its record, a token would escape the revocation of its publisher."""
        with self._issuances_path.open("a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(max(0, file.tell() - 1))
            if file.read() not in (b"", b"\n"):
                file.seek(0)
                lines = _remove_torn_line(file.read())
                file.truncate(len(lines))
                file.write(b"\n" if lines.rpartition(b"\n")[2] else b"")
            file.write(msgspec.json.encode(issuance) + b"\n")
            file.flush()
            os.fsync(file.fileno())
        sync_directory(self._issuances_path.parent)
