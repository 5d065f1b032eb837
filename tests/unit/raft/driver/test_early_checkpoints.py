"""A member whose obsolete entries take its reserve frees them at once."""

import asyncio

from tests.support.raft.cluster import run_in_simulation
from topicring.protocol.state_size import StateSize
from topicring.storage.disk import DiskSpace

LOW_SPACE = DiskSpace(free_bytes=2 << 20, total_bytes=16 << 20)


@run_in_simulation
async def test_idle_member_writes_a_checkpoint_as_soon_as_its_space_is_low(cluster):
    await cluster.found_group(3)
    for server in cluster.servers:
        server.machine.estimate_size = lambda: StateSize(5, 5)  # Every entry is obsolete.
    await cluster[1].propose(bytes(1 << 20))
    await cluster.wait_until_converged()

    async def record_space(server):
        server.log.record_space(LOW_SPACE)

    for server in cluster.servers:
        await server.process.run(record_space(server))
    await asyncio.sleep(1)
    assert all(server.drive.image.replica.snapshot.point.index > 1 for server in cluster.servers)
