"""What a leader verifies before it appends a write."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.replica import MANIFEST, Group, build_deletion, generate_rows
from topicring.model.errors import InvalidRequestError
from topicring.protocol.replica_messages import (
    ConditionalWriteRequest,
    WriteCondition,
    WriteRequest,
)
from topicring.replica.state.range_state import WriteRejection
from topicring.replica.writes import commit
from topicring.replica.writes.commit import MAX_PUBLISHER_BYTES, validate_write

ROWS = generate_rows(2)


@pytest.mark.parametrize(
    "change",
    [
        {"request_id": bytes(15)},
        {"request_id": bytes(17 + MAX_PUBLISHER_BYTES)},
        {"keys": b""},
        {"keys": ROWS.get_key(1) + ROWS.get_key(0)},
    ],
)
def test_malformed_write_is_refused(change):
    with pytest.raises(InvalidRequestError):
        validate_write(replace(build_deletion(1, ROWS), **change), MANIFEST.dimensions)


async def test_rejected_entry_of_a_partly_omitted_write_is_not_acknowledged():
    message = build_deletion(1, ROWS)
    request = ConditionalWriteRequest(message, 1.0, condition=WriteCondition(None, False))
    replica = mock.Mock(propose=mock.AsyncMock(return_value=WriteRejection.EXPIRED))
    replica.state = Group().state
    replica.log.get_voter_time.return_value = 0.0
    write = validate_write(message, MANIFEST.dimensions)
    assert (
        await commit._propose_write(replica, request, write, [True, False], 1.0)
        is WriteRejection.EXPIRED
    )


async def test_member_that_loses_the_leadership_during_a_scan_proposes_nothing(monkeypatch):
    group, message = Group(), build_deletion(1, ROWS)
    context = mock.Mock(**{"runtime.get_time": float, "endpoint.overload.sustained_lag": 0.0})
    replica = mock.Mock(state=group.state)

    async def lose_leadership(*_):
        replica.log.is_leader = False

    monkeypatch.setattr(commit, "_scan_records", lose_leadership)
    monkeypatch.setattr(commit, "_get_wall_time", lambda *_: 0.0)
    write = validate_write(message, MANIFEST.dimensions)
    assert await commit.commit_write(context, replica, WriteRequest(message, 1.0), write) is None
    assert not replica.propose.called
