"""TLS contexts whose certificates can be replaced while the peer serves.

A reload affects new connections only. If it fails, the previous certificate stays in use.
"""

import asyncio
import logging
import math
import ssl
import time
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID

from topicring.model.errors import InvalidRequestError
from topicring.trust.authority import SECONDS_PER_DAY
from topicring.trust.credentials import Credentials

logger = logging.getLogger(__name__)

_EXPIRY_WARNING_DAYS = 30
# Short, because the wall clock can jump and a reload can change the expiry.
_EXPIRY_CHECK_INTERVAL = 10.0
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


class PeerContexts(_ExpiringContext):
    remedy = "other peers refuse it: install new credentials from `topicring issue-peer`"

    def __init__(self, credentials: Credentials, credentials_path: Path) -> None:
        self.description = f"the certificate of peer {credentials.name!r}"
        self.server_context = credentials.create_server_context()
        self.client_context = credentials.create_client_context()
        self.expires_at = credentials.read_certificate_expiry()
        self._check_expiry(self.expires_at)
        self._credentials = credentials
        self._credentials_path = credentials_path

    def reload_certificate(self) -> None:
        renewed = Credentials.load(self._credentials_path)
        self._check_expiry(renewed.read_certificate_expiry())
        # An invalid certificate or key would leave a live context unusable.
        self._credentials.verify_renewal(renewed)
        renewed.install_certificate(self.server_context)
        renewed.install_certificate(self.client_context)
        self.expires_at = renewed.read_certificate_expiry()
        logger.info("reloaded the peer certificate from %s", self._credentials_path)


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
        issuers = [each for each in chain[1:] if each.subject == chain[0].issuer]
        return context, chain[:1] + issuers[:1]


def _compute_expiry(chain: list[x509.Certificate]) -> int:
    return int(min(certificate.not_valid_after_utc for certificate in chain).timestamp())
