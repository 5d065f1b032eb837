"""Runs `topicring ARGUMENTS` with a wall clock offset, in seconds, that a file controls.

Usage: python skewed_clock.py OFFSET_FILE ARGUMENTS...

Only `time.time` and `time.time_ns` change. OpenSSL and `datetime.now` keep the real clock.
"""

import runpy
import sys
import time
from pathlib import Path


def set_clock_offset(offset_path, seconds):
    temporary_path = offset_path.with_suffix(".tmp")
    temporary_path.write_text(str(seconds))
    temporary_path.replace(offset_path)


def build_program(offset_path):
    return sys.executable, "-P", __file__, str(offset_path)


def main():
    offset_path = Path(sys.argv.pop(1))
    get_real_time_ns = time.time_ns
    time.time_ns = lambda: get_real_time_ns() + int(offset_path.read_text()) * 10**9
    time.time = lambda: time.time_ns() / 1e9
    runpy.run_module("topicring", run_name="__main__")


if __name__ == "__main__":
    main()
