"""What a leader verifies before it appends a write."""

import asyncio
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.replica import MANIFEST, Group, build_deletion, generate_rows
from topicring.model.errors import InvalidRequestError, RequestExpiredError
from topicring.protocol.commands import TimedWrite
from topicring.protocol.replica_messages import (
    WriteRequest,
)
from topicring.replica.state.range_state import WriteRejection
from topicring.replica.writes import commit
from topicring.replica.writes.batching import WriteBatcher
from topicring.replica.writes.checks import CheckedWrite
from topicring.replica.writes.commit import MAX_PUBLISHER_BYTES, validate_write
from topicring.replica.writes.queue import WriteQueue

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


async def test_rejected_entry_of_a_partly_omitted_write_is_not_acknowledged(monkeypatch):
    message = build_deletion(1, ROWS)
    context = mock.Mock(**{"runtime.get_time": float})
    context.endpoint.overload.host_load.get_busy_share = float
    context.endpoint.overload.sustained_lag = 0.0
    replica = mock.Mock(state=Group().state, appended_writes={})
    replica.small_batcher, replica.write_queue = WriteBatcher(float), WriteQueue(float, bool)
    replica.bulk_batcher = WriteBatcher(float)
    replica.write_appender.append_write.return_value = asyncio.get_running_loop().create_future()
    replica.write_appender.append_write.return_value.set_result(WriteRejection.EXPIRED)
    replica.machine.captured_writes, replica.log.get_voter_time = None, float
    checked = CheckedWrite(TimedWrite(message, 0), 2, np.array([1]))
    monkeypatch.setattr(commit, "check_write", lambda *_: checked)
    monkeypatch.setattr(commit, "_get_wall_time", lambda *_: 0.0)
    write = validate_write(message, MANIFEST.dimensions)
    with pytest.raises(RequestExpiredError):
        await commit.commit_write(context, replica, WriteRequest(message, 1.0), write)
