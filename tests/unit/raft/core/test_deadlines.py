"""Leases with faulty clocks, and the lease modes. The group's checker detects any stale lease."""

import math

import pytest
from msgspec.structs import replace

from tests.support.raft.group import TIMING, Group, create_member
from topicring.model.clocks import MAX_CLOCK_OFFSET, LeaseMode
from topicring.protocol.raft_messages import TimeoutNow, VoteRequest
from topicring.raft.core import rules

HOLDER = 6


def get_mode(server):
    return server.log.configuration.settings.lease_mode


def start_group(**options):
    group = Group(5, **{"learner_count": 1, **options}).start()
    group.run_for(2)
    return group


def freeze_holder(group):
    """By its own clock, the holder's lease then never ends."""
    group.isolate_members(HOLDER)
    group[HOLDER].stop_clock(60)
    assert group[HOLDER].can_serve_leased_read


def elect_leader(group, member_id):
    group.leader.transfer_leadership(member_id)
    group.run_until(lambda: group[member_id].node.leader)
    group.run_for(0.1)


def wait_for_commit(group, leader_id):
    index = group[leader_id].log.last_index
    duration = group.run_until(lambda: group[leader_id].log.commit_index >= index)
    assert group[HOLDER].has_lease and not group[HOLDER].can_serve_leased_read
    return duration


def advance_leader_clock(group, leader_id):
    """Steps below the member timeout, because a leader that hears from no majority steps down."""
    for _ in range(4):
        group[leader_id].step_clock(1.0)
        group[leader_id].advance()
        group.run_for(0.05)


@pytest.mark.parametrize(
    ("times", "lower_time", "upper_time"),
    [
        ((1, 2), -math.inf, math.inf),
        ((1, 2, 3), 1, 3),
        ((1, 2, 3, 4), 2, 3),
        ((1, 2, 3, 4, 5), 3, 3),
        ((1, 2, 3, 4, 5, 6), 4, 3),
        ((1, 2, 3, 4, 5, 6, 7), 4, 4),
    ],
)
def test_three_readings_are_at_or_beyond_each_bound(times, lower_time, upper_time):
    readings = [(str(time), time) for time in reversed(times)]
    assert rules.get_lower_time(readings) == lower_time
    assert rules.get_upper_time(readings) == upper_time


def test_commit_waits_although_two_clocks_jump():
    group = start_group()
    freeze_holder(group)
    group[1].propose()
    group.run_for(0.1)
    group[2].step_clock(10)
    advance_leader_clock(group, 1)
    wait_for_commit(group, 1)


def test_commit_waits_although_two_wall_clocks_are_ahead():
    group = start_group()
    freeze_holder(group)
    group[1].wall_clock_error = group[2].wall_clock_error = 86_400
    group[1].propose()
    advance_leader_clock(group, 1)
    wait_for_commit(group, 1)


def test_many_members_of_one_institution_count_as_one_clock():
    group = start_group(learner_count=7, get_institution=lambda index: str(min(index, 7)))
    freeze_holder(group)
    for member_id in (1, *range(7, 13)):
        group[member_id].wall_clock_error = 86_400
    group[1].propose()
    advance_leader_clock(group, 1)
    wait_for_commit(group, 1)


@pytest.mark.parametrize("error", [-86_400, 86_400])
def test_two_wrong_wall_clocks_shorten_no_lease_and_prolong_no_wait(error):
    group = start_group()
    group[1].wall_clock_error = group[2].wall_clock_error = error
    group.run_for(5)
    for server in group.running:
        assert 0.5 < server.local.lease.deadline - group.wall_time < TIMING.lease_duration
        assert rules.is_clock_plausible(server.local.clock_offset) == (server.id > 2)
    assert group[1].node.leader.clocks.get_voter_time(group[1].now) == pytest.approx(
        group.wall_time, abs=0.01
    )
    freeze_holder(group)
    assert group.commit_write() < TIMING.lease_duration + 0.2


def test_timers_end_a_lease_if_all_wall_clocks_stop():
    group = start_group()
    for server in group.running:
        server.stopped_wall_time = server.wall_time
    group.isolate_members(HOLDER)
    assert group.commit_write() < TIMING.lease_duration + 0.2


def set_wall_clock_errors(group, error):
    for server in group.running:
        server.wall_clock_error = error


def freeze_holder_with_the_latest_possible_deadline(group):
    """The wall clocks stay correct, but are fast for the last grant and slow afterwards."""
    set_wall_clock_errors(group, MAX_CLOCK_OFFSET)
    group.commit_write()  # The replies carry readings.
    group[HOLDER].request_read()  # Renews the lease at once.
    group.run_for(0.01)
    freeze_holder(group)
    set_wall_clock_errors(group, -MAX_CLOCK_OFFSET)


def test_timers_outlast_a_deadline_from_fast_wall_clocks():
    group = start_group()
    freeze_holder_with_the_latest_possible_deadline(group)
    for _ in range(40):
        group[1].propose()  # Its replies start the timers.
        group.run_for(0.06)
    wait_for_commit(group, 1)


def test_new_leader_waits_although_its_clock_jumps():
    group = start_group()
    freeze_holder(group)
    elect_leader(group, 2)
    advance_leader_clock(group, 2)
    wait_for_commit(group, 2)


def test_third_leader_learns_a_deadline_that_the_second_inherited():
    group = start_group()
    freeze_holder_with_the_latest_possible_deadline(group)
    elect_leader(group, 2)
    group[3].node.handle_message(2, TimeoutNow(group[3].local.term), group[3].now)
    group[3].advance()
    group.run_until(lambda: group[3].node.leader)
    group.run_for(0.1)
    set_wall_clock_errors(group, MAX_CLOCK_OFFSET)
    advance_leader_clock(group, 3)
    wait_for_commit(group, 3)


def test_restarted_voter_does_not_trust_the_deadline_of_a_delayed_append():
    group = start_group()
    appends = group.intercept_messages(lambda _, receiver, m: receiver == 2)
    group.run_until(lambda: appends)
    group.intercept_messages(lambda *_: False)
    group.run_for(4)
    # Only members 1, 2 and 3 learn the deadline of the last lease.
    group.isolate_members(4, 5)
    group.run_for(4)
    freeze_holder(group)
    group[1].crash()
    group[3].crash()
    group[2].start()
    group.deliver_messages(appends[:1])
    group.heal_partitions()
    group.isolate_members(HOLDER)
    group[2].node.handle_message(1, TimeoutNow(group[2].local.term), group[2].now)
    group[2].advance()
    group.run_until(lambda: group[2].node.leader)
    group.run_for(0.1)
    advance_leader_clock(group, 2)
    wait_for_commit(group, 2)


def test_report_of_a_holder_includes_its_deadline():
    group = start_group()
    # The holder gets the new leader's first append without its entry, and then nothing.
    appends = group.intercept_messages(lambda _, receiver, __: receiver == HOLDER)
    elect_leader(group, 2)
    append = next(message for sender, _, message in appends if sender == 2)
    group[HOLDER].deliver_message(2, replace(append, entries=()))
    group.run_for(0.01)
    assert group[2].node.leader.tracker.followers[HOLDER].incarnation
    freeze_holder(group)
    advance_leader_clock(group, 2)
    wait_for_commit(group, 2)


def test_inherited_infinite_deadline_is_dropped_once_all_members_have_reported():
    group = Group().start()
    group.run_for(1)
    assert all(server.local.highest_deadline < math.inf for server in group.running)


def test_group_of_few_institutions_is_ready_without_leases_and_waits_for_none():
    group = start_group(get_institution=lambda member_id: str(member_id % 4))
    assert get_mode(group[1]) is LeaseMode.QUORUM
    group.counters.clear()
    assert not group.run_for(
        20 * TIMING.low_latency_heartbeat_interval,
        lambda: any(server.has_lease or not server.is_current for server in group.running),
    )
    assert group.counters["messages"] == 2 * 5 * 20
    group.isolate_members(HOLDER)
    assert group.commit_write() < 0.01
    group.run_for(TIMING.lease_duration)
    assert not group[HOLDER].is_current


def replace_voter_5(leader, new_id):
    members = [
        member for member in leader.log.configuration.members if member.id not in (5, new_id)
    ]
    return [*members, create_member(new_id, True)]


def start_group_with_a_learner_of_institution_1():
    return start_group(learner_count=2, get_institution=lambda member_id: str(member_id % 6))


def test_holders_drop_their_leases_on_appending_the_quorum_mode():
    group = start_group_with_a_learner_of_institution_1()
    group[1].prepare_change(replace_voter_5(group[1], 7))
    group.commit_write()
    assert not any(server.has_lease for server in group.running)
    group.isolate_members(HOLDER)
    assert group.commit_write() < 0.01
    assert all(server.is_current for server in group.running)


def test_quorum_mode_commits_only_after_the_lease_of_an_unreachable_holder():
    group = start_group_with_a_learner_of_institution_1()
    freeze_holder(group)
    assert group[1].prepare_change(replace_voter_5(group[1], 7))
    assert wait_for_commit(group, 1) > 2


def test_leases_return_if_the_change_that_needed_the_quorum_mode_is_abandoned():
    group = start_group_with_a_learner_of_institution_1()
    group[1].prepare_change(replace_voter_5(group[1], 7))
    group.run_for(0.1)
    assert get_mode(group[1]) is LeaseMode.QUORUM
    assert group.run_until(lambda: all(server.has_lease for server in group.running)) < 4


def test_leases_begin_with_the_change_that_gives_the_voters_five_institutions():
    group = start_group(get_institution=lambda member_id: "1" if member_id == 5 else str(member_id))
    group[1].change_members(replace_voter_5(group[1], HOLDER))
    assert get_mode(group[1]) is LeaseMode.QUORUM
    group.run_for(0.1)
    assert get_mode(group[1]) is LeaseMode.THREE_CLOCK
    assert group.run_until(lambda: group[HOLDER].has_lease) < 2


def test_member_on_another_host_ends_the_one_host_mode():
    group = Group(3).start()
    assert group[3].local.lease.deadline == math.inf
    group.is_one_host = False
    group[1].change_members([*group[1].log.configuration.members, create_member(HOLDER, False)])
    group.commit_write()
    group.add_learner(HOLDER, group[1].log.configuration)
    group.run_for(2)
    group.isolate_members(HOLDER)
    group[HOLDER].stop_clock(60)
    group.commit_write()


def test_copy_on_another_host_does_not_time_the_leases_of_one_host():
    group = start_group(is_one_host=True)
    group.isolate_members(HOLDER)
    group[5].peer = replace(group[5].peer, host="other", boot_id="other")
    group.intercept_messages(lambda sender, _, m: isinstance(m, VoteRequest) and sender != 5)
    for member_id in (1, 2, 5):
        group[member_id].start(has_watermark=False)
    group.run_until(lambda: group[5].node.leader)
    for server in group.running:
        if server.id != 5:
            server.stop_clock(TIMING.member_timeout - 0.1)
    group.run_until(lambda: group.leader, timeout=60)


@pytest.mark.parametrize("change", [{"host": "other"}, {"boot_id": "other"}, {"boot_id": ""}])
def test_one_host_mode_needs_one_known_boot_and_one_host_name(change):
    configuration = Group(3)[1].images[0].base.configuration
    members = [
        replace(member, peer=replace(member.peer, **change)) for member in configuration.members
    ]
    if change != {"boot_id": ""}:
        members[1:] = configuration.members[1:]
    assert not rules.can_use_mode(replace(configuration, members=members), LeaseMode.ONE_HOST)


def test_members_of_several_institutions_on_one_host_count_as_one_clock():
    group = start_group(learner_count=7, get_host=lambda index: f"host{index if index < 7 else 1}")
    freeze_holder(group)
    for member_id in (1, *range(7, 13)):
        group[member_id].wall_clock_error = 86_400
    group[1].propose()
    advance_leader_clock(group, 1)
    wait_for_commit(group, 1)


@pytest.mark.parametrize("host_count", [2, 4])
def test_stored_lease_mode_of_voters_that_share_hosts_ends(monkeypatch, host_count):
    with monkeypatch.context() as previous_release:
        previous_release.setattr(rules, "can_use_mode", lambda _, mode: mode != LeaseMode.ONE_HOST)
        group = Group(5, 1, get_host=lambda peer_index: f"host{peer_index % host_count}")
    for member_id in range(1, 6):
        group[member_id].start()
    assert get_mode(group[1]) is LeaseMode.THREE_CLOCK
    group.run_until(lambda: group.leader and get_mode(group.leader) is LeaseMode.QUORUM)
    group.commit_write()
