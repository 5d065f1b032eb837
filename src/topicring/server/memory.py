"""Returns the memory that a peer no longer uses to the operating system."""

import asyncio
import ctypes
import gc
import mmap
import resource
from collections import deque
from collections.abc import Callable

from topicring.index.memory import is_release_pending
from topicring.runtime.memory_budget import MemoryBudget

_RELEASE_POLL_INTERVAL = 0.01
_MAX_RELEASE_POLLS = 200
RELEASE_PERIOD = 10.0
# A release takes over 1 ms. A heap that has not grown by this many pages gets one less often.
# The limit is above the faults that the reuse of released pages causes, or releases never pause.
MIN_NEW_PAGES = (16 << 20) // mmap.PAGESIZE
MAX_SKIPPED_RELEASES = 5  # Evicting deduplication records frees memory without any growth.
# A closed replica is one large reference cycle, and full collections are rare. A running job or
# call may still refer to it at the first collection.
COLLECTIONS_PER_CLOSED_REPLICA = 3

# The heap's free pages are released in blocks of this size, several in each loop iteration.
_BLOCK_BYTES = 128 << 10
_BLOCKS_PER_ITERATION = 16
_MAX_BLOCK_COUNT = 1 << 14

# Parameters of glibc's mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8

_LIBC = ctypes.CDLL(None)
_IS_GLIBC = hasattr(_LIBC, "gnu_get_libc_version")
if _IS_GLIBC:
    _LIBC.malloc.restype = _LIBC.sbrk.restype = ctypes.c_void_p


def tune_allocator() -> None:
    if not _IS_GLIBC:
        return
    # By default each thread retains its own arena, and both thresholds rise with the largest
    # freed block, so the temporary arrays of a bulk load are never returned to the kernel.
    # These thresholds are above the size of most messages, whose buffers then cause no page faults.
    # With 8 and 16 MiB, the free blocks of merges took 10 MiB more during a load.
    _LIBC.mallopt(_M_ARENA_MAX, 1)
    _LIBC.mallopt(_M_MMAP_THRESHOLD, 17 << 16)
    _LIBC.mallopt(_M_TRIM_THRESHOLD, 4 << 20)
    _LIBC.malloc_trim(0)


async def release_garbage() -> None:
    gc.collect()
    _trim_heap()
    for _ in range(_MAX_RELEASE_POLLS):
        if not is_release_pending():
            return
        await asyncio.sleep(_RELEASE_POLL_INTERVAL)


async def release_free_memory(
    budget: MemoryBudget, get_closed_replica_count: Callable[[], int]
) -> None:
    budget.trim_heap = _trim_heap
    closed_count = get_closed_replica_count()
    fault_counts = deque([0, 0], maxlen=2)  # Two periods, because a buffer is freed after its use.
    skipped_count = due_collection_count = 0
    while True:
        await asyncio.sleep(RELEASE_PERIOD)
        previous_count, closed_count = closed_count, get_closed_replica_count()
        if closed_count != previous_count:
            due_collection_count = COLLECTIONS_PER_CLOSED_REPLICA
        if budget.is_short:  # Before the replica takes garbage for a lasting shortage.
            due_collection_count = max(due_collection_count, 1)
        if due_collection_count:
            due_collection_count -= 1
            gc.collect()
            skipped_count = MAX_SKIPPED_RELEASES
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        skipped_count += 1
        has_grown = fault_count - fault_counts[0] >= MIN_NEW_PAGES
        if has_grown or skipped_count > MAX_SKIPPED_RELEASES:
            skipped_count = 0
            if has_grown and _IS_GLIBC:
                await _release_free_blocks()
            _trim_heap()
        fault_counts.append(fault_count)


async def _release_free_blocks() -> None:
    """Do most of the work of `malloc_trim` in steps, by allocating blocks until the heap grows.

    `malloc_trim` takes about 20 ms for 100 MiB. In a thread, it would hold the allocator's lock.
    """
    addresses: list[int] = []
    heap_end = _LIBC.sbrk(None)
    try:
        while len(addresses) < _MAX_BLOCK_COUNT and _LIBC.sbrk(None) <= heap_end:
            if not (address := _LIBC.malloc(ctypes.c_size_t(_BLOCK_BYTES))):
                break
            addresses.append(address)
            first_page = ctypes.c_void_p(address + -address % mmap.PAGESIZE)
            _LIBC.madvise(
                first_page, ctypes.c_size_t(_BLOCK_BYTES - mmap.PAGESIZE), mmap.MADV_DONTNEED
            )
            if len(addresses) % _BLOCKS_PER_ITERATION == 0:
                await asyncio.sleep(0)
    finally:
        for address in addresses:
            _LIBC.free(ctypes.c_void_p(address))


def _trim_heap() -> None:
    if _IS_GLIBC:
        _LIBC.malloc_trim(0)  # `free` returns only the top of the heap.
