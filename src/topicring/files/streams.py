"""Whole reads and writes on streams that may be unbuffered, or non-blocking.

Any process that shares a pipe can make it non-blocking, so the flag is neither trusted nor changed.
"""

import io
import os
import re
import select
from pathlib import Path
from typing import Any, BinaryIO

_DESCRIPTOR_PATTERN = re.compile(r"/(?:dev|proc/[0-9]+(?:/task/[0-9]+)?)/fd/[0-9]+")
_MAX_LINK_COUNT = 40  # As in Linux.


class BlockingReader(io.RawIOBase):
    """Waits where `stream` has no data yet, which the layers of `io` would take for its end."""

    def __init__(self, stream: Any) -> None:
        self._stream = stream
        self._has_ended = False  # A terminal reports its end only once.

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        """Fill `buffer` unless the stream ends, so that one `peek` sees a whole signature."""
        remainder = memoryview(buffer)
        while remainder and not self._has_ended:
            if (byte_count := self._stream.readinto(remainder)) is None:
                select.select([self._stream], [], [])
            else:
                self._has_ended = byte_count == 0
                remainder = remainder[byte_count:]
        return len(buffer) - len(remainder)


class BlockingWriter(io.RawIOBase):
    """Writes all bytes to `stream`, for a caller such as `GzipFile` that ignores a short write."""

    def __init__(self, stream: BinaryIO) -> None:
        self._stream = stream

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._stream.fileno()

    def isatty(self) -> bool:
        return self._stream.isatty()

    def write(self, data: Any) -> int:
        write_all(self._stream, data)
        return len(data)


def write_all(stream: BinaryIO, data: bytes) -> None:
    remainder = memoryview(data)
    while remainder:
        if byte_count := stream.write(remainder):
            remainder = remainder[byte_count:]
        else:
            select.select([], [stream], [])


def find_descriptor_path(path: Path) -> Path | None:
    """Return the entry of a file descriptor table that `path` names, as /dev/stderr does."""
    for _ in range(_MAX_LINK_COUNT):
        path = Path(os.path.realpath(path.parent), path.name)
        if _DESCRIPTOR_PATTERN.fullmatch(str(path)):
            return path
        try:
            path = path.parent / path.readlink()
        except OSError:  # Not a link. Opening the path reports any other error.
            break
    return None
