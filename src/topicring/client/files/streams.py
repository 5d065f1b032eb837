"""Whole reads and writes on streams that may be unbuffered, or non-blocking.

Any process that shares a pipe can make it non-blocking, so the flag is neither trusted nor changed.
"""

import io
import select
from typing import Any, BinaryIO


class BlockingReader(io.RawIOBase):
    """Waits where `stream` has no data yet, which the layers of `io` would take for its end."""

    def __init__(self, stream: Any) -> None:
        self._stream = stream

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while (byte_count := self._stream.readinto(buffer)) is None:
            select.select([self._stream], [], [])
        return int(byte_count)


def write_all(stream: BinaryIO, data: bytes) -> None:
    remainder = memoryview(data)
    while remainder:
        if byte_count := stream.write(remainder):
            remainder = remainder[byte_count:]
        else:
            select.select([], [stream], [])
