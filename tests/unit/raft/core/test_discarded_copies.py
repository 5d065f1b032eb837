"""A member that has no room for a snapshot beside its copy may discard a superseded one."""

from tests.support.raft.group import Group
from tests.support.raft.steps import reboot_members, replace_voter
from topicring.protocol.raft_state import Entry


def require_snapshot(group, member_id):
    """Commit an entry without the member, which then needs a snapshot that does not arrive."""
    group.can_download = lambda server: False
    group.isolate_members(member_id)
    index = group[1].propose()
    group.run_until(lambda: group[1].log.commit_index >= index)
    group.run_for(0.1)
    group[1].log.trim(index)
    group.blocked_links -= {(1, member_id), (member_id, 1)}
    group.run_until(lambda: group[member_id].node.follower.needs_snapshot)


def test_copy_is_kept_while_it_is_the_third_of_an_acknowledged_entry():
    group = Group(3).start()
    group.commit_write()
    require_snapshot(group, 3)
    assert not group[3].node.follower.can_discard_copy()


def test_emptied_voter_does_not_elect_a_log_that_it_had_outgrown():
    group = Group(5, 2).start()
    group.isolate_members(4, 5)
    for old_id, new_id in ((4, 6), (5, 7)):
        replace_voter(group[1], old_id, new_id)
        group.run_for(10)
    require_snapshot(group, 3)
    assert group[3].node.follower.can_discard_copy()
    group[3].discard_copy()
    assert group[3].log.last_index == 0
    group.heal_partitions()
    group.isolate_members(3, 4, 5)
    assert not group.run_for(20, lambda: group[4].node.leader or group[5].node.leader)


def test_emptied_voter_counts_as_an_intact_disk_after_a_power_cut():
    group = Group(5).start()
    require_snapshot(group, 3)
    group[3].discard_copy()
    group.heal_partitions()
    group[4].lose_copy()
    group[5].lose_copy()
    reboot_members(group, 1, 2, 3)
    group.can_download = lambda server: True
    group.run_until(lambda: group.leader)
    group.run_until_repaired()
    group.commit_write()


def test_copy_is_kept_once_its_log_has_grown():
    group = Group(5).start()
    term, index = group[3].log.last_position
    require_snapshot(group, 3)
    follower = group[3].node.follower
    assert follower.can_discard_copy()
    assert follower.append_committed_entries(index, term, (Entry(index + 1, term),))
    assert not follower.can_discard_copy()
