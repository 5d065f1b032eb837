"""Process-wide setup that precedes serving. Forked peers inherit it from their parent."""

import contextlib
import fcntl
import functools
import gc
import os
import resource
import subprocess
import sys
from collections.abc import Iterator

import numpy as np

from topicring.coordinator import coordinator
from topicring.curve.jit import find_cold_cache
from topicring.index import compilation, landmarks
from topicring.index.compression import check_zstandard_build
from topicring.index.key_index import warm_up_key_index
from topicring.index.search.traversal import find_nearest_rows
from topicring.model.batch import build_batch
from topicring.model.json_structure import warm_up_json_kernels
from topicring.model.manifest import Manifest
from topicring.runtime.host import measure_available_memory
from topicring.server.compilation_log import PROGRESS_INTERVAL, log_compilation, logger
from topicring.server.memory import tune_allocator
from topicring.trust.tokens import warm_up_verification

_COMPILER_BYTES = 512 << 20
# The event loop releases the GIL in every system call and TLS record, and may then wait this long
# for a thread that runs Python code. The default is 5 ms.
_GIL_SWITCH_INTERVAL = 0.0005


@functools.cache
def prepare_process(manifest: Manifest) -> None:
    """Raise limits and load every kernel. Starts no thread, so a fork may follow."""
    check_zstandard_build()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    with log_compilation():
        with _compile_in_subprocesses():
            landmarks.warm_up_kernels(manifest.dimensions)
            coordinator.warm_up_kernels(manifest)
            warm_up_key_index()
            warm_up_json_kernels()
            build_batch(manifest, "publisher", np.ones((1, manifest.dimensions)), ["source"]).take(
                [0]
            )
        compilation.warm_up_kernels(manifest)
    warm_up_verification()
    gc.collect()
    # Collections skip frozen objects: pauses stay short, and pages shared by a fork stay shared.
    gc.freeze()
    tune_allocator()


@contextlib.contextmanager
def _compile_in_subprocesses() -> Iterator[None]:
    """On the first start, fill the cache on spare cores. Whatever fails is compiled afterwards."""
    with contextlib.ExitStack() as cleanup:
        processes = []
        if directory := find_cold_cache(find_nearest_rows):
            with contextlib.suppress(OSError):  # Of peers that start together, one gets the lock.
                descriptor = os.open(directory, os.O_RDONLY)
                cleanup.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for job_indices in _assign_jobs():
                    processes.append(_start_compiler(job_indices))
                    cleanup.callback(processes[-1].wait)
                    cleanup.callback(processes[-1].kill)
        yield
        while running := [process for process in processes if process.poll() is None]:
            logger.info("%d of %d other compilers still run", len(running), len(processes))
            with contextlib.suppress(subprocess.TimeoutExpired):
                running[0].wait(PROGRESS_INTERVAL)


def _assign_jobs() -> list[range]:
    job_count, core_count = len(compilation.JOBS), len(os.sched_getaffinity(0))
    count = min(job_count, core_count, measure_available_memory() // _COMPILER_BYTES - 1)
    return [range(first, job_count, count) for first in range(count)] if count > 1 else []


def _start_compiler(job_indices: range) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-P", "-m", compilation.__name__, *map(str, job_indices)]
    null = subprocess.DEVNULL
    return subprocess.Popen(command, stdin=null, stdout=null, stderr=null)
