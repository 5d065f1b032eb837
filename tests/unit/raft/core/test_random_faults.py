from types import SimpleNamespace

import pytest

from tests.support.raft.fuzzer import (
    BarrierFuzzer,
    ClockFuzzer,
    ConfirmationFuzzer,
    DiscardFuzzer,
    FullDiskFuzzer,
    Fuzzer,
    QuorumSnapshotFuzzer,
    ResignationFuzzer,
    RotatingFuzzer,
    SmallSnapshotFuzzer,
    SnapshotFuzzer,
    StandbyClockFuzzer,
    StandbyFuzzer,
    StreamFuzzer,
    run_seeds,
)
from topicring.raft.core import clocks, rules
from topicring.raft.core.lease import LeaseHolder
from topicring.raft.core.progress import LeaseBound
from topicring.raft.core.standby import StandbySchedule
from topicring.raft.core.voter_clocks import VoterClocks


def run_live_seeds(seeds, fuzzer_class=Fuzzer):
    """Run `seeds`, and require that none of them skips the liveness check."""
    counters = run_seeds(seeds, fuzzer_class)
    assert not counters["required_grants"]
    return counters


@pytest.mark.parametrize("first_seed", range(0, 240, 60))
def test_group_is_safe_under_random_faults_and_live_afterwards(first_seed):
    counters = run_live_seeds(range(first_seed, first_seed + 60))
    names = (
        "terms",
        "member_changes",
        "snapshots",
        "rollbacks",
        "clones",
        "lost_disks",
        "recoveries",
    )
    assert min(counters[name] for name in names) > 20
    assert not counters["expired_ids"]  # No clock stops.


def test_disks_of_different_members_may_fail_one_repair_after_another():
    counters = run_live_seeds(range(8), RotatingFuzzer)
    assert min(counters[name] for name in ("rollbacks", "clones", "lost_disks")) > 5


def test_truthfully_confirmed_majorities_lose_no_committed_entry():
    counters = run_live_seeds(range(32), ConfirmationFuzzer)
    assert min(counters[name] for name in ("majority_elections", "lost_disks", "rollbacks")) > 20


def test_deferrable_entries_commit_no_write_on_two_disks():
    assert run_live_seeds(range(0, 60, 4), BarrierFuzzer)["commits"] > 100  # Seeds with 3 voters.


def test_discarded_copies_lose_no_acknowledged_entry():
    assert run_live_seeds(range(1, 40, 2), DiscardFuzzer)["discarded_copies"] > 10


def test_members_without_room_for_missed_entries_lose_no_acknowledged_entry():
    counters = run_live_seeds(range(1, 40, 2), FullDiskFuzzer)
    assert min(counters["refused_entries"], counters["discarded_copies"]) > 10


def test_faulty_clocks_cause_no_stale_lease():
    counters = run_live_seeds(range(36), ClockFuzzer)
    assert min(counters[name] for name in ("clock_stops", "wall_clock_faults")) > 50
    assert counters["lease_revocations"] > 5


def test_random_faults_during_a_stream_of_routine_writes_keep_the_invariants():
    counters = run_live_seeds(range(1, 20, 2), StreamFuzzer)  # Odd seeds have 5 voters.
    assert counters["fast_path_appends"] > 3 * counters["commits"] > 3000


@pytest.mark.parametrize("fuzzer_class", [StandbyFuzzer, StandbyClockFuzzer])
def test_standby_members_cause_no_stale_read(fuzzer_class):
    assert run_live_seeds(range(12), fuzzer_class)["deferred_members"] > 100


def test_fuzzer_finds_a_stale_lease_if_commits_pass_a_new_standby_member(monkeypatch):
    update_members = StandbySchedule.update_members

    def forget_leases(schedule, now):
        for member_id, follower in schedule._tracker.followers.items():
            if member_id in schedule.requested_ids and not follower.member.is_voter:
                follower.lease = LeaseBound()
        return update_members(schedule, now)

    monkeypatch.setattr(StandbySchedule, "update_members", forget_leases)
    with pytest.raises(AssertionError, match="stale lease"):
        run_seeds(range(12), StandbyFuzzer)


def test_successor_passes_the_released_lease_of_a_resigned_leader():
    assert run_live_seeds(range(24), ResignationFuzzer)["resignations"] > 30


def test_fuzzer_finds_a_stale_lease_if_a_resigned_leader_keeps_it(monkeypatch):
    monkeypatch.setattr(LeaseHolder, "release", lambda _: None)
    monkeypatch.setattr(Fuzzer, "_do_crash", lambda _: None)  # A stop would release it too.
    with pytest.raises(AssertionError, match="stale lease"):
        run_seeds(range(24), ResignationFuzzer)


def test_group_is_safe_while_a_voter_resumes_from_memory_snapshots():
    assert run_live_seeds(range(50, 66), SnapshotFuzzer)["expired_ids"] > 0


def test_group_of_three_is_safe_while_a_voter_resumes_from_memory_snapshots():
    assert run_live_seeds(range(16), SmallSnapshotFuzzer)["expired_ids"] > 0


def test_bare_quorum_notices_a_voter_that_has_forgotten_a_write_or_a_vote():
    assert run_live_seeds(range(30), QuorumSnapshotFuzzer)["memory_snapshots"] > 15


def test_fuzzer_finds_a_violation_if_any_voter_outvotes_a_clock(monkeypatch):
    monkeypatch.setattr(rules, "is_clock_outvoted", lambda *_: True)
    with pytest.raises(AssertionError, match=r"mismatch|stale|two leaders"):
        run_seeds(range(0, 300, 3), QuorumSnapshotFuzzer)  # Seeds with 3 voters.


def test_fuzzer_finds_a_violation_if_only_the_leader_needs_no_majority(monkeypatch):
    leader_rules = SimpleNamespace(**vars(rules))
    leader_rules.find_majority_offset = lambda _, offsets: min(offsets)[0]
    monkeypatch.setattr(clocks, "rules", leader_rules)
    with pytest.raises(AssertionError, match=r"mismatch|stale"):
        run_seeds(range(0, 300, 3), QuorumSnapshotFuzzer)


def test_fuzzer_finds_two_leaders_if_a_candidate_ignores_a_single_clock(monkeypatch):
    monkeypatch.setattr(VoterClocks, "_find_offset", lambda _, offsets: sorted(offsets)[-2:][0][0])
    with pytest.raises(AssertionError, match="two leaders"):
        run_seeds(range(0, 300, 3), QuorumSnapshotFuzzer)
