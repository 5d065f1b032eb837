"""TLS contexts whose certificates can be replaced while the peer serves.

A reload affects new connections only. If it fails, the previous certificate stays in use.
"""

import asyncio
import logging
import math
import ssl
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID

from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.runtime.files import write_private_file
from topicring.storage.errors import DiskFailedError
from topicring.trust import certificates
from topicring.trust.authority import SECONDS_PER_DAY
from topicring.trust.credentials import Credentials

logger = logging.getLogger(__name__)

_RENEWAL_FILE = "renewal.json"
_EXPIRY_WARNING_DAYS = 30
# Short, because the wall clock can jump and a reload can change the expiry.
_EXPIRY_CHECK_INTERVAL = 10.0
_HOST_RENEWAL_INTERVAL = 3.0
_HOST_RENEWAL_RETRY_DELAY = 60.0
_SERVER_PURPOSES = {ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.ANY_EXTENDED_KEY_USAGE}


class _ExpiringContext:
    description: str
    remedy: str
    expires_at: int  # Of the certificate in use, in Unix seconds.

    async def monitor_expiry(self) -> None:
        """Log daily when the expiry is near or past, and at once when it passes."""
        next_log_time = -math.inf
        while True:
            now = time.time()
            remaining_days = (self.expires_at - now) / SECONDS_PER_DAY
            if now >= next_log_time and remaining_days <= 0:
                logger.error("%s", self._describe_expiry(self.expires_at))
                next_log_time = now + SECONDS_PER_DAY
            elif now >= next_log_time and remaining_days < _EXPIRY_WARNING_DAYS:
                logger.warning("%s expires in %.1f days", self.description, remaining_days)
                next_log_time = min(now + SECONDS_PER_DAY, self.expires_at)
            await asyncio.sleep(_EXPIRY_CHECK_INTERVAL)

    def _check_expiry(self, expires_at: int) -> None:
        if expires_at <= time.time():
            raise InvalidRequestError(self._describe_expiry(expires_at))

    def _describe_expiry(self, expires_at: int) -> str:
        days = (time.time() - expires_at) / SECONDS_PER_DAY
        return f"{self.description} expired {days:.1f} days ago; {self.remedy}"


class _Renewal(msgspec.Struct):
    """What a peer has received since its credentials file was issued. It holds no secret."""

    issued_certificate: str  # A file with another certificate overrides `certificate`.
    certificate: str
    root_updates: tuple[str, ...]
    format_version: Literal[1] = 1


class PeerContexts(_ExpiringContext):
    """The credentials in use: those of the file, with the renewals in the data directory."""

    remedy = "other peers refuse it: install new credentials from `topicring issue-peer`"

    def __init__(
        self,
        credentials: Credentials,
        credentials_path: Path,
        data_directory: Path,
        host_directory: Path | None = None,
    ) -> None:
        """A worker also reads the first one's `host_directory`: it may have missed a renewal."""
        self.description = f"the certificate of peer {credentials.name!r}"
        self.change_callbacks: list[Callable[[], None]] = []
        self._credentials_path = credentials_path
        self._renewal_path = data_directory / _RENEWAL_FILE
        self._host_renewal_path = (host_directory or data_directory) / _RENEWAL_FILE
        self._issued_certificate = credentials.certificate
        self._save_lock = asyncio.Lock()
        # One thread, because a write whose thread could not start runs later, and must run first.
        self._writer = ThreadPoolExecutor(1, "renewal")
        for path in dict.fromkeys([self._host_renewal_path, self._renewal_path]):
            credentials = self._apply_renewal(credentials, _read_renewal(path))
        self._set_credentials(credentials)
        self._check_expiry(self.expires_at)
        self._saved_renewal = self._build_renewal()

    def reload_certificate(self) -> None:
        issued = Credentials.load(self._credentials_path)
        is_new = issued.certificate != self._issued_certificate
        self.install_certificate((issued if is_new else self.credentials).certificate, issued)
        self._issued_certificate = issued.certificate
        logger.info("reloaded the peer certificate from %s", self._credentials_path)

    def install_certificate(self, chain: str, base: Credentials) -> None:
        """Use `chain` with the key of `base`. Raises, and changes nothing, if that is invalid."""
        renewed = msgspec.structs.replace(base, certificate=chain)
        self._check_expiry(renewed.read_certificate_expiry())
        self._set_credentials(self.credentials.adopt_renewal(renewed))

    def add_root_updates(self, signed_updates: Iterable[str]) -> bool:
        """Return whether any of them is valid and new."""
        extended = self.credentials.add_root_updates(signed_updates)
        if is_changed := extended != self.credentials:
            self._set_credentials(extended)
        return is_changed

    async def save_renewal(self) -> None:
        async with self._save_lock:
            if (renewal := self._build_renewal()) == self._saved_renewal:
                return
            content = msgspec.json.encode(renewal)
            try:
                write = self._writer.submit(write_private_file, self._renewal_path, content)
                await asyncio.wrap_future(write)
            except (OSError, RuntimeError) as error:
                raise UnavailableError(f"cannot write {self._renewal_path}: {error}") from error
            self._saved_renewal = renewal

    async def follow_host_renewals(self) -> None:
        """Adopt the first worker's renewals: `renew` cannot find a worker that holds no range."""
        applied = None
        while self._host_renewal_path != self._renewal_path:
            await asyncio.sleep(_HOST_RENEWAL_INTERVAL)
            try:
                read = self._writer.submit(_read_renewal, self._host_renewal_path)
                renewal = await asyncio.wrap_future(read)
                if (renewal, self._issued_certificate) != applied:
                    renewed = self._apply_renewal(self.credentials, renewal)
                    if renewed != self.credentials:
                        self.install_certificate(renewed.certificate, renewed)
                    applied = renewal, self._issued_certificate
            except (DiskFailedError, InvalidRequestError, OSError, RuntimeError) as error:
                logger.warning("cannot adopt the first worker's renewal: %s", error)
                await asyncio.sleep(_HOST_RENEWAL_RETRY_DELAY)

    def _build_renewal(self) -> _Renewal:
        current = self.credentials
        return _Renewal(self._issued_certificate, current.certificate, current.root_updates)

    def _apply_renewal(self, credentials: Credentials, renewal: _Renewal | None) -> Credentials:
        if renewal is None:
            return credentials
        credentials = credentials.add_root_updates(renewal.root_updates)
        renewed = msgspec.structs.replace(credentials, certificate=renewal.certificate)
        is_newer = renewal.issued_certificate == self._issued_certificate and (
            credentials.certificate == self._issued_certificate
            or _rank_certificate(renewed) > _rank_certificate(credentials)
        )
        return renewed if is_newer else credentials

    def _set_credentials(self, credentials: Credentials) -> None:
        self.server_context = credentials.create_server_context()
        self.client_context = credentials.create_client_context()
        self.expires_at = credentials.read_certificate_expiry()
        self.credentials = credentials
        for callback in self.change_callbacks:
            callback()


def _read_renewal(path: Path) -> _Renewal | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Renewal)
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        error_type = DiskFailedError if isinstance(error, OSError) else InvalidRequestError
        raise error_type(
            f"cannot read {path}: {error}. Delete it, and the peer uses only its credentials file"
        ) from error


def _rank_certificate(credentials: Credentials) -> tuple[int, int]:
    """Return the root's number and the expiry. A new root leaves an institution's leaf as it is."""
    expires_at = credentials.read_certificate_expiry()
    last = certificates.decode_chain(credentials.certificate)[-1]
    roots = credentials.load_roots().current.roots
    numbers = (r.number for r in roots if certificates.is_issued_by(last, r.decode_certificate()))
    return max(numbers, default=-1), expires_at


class HttpsContext(_ExpiringContext):
    """It starts even with an expired certificate, because the peer's group needs its replica."""

    remedy = "clients refuse it: replace the file, and send SIGHUP"

    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        self.description = f"--http-cert {certificate_path}"
        self._certificate_path = certificate_path
        self._key_path = key_path
        self._current_context, chain = self._load_files()
        self.expires_at = _compute_expiry(chain)
        self.listener_context = self._current_context
        # OpenSSL calls this for every handshake, with or without a server name.
        self.listener_context.sni_callback = self._select_context

    def reload_certificate(self) -> None:
        context, chain = self._load_files()
        self._check_expiry(_compute_expiry(chain))
        valid_from = max(certificate.not_valid_before_utc for certificate in chain)
        if time.time() < valid_from.timestamp():
            raise InvalidRequestError(f"{self.description} is not valid before {valid_from}")
        for extension in chain[0].extensions:
            purposes = extension.value
            if isinstance(purposes, x509.ExtendedKeyUsage) and not _SERVER_PURPOSES & set(purposes):
                raise InvalidRequestError(f"{self.description} lacks the key usage serverAuth")
        self._current_context, self.expires_at = context, _compute_expiry(chain)
        logger.info("reloaded the HTTPS certificate from %s", self._certificate_path)

    def _select_context(self, connection: ssl.SSLObject | ssl.SSLSocket, *_: object) -> None:
        connection.context = self._current_context

    def _load_files(self) -> tuple[ssl.SSLContext, list[x509.Certificate]]:
        """Also return the certificate and its issuer. Clients may replace the rest of the chain."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            chain = x509.load_pem_x509_certificates(self._certificate_path.read_bytes())
            # The empty password makes an encrypted key an error instead of a terminal prompt.
            context.load_cert_chain(self._certificate_path, self._key_path, password="")
        except (OSError, ValueError) as error:
            raise InvalidRequestError(
                f"cannot load {self.description} with --http-key {self._key_path}: {error}"
            ) from error
        issuers = [
            certificate for certificate in chain[1:] if certificate.subject == chain[0].issuer
        ]
        return context, chain[:1] + issuers[:1]


def _compute_expiry(chain: list[x509.Certificate]) -> int:
    return int(min(certificate.not_valid_after_utc for certificate in chain).timestamp())
