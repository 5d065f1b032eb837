"""Receives, enforces and spreads signed revocation lists."""

import logging
import time

import msgspec

from topicring.gossip.gossip import Gossip
from topicring.model.errors import UnauthenticatedError, UnavailableError
from topicring.protocol.method import Method, Sender
from topicring.transport.endpoint import Endpoint
from topicring.trust.revocation import RevocationList, RevocationSet, unite_lists
from topicring.trust.roots import is_closing_list, verify_revocations
from topicring.trust.tokens import TokenVerifier

logger = logging.getLogger(__name__)

# Offers signed lists. The reply has all lists that the peer then enforces and has on disk.
OFFER_REVOCATIONS: Method[list[bytes], list[bytes]] = Method(70, list[bytes], list[bytes])

SET_NAME = "revocations"
# Long enough for a command to deliver its list, and for gossip to spread it.
RESERVATION_LIFETIME = 60.0


class Reservation(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    command_id: int
    revocations: RevocationList  # What the command is about to revoke. Empty once it is refused.


# The reply is the union of the current reservations, this one included.
RESERVE_REVOCATIONS: Method[Reservation, RevocationList] = Method(73, Reservation, RevocationList)


class RevocationEnforcer:
    """Create it before gossip starts, so that the lists saved on disk are enforced first."""

    def __init__(self, verifier: TokenVerifier, endpoint: Endpoint, gossip: Gossip) -> None:
        self._verifier = verifier
        self._endpoint = endpoint
        self._gossip = gossip
        self._set = RevocationSet()
        self._reservations: dict[int, tuple[float, RevocationList]] = {}  # With their expiry.
        gossip.watch_set(SET_NAME, self._merge_lists)
        endpoint.register(RESERVE_REVOCATIONS, self._handle_reservation)
        endpoint.register(OFFER_REVOCATIONS, self._handle_offer)
        self._merge_lists([])

    def _handle_reservation(self, request: Reservation, _: Sender) -> RevocationList:
        now = time.monotonic()
        self._reservations = {
            key: entry for key, entry in self._reservations.items() if now < entry[0]
        }
        self._reservations[request.command_id] = now + RESERVATION_LIFETIME, request.revocations
        return unite_lists(revocations for _, revocations in self._reservations.values())

    async def _handle_offer(self, signed_lists: list[bytes], sender: Sender) -> list[bytes]:
        enforced_lists = self._merge_lists(signed_lists)
        self._gossip.share_set(SET_NAME, enforced_lists)
        try:
            await self._gossip.flush_state()
        except UnavailableError as error:
            raise UnavailableError(f"peer {self._endpoint.local.name} {error}") from error
        return enforced_lists

    def _merge_lists(self, signed_lists: list[bytes]) -> list[bytes]:
        roots = self._verifier.roots
        self._verifier.has_closing_list |= any(is_closing_list(s, roots) for s in signed_lists)
        is_closed = self._verifier.has_closing_list
        for signed_list in signed_lists:
            try:
                revocations = verify_revocations(signed_list, roots, is_closed=is_closed)
                self._set.add_list(signed_list, revocations)
            except UnauthenticatedError as error:
                logger.warning("ignored a revocation list: %s", error)
        retired_union = self._verifier.roots.last_retirement.revocations
        known = [self._verifier.revocations, self._set.compute_union(), retired_union]
        union = unite_lists(
            revocation_list for revocation_list in known if revocation_list is not None
        )
        if not self._verifier.revocations.includes(union):
            self._verifier.revocations = union
            self._endpoint.set_revocations(union.covers_peer)
            counts = len(union.token_ids), len(union.peer_names), len(union.institutions)
            logger.info("revoked are %d tokens, %d peers and %d institutions", *counts)
        return self._set.get_signed_lists()
