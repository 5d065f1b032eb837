"""A snapshot on disk: an immutable file of length-prefixed, compressed records.

A transfer sends the same encoding.
"""

import struct
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import zstandard

from topicring.model.ring import MemberId
from topicring.protocol.raft_state import SnapshotPoint
from topicring.runtime.files import find_status, get_next_numbered_path, list_paths, write_file
from topicring.storage.disk import Snapshot
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.records import decode_record, encode_record

# Level 1 adds entropy coding, which doubles the time and saves under a tenth of keys and vectors.
COMPRESSION_LEVEL = -1

_PREFIX = "snapshot"
_LENGTH = struct.Struct("<I")

ByteReader = Callable[[int, int], bytes]  # Takes an offset and a byte count.


class SnapshotFile(msgspec.Struct, frozen=True, array_like=True):
    """The log's reference to a snapshot. A file without such a reference is garbage."""

    name: str
    point: SnapshotPoint
    byte_count: int


def encode_chunks(label: str, chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Yield one length-prefixed record for each chunk."""
    compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
    for number, chunk in enumerate(chunks):
        record = encode_record(f"{label} segment {number}", compressor.compress(chunk))
        yield _LENGTH.pack(len(record)) + record


@dataclass(frozen=True)
class ChunkFile:
    """The output of `encode_chunks`. Each iteration reads and verifies one chunk at a time."""

    label: str
    read_at: ByteReader
    byte_count: int

    def __iter__(self) -> Iterator[bytes]:
        return map(zstandard.decompress, _read_payloads(self.label, self.read_at, self.byte_count))


def write_snapshot(directory: Path, member_id: MemberId, snapshot: Snapshot) -> SnapshotFile:
    path = get_next_numbered_path(directory, _PREFIX)
    write_file(
        path, encode_chunks(_format_label(member_id, snapshot.point), _read_chunks(snapshot))
    )
    return SnapshotFile(path.name, snapshot.point, path.stat().st_size)


def read_snapshot(directory: Path, member_id: MemberId, reference: SnapshotFile) -> Snapshot:
    """Verify every chunk now; decompress each one when the caller iterates."""
    payloads = deque(read_snapshot_payloads(directory, member_id, reference))
    return Snapshot(reference.point, _decompress_chunks(payloads))


def read_snapshot_payloads(
    directory: Path, member_id: MemberId, reference: SnapshotFile
) -> Iterator[memoryview]:
    path = directory / reference.name
    if (status := find_status(path)) is None or status.st_size != reference.byte_count:
        raise CorruptDataError(f"{path} is missing, or does not have {reference.byte_count} bytes")
    label = _format_label(member_id, reference.point)
    with path.open("rb") as file:
        yield from _read_payloads(label, lambda _, count: file.read(count), status.st_size)


def delete_other_snapshots(directory: Path, current: SnapshotFile) -> None:
    for path in list_paths(directory, f"{_PREFIX}-*"):
        if path.name != current.name:
            path.unlink()


def _read_chunks(snapshot: Snapshot) -> Iterator[bytes]:
    """A caller may repeat a write after an `OSError`, but the chunks can be read only once."""
    try:
        yield from snapshot.chunks
    except OSError as error:
        raise DiskFailedError(f"cannot encode the snapshot: {error}") from error


def _decompress_chunks(payloads: deque[memoryview]) -> Iterator[bytes]:
    decompressor = zstandard.ZstdDecompressor()
    while payloads:
        yield decompressor.decompress(payloads.popleft())


def _read_payloads(label: str, read_at: ByteReader, byte_count: int) -> Iterator[memoryview]:
    offset = number = 0
    while offset < byte_count:
        length = min(int.from_bytes(read_at(offset, _LENGTH.size), "little"), byte_count)
        yield decode_record(f"{label} segment {number}", read_at(offset + _LENGTH.size, length))
        offset += _LENGTH.size + length
        number += 1


def _format_label(member_id: MemberId, point: SnapshotPoint) -> str:
    return f"member {member_id} snapshot {point.index}"
