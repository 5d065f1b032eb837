"""Which quarantined copies a peer offers to a recovery."""

from unittest import mock

import pytest

from tests.support.recovery import CONFIGURATION
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_state import Entry, HardState, SnapshotPoint
from topicring.recovery.copies import CopyReader
from topicring.storage.disk import Identity, Snapshot, StoredReplica

IDENTITY = Identity(1, 1, 1)


def build_stored_copy(identity=IDENTITY, snapshot_index=5, entries=()):
    snapshot = Snapshot(SnapshotPoint(snapshot_index, 1, CONFIGURATION), ())
    return StoredReplica(identity, HardState(1), snapshot, entries)


def create_reader(copies, **changes):
    context = mock.Mock(disk=mock.AsyncMock(), runtime=mock.AsyncMock(), **{"endpoint.ring_id": 1})
    context.disk.list_quarantined.return_value = range(len(copies))
    context.disk.load_quarantined.side_effect = lambda index, _: copies[index]
    membership = mock.Mock(replica=None, fenced_replica=None, is_copy_inaccessible=False)
    membership.configure_mock(**changes)
    return CopyReader(context, membership)


@pytest.mark.parametrize("fenced_replica", [None, mock.Mock()])
@pytest.mark.parametrize(
    ("change", "expected_count"),
    [
        ({}, 2),
        ({"identity": Identity(2, 1, 1)}, 1),
        ({"snapshot_index": 0}, 1),
        ({"snapshot_index": 0, "entries": [Entry(index=1, term=1, command=b"")]}, 2),
    ],
)
async def test_every_copy_with_data_of_this_ring_is_offered(change, expected_count, fenced_replica):
    copies = [build_stored_copy(Identity(1, 2, 1)), build_stored_copy(**change)]
    reports = await create_reader(
        copies, fenced_replica=fenced_replica
    ).describe_quarantined_copies()
    assert [x.identity for x in reports] == [x.identity for x in copies[:expected_count]]


async def test_copies_are_read_again_only_after_a_change_or_for_a_takeover():
    reader = create_reader([build_stored_copy()])
    load_quarantined = reader._context.disk.load_quarantined
    for _ in range(2):
        assert await reader.describe_quarantined_copies()
    assert load_quarantined.call_count == 1
    reader._membership.quarantine.added_count = 1
    await reader.describe_quarantined_copies()
    assert load_quarantined.call_count == 2
    reader.clear_reports()
    await reader.describe_quarantined_copies()
    assert load_quarantined.call_count == 3


async def test_old_copy_does_not_replace_an_inaccessible_one():
    reader = create_reader([build_stored_copy()], is_copy_inaccessible=True)
    assert not await reader.describe_quarantined_copies()


async def test_survey_fails_while_a_member_that_catches_up_cannot_save_its_old_copy():
    retention = mock.AsyncMock(**{"save_capture.return_value": False})
    reader = create_reader([], replica=mock.Mock(), retention=retention)
    with pytest.raises(UnavailableError, match="no disk space to keep its old copy"):
        await reader.describe_quarantined_copies()


async def test_takeover_loads_only_the_surveyed_copy():
    with pytest.raises(UnavailableError, match="since the survey"):
        await create_reader([build_stored_copy()]).load_state(Identity(1, 1, 2))
