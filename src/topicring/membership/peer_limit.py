"""An institution's limit on its peers, as the leader that admits one checks it.

The range map shows a new member only after seconds. So all leaders first reserve a joiner's slot at
one of them, which rendezvous hashing chooses for the institution.
"""

from collections.abc import Iterable

import xxhash

from topicring.gossip.range_map import RangeMap
from topicring.model.errors import QuotaExceededError, UnavailableError
from topicring.model.ring import COPY_COUNT, Member, MemberId, PeerInfo
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.method import CallError, Method, Sender
from topicring.replica.context import ReplicaContext

# Long enough for the admission to commit, and for gossip to spread its record.
RESERVATION_LIFETIME = 60.0
RESERVATION_TIMEOUT = 3.0

# Takes the joiner and its institution's limit. Needs protocol version 7.
RESERVE_PEER_SLOT: Method[tuple[PeerInfo, int], bool] = Method(
    153, tuple[PeerInfo, int], bool, may_forward=True
)


def check_peer_limit(
    context: ReplicaContext, peer: PeerInfo, max_peers: int, others: Iterable[PeerInfo]
) -> None:
    """Raise if `peer` would be one credential too many beside `others`.

    A silent member counts until it is removed or revoked, because its return is not checked.
    """
    names = {
        other.credential_name
        for other in others
        if other.institution == peer.institution and not context.endpoint.is_peer_revoked(other)
    }
    if peer.credential_name not in names and len(names) >= max_peers:
        raise QuotaExceededError(
            f"institution {peer.institution} has {len(names):,} peers in the ring, and its limit "
            f"is {max_peers:,}; let one leave, revoke a lost one, or ask the administrator for a "
            "larger --max-peers"
        )


def list_counted_peers(range_map: RangeMap, own_members: Iterable[Member] = ()) -> list[PeerInfo]:
    """Omit the silent members of a group that cannot write: it removes them only once replaced.

    `own_members` may not be in `range_map` yet.
    """
    members, exempt_ids = list(own_members), set[MemberId]()
    for record in range_map.get_records():
        members += record.members + record.absent_members
        silent_ids = set(record.load.unreachable_ids)
        if sum(member.id not in silent_ids for member in record.members) < COPY_COUNT:
            exempt_ids |= silent_ids
    return [member.peer for member in members if member.id not in exempt_ids]


async def reserve_peer_slot(
    context: ReplicaContext, range_map: RangeMap, peer: PeerInfo, max_peers: int
) -> None:
    """Raise if other groups are admitting the last peers that the limit allows, or may be."""
    records, endpoint = range_map.get_records(), context.endpoint
    if not records or any(
        p.credential_name == peer.credential_name for p in list_counted_peers(range_map)
    ):
        return
    name = peer.institution.encode()
    leader = max(records, key=lambda r: xxhash.xxh3_64_intdigest(name, r.group_id)).get_leader()
    problem = f"the limit of institution {peer.institution} cannot be checked now"
    if leader is None:
        raise UnavailableError(f"{problem}: a range has no leader")
    if min(leader.version, endpoint.local.version) >= PROTOCOL_VERSION_7:
        try:
            await endpoint.call(leader, RESERVE_PEER_SLOT, (peer, max_peers), RESERVATION_TIMEOUT)
        except CallError as error:
            raise UnavailableError(f"{problem}: {error}") from error


class PeerSlotReservations:
    def __init__(self, context: ReplicaContext, range_map: RangeMap) -> None:
        self._context = context
        self._range_map = range_map
        self._expiries: dict[PeerInfo, float] = {}
        context.endpoint.register(RESERVE_PEER_SLOT, self._handle_reservation)

    def _handle_reservation(self, request: tuple[PeerInfo, int], _: Sender) -> bool:
        (peer, max_peers), now = request, self._context.runtime.get_time()
        self._expiries = {joiner: time for joiner, time in self._expiries.items() if now < time}
        others = [*list_counted_peers(self._range_map), *self._expiries]
        check_peer_limit(self._context, peer, max_peers, others)
        self._expiries[peer] = now + RESERVATION_LIFETIME
        return True
