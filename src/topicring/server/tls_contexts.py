"""TLS contexts whose certificates can be replaced while the peer serves.

A reload affects new connections only. If it fails, the previous certificate stays in use.
"""

import asyncio
import logging
import ssl
import time
from pathlib import Path

from topicring.model.errors import InvalidRequestError
from topicring.trust.authority import SECONDS_PER_DAY
from topicring.trust.credentials import Credentials

logger = logging.getLogger(__name__)

_EXPIRY_WARNING_DAYS = 30


class PeerContexts:
    def __init__(self, credentials: Credentials, credentials_path: Path) -> None:
        _check_expiry(credentials)
        self._credentials = credentials
        self._credentials_path = credentials_path
        self.server_context = credentials.create_server_context()
        self.client_context = credentials.create_client_context()

    def reload_certificate(self) -> None:
        renewed = Credentials.load(self._credentials_path)
        if (renewed.name, renewed.manifest) != (self._credentials.name, self._credentials.manifest):
            raise InvalidRequestError(
                f"{self._credentials_path} is for peer {renewed.name!r} of exchange "
                f"{renewed.manifest.exchange_id}; a reload can change neither"
            )
        _check_expiry(renewed)
        # A mismatched key would leave a live context unusable, so try a new context first.
        renewed.create_client_context()
        renewed.install_certificate(self.server_context)
        renewed.install_certificate(self.client_context)
        self._credentials = renewed
        logger.info("reloaded the peer certificate from %s", self._credentials_path)

    async def monitor_expiry(self) -> None:
        """Repeat the check daily, because a peer may run for the certificate's whole lifetime."""
        while True:
            await asyncio.sleep(SECONDS_PER_DAY)
            try:
                _check_expiry(self._credentials)
            except InvalidRequestError as error:
                logger.error("%s", error)


class HttpsContext:
    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        self._certificate_path = certificate_path
        self._key_path = key_path
        self.listener_context = self._current_context = self._create_context()
        # OpenSSL calls this for every handshake, with or without a server name.
        self.listener_context.sni_callback = self._select_context

    def reload_certificate(self) -> None:
        self._current_context = self._create_context()
        logger.info("reloaded the HTTPS certificate from %s", self._certificate_path)

    def _select_context(self, connection: ssl.SSLObject | ssl.SSLSocket, *_: object) -> None:
        connection.context = self._current_context

    def _create_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            # The empty password makes an encrypted key an error instead of a terminal prompt.
            context.load_cert_chain(self._certificate_path, self._key_path, password="")
        except OSError as error:
            raise InvalidRequestError(
                f"cannot load --http-cert {self._certificate_path} with --http-key "
                f"{self._key_path}: {error}"
            ) from error
        return context


def _check_expiry(credentials: Credentials) -> None:
    remaining_days = (credentials.expires_at - time.time()) / SECONDS_PER_DAY
    if remaining_days <= 0:
        raise InvalidRequestError(
            f"the certificate of peer {credentials.name!r} expired {-remaining_days:.1f} days ago; "
            "get new credentials from `topicring issue-peer`"
        )
    if remaining_days < _EXPIRY_WARNING_DAYS:
        logger.warning("the peer certificate expires in %.1f days", remaining_days)
