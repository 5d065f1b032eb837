"""A worker reports a sibling whose start does not end."""

import time
from unittest import mock

from topicring.server.supervisor.resources import Limits
from topicring.server.supervisor.table import START_TIMEOUT, WorkerState, WorkerTable
from topicring.server.supervisor.worker import Worker


def test_start_is_a_fault_only_once_it_is_overdue():
    table = WorkerTable.create()
    with mock.patch("dataclasses.replace"):
        worker = Worker(mock.MagicMock(), "host", 1, 2, Limits(1 << 30, 1 << 30), table, None, None)
    sibling = table.get_slot(2)
    sibling.state, sibling.start_time = WorkerState.STARTING, time.monotonic()
    assert worker.get_warning() is None
    sibling.start_time -= START_TIMEOUT + 1
    assert worker.get_warning() == "worker host+2 has been starting for over 120 s"
