from types import SimpleNamespace

import pytest

from tests.support.builders import build_member
from topicring.membership.founding import ClockOffsets, Offer, choose_clock_offsets, create_group
from topicring.model.ring import Member
from topicring.protocol.membership_messages import FoundRequest
from topicring.protocol.method import NotSentError


async def test_no_learner_stores_a_new_ring_before_the_voters():
    members = tuple(Member(index, build_member(index).peer, index < 5) for index in range(8))
    offers, called_peers = [Offer(member, None) for member in members], set()

    async def refuse_call(peer, *_):
        called_peers.add(peer)
        raise NotSentError("connection refused")

    with pytest.raises(NotSentError):
        endpoint = SimpleNamespace(call=refuse_call)
        await create_group(endpoint, FoundRequest(1, 2, members, None), offers)
    assert called_peers == {member.peer for member in members[:5]}


@pytest.mark.parametrize(
    ("is_voter", "clock", "expected_offsets"),
    [
        (True, ClockOffsets(7.0, 0.4, 0.5), [5.3, 6.3, 7.0]),
        (True, ClockOffsets(7.0, -3.0, 0.1), [5.0, 6.0, 7.0]),  # A slow reply.
        (True, ClockOffsets(7.0, 0.7, 0.8), []),
        (True, ClockOffsets(7.0, -0.7, -0.6), []),
        (True, None, []),
        (False, ClockOffsets(7.0, 30.0, 30.1), [5.0, 6.0]),
        (False, None, [5.0, 6.0]),
    ],
)
def test_voters_get_group_clocks_only_if_all_of_their_wall_clocks_agree(
    is_voter, clock, expected_offsets
):
    clocks = ClockOffsets(5.0, 0.0, 0.1), ClockOffsets(6.0, 0.0, 0.1), clock
    offers = [
        Offer(Member(index, build_member(index).peer, is_voter or index < 2), clock)
        for index, clock in enumerate(clocks)
    ]
    assert choose_clock_offsets(offers) == pytest.approx(dict(enumerate(expected_offsets)))
