"""How many workers a host can run, and what they divide among them."""

import contextlib
import math
import os
from pathlib import Path
from typing import NamedTuple

from topicring.model.worker_names import MAX_WORKER_COUNT
from topicring.runtime.files import create_directory
from topicring.runtime.host import measure_total_memory
from topicring.server.capacity import measure_disk_capacity
from topicring.server.settings import ProcessSettings
from topicring.storage.file_system import WORKERS_DIRECTORY

# `auto` gives each worker at least this much memory, and this much of a --max-disk.
MIN_AUTO_SHARE_BYTES = 1 << 30


class Limits(NamedTuple):
    memory_bytes: int
    disk_bytes: int

    def divide(self, count: int) -> "Limits":
        return Limits(self.memory_bytes // count, self.disk_bytes // count)


def measure_host_limits(settings: ProcessSettings) -> Limits:
    create_directory(settings.data_directory)
    return Limits(measure_total_memory(settings.max_memory_bytes), measure_host_disk(settings))


def measure_host_disk(settings: ProcessSettings) -> int:
    return measure_disk_capacity(settings, settings.data_directory / WORKERS_DIRECTORY)


def choose_worker_count(settings: ProcessSettings) -> int:
    """Return the count of `auto`. It follows totals, not what is free, so a restart keeps it."""
    byte_count = measure_total_memory(settings.max_memory_bytes)
    share_count = min(byte_count, settings.max_disk_bytes or byte_count) // MIN_AUTO_SHARE_BYTES
    quota = read_cpu_quota(Path("/proc/self/cgroup"), Path("/sys/fs/cgroup"))
    return max(1, int(min(len(os.sched_getaffinity(0)), quota, share_count, MAX_WORKER_COUNT)))


def read_cpu_quota(membership_path: Path, root: Path) -> float:
    """Return the cores to which this process's cgroup or an ancestor limits it, or infinity."""
    quotas = [math.inf]
    with contextlib.suppress(OSError):
        for line in os.fsdecode(membership_path.read_bytes()).splitlines():
            _, controllers, name = line.split(":", 2)
            names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if controllers else ("cpu.max",)
            cgroup = Path(name.lstrip("/"))
            for path in (cgroup, *cgroup.parents):
                directory = root / controllers / path
                with contextlib.suppress(OSError):  # It belongs to another controller.
                    quota, period = " ".join((directory / n).read_text() for n in names).split()
                    if quota.isdecimal():
                        quotas.append(int(quota) / int(period))
    return min(quotas)
