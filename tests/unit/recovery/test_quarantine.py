"""A quarantined copy is deleted only if 2 other peers have all of its writes."""

from types import SimpleNamespace
from unittest import mock

import pytest

from tests.unit.recovery.support import (
    CONFIGURATION,
    HIGH,
    LOW,
    build_replies,
    build_report,
    build_state,
)
from topicring.membership.fence import CopyVersion, Fence, Restoration
from topicring.raft.core.state import Recovery
from topicring.raft.storage.disk import CorruptDataError
from topicring.recovery import quarantine

OWN = build_report("d")
FORK = (Recovery(5, 77),)


@pytest.fixture
def ring(monkeypatch):
    """Group 2 was restored from the log of group 1 that peer d has in quarantine."""
    owner = SimpleNamespace(group_id=2, members=CONFIGURATION.members)
    restorations = (Restoration(LOW, CopyVersion(1, 10), 1, (1, 10)),)
    ring = SimpleNamespace(
        own=OWN,
        reports=[build_report("a", 2), build_report("b", 2)],
        records=[owner],
        gaps=[],
        retained={},
        leaderless_ids=set(),
        fences=[Fence(100, (LOW,), (1,), (), (), restorations=restorations)],
        disk=mock.AsyncMock(**{"list_quarantined.return_value": ["quarantine-1"]}),
    )
    monkeypatch.setattr(quarantine, "describe_stored_copy", lambda *_: ring.own)
    monkeypatch.setattr(quarantine, "find_leaderless_ids", lambda *_: ring.leaderless_ids)
    return ring


async def is_copy_deleted(ring):
    replies = build_replies(*ring.reports)
    ring.disk.load_quarantined.return_value.identity = ring.own.identity
    context = mock.Mock(disk=ring.disk)
    context.endpoint.call = mock.AsyncMock(side_effect=lambda peer, *_: replies.get(peer.name))
    records = {record.group_id: record for record in ring.records}
    range_map = SimpleNamespace(
        gaps=ring.gaps, get_record=records.get, get_records=lambda *_: ring.records
    )
    membership = mock.Mock(**{"retention.intervals": ring.retained, "fences.fences": ring.fences})
    cleaner = quarantine.QuarantineCleaner(context, range_map, membership)
    await cleaner._delete_oldest_redundant_copy()
    return ring.disk.delete_quarantined.called


@pytest.mark.parametrize(
    ("second_report", "expected"),
    [
        pytest.param(build_report("b", 2), True, id="new owner"),
        pytest.param(build_report("b", 2, (0, 0)), False, id="new owner without a copy"),
        pytest.param(build_report("b", 3), False, id="unrelated group"),
        pytest.param(build_report("b", 1, (1, 11)), True, id="longer log"),
        pytest.param(build_report("b", 1, (1, 10)), False, id="equal log, lower name"),
        pytest.param(build_report("b", 1, (2, 11), FORK), False, id="longer fork"),
    ],
)
async def test_only_a_better_copy_counts(ring, second_report, expected):
    ring.reports[1] = second_report
    assert await is_copy_deleted(ring) == expected


@pytest.mark.parametrize(
    "change",
    [
        pytest.param({"gaps": [HIGH]}, id="incomplete map"),
        pytest.param({"retained": {OWN.identity: [LOW]}}, id="retained keys"),
        pytest.param({"own": build_report("d", 1, (1, 11))}, id="longer than the restored log"),
        pytest.param({"own": build_report("d", recoveries=FORK)}, id="fork of the restored log"),
        pytest.param({"own": build_report("d", 3)}, id="another group's log"),
    ],
)
async def test_copy_that_may_have_other_writes_is_kept(ring, change):
    vars(ring).update(change)
    assert not await is_copy_deleted(ring)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="logs compare by last position")
async def test_copy_with_committed_entries_that_a_later_term_lacks_is_kept(ring):
    ring.fences.clear()
    ring.records = [SimpleNamespace(group_id=1, members=CONFIGURATION.members)]
    ring.reports = [build_report(name, 1, (2, 9)) for name in "ab"]
    assert not await is_copy_deleted(ring)


@pytest.mark.parametrize(
    ("confirmed_state", "member_names", "expected"),
    [
        pytest.param(build_state(LOW), "b", True, id="the group still owns the keys"),
        pytest.param(build_state(LOW), "", False, id="one other copy"),
        pytest.param(build_state(HIGH), "b", False, id="the keys have moved"),
        pytest.param(build_state(None), "b", False, id="the group has no keys"),
        pytest.param(None, "b", False, id="no confirmed leader"),
    ],
)
async def test_retained_copy_yields_to_its_own_group(ring, confirmed_state, member_names, expected):
    """A group of 2 cannot commit on 3 disks until this peer has room to rejoin it."""
    ring.fences.clear()
    ring.retained = {OWN.identity: [LOW]}
    ring.records = [SimpleNamespace(group_id=1, members=CONFIGURATION.members)]
    ring.reports = [build_report("a", 1, (1, 11), confirmed_state=confirmed_state)]
    ring.reports += [build_report(name, 1, (1, 11)) for name in member_names]
    assert await is_copy_deleted(ring) == expected


async def test_every_owner_of_the_keys_needs_two_copies(ring):
    ring.records.append(SimpleNamespace(group_id=3, members=CONFIGURATION.members))
    ring.reports.append(build_report("c", 3))
    assert not await is_copy_deleted(ring)


@pytest.mark.parametrize(
    ("leaderless_ids", "voter_count", "expected"), [((), 3, True), ((2,), 3, False), ((), 2, False)]
)
async def test_corrupt_copy_is_deleted_only_in_a_healthy_ring(
    ring, monkeypatch, leaderless_ids, voter_count, expected
):
    ring.disk.load_quarantined.side_effect = CorruptDataError("checksum mismatch")
    ring.leaderless_ids.update(leaderless_ids)
    monkeypatch.setattr(quarantine, "get_live_members", lambda record: record.members[:voter_count])
    assert await is_copy_deleted(ring) == expected
