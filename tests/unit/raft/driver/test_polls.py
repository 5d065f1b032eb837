import asyncio
from unittest import mock

import pytest

from tests.support.raft.cluster import run_in_simulation
from tests.support.simulation.network import Partition
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_methods import POLL_VOTER_WITH_DIGEST


async def record_polled_names(server, awaitable):
    endpoint = server.endpoint
    with mock.patch.object(endpoint, "start_call", wraps=endpoint.start_call) as start_call:
        await awaitable
    return [
        call.args[0].name for call in start_call.mock_calls if POLL_VOTER_WITH_DIGEST in call.args
    ]


@run_in_simulation
async def test_polls_go_to_the_fastest_quorum_until_one_of_its_voters_is_late(cluster):
    await cluster.found_group()
    reader = cluster[2]
    assert len(await record_polled_names(reader, reader.poll_voters())) == 4
    fastest_names = await record_polled_names(reader, reader.poll_voters())
    assert len(fastest_names) == 2
    cluster.fabric.add_partition(Partition(frozenset({"p2"}), frozenset(fastest_names)))
    async with asyncio.timeout(0.2):
        for _ in range(2):
            assert len(await record_polled_names(reader, reader.poll_voters())) == 4
    assert set(await record_polled_names(reader, reader.poll_voters())).isdisjoint(fastest_names)


@run_in_simulation
async def test_concurrent_reads_share_polls(cluster):
    await cluster.found_group()
    reader = cluster[2]

    async def poll_concurrently():
        await asyncio.gather(*(reader.poll_voters() for _ in range(100)))

    assert len(await record_polled_names(reader, poll_concurrently())) <= 2 * 4


@run_in_simulation
async def test_read_does_not_share_a_poll_that_began_before_it(cluster):
    await cluster.found_group()
    reader = cluster[5]
    cluster.fabric.add_partition(Partition(frozenset({"p5"}), frozenset({"p1"})))
    await asyncio.sleep(5)
    # The voters answer the first poll before the write, but their replies arrive after it.
    voter_names = frozenset({"p2", "p3", "p4"})
    await reader.poll_voters()
    inbound = Partition(frozenset({"p5"}), voter_names, blocks_outbound=False)
    cluster.fabric.add_partition(inbound)
    first_read = asyncio.ensure_future(reader.poll_voters())
    await asyncio.sleep(0.1)
    await cluster[1].propose(b"missed")
    second_read = asyncio.ensure_future(reader.poll_voters())
    await asyncio.sleep(0.1)
    cluster.fabric.remove_partition(inbound)
    await first_read
    with pytest.raises(UnavailableError, match="behind its voters"):
        await second_read


@run_in_simulation
async def test_closing_the_log_fails_its_polls(cluster):
    await cluster.found_group()
    reader = cluster[5]
    cluster.fabric.add_partition(Partition(frozenset({"p5"}), frozenset({"p1", "p2", "p3", "p4"})))
    reads = asyncio.gather(reader.poll_voters(), reader.poll_voters(), return_exceptions=True)
    await asyncio.sleep(0.001)
    await reader.process.run(reader.log.close())
    assert [str(error) for error in await reads] == ["the replica was closed"] * 2


@run_in_simulation
async def test_new_id_does_not_answer_a_poll_for_the_old_id_of_its_peer(cluster):
    await cluster.found_group()
    old_image = cluster[3].drive.image
    cluster.fabric.add_partition(partition := Partition(frozenset({"p4", "p5"})))
    await cluster[1].propose(b"missed")
    for member_id in (1, 2, 3):
        cluster[member_id].process.kill()
    cluster[3].drive.restore(old_image)
    await cluster[3].start()
    cluster.fabric.remove_partition(partition)
    await asyncio.sleep(10)
    with pytest.raises(UnavailableError, match="no majority"):
        await cluster[5].poll_voters()


@run_in_simulation
async def test_member_without_links_to_a_majority_refuses_at_once_until_they_return(cluster):
    await cluster.found_group()
    reader = cluster[5]
    cluster.fabric.add_partition(partition := Partition(frozenset({"p5"})))
    for _ in range(2):
        await asyncio.sleep(15)
        start_time = asyncio.get_running_loop().time()
        with pytest.raises(UnavailableError, match="no majority"):
            await reader.poll_voters()
    assert asyncio.get_running_loop().time() - start_time < 0.01
    cluster.fabric.remove_partition(partition)
    await asyncio.sleep(5)
    await reader.poll_voters()
