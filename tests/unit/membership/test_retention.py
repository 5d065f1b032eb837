"""A returning member saves the keys that have no live owner, and deletes no other copy for them."""

from types import SimpleNamespace
from unittest import mock

from topicring.curve.interval import KEY_SPACE
from topicring.membership.retention import CopyRetention
from topicring.raft.storage.disk import DiskSpace, Identity


def create_retention(disk):
    return CopyRetention(mock.Mock(disk=disk), mock.MagicMock(refresh_routes=mock.AsyncMock()))


async def test_capture_that_does_not_fit_the_disk_stays_in_memory():
    disk = mock.AsyncMock(**{"measure_space.return_value": DiskSpace(100, 1000)})
    retention = create_retention(disk)
    capture = retention._capture = SimpleNamespace(interval=KEY_SPACE, byte_count=50)
    assert not await retention.save_capture(None)
    assert retention._capture is capture and not disk.save_quarantined.called


async def test_only_the_redundant_copy_is_deleted():
    identities = {"needed": Identity(1, 1, 1), "redundant": Identity(1, 1, 2)}
    disk = mock.AsyncMock(**{"list_quarantined.return_value": list(identities)})
    disk.load_quarantined.side_effect = lambda name: SimpleNamespace(identity=identities[name])
    retention = create_retention(disk)
    retention.intervals = {identity: [KEY_SPACE] for identity in identities.values()}
    await retention._delete_copy(identities["redundant"])
    disk.delete_quarantined.assert_called_once_with("redundant")
    assert list(retention.intervals) == [identities["needed"]]
