"""Runs `topicring ARGUMENTS` with clock offsets, in seconds, that a file controls.

Usage: python skewed_clock.py OFFSET_FILE ARGUMENTS...

Only `time.time`, `time.time_ns` and `time.clock_gettime` change. OpenSSL, `datetime.now` and the
event loop's timers keep the real clocks.
"""

import mmap
import runpy
import struct
import sys
import time
from pathlib import Path

_OFFSETS = struct.Struct("dd")  # Of the wall clock and of the monotonic clock.


def set_clock_offset(offset_path, seconds, monotonic_seconds=0.0):
    """To stop a clock, pause its process, and lower the offset by the duration of the pause."""
    offset_path.touch()
    with offset_path.open("r+b") as file:
        file.write(_OFFSETS.pack(seconds, monotonic_seconds))


def build_program(offset_path, python=sys.executable):
    return python, "-P", __file__, str(offset_path)


def main():
    with Path(sys.argv.pop(1)).open("rb") as file:
        offsets = mmap.mmap(file.fileno(), _OFFSETS.size, access=mmap.ACCESS_READ)
    get_real_time_ns, read_real_clock = time.time_ns, time.clock_gettime
    time.time_ns = lambda: get_real_time_ns() + int(_OFFSETS.unpack(offsets)[0] * 1e9)
    time.time = lambda: time.time_ns() / 1e9
    time.clock_gettime = lambda clock: read_real_clock(clock) + _OFFSETS.unpack(offsets)[1]
    runpy.run_module("topicring", run_name="__main__")


if __name__ == "__main__":
    main()
