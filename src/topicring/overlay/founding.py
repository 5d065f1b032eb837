"""Forms a group from running peers: the first group of a ring, or the new group of a split.

Each peer first issues a member id that it holds only in memory and accepts once. So a repeated
or delayed request can never recreate a voter that has lost its votes.
"""

import asyncio
from collections.abc import Sequence

from topicring.model.errors import InvalidRequestError
from topicring.model.ring import (
    COPY_COUNT,
    VOTER_COUNT,
    Member,
    MemberId,
    PeerInfo,
    RingId,
    generate_id,
)
from topicring.overlay.membership.messages import (
    FOUND_GROUP,
    OFFER_MEMBERSHIP,
    FoundRequest,
    OfferRequest,
)
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import gather_results
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import CallError

CALL_TIMEOUT = 4.0
FOUND_ATTEMPT_COUNT = 3


async def found_ring(runtime: Runtime, endpoint: Endpoint, addresses: Sequence[str]) -> RingId:
    """Found a new ring on the peers at `addresses`, none of which may belong to a ring."""
    hellos = await asyncio.gather(
        *(endpoint.identify(address, CALL_TIMEOUT) for address in addresses)
    )
    for hello in hellos:
        if hello.ring_id is not None:
            raise InvalidRequestError(
                f"peer {hello.peer.name} already belongs to ring {hello.ring_id:x}; "
                "a ring is founded once, and further peers join it with --join"
            )
    peers = list({hello.peer.name: hello.peer for hello in hellos}.values())
    if len(peers) < COPY_COUNT:
        raise InvalidRequestError(f"a ring needs {COPY_COUNT} distinct peers, got {len(peers)}")
    members = await asyncio.gather(
        *(
            request_offer(endpoint, peer, None, is_voter=index < VOTER_COUNT)
            for index, peer in enumerate(peers)
        )
    )
    ring_id, group_id = generate_id(runtime.rng), generate_id(runtime.rng)
    await found_group(endpoint, FoundRequest(ring_id, group_id, tuple(members), None))
    return ring_id


async def request_offer(
    endpoint: Endpoint, peer: PeerInfo, current_member_id: MemberId | None, *, is_voter: bool
) -> Member:
    """Return the membership that `peer` will accept in a group founded soon."""
    request = OfferRequest(current_member_id)
    return Member(
        await endpoint.call(peer, OFFER_MEMBERSHIP, request, CALL_TIMEOUT), peer, is_voter
    )


async def found_group(endpoint: Endpoint, request: FoundRequest) -> None:
    """Return once every member has stored the new group."""

    async def deliver_request(peer: PeerInfo) -> None:
        for attempts_left in reversed(range(FOUND_ATTEMPT_COUNT)):
            try:
                await endpoint.call(peer, FOUND_GROUP, request, CALL_TIMEOUT)
                return
            except CallError:
                if not attempts_left:
                    raise

    await gather_results(*(deliver_request(member.peer) for member in request.members))
