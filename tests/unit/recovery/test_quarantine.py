"""A quarantined copy is deleted only if enough other peers have all of its writes."""

from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.recovery import (
    CONFIGURATION,
    HIGH,
    LOW,
    MIDDLE,
    build_copy,
    build_replies,
    build_report,
    build_state,
)
from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import CopyVersion, Fence, Restoration
from topicring.fencing.quarantine_store import CopyOrigin, QuarantineStore
from topicring.protocol.raft_state import Recovery
from topicring.recovery import quarantine
from topicring.recovery.ranking import list_copies

FORK = (Recovery(5, 77),)
EMPTY = Restoration(LOW, CopyVersion(0, 0))


def build_own_copy(*arguments, interval=LOW, **options):
    return build_copy(build_report("d", *arguments, **options), interval)


def build_leader(group_id, interval=LOW, generation=100, position=(1, 10), name="a"):
    return build_report(name, group_id, position, confirmed_state=build_state(interval, generation))


def build_fence(generation, source):
    """`source` is a surveyed copy or a restoration."""
    if not isinstance(source, Restoration):
        source = next(list_copies([source])).describe_source(LOW)
    return Fence(generation, (LOW,), (1,), (), (), restorations=(source,))


OWN = build_own_copy()
SUCCESSOR = build_copy(build_report("a", 4), LOW, 50)


@pytest.fixture
def ring(monkeypatch):
    """Group 2 was restored from the log of group 1 that peer d has in quarantine."""
    ring = SimpleNamespace(
        copies=[OWN],
        origin=None,
        reports=[build_leader(2), build_report("b", 2)],
        lacks_space=True,
        leaderless_ids=set(),
        fences=[build_fence(100, OWN)],
    )
    monkeypatch.setattr(quarantine, "find_leaderless_ids", lambda *_: ring.leaderless_ids)
    return ring


async def delete_copy(ring):
    """Return the name of the copy that the cleaner deletes, if any."""
    replies = build_replies(*ring.reports)
    copies = {f"quarantine-{number}": copy for number, copy in enumerate(ring.copies, 1)}
    disk = mock.AsyncMock(**{"list_quarantined.return_value": list(copies)})
    context = mock.Mock(disk=disk)
    context.endpoint.call = mock.AsyncMock(side_effect=lambda peer, *_: replies.get(peer.name))
    records = [SimpleNamespace(members=CONFIGURATION.members, interval=LOW)]
    range_map = SimpleNamespace(gaps=[], get_record=lambda _: None, get_records=lambda *_: records)
    context.directory.range_map = range_map
    store = QuarantineStore(disk)
    store.origins = {ring.copies[-1].member.identity: ring.origin} if ring.origin else {}
    membership = mock.Mock(quarantine=store, replica=None, **{"fences.fences": ring.fences})
    membership.get_capacity_warning.return_value = ring.lacks_space
    cleaner = quarantine.QuarantineCleaner(context, mock.AsyncMock(range_map=range_map), membership)
    cleaner._inspect_copy = mock.AsyncMock(side_effect=copies.get)
    if await cleaner._delete_oldest_redundant_copy():
        assert not store.origins
        return disk.delete_quarantined.call_args.args[0]
    assert not disk.delete_quarantined.called
    return None


@pytest.mark.parametrize(
    ("second_report", "expected"),
    [
        pytest.param(build_report("b", 2), True, id="new owner"),
        pytest.param(build_report("b", 2, (0, 0)), False, id="new owner without a copy"),
        pytest.param(build_report("b", 3), False, id="unrelated group"),
        pytest.param(build_report("b", 1, (1, 11)), True, id="longer log"),
        pytest.param(build_report("b", 1, (1, 12)), False, id="may have given the keys away"),
        pytest.param(build_report("b", 1, (1, 10)), False, id="equal log, lower name"),
        pytest.param(build_report("b", 1, (2, 11), FORK), False, id="longer fork"),
    ],
)
async def test_only_a_better_copy_counts(ring, second_report, expected):
    ring.fences = [build_fence(100, build_own_copy(1, (1, 11)))]
    ring.reports[1] = second_report
    assert bool(await delete_copy(ring)) == expected


@pytest.mark.parametrize("origin", [None, CopyOrigin.RETAINED])
@pytest.mark.parametrize(
    "change",
    [
        pytest.param({"copies": [build_own_copy(interval=KEY_SPACE)]}, id="keys without an owner"),
        pytest.param({"copies": [build_own_copy(1, (1, 11))]}, id="longer than the restored log"),
        pytest.param({"copies": [build_own_copy(recoveries=FORK)]}, id="fork of the restored log"),
        pytest.param({"copies": [SUCCESSOR]}, id="a later owner's log"),
        pytest.param({"fences": [build_fence(100, EMPTY)]}, id="restarted empty"),
        pytest.param(
            {"fences": [build_fence(100, SUCCESSOR), build_fence(50, EMPTY)]},
            id="restarted empty, then recovered again",
        ),
        pytest.param(
            {"fences": [build_fence(100, Restoration(LOW, CopyVersion(50, 10)))]},
            id="an operator chose a rival",
        ),
        pytest.param({"fences": [replace(build_fence(100, OWN), restorations=())]}, id="by 0.4"),
        pytest.param({"reports": [build_report(name, 2) for name in "abc"]}, id="no leader"),
    ],
)
async def test_copy_that_may_have_other_writes_is_kept(ring, change, origin):
    vars(ring).update(change, origin=origin)
    assert not await delete_copy(ring)


@pytest.mark.parametrize(
    "fences",
    [
        pytest.param([build_fence(100, SUCCESSOR), build_fence(50, OWN)], id="recovered twice"),
        pytest.param([build_fence(100, OWN), build_fence(50, EMPTY)], id="after a failed run"),
    ],
)
async def test_only_the_recoveries_that_the_owner_descends_from_count(ring, fences):
    ring.fences = fences
    assert await delete_copy(ring)


@pytest.mark.parametrize(("origin", "expected"), [(None, True), (CopyOrigin.DIVERGED, False)])
async def test_copy_with_committed_entries_that_a_later_term_lacks_is_kept(ring, origin, expected):
    ring.fences, ring.origin = [], origin
    ring.reports = [build_leader(1, LOW, 1, (2, 9)), build_report("b", 1, (2, 9))]
    assert bool(await delete_copy(ring)) == expected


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
    ring.fences, ring.origin = [], CopyOrigin.RETAINED
    ring.reports = [build_report("a", 1, (1, 11), confirmed_state=confirmed_state)]
    ring.reports += [build_report(name, 1, (1, 11)) for name in member_names]
    assert bool(await delete_copy(ring)) == expected


@pytest.mark.parametrize(("origin", "expected"), [(None, False), (CopyOrigin.RETAINED, True)])
async def test_copy_of_a_dissolved_group_may_be_a_fork_unless_retained(ring, origin, expected):
    ring.fences, ring.origin = [], origin
    assert bool(await delete_copy(ring)) == expected


async def test_deletion_keeps_the_origins_of_other_copies():
    store, kept = QuarantineStore(mock.AsyncMock()), SUCCESSOR.member.identity
    store.origins = {OWN.member.identity: CopyOrigin.RETAINED, kept: CopyOrigin.DIVERGED}
    await store.delete_copy("quarantine-1", OWN.member.identity)
    assert store.origins == {kept: CopyOrigin.DIVERGED}


async def test_every_owner_of_the_keys_needs_two_copies(ring):
    ring.copies = [build_own_copy(interval=LOW.join(MIDDLE))]
    ring.reports.append(build_leader(3, MIDDLE, 2, name="c"))
    assert not await delete_copy(ring)


@pytest.mark.parametrize(
    ("copies", "origin", "member_names", "expected_name"),
    [
        pytest.param([OWN] * 3, None, "bc", None, id="kept for inspection"),
        pytest.param([OWN] * 4, None, "bc", "quarantine-1", id="excess"),
        pytest.param([SUCCESSOR] + [OWN] * 3, None, "bc", None, id="excess, but needed"),
        pytest.param([SUCCESSOR, OWN], CopyOrigin.RETAINED, "bc", "quarantine-2", id="retained"),
        pytest.param([OWN], CopyOrigin.RETAINED, "b", None, id="retained, 2 other copies"),
    ],
)
async def test_peer_with_space_deletes_only_retained_and_excess_copies(
    ring, copies, origin, member_names, expected_name
):
    ring.copies, ring.origin, ring.lacks_space = copies, origin, False
    ring.reports[1:] = (build_report(name, 2) for name in member_names)
    assert await delete_copy(ring) == expected_name


@pytest.mark.parametrize(
    ("change", "are_owners_confirmed", "expected"),
    [
        pytest.param({}, True, True, id="commit on 3 disks"),
        pytest.param({"leaderless_ids": {2}}, True, False, id="leaderless range"),
        pytest.param({"lacks_space": False}, False, False, id="no commit"),
        pytest.param({}, False, True, id="this peer must become the third copy"),
        pytest.param({"reports": [build_leader(2)]}, False, False, id="one other copy"),
        pytest.param(
            {"reports": [build_leader(2), build_report("b", 2, (0, 0))]},
            False,
            False,
            id="the second copy is empty",
        ),
        pytest.param(
            {"reports": [build_report(name, 2) for name in "ab"]}, False, False, id="no leader"
        ),
        pytest.param(
            {"reports": [build_leader(2, HIGH), build_report("b", 2)]},
            False,
            False,
            id="the keys have moved",
        ),
    ],
)
async def test_corrupt_copy_is_deleted_only_in_a_healthy_ring(
    ring, monkeypatch, change, are_owners_confirmed, expected
):
    vars(ring).update(change, copies=[quarantine.UnreadableLog("", True)], fences=[])
    confirm_owners = mock.AsyncMock(return_value=are_owners_confirmed)
    monkeypatch.setattr(quarantine, "confirm_owners", confirm_owners)
    assert bool(await delete_copy(ring)) == expected


@pytest.mark.parametrize(
    ("is_corrupt", "group_id", "has_fence", "diverged_id", "expected"),
    [
        pytest.param(False, None, False, None, True, id="read error"),
        pytest.param(True, None, False, None, False, id="no recovery"),
        pytest.param(True, None, True, None, True, id="unknown group"),
        pytest.param(True, 1, True, None, True, id="dead group"),
        pytest.param(True, 2, True, None, False, id="new owner"),
        pytest.param(True, 3, True, None, False, id="live at the recovery"),
        pytest.param(True, 4, True, None, True, id="unknown to the recovery"),
        pytest.param(True, 2, False, 2, True, id="diverged"),
        pytest.param(True, 2, False, 1, False, id="another copy has diverged"),
    ],
)
def test_unreadable_log_may_have_lost_writes(
    is_corrupt, group_id, has_fence, diverged_id, expected
):
    fences = [Fence(100, (LOW,), (1,), (3,), ())] if has_fence else []
    identity = replace(OWN.member.identity, group_id=diverged_id)
    origins = {identity: CopyOrigin.DIVERGED} if diverged_id else {}
    range_map = SimpleNamespace(get_record={2: SimpleNamespace(generation=100, interval=LOW)}.get)
    log = quarantine.UnreadableLog("", is_corrupt, group_id)
    assert log.may_have_lost_writes(fences, origins, range_map) == expected
