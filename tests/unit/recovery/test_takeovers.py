"""A live leader reports no takeover that has not taken effect."""

from unittest import mock

import pytest

from topicring.model.errors import UnavailableError
from topicring.protocol.steps import Adopt
from topicring.recovery.service import RecoveryService, _confirm_leadership


async def test_takeover_that_the_state_machine_rejects_fails():
    service = RecoveryService(*(mock.Mock() for _ in range(5)))
    replica = mock.Mock(propose=mock.AsyncMock(return_value=False))
    with pytest.raises(UnavailableError, match="another handoff"):
        await service._extend_group(replica, mock.Mock())


async def test_takeover_is_not_committed_in_a_group_that_the_peer_has_joined_since():
    service = RecoveryService(
        mock.Mock(), mock.Mock(), mock.Mock(current=mock.AsyncMock()), mock.Mock(), mock.Mock()
    )
    replica = mock.Mock(propose=mock.AsyncMock(side_effect=UnavailableError("closed")))
    with pytest.raises(UnavailableError, match="closed"):
        await service._extend_group(replica, mock.Mock(takeover=None))


async def test_leader_with_an_uncommitted_handoff_step_confirms_no_state():
    replica = mock.AsyncMock(**{"wait_for_pending_entries.side_effect": TimeoutError})
    replica.machine.pending = {2: Adopt(1)}
    assert not await _confirm_leadership(replica)
