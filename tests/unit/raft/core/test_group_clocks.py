"""A member whose group clock is ahead of its leader's: it is fast, or the leader was restored."""

import pytest
from msgspec.structs import replace

from tests.support.open_bugs import mark_open_bug
from tests.support.raft import group as group_support
from tests.support.raft.group import Group
from topicring.model.ring import MAX_CLOCK_DRIFT
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.raft_messages import Ack, Status, VoteRequest
from topicring.raft.core.clocks import GroupClocks
from topicring.raft.core.group_clock import MAX_TIME_GAP, MIN_SNAPSHOT_AGE


def start_group(voter_count, learner_count=0):
    options = {"get_institution": lambda _: "one", "is_multi_host": True}
    group = Group(voter_count, learner_count, **options).start()
    group.run_for(10)
    return group


def measure_lead(server, leader):
    own_time = server.local.group_clock.read_time(server.now)
    return leader.local.group_clock.measure_lag(own_time, leader.now)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_lagging_voter_of_three_never_confirms_a_restored_leader(is_restarted):
    """Its log is no evidence. The leader had replaced it, and then acknowledged a write."""
    group = start_group(3, 1)
    resume_leader = group[1].take_memory_snapshot()
    group.isolate_members(2)
    members = group[1].log.configuration.members
    group[1].change_members(replace(member, is_voter=True) for member in members if member.id != 2)
    group.run_for(5)
    group.commit_write()
    group.run_for(MAX_TIME_GAP + 1)
    group.heal_partitions()
    group.isolate_members(3, 4)
    if is_restarted:
        group[2].start()
    resume_leader()
    for _ in range(150):
        for server in (group[1], group[2]):
            server.request_read()  # The checker fails if one is confirmed.
        group.run_for(0.2)
    assert group[1].member_id != 1 and group[2].member_id == 2


SPARE_MAJORITIES = [(3, ()), (4, ()), (5, ()), (5, (5,))]
BARE_MAJORITIES = [(2, ()), (4, (4,)), (5, (4, 5))]


@pytest.mark.parametrize(
    ("voter_count", "dead_ids", "is_voter"),
    [(*case, True) for case in SPARE_MAJORITIES]
    + [(*case, False) for case in SPARE_MAJORITIES + BARE_MAJORITIES],
)
def test_one_fast_clock_is_set_back_without_an_election_or_a_new_id(
    voter_count, dead_ids, is_voter
):
    group = start_group(voter_count, 1)
    for member_id in dead_ids:
        group[member_id].crash()
    group.run_for(5)
    server, term = group[2 if is_voter else voter_count + 1], group[1].local.term
    server.local.group_clock.offset += 100
    group.run_for(5)
    assert abs(measure_lead(server, group[1])) < 0.01 and server.is_current
    assert group[1].local.term == term and not group.counters["expired_ids"]


@pytest.mark.parametrize(("voter_count", "dead_ids"), [(3, (3,)), (4, (4,)), (5, (4, 5))])
def test_bare_majority_with_a_fast_clock_waits_for_the_other_voters(voter_count, dead_ids):
    """A limit: they see what they would see beside a restored voter."""
    group = start_group(voter_count)
    for member_id in dead_ids:
        group[member_id].crash()
    group[2].local.group_clock.offset += 100
    group.run_for(30)
    assert group.leader is None
    assert voter_count == 3 or not group.counters["expired_ids"]
    for member_id in dead_ids:
        group[member_id].start()
    group.run_until_repaired()
    group.commit_write()


@pytest.mark.parametrize("fast_id", [2, 3])
@pytest.mark.parametrize(("voter_count", "dead_ids"), [(4, (4,)), (5, (4, 5))])
def test_one_returning_voter_ends_the_outage_of_a_bare_majority_with_a_fast_clock(
    voter_count, dead_ids, fast_id
):
    group = start_group(voter_count)
    for member_id in dead_ids:
        group[member_id].crash()
    group[fast_id].local.group_clock.offset += 100
    group.run_for(30)
    group[4].start()
    group.run_until(lambda: group.leader, timeout=5)
    group.commit_write()
    group.run_for(5)
    assert abs(measure_lead(group[fast_id], group.leader)) < 0.01 and group[fast_id].is_current
    assert not group.counters["expired_ids"]


def test_fast_clock_of_one_of_two_voters_needs_no_operator():
    """The other voter may have been restored, so it changes its id."""
    group = start_group(2, 1)
    group[2].local.group_clock.offset += 100
    group.run_for(30)
    group.run_until_repaired()
    assert abs(measure_lead(group[1], group[2])) < 0.01
    assert group[2].member_id == 2


def set_clock_rate(server, rate):
    now, server.clock_rate = server.now, rate
    server.step_clock((now - server.now) / rate)


def forget_write(group, resume_member, age):
    """Let member 3 resume beside the lagging members 4 and 5, once `age` seconds have passed."""
    end_time = group.now + age
    group.has_memory_snapshots = True
    group.isolate_members(4, 5)
    group.commit_write()
    group.run_for(max(end_time - group.now, 0))
    for member_id in (1, 2):
        group[member_id].crash()
    group.run_for(0.01)  # An append in flight would reveal the rollback.
    resume_member()


def check_no_leader_is_elected(group):
    assert not group.run_for(30, lambda: group.leader)
    for member_id in (1, 2):
        group[member_id].start()
    group.run_until_repaired()
    group.commit_write()


@pytest.mark.parametrize("slow_ids", [(1,), (1, 2), (1, 4)])
@pytest.mark.parametrize("rate", [0.6, 0.8])
def test_slow_leader_does_not_hide_a_restored_voter(rate, slow_ids):
    group = start_group(5)
    resume_member = group[3].take_memory_snapshot()
    for member_id in slow_ids:
        set_clock_rate(group[member_id], rate)
    group.run_for(MIN_SNAPSHOT_AGE)
    for member_id in slow_ids:
        set_clock_rate(group[member_id], 1.0)
    forget_write(group, resume_member, 0)
    group.heal_partitions()
    check_no_leader_is_elected(group)


def test_delayed_append_does_not_hide_a_restored_voter():
    """The restored voter is only 11 s behind that append, which is 10 s behind the others."""
    group = start_group(5)
    resume_member = group[3].take_memory_snapshot()
    group.run_for(10)
    appends = group.intercept_messages(lambda _, receiver_id, __: receiver_id == 3)
    group.run_until(lambda: appends)
    group.intercept_messages(lambda *_: False)
    forget_write(group, resume_member, 10)
    group.deliver_messages(appends)
    group.heal_partitions()
    check_no_leader_is_elected(group)


@pytest.mark.parametrize("candidate_id", [3, 4], ids=["restored candidate", "restored voter"])
def test_delayed_election_messages_do_not_hide_a_restored_voter(candidate_id):
    group = start_group(5)
    forget_write(group, group[3].take_memory_snapshot(), MIN_SNAPSHOT_AGE + 0.2)

    def get_delays(sender_id, receiver_id, message):
        if type(message) is VoteRequest and sender_id in {3, 4, 5} - {candidate_id}:
            return []
        return [0.5 if receiver_id == 3 else group.delay]

    group.get_delays = get_delays
    group.heal_partitions()
    check_no_leader_is_elected(group)


@pytest.mark.parametrize("stop_duration", [5, 12, 25])
@pytest.mark.parametrize("restored_id", [1, 3], ids=["leader", "follower"])
def test_stopped_clock_does_not_hide_a_restored_voter(restored_id, stop_duration):
    group = start_group(5)
    group.has_memory_snapshots = True
    resume_member = group[restored_id].take_memory_snapshot()
    group.isolate_members(4, 5)
    group[4].stop_clock(stop_duration)
    group.commit_write()
    group.run_for(25)
    holders = [group[member_id] for member_id in {1, 2, 3} - {restored_id}]
    for server in holders:
        server.crash()
    group.heal_partitions()
    resume_member()
    for _ in range(100):
        for server in group.running:
            server.request_read()  # The checker fails if one is confirmed.
        group.run_for(0.3)
    assert group.leader is None
    for server in holders:
        server.start()
    group.run_until_repaired()
    group.commit_write()


def test_drift_does_not_add_up_while_a_member_follows():
    """A clock that is ahead would hide as much of a snapshot's age."""
    group = start_group(5)
    for server in group.running[1:]:
        set_clock_rate(server, 1.02)
    group.run_for(200)
    assert all(abs(measure_lead(server, group[1])) < 0.1 for server in group.running)


def test_delayed_appends_set_no_clock_back():
    group = start_group(3)
    appends = group.intercept_messages(lambda _, receiver_id, __: receiver_id == 2)
    group.run_for(40)
    for delivery in list(appends[:20]):
        group.deliver_messages([delivery])
        group.run_for(0.5)
    assert abs(measure_lead(group[2], group[1])) < 0.01


def test_lagging_follower_takes_no_short_append_from_a_restored_leader():
    group = start_group(5)
    resume_leader = group[1].take_memory_snapshot()
    group.run_for(MAX_TIME_GAP + 1)
    group.intercept_messages(lambda _, receiver_id, __: receiver_id in (4, 5))
    group.commit_write(is_routine=True)
    last_index = group[4].log.last_index
    group.intercept_messages(lambda _, receiver_id, __: receiver_id in (1, 2, 3))
    resume_leader()
    group[1].propose(b"other", is_routine=True)
    group.run_for(0.1)
    assert group[4].log.last_index == group[5].log.last_index == last_index


def test_snapshot_of_a_founder_from_before_its_first_leader_forms_no_quorum():
    group = Group(5, get_institution=lambda _: "one")
    group[3].start()
    resume_founder = group[3].take_memory_snapshot()
    group.start().run_for(10)
    for member_id in (4, 5):
        group[member_id].close()
    group.commit_write()
    group.run_for(MAX_TIME_GAP + 1)
    group.checker.is_enabled = False
    group.isolate_members(1, 2)
    resume_founder()
    lagging = [group[4], group[5]]
    for server in lagging:
        server.start()
    assert not group.run_for(30, lambda: any(server.is_leader for server in lagging))


@pytest.mark.parametrize("reply_type", [Status, Ack])
def test_leader_counts_no_reply_from_a_clock_that_is_far_behind(reply_type):
    """Its sender may be a restored voter, to which a delayed append seemed timely."""
    group = start_group(5)
    group.commit_write(is_routine=True)
    group.run_for(6)
    replies = group.intercept_messages(lambda _, receiver_id, __: receiver_id == 1)
    index = group[1].propose(is_routine=True)
    group.run_for(0.9)
    selected = [reply for reply in replies if type(reply[2]) is reply_type]
    assert selected
    followers = group[1].node.leader.tracker.followers.values()
    group.deliver_messages(
        (*ids, replace(message, group_time=message.group_time - MIN_SNAPSHOT_AGE))
        for *ids, message in selected
    )
    assert all(follower.appended_index < index for follower in followers)
    group.deliver_messages(selected)
    assert any(follower.appended_index == index for follower in followers)


@mark_open_bug("bug 10.17: correct clocks drift together while no witness is reachable")
def test_drift_during_a_long_partition_does_not_hide_a_restored_voter():
    group = start_group(5)
    forget_write(group, group[3].take_memory_snapshot(), MIN_SNAPSHOT_AGE + 1)
    set_clock_rate(group[3], 1 + MAX_CLOCK_DRIFT)
    group.run_for(300)
    group.checker.is_enabled = False
    group.heal_partitions()
    assert not group.run_for(30, lambda: group.leader), "open bug"


def test_drift_can_give_a_restored_voter_the_clocks_of_one_that_was_only_cut_off():
    """So any rule elects a leader after both runs, or after neither. Bug 10.17 has the argument."""

    def read_voter_states(is_restored):
        group, age = start_group(5), MIN_SNAPSHOT_AGE + 1
        if is_restored:
            forget_write(group, group[3].take_memory_snapshot(), age)
            set_clock_rate(group[3], 1 + MAX_CLOCK_DRIFT)
        else:
            group.isolate_members(4, 5)
            for member_id in (1, 2):
                group[member_id].crash()
            group.run_for(age)
        group.run_for(age / MAX_CLOCK_DRIFT)
        servers = [group[member_id] for member_id in (3, 4, 5)]
        return [
            (s.member_id, s.local.term, s.log.last_position, round(measure_lead(s, group[4]), 1))
            for s in servers
        ]

    assert read_voter_states(is_restored=True) == read_voter_states(is_restored=False)


@mark_open_bug("bug 10.18: a group's only voter is a quorum by itself")
def test_snapshot_of_the_only_voter_confirms_no_read_after_others_have_joined():
    group = start_group(1, 2)
    resume_member = group[1].take_memory_snapshot()
    members = group[1].log.configuration.members
    for last_id in (2, 3):
        group[1].change_members(replace(item, is_voter=item.id <= last_id) for item in members)
        group.run_for(5)
    group.run_for(MIN_SNAPSHOT_AGE + 1)
    group.commit_write()
    group.checker.is_enabled = False
    group.isolate_members(1)
    resume_member()
    request = group[1].request_read()
    group.run_for(10)
    assert group[1].local.lease.confirmed_request < request, "open bug"


def test_followers_keep_their_ids_beside_a_fast_leader_of_the_previous_release(monkeypatch):
    def create_older_member(*arguments):
        member = create_member(*arguments)
        return replace(member, peer=replace(member.peer, version=PROTOCOL_VERSION_7 - 1))

    def record_older_status(clocks, follower, status, now):
        record_status(clocks, follower, replace(status, min_clock_offset=None), now)

    create_member, record_status = group_support.create_member, GroupClocks.record_status
    monkeypatch.setattr(group_support, "create_member", create_older_member)
    monkeypatch.setattr(GroupClocks, "record_status", record_older_status)
    group = start_group(5)
    for _ in range(40):
        group[1].step_clock(0.5)
        group.run_for(1)
    assert [server.member_id for server in group.servers.values()] == [1, 2, 3, 4, 5]
    group.commit_write()
