"""Receives renewed certificates, and receives and spreads the updates of the root."""

import asyncio
import logging

import msgspec

from topicring.gossip.gossip import Gossip
from topicring.model.errors import ForbiddenError, UnavailableError
from topicring.server.tls_contexts import PeerContexts
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import Method, Sender
from topicring.transport.tls import TlsNetwork
from topicring.trust.tokens import TokenVerifier

logger = logging.getLogger(__name__)


class TrustState(msgspec.Struct, array_like=True):
    root_updates: list[str]
    certificate: str  # The peer's chain.


# Offers signed root updates. Both calls reply once the peer's new state is on disk.
OFFER_ROOTS: Method[list[str], TrustState] = Method(71, list[str], TrustState)
INSTALL_CERTIFICATE: Method[str, bool] = Method(72, str, bool)

SET_NAME = "roots"
# The links that a retired root authenticated close over this many seconds, not in one burst.
RETIREMENT_PERIOD = 300.0


class RenewalService:
    """Create it before gossip starts."""

    def __init__(
        self,
        contexts: PeerContexts,
        verifier: TokenVerifier,
        network: TlsNetwork,
        endpoint: Endpoint,
        gossip: Gossip,
    ) -> None:
        self._contexts = contexts
        self._verifier = verifier
        self._network = network
        self._institution = endpoint.local.institution
        self._gossip = gossip
        self._is_changed = asyncio.Event()
        self._is_changed.set()  # The credentials file may have updates that other peers lack.
        contexts.change_callbacks.append(self._apply_credentials)
        gossip.watch_set(SET_NAME, self._merge_updates)
        endpoint.register(OFFER_ROOTS, self._handle_offer)
        endpoint.register(INSTALL_CERTIFICATE, self._handle_certificate)

    async def publish_changes(self) -> None:
        while await self._is_changed.wait():
            self._is_changed.clear()
            if updates := self._contexts.credentials.root_updates:
                self._gossip.share_set(SET_NAME, map(str.encode, updates))
                try:
                    await self._contexts.save_renewal()
                except UnavailableError as error:
                    logger.warning("%s", error)

    async def _handle_offer(self, signed_updates: list[str], sender: Sender) -> TrustState:
        if self._contexts.add_root_updates(signed_updates):
            await self._contexts.save_renewal()
        credentials = self._contexts.credentials
        return TrustState(list(credentials.root_updates), credentials.certificate)

    async def _handle_certificate(self, chain: str, sender: Sender) -> bool:
        if sender.peer.institution not in ("", self._institution):
            raise ForbiddenError(f"institution {sender.peer.institution} cannot renew this peer")
        self._contexts.install_certificate(chain, self._contexts.credentials)
        await self._contexts.save_renewal()
        logger.info("installed a renewed peer certificate")
        return True

    def _merge_updates(self, items: list[bytes]) -> list[bytes]:
        try:
            self._contexts.add_root_updates(item.decode(errors="replace") for item in items)
        except OSError as error:  # Such as EMFILE. A later gossip round offers them again.
            logger.warning("cannot apply the received root updates: %s", error)
        return [update.encode() for update in self._contexts.credentials.root_updates]

    def _apply_credentials(self) -> None:
        contexts, previous = self._contexts, self._verifier.roots
        self._network.replace_contexts(contexts.server_context, contexts.client_context)
        self._is_changed.set()
        roots = contexts.credentials.load_roots()
        if roots.signed_updates != previous.signed_updates:
            self._verifier.set_roots(roots)
            numbers = [root.number for root in roots.current.roots]
            logger.info("trusting the roots %s, after %d updates", numbers, roots.current.sequence)
            if numbers[0] != previous.current.roots[0].number:
                self._network.close_connections(RETIREMENT_PERIOD)
