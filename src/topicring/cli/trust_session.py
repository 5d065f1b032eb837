"""What `revoke`, `renew` and `replace-root` do over the peer protocol."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import msgspec

from topicring.cli.peer_connection import open_endpoint
from topicring.curve.interval import KEY_SPACE
from topicring.gossip.messages import FETCH, FetchRequest
from topicring.model.errors import InvalidRequestError, TopicringError, UnavailableError
from topicring.model.ring import PeerInfo, RangeRecord
from topicring.server.renewals import INSTALL_CERTIFICATE, OFFER_ROOTS, TrustState
from topicring.server.revocations import OFFER_REVOCATIONS
from topicring.transport.endpoint import Endpoint
from topicring.trust.authority import Authority
from topicring.trust.renewal import Renewer
from topicring.trust.revocation import RevocationList, unite_lists, verify_revocations

_CALL_TIMEOUT = 10.0
_SESSION_TIMEOUT = 7200.0  # Each call has a timeout of its own.
_CONCURRENT_PEER_COUNT = 32


@dataclass
class RenewalReport:
    peer_count: int = 0
    renewed_names: list[str] = field(default_factory=list)
    failures: dict[str, str] = field(default_factory=dict)  # By peer name.


class TrustSession:
    def __init__(self, authority: Authority, endpoint: Endpoint, peer: PeerInfo) -> None:
        self.peer = peer  # The one at --via.
        self._authority = authority
        self._endpoint = endpoint
        self._renewer = Renewer(authority)

    async def exchange_roots(self, peer: PeerInfo) -> TrustState:
        offer = list(self._authority.roots.signed_updates)
        state = await self._endpoint.call(peer, OFFER_ROOTS, offer, _CALL_TIMEOUT)
        self._renewer.adopt_state(state.root_updates, state.certificate)
        return state

    async def exchange_revocations(self) -> RevocationList:
        """Deliver the directory's list, and return all revocations that the peer enforces."""
        authority, peer = self._authority, self.peer
        self._check_not_revoked(offered := authority.read_revocations())
        offer = list(filter(None, [authority.read_signed_revocations()]))
        signed_lists = await self._endpoint.call(peer, OFFER_REVOCATIONS, offer, _CALL_TIMEOUT)
        enforced = unite_lists(verify_revocations(each, authority.roots) for each in signed_lists)
        # A directory that was restored from a backup regains the revocations made since.
        authority.merge_revocations(enforced)
        self._check_not_revoked(enforced)
        if not enforced.includes(offered):
            raise UnavailableError(f"peer {peer.name} rejected the list's signature or format")
        return enforced

    async def fetch_records(self) -> list[RangeRecord]:
        request = FetchRequest([], [KEY_SPACE])
        return await self._endpoint.call(self.peer, FETCH, request, _CALL_TIMEOUT)

    async def renew_peers(self, is_forced: bool) -> RenewalReport:
        revocations, renewer = await self.exchange_revocations(), self._renewer
        known_peers = {
            member.peer.name: member.peer
            for record in await self.fetch_records()
            for member in record.absent_members + record.members
        } | {self.peer.name: self.peer}
        peers = [
            peer
            for name, peer in known_peers.items()
            if renewer.is_responsible(name) and not revocations.covers_peer(name, peer.institution)
        ]
        report = RenewalReport(len(peers))
        remaining = iter(peers)

        async def renew_remaining() -> None:
            for peer in remaining:
                try:
                    if await self._renew_peer(peer, is_forced):
                        report.renewed_names.append(peer.name)
                except TopicringError as error:
                    report.failures[peer.name] = str(error)

        await asyncio.gather(*(renew_remaining() for _ in range(_CONCURRENT_PEER_COUNT)))
        return report

    async def _renew_peer(self, peer: PeerInfo, is_forced: bool) -> bool:
        state = await self.exchange_roots(peer)
        if (link := self._endpoint.get_link(peer.name)) is None:
            raise UnavailableError("the link closed")
        # Unlike a range record, a link proves the peer's institution.
        institution = link.peer.institution
        if chain := self._renewer.renew_chain(peer.name, institution, state.certificate, is_forced):
            await self._endpoint.call(peer, INSTALL_CERTIFICATE, chain, _CALL_TIMEOUT)
        return chain is not None

    def _check_not_revoked(self, revocations: RevocationList) -> None:
        peer = self.peer
        if revocations.covers_peer(peer.name, peer.institution):
            raise InvalidRequestError(f"peer {peer.name} at {peer.address} is itself revoked")


@asynccontextmanager
async def open_session(
    authority: Authority, addresses: Iterable[str]
) -> AsyncIterator[TrustSession]:
    """Connect to the first of `addresses` that answers, and exchange root updates with it."""
    async with open_endpoint(authority.issue_command_credentials(), _SESSION_TIMEOUT) as endpoint:
        failures = []
        for address in addresses:
            try:
                hello = await endpoint.identify(address, _CALL_TIMEOUT)
                break
            except TopicringError as error:
                if endpoint.is_revoked:
                    message = f"institution {authority.institution} is revoked"
                    raise InvalidRequestError(message) from error
                failures.append(str(error))
                if isinstance(error.__cause__, ssl.SSLCertVerificationError):
                    failures.append(
                        "the peer is of another exchange, or its root has been replaced; an "
                        "institution then needs a new admission file for its first request"
                    )
        else:
            raise UnavailableError("; ".join(failures))
        peer = msgspec.structs.replace(hello.peer, address=address)
        session = TrustSession(authority, endpoint, peer)
        await session.exchange_roots(peer)
        yield session
