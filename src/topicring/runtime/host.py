"""Facts about the host, from Linux's /proc."""

import functools
import os
from pathlib import Path

_MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")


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
