import pytest

from tests.support.raft.group import TIMING, Group


def start_stream(gap, write_count=10, delay=0.001):
    """Return a group shortly after the last of `write_count` routine writes."""
    group = Group(5, 1, delay=delay).start()
    group.run_for(10)
    for _ in range(write_count):
        group.run_for(gap)
        group.commit_write(is_routine=True)
    group.run_for(1.5 * delay)
    return group


def count_unnotified(group):
    return sum(server.log.commit_index < group[1].log.commit_index for server in group.running)


def test_next_append_of_a_steady_stream_replaces_the_notification():
    group = start_stream(gap=0.2)
    assert group[6].log.commit_index == group[1].log.commit_index - 1


@pytest.mark.parametrize(
    ("gap", "write_count", "delay"), [(1.0, 10, 0.001), (0.0, 3, 0.001), (0.1, 10, 0.04)]
)
def test_sparse_short_or_distant_stream_is_notified_at_once(gap, write_count, delay):
    assert count_unnotified(start_stream(gap, write_count, delay)) == 0


@pytest.mark.parametrize(
    ("command", "is_routine"),
    [(b"control", False), (bytes(66_000), True)],
    ids=["control", "large"],
)
def test_other_entry_is_notified_at_once(command, is_routine):
    group = start_stream(gap=0.2)
    group.commit_write(command, is_routine)
    group.run_until(lambda: count_unnotified(group) == 0, timeout=0.002)


@pytest.mark.parametrize(
    ("gap", "timeout"), [(0.0, 0.02), (0.45, TIMING.low_latency_heartbeat_interval)]
)
def test_last_entry_is_notified_after_four_gaps_or_one_heartbeat(gap, timeout):
    group = start_stream(gap)
    assert count_unnotified(group) > 0
    group.run_until(lambda: count_unnotified(group) == 0, timeout)


@pytest.mark.parametrize("request_delay", [0.0015, 0.02], ids=["uncommitted", "committed"])
def test_reader_gets_the_notification_in_one_round_trip(request_delay):
    group = start_stream(gap=0.2)
    index = group[1].propose(is_routine=True)
    group.run_for(request_delay)
    group[6].node.follower.request_commit_index(group[6].now)
    group[6].advance()
    group.run_until(lambda: group[6].log.commit_index == index, timeout=0.003)


def test_reader_of_a_committed_entry_wakes_no_other_member():
    group = start_stream(gap=0.2)
    group[6].node.follower.request_commit_index(group[6].now)
    group[6].advance()
    group.run_for(0.01)
    assert count_unnotified(group) == len(group.running) - 2
    assert group[6].log.commit_index == group[1].log.commit_index


def test_aligned_appends_replace_all_heartbeats_and_notifications():
    group = start_stream(gap=0.8)
    heartbeats = group[1].node.leader.heartbeats
    for _ in range(10):
        group.run_for(0.1)
        heard_at = group[6].node.local.leader_heard_at
        group.run_for(heartbeats.align_delay(1.0, group[1].now))
        assert group[6].node.local.leader_heard_at == heard_at
        group.commit_write(is_routine=True)
        group.run_for(0.01)
        assert group[6].node.local.leader_heard_at > heard_at
        assert group[6].log.commit_index == group[1].log.commit_index - 1
