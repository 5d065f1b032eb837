"""Process-wide setup that precedes serving. Forked peers inherit it from their parent."""

import functools
import gc
import resource
import sys

from topicring.coordinator import coordinator
from topicring.index import landmarks, table
from topicring.model.manifest import Manifest
from topicring.server.memory import tune_allocator
from topicring.trust.tokens import warm_up_verification

# The event loop releases the GIL in every system call and TLS record, and may then wait this long
# for a thread that runs Python code. The default is 5 ms.
_GIL_SWITCH_INTERVAL = 0.0005


@functools.cache
def prepare_process(manifest: Manifest) -> None:
    """Raise limits and load every kernel. Starts no thread, so a fork may follow."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    table.warm_up_kernels(manifest)
    landmarks.warm_up_kernels(manifest.dimensions)
    coordinator.warm_up_kernels(manifest)
    warm_up_verification()
    gc.collect()
    # Collections skip frozen objects: pauses stay short, and pages shared by a fork stay shared.
    gc.freeze()
    tune_allocator()
