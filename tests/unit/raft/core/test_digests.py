"""Logs are matched by their digests, so a rollback is found without any clock."""

import pytest
from msgspec.structs import replace

from tests.support.raft.group import Group
from topicring.protocol.raft_messages import Ack, Append, Status, VoteRequest
from topicring.protocol.raft_state import Configuration, Entry, SnapshotPoint
from topicring.raft.core.digests import build_entry
from topicring.raft.core.errors import InvariantError, StateRollbackError
from topicring.raft.core.log import EntryLog

BASE = SnapshotPoint(1, 1, Configuration(1, ()))


def build_log(*commands):
    log = EntryLog(BASE, ())
    for command in commands:
        log.append([build_entry(log.last_index + 1, 2, command, None, log.last_digest)])
    return log


def list_commands(server):
    return [entry.command for entry in server.images[-1].entries if entry.command]


def start_group(voter_count):
    """No lease delays its commits."""
    group = Group(voter_count, get_institution=lambda _: "one", is_multi_host=True).start()
    group.run_for(10)
    return group


def restart_from_checkpoint(server):
    """The new process has no entry in memory, and no memory of its leader's rounds."""
    point = server.log.get_point(server.log.commit_index)
    server.images.append(server.images[-1]._replace(base=point, entries=()))
    server.start()


def test_digest_covers_every_earlier_entry_and_survives_a_snapshot():
    log, other_log = build_log(b"a", b"c"), build_log(b"b", b"c")
    assert log.last_digest == build_log(b"a", b"c").last_digest
    restored_log = EntryLog(log.get_point(3), ())
    assert restored_log.has_other_digest(3, 2, other_log.last_digest)
    assert not restored_log.has_other_digest(3, 2, log.last_digest)


@pytest.mark.parametrize("change", [{"index": 4}, {"term": 1}, {"previous_digest": 5}], ids=str)
def test_log_refuses_an_entry_that_does_not_follow_its_last_one(change):
    log, entry = build_log(b"a"), build_log(b"a", b"b").get_entry(3)
    with pytest.raises(InvariantError, match="does not follow"):
        log.append([replace(entry, **change)])
    log.append([entry])


def test_chain_starts_again_after_an_entry_that_the_previous_release_has_passed_on():
    log, leader_log = build_log(), build_log(b"a", b"b")
    log.append([Entry(2, 2, b"a"), leader_log.get_entry(3)])
    assert not log.has_other_digest(2, 2, leader_log.get_digest(2))
    assert log.last_digest == leader_log.last_digest


def test_log_ends_at_its_real_last_entry_once_the_unwitnessed_ones_are_dropped():
    log = build_log(b"a")
    position, digest, log.witnessed_index = log.last_position, log.last_digest, log.last_index
    log.append([build_entry(3, 3, b"", None, digest)])
    log.drop_unwitnessed_entries()
    assert (log.last_position, log.last_digest) == (position, digest)


@pytest.mark.parametrize("voter_count", [3, 4, 5])
@pytest.mark.parametrize("age", [0, 25])
@pytest.mark.parametrize("entry_count", [0, 1, 3], ids=["shorter", "equal", "longer"])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_restored_leader_gives_way_to_restarted_followers(
    voter_count, age, entry_count, has_checkpoint
):
    group = start_group(voter_count)
    group.has_memory_snapshots = True
    resume_leader = group[1].take_memory_snapshot()
    group.commit_write(b"acknowledged")
    group.run_for(1 + age)
    position, followers = group[2].log.last_position, group.running[1:]
    for server in followers:
        restart_from_checkpoint(server) if has_checkpoint else server.start()
        server.crash()
    resume_leader()
    for _ in range(entry_count):
        group[1].propose(b"other")
    group[2].start()
    group.run_for(12)
    assert not group[1].has_copy and group[1].tombstone.min_position == position
    for server in followers[1:]:
        server.start()
    group.run_until_repaired()
    group.commit_write(b"later")
    assert all(server.member_id == server.id for server in followers)
    assert all(b"other" not in list_commands(server) for server in group.running)


def resume_unheard_leader(group):
    """The leader forgets a write and appends another. Return the replies that it misses."""
    resume_leader = group[1].take_memory_snapshot()
    group.commit_write(b"acknowledged", is_routine=True)
    group.run_for(1)
    replies = group.intercept_messages(lambda _, receiver_id, __: receiver_id == 1)
    resume_leader()
    for _ in range(1000):  # Its rounds overtake the forgotten ones.
        group[1].advance()
    return replies


@pytest.mark.parametrize("is_routine", [False, True])
def test_follower_takes_nothing_from_a_leader_that_has_reused_a_position(is_routine):
    group = start_group(5)
    replies = resume_unheard_leader(group)
    digests = [server.log.last_digest for server in group.running[1:]]
    for _ in range(3):
        group[1].propose(b"other", is_routine)
        group.run_for(0.5)
    assert [server.log.last_digest for server in group.running[1:]] == digests
    with pytest.raises(StateRollbackError):
        group.deliver_messages(reply for reply in replies if type(reply[2]) is Status)


def test_leader_counts_no_ack_of_an_entry_that_it_has_forgotten():
    group = start_group(5)
    resume_leader = group[1].take_memory_snapshot()
    acks = group.intercept_messages(lambda *delivery: type(delivery[2]) is Ack)
    group[1].propose(b"forgotten", is_routine=True)
    group.run_for(0.005)
    resume_leader()
    group[1].propose(b"other", is_routine=True)
    with pytest.raises(StateRollbackError):
        group.deliver_messages(acks)


def elect_leader_without_write():
    """Voter 3 forgets a write, and forms a majority with 4 and 5, while the holder 2 is cut off."""
    group = start_group(5)
    group[4].close()
    group[5].close()
    group.run_for(1)
    resume_member = group[3].take_memory_snapshot()
    group.commit_write(b"acknowledged")
    group.run_for(1)
    group[1].crash()
    group.isolate_members(2)
    group.checker.is_enabled, group.has_memory_snapshots = False, True
    resume_member()
    group[4].start()
    group[5].start()
    group.run_until(lambda: group.leader)
    return group


@pytest.mark.parametrize("has_later_write", [False, True])
def test_holder_of_a_forgotten_write_stops_the_later_term_and_keeps_its_log(has_later_write):
    group = elect_leader_without_write()
    leader, position = group.leader, group[2].log.last_position
    if has_later_write:
        group.commit_write(b"later")
    group.heal_partitions()
    group.run_for(60)
    assert group.leader is None
    assert group[2].has_copy and list_commands(group[2]) == [b"acknowledged"]
    # A position of the leader's term would refuse the only log with the write.
    assert not leader.has_copy and leader.tombstone.min_position == position


def test_rolled_back_leader_of_a_later_term_votes_for_the_log_that_ended_it():
    group = start_group(5)
    group.checker.is_enabled, group.has_memory_snapshots = False, True
    restored = [group[3], group[4], group[5]]
    resume_functions = [server.take_memory_snapshot() for server in restored]
    for _ in range(5):
        group.commit_write(b"acknowledged")
    group.run_for(1)
    group[1].crash()
    for resume_member in resume_functions:
        resume_member()
    group.intercept_messages(
        lambda sender_id, receiver_id, message: (
            (type(message) is Append and receiver_id > 2)
            or (type(message) is VoteRequest and sender_id == 2)
        )
    )
    group.run_until(lambda: sum(server.has_copy for server in restored) == 2)
    group[1].start()
    group.intercept_messages(lambda *_: False)
    for server in restored:
        if server.has_copy:
            server.expire_id()  # Now an election needs the vote of every peer.
    group.run_until(lambda: group.leader, 60)
    assert list_commands(group.leader) == [b"acknowledged"] * 5


def test_uncommitted_entry_of_a_restored_leader_is_quarantined_and_not_truncated():
    group = start_group(5)
    group.checker.is_enabled, group.has_memory_snapshots = False, True
    resume_leader = group[1].take_memory_snapshot()
    group.isolate_members(5)
    group.commit_write(b"acknowledged")
    group.heal_partitions()
    group.isolate_members(1, 5)
    resume_leader()
    group[1].propose(b"other")
    group.run_until(lambda: list_commands(group[5]) == [b"other"])
    group[1].crash()
    group.isolate_members(5)
    group.run_until(lambda: group.leader)
    group.heal_partitions()
    group.run_until(lambda: not group[5].has_copy)
    assert list_commands(group[5]) == [b"other"]
    assert list_commands(group.leader) == [b"acknowledged"]


def test_pulled_entries_do_not_continue_a_log_with_another_digest():
    group = start_group(3)
    log, follower = group[2].log, group[2].node.follower
    entry = build_entry(log.last_index + 1, log.last_term, b"", None, log.last_digest ^ 1)
    with pytest.raises(StateRollbackError):
        follower.append_committed_entries(log.last_index, log.last_term, (entry,))
