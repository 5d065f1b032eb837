"""A state as one stream of compressed chunks: a transfer of protocol 5, or a legacy snapshot."""

import struct
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import zstandard

from topicring.storage.errors import CorruptDataError
from topicring.storage.records import COMPRESSION_LEVEL, decode_record, encode_record

_LENGTH = struct.Struct("<I")


def encode_chunks(label: str, chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Yield one length-prefixed record for each chunk."""
    compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
    for number, chunk in enumerate(chunks):
        record = encode_record(_format_label(label, number), compressor.compress(chunk))
        yield _LENGTH.pack(len(record)) + record


@dataclass(frozen=True)
class ChunkStream:
    """The output of `encode_chunks`. Each iteration reads and verifies one chunk at a time."""

    label: str
    read_at: Callable[[int, int], bytes]  # Takes an offset and a byte count.
    byte_count: int

    def __iter__(self) -> Iterator[bytes]:
        offset = number = 0
        while offset < self.byte_count:
            label, start = _format_label(self.label, number), offset + _LENGTH.size
            offset = start + int.from_bytes(self.read_at(offset, _LENGTH.size), "little")
            if offset > self.byte_count:
                raise CorruptDataError(f"the record '{label}' is incomplete")
            yield zstandard.decompress(decode_record(label, self.read_at(start, offset - start)))
            number += 1


def _format_label(label: str, number: int) -> str:
    return f"{label} segment {number}"
