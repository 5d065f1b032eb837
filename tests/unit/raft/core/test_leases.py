import dataclasses
import math

import pytest

from tests.support.raft.group import TIMING, Group
from topicring.model.ring import MAX_CLOCK_DRIFT
from topicring.protocol.raft_messages import Append, Grant, Status, TimeoutNow
from topicring.raft.core.lease import LeaseHolder


def test_commit_waits_for_an_unreachable_lease_holder():
    group = Group(5, 1).start()
    group.isolate_members(6)
    assert TIMING.lease_duration - 0.1 < group.commit_write() < TIMING.lease_duration + 0.1
    assert group.commit_write() < 0.01


def test_lease_lasts_as_long_as_the_leader_granted_it():
    lease = LeaseHolder(TIMING)
    lease.add_grant(Grant(lease.refresh_request(10.0), 0, True, math.inf, 1.0), 0)
    assert lease.is_held(10.9)
    assert not lease.is_held(11.0)


def test_voter_waits_for_the_longest_lease_of_any_release():
    voter = Group(5).start()[2]
    voter.local.timing = dataclasses.replace(TIMING, lease_duration=1.0)
    assert voter.local.get_lease_horizon(voter.local.leader_heard_at) > TIMING.max_lease_duration


def test_lease_wait_allows_for_clock_drift():
    group = Group(5, 1, is_one_host=True)
    group[1].clock_rate, group[6].clock_rate = 1 + MAX_CLOCK_DRIFT, 1 - MAX_CLOCK_DRIFT
    group.start().isolate_members(6)
    group.commit_write()
    assert not group[6].has_lease


@pytest.mark.parametrize("method", ["close", "start"])
def test_leaving_or_restarting_member_releases_its_lease(method):
    group = Group(5, 1).start()
    getattr(group[6], method)()
    assert group.commit_write() < 0.02


def test_release_of_an_earlier_incarnation_is_ignored():
    group = Group(5, 1).start()
    delayed = group.intercept_messages(lambda _, __, m: isinstance(m, Status) and m.is_closing)
    group[6].close()
    group[6].start()
    group.run_until(lambda: group[6].has_lease)
    group.isolate_members(6)
    group.deliver_messages(delayed)
    assert group.commit_write() > 3


@pytest.mark.parametrize("is_one_host", [False, True])
def test_new_leader_honours_the_lease_of_the_deposed_leader(is_one_host):
    group = Group(is_one_host=is_one_host).start()
    group.isolate_members(1)
    group.run_until(lambda: group.leader not in (None, group[1]))
    assert not group[1].has_lease


def test_deposed_leader_reports_the_leases_that_it_confirmed_in_its_vote():
    group = Group(3, 1).start()
    group.isolate_members(2)
    group.run_for(2 * TIMING.lease_duration)
    group.heal_partitions()
    group.isolate_members(3, 4)
    group[2].deliver_message(1, TimeoutNow(group[2].local.term))
    group.run_until(lambda: group[2].is_leader)
    assert not group[4].has_lease


def test_grant_of_an_earlier_term_does_not_become_usable_under_a_new_leader():
    group = Group(3, 1).start()
    holder, last_index = group[4], group[1].log.last_index
    group.intercept_messages(lambda _, receiver, m: receiver == 4 and getattr(m, "grant", None))
    group.run_until(lambda: not holder.has_lease)
    lease = holder.local.lease
    grant = Grant(lease.refresh_request(holder.now), last_index + 1, True, math.inf, 3.5)
    lease.add_grant(grant, last_index)
    group[1].transfer_leadership(2)
    group.run_until(lambda: holder.log.last_index > last_index, timeout=0.1)
    assert not holder.has_lease


def test_deposed_leader_cannot_grant_with_replayed_replies():
    group = Group(5, 1).start()
    replies = group.intercept_messages(lambda sender, receiver, _: receiver == 1 and sender != 6)
    group.run_for(0.6)
    group.isolate_members(1, 6)
    group[1].paused_until = group.now + 8
    group.run_for(7.9)
    group.commit_write()
    request = group[6].request_read()
    group.run_for(0.01)
    group.deliver_messages(replies)
    assert not group.run_for(5, lambda: group[1].has_lease or group[6].has_lease)
    assert group[6].local.lease.confirmed_request < request


def test_lease_is_unusable_until_the_log_matches_the_grant():
    group = Group(5, 1).start()
    group.run_for(0.1)
    group[4].close()
    group[5].close()
    group.intercept_messages(lambda _, receiver, __: receiver not in (1, 6))
    group[6].start()
    group.run_for(0.01)
    # One reply confirms the pending request and commits an entry that member 6 never receives.
    group[3].sync_delay = 0.004
    group.intercept_messages(lambda _, receiver, m: receiver == 6 and m.previous_index)
    group.commit_write(bytes(100_000))
    group.run_for(0.1)
    assert group[1].node.leader.tracker.followers[6].grant.deadline > -math.inf
    assert not group[6].has_lease


def test_new_leader_grants_safely_before_it_knows_the_commit_index():
    group = Group(5, 1).start()
    group.run_for(0.1)
    group[6].close()
    group.intercept_messages(lambda sender, _, m: sender == 1 and not m.entries)
    group.commit_write()
    group[1].crash()
    group[6].start()
    group.intercept_messages(
        lambda _, receiver, m: receiver == 6 and isinstance(m, Append) and m.entries
    )
    group.run_until(lambda: group[6].local.leader_id)
    leader = group[group[6].local.leader_id]
    request = group[6].request_read()
    group.run_for(0.1)
    grant = leader.node.leader.tracker.followers[6].grant
    assert leader.log.commit_index < group.checker.commit_index <= grant.index
    assert group[6].local.lease.confirmed_request < request


def test_leases_are_renewed_while_the_log_is_seconds_ahead_of_the_commit_index():
    group = Group(5, 1).start()
    group.intercept_messages(lambda sender, _, m: sender == 1 and m.previous_index)
    group[1].propose(bytes(1 << 20))
    assert not group.run_for(10, lambda: not all(server.has_lease for server in group.running))


def test_lease_survives_the_truncation_of_the_log():
    group = Group(5, 1).start()
    group.isolate_members(1, 6)
    index = group[1].propose()
    group.run_until(lambda: group[6].log.last_index == index)
    old_position = group[6].log.last_position
    group[1].crash()
    group.heal_partitions()
    assert not group.run_for(10, lambda: not group[6].has_lease)
    assert group[6].log.last_position == (old_position[0] + 1, index)


def test_read_confirmations_are_batched():
    group = Group(5, 1).start()
    for server in (group[1], group[6]):
        message_count = group.counters["messages"]
        request = max(server.request_read() for _ in range(100))
        group.run_for(0.02)
        assert server.local.lease.confirmed_request >= request
        assert group.counters["messages"] - message_count <= 2 * (2 + 2 * 4)


def measure_writes(group, count):
    latencies = []
    for _ in range(count):
        latencies.append(group.commit_write())
        group.run_for(0.2)
    return latencies


@pytest.mark.parametrize("delay_range", [(0.35, 0.35), (0.0, 0.3)])
def test_member_that_is_often_late_by_less_than_max_lag_stops_delaying_writes(delay_range):
    group = Group(5, 1).start()
    group.get_delays = lambda _, receiver_id, __: [
        group.rng.uniform(*delay_range) if receiver_id == 6 else 0.001
    ]
    assert 0.1 < max(measure_writes(group, 40)) < TIMING.lease_duration
    assert max(measure_writes(group, 150)) < 0.01


def test_distant_member_keeps_its_lease():
    group = Group(5, 1)
    group.get_delays = lambda sender_id, receiver_id, _: [
        group.rng.uniform(0.08, 0.085) if 6 in (sender_id, receiver_id) else 0.001
    ]
    assert min(measure_writes(group.start(), 150)) > 0.16


def test_slow_member_loses_its_lease_until_it_is_timely_again():
    group = Group(5, 1).start()
    group.get_delays = lambda _, receiver_id, __: [0.7 if receiver_id == 6 else 0.001]
    assert max(measure_writes(group, 10)) > 0.7
    assert max(measure_writes(group, 150)) < 0.01
    group.intercept_messages(lambda *_: False)
    measure_writes(group, 10)
    assert not group[6].has_lease
    group.run_until(lambda: group[6].has_lease, timeout=10)


def test_slow_disks_cost_no_other_lease_and_a_minority_of_them_no_write():
    group = Group(5, 1).start()
    for member_id in (1, 2, 6):
        group[member_id].sync_delay = 30.0
    assert group.commit_write() < 0.01
    group[3].sync_delay = 30.0
    index = group[1].propose()
    assert not group.run_for(
        20, lambda: not all(group[member_id].has_lease for member_id in (3, 4, 5))
    )
    assert group[1].log.commit_index < index


@pytest.mark.parametrize(
    ("delay", "interval"),
    [(0.001, TIMING.low_latency_heartbeat_interval), (0.02, TIMING.heartbeat_interval)],
)
def test_idle_group_sends_one_heartbeat_and_one_reply_per_member(delay, interval):
    group = Group(5, 6, delay=delay).start()
    group.run_for(2.25)
    group.counters.clear()
    assert not group.run_for(20 * interval, lambda: not all(s.has_lease for s in group.running))
    assert group.counters["messages"] == 2 * 10 * 20


def test_heartbeats_return_to_the_short_interval_while_a_member_is_silent():
    group = Group(5, 1).start()
    group.run_until(lambda: group[6].local.is_low_latency)
    group[2].crash()
    assert not group.run_for(10, lambda: not all(server.has_lease for server in group.running))
    assert group[6].local.heartbeat_interval == TIMING.heartbeat_interval


def test_appends_replace_heartbeats():
    group = Group(5, 6, delay=0.02).start()
    measure_writes(group, 10)
    group.counters.clear()
    measure_writes(group, 20)
    assert group.counters["messages"] == 20 * 3 * 10


def test_routine_write_costs_an_append_and_a_reply_per_member_and_no_heartbeat():
    group = Group(5, 6).start()
    group.run_for(5)
    for _ in range(2):
        group.counters.clear()
        for _ in range(20):
            group.commit_write(is_routine=True)
            group.run_for(0.2)
    assert group.counters == {"messages": 20 * 2 * 10, "fast_path_appends": 20 * 10}


def test_write_costs_an_append_a_reply_and_a_commit_notification_per_member():
    group = Group(5, 6).start()
    group.run_for(2.1)
    group.counters.clear()
    group.commit_write()
    group.run_for(0.01)
    assert group.counters["messages"] == 3 * 10
    assert {server.log.commit_index for server in group.running} == {group[1].log.last_index}


def test_heartbeats_overtake_bulk_appends_without_causing_retransmission():
    group = Group(5, 1).start()
    bulk_count = 0

    def get_delays(_, __, message):
        nonlocal bulk_count
        is_bulk = isinstance(message, Append) and message.previous_index > 0
        bulk_count += bool(is_bulk and message.entries)
        return [2.0 if is_bulk and message.commit_index == 2 else 0.001]

    group.get_delays = get_delays
    assert group.commit_write(bytes(1 << 20)) == pytest.approx(2.0, abs=0.01)
    assert bulk_count == 5
    assert all(server.has_lease and server.local.leader_id == 1 for server in group.running)


def test_no_write_waits_for_a_resigned_leader_that_is_then_cut_off():
    group = Group(5).start()
    group.run_for(1)
    group[1].resign(2)
    group.isolate_members(1)
    assert not group[1].has_lease
    assert group.run_until(lambda: group[2].is_leader) < 0.1
    assert group.commit_write() < 0.1
