import collections
import dataclasses
import math
import random

import pytest
from msgspec.structs import replace

from tests.support.range_records import build_record
from topicring.balancing.placement import MemberState
from topicring.balancing.readers import LEASE_RETENTION, ReaderPolicy
from topicring.model.impairment import Impairment
from topicring.model.ring import VOTER_COUNT, RangeLoad
from topicring.replica.meter import RateMeter


class Group:
    """A leader's policy, and members that share the searches of their region's readers."""

    def __init__(self, region_counts=(20,), range_count=50):
        self.rng = random.Random(0)
        members = build_record(self.rng, region_counts).members
        voters = sorted(members, key=lambda member: member.slot)[:VOTER_COUNT]
        self.states = {
            member.id: MemberState(replace(member, is_voter=member in voters), silence=0.0)
            for member in members
        }
        self.peer_counts = {f"r{i}": n * range_count for i, n in enumerate(region_counts)}
        self.policy, self.range_count, self.now = ReaderPolicy(RangeLoad()), range_count, 0
        self.meters = {member.id: RateMeter(0.0) for member in members}
        self.stray_rates = collections.Counter()

    def list_readers(self):
        return [s.member for key, s in self.states.items() if key not in self.policy.standby_ids]

    def update_state(self, member_id, **changes):
        self.states[member_id] = dataclasses.replace(self.states[member_id], **changes)

    def run_seconds(self, duration, rate=0.0):
        """Return the number of changes of the published roles."""
        policy, change_count = self.policy, 0
        for self.now in range(self.now + 1, self.now + 1 + duration):  # noqa: B020
            readers, roles = self.list_readers(), (policy.standby_ids, policy.substitute_ids)
            for key, meter in self.meters.items():
                mean = self.stray_rates[key] + (key not in policy.standby_ids) * rate / len(readers)
                meter.event_count = max(0.0, self.rng.gauss(mean, math.sqrt(mean)))
                meter.update_rate(self.now)
                is_ready = key not in policy.unleased_ids
                self.update_state(key, search_rate=meter.rate, is_ready_for_reads=is_ready)
            states = list(self.states.values())
            policy.update_roles(states, self.peer_counts, self.range_count, self.now)
            change_count += roles != (policy.standby_ids, policy.substitute_ids)
            assert policy.unleased_ids.issubset(policy.standby_ids)
        return change_count


def build_stable_group(rate=0.0, **options):
    group = Group(**options)
    group.run_seconds(150, rate)
    return group


def test_idle_group_keeps_its_voters_once_peers_have_had_time_to_dial_them():
    group = Group()
    group.run_seconds(20)
    assert len(group.policy.substitute_ids) == VOTER_COUNT and not group.policy.standby_ids
    while not group.policy.standby_ids:
        group.run_seconds(1)
    assert [member.is_voter for member in group.list_readers()] == [True] * VOTER_COUNT
    group.run_seconds(int(LEASE_RETENTION) - 1)
    assert not group.policy.unleased_ids
    group.run_seconds(1)
    assert len(group.policy.unleased_ids) == 14


@pytest.mark.parametrize("fault", [{"silence": 3.0}, {"impairment": Impairment.SLOW_APPENDS}])
def test_one_learner_on_another_host_keeps_its_lease_and_is_replaced_when_it_fails(fault):
    group = build_stable_group()
    voter_hosts = {member.peer.host for member in group.list_readers()}
    for _ in range(3):
        [member_id] = set(group.policy.standby_ids) - group.policy.unleased_ids
        assert group.states[member_id].member.peer.host not in voter_hosts
        assert group.run_seconds(60) == 0 and member_id not in group.policy.unleased_ids
        group.update_state(member_id, **fault)
        group.run_seconds(1)
        assert member_id in group.policy.unleased_ids


@pytest.mark.parametrize("rate", range(300, 1250, 65))
def test_roles_come_to_rest_under_steady_load(rate):
    group = build_stable_group()
    group.run_seconds(120, rate)
    assert group.run_seconds(600, rate) <= 1
    assert min(20, rate / 45 - 5) <= len(group.list_readers()) <= max(5, rate / 39 - 4)


def test_crowd_gets_all_members_within_seconds_and_changes_no_substitute():
    group = build_stable_group(300)
    substitute_ids = group.policy.substitute_ids
    group.run_seconds(5, 1300)
    assert len(group.list_readers()) == 20
    group.run_seconds(20, 300)
    assert len(group.list_readers()) == 20
    group.run_seconds(120, 300)
    assert len(group.list_readers()) == 5 and group.policy.substitute_ids == substitute_ids


@pytest.mark.parametrize("fault", [{"silence": 3.0}, {"impairment": Impairment.SLOW_APPENDS}])
def test_brief_fault_adds_a_reader_once_it_is_ready_and_keeps_the_substitutes(fault):
    group = build_stable_group()
    substitute_ids = group.policy.substitute_ids
    group.update_state(substitute_ids[1], **fault)
    group.run_seconds(1)
    assert len(group.policy.unleased_ids) == 14 and len(group.list_readers()) == 5
    group.run_seconds(1)
    assert len(group.list_readers()) == 6 and group.policy.substitute_ids == substitute_ids


def test_failed_substitute_is_replaced_at_its_index_by_the_added_reader():
    group = build_stable_group()
    expected_ids = list(group.policy.substitute_ids)
    group.update_state(expected_ids[1], silence=3.0)
    group.run_seconds(2)
    [added] = (member for member in group.list_readers() if not member.is_voter)
    group.update_state(expected_ids[1], silence=6.0)
    assert group.run_seconds(60) == 1
    expected_ids[1] = added.id
    assert list(group.policy.substitute_ids) == expected_ids


@pytest.mark.parametrize(("range_count", "expected_count"), [(20, 2), (200, 3)])
def test_each_region_has_readers_on_two_hosts_and_enough_for_its_links(range_count, expected_count):
    group = build_stable_group(region_counts=[5] * 4, range_count=range_count)
    for region in group.peer_counts:
        hosts = [m.peer.host for m in group.list_readers() if m.peer.region == region]
        assert len(hosts) == expected_count and len(set(hosts)) >= 2


def test_cut_off_region_changes_no_role():
    group = build_stable_group(region_counts=[5] * 4)
    for key, state in group.states.items():
        if state.member.peer.region == "r1":
            group.update_state(key, silence=20.0)
    assert group.run_seconds(60) == 0


def test_standby_member_has_a_lease_while_it_is_called():
    group = build_stable_group()
    member_id = group.policy.standby_ids[0]
    group.stray_rates[member_id] = 30
    assert group.run_seconds(5) == 0
    assert member_id not in group.policy.unleased_ids
    group.stray_rates.clear()
    group.run_seconds(30)
    assert member_id in group.policy.unleased_ids


def test_new_leader_keeps_the_published_roles():
    group = build_stable_group(1000)
    old = group.policy
    load = RangeLoad(standby_ids=old.standby_ids, substitute_ids=old.substitute_ids)
    group.policy = ReaderPolicy(load)
    assert group.policy.unleased_ids == old.unleased_ids
    assert group.run_seconds(100, 1000) == 0


def test_ring_with_an_older_release_and_small_group_have_no_standby_member():
    group = build_stable_group()
    group.peer_counts = None
    group.run_seconds(2)
    for policy in (group.policy, build_stable_group(region_counts=[7]).policy):
        assert not (policy.standby_ids or policy.substitute_ids or policy.unleased_ids)
