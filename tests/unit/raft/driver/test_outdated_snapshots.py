"""A snapshot that was fetched under an earlier leader may be of a history that has ended."""

from unittest import mock

import pytest

from topicring.protocol.state_size import StateSize
from topicring.raft.driver.snapshots import SnapshotManager


@pytest.mark.parametrize("has_same_recoveries", [False, True])
@pytest.mark.parametrize("is_accepted_by_log", [False, True])
async def test_snapshot_is_installed_after_an_election_only_in_the_same_history(
    has_same_recoveries, is_accepted_by_log
):
    node = mock.Mock(**{"local.term": 1, "begin_install.return_value": is_accepted_by_log})
    forks = mock.Mock(**{"has_recoveries.return_value": has_same_recoveries})
    applier = mock.Mock(**{"machine.estimate_size.return_value": StateSize(0, 0)})
    runtime, writer = mock.AsyncMock(get_time=lambda: 0.0), mock.AsyncMock(corruption=None)
    disk = mock.AsyncMock(**{"write_files.return_value": ((), ())})
    manager = SnapshotManager(runtime, disk, node, forks, applier, writer, mock.Mock(), bool)

    async def download_during_election(*_):
        node.local.term = 2
        return mock.Mock(**{"point.index": 5})

    manager.downloader = mock.AsyncMock(download_snapshot=download_during_election)
    await manager._copy_state()
    assert writer.replace_log.called == (has_same_recoveries and is_accepted_by_log)
