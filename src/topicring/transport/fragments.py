"""A large frame in parts, between which other frames can pass. From protocol version 7 on.

The frame's own header travels in its last part. So a request gets its call id only then, and one
that is abandoned earlier has certainly not reached its handler.
"""

from topicring.transport.frames import (
    FRAGMENT,
    HEADER,
    HEADER_BYTES,
    LAST_FRAGMENT,
    MAX_BODY_BYTES,
    ProtocolError,
    decode_header,
)

_OFFSET_BITS = 32
_FIELD_MASK = (1 << _OFFSET_BITS) - 1


def build_fragment_header(kind: int, frame_key: int, offset: int) -> bytes:
    """`frame_key` tells consecutive frames apart, and `offset` is the position in the body."""
    return HEADER.pack(kind, 0, (frame_key & _FIELD_MASK) << _OFFSET_BITS | offset)


class FragmentAssembler:
    """Collects one frame at a time. A fragment at offset 0 discards an unfinished frame."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._parts: list[bytes] = []
        self._next_argument = 0

    def add_fragment(self, kind: int, argument: int, data: bytes | memoryview) -> bytes | None:
        """Return the whole frame after its last fragment."""
        if not argument & _FIELD_MASK:
            self._parts, self.byte_count = [], 0
        elif argument != self._next_argument:
            return None  # No frame is better than one with a gap.
        self.byte_count += len(data) - (HEADER_BYTES if kind == LAST_FRAGMENT else 0)
        if self.byte_count > MAX_BODY_BYTES:
            raise ProtocolError(f"a fragmented body exceeds {MAX_BODY_BYTES} bytes")
        if kind == FRAGMENT:
            self._parts.append(bytes(data))
            self._next_argument = argument + len(data)
            return None
        if decode_header(data)[0] in (FRAGMENT, LAST_FRAGMENT):
            raise ProtocolError("a fragment contains a fragment")
        frame = b"".join((data[:HEADER_BYTES], *self._parts, data[HEADER_BYTES:]))
        self._parts, self.byte_count, self._next_argument = [], 0, 0
        return frame
