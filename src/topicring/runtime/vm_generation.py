"""The hypervisor's count of the memory snapshots that this virtual machine has resumed from.

It is a field of the page that Linux maps as /dev/vmclock0 (include/uapi/linux/vmclock-abi.h). The
hypervisor raises it before any guest code runs again, so it is evidence that needs no clock.
"""

import logging
import mmap
import struct
from collections.abc import Callable
from pathlib import Path

logger = logging.getLogger(__name__)

DEVICE_PATH = Path("/dev/vmclock0")

_HEADER = struct.Struct("<4s4xH14xQ")  # The magic number, the version and the flags.
_MAGIC = b"VCLK"
_VERSION = 1
_HAS_GENERATION_FLAG = 1 << 8
_GENERATION_SLICE = slice(104, 112)


def open_vm_generation() -> Callable[[], bytes] | None:
    """Return a function that reads the counter without a system call; None if there is none."""
    try:
        with DEVICE_PATH.open("rb") as device:
            page = mmap.mmap(device.fileno(), mmap.PAGESIZE, prot=mmap.PROT_READ)
    except FileNotFoundError:
        return None
    except OSError as error:
        logger.warning("cannot map %s, so only clocks reveal a snapshot: %s", DEVICE_PATH, error)
        return None
    magic, version, flags = _HEADER.unpack_from(page)
    if (magic, version) != (_MAGIC, _VERSION) or not flags & _HAS_GENERATION_FLAG:
        return None
    return lambda: page[_GENERATION_SLICE]
