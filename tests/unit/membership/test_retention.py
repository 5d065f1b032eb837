"""A returning member saves the keys that have no live owner."""

from unittest import mock

import pytest

from tests.support.recovery import LOW, MIDDLE
from tests.support.replica import Group
from topicring.curve.interval import KEY_SPACE
from topicring.fencing.quarantine_store import QuarantineStore
from topicring.fencing.retention import CopyRetention
from topicring.protocol.steps import Adopt, Incoming, Seal
from topicring.storage.disk import DiskSpace


def create_retention(disk):
    gossip = mock.MagicMock(refresh_routes=mock.AsyncMock())
    return CopyRetention(mock.Mock(disk=disk), gossip, QuarantineStore(disk))


async def test_capture_that_does_not_fit_the_disk_stays_in_memory():
    disk = mock.AsyncMock(**{"measure_space.return_value": DiskSpace(100, 1000)})
    retention = create_retention(disk)
    capture = retention._capture = mock.Mock(interval=KEY_SPACE, byte_count=50)
    retention._find_dropped_intervals = lambda *_: [KEY_SPACE]
    assert not await retention.save_capture(mock.Mock())
    assert retention._capture is capture and not disk.save_quarantined.called


def build_replica(group, is_suspended=True, silence=0.0):
    log = mock.Mock(is_suspended=is_suspended, leader=None, unapplied_bytes=0)
    log.get_leader_silence.return_value = silence
    return mock.Mock(log=log, state=group.state, machine=group.machine, is_closed=False)


@pytest.mark.parametrize(
    ("is_suspended", "silence", "expected"),
    [(True, 0.0, True), (False, 9.0, True), (False, 0.0, False)],
)
def test_member_captures_its_copy_when_it_is_out_of_contact(is_suspended, silence, expected):
    retention = create_retention(None)
    retention._capture_replica(build_replica(Group(), is_suspended, silence=silence))
    assert (retention._capture is not None) == expected


def test_second_loss_of_contact_keeps_the_unsaved_capture():
    retention = create_retention(None)
    for interval in (KEY_SPACE, LOW):
        retention._capture_replica(build_replica(Group(interval)))
    assert retention._capture.interval == KEY_SPACE


def test_capture_includes_the_keys_of_an_unapplied_adoption():
    group, retention = Group(LOW), create_retention(None)
    group.state.incoming = Incoming(mock.Mock(id=7, interval=MIDDLE, generation=2), 5)
    group.machine.pending.update({6: mock.Mock(Seal), 7: Adopt(7)})
    retention._capture_replica(build_replica(group))
    assert retention._capture.interval == LOW.join(MIDDLE)
