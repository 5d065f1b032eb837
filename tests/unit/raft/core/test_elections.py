import pytest

from tests.support.raft.failover import crash_leader
from tests.support.raft.group import TIMING, Group
from topicring.protocol.raft_messages import Vote, VoteRequest
from topicring.raft.core.errors import NotLeaderError
from topicring.raft.core.timing import Timing

WAN_DELAY = 0.0825


def test_founding_takes_round_trips_not_timeouts():
    assert Group(5, 3).start().now < 0.02


def test_first_founder_retries_until_the_others_exist():
    group = Group()
    group[1].start()
    group.run_for(0.1)
    for member_id in range(2, 6):
        group[member_id].start()
    assert group.run_until(lambda: all(server.has_lease for server in group.running)) < 0.1


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("delay", [0.012, WAN_DELAY])
@pytest.mark.parametrize("write_count", [0, 10])
def test_leader_crash_leaves_no_lease_gap_and_stalls_writes_under_four_seconds(
    seed, delay, write_count
):
    group = Group(5, 2, seed, delay).start()
    group.run_for(3 + group.rng.random())
    for _ in range(write_count):
        group[1].propose(is_routine=True)
        group.run_for(group.rng.expovariate(3))
    group[1].crash()
    crash_time = group.now

    def has_gap():
        return not all(server.has_lease for server in group.running)

    group.run_until(lambda: has_gap() or group.leader)
    assert not has_gap()
    group.commit_write()
    assert group.now - crash_time < 4.0


@pytest.mark.parametrize(("seed", "write_rate"), [(44, 5), (144, 5), (226, 5), (265, 5), (272, 0)])
def test_voter_that_granted_a_pre_vote_does_not_split_the_vote(seed, write_rate):
    failover = crash_leader(seed, write_rate, crashed_voter_count=1)
    assert failover.term_count == 1
    assert failover.lease_margin > 0


def test_candidate_that_cannot_receive_does_not_block_the_election():
    group = Group().start()
    group[1].crash()
    group.blocked_links = {(member_id, 5) for member_id in range(2, 5)}
    request = VoteRequest(group[5].local.term + 1, 1, True, *group[5].log.last_position)
    for _ in range(40):
        group.deliver_messages((5, member_id, request) for member_id in range(2, 5))
        group.run_for(0.1)
    assert group.leader


def test_isolated_voter_does_not_depose_the_leader():
    group = Group().start()
    term = group[1].local.term
    group.blocked_links.add((1, 5))
    group.run_for(20)
    group.heal_partitions()
    group.run_until(lambda: group[5].has_lease)
    assert {server.local.term for server in group.running} == {term}


def test_leader_that_cannot_receive_is_replaced():
    group = Group().start()
    group.blocked_links = {(member_id, 1) for member_id in range(2, 6)}
    assert group.run_until(lambda: group[1].node.leader is None) < TIMING.member_timeout + 1
    group.run_until(lambda: group.leader)


def test_voter_votes_once_per_term_even_across_a_restart():
    group = Group().start()
    votes = group.intercept_messages(lambda _, __, message: isinstance(message, Vote))
    request = VoteRequest(9, 1, False, *group[5].log.last_position)
    group[5].deliver_message(2, request)
    assert not votes, "the vote was sent before it was synced"
    group.run_for(0.01)
    group[5].start()
    group[5].deliver_message(3, request)
    group.run_for(0.01)
    assert [candidate_id for _, candidate_id, _ in votes] == [2]


def test_voter_without_a_committed_entry_cannot_win():
    group = Group().start()
    group.isolate_members(4, 5)
    group.commit_write()
    group[1].crash()
    group[2].crash()
    group.heal_partitions()
    group.intercept_messages(lambda sender, _, m: sender == 3 and isinstance(m, VoteRequest))
    assert not group.run_for(15, lambda: group.leader)


def test_election_finishes_although_fsync_outlasts_the_timeout():
    group = Group().start()
    for server in group.running:
        server.sync_delay = 3.0
    group[1].crash()
    group.run_until(lambda: group.leader, timeout=60)


def test_stall_of_the_whole_host_causes_no_election():
    group = Group().start()
    term = group[1].local.term
    for duration in (1.5, 3.0, 10.0):
        for server in group.running:
            server.paused_until = group.now + duration + group.rng.uniform(0, 0.2)
        group.run_for(duration + 30)
    assert group.leader.local.term == term


def test_transfer_stalls_writes_for_round_trips_only():
    group = Group(5, 2).start()
    group[1].transfer_leadership(3)
    with pytest.raises(NotLeaderError):
        group[1].propose()
    assert group.run_until(lambda: group[3].is_leader) + group.commit_write() < 0.02


def test_transfer_to_a_dead_voter_is_abandoned():
    group = Group().start()
    group[3].crash()
    group[1].transfer_leadership(3)
    group.run_for(TIMING.election_timeout + 0.01)
    group.commit_write()
    assert group[1].is_leader


def test_timing_rejects_a_heartbeat_interval_above_a_timeout():
    with pytest.raises(ValueError, match="heartbeat_interval"):
        Timing(heartbeat_interval=2.0)


def test_leader_with_a_hung_disk_steps_down_before_its_memory_grows_without_bound():
    group = Group().start()
    group[1].sync_delay = 1000.0
    command, local = bytes(1 << 20), group[1].local
    while local.log.count_bytes(0, local.log.commit_index) <= local.max_unsynced_bytes:
        group.commit_write(command)
    commit_index = local.log.commit_index
    group[1].propose(command)
    group.run_for(1.0)
    assert local.log.commit_index == commit_index
    group.run_until(lambda: group.leader not in (None, group[1]))


@pytest.mark.parametrize("seed", range(20))
def test_first_stall_of_a_quiet_leader_causes_no_election_at_low_latency(seed):
    group = Group(seed=seed).start()
    group.run_for(60 + seed / 20)
    term = group[1].local.term
    group[1].paused_until = group.now + 1.05
    group.run_for(10)
    assert {server.local.term for server in group.running} == {term}


@pytest.mark.parametrize("step", range(20))
def test_leader_crash_during_a_write_leaves_no_lease_gap_at_low_latency(step):
    group = Group(5, 2, seed=step).start()
    group.run_for(6 + step / 20)
    group[1].propose()
    group[1].crash()
    assert not group.run_for(10, lambda: not all(server.has_lease for server in group.running))


def test_candidate_leads_only_once_its_own_vote_is_on_disk():
    group = Group(3).start()
    group.run_for(0.1)
    group[2].sync_delay = 0.5
    group[1].transfer_leadership(2)
    assert group.run_until(lambda: group[2].node.leader) > 0.5
