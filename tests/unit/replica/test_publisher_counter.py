import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.errors import UnavailableError
from topicring.model.manifest import Manifest
from topicring.replica.reads.publishers import PublisherCounter

MANIFEST = Manifest(exchange_id="test", dimensions=2)
BATCH = build_batch(MANIFEST, "lab", np.ones((1, 2)), ["source"])
MACHINE = SimpleNamespace(can_list_unacknowledged=lambda: True, list_unacknowledged=list)


async def count_rows(publisher, owned_interval=KEY_SPACE, change_table=None):
    """`change_table` runs between the start of the count and its worker."""
    table = DescriptorTable.from_batches(MANIFEST, [BATCH.encode()])

    async def run_after_change(function):
        change_table(table)
        return function()

    counter = PublisherCounter(SimpleNamespace(run_in_worker=run_after_change, get_time=lambda: 0))
    replica = SimpleNamespace(
        machine=MACHINE, state=SimpleNamespace(interval=owned_interval, table=table)
    )
    return await counter.count_rows(replica, KEY_SPACE, publisher)


@pytest.mark.parametrize("publisher", ["lab", None])
@pytest.mark.parametrize(
    "change_table",
    [lambda table: table.upsert(BATCH), lambda table: table.delete_interval(KEY_SPACE)],
    ids=["replacement", "handoff"],
)
async def test_count_includes_a_row_that_is_replaced_or_moved_meanwhile(publisher, change_table):
    assert await count_rows(publisher, change_table=change_table) == {"lab": 1}


@pytest.mark.parametrize("publisher", ["lab", None])
async def test_count_of_released_keys_fails(publisher):
    with pytest.raises(UnavailableError, match="no longer holds"):
        await count_rows(publisher, Interval(KEY_SPACE.start, b"\x80" * KEY_BYTES))


async def test_counts_are_shared_only_by_requests_that_precede_them():
    async def run_in_worker(function):
        functions.append(function)
        for _ in range(2):  # The later requests arrive meanwhile.
            await asyncio.sleep(0)
        return function()

    functions, table = [], DescriptorTable.from_batches(MANIFEST, [BATCH.encode()])
    counter = PublisherCounter(SimpleNamespace(run_in_worker=run_in_worker, get_time=lambda: 0))
    replica = SimpleNamespace(
        machine=MACHINE, state=SimpleNamespace(interval=KEY_SPACE, table=table)
    )
    first = asyncio.create_task(counter.count_rows(replica, KEY_SPACE, None))
    await asyncio.sleep(0)
    table.upsert(build_batch(MANIFEST, "lab", np.ones((1, 2)), ["other"]))
    later = [counter.count_rows(replica, KEY_SPACE, None) for _ in range(5)]
    assert await asyncio.gather(first, *later) == [{"lab": 1}] + [{"lab": 2}] * 5
    assert len(functions) == 2
