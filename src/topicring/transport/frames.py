"""The wire format: a length prefix, a fixed header and a MessagePack body."""

import struct
from collections.abc import Callable
from typing import Final

from topicring.model.versions import PROTOCOL_VERSION_7

# Two peers link if their ranges of versions overlap.
MIN_PROTOCOL_VERSION: Final = PROTOCOL_VERSION_7 - 1
PROTOCOL_VERSION: Final = PROTOCOL_VERSION_7
# Fits the largest reply: a page of 10,000 descriptors with maximal sources and metadata.
MAX_FRAME_BYTES: Final = 64 << 20

LENGTH: Final = struct.Struct("<I")
# Frame kind, method number (in a reply: the shed level), argument.
HEADER: Final = struct.Struct("<BBQ")
LENGTH_BYTES: Final = LENGTH.size
HEADER_BYTES: Final = HEADER.size
MAX_BODY_BYTES: Final = MAX_FRAME_BYTES - HEADER_BYTES

# Frame kinds, each with the meaning of its argument. Plain integers compare faster than an enum.
HELLO: Final = 0  # The protocol version. Every version's hello starts with this header.
REQUEST: Final = 1  # The call id.
REPLY: Final = 2  # The call id.
ERROR: Final = 3  # The call id. The body is (code, message).
MESSAGE: Final = 4
PING: Final = 5  # A sequence number.
PONG: Final = 6  # The ping's sequence number.
RING: Final = 7  # The ring id that the sender has adopted since its hello.
FINISH: Final = 8  # The sender has no pending call on the link, and will start none.
# From protocol version 7 on.
FRAGMENT: Final = 9  # Which frame, and the offset in its body. See fragments.py.
LAST_FRAGMENT: Final = 10  # The same.
EXPIRE: Final = 11  # The id of a call that has timed out, so that its reply is not sent.


class ProtocolError(Exception):
    """The other side sent a malformed frame."""


class UndecodableBodyError(ProtocolError):
    """Wraps any error of a decoder: also RecursionError, and what a type's own checks raise."""

    def __init__(self, cause: Exception) -> None:
        super().__init__(f"undecodable body: {cause}")


def decode_header(frame: bytes | memoryview) -> tuple[int, int, int]:
    try:
        return HEADER.unpack_from(frame)
    except struct.error:
        raise ProtocolError(f"a frame of {len(frame)} bytes has no header") from None


class FrameReader:
    """Splits a byte stream into frames. Memory follows the bytes received, not a claimed length."""

    __slots__ = ("_chunks", "handle_frame", "missing_bytes")

    def __init__(self, handle_frame: Callable[[bytes | memoryview], None]) -> None:
        self.handle_frame = handle_frame
        self._chunks: list[bytes] = []  # The start of an incomplete frame.
        self.missing_bytes = 0

    @property
    def has_partial_frame(self) -> bool:
        return bool(self._chunks)

    def feed_data(self, data: bytes) -> None:
        # Copying a slice of one small chunk is cheaper than creating a memoryview.
        view: bytes | memoryview = data
        if self._chunks:
            self._chunks.append(data)
            self.missing_bytes -= len(data)
            if self.missing_bytes > 0:
                return
            data = b"".join(self._chunks)
            self._chunks.clear()
            view = memoryview(data)
        start, size = 0, len(data)
        while start < size:
            end = start + LENGTH_BYTES
            if end <= size:
                (length,) = LENGTH.unpack_from(data, start)
                if length > MAX_FRAME_BYTES:
                    raise ProtocolError(f"frame length {length} exceeds {MAX_FRAME_BYTES}")
                end += length
            if end > size:
                self._chunks.append(data[start:])
                self.missing_bytes = end - size
                return
            self.handle_frame(view[start + LENGTH_BYTES : end])
            start = end
