"""A suspended member resumes only on replies that rule out a recovery of its range."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.recovery import CONFIGURATION
from topicring.fencing.fence_check import FenceCheck

MEMBERS = tuple(
    replace(member, peer=replace(member.peer, host="host", boot_id="boot"))
    for member in CONFIGURATION.members
)


class SuspendedMember:
    """One of 3 voters on one host. The other two reply, but have not passed their own checks."""

    def __init__(self):
        configuration = replace(CONFIGURATION, members=MEMBERS)
        self.log = mock.Mock(latest_configuration=configuration, last_index=5, is_suspended=False)
        self.endpoint = mock.Mock(local=MEMBERS[0].peer, call=mock.AsyncMock(return_value=None))
        self.endpoint.get_link.return_value.peer = MEMBERS[1].peer
        self.endpoint.find_replacement_problem.return_value = None
        self.fences = mock.Mock(exchange_fences=mock.AsyncMock(return_value=True))
        self.fences.find_covering.return_value = []
        context, replica = mock.Mock(endpoint=self.endpoint), mock.Mock(log=self.log)
        context.runtime.get_time.return_value = 100.0
        gossip = mock.MagicMock()
        gossip.range_map.get_record.return_value = None
        self.check = FenceCheck(context, gossip, self.fences, replica)

    async def is_resumed_by_voters(self):
        for member in MEMBERS[1:]:
            await self.check._ask_peer(member.peer)
        return self.log.resume_service.called


@pytest.fixture
def member():
    return SuspendedMember()


@pytest.mark.parametrize(("last_index", "expected"), [(5, True), (0, False)])
async def test_replies_of_all_voters_resume_only_a_member_with_a_copy(member, last_index, expected):
    member.log.last_index = last_index
    assert await member.is_resumed_by_voters() == expected


async def test_fenced_member_does_not_resume(member):
    member.fences.find_covering.return_value = [mock.sentinel.fence]
    assert not await member.is_resumed_by_voters()


async def test_informed_reply_from_before_a_second_pause_does_not_count(member):
    def reply_and_pause(*_):
        member.log.on_stall(60.0, 0.0)
        return []

    member.endpoint.call.side_effect = reply_and_pause
    assert not await member.is_resumed_by_voters()


@pytest.mark.parametrize(("suspend_duration", "expected"), [(60.0, True), (0.0, False)])
async def test_silent_voters_are_excused_only_by_a_suspend_of_the_host(
    member, suspend_duration, expected
):
    member.fences.exchange_fences.return_value = False
    member.log.on_stall(60.0, suspend_duration)
    await member.is_resumed_by_voters()
    assert (not member.check.list_unheard_voters()) == expected
