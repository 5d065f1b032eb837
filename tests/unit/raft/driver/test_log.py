import asyncio
import math
from unittest import mock

import pytest

from tests.support.raft.cluster import run_in_simulation
from tests.support.simulation.network import Partition
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.raft.core.errors import NotLeaderError
from topicring.storage.errors import DiskFailedError


@run_in_simulation
async def test_concurrent_proposals_share_writes_and_get_their_own_results(cluster):
    await cluster.found_group()
    append = cluster[2].disk.append = mock.Mock(wraps=cluster[2].disk.append)
    results = await asyncio.gather(*(cluster[1].propose(b"%d" % number) for number in range(1000)))
    assert results == list(range(2, 1002))
    await cluster.wait_until_converged()
    assert append.call_count <= 2


@run_in_simulation
async def test_follower_refuses_proposals_and_names_the_leader(cluster):
    await cluster.found_group()
    with pytest.raises(NotLeaderError):
        await cluster[2].propose(b"refused")
    assert cluster[2].log.leader.peer == cluster[1].peer


@run_in_simulation
async def test_proposal_of_a_deposed_leader_has_an_unknown_outcome(cluster):
    await cluster.found_group()
    cluster.fabric.add_partition(partition := Partition(frozenset({"p1"})))
    with pytest.raises(OutcomeUnknownError):
        await cluster[1].propose(b"truncated")
    with pytest.raises(UnavailableError):
        await cluster[1].confirm_read()
    await (await cluster.wait_for_leader()).propose(b"kept")
    cluster.fabric.remove_partition(partition)
    await cluster.wait_until_converged()
    assert cluster[1].machine.commands == [b"first", b"kept"]


@run_in_simulation
async def test_transfer_and_close_do_not_stall_writes(cluster):
    await cluster.found_group()
    async with asyncio.timeout(0.2):
        await cluster[1].process.run(cluster[1].log.transfer_leadership(2))
        await cluster[1].process.run(cluster[1].log.close())
        assert await cluster.wait_for_leader() is cluster[2]
        await cluster[2].propose(b"second")
    assert not cluster[1].log.has_lease()


@run_in_simulation
async def test_confirmed_read_sees_the_last_acknowledged_write(cluster):
    await cluster.found_group()
    cluster.fabric.add_partition(partition := Partition(frozenset({"p5"})))
    await cluster[1].propose(bytes(1 << 20))  # Heartbeats overtake an entry of this size.
    acknowledged_index = cluster[1].log.last_index
    with pytest.raises(UnavailableError):
        await cluster[5].confirm_read()
    cluster.fabric.remove_partition(partition)
    await cluster.wait_until(lambda: cluster[5].log.leader)
    assert cluster[5].log.last_index < acknowledged_index
    assert acknowledged_index <= await cluster[5].confirm_read() <= cluster[5].log.last_index
    async with asyncio.timeout(0.05):
        await asyncio.gather(*(server.confirm_read() for server in cluster.servers * 10))
    assert cluster[5].log.last_index == cluster[1].log.last_index


@run_in_simulation
async def test_lease_on_a_stopped_clock_has_a_passed_deadline(cluster):
    await cluster.found_group()
    holder, witness = cluster[5], cluster[4]
    assert witness.log.read_clock().wall_time < holder.log.get_lease_deadline() < math.inf
    cluster.fabric.add_partition(Partition(frozenset({"p5"}), frozenset({"p1"})))
    holder.host.pause(stop_clock=True)
    await cluster[1].propose(b"missed")
    holder.host.resume()
    assert -math.inf < holder.log.get_lease_deadline() < witness.log.read_clock().wall_time


@run_in_simulation
async def test_lease_has_no_deadline_until_a_member_on_another_host_joins(cluster):
    await cluster.found_group(is_single_host=True)
    assert cluster[5].log.get_lease_deadline() == math.inf
    await cluster.add_learners(1)
    await cluster.wait_until_converged()
    await asyncio.sleep(5)
    assert all(s.log.is_current() and not s.log.has_lease() for s in cluster.servers)


@run_in_simulation
async def test_disk_failure_stops_the_member_and_releases_its_lease(cluster):
    await cluster.found_group()
    cluster[3].drive.is_failing = True
    await cluster[1].propose(b"second")
    await cluster.wait_until(lambda: cluster[3].failures)
    async with asyncio.timeout(0.1):
        await cluster[1].propose(b"third")
    assert isinstance(cluster[3].failures.pop(), DiskFailedError)
    assert not cluster[3].log.has_lease()
    assert cluster[1].log.get_member_health(3).impairment


@run_in_simulation
async def test_failure_of_the_state_machine_stops_the_member(cluster):
    await cluster.found_group()
    cluster[1].machine.apply_entry = lambda _: 1 / 0
    with pytest.raises(OutcomeUnknownError):
        await cluster[1].propose(b"second")
    assert isinstance(cluster[1].failures.pop(), ZeroDivisionError)
    assert not (cluster[1].log.is_leader or cluster[1].log.has_lease())


@run_in_simulation
async def test_leader_learns_a_new_address_and_the_read_rate(cluster):
    await cluster.found_group()
    cluster[3].port += 1
    await cluster[3].restart()
    cluster[3].log.set_read_load(42.0, 0.5)
    await cluster.wait_until_converged(timeout=1.0)
    health = cluster[1].log.get_member_health(3)
    assert (health.peer, health.read_rate, health.impairment) == (cluster[3].peer, 42.0, None)
    assert health.read_busy_share == 0.5


@run_in_simulation
async def test_transfer_ends_when_the_successor_exits(cluster):
    await cluster.found_group()
    cluster[2].process.kill()
    async with asyncio.timeout(0.5):
        await cluster[1].process.run(cluster[1].log.transfer_leadership(2))
    assert cluster[1].log.is_leader


async def write_routine_stream(cluster):
    await cluster.found_group()
    await asyncio.sleep(5.0)
    for _ in range(10):
        await asyncio.sleep(0.2)
        await cluster[1].propose(b"routine", is_routine=True)


@run_in_simulation
async def test_follower_applies_a_routine_write_once_a_reader_asks(cluster):
    async def request_commit_index():
        cluster[2].log.request_commit_index()

    await write_routine_stream(cluster)
    await asyncio.sleep(0.05)
    assert cluster[2].log.applied_index < cluster[1].log.applied_index
    await cluster[2].process.run(request_commit_index())
    last_index = cluster[1].log.last_index
    await cluster.wait_until(lambda: cluster[2].log.applied_index == last_index, 0.01)


@run_in_simulation
async def test_close_writes_deferred_entries_but_no_watermark(cluster):
    await write_routine_stream(cluster)
    last_index = cluster[1].log.last_index
    server = min(cluster.servers, key=lambda server: len(server.drive.image.replica.entries))
    assert server.drive.image.replica.entries[-1].index < last_index
    watermark = server.disk.read_watermark()
    await server.process.run(server.log.close())
    await server.process.run(server.disk.close())
    assert server.drive.image.replica.entries[-1].index == last_index
    assert server.disk.read_watermark() == watermark


async def poll_without_leader(cluster, failed_ids):
    for member_id in failed_ids:
        cluster[member_id].process.kill()
    await cluster[2].poll_voters()


@run_in_simulation
async def test_poll_confirms_a_read_with_three_of_five_voters(cluster):
    await cluster.found_group()
    await poll_without_leader(cluster, failed_ids=(1, 5))
    with pytest.raises(UnavailableError):
        await poll_without_leader(cluster, failed_ids=(4,))


@run_in_simulation
async def test_poll_does_not_count_a_recovering_voter(cluster):
    await cluster.found_group()
    cluster[1].process.kill()
    cluster[3].host.power_off()
    cluster[3].host.power_on()
    await cluster[3].start()
    assert cluster[2].log.has_lease()
    with pytest.raises(UnavailableError):
        await poll_without_leader(cluster, failed_ids=(5,))


@run_in_simulation
async def test_follower_defers_few_entries_and_applies_them_for_a_reader(cluster):
    await cluster.found_group(is_single_host=True)
    await asyncio.sleep(10)
    leader = await cluster.wait_for_leader()
    follower = next(server for server in cluster.running if server is not leader)

    async def count_unapplied_after_write():
        await leader.propose(b"routine", is_routine=True)
        await asyncio.sleep(0.01)
        return leader.log.applied_index - follower.log.applied_index

    async def apply_deferred_entries():
        return follower.log.apply_deferred_entries()

    assert max([await count_unapplied_after_write() for _ in range(100)]) == 8
    for _ in range(100):
        if await count_unapplied_after_write() > 2:
            break
    assert await follower.process.run(apply_deferred_entries())
    assert follower.log.applied_index == leader.log.applied_index - 1
    await cluster.wait_until_converged(timeout=1.0)
