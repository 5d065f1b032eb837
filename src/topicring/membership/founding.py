"""Forms a group from running peers: the first group of a ring, or the new group of a split.

Each peer first issues a member id that it holds only in memory and accepts once. So a repeated
or delayed request can never recreate a voter that has lost its votes.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, TypeVar

from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.errors import InvalidRequestError
from topicring.model.ring import (
    COPY_COUNT,
    REPLACING_RING_BIT,
    VOTER_COUNT,
    Member,
    MemberId,
    PeerInfo,
    RingId,
    generate_id,
    generate_replacing_ring_id,
)
from topicring.model.slots import assign_slots
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.membership_messages import (
    CREATE_FILLED_GROUP,
    CREATE_GROUP,
    CREATE_TIMED_GROUP,
    OFFER_MEMBERSHIP,
    OFFER_TIMED_MEMBERSHIP,
    RESERVE_FOUNDER,
    FoundRequest,
    OfferRequest,
)
from topicring.protocol.method import CallError
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import gather_results
from topicring.transport.endpoint import Endpoint
from topicring.transport.hello import HELLO_TIMEOUT, Hello

logger = logging.getLogger(__name__)

T = TypeVar("T")

CALL_TIMEOUT = 4.0
FOUND_ATTEMPT_COUNT = 3
RETRY_DELAY = 0.5
_RESERVATION_TIMEOUT = 25.0  # Longer than the reservations of an interrupted command last.


class ClockOffsets(NamedTuple):
    """A founder's wall clock, as offsets from two monotonic clocks."""

    own_offset: float  # From the founder's.
    # Bounds on that from the caller's.
    min_offset: float
    max_offset: float


class Offer(NamedTuple):
    member: Member
    clock: ClockOffsets | None  # None from a peer of protocol version 6.


async def bootstrap_ring(
    runtime: Runtime,
    endpoint: Endpoint,
    addresses: Sequence[str],
    record_attempt: Callable[[RingId], None] = lambda _: None,
    replaced_ring_ids: Sequence[RingId] = (),
    replaces_all_rings: bool = False,
) -> RingId:
    """Found a new ring on the peers at `addresses`, none of which may belong to a ring.

    Waits for slow peers indefinitely, so the caller needs a timeout. `record_attempt` is called
    before any peer learns the ring id, and may raise. Only then do the peers learn
    `replaced_ring_ids`: a refused command must not stop a ring. With `replaces_all_rings`, the new
    ring also stops each earlier ring that the caller does not know of.
    """

    def identify_peer(address: str) -> Awaitable[Hello]:
        return _retry_after_timeouts(runtime, lambda: endpoint.identify(address, HELLO_TIMEOUT))

    hellos = await asyncio.gather(*map(identify_peer, addresses))
    for hello in hellos:
        if hello.ring_id is not None:
            raise InvalidRequestError(
                f"peer {hello.peer.name} already belongs to ring {hello.ring_id:x}; "
                "a ring is founded once, and further peers join it with --join"
            )
    peers = list({hello.peer.name: hello.peer for hello in hellos}.values())
    peers.sort(key=lambda peer: peer.avoids_voting)
    voters = list({peer.credential_name: peer for peer in peers}.values())[:VOTER_COUNT]
    if len(voters) < COPY_COUNT:
        raise InvalidRequestError(
            f"a ring needs {COPY_COUNT} distinct peers, each with credentials of its own, got "
            f"{len(voters)}"
        )
    peers.sort(key=lambda peer: peer not in voters)

    command_id = generate_id(runtime.rng)
    reserved = peers.copy()  # Also every peer that their `--join` addresses lead to.
    seeds_by_peer: dict[PeerInfo, list[str]] = {}

    def reserve_peer(peer: PeerInfo) -> Awaitable[list[str] | None]:
        return _retry_after_timeouts(runtime, lambda: _reserve_founder(endpoint, peer, command_id))

    async def reserve_all_peers(timeout: float) -> set[str]:
        """Return their `--join` addresses."""
        deadline = runtime.get_time() + timeout
        while None in (replies := await gather_results(*map(reserve_peer, reserved))):
            if runtime.get_time() >= deadline:
                name = reserved[replies.index(None)].name
                raise InvalidRequestError(f"another bootstrap command is founding a ring on {name}")
            await asyncio.sleep(RETRY_DELAY)
        seeds_by_peer.update(zip(reserved, (seeds or [] for seeds in replies), strict=True))
        return {seed for seeds in seeds_by_peer.values() for seed in seeds}

    # Of two commands for the same peers, one waits here, and so reserves none of them.
    while await reserve_peer(min(peers, key=lambda peer: peer.name)) is None:
        await asyncio.sleep(RETRY_DELAY)
    peer_by_address: dict[str, PeerInfo | None] = {peer.address: peer for peer in peers}
    peer_by_address.update(zip(addresses, (hello.peer for hello in hellos), strict=True))
    is_direct = True
    while seeds := sorted(await reserve_all_peers(_RESERVATION_TIMEOUT) - peer_by_address.keys()):
        # Founders that name each other are a new ring, whose other seeds may start later.
        must_answer = is_direct and not any(
            peer_by_address.get(seed) in set(peers) - {peer}
            for peer in peers
            for seed in seeds_by_peer[peer]
        )
        found = await gather_results(
            *(_check_seed(endpoint, seed, is_direct, must_answer) for seed in seeds)
        )
        reserved += [peer for peer in found if peer and peer not in reserved]
        peer_by_address.update(zip(seeds, found, strict=True))
        is_direct = False
    _check_seeds_join(peers, seeds_by_peer, peer_by_address)

    def request_offers() -> Awaitable[list[Offer]]:
        """Offers expire, so a retry renews all of them."""
        return asyncio.gather(
            *(
                request_offer(runtime, endpoint, peer, None, is_voter=peer in voters)
                for peer in peers
            )
        )

    offers = await _retry_after_timeouts(runtime, request_offers)
    await reserve_all_peers(0.0)  # Every reservation now outlasts every offer.
    ring_id, group_id = generate_id(runtime.rng), generate_id(runtime.rng)
    if replaces_all_rings or max(replaced_ring_ids, default=0) & REPLACING_RING_BIT:
        wall_time = runtime.get_wall_time()
        ring_id = generate_replacing_ring_id(runtime.rng, wall_time, replaced_ring_ids)
    record_attempt(ring_id)
    if replaced_ring_ids:
        endpoint.add_replaced_ring_ids(replaced_ring_ids)
        await gather_results(*map(identify_peer, addresses))  # Each hello carries them.
    request = FoundRequest(
        ring_id, group_id, assign_slots([offer.member for offer in offers]), None
    )
    await _retry_after_timeouts(runtime, lambda: create_group(endpoint, request, offers))
    return ring_id


async def _reserve_founder(endpoint: Endpoint, peer: PeerInfo, command_id: int) -> list[str] | None:
    return await endpoint.call(peer, RESERVE_FOUNDER, command_id, CALL_TIMEOUT)


async def _check_seed(
    endpoint: Endpoint, address: str, is_direct: bool, must_answer: bool
) -> PeerInfo | None:
    """Each of two rings would take the exchange's tokens, and call its own answers complete."""
    try:
        hello = await endpoint.identify(address, HELLO_TIMEOUT)
    except CallError as error:
        if not must_answer:
            return None
        raise InvalidRequestError(
            f"a founder has --join {address}, which may belong to a ring and does not answer "
            f"({error}); start that peer, or restart the founder without this option"
        ) from error
    if hello.ring_id is not None:
        raise InvalidRequestError(
            f"a {'founder' if is_direct else 'seed of a founder'} has --join {address}, which "
            f"belongs to ring {hello.ring_id:x}; a ring is founded once, and the peer joins it by "
            "itself"
        )
    return hello.peer


def _check_seeds_join(
    founders: Sequence[PeerInfo],
    seeds_by_peer: dict[PeerInfo, list[str]],
    peer_by_address: dict[str, PeerInfo | None],
) -> None:
    """A seed that never learns of this ring would accept another `bootstrap`."""
    joining = {None, *founders}  # The seeds of a stopped peer (None) are unknown.
    while added := [
        peer
        for peer, seeds in seeds_by_peer.items()
        if peer not in joining and any(peer_by_address[seed] in joining for seed in seeds)
    ]:
        joining.update(added)
    if addresses := sorted(peer.address for peer in seeds_by_peer if peer not in joining):
        raise InvalidRequestError(
            f"the founders' --join options lead to {', '.join(addresses)}, which would never join "
            "this ring; name those peers in this command too"
        )


async def _retry_after_timeouts(runtime: Runtime, attempt: Callable[[], Awaitable[T]]) -> T:
    """Raise only an immediate first failure, as from a wrong address or certificate."""
    started_at = runtime.get_time()
    while True:
        try:
            return await attempt()
        except CallError as error:
            if runtime.get_time() - started_at < CALL_TIMEOUT / 2:
                raise
            logger.warning("retrying: %s", error)
        await asyncio.sleep(RETRY_DELAY)


async def request_offer(
    runtime: Runtime,
    endpoint: Endpoint,
    peer: PeerInfo,
    current_member_id: MemberId | None,
    *,
    is_voter: bool,
) -> Offer:
    """Return the membership that `peer` will accept in a group founded soon."""
    request, sent_at = OfferRequest(current_member_id), runtime.get_time()
    if peer.version < PROTOCOL_VERSION_7:
        member_id = await endpoint.call(peer, OFFER_MEMBERSHIP, request, CALL_TIMEOUT)
        return Offer(Member(member_id, peer, is_voter), None)
    reply = await endpoint.call(peer, OFFER_TIMED_MEMBERSHIP, request, CALL_TIMEOUT)
    wall_time = reply.wall_time
    clock = ClockOffsets(
        wall_time - reply.monotonic_time, wall_time - runtime.get_time(), wall_time - sent_at
    )
    return Offer(Member(reply.member_id, peer, is_voter), clock)


def choose_clock_offsets(offers: Sequence[Offer]) -> dict[MemberId, float]:
    """Return the offset of each voter's `GroupClock`; none unless their wall clocks agree.

    A group clock shows the age of a memory snapshot from before the first leader. But a leader
    whose electors have all rebooted restarts it at its wall time, and any difference then expires
    correct voters. So it starts here only at a time that each possible first leader would choose.
    """
    voters = [offer for offer in offers if offer.member.is_voter]
    clocks = {offer.member.id: offer.clock for offer in voters if offer.clock}
    if len(clocks) < len(voters):
        return {}
    fastest = max(clock.min_offset for clock in clocks.values())
    lags = {member_id: max(fastest - clock.max_offset, 0.0) for member_id, clock in clocks.items()}
    if max(lags.values()) > 2 * MAX_CLOCK_OFFSET:
        return {}
    return {member_id: clocks[member_id].own_offset + lag for member_id, lag in lags.items()}


async def create_group(
    endpoint: Endpoint, request: FoundRequest, offers: Sequence[Offer], has_rows: bool = False
) -> None:
    """Return once every member has stored the new group."""
    names = [member.peer.credential_name for member in request.members if member.is_voter]
    if len(set(names)) < len(names):
        raise ValueError(f"a credential must have one slot, but the voters are {names}")
    method = CREATE_FILLED_GROUP if has_rows else CREATE_GROUP
    clock_offsets = choose_clock_offsets(offers)

    async def deliver_request(member: Member) -> None:
        for attempts_left in reversed(range(FOUND_ATTEMPT_COUNT)):
            try:
                if member.id in clock_offsets:
                    timed_request = request, has_rows, clock_offsets[member.id]
                    await endpoint.call(
                        member.peer, CREATE_TIMED_GROUP, timed_request, CALL_TIMEOUT
                    )
                else:
                    await endpoint.call(member.peer, method, request, CALL_TIMEOUT)
                return
            except CallError:
                if not attempts_left:
                    raise

    # A learner never campaigns, so a ring that only learners have stored could not form.
    is_split = request.incoming is not None
    first = [member for member in request.members if member.is_voter or is_split]
    for members in (first, [member for member in request.members if member not in first]):
        await gather_results(*map(deliver_request, members))
