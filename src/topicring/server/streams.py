"""A standard error that never blocks the peer, whatever its reader does."""

import asyncio
import atexit
import io
import math
import os
import queue
import select
import sys
import threading
import time
from typing import Any, NoReturn

MAX_QUEUED_WRITES = 4096
_FLUSH_TIMEOUT = 1.0
_WARNING_DURATION = 3600.0


class QueuedOutput(io.RawIOBase):
    """Writes to `descriptor` on a thread. Drops what does not fit in the queue, or fails."""

    def __init__(self, descriptor: int) -> None:
        self._dropped_count = 0
        self._dropped_at = -math.inf
        self._descriptor = descriptor
        # An event is set once all earlier data is written.
        self._queue: queue.SimpleQueue[bytes | threading.Event] = queue.SimpleQueue()
        threading.Thread(target=self._write_queue, name="stderr", daemon=True).start()

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        if self._queue.qsize() < MAX_QUEUED_WRITES:
            self._queue.put(bytes(data))
        else:
            self._record_loss()
        return len(data)

    def flush(self) -> None:
        """Wait briefly, so that an exit loses no output. The event loop never waits."""
        if not (sys.is_finalizing() or _is_in_event_loop()):
            is_written = threading.Event()
            self._queue.put(is_written)
            is_written.wait(_FLUSH_TIMEOUT)

    def describe_losses(self) -> str | None:
        if time.monotonic() > self._dropped_at + _WARNING_DURATION:
            return None
        return (
            f"{self._dropped_count:,} log lines were dropped, because standard error is blocked, "
            "closed or full; check its reader or its disk"
        )

    def _record_loss(self) -> None:
        self._dropped_count += 1
        self._dropped_at = time.monotonic()

    def _write_queue(self) -> None:
        while True:
            if isinstance(item := self._queue.get(), threading.Event):
                item.set()
                continue
            try:
                self._write_fully(item)
            except OSError:
                self._record_loss()

    def _write_fully(self, data: bytes) -> None:
        while data:
            try:
                data = data[os.write(self._descriptor, data) :]
            except BlockingIOError:  # Another process that shares the pipe may have set O_NONBLOCK.
                select.select([], [self._descriptor], [])


def _is_in_event_loop() -> bool:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return False
    return True


def replace_standard_error() -> QueuedOutput:
    """Warnings and tracebacks bypass `logging`, so the stream itself is replaced."""
    output = QueuedOutput(2)
    stream: Any = output
    sys.stderr = io.TextIOWrapper(stream, "utf-8", "backslashreplace", write_through=True)
    atexit.register(output.flush)
    return output


def exit_process(exit_code: int) -> NoReturn:
    """Exit without joining threads. A download or a merge may run for minutes after a stop."""
    sys.stderr.flush()
    os._exit(exit_code)
