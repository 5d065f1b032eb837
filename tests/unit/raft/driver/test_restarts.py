import asyncio

import pytest

from tests.support.raft.cluster import run_in_simulation
from tests.support.simulation.network import Partition
from topicring.model.errors import OutcomeUnknownError
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.raft.core.errors import IdExpiredError
from topicring.raft.driver.watermark import Watermark, is_rolled_back
from topicring.storage.disk import Identity, Snapshot, StoredReplica


@pytest.mark.parametrize(
    ("member_id", "hard_state", "last_entry", "expected"),
    [
        (1, HardState(5, 2), Entry(9, 4), False),
        (1, HardState(6), Entry(8, 6), False),
        (1, HardState(4, 2), Entry(9, 4), True),
        (1, HardState(5), Entry(9, 4), True),
        (1, HardState(5, 2), Entry(8, 4), True),
        (1, HardState(5, 2), Entry(10, 3), True),
        (7, HardState(5, 2), Entry(9, 4), True),
    ],
)
def test_watermark_detects_a_rollback(member_id, hard_state, last_entry, expected):
    snapshot = Snapshot(SnapshotPoint(last_entry.index - 1, 1, Configuration(1, ())), ())
    stored = StoredReplica(Identity(1, 1, member_id), hard_state, snapshot, [last_entry])
    assert is_rolled_back(stored, Watermark(Identity(1, 1, 1), HardState(5, 2), (4, 9))) == expected


@run_in_simulation
async def test_majority_of_intact_disks_resumes_after_all_processes_are_killed(cluster):
    await cluster.found_group()
    await cluster[1].propose(b"second")
    for server in cluster.servers:
        server.process.kill()
    for server in cluster.servers[2:]:
        await server.start()
        assert server.log.identity == server.identity
    await cluster.wait_until_converged()
    assert cluster[5].machine.commands == [b"first", b"second"]


@run_in_simulation
async def test_old_disk_gets_a_new_id_and_a_corrupt_one_is_quarantined(cluster):
    await cluster.found_group()
    old_image = cluster[2].drive.image
    await cluster[1].propose(b"second")
    await asyncio.sleep(0.1)
    cluster[2].drive.restore(old_image)
    cluster[3].drive.corrupt()
    for server in (cluster[2], cluster[3], cluster[2]):
        await server.restart()
    assert (cluster[3].log, cluster[3].drive.image.replica) == (None, None)
    assert not cluster[2].log.is_admitted
    assert cluster[2].log.lost_position == cluster[1].log.last_position


@run_in_simulation
async def test_power_cut_loses_nothing_and_the_new_id_survives_a_restart(cluster):
    await cluster.found_group()
    old_image = cluster[1].drive.image
    await cluster[1].propose(b"second")
    for server in cluster.servers:
        server.host.power_off()
        server.host.power_on()
    cluster[1].drive.restore(old_image)
    for server in cluster.servers:
        await server.start()
        identity = server.log.identity
        await server.restart()
        assert server.log.identity == identity != server.identity
    await cluster.wait_until_converged()
    assert cluster[1].machine.commands == [b"first", b"second"]


@run_in_simulation
async def test_leader_whose_clocks_stopped_continues_under_a_new_id_without_its_last_entry(cluster):
    await cluster.found_group()
    server, last_index = cluster[1], cluster[1].log.last_index
    cluster.fabric.add_partition(partition := Partition(frozenset([server.peer.name])))
    proposal = asyncio.ensure_future(server.propose(b"uncommitted"))
    await asyncio.sleep(0.1)
    await server.host.stop_clock(20.0, stop_wall_clock=True)
    cluster.fabric.remove_partition(partition)
    with pytest.raises(OutcomeUnknownError):
        await proposal
    await cluster.wait_until(lambda: server.failures)
    assert isinstance(server.failures.pop(), IdExpiredError)
    await server.restart()
    assert (server.log.is_admitted, server.log.last_index) == (False, last_index)
