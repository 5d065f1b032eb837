"""Finding a running peer's process, and waiting for its exit.

A peer holds a POSIX lock on its pid file. The kernel reports the holder and drops the lock when
the process ends, so a stale file never leads to a reused pid.
"""

import fcntl
import os
import struct
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from topicring.model.errors import TopicringError

# Linux's struct flock: l_type, l_whence, l_start, l_len, l_pid and padding.
_FLOCK = struct.Struct("hhqqi4x")
_POLL_INTERVAL = 0.02


@contextmanager
def hold_pid_file(path: Path) -> Iterator[None]:
    """Record and lock this process's pid in `path`. The process must not open `path` again."""
    with path.open("ab", buffering=0) as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise TopicringError(
                f"the peer is already running: process {_read_lock_holder(path)} holds {path}"
            ) from None
        file.truncate(0)
        file.write(b"%d\n" % os.getpid())
        yield


def find_process(pid_path: Path) -> psutil.Process | None:
    """Return the process that holds `pid_path`, or None. psutil checks for reuse at each signal."""
    pid = _read_lock_holder(pid_path)
    if pid is None:
        return None
    try:
        process = psutil.Process(pid)
    except psutil.NoSuchProcess:
        return None
    return process if _read_lock_holder(pid_path) == pid else None


def is_running(process: psutil.Process) -> bool:
    try:
        # The main thread becomes a zombie while other threads still hold the locks and sockets.
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False


def wait_for_exit(processes: Iterable[psutil.Process], timeout: float) -> list[psutil.Process]:
    """Return the processes still running after `timeout`. Leaves reaping to their parents."""
    deadline = time.monotonic() + timeout
    running = list(processes)
    while (running := list(filter(is_running, running))) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL)
    return running


def _read_lock_holder(path: Path) -> int | None:
    try:
        with path.open("rb") as file:
            lock = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    except FileNotFoundError:
        return None
    lock_type, *_, pid = _FLOCK.unpack(lock)
    # A holder in another pid namespace is reported as 0.
    return int(pid) if lock_type != fcntl.F_UNLCK and pid > 0 else None
