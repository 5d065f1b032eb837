"""Checks, before `bootstrap` founds a ring, that the exchange's earlier one is gone."""

from collections.abc import Iterable, Sequence

from topicring.cli.trust_session import TrustSession
from topicring.model.errors import InvalidRequestError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import CallError
from topicring.runtime.tasks import gather_results
from topicring.transport.endpoint import Endpoint
from topicring.transport.hello import HELLO_TIMEOUT
from topicring.trust.authority import Authority
from topicring.trust.renewal import Renewer
from topicring.trust.ring_file import RingFile

_MAX_LISTED_NAMES = 10


async def check_ring_is_gone(
    authority: Authority,
    endpoint: Endpoint,
    ring: RingFile,
    founder_addresses: Sequence[str],
    is_declared_lost: bool,
) -> None:
    """A silent peer may be stopped or cut off, so only the administrator can declare it lost."""
    empty_peers = await _find_empty_peers(
        authority, endpoint, [*founder_addresses, *ring.addresses]
    )
    if is_declared_lost:
        return
    unverified = sorted(set(ring.addresses) - empty_peers.keys())
    if ring.is_confirmed:
        revocations = authority.read_revocations()
        names = Renewer(authority).list_outdated_peers(revocations, is_forced=True)
        names -= {peer.name for peer in empty_peers.values()}
        names |= {
            f"the peers of institution {issuance.name}"
            for issuance in authority.read_issuances()
            if issuance.institution_digest and issuance.name not in revocations.institutions
        }
        unverified = sorted(names) or unverified
    if unverified:
        raise InvalidRequestError(
            f"ring {ring.ring_id} of this exchange may still exist, such as on "
            f"{', '.join(unverified[:_MAX_LISTED_NAMES])}. A second ring would lack its "
            "descriptors, so start further peers with --join. Only if no peer has that ring's "
            "data any more, pass --replace-ring"
        )


async def _find_empty_peers(
    authority: Authority, endpoint: Endpoint, addresses: Iterable[str]
) -> dict[str, PeerInfo]:
    """Return the peers at `addresses` and those linked to them. Raises if one knows a ring."""
    peer_by_address: dict[str, PeerInfo] = {}
    known_addresses, visited_addresses = set(addresses), set[str]()

    async def visit_address(address: str) -> None:
        try:
            hello = await endpoint.identify(address, HELLO_TIMEOUT)
            if hello.ring_id is not None:
                raise InvalidRequestError(
                    f"peer {hello.peer.name} at {address} already belongs to ring "
                    f"{hello.ring_id:016x}; a ring is founded once, and further peers join it "
                    "with --join"
                )
            peer_by_address[address] = hello.peer
            state = await TrustSession(authority, endpoint, hello.peer).exchange_roots(hello.peer)
        except CallError:
            return
        known_addresses.update(peer.address for peer in state.unlisted_peers)

    while new_addresses := sorted(known_addresses - visited_addresses):
        visited_addresses.update(new_addresses)
        await gather_results(*map(visit_address, new_addresses))
    return peer_by_address
