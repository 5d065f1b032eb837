"""Script steps that fork a group's log."""

import asyncio

from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.recovery_steps import damage_disks


async def grow_from_cold_backup(harness):
    """Return the founders, their backup and the later voters, which have further rows.

    The founders run with `--trust-disk`, so a restore of that backup makes their statement false.
    """
    [founders] = await harness.start_groups(1, founder_count=3)
    for node in founders:
        node.trusts_disk = True
    cut_power(founders)
    images = {node: node.drive.image for node in founders}
    start_nodes(founders)
    await harness.exchange.wait_until_converged()
    others = harness.add_nodes(2)
    await harness.wait_until_stable()
    await harness.register_rows(10)
    await asyncio.sleep(2)
    return founders, images, others


async def form_second_group(harness, founders, images, others):
    harness.exchange.monitor.observe_replica = lambda _: None  # It requires a single history.
    for node in others:
        node.host.pause(stop_clock=False)
    damage_disks(founders, images)
    start_nodes(founders)
    await harness.wait_until(lambda: all(node.is_ready for node in founders))
    assert await harness.client.send_write(harness.create_registration(1), node=founders[0])
    await asyncio.sleep(2)


async def create_rival_forks(harness):
    """Return the members of the second group, and the paused members of the first."""
    founders, images, others = await grow_from_cold_backup(harness)
    await form_second_group(harness, founders, images, others)
    cut_power(founders)  # With new ids, they cannot tell which history they served first.
    start_nodes(founders)
    await harness.wait_until(lambda: all(node.is_ready for node in founders))
    return founders, others
