"""The workers' disk shares follow the space that the host gains after its start."""

import asyncio
import sys
import time
from unittest import mock

import pytest

from topicring.server.supervisor import worker as worker_module
from topicring.server.supervisor.resources import Limits
from topicring.server.supervisor.table import WorkerState, WorkerTable
from topicring.server.supervisor.worker import Worker


@pytest.mark.parametrize(
    ("capacities", "expected_share"),
    [([400], 200), ([400, 10], 200), ([2], 5), ([sys.maxsize], 5)],
    ids=["freed", "filled again", "filled", "unreadable"],
)
async def test_share_is_that_of_the_largest_capacity(monkeypatch, capacities, expected_share):
    table = WorkerTable.create()
    table.share_count = 2
    with mock.patch("dataclasses.replace"):
        workers = [
            Worker(mock.MagicMock(), "host", number, 2, Limits(100, 10), table, None, None)
            for number in (1, 2)
        ]
    for worker in workers:
        worker.slot.state, worker.slot.heartbeat_time = WorkerState.SERVING, time.monotonic()
    monkeypatch.setattr(worker_module, "DISK_CHECK_PERIOD", 0)
    measure = mock.AsyncMock(side_effect=[*capacities, asyncio.CancelledError])
    with pytest.raises(asyncio.CancelledError):
        await workers[0].follow_disk_capacity(mock.Mock(run_disk_read=measure))
    assert [worker.get_limits() for worker in workers] == [Limits(50, expected_share)] * 2
