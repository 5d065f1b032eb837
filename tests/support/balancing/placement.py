"""Builds the member states of a group, and applies placement steps to them."""

import dataclasses
from collections import Counter

from tests.support.builders import build_member
from topicring.balancing.placement import (
    MemberState,
    plan_members,
)
from topicring.model.impairment import Impairment

LEADER_ID = 0


def build_states(regions, voter_count=5, silences=None, leaving=(), lagging=(), names=None):
    """Return one state for each letter of `regions`. The other arguments are by member id."""
    return [
        MemberState(
            build_member(index, index < voter_count, region, region, (names or {}).get(index)),
            (silences or {}).get(index, 0.0),
            impairment=Impairment.CATCHING_UP if index in lagging else None,
            is_leaving=index in leaving,
            needs_snapshot=False,
        )
        for index, region in enumerate(regions)
    ]


def get_voter_ids(members):
    return {member.id for member in members if member.is_voter}


def count_regions(members):
    return Counter(member.peer.region for member in members)


def compute_tolerance(states_by_id, voter_ids):
    """Return how many more voters can fail before a majority is lost."""
    return sum(states_by_id[voter_id].is_healthy for voter_id in voter_ids) - (
        len(voter_ids) // 2 + 1
    )


def plan_all_steps(states, can_shrink=False):
    """Return the current configuration and all later ones, checking the rules of each step."""
    steps = [tuple(state.member for state in states)]
    by_id = {state.member.id: state for state in states}
    while members := plan_members(states, LEADER_ID, can_shrink):
        old_ids, new_ids = get_voter_ids(steps[-1]), get_voter_ids(members)
        assert len(old_ids - new_ids) <= 1 and len(new_ids - old_ids) <= 1
        assert all(by_id[member_id].is_healthy for member_id in new_ids - old_ids)
        assert len({by_id[member_id].member.peer.credential_name for member_id in new_ids}) == len(
            new_ids
        )
        if not can_shrink and len(old_ids) <= 5:
            assert compute_tolerance(by_id, new_ids) >= compute_tolerance(by_id, old_ids)
        assert LEADER_ID in get_voter_ids(members)
        assert members not in steps
        steps.append(members)
        states = [dataclasses.replace(by_id[member.id], member=member) for member in members]
        by_id |= {state.member.id: state for state in states}
    return steps
