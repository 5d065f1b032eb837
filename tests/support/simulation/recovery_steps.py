"""Script steps that lose, roll back or return a group's majority."""

import asyncio
import os

import pytest

from tests.support.simulation.disk_steps import cut_power
from tests.support.simulation.recovery_harness import (
    get_keys,
    sort_leader_last,
)
from topicring.model.errors import UnavailableError
from topicring.recovery import procedure

# If set, the number of seeds for a long run, which also covers every handoff case.
SEED_COUNT = int(os.environ.get("TOPICRING_RECOVERY_SEEDS", "0"))


async def roll_back_majority(harness, write_count=1, has_election=False):
    """Return the 3 rolled-back voters, the 2 paused ones, and the keys that those store.

    With `has_election`, the lost writes are of the term that the rolled-back voters then start.
    """
    # The restarted voters need the second group for their `FenceCheck`.
    voters, _ = map(sort_leader_last, await harness.start_groups(2))
    paused, resumed = voters[:2], voters[2:]
    snapshots = {node: (node.drive.image, dict(node.drive.watermarks)) for node in resumed}
    if has_election:
        await restart_nodes(resumed)
        await harness.wait_until(lambda: any(node.is_leader for node in voters))
    for _ in range(write_count):
        await harness.register_rows(10)
    await asyncio.sleep(2)
    keys = get_keys(paused[0])
    harness.exchange.monitor.observe_replica = lambda _: None  # It requires a single history.
    for node in paused:
        node.host.pause(stop_clock=False)
    for node in resumed:
        node.kill()
    await asyncio.sleep(1)
    for node, (image, watermarks) in snapshots.items():
        node.drive.image = image
        node.drive.watermarks.update(watermarks)
        node.start()
    await harness.wait_until(lambda: any(node.is_leader for node in resumed))
    await asyncio.sleep(2)
    assert set(get_keys(resumed[0])) < set(keys)
    return resumed, paused, keys


async def register_later_rows(harness, node, write_count):
    """Return the keys of `node` afterwards."""
    for _ in range(write_count):
        assert await harness.client.send_write(harness.create_registration(10), node=node)
    await asyncio.sleep(2)
    return get_keys(node)


async def restart_nodes(nodes):
    for node in nodes:
        node.kill()
    await asyncio.sleep(1)
    for node in nodes:
        node.start()


def damage_disks(nodes, images=None, keeps_watermarks=False):
    for node in nodes:
        node.kill()
        node.drive.restore(images[node]) if images else node.drive.wipe()
    if not keeps_watermarks:
        cut_power(nodes)


def resume_nodes(nodes):
    for node in nodes:
        node.host.resume()


async def return_majority_during_recovery(harness, delay):
    """Return the group's nodes, and the one whose recovery has failed."""
    [nodes] = await harness.start_groups(1)
    stale, *majority = sort_leader_last(nodes)
    stale.kill()
    await harness.register_rows(20)
    harness.destroy_nodes(majority)
    stale.start()
    recovery = asyncio.ensure_future(harness.recover_ranges(stale))
    await harness.wait_until(lambda: stale.peer and stale.peer.membership.fences.fences)
    await asyncio.sleep(delay)
    harness.restore_nodes(majority)
    with pytest.raises(UnavailableError, match="has changed since the survey"):
        await recovery
    return nodes, stale


async def lose_other_group(harness):
    """Return a stopped peer with all keys, and the lost group to which its own gave some."""
    stale, groups = await split_without_one_member(harness, 2)
    [lost] = (x for x in groups if x[0].stored_identity.group_id != stale.stored_identity.group_id)
    harness.destroy_nodes(lost)
    return stale, lost


async def split_without_one_member(harness, group_count):
    """Return a stopped peer with a copy of all keys, and the groups that own them now."""
    [nodes] = await harness.start_groups(1)
    stale = sort_leader_last(nodes)[0]
    stale.decommission()
    harness.add_nodes(1)
    harness.is_balancing = True
    for _ in range(group_count - 1):
        await harness.add_group()
    harness.is_balancing = False
    await harness.wait_until_stable()
    return stale, harness.get_groups()


@pytest.fixture(autouse=True, params=[(1_100_000, 1_900_000), (1_900_000, 1_100_000)])
def order_generations(request, monkeypatch):
    increments, draw = iter(request.param), procedure._draw_generation_increment
    monkeypatch.setattr(
        procedure, "_draw_generation_increment", lambda rng: next(increments, 0) or draw(rng)
    )
