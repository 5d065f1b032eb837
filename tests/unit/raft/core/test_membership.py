import pytest
from msgspec.structs import replace

from tests.support.raft.group import Group, create_member
from tests.support.raft.steps import replace_voter
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_messages import Append, VoteRequest


def admit_learner(leader, member_id):
    return leader.change_members(
        [*leader.log.configuration.members, create_member(member_id, False)]
    )


def test_joining_takes_round_trips_not_timeouts():
    group = Group().start()
    admit_learner(group[1], 6)
    group.commit_write()
    learner = group.add_learner(6, group[1].log.configuration)
    assert group.run_until(lambda: learner.has_lease) < 0.02


def test_member_gets_no_lease_before_its_admission_commits():
    group = Group().start()
    for server in group.running:
        server.sync_delay = 5.0
    admit_learner(group[1], 6)
    assert not group[1].node.leader.tracker.followers[6].can_hold_lease
    group.commit_write()
    assert group[1].node.leader.tracker.followers[6].can_hold_lease


def test_removal_waits_for_the_lease_of_an_unreachable_member():
    group = Group(5, 1).start()
    group.isolate_members(6)
    group[1].remove_member(6)
    assert group.commit_write() > 3


def test_member_drops_its_lease_on_appending_its_removal():
    group = Group(5, 1).start()
    grants = group.intercept_messages(lambda _, receiver, m: receiver == 6 and m.grant.request > 1)
    group.run_until(lambda: grants)
    group.intercept_messages(lambda *_: False)
    group[1].remove_member(6)
    group.run_for(0.01)
    group.deliver_messages(grants)
    assert group.commit_write() < 0.01
    assert not group[6].has_lease


def test_new_leader_waits_for_a_member_whose_removal_is_uncommitted():
    group = Group(5, 1).start()
    group.isolate_members(6)
    group[1].remove_member(6)
    group.run_for(0.01)
    group[1].start()
    group.run_until(lambda: group.leader)
    assert not group[6].has_lease


def test_change_is_refused_until_the_previous_one_and_the_term_have_committed():
    group = Group().start()
    group[1].remove_member(5)
    with pytest.raises(UnavailableError):
        group[1].remove_member(4)
    group.commit_write()
    group[1].crash()
    group.run_until(lambda: any(server.node.leader for server in group.running))
    with pytest.raises(UnavailableError):
        next(server for server in group.running if server.node.leader).remove_member(1)


@pytest.mark.parametrize(
    ("voter_ids", "message"),
    [((1, 2, 3), "at most one"), ((2, 3, 4, 5), "leader"), ((1, 2, 3, 4, 4), "repeated")],
)
def test_unsafe_change_is_refused(voter_ids, message):
    with pytest.raises(ValueError, match=message):
        Group().start()[1].change_members(create_member(voter_id, True) for voter_id in voter_ids)


def test_peer_gets_no_second_slot():
    leader = Group().start()[1]
    second_id = replace(create_member(5, True), id=6)
    with pytest.raises(ValueError, match="one slot"):
        leader.change_members([*leader.log.configuration.members, second_id])


def test_isolated_leader_cannot_remove_its_way_to_a_majority():
    group = Group(is_one_host=True).start()
    group.isolate_members(1, 2)
    group[1].remove_member(5)
    group.run_until(lambda: group.leader not in (None, group[1]))
    group.commit_write()
    group.heal_partitions()
    group.run_until(lambda: len(group[1].log.configuration.members) == 5)


def test_voter_whose_removal_is_uncommitted_leads_until_it_commits():
    group = Group(2, 2, delay=0.0001).start()
    group.run_for(0.01)
    group[1].remove_member(2)
    group.run_until(lambda: not group[1].log.configuration.is_joint)
    group[1].sync_delay = 1.0
    group.run_until(lambda: not group[2].log.configuration.is_joint)
    group[1].sync_delay = 0.001
    group[1].start()  # Loses the entry, so member 2 has the only log that can win.
    group.run_until(lambda: group.leader)
    assert group.leader.local.get_voter_ids() == [1]


def test_acknowledgement_needs_three_disks_with_three_voters():
    group = Group(3).start()
    group[3].sync_delay = 1.0
    assert group.commit_write() > 1.0
    group[3].crash()
    group.run_for(3)
    with pytest.raises(UnavailableError, match="fewer than 3"):
        group[1].propose()


def test_learner_does_not_supply_the_third_disk():
    group = Group(3, 1).start()
    group[3].sync_delay = 10.0
    assert group.commit_write() > 10


def test_replacement_passes_through_a_joint_configuration():
    group = Group(5, 1).start()
    replace_voter(group[1], 5, 6)
    assert group[1].log.configuration.get_voter_sets() == [(1, 2, 3, 4, 6), (1, 2, 3, 4, 5)]
    assert group.run_until(lambda: 5 not in group[1].node.leader.tracker.followers) < 0.02
    assert group[1].log.configuration.get_voter_sets() == [(1, 2, 3, 4, 6)]


def test_new_voter_supplies_the_third_copy_only_once_it_has_synced_its_promotion():
    group = Group(3, 1).start()
    group[3].sync_delay = 100.0
    leader, index = group[1].node.leader, group[1].propose()
    group.run_until(lambda: leader.tracker.followers[4].synced_index >= index)
    group[4].sync_delay = 2.0
    replace_voter(group[1], 3, 4)
    assert group.run_until(lambda: leader.durable_index >= index) > 2


def test_replacement_survives_the_failure_of_the_new_voter_and_one_more():
    group = Group(5, 1).start()
    for member_id in (4, 5, 6):
        group[member_id].crash()
    replace_voter(group[1], 5, 6)
    group.commit_write()


def test_old_and_new_voters_cannot_commit_separately():
    group = Group(5, 1).start()
    group.isolate_members(1, 2, 6)
    replace_voter(group[1], 5, 6)
    group[1].propose()
    group.run_until(lambda: group.leader not in (None, group[1]))
    group.commit_write()
    group.run_for(10)


def test_next_leader_ends_the_joint_configuration():
    group = Group(5, 1).start()
    replace_voter(group[1], 5, 6)
    group[1].crash()
    group.run_until(lambda: group.leader and not group.leader.log.configuration.is_joint)
    assert group.leader.local.get_voter_ids() == [1, 2, 3, 4, 6]


def test_entry_of_an_earlier_term_commits_only_with_one_of_the_current_term():
    group = Group(3).start()
    group.isolate_members(1)
    index = group[1].propose(bytes(1 << 20))  # Fills a batch, so it travels without the no-op.
    group.run_for(0.1)
    group[1].start()
    group.heal_partitions()

    def is_withheld(sender_id, _, message):
        if isinstance(message, Append):
            return any(entry.index > index for entry in message.entries)
        return isinstance(message, VoteRequest) and sender_id != 1

    group.intercept_messages(is_withheld)
    group.run_until(lambda: all(server.log.synced_index >= index for server in group.running))
    assert not group.run_for(5, lambda: group[1].log.commit_index >= index)
