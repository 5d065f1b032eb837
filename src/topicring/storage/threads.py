"""Runs a disk's blocking operations on two threads, so that no append waits for a checkpoint."""

import asyncio
import enum
import queue
import threading
from collections.abc import Callable
from functools import partial
from typing import Protocol, TypeVar

from topicring.runtime.jobs import run_job

T = TypeVar("T")

_JobQueue = queue.SimpleQueue[Callable[[], None] | None]  # None ends its thread.


class Lane(enum.Enum):
    """Operations start in call order, but FOREGROUND ones do not wait for BACKGROUND ones."""

    FOREGROUND = enum.auto()
    BACKGROUND = enum.auto()
    EXCLUSIVE = enum.auto()  # It overlaps no other operation.


class DiskExecutor(Protocol):
    def submit(self, name: str, lane: Lane, operation: Callable[[], T]) -> asyncio.Future[T]:
        """Run `operation`, even if the future is cancelled. `name` is that of a `Disk` method."""

    def close(self) -> None:
        """End after the submitted operations."""


class DiskThreads:
    """Create it after any fork."""

    def __init__(self) -> None:
        self._jobs: _JobQueue = queue.SimpleQueue()
        self._background_jobs: _JobQueue = queue.SimpleQueue()  # Filled only by the disk thread.
        # No thread starts later: without memory, `Thread.start` can wait forever.
        for name, jobs in (("disk", self._jobs), ("snapshot", self._background_jobs)):
            threading.Thread(target=_run_jobs, args=[jobs], name=name, daemon=True).start()

    def submit(self, name: str, lane: Lane, operation: Callable[[], T]) -> asyncio.Future[T]:
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        job = partial(run_job, operation, future)
        if lane is Lane.BACKGROUND:
            job = partial(self._background_jobs.put, job)
        elif lane is Lane.EXCLUSIVE:
            self._jobs.put(self._wait_for_background_jobs)
        self._jobs.put(job)
        return future

    def close(self) -> None:
        self._jobs.put(partial(self._background_jobs.put, None))
        self._jobs.put(None)

    def _wait_for_background_jobs(self) -> None:
        is_idle = threading.Event()
        self._background_jobs.put(is_idle.set)
        is_idle.wait()


def _run_jobs(jobs: _JobQueue) -> None:
    while job := jobs.get():
        job()
        del job  # It may hold a whole log, and the next job may be far off.
