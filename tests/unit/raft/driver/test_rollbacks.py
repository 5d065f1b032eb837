"""The driver's checks for a member, or a leader, that has resumed from a memory snapshot."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.raft.cluster import ListMachine, run_in_simulation
from tests.support.simulation.network import Partition
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_state import Configuration, SnapshotPoint
from topicring.raft.core.digests import build_entry
from topicring.raft.core.errors import IdExpiredError, InvariantError
from topicring.raft.core.log import EntryLog
from topicring.raft.driver.applier import Applier


@run_in_simulation
async def test_follower_that_resumes_during_a_disk_write_does_not_acknowledge_it(cluster):
    await cluster.found_group(3)
    server = cluster[2]
    server.drive.hang_writes()
    proposal = asyncio.ensure_future(cluster[1].propose(b"second"))
    await asyncio.sleep(0.1)
    assert server.log._writer._is_writing
    cluster.fabric.add_partition(Partition(frozenset([server.peer.name])))
    messenger = server.log._messenger
    with mock.patch.object(messenger, "send_messages") as send_messages:
        server.host.wall_clock_error = 20.0  # The end of the write is the next event.
        server.drive.resume_writes()
        await cluster.wait_until(lambda: server.failures)
    assert isinstance(server.failures.pop(), IdExpiredError)
    assert not send_messages.called
    proposal.cancel()


@run_in_simulation
async def test_poll_counts_no_voter_that_has_another_entry_at_the_same_position(cluster):
    await cluster.found_group(3)
    await cluster[1].poll_voters()
    for server in cluster.servers[1:]:
        *position, digest = server.log.handle_poll()
        server.log.handle_poll = mock.Mock(return_value=(*position, digest ^ 1))
    with pytest.raises(UnavailableError):
        await cluster[1].poll_voters()


def test_entry_that_does_not_follow_the_applied_state_is_not_applied():
    point, machine = SnapshotPoint(1, 1, Configuration(1, ()), digest=7), ListMachine()
    log = EntryLog(point, [build_entry(2, 1, b"command", None, point.digest)])
    log.commit_index = 2
    applier = Applier(machine, log, replace(point, digest=8))
    applier.track_new_entries()
    with pytest.raises(InvariantError, match="does not follow"):
        applier.apply_batch()
    assert not machine.commands


@run_in_simulation
async def test_member_without_a_group_clock_counts_no_voter_that_is_far_behind(cluster):
    await cluster.found_group()
    (reader,) = await cluster.add_learners(1)
    await cluster.wait_until_converged()
    cluster.fabric.add_partition(Partition(frozenset({"p6"}), frozenset({"p1", "p2"})))
    reader.drive.watermarks.clear()
    await reader.restart()
    await reader.poll_voters()
    *position, group_time, digest = cluster[3].log.handle_poll()
    cluster[3].log.handle_poll = mock.Mock(return_value=(*position, group_time - 25, digest))
    with pytest.raises(UnavailableError):
        await reader.poll_voters()
