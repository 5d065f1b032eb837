"""Script steps for the tests of memory snapshots."""

import asyncio

SNAPSHOT_AGE = 20.0
STALE_READ = "ViolationError: .*has stale or unwritten value"


def get_member_ids(nodes):
    return [node.replica.identity.member_id for node in nodes]


def get_first_group(controller):
    """Return the voters of the first group, its leader first, and one of its keys."""
    group_id = controller.get_group_ids()[0]
    return controller.get_voters(group_id), controller.get_key(controller.get_interval(group_id))


async def wait_until_ready(controller, nodes):
    await controller.exchange.wait_until(lambda: all(node.is_ready for node in nodes))


async def read_repeatedly(controller, key, nodes, duration):
    """Return whether any of `nodes` has answered. The history checks each answer."""
    end_time, has_answer = controller.exchange.scheduler.now + duration, False
    while controller.exchange.scheduler.now < end_time:
        running = [node for node in nodes if node.peer]
        reads = (controller.read_replica(key, node, node, timeout=0.2) for node in running)
        has_answer |= any(await asyncio.gather(*reads))
        await asyncio.sleep(0.05)
    return has_answer


async def check_range_waits_for_holders(controller, key, restored, holders, lagging):
    nodes = [*restored, *lagging]
    assert not await read_repeatedly(controller, key, nodes, 12.0)
    assert not any(node.is_leader for node in nodes)
    for node in holders:
        node.host.resume()
    await wait_until_ready(controller, [*nodes, *holders])
    assert await controller.client.get_descriptor(key, restored[0])
    for node in restored:
        node.host.synchronize_wall_clock()
