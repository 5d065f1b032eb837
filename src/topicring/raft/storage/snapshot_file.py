"""A snapshot on disk: an immutable file of length-prefixed, compressed records."""

import struct
from collections import deque
from collections.abc import Iterator
from pathlib import Path

import msgspec
import zstandard

from topicring.model.ring import MemberId
from topicring.raft.core.state import SnapshotPoint
from topicring.raft.storage.disk import CorruptDataError, Snapshot
from topicring.raft.storage.records import decode_record, encode_record
from topicring.runtime.files import get_next_numbered_path, write_file

# Level 1 adds entropy coding, which doubles the time and saves under a tenth of keys and vectors.
COMPRESSION_LEVEL = -1

_PREFIX = "snapshot"
_LENGTH = struct.Struct("<I")


class SnapshotFile(msgspec.Struct, frozen=True, array_like=True):
    """The log's reference to a snapshot. A file without such a reference is garbage."""

    name: str
    point: SnapshotPoint
    byte_count: int


def write_snapshot(directory: Path, member_id: MemberId, snapshot: Snapshot) -> SnapshotFile:
    path = get_next_numbered_path(directory, _PREFIX)

    def encode_segments() -> Iterator[bytes]:
        compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
        for number, segment in enumerate(snapshot.segments):
            label = _format_label(member_id, snapshot.point, number)
            record = encode_record(label, compressor.compress(segment))
            yield _LENGTH.pack(len(record))
            yield record

    write_file(path, encode_segments())
    return SnapshotFile(path.name, snapshot.point, path.stat().st_size)


def read_snapshot(directory: Path, member_id: MemberId, reference: SnapshotFile) -> Snapshot:
    """Verify every segment now; decompress each one when the caller iterates."""
    path = directory / reference.name
    if not path.exists() or path.stat().st_size != reference.byte_count:
        raise CorruptDataError(f"{path} is missing, or does not have {reference.byte_count} bytes")
    payloads: deque[memoryview] = deque()
    with path.open("rb") as file:
        while prefix := file.read(_LENGTH.size):
            length = min(int.from_bytes(prefix, "little"), reference.byte_count)
            label = _format_label(member_id, reference.point, len(payloads))
            payloads.append(decode_record(label, file.read(length)))
    return Snapshot(reference.point, _decompress_segments(payloads))


def delete_other_snapshots(directory: Path, current: SnapshotFile) -> None:
    for path in directory.glob(f"{_PREFIX}-*"):
        if path.name != current.name:
            path.unlink()


def _decompress_segments(payloads: deque[memoryview]) -> Iterator[bytes]:
    decompressor = zstandard.ZstdDecompressor()
    while payloads:
        yield decompressor.decompress(payloads.popleft())


def _format_label(member_id: MemberId, point: SnapshotPoint, number: int) -> str:
    return f"member {member_id} snapshot {point.index} segment {number}"
