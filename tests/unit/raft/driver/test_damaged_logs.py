"""A member whose write finds a damaged log rewrites its replica at once, and stays a member."""

import asyncio

from tests.support.raft.cluster import run_in_simulation


async def check_rewritten_copies(cluster):
    await cluster.wait_until_converged()
    assert not any(server.drive.image.is_corrupt for server in cluster.servers)
    expected = list(cluster[1].machine.commands)
    for server in cluster.servers:
        await server.restart()
    await cluster.wait_until_converged()
    assert [server.machine.commands for server in cluster.running] == 3 * [expected]


@run_in_simulation
async def test_appends_find_damage_on_all_voters(cluster):
    await cluster.found_group(3)
    for server in cluster.servers:
        server.drive.corrupt("append")
    async with asyncio.timeout(1):
        await cluster[1].propose(b"second")
    await check_rewritten_copies(cluster)


@run_in_simulation
async def test_checkpoints_find_damage_on_all_voters(cluster):
    await cluster.found_group(3)
    for server in cluster.servers:
        server.drive.corrupt("save_snapshot")
    async with asyncio.timeout(10):
        for _ in range(14):
            await cluster[1].propose(bytes(1 << 20))
            await asyncio.sleep(0.1)
    await check_rewritten_copies(cluster)


@run_in_simulation
async def test_votes_find_damage_on_all_voters(cluster):
    await cluster.found_group(3)
    await asyncio.sleep(2)
    cluster[1].process.kill()
    for server in cluster.running:
        server.drive.corrupt("append")
    await cluster.wait_for_leader()
    await cluster[1].start()
    await check_rewritten_copies(cluster)
