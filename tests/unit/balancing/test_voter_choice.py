"""Who is kept from voting: peers with --no-vote, slow ones, and those alone in a region."""

import dataclasses

import pytest
from msgspec.structs import replace

from tests.support.balancing.placement import (
    LEADER_ID,
    build_states,
    count_regions,
    get_voter_ids,
    plan_all_steps,
)
from topicring.balancing.placement import UNREACHABLE_AFTER, choose_split_members, list_successors


def set_peer_fields(states, member_ids, **fields):
    return [
        dataclasses.replace(s, member=replace(s.member, peer=replace(s.member.peer, **fields)))
        if s.member.id in member_ids
        else s
        for s in states
    ]


def build_separate_states(regions):
    """Each member has a host and an institution of its own."""
    states = build_states(regions)
    for index in range(len(states)):
        states = set_peer_fields(states, [index], host=str(index), institution=str(index))
    return states


@pytest.mark.parametrize("regions", ["aaaaaz", "aabbccz", "aabcdbcdz"])
def test_region_of_its_own_gives_no_vote(regions):
    members = plan_all_steps(build_separate_states(regions))[-1]
    assert "z" not in count_regions(member for member in members if member.is_voter)


@pytest.mark.parametrize("regions", ["cadabdbc", "cadabdb"])
def test_departure_of_a_learner_does_not_change_spread_voters(regions):
    """Without the last learner, the leader is alone in its region."""
    assert len(plan_all_steps(build_separate_states(regions))) == 1


@pytest.mark.parametrize("flag", [None, "avoids_leading", "is_lagging"])
def test_lone_member_votes_if_it_completes_the_spread_and_is_not_slow(flag):
    states = build_separate_states("aaabbz")
    states[-1] = dataclasses.replace(states[-1], **({flag: True} if flag else {}))
    assert (5 in get_voter_ids(plan_all_steps(states)[-1])) == (flag is None)


def test_member_that_avoids_voting_votes_only_without_an_alternative():
    states = set_peer_fields(build_separate_states("aaaaabb"), [1, 5], avoids_voting=True)
    assert get_voter_ids(plan_all_steps(states)[-1]) == {0, 2, 3, 4, 6}
    assert list_successors(states, LEADER_ID)[-1] == 1
    states[2] = dataclasses.replace(states[2], silence=UNREACHABLE_AFTER)
    assert get_voter_ids(plan_all_steps(states[:6])[-1]) == {0, 1, 3, 4, 5}


def test_split_needs_5_willing_voters():
    states = set_peer_fields(build_states("a" * 12), [5, 6], avoids_voting=True)
    voter_ids = get_voter_ids(choose_split_members(states, 6))
    assert len(voter_ids) == 5 and voter_ids.isdisjoint([5, 6])
    assert choose_split_members(set_peer_fields(states, [7], avoids_voting=True), 6) is None
