"""Process-wide setup that precedes serving. Forked peers inherit it from their parent."""

import ctypes
import functools
import gc
import resource

from topicring.coordinator import coordinator
from topicring.index import table
from topicring.model.manifest import Manifest

# Parameters of glibc's mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


@functools.cache
def prepare_process(manifest: Manifest) -> None:
    """Raise limits and load every kernel. Starts no thread, so a fork may follow."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    table.warm_up_kernels(manifest)
    coordinator.warm_up_kernels(manifest)
    gc.collect()
    # Collections skip frozen objects: pauses stay short, and pages shared by a fork stay shared.
    gc.freeze()
    _tune_allocator()


def _tune_allocator() -> None:
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "gnu_get_libc_version"):
        return
    # By default each thread retains its own arena, and both thresholds rise with the largest
    # freed block, so the temporary arrays of a bulk load are never returned to the kernel.
    # The mmap threshold stays above the 256 KiB buffers that TLS reads allocate.
    libc.mallopt(_M_ARENA_MAX, 1)
    libc.mallopt(_M_MMAP_THRESHOLD, 1 << 20)
    libc.mallopt(_M_TRIM_THRESHOLD, 2 << 20)
    libc.malloc_trim(0)
