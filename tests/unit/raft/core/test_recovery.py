import pytest

from tests.unit.raft.core.group import Group
from topicring.raft.core.messages import VoteRequest


def is_recovered(group):
    return all(not server.local.is_recovering and server.has_lease for server in group.running)


@pytest.mark.parametrize("voter_count", [3, 5])
def test_rebooted_member_recovers_in_round_trips(voter_count):
    group = Group(voter_count).start()
    group[3].start(has_watermark=False)
    assert group.run_until(lambda: is_recovered(group)) < 0.03


def test_rolled_back_voter_forms_no_quorum_with_lagging_voters():
    group = Group().start()
    old_image = group[3].images[-1]
    group.isolate_members(4, 5)
    group.commit_write()
    group[1].crash()
    group[2].crash()
    group[3].restart_with_image(old_image)
    group.heal_partitions()
    assert not group.run_for(20, lambda: group.leader)
    group[2].start()
    group.run_until(lambda: is_recovered(group))


def test_member_does_not_recover_from_a_leader_that_cannot_commit():
    group = Group().start()
    group.isolate_members(1, 2, 3)
    group[3].start(has_watermark=False)
    assert not group.run_for(20, lambda: not group[3].local.is_recovering)


def test_leader_forgets_the_entries_that_a_rolled_back_disk_lost():
    group = Group().start()
    old_image = group[3].images[-1]
    for _ in range(3):
        group.commit_write()
    group.run_for(2)
    group[3].restart_with_image(old_image)
    group.run_until(lambda: is_recovered(group), timeout=0.1)
    assert group[3].log.last_position == group[1].log.last_position


@pytest.mark.parametrize(("voter_count", "rebooted_ids"), [(5, range(1, 7)), (3, (2, 3))])
def test_all_voters_elect_a_leader_after_a_majority_reboots(voter_count, rebooted_ids):
    group = Group(voter_count, 1).start()
    old_image = group[2].images[-1]
    group.commit_write()
    for member_id in rebooted_ids:
        group[member_id].start(has_watermark=False)
    group[2].restart_with_image(old_image)
    group.run_until(lambda: is_recovered(group) and group.leader)
    group.commit_write()


def test_power_cut_with_one_voter_missing_elects_no_leader():
    group = Group().start()
    group[5].crash()
    for server in group.running:
        server.start(has_watermark=False)
    assert not group.run_for(30, lambda: any(s.node.leader or s.has_lease for s in group.running))


def test_all_voters_election_ignores_a_voter_that_rebooted_after_the_pre_vote():
    group = Group().start()
    delayed = group.intercept_messages(
        lambda _, receiver, m: receiver == 5 and isinstance(m, VoteRequest) and not m.is_pre_vote
    )
    group.run_for(0.1)
    for server in group.running:
        server.start(has_watermark=False)
    group.run_until(lambda: delayed)
    group[5].start(has_watermark=False)
    group.deliver_messages(delayed)
    assert not group.run_for(1, lambda: group[1].node.leader)


def test_leader_elected_by_all_voters_waits_for_their_recovery():
    group = Group().start()
    group.run_for(0.1)
    for server in group.running:
        server.start(has_watermark=False)
    group.run_until(lambda: group[1].node.leader)
    term = group[1].local.term
    for server in group.running:
        server.sync_delay = 2.0
    group.run_until(lambda: is_recovered(group) and group.leader)
    assert group.leader.local.term == term
