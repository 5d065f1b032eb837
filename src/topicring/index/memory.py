"""The memory of segments: allocated outside the C heap, and freed outside the event loop."""

import _thread
import contextlib
import mmap
import time
import weakref

import numpy as np
from numpy.typing import NDArray

_MIN_MAPPING_BYTES = 128 << 10
_MAX_TEMPORARY_HEAP_BYTES = 1 << 20
_HUGE_PAGE_BYTES = 2 << 20
# The kernel frees about 5 MiB of small pages in a millisecond.
_MAX_INLINE_RELEASE_BYTES = 8 << 20
_RELEASE_PAUSE = 0.0002

_releasing: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()


def allocate_memory(
    byte_count: int, dense_bytes: int = 0, *, is_temporary: bool = False
) -> NDArray[np.uint8]:
    """Return zeroed memory, of which the caller will write at least the first `dense_bytes`.

    A large allocation gets its own mapping: unlike the C heap, that returns to the operating
    system when freed, and its unwritten pages cost nothing. Huge pages save a search TLB misses.
    The heap serves more if `is_temporary`, because its pages are reused without faults.
    """
    if byte_count < (_MAX_TEMPORARY_HEAP_BYTES if is_temporary else _MIN_MAPPING_BYTES):
        return np.zeros(byte_count, np.uint8)
    # Linux aligns a mapping for huge pages only if its length is a multiple of their size.
    length = -(-byte_count // _HUGE_PAGE_BYTES) * _HUGE_PAGE_BYTES
    has_huge_pages = dense_bytes >= _HUGE_PAGE_BYTES
    mapping = mmap.mmap(-1, length if has_huge_pages else byte_count, mmap.MAP_PRIVATE)
    if has_huge_pages:
        with contextlib.suppress(OSError):  # The kernel may be built without huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE, 0, dense_bytes)
    memory = np.frombuffer(mapping, np.uint8, byte_count)
    if byte_count > _MAX_INLINE_RELEASE_BYTES:
        # Every view refers to `memory`, so this runs once no view is left.
        weakref.finalize(memory, _start_release, mapping).atexit = False
    return memory


def is_release_pending() -> bool:
    return bool(_releasing)


def _start_release(mapping: mmap.mmap) -> None:
    _releasing.add(mapping)
    # `threading` takes locks that the code interrupted by this finalizer may hold.
    with contextlib.suppress(RuntimeError):  # Without a thread, this one frees the mapping.
        _thread.start_new_thread(_release_pages, (mapping,))


def _release_pages(mapping: mmap.mmap) -> None:
    """One `munmap` would hold the address space's lock, and so block the loop's allocations."""
    for start in range(0, len(mapping), _HUGE_PAGE_BYTES):
        mapping.madvise(mmap.MADV_DONTNEED, start, _HUGE_PAGE_BYTES)
        time.sleep(_RELEASE_PAUSE)  # `madvise` holds the GIL.
