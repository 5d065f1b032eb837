from tests.support.raft.group import TIMING, Group
from topicring.model.impairment import Impairment
from topicring.protocol.raft_messages import Append, Status


def get_impairments(group):
    return {
        server.id: server.local.impairment for server in group.running if server.local.impairment
    }


def block_entries(group, *member_ids):
    """Let heartbeats pass, as a blocked bulk link does."""
    return group.intercept_messages(
        lambda _, receiver_id, m: (
            receiver_id in member_ids and isinstance(m, Append) and m.previous_index
        )
    )


def test_member_that_answers_but_does_not_append_releases_its_lease():
    group = Group(5, 1).start()
    block_entries(group, 6)
    assert group.commit_write(bytes(100_000)) < TIMING.max_lag + 1.0
    assert get_impairments(group) == {6: Impairment.SLOW_APPENDS} and not group[6].has_lease
    assert group.commit_write() < 0.01
    group.intercept_messages(lambda *_: False)
    group.run_until(lambda: group[6].has_lease and not get_impairments(group))


def test_release_does_not_end_the_wait_for_a_later_lease():
    group = Group(5, 1).start()
    group[6].local.reported_impairment = Impairment.NO_INBOUND_LINKS
    group.run_until(lambda: not group[6].has_lease)
    released_request = group[6].local.lease.released_request
    group[6].local.reported_impairment = None
    leader_view = group[1].node.leader.tracker.followers[6]
    group.run_until(lambda: leader_view.monitor.reported_impairment is None)

    # The member reports its release again while a new lease is on the way to it.
    grants = group.intercept_messages(lambda _, receiver_id, __: receiver_id == 6)
    group[6].request_read()
    group.run_until(lambda: leader_view.leased_request > released_request)
    status = group[6].node.follower.build_status(group[6].now)
    assert isinstance(status, Status) and status.released_request == released_request
    group[1].deliver_message(6, status)
    group.deliver_messages(grants)
    assert group[6].has_lease
    group.commit_write()
    assert not group[6].has_lease


def test_hanging_disks_of_a_minority_are_found_and_taken_back():
    group = Group(5, 2).start()
    for member_id in (1, 2, 6):
        group[member_id].sync_delay = 20.0
    group.commit_write()
    group.run_for(5)
    assert get_impairments(group) == dict.fromkeys([1, 2], Impairment.SLOW_DISK)
    group.run_for(7)  # A learner may defer its sync.
    assert get_impairments(group) == dict.fromkeys([1, 2, 6], Impairment.SLOW_DISK)
    assert not (group[2].has_lease or group[6].has_lease)
    group.run_until(lambda: not get_impairments(group) and all(s.has_lease for s in group.running))


def test_nobody_is_blamed_if_all_disks_are_slow():
    group = Group(5, 2).start()
    for server in group.running:
        server.sync_delay = group.rng.uniform(3.0, 5.0)
    for _ in range(5):
        group[1].propose()
        assert not group.run_for(6, lambda: get_impairments(group))


def test_nobody_is_blamed_if_half_of_the_members_are_impaired():
    group = Group(5, 3).start()
    for member_id in (5, 6, 7, 8):
        group[member_id].local.reported_impairment = Impairment.NO_INBOUND_LINKS
    group.run_for(3)
    assert not group.run_for(10, lambda: not all(server.has_lease for server in group.running))
    assert not get_impairments(group)


def test_silent_member_is_not_blamed_for_its_disk():
    group = Group(5, 1).start()
    group.commit_write()
    group[6].paused_until = group.now + 12
    assert not group.run_for(20, lambda: get_impairments(group))


def test_impaired_voter_does_not_win_an_election():
    for seed in range(8):
        group = Group(5, seed=seed).start()
        for member_id in (2, 3, 4):
            group[member_id].local.reported_impairment = Impairment.SLOW_UPLINK
        group.run_for(2)
        group[1].crash()
        group.run_until(lambda group=group: group.leader)
        assert group.leader.id == 5


def test_voter_on_the_host_of_a_resigned_leader_does_not_replace_a_defeated_successor():
    for seed in range(8):
        group = Group(5, seed=seed, get_host=lambda member_id: f"host{max(member_id, 2)}").start()
        # Member 5 has an entry that the successor lacks, and the leader does not know that.
        group.intercept_messages(
            lambda sender_id, receiver_id, _: sender_id == 5 or receiver_id in (3, 4)
        )
        group[1].propose()
        group.run_for(0.05)
        group.intercept_messages(lambda *_: False)
        group[1].local.reported_impairment = Impairment.SLOW_UPLINK
        group[1].node.leader.resign([3])
        group[1].advance()
        group.run_until(lambda group=group: group.leader)
        assert group.leader.id == 5
