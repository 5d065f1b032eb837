"""Script steps that set and remove the disk and memory limits of peers."""

import asyncio
import math

from topicring.replica.space import IDLE_CHECK_PERIOD


def set_available_memory(node, byte_count):
    node.peer.runtime.available_memory = byte_count
    for _ in range(64):  # As large writes would, which cause a measurement.
        node.replica.space.record_command(None)


def get_size(node):
    return node.replica.machine.estimate_size()


def remove_limits(exchange):
    for node in exchange.nodes.values():
        node.drive.capacity_bytes = math.inf


async def fill_disks(nodes):
    """Leave a tenth free, which is less than the reserve."""
    for node in nodes:
        node.drive.set_values({**node.drive.image.values, "other": bytes(9 << 20)})
        node.drive.capacity_bytes = 10 << 20
    await asyncio.sleep(IDLE_CHECK_PERIOD + 1)
