"""Receives, enforces and spreads the administrator's revocation list."""

import logging

from topicring.gossip.gossip import Gossip
from topicring.model.errors import UnauthenticatedError
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import Method, Sender
from topicring.trust.credentials import Credentials
from topicring.trust.revocation import RevocationList
from topicring.trust.tokens import TokenVerifier

logger = logging.getLogger(__name__)

# Offers a signed list. The reply is the newest list that the peer then holds.
OFFER_REVOCATIONS: Method[bytes, bytes] = Method(70, bytes, bytes)

_GOSSIP_NAME = "revocations"


class RevocationEnforcer:
    """Create it before gossip starts, so that the list saved on disk is enforced first."""

    def __init__(
        self, credentials: Credentials, verifier: TokenVerifier, endpoint: Endpoint, gossip: Gossip
    ) -> None:
        self._credentials = credentials
        self._verifier = verifier
        self._endpoint = endpoint
        self._gossip = gossip
        self._signed_list = b""
        gossip.watch_value(_GOSSIP_NAME, self._accept_gossip)
        endpoint.register(OFFER_REVOCATIONS, self._handle_offer)

    def _handle_offer(self, signed_list: bytes, sender: Sender) -> bytes:
        revocations = self._credentials.verify_revocations(signed_list)
        if self._enforce_if_newer(revocations, signed_list):
            self._gossip.share_value(_GOSSIP_NAME, revocations.version, signed_list)
        return self._signed_list

    def _accept_gossip(self, version: int, signed_list: bytes) -> bool:
        try:
            revocations = self._credentials.verify_revocations(signed_list)
        except UnauthenticatedError as error:
            logger.warning("ignored revocation list version %d: %s", version, error)
            return False
        # An old list under a high gossip version would otherwise block all later lists.
        if revocations.version != version:
            return False
        self._enforce_if_newer(revocations, signed_list)
        return True

    def _enforce_if_newer(self, revocations: RevocationList, signed_list: bytes) -> bool:
        if revocations.version <= self._verifier.revocations.version:
            return False
        self._signed_list = signed_list
        self._verifier.revocations = revocations
        self._endpoint.set_revoked_names(revocations.peer_names)
        logger.info("enforcing revocation list version %d", revocations.version)
        return True
