"""A virtual machine resumes from an old snapshot of its memory, its disk and its watermark."""

import pytest

from tests.support.raft.group import TIMING, Group
from tests.support.raft.steps import has_leader
from topicring.protocol.raft_messages import VoteRequest
from topicring.raft.core.errors import StateRollbackError
from topicring.raft.core.group_clock import MAX_TIME_GAP


def take_snapshot(group, member_id, age=TIMING.lease_duration):
    """Return a function that waits for `age`, and resumes the member from its present state."""
    resume_process = group[member_id].take_memory_snapshot()

    def resume_member():
        group.run_for(age)
        resume_process()

    return resume_member


def start_group_with_lagging_voters():
    group = Group().start()
    for member_id in (4, 5):
        group[member_id].close()
    group.run_for(1)
    return group


@pytest.mark.parametrize(("member_id", "is_restarted"), [(1, False), (3, False), (3, True)])
def test_member_that_is_behind_its_own_reports_loses_its_id(member_id, is_restarted):
    group = start_group_with_lagging_voters()
    resume_member = take_snapshot(group, member_id)
    group.commit_write()
    if is_restarted:
        group[member_id].start()
        group.run_for(1)
    resume_member()
    with pytest.raises(StateRollbackError):
        group.run_for(2)


def test_witness_of_a_lost_write_does_not_mix_it_with_the_new_log():
    group = start_group_with_lagging_voters()
    resume_member = take_snapshot(group, 3)
    group.commit_write()
    group.run_for(1)
    group[1].crash()
    group.isolate_members(2)
    group.checker.is_enabled = False  # The next election loses the write.
    resume_member()
    group[4].start()
    group[5].start()
    assert group.run_for(30, lambda: has_leader(group))
    with pytest.raises(StateRollbackError):
        group.heal_partitions()
        group.run_for(5)


def resume_beside_lagging_voters(member_id, age):
    """Return a group in which only the lagging voters run beside the restored `member_id`."""
    group = start_group_with_lagging_voters()
    resume_member = take_snapshot(group, member_id, age)
    group.commit_write()
    for holder_id in {1, 2, 3} - {member_id}:
        group[holder_id].crash()
    resume_member()
    group[4].start()
    group[5].start()
    return group


@pytest.mark.parametrize("member_id", [1, 3], ids=["leader", "follower"])
def test_unobserved_memory_snapshot_forms_no_quorum_with_lagging_voters(member_id):
    group = resume_beside_lagging_voters(member_id, MAX_TIME_GAP + 1)
    commit_index = group[member_id].log.commit_index
    if group[member_id].is_leader:
        group[member_id].propose()
    group.run_for(30)
    assert not has_leader(group) and group[member_id].member_id != member_id
    assert all(server.log.commit_index <= commit_index for server in group.running)

    for server in group.servers.values():
        if server.node is None:
            server.start()
    group.run_until_repaired()
    group.commit_write()
    assert group.counters["expired_ids"] == 1


def test_restored_voter_refuses_a_lagging_candidate():
    group = resume_beside_lagging_voters(3, MAX_TIME_GAP + 1)
    group.intercept_messages(lambda sender_id, _, m: sender_id == 3 and type(m) is VoteRequest)
    assert not group.run_for(30, lambda: has_leader(group))
    assert group[3].member_id != 3


def test_entry_that_a_restored_leader_writes_at_a_forgotten_position_reaches_no_log():
    group = Group(get_institution=lambda _: "one").start()  # No lease delays its commits.
    group.run_for(3)
    group.commit_write(is_routine=True)
    group.run_for(6)
    resume_member = take_snapshot(group, 1, MAX_TIME_GAP + 1)
    group.isolate_members(4, 5)
    group.commit_write()
    group[2].crash()
    group[3].crash()
    resume_member()
    group.heal_partitions()
    index = group[1].propose(b"other", is_routine=True)
    group.run_for(30)
    assert group[1].member_id != 1
    assert all(server.log.last_index < index for server in group.running)


def resume_leader_after_write(voter_count):
    """Return a group on several hosts, whose leader has forgotten an acknowledged write."""
    group = Group(voter_count, get_institution=lambda _: "one", is_multi_host=True).start()
    group.has_memory_snapshots = True
    group.run_for(10)
    resume_member = take_snapshot(group, 1, MAX_TIME_GAP + 1)
    group.commit_write(b"acknowledged")
    resume_member()
    return group


def check_stored_commands(group):
    group.run_until_repaired()
    group.commit_write(b"")
    assert group.leader.log.commit_index == group.checker.commit_index
    for server in group.running:
        assert all(entry.command != b"other" for entry in server.images[-1].entries)
    assert any(entry.command == b"acknowledged" for entry in group.leader.images[-1].entries)


@pytest.mark.parametrize("voter_count", [3, 5])
@pytest.mark.parametrize("has_watermark", [True, False], ids=["restart", "reboot"])
def test_restored_leader_stores_no_entry_at_a_forgotten_position(has_watermark, voter_count):
    group = resume_leader_after_write(voter_count)
    group.isolate_members(1)
    group[1].propose(b"other")
    group.run_for(10)
    group[1].start(has_watermark)
    group.heal_partitions()
    check_stored_commands(group)


def test_entries_at_forgotten_positions_win_no_election():
    group = resume_leader_after_write(3)
    group[3].crash()
    group.isolate_members(1)
    group[1].propose(b"other", entry_count=3)
    group.run_for(10)
    group.heal_partitions()
    group.run_for(30)
    group[3].start()
    check_stored_commands(group)


def test_follower_in_unbroken_contact_does_not_adopt_the_clock_of_a_restored_leader():
    group = resume_leader_after_write(5)
    last_index = group[2].log.last_index
    group.intercept_messages(lambda _, receiver_id, __: receiver_id == 1)
    for _ in range(1000):  # Its rounds overtake the forgotten ones.
        group[1].advance()
    group[1].propose(b"other", entry_count=3)
    group.run_for(0.1)
    assert group[2].log.last_index == last_index


def test_snapshot_under_15_s_old_elects_a_leader_without_the_write_if_its_holders_are_silent():
    """A limit: the 3 running voters see what they would see after a short pause."""
    group = resume_beside_lagging_voters(3, MAX_TIME_GAP - 1)
    group.checker.is_enabled = False
    group.run_until(lambda: group.leader)
    assert all(entry.command == b"" for entry in group.leader.images[-1].entries)


@pytest.mark.parametrize("member_id", [1, 3], ids=["leader", "follower"])
def test_one_fast_monotonic_clock_expires_no_id(member_id):
    group = Group().start()
    group.isolate_members(member_id)
    group.run_for(5)
    group[member_id].step_clock(100)
    group.heal_partitions()
    group.run_for(5)
    group.leader.crash()
    group.run_until(lambda: group.leader)
    group.commit_write()
    assert not group.counters["expired_ids"]


@pytest.mark.parametrize("member_id", [1, 2, 3])
def test_one_fast_clock_of_three_expires_no_id_if_all_answer_the_candidate(member_id):
    group = Group(3).start()
    group.commit_write()
    for other_id in (1, 2, 3):
        group.isolate_members(other_id)
    group.run_for(5)
    group[member_id].step_clock(100)
    group.heal_partitions()
    group.run_until(lambda: group.leader)
    group.commit_write()
    assert not group.counters["expired_ids"]


def test_elector_whose_group_clock_is_far_ahead_does_not_block_a_recovery_election():
    group = Group().start()
    for server in group.servers.values():
        server.start(has_watermark=False)
        server.local.group_clock.check_time(group.wall_time, server.now)
    group[5].local.group_clock.offset += 2 * MAX_TIME_GAP
    group.run_until_repaired()
    group.commit_write()
