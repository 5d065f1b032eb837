"""Facts about the host, from Linux's /proc."""

import contextlib
import errno
import functools
import itertools
import os
import resource
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, ParamSpec, TypeVar

import psutil

P = ParamSpec("P")
T = TypeVar("T")

_MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")
_CGROUP_PATHS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
# By controller, which is "" in cgroup v2: the files with limits, and the keys of the usage. Above
# `memory.high` the kernel throttles the process, and mapped files cannot be reclaimed cheaply.
_CGROUP_FILES = {
    "": (("memory.max", "memory.high"), ("anon", "file_mapped")),
    "memory": (("memory.limit_in_bytes",), ("total_rss", "total_mapped_file")),
}


@functools.cache
def read_boot_id() -> str:
    """Return the kernel's random id of this boot. All containers of a host share it."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def is_on_tmpfs(path: Path) -> bool:
    """Return whether the existing `path` is stored only in memory."""
    device = path.stat().st_dev
    device_number = f"{os.major(device)}:{os.minor(device)}"
    for mount in os.fsdecode(Path("/proc/self/mountinfo").read_bytes()).splitlines():
        if mount.split()[2] == device_number:
            return mount.partition(" - ")[2].split()[0] in _MEMORY_FILE_SYSTEMS
    return False


def _reuse_last_result(default: T) -> Callable[[Callable[P, T]], Callable[P, T]]:
    """A measurement needs a free file descriptor, and a file that some sandboxes lack."""

    def decorate(measure: Callable[P, T]) -> Callable[P, T]:
        last_result = default

        @functools.wraps(measure)
        def measure_or_reuse(*args: P.args, **kwargs: P.kwargs) -> T:
            nonlocal last_result
            with contextlib.suppress(OSError):
                last_result = measure(*args, **kwargs)
            return last_result

        return measure_or_reuse

    return decorate


@_reuse_last_result(sys.maxsize)
def measure_available_memory(max_resident_bytes: int | None = None) -> int:
    """Return the bytes that this process can still allocate, within every limit that it knows."""
    amounts = [sys.maxsize]
    try:
        amounts.append(psutil.virtual_memory().available)
        usage = psutil.Process().memory_info()
        if max_resident_bytes is not None:
            amounts.append(max_resident_bytes - usage.rss)
        amounts += (limit - used for limit, used in _list_rlimits(usage))
        amounts += (limit - used for limit, used in _list_cgroup_limits(*_CGROUP_PATHS))
    except OSError as error:  # A limit that cannot be read on this host does not count.
        if error.errno in (errno.EMFILE, errno.ENFILE):
            raise
    return max(0, min(amounts))


def measure_total_memory(max_resident_bytes: int | None = None) -> int:
    """Return the lowest of the machine's memory, the process's limits and `max_resident_bytes`."""
    amounts = [max_resident_bytes or sys.maxsize]
    with contextlib.suppress(OSError):  # A limit that cannot be read on this host does not count.
        amounts.append(psutil.virtual_memory().total)
        usage = psutil.Process().memory_info()
        # These limits also count the mappings that are not resident.
        amounts += (max(limit - used, 0) + usage.rss for limit, used in _list_rlimits(usage))
        amounts += (limit for limit, _ in _list_cgroup_limits(*_CGROUP_PATHS))
    return min(amounts)


@_reuse_last_result(0.0)
def measure_spare_cpu_time() -> float:
    """Derived from the busy time, so that a sandbox that reports none has a fully idle host."""
    core_count = os.cpu_count() or 1
    return (core_count * time.monotonic() - _read_busy_time()) / min(core_count, 4)


@_reuse_last_result(0.0)
def measure_host_busy_time() -> float:
    """Return the mean time for which the host's cores were busy."""
    return _read_busy_time() / (os.cpu_count() or 1)


def _read_busy_time() -> float:
    times = psutil.cpu_times()
    return float(times.user + times.nice + times.system + times.irq + times.softirq + times.steal)


@_reuse_last_result(0.0)
def measure_cpu_wait_time() -> float:
    """Return the main thread's time on a run queue, which includes a cgroup's throttling."""
    return int(_read_first_line("/proc/self/schedstat").split()[1]) / 1e9


def _read_first_line(path: str) -> bytes:
    """A leader reads these counters several times a second, so this builds no file object."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 256).partition(b"\n")[0]
    finally:
        os.close(descriptor)


def _list_rlimits(usage: Any) -> Iterator[tuple[int, int]]:
    """Yield each resource limit on memory, and what it counts of psutil's `usage`."""
    for name, used in ((resource.RLIMIT_AS, usage.vms), (resource.RLIMIT_DATA, usage.data)):
        if (limit := resource.getrlimit(name)[0]) != resource.RLIM_INFINITY:
            yield limit, used


def _list_cgroup_limits(membership_path: Path, root: Path) -> Iterator[tuple[int, int]]:
    """Yield each limit and the mapped memory, for this process's cgroup and its ancestors."""
    for line in os.fsdecode(membership_path.read_bytes()).splitlines():
        _, controllers, name = line.split(":", 2)
        if controllers not in _CGROUP_FILES:
            continue
        limit_names, usage_names = _CGROUP_FILES[controllers]
        cgroup = Path(name.lstrip("/"))
        for path, limit_name in itertools.product((cgroup, *cgroup.parents), limit_names):
            directory = root / controllers / path
            with contextlib.suppress(FileNotFoundError):  # A container sees only its own cgroup.
                if (limit := (directory / limit_name).read_text().strip()).isdecimal():
                    usage = dict(
                        map(str.split, (directory / "memory.stat").read_text().splitlines())
                    )
                    yield int(limit), sum(int(usage.get(key, 0)) for key in usage_names)
