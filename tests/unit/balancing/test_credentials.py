import dataclasses
import itertools
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.support.balancing.placement import LEADER_ID, build_states, plan_all_steps
from topicring.balancing.placement import choose_split_members, plan_members
from topicring.balancing.spread import count_possible_groups, count_voter_slots
from topicring.model.ring import VOTER_COUNT, PeerInfo
from topicring.model.worker_names import build_worker_name
from topicring.protocol.raft_state import Configuration
from topicring.raft.core import rules
from topicring.raft.core.membership import validate_change


def build_peers(worker_counts):
    return [
        PeerInfo(build_worker_name(f"host-{index}", number), "", f"host-{index}", "")
        for index, worker_count in enumerate(worker_counts)
        for number in range(1, worker_count + 1)
    ]


def count_groups_greedily(worker_counts):
    counts, group_count = sorted(worker_counts, reverse=True), 0
    while len(counts) >= VOTER_COUNT and counts[VOTER_COUNT - 1]:
        counts = sorted((c - (i < VOTER_COUNT) for i, c in enumerate(counts)), reverse=True)
        group_count += 1
    return group_count


def test_possible_group_count_equals_that_of_a_greedy_assignment():
    for worker_counts in itertools.combinations_with_replacement((0, 1, 2, 3, 6, 20), 7):
        peers, expected = build_peers(worker_counts), count_groups_greedily(worker_counts)
        assert count_possible_groups(peers) == expected, worker_counts
        assert count_voter_slots(peers, expected) >= expected * VOTER_COUNT
        assert count_voter_slots(peers, expected + 1) < (expected + 1) * VOTER_COUNT


def build_worker_states(names, **options):
    return build_states("a" * len(names), names=dict(enumerate(names)), **options)


def get_voter_names(members):
    return sorted(member.peer.name for member in members if member.is_voter)


def test_small_group_promotes_no_second_worker_of_a_credential():
    states = build_worker_states(["a", "b", "c", "a+2", "b+2", "d", "d+2"], voter_count=3)
    assert get_voter_names(plan_all_steps(states)[-1]) == ["a", "b", "c", "d"]


@pytest.mark.parametrize("fault", [{"silences": {4: 60.0}}, {"leaving": {4}}])
def test_only_a_sibling_or_a_new_credential_replaces_a_voter(fault):
    names = ["a", "b", "c", "d", "e", "a+2", "b+2"]
    assert "e" in get_voter_names(plan_all_steps(build_worker_states(names, **fault))[-1])
    for name in ("e+2", "f"):
        members = plan_all_steps(build_worker_states([*names, name], **fault))[-1]
        assert get_voter_names(members) == ["a", "b", "c", "d", name]


def test_only_group_shrinks_although_it_has_workers_as_learners():
    states = build_worker_states(["a", "b", "c", "d", "e", "a+2", "b+2"], leaving={4})
    assert get_voter_names(plan_all_steps(states, can_shrink=True)[-1]) == ["a", "b", "c", "d"]


def test_random_groups_keep_one_voter_for_each_credential():
    rng = random.Random(1)
    for _ in range(300):
        voter_names = list("abcde"[: rng.randint(3, 5)])
        learner_names = [f"{name}+{number}" for name in "abcdef" for number in (2, 3, 4)]
        names = voter_names + rng.sample(learner_names, rng.randint(0, 12))
        faulty_ids = rng.sample(range(1, len(names)), 2)
        states = build_worker_states(
            names,
            voter_count=len(voter_names),
            silences={faulty_ids[0]: rng.choice((0.0, 60.0))},
            leaving=faulty_ids[1 : rng.randint(1, 2)],
        )
        plan_all_steps(states, can_shrink=rng.random() < 0.5)  # It checks each step.
        if founders := choose_split_members(states, VOTER_COUNT):
            assert len({founder.peer.credential_name for founder in founders}) == VOTER_COUNT


def test_split_first_exchanges_a_voter_if_the_learners_lack_a_credential():
    states = build_worker_states(["a", "b", "c", "e", "f", "a+2", "b+2", "c+2", "d", "d+2"])
    assert choose_split_members(states, VOTER_COUNT) is None
    members = plan_members(states, LEADER_ID, can_shrink=False, is_splitting=True)
    states = [dataclasses.replace(s, member=m) for s, m in zip(states, members, strict=True)]
    assert choose_split_members(states, VOTER_COUNT) is not None


def test_consensus_refuses_a_second_voter_of_a_credential():
    members = [state.member for state in build_worker_states(["a", "b", "c", "a+2"], voter_count=3)]
    promoted = [replace(member, is_voter=True) for member in members]
    with pytest.raises(ValueError, match="one slot"):
        validate_change(Configuration(1, tuple(members)), promoted, LEADER_ID)


def test_worker_and_the_sibling_that_replaces_it_count_as_one_copy():
    states = build_worker_states(["a", "b", "b+2", "c"])
    voters = [
        SimpleNamespace(member=state.member, synced_index=index)
        for state, index in zip(states, (9, 9, 9, 4), strict=True)
    ]
    assert rules.get_copied_index(voters) == 4
