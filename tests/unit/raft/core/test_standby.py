"""Standby members: what they cost, when they are served early, and how they leave standby."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.raft.group import TIMING, Group, create_member
from tests.support.raft.steps import replace_voter
from topicring.model.clocks import MAX_UNCHECKED_PAUSE
from topicring.model.impairment import Impairment
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.raft_messages import Append
from topicring.raft.core import rules

STANDBY_IDS = (6, 7, 8, 9)
MAX_GAP = TIMING.standby_interval + TIMING.low_latency_heartbeat_interval
MODES = {
    "three_clocks": {},
    "one_host": {"is_one_host": True},
    "quorum": {"get_institution": lambda _: "one"},
    "wide_area": {"delay": 0.08},
}
in_each_mode = pytest.mark.parametrize("options", MODES.values(), ids=MODES)


def start_group(learner_count=4, **options):
    group = Group(5, learner_count, **options).start()
    group[1].set_standby_members(*range(6, 6 + learner_count))
    group.run_until(lambda: all(s.local.lease.is_deferred for s in group.running[5:]))
    group.run_for(2)
    return group


def record_messages(group):
    """Return the list that collects each (time, sender id, receiver id, message)."""
    messages = []

    def get_delays(*delivery):
        messages.append((group.now, *delivery))
        return [group.delay]

    group.get_delays = get_delays
    return messages


def write_steadily(group, duration, command=b"command", is_broken=lambda: False):
    for _ in range(round(10 * duration)):
        group.leader.propose(command, is_routine=True)
        assert not group.run_for(0.1, is_broken)


def get_progress(group, member_id):
    return group.leader.node.leader.tracker.followers[member_id]


def get_impairment(group, member_id):
    leader = group.leader
    return leader.node.leader.health.get_impairment(get_progress(group, member_id), leader.now)


def is_ready_for_reads(group, member_id):
    leader = group.leader
    return leader.node.leader.grants.is_ready_for_reads(get_progress(group, member_id), leader.now)


@in_each_mode
def test_standby_member_gets_one_append_in_each_interval_and_stays_healthy(options):
    group = start_group(**options)
    messages, tracker = record_messages(group), group[1].node.leader.tracker

    def is_broken():
        return not all(
            group[key].is_current
            and not group[key].has_lease
            and group[key].local.leader_id == 1
            and get_impairment(group, key) is None
            and tracker.is_reachable(tracker.followers[key], group[1].now)
            for key in STANDBY_IDS
        )

    write_steadily(group, 10 * TIMING.standby_interval, is_broken=is_broken)
    received = Counter(receiver_id for _, _, receiver_id, _ in messages)
    sent = Counter(sender_id for _, sender_id, _, _ in messages)
    assert all(9 <= received[key] <= 11 and sent[key] <= 22 for key in STANDBY_IDS)
    assert all(group[key].log.synced_index >= group[1].log.last_index - 50 for key in STANDBY_IDS)


def test_voters_keep_their_leases_beside_a_majority_of_standby_clocks():
    group = start_group(learner_count=15)

    def has_short_lease():
        return any(
            server.local.lease.deadline < group.wall_time + 1 for server in group.running[:5]
        )

    write_steadily(group, 20, is_broken=has_short_lease)


def test_standby_members_get_their_entries_at_different_times():
    group = start_group()
    write_steadily(group, 100)
    messages = record_messages(group)
    write_steadily(group, 20)
    counts = Counter(time for time, _, receiver_id, _ in messages if receiver_id in STANDBY_IDS)
    assert max(counts.values()) == 1


def test_member_gets_every_write_until_its_lease_has_expired():
    group = Group(5, 1).start()
    group[1].set_standby_members(6)
    while not group[6].local.lease.is_deferred:
        assert group.commit_write(is_routine=True) < 0.05
        group.run_for(0.1)


def test_commit_waits_for_the_last_lease_of_a_standby_member():
    group = Group(5, 1).start()
    group.isolate_members(6)
    group[1].set_standby_members(6)
    group.commit_write(is_routine=True)
    assert not group[6].has_lease


@in_each_mode
def test_crash_of_a_standby_member_delays_no_write_and_is_detected(options):
    group = start_group(**options)
    group[6].crash()
    for _ in range(20):
        assert group.commit_write(is_routine=True) < 0.05 + 2 * group.delay
        group.run_for(0.4)
    assert not group[1].node.leader.tracker.is_reachable(get_progress(group, 6), group[1].now)
    group[6].start()
    assert group.run_until(lambda: group[6].is_current) < 1.5


@pytest.mark.parametrize("kind", ["command", "configuration", "probe"])
def test_control_entry_reaches_standby_members_at_once(kind):
    group = start_group()
    write_steadily(group, 2)
    leader = group[1]
    if kind == "command":
        index = leader.propose(b"handoff step")
    elif kind == "configuration":
        index = leader.remove_member(9)
    else:
        index = leader.node.leader.append_probe(leader.now)
        leader.advance()
    logs = [group[key].log for key in (6, 7, 8)]
    duration = group.run_until(
        lambda: all(min(log.commit_index, log.synced_index) >= index for log in logs)
    )
    assert duration < 0.02


def test_backlog_of_a_standby_member_is_bounded():
    group = start_group()
    for _ in range(200):
        group.commit_write(bytes(100_000), is_routine=True)
        assert group[1].log.count_bytes(group[6].log.last_index, group[1].log.last_index) < 1.4e6


@in_each_mode
def test_read_on_a_standby_member_fetches_the_entries_in_one_round_trip(options):
    group = start_group(**options)
    write_steadily(group, 1)
    index = group[1].propose(is_routine=True)
    group[6].begin_poll()
    assert group.run_until(lambda: group[6].log.last_index >= index) < 2 * group.delay + 0.001
    # A poll can also see the entries that follow.
    index = group[1].propose(is_routine=True)
    assert group.run_until(lambda: group[6].log.last_index >= index) < 2 * group.delay + 0.001
    assert group.run_until(lambda: group[6].local.lease.is_deferred) < 4


@in_each_mode
def test_standby_member_confirms_a_read(options):
    group = start_group(**options)
    write_steadily(group, 1)
    request = group[6].request_read()
    duration = group.run_until(lambda: group[6].local.lease.confirmed_request >= request)
    assert duration < 4 * group.delay + 0.01


@in_each_mode
def test_member_leaves_standby_within_three_round_trips(options):
    group = start_group(**options)
    write_steadily(group, 6)
    assert not is_ready_for_reads(group, 6)
    group[1].set_standby_members(7, 8, 9)
    has_leases = "get_institution" not in options

    def is_ready():
        assert group[6].is_current
        return is_ready_for_reads(group, 6) and group[6].has_lease == has_leases

    assert group.run_until(is_ready) < 6 * group.delay + 0.01
    write_steadily(group, 10, is_broken=lambda: not is_ready())


def test_late_append_does_not_keep_a_former_standby_member_from_its_lease():
    group = start_group()
    messages = record_messages(group)
    group.run_for(MAX_GAP)
    late = [item[1:] for item in messages if item[2] == 6 and isinstance(item[3], Append)]
    group[1].set_standby_members()
    group.run_until(lambda: group[6].has_lease)
    group.deliver_messages(late)
    assert not group.run_for(5, lambda: not group[6].has_lease)


def test_promoted_member_leaves_standby():
    group = start_group()
    write_steadily(group, 2)
    replace_voter(group[1], 5, 6)
    assert group.run_until(lambda: group[6].has_lease) < 0.05
    assert not group[6].local.lease.is_deferred
    assert not group[1].log.configuration.is_joint


def test_member_of_protocol_6_is_never_standby():
    group = Group(5).start()
    learner = group.locate_member(create_member(6, False))
    learner = replace(learner, peer=replace(learner.peer, version=PROTOCOL_VERSION_7 - 1))
    group[1].change_members([*group[1].log.configuration.members, learner])
    group.add_learner(6, group[1].log.configuration)
    group[1].set_standby_members(2, 6)
    group.run_for(10)
    assert group[2].has_lease
    assert group[6].has_lease


@pytest.mark.parametrize("phase", range(8))
def test_standby_members_stay_current_through_a_leader_crash(phase):
    group = start_group()
    write_steadily(group, 5 + phase / 2)
    group[1].crash()
    servers = [group[key] for key in STANDBY_IDS]

    def has_leases():
        assert all(server.is_current for server in servers)
        return all(server.has_lease for server in servers)

    assert group.run_until(has_leases) < 3


def test_standby_member_notices_the_loss_of_its_group():
    group = start_group()
    group.isolate_members(6)
    duration = group.run_until(lambda: not (group[6].is_current or group[6].local.leader_id))
    assert duration < TIMING.standby_interval + rules.add_drift(TIMING.lease_duration) + 0.5


def test_no_leader_can_give_a_grant_that_outlasts_an_unchecked_pause(monkeypatch):
    monkeypatch.setattr("topicring.raft.core.grants.MAX_GRANT_DURATION", 2 * MAX_UNCHECKED_PAUSE)
    group = start_group()
    group.run_for(2 * MAX_GAP)
    assert 0 < rules.add_drift(group[6].local.lease.expiry - group[6].now) < MAX_UNCHECKED_PAUSE


def test_slow_disk_of_a_standby_member_is_detected():
    group = start_group()
    group[6].sync_delay = 30
    write_steadily(group, 20)
    assert get_impairment(group, 6) is Impairment.SLOW_DISK
    assert all(get_impairment(group, key) is None for key in (7, 8, 9))


def test_standby_member_whose_batches_take_seconds_stays_healthy():
    group = start_group()
    group.get_delays = lambda _, receiver_id, message: [
        1.5 if receiver_id == 6 and isinstance(message, Append) else group.delay
    ]
    write_steadily(group, 30, is_broken=lambda: get_impairment(group, 6) or not group[6].is_current)


def test_no_commit_waits_for_the_backlog_of_a_former_standby_member():
    group = start_group()
    index = group[6].log.last_index
    write_steadily(group, 1)
    group.run_until(lambda: group[6].log.last_index > index)
    write_steadily(group, 0.5)  # The voters confirm its request, which is 0.5 s old.
    group.isolate_members(6)
    group[1].set_standby_members()
    assert group.commit_write(is_routine=True) < 0.05
