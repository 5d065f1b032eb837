import asyncio
import itertools
import random
from unittest import mock

import numpy as np
import pytest

from tests.support import tables
from tests.support.open_bugs import mark_open_bug
from tests.support.segment_files import use_small_segments
from topicring.curve.interval import KEY_SPACE
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.filters import compile_filter
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.protocol.commands import Write
from topicring.replica.compactor import FILTER_MEMORY, Compactor
from topicring.runtime.memory_budget import MemoryBudget
from topicring.storage.errors import CorruptDataError, DiskFullError
from topicring.storage.files import MemoryFileStore


class FailingRuntime:
    """Its first jobs raise `errors`."""

    def __init__(self, *errors):
        self.call_count = self.now = 0
        self.rng = random.Random(0)
        self.memory_budget = MemoryBudget(lambda: 1 << 30, self.get_time)
        self.merge_flags = []  # The budget's `is_merging` during each job.
        self._errors = list(errors)

    def get_time(self):
        return self.now

    async def run_in_worker(self, function):
        self.now += 1
        self.call_count += 1
        self.merge_flags.append(self.memory_budget.is_merging)
        if self._errors:
            raise self._errors.pop()
        return function()


def build_table(segment_count, row_count=2000):
    manifest, rng = Manifest(exchange_id="test"), np.random.default_rng(1)
    table = DescriptorTable(manifest)
    for _ in range(segment_count):
        batch = build_batch(manifest, "publisher", rng.random((row_count, 16)), ["a"] * row_count)
        table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
        table.count_rows(KEY_SPACE)  # It flushes the buffer.
    return table


def create_compactor(runtime, table, request_checkpoint=None):
    return Compactor(runtime, lambda: table, MemoryFileStore(), request_checkpoint, lambda: False)


async def run_tasks():
    for _ in range(100):
        await asyncio.sleep(0)


@pytest.mark.parametrize("error", [DiskFullError("full"), CorruptDataError("damaged")])
async def test_disk_error_postpones_a_merge(error, caplog):
    table, handle_exception = build_table(4), mock.Mock()
    asyncio.get_running_loop().set_exception_handler(handle_exception)
    compactor = create_compactor(runtime := FailingRuntime(error, error), table)
    for runtime.now, segment_count in ((0, 4), (11, 4), (21, 4), (22, 1)):
        compactor.check_idle_table()
        await run_tasks()
        assert (len(table._segments), table.row_count) == (segment_count, 8000)
    assert not handle_exception.called and caplog.text.count("postponed") == 1
    assert runtime.merge_flags == [True] * 3
    assert not runtime.memory_budget.is_merging


async def test_next_merge_waits_until_a_checkpoint_has_freed_the_replaced_files():
    with use_small_segments(), mock.patch("topicring.replica.compactor.MAX_REPLACED_BYTES", 1):
        rows, runtime, is_stored = (
            build_table(1, 900).scan(KEY_SPACE, 900),
            FailingRuntime(),
            asyncio.Event(),
        )
        parts = (rows.slice(start, start + 300).encode() for start in range(0, 900, 300))
        table = DescriptorTable.from_batches(Manifest(exchange_id="test"), parts)
        table.delete(rows.take(range(0, 900, 3)).key_data, None)
        table.capture().persist(MemoryFileStore())
        compactor = create_compactor(runtime, table, is_stored.wait)
        compactor.check_idle_table()
        await run_tasks()
        compactor.check_idle_table()
        await run_tasks()
        assert len(table.list_files()) == 2
        is_stored.set()
        await run_tasks()
        assert not table.list_files() and table.row_count == 600


async def test_failed_compaction_is_reported_and_retried_at_the_next_periodic_check():
    errors = []
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: errors.append(type(context["exception"]))
    )
    table, runtime = build_table(8), FailingRuntime(MemoryError)
    compactor = create_compactor(runtime, table)
    for _ in range(5):
        compactor.check_table()
        await asyncio.sleep(0)
    assert (errors, runtime.call_count, len(table._segments)) == ([MemoryError], 1, 8)
    compactor.check_idle_table()
    await asyncio.sleep(0)
    assert len(table._segments) == 1


@pytest.mark.parametrize("is_serving_queries", [False, True])
async def test_large_segment_of_a_quiet_range_gets_a_stored_index(is_serving_queries):
    table, store = tables.build_table([{"text": "x" * 1000}] * 9000), MemoryFileStore()
    table.capture().persist(store)
    contents = []

    async def request_checkpoint():
        contents.append(table.capture().persist(store))

    compactor = Compactor(
        FailingRuntime(), lambda: table, store, request_checkpoint, lambda: is_serving_queries
    )
    for _ in range(3):
        compactor.check_idle_table()
        await run_tasks()
    assert [len(content.files) for content in contents] == ([] if is_serving_queries else [2])


@pytest.mark.parametrize("cause", ["searches", "writes", "space"])
async def test_index_for_no_filter_waits_until_its_cause_is_gone(cause):
    table, counts = tables.build_table([{"text": "x" * 1000}] * 9000), itertools.count()
    runtime = FailingRuntime()

    def count_searches():
        """The build calls it for each chunk."""
        if cause == "writes":
            compactor.record_command(mock.Mock(Write, row_count=10))
        return next(counts) if cause == "searches" else 0

    arguments = MemoryFileStore(), None, lambda: False, count_searches, lambda: cause != "space"
    compactor = Compactor(runtime, lambda: table, *arguments)
    for _ in range(4):
        compactor.check_idle_table()
        await run_tasks()
    assert table.find_unindexed_segment(must_be_large=True)
    assert runtime.call_count == (cause != "space")
    cause, runtime.now = None, 100
    for _ in range(2):
        compactor.check_idle_table()
        await run_tasks()
    assert not table.find_unindexed_segment(must_be_large=True)


async def test_merge_builds_an_index_only_after_a_recent_filter():
    table = build_table(4)
    compactor = create_compactor(runtime := FailingRuntime(), table)
    for table.is_filtered, has_index in ((True, True), (False, True), (False, False)):
        table.delete(table.scan(KEY_SPACE, 1500).key_data, None)
        compactor.check_table()
        compactor.check_idle_table()
        await run_tasks()
        [segment] = table._segments
        assert (segment.live_count, bool(segment.field_index)) == (len(segment.states), has_index)
        runtime.now += 0.6 * FILTER_MEMORY


async def test_standby_member_merges_for_searches_only_once_it_has_served_many():
    table, is_standby, count_searches = build_table(3), mock.Mock(), mock.Mock()
    arguments = MemoryFileStore(), None, lambda: True, count_searches
    compactor = Compactor(FailingRuntime(), lambda: table, *arguments, is_standby=is_standby)
    for is_standby.return_value, count_searches.return_value, segment_count in (
        (True, 5000, 3),
        (True, 10_000, 3),
        (False, 10_100, 3),
        (False, 11_000, 1),
    ):
        compactor.check_idle_table()
        await run_tasks()
        assert len(table._segments) == segment_count


async def test_first_costly_filter_starts_the_build_without_a_periodic_check():
    table = tables.build_table([{"text": "x" * 1000}] * 9000)
    table.freeze_view()  # Flushes the rows into a segment.
    create_compactor(FailingRuntime(), table).request_indexes()
    await run_tasks()
    assert not table.find_unindexed_segment(must_be_large=True)


@mark_open_bug("10.454: a busy range builds its large indexes only after its first filter")
async def test_first_selective_filter_of_a_busy_range_does_not_test_every_row():
    table = tables.build_table([{"text": "x" * 1000, "n": row} for row in range(9000)])
    view = table.freeze_view()
    compactor = Compactor(FailingRuntime(), lambda: table, MemoryFileStore(), None, lambda: True)
    for _ in range(3):
        compactor.check_idle_table()
        await run_tasks()
    query = Query(bytes(8), 20, filter=compile_filter({"metadata.n": 7}))
    tables.search_view(view, query, KEY_SPACE)
    assert view.work < 100_000, "open bug"
