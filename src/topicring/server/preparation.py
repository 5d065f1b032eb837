"""Process-wide setup that precedes serving. Forked peers inherit it from their parent."""

import contextlib
import fcntl
import functools
import gc
import logging
import os
import resource
import subprocess
import sys
import time
from collections.abc import Callable, Iterator

import numpy as np

from topicring.coordinator import coordinator
from topicring.curve.jit import find_cold_cache
from topicring.index import compilation, landmarks
from topicring.index.key_index import warm_up_key_index
from topicring.index.search.traversal import find_nearest_rows
from topicring.model.batch import build_batch
from topicring.model.json_structure import warm_up_json_kernels
from topicring.model.manifest import Manifest
from topicring.runtime.host import measure_available_memory
from topicring.server.memory import tune_allocator
from topicring.trust.tokens import warm_up_verification

logger = logging.getLogger(__name__)

_COMPILER_BYTES = 512 << 20
_PROGRESS_INTERVAL = 2.0  # Loading all kernels from the cache takes less.
# The event loop releases the GIL in every system call and TLS record, and may then wait this long
# for a thread that runs Python code. The default is 5 ms.
_GIL_SWITCH_INTERVAL = 0.0005


@functools.cache
def prepare_process(manifest: Manifest) -> None:
    """Raise limits and load every kernel. Starts no thread, so a fork may follow."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    _load_kernels(manifest)
    warm_up_verification()
    gc.collect()
    # Collections skip frozen objects: pauses stay short, and pages shared by a fork stay shared.
    gc.freeze()
    tune_allocator()


def _load_kernels(manifest: Manifest) -> None:
    """Log the progress, unless the cache has them all."""
    vectors = np.ones((1, manifest.dimensions))
    with _compile_in_subprocesses() as processes:
        steps: list[Callable[[], object]] = [
            lambda: landmarks.warm_up_kernels(manifest.dimensions),
            lambda: coordinator.warm_up_kernels(manifest),
            warm_up_key_index,
            warm_up_json_kernels,
            lambda: build_batch(manifest, "publisher", vectors, ["source"]).take([0]),
            *(process.wait for process in processes),
            *compilation.JOBS,
            lambda: compilation.warm_up_kernels(manifest),
        ]
        start_time = report_time = time.monotonic()
        for count, run_step in enumerate(steps, 1):
            run_step()
            if (now := time.monotonic()) > report_time + _PROGRESS_INTERVAL:
                report_time, duration = now, now - start_time
                logger.info("kernel group %d of %d after %.0f s", count, len(steps), duration)


@contextlib.contextmanager
def _compile_in_subprocesses() -> Iterator[list[subprocess.Popen[bytes]]]:
    """On the first start, fill the cache on spare cores. Whatever fails is compiled afterwards."""
    with contextlib.ExitStack() as cleanup:
        processes = []
        if directory := find_cold_cache(find_nearest_rows):
            logger.info("compiling the kernels; later starts load them from the cache")
            with contextlib.suppress(OSError):  # Of peers that start together, one gets the lock.
                descriptor = os.open(directory, os.O_RDONLY)
                cleanup.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for job_indices in _assign_jobs():
                    processes.append(_start_compiler(job_indices))
                    cleanup.callback(processes[-1].wait)
                    cleanup.callback(processes[-1].kill)
        yield processes


def _assign_jobs() -> list[range]:
    job_count, core_count = len(compilation.JOBS), len(os.sched_getaffinity(0))
    count = min(job_count, core_count, measure_available_memory() // _COMPILER_BYTES - 1)
    return [range(first, job_count, count) for first in range(count)] if count > 1 else []


def _start_compiler(job_indices: range) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-P", "-m", compilation.__name__, *map(str, job_indices)]
    null = subprocess.DEVNULL
    return subprocess.Popen(command, stdin=null, stdout=null, stderr=null)
