"""What a peer takes from its host, apart from the network and the disk.

Peer code reads time and randomness only through a `Runtime`, and schedules work only through the
running asyncio loop. The simulator replaces both, so the same code runs in seeded virtual time.
"""

import asyncio
import contextlib
import functools
import os
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, TypeVar

from topicring.runtime.host import (
    measure_available_memory,
    measure_cpu_wait_time,
    measure_host_busy_time,
    measure_spare_cpu_time,
)
from topicring.runtime.jobs import run_job
from topicring.runtime.memory_budget import MemoryBudget
from topicring.runtime.randomness import UnrepeatableRandom

T = TypeVar("T")

# A tenth of the event loop's weight. With less, a preempted thread would keep the GIL for too long.
_LOW_PRIORITY_NICENESS = 10
_WORKER_COUNT = 2
_DISK_READER_COUNT = 4


class Runtime(Protocol):
    rng: random.Random
    memory_budget: MemoryBudget

    def get_time(self) -> float:
        """Return monotonic seconds. Comparable only within this process."""

    def get_suspend_time(self) -> float:
        """Return a counter that rises with `get_time` while the whole host is suspended."""

    def get_wall_time(self) -> float:
        """Return Unix seconds. May be wrong by any amount, and may jump."""

    def get_cpu_time(self) -> float:
        """Return the CPU seconds that this process has used."""

    def get_cpu_wait_time(self) -> float:
        """Return the seconds for which the event loop had work, and waited for a core."""

    def get_spare_cpu_time(self) -> float:
        """Return a counter that rises by the host's idle share each second. 4 idle cores give 1."""

    def get_host_busy_time(self) -> float:
        """Return a counter that rises by the busy share of all the host's cores each second."""

    def measure_available_memory(self) -> int:
        """Return the bytes that this process can still allocate."""

    async def run_in_worker(self, function: Callable[[], T]) -> T:
        """Run CPU-bound `function` off the event loop. It must not touch mutable peer state."""

    async def run_at_low_priority(self, function: Callable[[], T]) -> T:
        """Like `run_in_worker`, in one thread that yields its core to other event loops.

        Niceness counts only within a scheduling group, so not across containers or services.
        """

    def run_disk_read(self, function: Callable[[], T]) -> asyncio.Future[T]:
        """Like `run_in_worker`, for a brief read that waits for the disk and for no long job."""

    def get_disk_read_delay(self) -> float:
        """Return the seconds for which the oldest such read has waited for a thread."""


class SystemRuntime:
    """The runtime of a real process. Create it after any fork, so that the seed is its own."""

    def __init__(self, max_memory_bytes: int | None = None) -> None:
        self.max_memory_bytes = max_memory_bytes
        self.rng: random.Random = UnrepeatableRandom()
        self.memory_budget = MemoryBudget(self.measure_available_memory, self.get_time)
        self._workers = ThreadPoolExecutor(_WORKER_COUNT, thread_name_prefix="worker")
        self._low_priority_worker = ThreadPoolExecutor(1, "low_priority", _lower_thread_priority)
        self._disk_readers = ThreadPoolExecutor(_DISK_READER_COUNT, "disk_reader")
        self._disk_read_times: deque[float] = deque()  # Of the submission of each waiting read.

    def start_threads(self) -> None:
        """Start every worker thread now, so that a later thread limit fails no job."""
        are_started = threading.Event()
        try:
            for executor in (
                *[self._workers] * _WORKER_COUNT,
                *[self._disk_readers] * _DISK_READER_COUNT,
                self._low_priority_worker,
            ):
                executor.submit(are_started.wait)
        finally:
            are_started.set()

    # Unlike CLOCK_MONOTONIC, CLOCK_BOOTTIME advances during a suspend, so leases expire.
    get_time = staticmethod(functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME))

    def get_suspend_time(self) -> float:
        return self.get_time() - time.monotonic()

    def get_wall_time(self) -> float:
        return time.time()

    def measure_available_memory(self) -> int:
        return measure_available_memory(self.max_memory_bytes)

    def get_cpu_time(self) -> float:
        return time.process_time()

    def get_cpu_wait_time(self) -> float:
        return measure_cpu_wait_time()

    def get_spare_cpu_time(self) -> float:
        return measure_spare_cpu_time()

    def get_host_busy_time(self) -> float:
        return measure_host_busy_time()

    async def run_in_worker(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._workers, function)

    async def run_at_low_priority(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._low_priority_worker, function)

    def run_disk_read(self, function: Callable[[], T]) -> asyncio.Future[T]:
        """`run_in_executor` chains two futures, which costs as much as reading 5 payloads."""
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._disk_read_times.append(self.get_time())
        self._disk_readers.submit(self._start_disk_read, function, future)
        return future

    def get_disk_read_delay(self) -> float:
        try:
            return self.get_time() - self._disk_read_times[0] if self._disk_read_times else 0.0
        except IndexError:  # A thread has just taken the last one.
            return 0.0

    def _start_disk_read(self, function: Callable[[], T], future: asyncio.Future[T]) -> None:
        self._disk_read_times.popleft()
        if not future.done():
            run_job(function, future)


def _lower_thread_priority() -> None:
    with contextlib.suppress(OSError):  # A sandbox may forbid it.
        os.nice(_LOW_PRIORITY_NICENESS)  # On Linux, this affects only the calling thread.
