"""A target refuses keys that it would keep on fewer voters than their source does."""

from types import SimpleNamespace
from unittest import mock

import pytest

from topicring.protocol.handoff_messages import StepRequest
from topicring.protocol.steps import Reserve, Seal
from topicring.replica.handoff.service import HandoffService

VOTER = SimpleNamespace(is_voter=True)


@pytest.mark.parametrize("step_type", [Reserve, Seal])
@pytest.mark.parametrize(("voter_count", "expected"), [(5, True), (4, False)])
async def test_step_is_proposed_only_with_enough_voters(step_type, voter_count, expected):
    handoff = mock.Mock(**{"source.members": [VOTER] * 5})
    replica = mock.Mock(propose=mock.AsyncMock(), **{"state.incoming.handoff": handoff})
    replica.log.configuration.members = [VOTER] * voter_count
    replicas = mock.Mock(get_replica=lambda _: replica)
    service = HandoffService(mock.Mock(), replicas, mock.AsyncMock(return_value=False))
    request = StepRequest(1, mock.Mock(step_type, handoff=handoff), may_relay=False)
    await service._handle_step(request, None)
    assert replica.propose.called == expected
