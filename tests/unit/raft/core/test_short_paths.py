"""The short paths of a follower and a leader omit only work that would change nothing."""

import copy

import pytest

from tests.support.raft.fuzzer import Fuzzer
from topicring.raft.core.node import Node


def observe_follower(node, now):
    local, log = node.local, node.local.log
    return (
        (local.leader_id, local.leader_heard_at, local.get_delay_allowance(now), local.trim_index),
        (log.last_position, log.commit_index, node.is_write_due(now)),
    )


@pytest.mark.parametrize("seed", [1, 5, 7])
def test_plain_append_has_the_effects_of_the_general_path(seed, monkeypatch):
    try_append_fast_path = Node.try_append_fast_path
    compared_count = 0

    def compare_paths(node, append, now):
        nonlocal compared_count
        expected = copy.deepcopy(node)
        if not try_append_fast_path(node, append, now):
            return False
        compared_count += 1
        actual = copy.deepcopy(node)
        replies = [actual.follower.build_status(now)] if append.needs_reply else []
        expected.handle_message(node.local.leader_id, append, now)
        assert replies == [message for _, message, _ in expected.advance(now)]
        assert observe_follower(actual, now) == observe_follower(expected, now)
        assert actual.local.lease.expiry == expected.local.lease.expiry
        return True

    monkeypatch.setattr(Node, "try_append_fast_path", compare_paths)
    Fuzzer(seed).run()
    assert compared_count > 50


@pytest.mark.parametrize("seed", [1, 5, 7])
def test_status_without_an_advance_delays_no_commit(seed, monkeypatch):
    handle_message = Node.handle_message
    skipped_count = 0

    def check_skipped_advance(node, sender_id, message, now):
        nonlocal skipped_count
        needs_advance = handle_message(node, sender_id, message, now)
        if not needs_advance and now < node.get_deadline(now):
            skipped_count += 1
            advanced = copy.deepcopy(node)
            advanced.advance(now)
            assert advanced.local.log.commit_index == node.local.log.commit_index
            assert advanced.leader.durable_index == node.leader.durable_index
            assert advanced.get_deadline(now) >= node.get_deadline(now)
        return needs_advance

    monkeypatch.setattr(Node, "handle_message", check_skipped_advance)
    Fuzzer(seed).run()
    assert skipped_count > 50
