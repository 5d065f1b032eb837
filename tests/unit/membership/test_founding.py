from types import SimpleNamespace

import pytest

from tests.support.builders import build_member
from topicring.membership.founding import create_group
from topicring.model.ring import Member
from topicring.protocol.membership_messages import FoundRequest
from topicring.protocol.method import NotSentError
from topicring.runtime.environment import SystemRuntime


async def test_no_learner_stores_a_new_ring_before_the_voters():
    members = tuple(Member(index, build_member(index).peer, index < 5) for index in range(8))
    called_peers = set()

    async def refuse_call(peer, *_):
        called_peers.add(peer)
        raise NotSentError("connection refused")

    with pytest.raises(NotSentError):
        endpoint = SimpleNamespace(call=refuse_call)
        await create_group(SystemRuntime(), endpoint, FoundRequest(1, 2, members, None))
    assert called_peers == {member.peer for member in members[:5]}
