"""A member that has discarded its log keeps that log's position, also on its disk."""

import asyncio
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.raft.cluster import run_in_simulation
from tests.support.simulation.network import Partition
from topicring.membership.elector import DisklessVoter
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_state import (
    Configuration,
    DiskTrust,
    HardState,
    SnapshotPoint,
    Tombstone,
)
from topicring.raft.core.discard import build_empty_copy
from topicring.raft.driver.snapshots import SnapshotManager
from topicring.raft.driver.startup import clear_replica, continue_watermark, load_replica
from topicring.raft.driver.watermark import Watermark
from topicring.storage.disk import Identity, Snapshot, StoredReplica

IDENTITY = Identity(1, 1, 1)
EMPTY_POINT = SnapshotPoint(0, 0, Configuration(1, ()))
EMPTY_WATERMARK = Watermark(IDENTITY, HardState(5, discarded_position=(4, 9)), (0, 0))


async def restart_after(server, change_disk):
    async def open_replica(disk):
        await change_disk(disk)
        return await load_replica(disk, random.Random(0))

    server.process.kill()
    await server.start(open_replica)


async def commit_on_three_voters(cluster):
    """Return the position of an entry that p3 has, and that p4 and p5 cannot get elsewhere."""
    await cluster.found_group()
    cluster.fabric.add_partition(Partition(frozenset({"p4", "p5"}), frozenset({"p1", "p2"})))
    await cluster[1].propose(b"second")
    for server in cluster.servers[:3]:
        server.process.kill()
    return cluster[3].log.last_position


@run_in_simulation
async def test_emptied_voter_confirms_no_older_log(cluster):
    position = await commit_on_three_voters(cluster)
    await restart_after(cluster[3], lambda disk: clear_replica(disk, position))
    assert cluster[3].log.last_index == 0
    with pytest.raises(UnavailableError, match="behind its voters"):
        await cluster[4].poll_voters()
    assert cluster[3].log.build_report().last_position == position


@run_in_simulation
async def test_voter_with_an_older_snapshot_neither_serves_nor_leads(cluster):
    position = await commit_on_three_voters(cluster)

    async def store_older_copy(disk):
        stored = await disk.load()
        hard_state = replace(stored.hard_state, acknowledged_index=0, discarded_position=position)
        snapshot = Snapshot(stored.snapshot.point, [b"first"])
        await disk.create(stored.identity, hard_state, snapshot, stored.entries[:-1])

    await restart_after(cluster[3], store_older_copy)
    assert cluster[3].log.last_position == cluster[4].log.last_position < position
    with pytest.raises(UnavailableError, match="behind its voters"):
        await cluster[3].poll_voters()
    await asyncio.sleep(30)
    assert not any(server.log.is_leader for server in cluster.running)


@run_in_simulation
async def test_log_that_has_grown_is_not_cleared(cluster):
    term, index = position = await commit_on_three_voters(cluster)
    await restart_after(cluster[3], lambda disk: clear_replica(disk, (term, index - 1)))
    assert cluster[3].log.last_position == position


@run_in_simulation
async def test_emptied_voter_keeps_its_position_and_its_trust_in_a_later_term(cluster):
    await cluster.found_group()
    await asyncio.sleep(1)
    server, term, position = cluster[3], cluster[3].log.term, cluster[3].log.last_position
    cluster[1].process.kill()
    with mock.patch.object(SnapshotManager, "_needs_download", return_value=False):
        await restart_after(server, lambda disk: clear_replica(disk, position))
        await cluster.wait_until(lambda: server.log.term > term and server.log.leader)
        await asyncio.sleep(1)
        await server.restart()
        assert (server.log.identity, server.log.term > term) == (server.identity, True)
        assert (server.log.last_index, server.log.discarded_position) == (0, position)
        assert server.log.get_disk_trust() is not DiskTrust.DISPROVED


def test_empty_copy_keeps_the_vote_and_the_highest_discarded_position():
    hard_state = HardState(5, 2, acknowledged_index=7, discarded_position=(4, 9))
    base = SnapshotPoint(6, 4, EMPTY_POINT.configuration)
    expected = HardState(5, 2, discarded_position=(4, 9)), EMPTY_POINT
    assert build_empty_copy(hard_state, base, (4, 7)) == expected


def test_directory_from_before_a_discarded_entry_is_rolled_back():
    snapshot = Snapshot(SnapshotPoint(8, 4, EMPTY_POINT.configuration), ())
    stored = StoredReplica(IDENTITY, HardState(5), snapshot, [])
    mark = continue_watermark(stored, EMPTY_WATERMARK, random.Random(0), is_upgrade=False)
    assert mark.identity != IDENTITY
    assert mark.lost_position == (4, 9)


def test_watermark_of_a_lost_empty_copy_has_the_discarded_position():
    tombstones = mock.Mock(**{"get_tombstone.return_value": Tombstone()})
    voter = DisklessVoter(mock.Mock(), tombstones, mock.Mock(), mock.Mock())
    with mock.patch("topicring.membership.elector.decode_watermark", return_value=EMPTY_WATERMARK):
        assert voter.read_watermarks()[1].lost_position == (4, 9)


@run_in_simulation
async def test_checkpoint_stores_the_acknowledged_index(cluster):
    await cluster.found_group()
    leader = cluster[1]
    await leader.propose(b"second")
    await asyncio.sleep(0.1)
    await leader.process.run(leader.log.request_checkpoint())
    assert leader.drive.image.replica.hard_state.acknowledged_index == leader.log.last_index
