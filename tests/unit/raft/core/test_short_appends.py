import pytest
from msgspec.structs import replace

from tests.support.raft.group import TIMING
from tests.support.raft.steps import start_selective_group
from topicring.protocol.raft_messages import Ack, ShortAppend


def intercept_next_write(message_type, member_id):
    """Return a group, the index of its pending write, and that write's intercepted message."""
    group, messages = start_selective_group(), []

    def get_delays(sender_id, receiver_id, message):
        is_match = isinstance(message, message_type) and member_id in (sender_id, receiver_id)
        if is_match and not messages:
            messages.append(message)
            return []
        return [group.delay]

    group.get_delays = get_delays
    for _ in range(10):
        index = group[1].propose(is_routine=True)
        group.run_for(0.005)
        if messages:
            return group, index, messages[0]
    raise AssertionError(f"no {message_type.__name__} was sent in 10 writes")


def test_most_appends_of_a_stream_are_short_and_leases_stay_fresh():
    group, message_types = start_selective_group(), []

    def get_delays(sender_id, receiver_id, message):
        if receiver_id == 6:
            message_types.append(type(message))
        return [group.delay]

    group.get_delays = get_delays
    for _ in range(200):
        group.commit_write(is_routine=True)
        group.run_for(0.1)
        assert not any(server.local.lease.is_urgent(server.now) for server in group.running)
    assert message_types.count(ShortAppend) > 150 and len(message_types) < 210


@pytest.mark.parametrize("message_type", [ShortAppend, Ack])
@pytest.mark.parametrize("member_id", [2, 6], ids=["selected_voter", "learner"])
def test_lost_message_delays_the_commit_until_a_heartbeat(message_type, member_id):
    group, index, _ = intercept_next_write(message_type, member_id)
    leader = group[1].node.leader
    assert group[1].log.commit_index < index
    group.run_until(lambda: leader.durable_index == index, TIMING.low_latency_heartbeat_interval)
    server = group[member_id]
    assert server.log.last_index == index or not server.local.lease.is_held(server.now)
    group.run_until(lambda: server.log.last_index == index, timeout=0.01)


def test_ack_of_another_incarnation_or_an_old_sequence_commits_nothing():
    group, index, ack = intercept_next_write(Ack, 6)
    group[1].deliver_message(6, replace(ack, incarnation=ack.incarnation + 1))
    group[1].deliver_message(6, replace(ack, sequence=ack.sequence - 1))
    assert group[1].log.commit_index < index
    group[1].deliver_message(6, ack)
    assert group[1].log.commit_index == index


def test_short_append_of_another_term_or_sender_is_ignored():
    group, index, append = intercept_next_write(ShortAppend, 6)
    group[6].deliver_message(2, append)
    group[6].deliver_message(1, replace(append, term=append.term + 1))
    assert group[6].log.last_index < index
    for _ in range(2):
        group[6].deliver_message(1, append)
        assert group[6].log.last_index == index
