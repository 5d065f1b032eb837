"""Logs each stall of the event loop, with what every thread was running."""

import asyncio
import faulthandler
import logging
import os
import re
import threading
import time
from pathlib import Path
from typing import BinaryIO

logger = logging.getLogger(__name__)

# Set it to a number of milliseconds to find what holds the loop. It is off by default because its
# timers wake an idle peer about 600 times a second. See journal/event-loop-stalls.md.
THRESHOLD_VARIABLE = "TOPICRING_STALL_THRESHOLD_MS"
STALL_MESSAGE = "the event loop stalled"

_TICK_PERIOD = 0.002
_STACK_DEPTH = 6
# The calling thread's heading begins with "Current thread".
_THREAD_PATTERN = re.compile(r"^Thread (0x\w+).*\n((?:  .*\n)*)", re.MULTILINE)
_FRAME_PATTERN = re.compile(r'File "(.*)", line (\S+) in (.*)')


async def log_stalls() -> None:
    """Return at once unless THRESHOLD_VARIABLE is set."""
    if not (text := os.environ.get(THRESHOLD_VARIABLE)):
        return
    if not text.isdecimal() or not int(text):
        logger.warning("%s must be a positive integer, got %r", THRESHOLD_VARIABLE, text)
        return
    await _StallDetector(int(text) / 1000).run()


class _StallDetector:
    def __init__(self, threshold: float) -> None:
        self._threshold = threshold
        self._due_time = time.monotonic()
        self._stacks: dict[str, str] = {}
        self._stopped = threading.Event()

    async def run(self) -> None:
        threading.Thread(target=self._sample_stacks, name="stalls", daemon=True).start()
        try:
            while True:
                self._stacks, cpu_time = {}, time.thread_time()
                self._due_time = time.monotonic() + _TICK_PERIOD
                await asyncio.sleep(_TICK_PERIOD)
                if (duration := time.monotonic() - self._due_time) > self._threshold:
                    # With little CPU time, the loop waited for the GIL, a system call or a core.
                    cpu_ms = round(1000 * (time.thread_time() - cpu_time), 1)
                    fields = {"duration_ms": round(1000 * duration, 1), "cpu_ms": cpu_ms}
                    logger.warning(STALL_MESSAGE, extra=fields | {"stacks": self._stacks})
        finally:
            self._stopped.set()

    def _sample_stacks(self) -> None:
        """A call that holds the GIL delays the sample until it returns, and so appears in it."""
        with os.fdopen(os.memfd_create("stacks"), "r+b", buffering=0) as file:
            while not self._stopped.wait(self._threshold / 2):
                if not self._stacks and time.monotonic() - self._due_time > self._threshold / 2:
                    self._stacks = capture_stacks(file)


def capture_stacks(file: BinaryIO) -> dict[str, str]:
    """Return the innermost calls of every other thread, by its name. It overwrites `file`.

    `faulthandler` keeps the GIL, and creates no frame object. Python code that walks the frames of
    a running thread can crash the interpreter, and keeps their locals alive after they return.
    """
    file.truncate(file.seek(0))
    faulthandler.dump_traceback(file.fileno(), all_threads=True)
    file.seek(0)
    names = {thread.ident: thread.name for thread in threading.enumerate()}
    return {
        names.get(int(ident, 16), ident): " < ".join(
            f"{Path(path).name}:{line} {function}"
            for path, line, function in _FRAME_PATTERN.findall(frames)[:_STACK_DEPTH]
        )
        for ident, frames in _THREAD_PATTERN.findall(file.read().decode(errors="replace"))
    }
