import asyncio
import gc
import weakref
from unittest import mock

from tests.support.fake_coordinator import run_in_virtual_time
from topicring.runtime.environment import SystemRuntime
from topicring.server.memory import (
    MAX_SKIPPED_RELEASES,
    MIN_NEW_PAGES,
    RELEASE_PERIOD,
    release_free_memory,
)


class ReferenceCycle:
    def __init__(self):
        self.reference = self


@run_in_virtual_time
async def test_cycles_are_collected_only_after_a_replica_has_closed():
    closed_count, replica = 1, ReferenceCycle()
    gc.collect()  # Moves it to the oldest generation.
    reference = weakref.ref(replica)
    del replica
    task = asyncio.create_task(
        release_free_memory(SystemRuntime().memory_budget, lambda: closed_count)
    )
    await asyncio.sleep(2 * RELEASE_PERIOD)
    assert reference() is not None
    closed_count = 2
    await asyncio.sleep(2 * RELEASE_PERIOD)
    assert reference() is None
    task.cancel()


@run_in_virtual_time
async def test_cycle_that_outlives_the_first_collection_is_collected():
    closed_count, replica = 1, ReferenceCycle()
    reference = weakref.ref(replica)
    task = asyncio.create_task(
        release_free_memory(SystemRuntime().memory_budget, lambda: closed_count)
    )
    await asyncio.sleep(RELEASE_PERIOD / 2)
    closed_count = 2
    await asyncio.sleep(RELEASE_PERIOD)
    del replica
    await asyncio.sleep(RELEASE_PERIOD)
    assert reference() is None
    task.cancel()


@run_in_virtual_time
async def test_heap_is_trimmed_twice_after_growth_and_otherwise_rarely():
    usage = mock.Mock(ru_minflt=0)
    with (
        mock.patch("resource.getrusage", return_value=usage),
        mock.patch("topicring.server.memory._trim_heap") as trim_heap,
    ):
        task = asyncio.create_task(release_free_memory(SystemRuntime().memory_budget, lambda: 1))
        await asyncio.sleep((MAX_SKIPPED_RELEASES + 1.5) * RELEASE_PERIOD)
        assert trim_heap.call_count == 1
        usage.ru_minflt += MIN_NEW_PAGES
        await asyncio.sleep(5 * RELEASE_PERIOD)
        assert trim_heap.call_count == 3
        task.cancel()
