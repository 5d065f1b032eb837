import dataclasses
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.balancing.placement import (
    LEADER_ID,
    build_states,
    count_regions,
    get_voter_ids,
    plan_all_steps,
)
from tests.support.builders import build_member, build_record
from topicring.balancing.placement import (
    ABSENT_AFTER,
    FAILED_AFTER,
    REMOVE_AFTER,
    SLOW_APPENDS_FAILED_AFTER,
    UNREACHABLE_AFTER,
    choose_donated_members,
    choose_split_members,
    list_successors,
    order_founders,
    plan_members,
)
from topicring.curve.interval import KEY_SPACE
from topicring.model.impairment import Impairment

EMPTY_RECORD = build_record(2, KEY_SPACE, member_count=1)


def impair_members(states, member_ids, duration=FAILED_AFTER, impairment=Impairment.SLOW_DISK):
    fields = {"impairment": impairment, "impaired_duration": duration}
    return [
        dataclasses.replace(state, **fields) if state.member.id in member_ids else state
        for state in states
    ]


def test_only_caught_up_learners_are_promoted_up_to_five_voters():
    steps = plan_all_steps(build_states("aaaaaaa", voter_count=3, lagging=[3]))
    assert get_voter_ids(steps[-1]) == {0, 1, 2, 4, 5}


def test_unreachable_voters_are_replaced_and_stay_as_learners():
    silences = dict.fromkeys([1, 2], UNREACHABLE_AFTER)
    steps = plan_all_steps(build_states("aaaaaaa", silences=silences))
    assert [len(get_voter_ids(members)) for members in steps] == [5, 5, 5]
    assert get_voter_ids(steps[-1]) == {0, 3, 4, 5, 6}
    assert len(steps[-1]) == 7


def test_voter_with_late_appends_is_replaced_only_after_the_longer_limit():
    states, limit = build_states("aaaaaa"), SLOW_APPENDS_FAILED_AFTER
    late_states = impair_members(states, [1], limit - 1, Impairment.SLOW_APPENDS)
    assert plan_members(late_states, LEADER_ID, can_shrink=False) is None
    steps = plan_all_steps(impair_members(states, [1], limit, Impairment.SLOW_APPENDS))
    assert get_voter_ids(steps[-1]) == {0, 2, 3, 4, 5}


def test_dead_and_leaving_learners_are_removed_in_one_step():
    steps = plan_all_steps(build_states("aaaaaaa", silences={5: REMOVE_AFTER}, leaving=[6]))
    assert list(map(len, steps)) == [7, 5]


def test_silent_learners_become_absent_unless_they_need_a_snapshot():
    states = build_states("aaaaaaa", silences=dict.fromkeys([1, 5, 6], ABSENT_AFTER))
    states[6] = dataclasses.replace(states[6], needs_snapshot=True)
    _, members = plan_all_steps(states)
    assert [member.is_absent for member in members] == [False] * 5 + [True]


def test_absent_learner_is_promoted_only_after_it_has_caught_up_and_returned():
    *voters, learner = build_states("aaaaa", voter_count=4, lagging=[4])
    learner = dataclasses.replace(learner, member=replace(learner.member, is_absent=True))
    assert plan_members([*voters, learner], LEADER_ID, can_shrink=False) is None
    steps = plan_all_steps([*voters, dataclasses.replace(learner, impairment=None)])
    flags = [(members[4].is_absent, members[4].is_voter) for members in steps]
    assert flags == [(True, False), (False, False), (False, True)]


@pytest.mark.parametrize("can_shrink", [False, True])
def test_dead_voter_stays_without_a_replacement(can_shrink):
    states = build_states("aaaaaa", silences={1: 3600.0}, leaving=[1], lagging=[5])
    assert plan_members(states, LEADER_ID, can_shrink) is None


def test_leaving_voters_shrink_only_the_last_group_and_only_to_three_live_voters():
    states = build_states("aaaaa", leaving=[2, 3, 4])
    assert plan_members(states, LEADER_ID, can_shrink=False) is None
    assert len(plan_all_steps(states, can_shrink=True)[-1]) == 3
    states = build_states("aaaaa", leaving=[2, 3, 4], silences={1: 3600.0})
    steps = plan_all_steps(states, can_shrink=True)
    assert list(map(get_voter_ids, steps[1:])) == [{0, 2, 3, 4}, {0, 3, 4}]


def test_new_membership_of_a_wiped_peer_replaces_its_old_one():
    steps = plan_all_steps(build_states("aaaa", voter_count=3, names={3: "peer-1"}))
    assert list(map(get_voter_ids, steps)) == [{0, 1, 2}, {0, 2, 3}]
    assert len(steps[-1]) == 3


def test_returning_peer_takes_its_own_slot_and_is_not_moved():
    states = build_states("aaaaaaa", silences={2: 10.0}, names={6: "peer-1"})
    assert get_voter_ids(plan_all_steps(states)[1]) == {0, 2, 3, 4, 6}
    assert [member.id for member in choose_donated_members(states, 2, EMPTY_RECORD)] == [5]


def test_unreachable_voter_gets_the_only_learner_before_an_impaired_or_leaving_one():
    states = impair_members(build_states("aaaaaa", silences={3: 10.0}, leaving=[1]), [2])
    assert get_voter_ids(plan_all_steps(states)[-1]) == {0, 1, 2, 4, 5}


def test_impaired_voter_is_replaced_only_after_a_delay_and_holds_up_a_leave():
    states = build_states("aaaaaa", leaving=[1])
    assert plan_members(impair_members(states, [2], duration=1.0), LEADER_ID, True) is None
    assert get_voter_ids(plan_all_steps(impair_members(states, [2]))[-1]) == {0, 1, 3, 4, 5}


def test_leave_needs_three_other_healthy_voters():
    states = impair_members(build_states("aaaaa", leaving=[1]), [3, 4])
    assert plan_members(states, LEADER_ID, can_shrink=True) is None
    states = impair_members(build_states("aaaaa", leaving=[3]), [3], duration=1.0)
    assert get_voter_ids(plan_all_steps(states, can_shrink=True)[-1]) == {0, 1, 2, 4}


def test_learner_on_probation_replaces_a_failed_voter_but_no_healthy_one():
    *voters, learner = build_states("aaaaab")
    learner = dataclasses.replace(learner, is_on_probation=True)
    assert plan_members([*voters, learner], LEADER_ID, can_shrink=False) is None
    assert 5 in get_voter_ids(plan_all_steps([*impair_members(voters, [1]), learner])[-1])


def test_voters_spread_over_regions():
    members = plan_all_steps(build_states("aaaaabbccd"))[-1]
    voters = [member for member in members if member.is_voter]
    assert sorted(count_regions(voters).values()) == [1, 1, 1, 2]


def assign_institutions(states, institutions):
    return [
        dataclasses.replace(
            state, member=replace(state.member, peer=replace(state.member.peer, institution=name))
        )
        for state, name in zip(states, institutions, strict=True)
    ]


def count_voter_institutions(members):
    return sorted(
        Counter(member.peer.institution for member in members if member.is_voter).values()
    )


@pytest.mark.parametrize(
    ("regions", "institutions", "expected_counts"),
    [
        ("aaaaaaaa", "uuuuuvvw", [1, 2, 2]),
        ("aaaaaaaaa", "uuuuuvwxy", [1, 1, 1, 1, 1]),
        # 5 institutions in 3 regions are preferred to 4 institutions in 4 regions.
        ("abcdab", "uvwuxy", [1, 1, 1, 1, 1]),
        # A fifth institution is not worth a third voter in one region.
        ("aabbca", "uvwxuy", [1, 1, 1, 2]),
    ],
)
def test_voters_spread_over_institutions(regions, institutions, expected_counts):
    members = plan_all_steps(assign_institutions(build_states(regions), institutions))[-1]
    assert count_voter_institutions(members) == expected_counts


def test_split_and_donation_supply_missing_institutions():
    states = assign_institutions(build_states("a" * 13), "uvwxy" + "uuuuvwxy")
    assert count_voter_institutions(choose_split_members(states, 5)) == [1] * 5
    members = assign_institutions(build_states("aaaaa"), "uuvwy")
    target = replace(build_record(2, KEY_SPACE), members=tuple(member.member for member in members))
    assert [member.peer.institution for member in choose_donated_members(states, 1, target)] == [
        "x"
    ]


def test_random_groups_reach_a_stable_configuration():
    rng = random.Random(1)
    for _ in range(400):
        ids = range(rng.randrange(3, 12))
        voter_count = rng.randint(3, min(6, len(ids)))
        silences = {index: rng.choice([0, 0, 0, 10, 100]) for index in ids[1:]}
        leaving, lagging = rng.sample(ids[1:], rng.randrange(2)), rng.sample(ids, rng.randrange(3))
        regions = rng.choices("abc", k=len(ids))
        states = build_states(regions, voter_count, silences, leaving, lagging)
        steps = plan_all_steps(states)
        assert all(min(5, voter_count) <= len(get_voter_ids(members)) <= 5 for members in steps[1:])
        voter_ids = get_voter_ids(steps[-1])
        healthy_ids = {index for index in ids if not silences.get(index) and index not in leaving}
        assert len(voter_ids) <= 5
        assert len(voter_ids & healthy_ids) >= min(5, len(healthy_ids.difference(lagging)))


def test_split_gives_both_groups_every_region():
    states = build_states("abcdaaabbbcd")
    founders = choose_split_members(states, 6)
    assert [member.is_voter for member in founders] == [True] * 5 + [False]
    founder_ids = {member.id for member in founders}
    assert len(founder_ids) == 6 and min(founder_ids) >= 5
    assert len(count_regions(founders[:5])) == 4


def test_split_takes_only_healthy_learners_as_voters():
    assert choose_split_members(build_states("a" * 10, lagging=[9]), 5) is None
    founders = choose_split_members(build_states("a" * 11, lagging=[7]), 6)
    assert get_voter_ids(founders) == {5, 6, 8, 9, 10} and len(founders) == 6
    assert choose_split_members(build_states("a" * 10, leaving=[9]), 5) is None
    assert choose_split_members(build_states("a" * 10, silences={9: 10.0}), 5) is None


def test_donation_prefers_a_region_that_the_target_lacks_and_the_donor_keeps():
    members = tuple(state.member for state in build_states("aaabb"))
    target = replace(build_record(2, KEY_SPACE), members=members)
    donated = choose_donated_members(build_states("aabbcadcb"), 1, target)
    assert [member.peer.region for member in donated] == ["c"]
    assert choose_donated_members(build_states("abcde"), 2, target) == ()


def test_successor_is_a_healthy_caught_up_voter():
    states = build_states("aaaaaa", silences={1: 10.0, 4: 1.0}, leaving=[2], lagging=[3])
    assert list_successors(states, LEADER_ID) == [4]
    assert list_successors(states[:4], LEADER_ID) == []
    states = build_states("aaa", silences={2: 1.0})
    states[1] = dataclasses.replace(states[1], avoids_leading=True)
    assert list_successors(states, LEADER_ID) == [2, 1]


def test_first_founder_is_the_voter_whose_host_has_the_fewest_leaders():
    founders = [build_member(1, True), build_member(2, True, "b"), build_member(3, False, "c")]
    assert [member.id for member in order_founders(founders, [EMPTY_RECORD])] == [2, 1, 3]
