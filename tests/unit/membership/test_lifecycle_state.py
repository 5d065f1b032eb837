"""The transition table. Every simulation checks the peers' real transitions against it."""

import typing

import pytest

from topicring.membership.lifecycle_state import (
    TRANSITIONS,
    Active,
    Gateway,
    Left,
    LifecycleState,
    Unassigned,
    check_transition,
)


def list_reachable_states(start):
    states = [start]
    for state in states:
        states += [successor for successor in TRANSITIONS[state] if successor not in states]
    return set(states)


@pytest.mark.parametrize("state", typing.get_args(LifecycleState))
def test_only_a_gateway_and_a_peer_that_has_left_cannot_reach_every_state(state):
    final_states = {Left: {Left}, Gateway: {Gateway, Left}}
    expected = final_states.get(state, set(typing.get_args(LifecycleState)))
    assert list_reachable_states(state) == expected


def test_second_membership_requires_the_first_to_be_closed():
    check_transition(Active(None), Unassigned())
    with pytest.raises(RuntimeError, match="from Active to Active"):
        check_transition(Active(None), Active(None))
