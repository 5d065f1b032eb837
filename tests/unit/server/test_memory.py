import asyncio
import gc
import weakref

from tests.unit.coordinator.fakes import run_in_virtual_time
from topicring.server.memory import RELEASE_PERIOD, release_free_memory


class ReferenceCycle:
    def __init__(self):
        self.reference = self


@run_in_virtual_time
async def test_cycles_are_collected_only_after_a_change_of_group():
    group_id, replica = 1, ReferenceCycle()
    gc.collect()  # Moves it to the oldest generation.
    reference = weakref.ref(replica)
    del replica
    task = asyncio.create_task(release_free_memory(lambda: group_id))
    await asyncio.sleep(2 * RELEASE_PERIOD)
    assert reference() is not None
    group_id = 2
    await asyncio.sleep(2 * RELEASE_PERIOD)
    assert reference() is None
    task.cancel()
