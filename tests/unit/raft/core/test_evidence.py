"""What the rules accept as proof that a log has every acknowledged entry."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import (
    Configuration,
    DiskTrust,
    ElectorEvidence,
    IdOrigin,
    Lineage,
    Recovery,
    Settings,
    WatermarkEvidence,
)
from topicring.raft.core import rules
from topicring.raft.core.progress import Progress

MEMBERS = tuple(Member(ord(name), PeerInfo(name, name, name, ""), True) for name in "abcde")
INTACT = ElectorEvidence(False, WatermarkEvidence(), DiskTrust.UNCONFIRMED)
CONFIRMED = INTACT._replace(disk_trust=DiskTrust.CONFIRMED)
EMPTY = ElectorEvidence(True, WatermarkEvidence(), DiskTrust.DISPROVED)


def add_watermark(evidence, name):
    return evidence._replace(watermark=WatermarkEvidence(ord(name), (1, 5)))


@pytest.mark.parametrize("is_vacant", [False, True])
def test_watermark_of_a_vacant_slot_does_not_vouch(is_vacant):
    configuration = Configuration(1, MEMBERS[:3], Settings(vacant_ids=(ord("b"),) * is_vacant))
    electors = {"a": INTACT, "b": add_watermark(EMPTY, "b"), "c": EMPTY}
    assert rules.has_log_evidence(configuration, (1, 5), electors) != is_vacant


@pytest.mark.parametrize("last_index", [1, 2])
def test_one_copy_does_not_suffice_even_for_the_first_state_of_a_ring(last_index):
    configuration = Configuration(1, MEMBERS, Settings(is_first_group=True))
    electors = {"a": CONFIRMED} | dict.fromkeys("bcde", EMPTY)
    assert not rules.can_win_recovery_election(configuration, (1, last_index), electors)


def test_watermarks_do_not_replace_three_lost_copies():
    electors = {name: add_watermark(EMPTY if name > "b" else INTACT, name) for name in "abcde"}
    assert not rules.has_log_evidence(Configuration(1, MEMBERS), (1, 5), electors)


@pytest.mark.parametrize(("old_names", "expected"), [("abc", False), ("abce", True)])
def test_automatic_election_needs_four_slots_in_each_set(old_names, expected):
    members = (*MEMBERS[:4], replace(MEMBERS[4], is_voter=False))
    configuration = Configuration(1, members, Settings(tuple(map(ord, old_names))))
    electors = dict.fromkeys("abcde", INTACT)
    assert rules.can_win_recovery_election(configuration, (1, 5), electors) == expected


@pytest.mark.parametrize(("names", "expected"), [("bcd", True), ("abc", False), ("cde", False)])
def test_confirmed_election_needs_a_majority_of_each_set(names, expected):
    members = (*MEMBERS[:4], replace(MEMBERS[4], is_voter=False))
    configuration = Configuration(1, members, Settings(tuple(map(ord, "bcde"))))
    electors = dict.fromkeys(names, CONFIRMED)
    assert rules.can_win_recovery_election(configuration, (1, 5), electors) == expected


@pytest.mark.parametrize("is_vacant", [False, True])
def test_id_of_a_slot_needs_no_confirmation_unless_the_slot_is_vacant(is_vacant):
    configuration = Configuration(1, MEMBERS[:3], Settings(vacant_ids=(ord("b"),) * is_vacant))
    electors = {"a": CONFIRMED, "b": add_watermark(INTACT, "b")}
    assert rules.can_win_recovery_election(configuration, (1, 5), electors) != is_vacant


@pytest.mark.parametrize("origin", [IdOrigin.STALL, IdOrigin.STALL_BEFORE_ADMISSION])
def test_trust_disk_does_not_confirm_the_id_after_a_stall(origin):
    assert rules.get_standing_trust(origin, trusts_disk=True) is DiskTrust.CONTINUED


@pytest.mark.parametrize(
    ("previous_term", "acknowledged_index", "expected"),
    [(2, 0, False), (3, 5, False), (3, 4, True)],
)
def test_command_before_a_fork_is_shared_only_with_proof(
    previous_term, acknowledged_index, expected
):
    other = Lineage((Recovery(8, 1, previous_term, acknowledged_index),), 9, 9)
    assert rules.has_own_commands(Lineage((), 9, 9, (2, 5)), other, 8) == expected


def test_forks_are_no_rivals_if_only_one_has_writes():
    written = Lineage((Recovery(8, 1, 2),), 9, 9, (3, 9))
    unwritten = Lineage((Recovery(8, 2, 2),), 9, 9, (2, 5))
    assert not rules.are_forks_rivals(written, unwritten)
    assert not rules.are_forks_rivals(unwritten, written)


def test_election_is_later_than_a_log_that_the_configured_ids_continued():
    own = Lineage((Recovery(8, 1),), 20, 20)
    for acknowledged_index, expected in [(7, False), (8, True)]:
        other = Lineage((Recovery(12, 2, 0, acknowledged_index),), 20, 20)
        assert rules.is_later_election(own, other, 8) == expected


def test_leader_remembers_a_synced_index_that_a_member_has_lost():
    progress = Progress(MEMBERS[0], 1, None, 0.0)
    for sequence, index in enumerate((9, 4)):
        reply = SimpleNamespace(sequence=sequence, appended_index=index, synced_index=index)
        progress.record_indices(reply, 0.0)
    assert (progress.synced_index, progress.earlier_synced_index) == (4, 9)


def test_log_of_an_older_release_may_have_any_command():
    assert rules.has_own_commands(Lineage((), 9, 9), Lineage((Recovery(8, 1, 2),), 9, 9), 8)
