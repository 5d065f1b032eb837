"""Script steps that write to a group, and read its members' health."""

import asyncio
import base64
import contextlib
import itertools
import random

MAX_STALL = 10.0  # Virtual seconds.


def get_voters(controller):
    return controller.get_voters(controller.get_group_ids()[0])


def get_key(controller):
    return controller.get_key(controller.get_interval(controller.get_group_ids()[0]))


def get_impairment(node):
    return node.replica.log.impairment or node.replica.log.reported_impairment


@contextlib.asynccontextmanager
async def limit_write_stall(controller, node, key=None, max_stall=MAX_STALL):
    """Write through `node` during the block, and check the longest time without a success."""
    scheduler, key = controller.exchange.scheduler, key or get_key(controller)
    times, is_finished = [scheduler.now], False

    async def write_rows():
        while not is_finished:
            if await controller.client.send_write(controller.client.create_update(key), node=node):
                times.append(scheduler.now)
            await asyncio.sleep(0.3)

    writer = asyncio.create_task(write_rows())
    yield
    is_finished = True
    await writer
    stall = max(later - earlier for earlier, later in itertools.pairwise([*times, scheduler.now]))
    print(f"longest stall: {stall:.1f} s")
    assert stall < max_stall


def _generate_source(number):
    """Return text that compression hardly shortens."""
    return f"{number}/{base64.b85encode(random.Random(number).randbytes(800)).decode()}"


async def register_batch(controller, node, row_count=100, timeout=MAX_STALL):
    """Register about 1 KB a row, in the first range. Return whether all are acknowledged."""
    client = controller.client
    vectors = [client.history.get_vector(get_key(controller))] * row_count
    sources = [_generate_source(client.history.take_tick()) for _ in vectors]
    request = client.create_registration("importer", vectors, sources)
    return await client.send_write(request, timeout, node)
