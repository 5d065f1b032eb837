"""A virtual machine resumes from an old snapshot of its memory, its disk and its watermark."""

import copy

import pytest

from tests.open_bugs import mark_open_bug
from tests.unit.raft.core.group import TIMING, Group
from tests.unit.raft.core.test_recovery import has_leader
from topicring.raft.core.errors import StateRollbackError


def take_snapshot(group, member_id):
    """Return a function that resumes the member from its present state."""
    server = group[member_id]
    state, image = copy.deepcopy((server.node, server._forks)), server.images[-1]
    snapshot_time = server.now

    def resume_member():
        group.run_for(TIMING.lease_duration)
        server.node, server._forks = state
        server.step_clock(snapshot_time - server.now)
        server.images.append(image)
        server._timer_time = float("inf")
        server.advance()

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


@mark_open_bug("no running member has seen the voter's later state")
def test_unobserved_memory_snapshot_forms_no_quorum_with_lagging_voters():
    group = start_group_with_lagging_voters()
    resume_member = take_snapshot(group, 3)
    group.commit_write()
    group[1].crash()
    group[2].crash()
    resume_member()
    group[4].start()
    group[5].start()
    assert not group.run_for(30, lambda: has_leader(group)), "open bug"
