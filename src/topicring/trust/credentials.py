"""Everything that one peer needs to take part in an exchange, in one file."""

import contextlib
import os
import ssl
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest, require_manifest_format
from topicring.runtime.files import write_private_file
from topicring.trust.certificates import decode_chain, is_issued_by, read_expiry, read_subject
from topicring.trust.revocation import RevocationList
from topicring.trust.roots import Root, RootHistory, verify_revocations
from topicring.trust.tokens import TokenVerifier


class Credentials(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3] = 1  # 2 with an institution's certificate or `root_updates`.
    name: str
    expires_at: int  # Of `certificate`, in Unix seconds.
    manifest: Manifest
    # The next four fields are PEM.
    certificate: str  # Followed by the institution's, if that issued it.
    private_key: str
    ca_certificate: str  # Of the first root, like `verification_key`.
    verification_key: str
    root_updates: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        require_manifest_format(self, self.manifest)

    def load_roots(self) -> RootHistory:
        first_root = Root(self.ca_certificate, self.verification_key)
        return RootHistory.load(self.manifest.exchange_id, first_root, self.root_updates)

    def add_root_updates(self, signed_updates: Iterable[str]) -> "Credentials":
        """Return these credentials with those of `signed_updates` that are valid."""
        roots = self.load_roots().add_updates(signed_updates)
        return msgspec.structs.replace(self, root_updates=roots.signed_updates)

    @property
    def institution(self) -> str:
        with self._convert_certificate_errors():
            return read_subject(decode_chain(self.certificate)[0])[1]

    def read_certificate_expiry(self) -> int:
        """Other peers check the certificate itself, not `expires_at`."""
        with self._convert_certificate_errors():
            return read_expiry(decode_chain(self.certificate)[0])

    def adopt_renewal(self, renewed: "Credentials") -> "Credentials":
        """Return `renewed` with the roots of both. Raises unless other peers would accept it."""
        with renewed._convert_certificate_errors():
            name, institution = read_subject(decode_chain(renewed.certificate)[0])
        for field, current, new in (
            ("exchange", self.manifest.exchange_id, renewed.manifest.exchange_id),
            ("peer name", self.name, renewed.name),
            ("certificate's peer name", self.name, name),
            ("institution", self.institution, institution),
            (
                "manifest",
                self.manifest.compute_digest().hex(),
                renewed.manifest.compute_digest().hex(),
            ),
        ):
            if new != current:
                raise InvalidRequestError(
                    f"a reload cannot change the {field} from {current!r} to {new!r}"
                )
        trial = msgspec.structs.replace(
            self.add_root_updates(renewed.root_updates),
            certificate=renewed.certificate,
            private_key=renewed.private_key,
        )
        to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
        server = trial.create_server_context().wrap_bio(to_server, to_client, server_side=True)
        client = trial.create_client_context().wrap_bio(to_client, to_server)
        with renewed._convert_certificate_errors():
            for side in (client, server) * 2:
                with contextlib.suppress(ssl.SSLWantReadError):
                    side.do_handshake()
            client.do_handshake()
            server.do_handshake()
        return msgspec.structs.replace(trial, expires_at=trial.read_certificate_expiry())

    def __repr__(self) -> str:
        return f"Credentials(name={self.name!r})"  # Keeps private_key out of logs.

    @classmethod
    def load(cls, path: Path) -> "Credentials":
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except (OSError, ValueError) as error:
            raise InvalidRequestError(f"cannot read credentials file {path}: {error}") from error

    def save(self, path: Path, *, overwrite: bool = True) -> None:
        content = msgspec.json.format(msgspec.json.encode(self))
        write_private_file(path, content, overwrite=overwrite)

    def create_token_verifier(self) -> TokenVerifier:
        return TokenVerifier(self.load_roots())

    def verify_revocations(self, signed_list: bytes) -> RevocationList:
        return verify_revocations(signed_list, self.load_roots())

    def create_server_context(self) -> ssl.SSLContext:
        context = self._configure_context(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
        context.num_tickets = 0  # Peers never resume sessions, so tickets only cost CPU.
        return context

    def create_client_context(self) -> ssl.SSLContext:
        return self._configure_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))

    def _install_certificate(self, context: ssl.SSLContext) -> None:
        chain, (*previous_roots, root) = self.certificate, self.load_roots().current.roots
        if previous_roots and is_issued_by(decode_chain(chain)[-1], root.decode_certificate()):
            chain += root.cross_certificate
        # The ssl module reads keys only from a path. A memfd keeps the key off the disk.
        pem = (chain + self.private_key).encode()
        if hasattr(os, "memfd_create"):
            with os.fdopen(os.memfd_create("credentials"), "wb", buffering=0) as file:
                file.write(pem)
                context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        else:  # Also on Linux, in conda's Python.
            directory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
            with tempfile.NamedTemporaryFile(buffering=0, dir=directory) as file:
                file.write(pem)
                context.load_cert_chain(file.name)

    def _configure_context(self, context: ssl.SSLContext) -> ssl.SSLContext:
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The default key exchange, X25519, triples the handshake's CPU on Debian's OpenSSL 3.0.
        context.set_ecdh_curve("prime256v1")
        # Certificates name peers, not hosts; the endpoint compares the name after the handshake.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        with self._convert_certificate_errors():
            roots = self.load_roots().current.roots
            context.load_verify_locations(cadata="".join(root.certificate for root in roots))
            self._install_certificate(context)
        return context

    @contextlib.contextmanager
    def _convert_certificate_errors(self) -> Iterator[None]:
        try:
            yield
        except (ssl.SSLError, ValueError) as error:
            raise InvalidRequestError(
                f"the credentials of {self.name!r} hold an invalid certificate or key: {error}"
            ) from error
