"""Receives renewed certificates, and spreads the root's updates and institutions' limits."""

import asyncio
import logging

import msgspec

from topicring.gossip.gossip import Gossip
from topicring.model.errors import ForbiddenError, UnavailableError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import CallError, Method, Sender
from topicring.server.tls_contexts import PeerContexts
from topicring.transport.endpoint import Endpoint
from topicring.transport.tls import TlsNetwork
from topicring.trust import certificates
from topicring.trust.institution_certificates import InstitutionCertificate, select_certificates
from topicring.trust.tokens import TokenVerifier

logger = logging.getLogger(__name__)


class TrustState(msgspec.Struct, array_like=True):
    root_updates: list[str]
    certificate: str  # The peer's chain.
    unlisted_peers: list[PeerInfo] = []  # Linked to this peer, and in no range record.
    gateways: list[PeerInfo] = []  # Linked to this peer, which relays the calls to them.


# Offers signed root updates. Both calls reply once the peer's new state is on disk.
OFFER_ROOTS: Method[list[str], TrustState] = Method(71, list[str], TrustState, may_forward=True)
INSTALL_CERTIFICATE: Method[str, bool] = Method(72, str, bool, may_forward=True)
# Offers institutions' certificates, and returns all that the peer holds.
OFFER_INSTITUTIONS: Method[list[bytes], list[bytes]] = Method(115, list[bytes], list[bytes])

SET_NAME = "roots"
INSTITUTION_SET_NAME = "institution-certificates"
SAVE_RETRY_INTERVAL = 5.0
FETCH_TIMEOUT = 3.0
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
        self._endpoint = endpoint
        self._gossip = gossip
        self._institution_certificates: dict[str, InstitutionCertificate] = {}
        self._is_changed = asyncio.Event()
        self._is_changed.set()  # The credentials file may have updates that other peers lack.
        contexts.change_callbacks.append(self._apply_credentials)
        verifier.on_newer_limits = lambda pem: self._share_institutions([pem])
        gossip.watch_set(SET_NAME, self._merge_updates)
        gossip.watch_set(INSTITUTION_SET_NAME, self._merge_institutions)
        endpoint.register(OFFER_INSTITUTIONS, self._handle_institutions)
        endpoint.register(OFFER_ROOTS, self._handle_offer)
        endpoint.register(INSTALL_CERTIFICATE, self._handle_certificate)

    def get_retired_key_warning(self) -> str | None:
        if self._verifier.has_closing_list or not self._verifier.roots.accepts_retired_lists:
            return None
        return (
            "a key that release 0.4.0 retired can still revoke tokens, peers and institutions; the "
            "administrator must run `topicring renew`"
        )

    async def publish_changes(self) -> None:
        while await self._is_changed.wait():
            self._is_changed.clear()
            credentials = self._contexts.credentials
            self._gossip.share_set(SET_NAME, map(str.encode, credentials.root_updates))
            self._share_institutions(self._list_limited_issuers())
            try:
                await self._contexts.save_renewal()
            except UnavailableError as error:
                logger.warning("%s", error)
                await asyncio.sleep(SAVE_RETRY_INTERVAL)
                self._is_changed.set()

    async def fetch_limits(self, peer: PeerInfo) -> None:
        """Ask `peer` for its institution's certificate, which no other peer may have yet."""
        if not peer.institution:
            return
        try:
            pems = await self._endpoint.call(peer, OFFER_INSTITUTIONS, [], FETCH_TIMEOUT)
        except CallError as error:
            raise UnavailableError(
                f"the limits of institution {peer.institution} cannot be fetched now: {error}"
            ) from error
        known_pems = {certificate.pem for certificate in self._institution_certificates.values()}
        if new_pems := [pem for pem in pems if pem not in known_pems]:
            self._share_institutions(new_pems)

    def _list_limited_issuers(self) -> list[bytes]:
        issuers = certificates.decode_chain(self._contexts.credentials.certificate)[1:]
        limited = [issuer for issuer in issuers if certificates.read_limits(issuer).revision]
        return [certificates.encode_chain(issuer).encode() for issuer in limited]

    async def _handle_offer(self, signed_updates: list[str], sender: Sender) -> TrustState:
        self._contexts.add_root_updates(signed_updates)
        await self._contexts.save_renewal()
        credentials = self._contexts.credentials
        records = self._gossip.range_map.get_records()
        names = {member.peer.name for record in records for member in record.members}
        unlisted = [peer for peer in self._endpoint.get_connected_peers() if peer.name not in names]
        gateways = self._endpoint.get_connected_gateways()
        return TrustState([*credentials.root_updates], credentials.certificate, unlisted, gateways)

    async def _handle_institutions(self, pems: list[bytes], sender: Sender) -> list[bytes]:
        # A join can precede the first iteration of `publish_changes`.
        merged = self._share_institutions([*pems, *self._list_limited_issuers()])
        if pems or sender.peer.is_command:  # `fetch_limits` must not time out on a slow disk.
            await self._gossip.flush_state()
        return merged

    def _share_institutions(self, pems: list[bytes]) -> list[bytes]:
        merged = self._merge_institutions(pems)
        self._gossip.share_set(INSTITUTION_SET_NAME, merged)
        return merged

    def _merge_institutions(self, pems: list[bytes]) -> list[bytes]:
        roots, known = self._verifier.roots, self._institution_certificates
        for digest, found in select_certificates(pems, roots).items():
            known[digest] = max(found, known.get(digest, found))
            if found.limits > self._verifier.get_limits(found.institution):
                self._verifier.institution_limits[found.institution] = found.limits
        first_root, *later_roots = roots.current.roots
        self._institution_certificates = {
            digest: certificate
            for digest, certificate in known.items()
            if certificate.root_number >= first_root.number
            and (later_roots or certificate.limits.revision)
        }
        return [certificate.pem for certificate in self._institution_certificates.values()]

    async def _handle_certificate(self, chain: str, sender: Sender) -> bool:
        is_relayed = self._endpoint.local.is_gateway  # No command can dial it.
        if not is_relayed and sender.peer.institution not in ("", self._institution):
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
