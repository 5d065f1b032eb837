"""A member that the leader's memory cannot serve gets only what it lacks."""

import asyncio
import contextlib
import itertools
import random
from unittest import mock

from tests.support.raft.cluster import run_in_simulation
from tests.support.simulation.interface import Shaper
from topicring.raft.core import tracker
from topicring.raft.driver.transfer import SnapshotSource
from topicring.runtime.memory_budget import MemoryBudget
from topicring.storage.disk import DiskSpace

MEBIBYTE = 1 << 20
AMPLE_SPACE = DiskSpace(1 << 40, 1 << 40)

_seeds = itertools.count()


async def write_mebibytes(cluster, count, space=AMPLE_SPACE):
    """The owner of a log reports the space; here, the test does."""

    async def record_space(server):
        server.log.record_space(space)

    for _ in range(count):
        leader = await cluster.wait_for_leader()
        await leader.propose(random.Random(next(_seeds)).randbytes(MEBIBYTE))
        for server in cluster.running:
            await server.process.run(record_space(server))
    await asyncio.sleep(3.0)


@contextlib.contextmanager
def record_copies():
    list_files = SnapshotSource.list_files
    with mock.patch.object(
        SnapshotSource, "list_files", autospec=True, side_effect=list_files
    ) as recorder:
        yield recorder.call_args_list


async def count_catch_up_mebibytes(cluster, server):
    byte_count = cluster.fabric.byte_count
    await server.start()
    await cluster.wait_until_converged()
    return (cluster.fabric.byte_count - byte_count) / MEBIBYTE


@run_in_simulation
async def test_returning_member_gets_the_entries_from_the_leaders_disk(cluster):
    await cluster.found_group()
    await write_mebibytes(cluster, 20)
    cluster[2].process.kill()
    await write_mebibytes(cluster, 30)
    assert cluster[1].drive.image.replica.snapshot.point.index > cluster[2].log.last_index + 15
    with record_copies() as copies:
        assert await count_catch_up_mebibytes(cluster, cluster[2]) < 36
    assert not copies
    await write_mebibytes(cluster, 1)
    await cluster[1].process.run(cluster[1].disk.free_files())
    space = await cluster[1].process.run(cluster[1].disk.measure_space())
    assert space.old_log_bytes <= 51 * MEBIBYTE / 8


@run_in_simulation
async def test_pulled_entries_replace_an_uncommitted_suffix(cluster):
    await cluster.found_group()
    await write_mebibytes(cluster, 20)
    old_leader, others = cluster[1], cluster.servers[1:]
    for server in others:
        server.process.kill()
    proposal = old_leader.propose(b"never committed")
    await asyncio.sleep(0.5)
    old_leader.process.kill()
    await asyncio.gather(proposal, *(server.start() for server in others), return_exceptions=True)
    await write_mebibytes(cluster, 14)
    with record_copies() as copies:
        await count_catch_up_mebibytes(cluster, old_leader)
    assert not copies and b"never committed" not in old_leader.machine.commands


@run_in_simulation
async def test_leader_with_little_space_keeps_no_old_log_and_only_new_files_are_copied(cluster):
    await cluster.found_group()
    await write_mebibytes(cluster, 30)
    await cluster[2].process.run(cluster[2].log.request_checkpoint())
    cluster[2].process.kill()
    await write_mebibytes(cluster, 25, DiskSpace(100 * MEBIBYTE, 1 << 40))
    with record_copies() as copies:
        assert await count_catch_up_mebibytes(cluster, cluster[2]) < 26
    assert len(copies) == 1


@run_in_simulation
async def test_log_that_is_larger_than_the_state_is_not_pulled(cluster):
    await cluster.found_group()
    cluster[2].process.kill()
    with mock.patch.object(tracker, "_UNREACHABLE_RETENTION_BYTES", 0):
        await asyncio.sleep(5.0)
        await write_mebibytes(cluster, 3)
    for server in cluster.running:
        del server.machine.commands[2:]
    assert await count_catch_up_mebibytes(cluster, cluster[2]) < 2


@run_in_simulation
async def test_writes_beside_a_copy_do_not_restart_it(cluster):
    await cluster.found_group()
    await write_mebibytes(cluster, 40)
    with (
        mock.patch.object(MemoryBudget, "get_retention_bytes", lambda _: MEBIBYTE),
        record_copies() as copies,
    ):
        [learner] = await cluster.add_learners(1)
        cluster.fabric.update_interface(learner.host, downlink=Shaper(cluster.scheduler, 4e6))
        await write_mebibytes(cluster, 25)
        assert not learner.log.applied_index
        await cluster.wait_until_converged(timeout=30.0)
    assert len(copies) == 1


@run_in_simulation
async def test_interrupted_copy_resumes_within_a_file(cluster):
    await cluster.found_group()
    await write_mebibytes(cluster, 30)
    byte_count = cluster.fabric.byte_count
    with record_copies() as copies:
        [learner] = await cluster.add_learners(1)
        cluster.fabric.update_interface(learner.host, downlink=Shaper(cluster.scheduler, 4e6))
        await asyncio.sleep(5.0)
        cluster.fabric.update_interface(learner.host, max_frame_bytes=1400)
        await asyncio.sleep(7.0)
        cluster.fabric.update_interface(learner.host, max_frame_bytes=float("inf"))
        await cluster.wait_until_converged()
    assert len(copies) > 1 and cluster.fabric.byte_count - byte_count < 34 * MEBIBYTE
