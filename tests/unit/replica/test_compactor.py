import asyncio

import numpy as np

from topicring.curve.interval import KEY_SPACE
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.replica.compactor import Compactor
from topicring.storage.files import MemoryFileStore


class RuntimeWithOneFailure:
    call_count = 0

    async def run_in_worker(self, function):
        self.call_count += 1
        if self.call_count == 1:
            raise MemoryError
        return function()


def build_table(segment_count, row_count=2000):
    manifest, rng = Manifest(exchange_id="test"), np.random.default_rng(1)
    table = DescriptorTable(manifest)
    for _ in range(segment_count):
        batch = build_batch(manifest, "publisher", rng.random((row_count, 16)), ["a"] * row_count)
        table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
        table.count_rows(KEY_SPACE)  # It flushes the buffer.
    return table


async def test_failed_compaction_is_reported_and_retried_at_the_next_periodic_check():
    errors = []
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: errors.append(type(context["exception"]))
    )
    table, runtime = build_table(4), RuntimeWithOneFailure()
    compactor = Compactor(runtime, lambda: table, MemoryFileStore())
    for _ in range(5):
        compactor.check_table()
        await asyncio.sleep(0)
    assert (errors, runtime.call_count, len(table._segments)) == ([MemoryError], 1, 4)
    compactor.check_idle_table()
    await asyncio.sleep(0)
    assert len(table._segments) == 1
