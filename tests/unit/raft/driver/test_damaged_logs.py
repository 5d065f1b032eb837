"""A member that finds its log damaged rewrites its replica at once, and stays a member."""

import asyncio
import errno

from tests.support.raft.cluster import run_in_simulation
from tests.support.simulation.file_system import build_error


async def check_rewritten_copies(cluster):
    await cluster.wait_until_converged()
    assert not any(server.drive.image.is_corrupt for server in cluster.servers)
    expected = list(cluster[1].machine.commands)
    for server in cluster.servers:
        await server.restart()
    await cluster.wait_until_converged()
    assert [server.machine.commands for server in cluster.running] == 3 * [expected]


def damage_log(server):
    """Fail the next write for lack of space, which makes the member check its log."""
    file_system = server.drive.file_system

    def fail_write(name, path):
        if name == "write":
            file_system.on_call = None
            raise build_error(errno.ENOSPC)

    server.drive.corrupt()
    file_system.on_call = fail_write


@run_in_simulation
async def test_appends_find_damage_on_all_voters(cluster):
    await cluster.found_group(3)
    for server in cluster.servers:
        damage_log(server)
    async with asyncio.timeout(1):
        await cluster[1].propose(b"second")
    await check_rewritten_copies(cluster)


@run_in_simulation
async def test_checkpoints_replace_damaged_logs_on_all_voters(cluster):
    await cluster.found_group(3)
    for server in cluster.servers:
        server.drive.corrupt()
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
        damage_log(server)
    await cluster.wait_for_leader()
    await cluster[1].start()
    await check_rewritten_copies(cluster)
