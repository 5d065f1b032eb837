"""Which quarantined copy a peer offers to a recovery."""

from unittest import mock

import pytest

from topicring.model.errors import UnavailableError
from topicring.raft.storage.disk import Identity
from topicring.recovery.copies import CopyReader

IDENTITY = Identity(1, 1, 1)


def build_stored_copy(identity=IDENTITY, snapshot_index=5, entries=()):
    return mock.Mock(identity=identity, entries=entries, **{"snapshot.point.index": snapshot_index})


def create_reader(copies, restored_ids=(), **changes):
    context = mock.Mock(disk=mock.AsyncMock(), runtime=mock.AsyncMock(), **{"endpoint.ring_id": 1})
    context.disk.list_quarantined.return_value = range(len(copies))
    context.disk.load_quarantined.side_effect = copies.__getitem__
    membership = mock.Mock(replica=None, fenced_replica=None, is_copy_inaccessible=False)
    membership.retention.intervals = {}
    membership.fences.find_restored_intervals = restored_ids.__contains__
    membership.configure_mock(**changes)
    return CopyReader(context, membership)


@pytest.mark.parametrize(
    ("change", "expected_index"),
    [
        ({}, 1),
        ({"identity": Identity(2, 1, 1)}, 0),
        ({"snapshot_index": 0}, 0),
        ({"snapshot_index": 0, "entries": [mock.sentinel.entry]}, 1),
    ],
)
async def test_last_copy_with_data_of_this_ring_is_offered(change, expected_index):
    copies = [build_stored_copy(), build_stored_copy(**change)]
    assert await create_reader(copies).load_quarantined_copy() is copies[expected_index]


async def test_peer_with_a_newer_copy_offers_only_one_of_a_restored_group():
    copies = [build_stored_copy(), build_stored_copy(Identity(1, 2, 1))]
    reader = create_reader(copies, [1], fenced_replica=mock.Mock(**{"log.last_index": 5}))
    assert await reader.load_quarantined_copy() is copies[0]


async def test_old_copy_does_not_replace_an_inaccessible_one():
    reader = create_reader([build_stored_copy()], is_copy_inaccessible=True)
    assert await reader.load_quarantined_copy() is None


async def test_takeover_loads_only_the_surveyed_copy():
    with pytest.raises(UnavailableError, match="since the survey"):
        await create_reader([build_stored_copy()]).load_state(Identity(1, 1, 2))
