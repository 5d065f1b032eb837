"""Returns the memory that a peer no longer uses to the operating system."""

import asyncio
import ctypes
import gc
import resource
from collections import deque
from collections.abc import Callable

from topicring.model.ring import GroupId

RELEASE_PERIOD = 10.0
# A release takes over 1 ms. A heap that has not grown by this many pages gets one less often.
MIN_NEW_PAGES = 256
MAX_SKIPPED_RELEASES = 5  # Evicting deduplication records frees memory without any growth.
# A closed replica is one large reference cycle, and full collections are rare. A running job or
# call may still refer to it at the first collection.
COLLECTIONS_PER_GROUP_CHANGE = 3

# Parameters of glibc's mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8

_LIBC = ctypes.CDLL(None)
_IS_GLIBC = hasattr(_LIBC, "gnu_get_libc_version")


def tune_allocator() -> None:
    if not _IS_GLIBC:
        return
    # By default each thread retains its own arena, and both thresholds rise with the largest
    # freed block, so the temporary arrays of a bulk load are never returned to the kernel.
    # These thresholds are above the size of a message, whose buffers then cause no page faults.
    _LIBC.mallopt(_M_ARENA_MAX, 1)
    _LIBC.mallopt(_M_MMAP_THRESHOLD, 8 << 20)
    _LIBC.mallopt(_M_TRIM_THRESHOLD, 16 << 20)
    _LIBC.malloc_trim(0)


async def release_free_memory(get_group_id: Callable[[], GroupId | None]) -> None:
    group_id = get_group_id()
    fault_counts = deque([0, 0], maxlen=2)  # Two periods, because a buffer is freed after its use.
    skipped_count = due_collection_count = 0
    while True:
        await asyncio.sleep(RELEASE_PERIOD)
        previous_id, group_id = group_id, get_group_id()
        if group_id != previous_id:
            due_collection_count = COLLECTIONS_PER_GROUP_CHANGE
        if due_collection_count:
            due_collection_count -= 1
            gc.collect()
            skipped_count = MAX_SKIPPED_RELEASES
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        skipped_count += 1
        if fault_count - fault_counts[0] >= MIN_NEW_PAGES or skipped_count > MAX_SKIPPED_RELEASES:
            skipped_count = 0
            _trim_heap()
        fault_counts.append(fault_count)


def _trim_heap() -> None:
    if _IS_GLIBC:
        _LIBC.malloc_trim(0)  # `free` returns only the top of the heap.
