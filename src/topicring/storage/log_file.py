"""A replica's log file: its checkpoint, and then one record for each append.

A checkpoint writes a new file, and renames it over the old one. See README.md for the format.

Only the last append can be unsynced, so only it can be torn. An invalid record is therefore damage
if a valid one follows it, or if it starts below the *synced length* at the start of the file.
"""

import bisect
import enum
import errno
import struct
from array import array
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import xxhash
import zstandard

from topicring.protocol.raft_state import Entry, HardState, SnapshotPoint
from topicring.storage.disk import Identity
from topicring.storage.errors import CorruptDataError
from topicring.storage.file_system import MAX_UNSYNCED_BYTES, FileSystem, OpenFile
from topicring.storage.files import FileRef
from topicring.storage.records import (
    COMPRESSION_LEVEL,
    ENVELOPE_BYTES,
    FORMAT_VERSION,
    decode_record,
    encode_record,
)

_SYNCED_LENGTH_LABEL = "synced length"
_HEADER_OFFSET = ENVELOPE_BYTES + 8
_FRAME = struct.Struct("<8sIB?")  # The marker, the record's length, its kind, and if compressed.
_HEADER_MARKER = b"topicrng"
# A sync that does not grow the file needs no journal commit, and a quarter less CPU.
_PADDING_BYTES = 16 << 10
_MIN_COMPRESSED_BYTES = 4096  # A smaller record would save no page.
_READ_BYTES = 1 << 20
_BATCH_BYTES = 1 << 20


class LogHeader(msgspec.Struct, frozen=True, array_like=True):
    identity: Identity
    number: int  # One more than that of the file that it replaces.
    point: SnapshotPoint
    files: tuple[FileRef, ...]


class _Kind(enum.IntEnum):
    HEADER = 1
    CHUNK = 2
    APPEND = 3


class _Record(NamedTuple):
    offset: int
    end: int
    kind: int
    is_compressed: bool
    payload: memoryview

    def decompress(self) -> bytes | memoryview:
        return zstandard.decompress(self.payload) if self.is_compressed else self.payload


_APPEND_DECODER = msgspec.msgpack.Decoder(tuple[HardState, list[Entry]])


class LogFile:
    """One thread at a time may write. Any thread may read below `length`.

    After a failed write, it must be dropped and opened again.
    """

    header: LogHeader
    hard_state: HardState

    def __init__(self, handle: OpenFile, path: str) -> None:
        self.handle = handle
        self.path = path
        self.length = _HEADER_OFFSET  # The end of the last complete record.
        self.file_bytes = 0  # With the padding.
        self.last_index = 0
        self._marker = _HEADER_MARKER
        self._stated_length = 0  # The synced length that the file states.
        self._synced_length = 0
        self._chunks_offset = self._chunks_end = 0
        # Of each append that has an entry which no later one has replaced.
        self._first_indices = array("q")
        self._offsets = array("q")

    @classmethod
    def create(
        cls, file_system: FileSystem, path: str, header: LogHeader, chunks: Iterable[bytes]
    ) -> "LogFile":
        """Start a file. It is valid after `add_entries` and `finish`."""
        log = cls(file_system.create_file(path), path)
        encoded_header = msgspec.msgpack.encode(header)
        log._add_record(_Kind.HEADER, encoded_header)
        log._set_header(header, encoded_header)
        for chunk in chunks:
            log._add_record(_Kind.CHUNK, chunk)
        log._chunks_end = log.length
        return log

    def add_entries(self, hard_state: HardState, entries: Sequence[Entry]) -> None:
        """Like `append_entries`, but neither atomic nor synced."""
        start = byte_count = 0
        for stop, entry in enumerate(entries, 1):
            byte_count += len(entry.command)
            if byte_count >= _BATCH_BYTES and stop < len(entries):
                self.add_entries(hard_state, entries[start:stop])
                start, byte_count = stop, 0
        offset, batch = self.length, entries[start:]
        self._check_entries(batch)
        self._add_record(_Kind.APPEND, msgspec.msgpack.encode((hard_state, batch)))
        self._record_append(offset, hard_state, batch)

    def copy_appends(self, source: "LogFile", start: int, stop: int) -> None:
        """Add the entries after the checkpoint from the records of `source` in [start, stop)."""
        for record in source._reread_records(start, stop):
            hard_state, entries = _APPEND_DECODER.decode(record.decompress())
            point_index = self.header.point.index
            self.add_entries(hard_state, [entry for entry in entries if entry.index > point_index])

    def sync(self) -> None:
        self.handle.write_back(self._synced_length, self.length - self._synced_length)
        self.handle.sync()
        self._synced_length = self.length

    def finish(self) -> None:
        """Sync the file, and state that none of its records can be torn."""
        if self._stated_length < self.length:
            self._write_synced_length(self.length)
            self.sync()

    @classmethod
    def open(
        cls, file_system: FileSystem, path: str, *, is_writable: bool
    ) -> tuple["LogFile", list[Entry]]:
        """Verify the file, and also return the entries after its checkpoint."""
        if (status := file_system.find_status(path)) is None:
            raise CorruptDataError(f"{path} is missing")
        log = cls(file_system.open_file(path, is_writable=is_writable), path)
        log.file_bytes = status.byte_count
        if is_writable:
            # A killed process may have left an unsynced append. After a failed sync, the page cache
            # has one that the device lacks.
            log.handle.sync()
            log.handle.drop_cache(0, 0)
        entries = log._read_all_records()
        if log._has_torn_tail() and is_writable:
            log.handle.truncate(log.length)
            log.handle.sync()
            log.file_bytes = log.length
        return log, entries

    @classmethod
    def read_header(cls, file_system: FileSystem, path: str) -> LogHeader:
        """Verify only the first record."""
        log = cls(file_system.open_file(path), path)
        status = file_system.find_status(path)
        for record in log._read_records(_HEADER_OFFSET, status.byte_count if status else 0):
            return msgspec.msgpack.decode(record.decompress(), type=LogHeader)
        raise log._build_damage_error(_HEADER_OFFSET)

    def append_entries(self, hard_state: HardState, entries: Sequence[Entry]) -> None:
        """Store `hard_state` and `entries`, which replace all from `entries[0].index` on."""
        self._check_entries(entries)
        offset = self.length
        data = self._encode_record(_Kind.APPEND, msgspec.msgpack.encode((hard_state, entries)))
        end = offset + len(data)
        if end > self.file_bytes:
            if self._stated_length < offset:
                self._write_synced_length(offset)
            if len(data) < _PADDING_BYTES // 2:
                data += bytes(_PADDING_BYTES - len(data))
            self.file_bytes = offset + len(data)
        self.handle.write_at(offset, data)
        self.handle.sync()
        self.length = self._synced_length = end
        self._record_append(offset, hard_state, entries)

    def count_entry_bytes(self, first_index: int) -> int:
        return self.length - self.find_offset(max(first_index, self.header.point.index + 1))

    def find_offset(self, index: int) -> int:
        """Return the offset of the append that holds entry `index`, or else `length`."""
        if not self.header.point.index < index <= self.last_index:
            return self.length
        return self._offsets[bisect.bisect_right(self._first_indices, index) - 1]

    def read_entries(self, first_index: int, last_index: int) -> Iterator[Entry]:
        """Yield the entries between both indices. No append may replace any of them."""
        index = first_index
        if index > last_index:
            return
        for record in self._reread_records(self.find_offset(index), self.length):
            for entry in _APPEND_DECODER.decode(record.decompress())[1]:
                if entry.index == index and record.offset == self.find_offset(index):
                    yield entry
                    if (index := index + 1) > last_index:
                        return
        raise ValueError(f"last_index must be at most {self.last_index}, got {last_index}")

    def read_chunks(self) -> Iterator[bytes]:
        for record in self._read_synced_records(self._chunks_offset, self._chunks_end):
            yield bytes(record.decompress())

    def verify_records(self) -> Iterator[int]:
        """Read the records that exist now from the device, and yield the size of each."""
        stop = self.length
        self.handle.drop_cache(0, 0)
        for record in self._reread_records(_HEADER_OFFSET, stop):
            yield record.end - record.offset

    def _set_header(self, header: LogHeader, encoded_header: bytes | memoryview) -> None:
        """`encoded_header` is as stored: another release encodes `header` with other fields."""
        self.header, self.last_index = header, header.point.index
        # It differs between files, whose old blocks a file system may expose after a power loss.
        self._marker = xxhash.xxh3_64_digest(encoded_header)
        self._chunks_offset = self._chunks_end = self.length

    def _check_entries(self, entries: Sequence[Entry]) -> None:
        if not entries:
            return
        expected = max(self.header.point.index + 1, min(entries[0].index, self.last_index + 1))
        for index, entry in enumerate(entries, expected):
            if entry.index != index:
                raise ValueError(
                    f"entries must be consecutive: expected {index}, got {entry.index}"
                )

    def _record_append(self, offset: int, hard_state: HardState, entries: Sequence[Entry]) -> None:
        self.hard_state = hard_state
        if entries:
            if entries[0].index <= self.last_index:
                kept_count = bisect.bisect_left(self._first_indices, entries[0].index)
                del self._first_indices[kept_count:], self._offsets[kept_count:]
            self._offsets.append(offset)
            self._first_indices.append(entries[0].index)
            self.last_index = entries[-1].index

    def _write_synced_length(self, length: int) -> None:
        record = encode_record(_SYNCED_LENGTH_LABEL, length.to_bytes(8, "little"), FORMAT_VERSION)
        self.handle.write_at(0, record)
        self._stated_length = length

    def _encode_record(self, kind: _Kind, payload: bytes) -> bytes:
        # The leader has compressed the large commands of an append.
        if is_compressed := len(payload) >= _MIN_COMPRESSED_BYTES and kind != _Kind.APPEND:
            payload = zstandard.compress(payload, COMPRESSION_LEVEL)
        frame = _FRAME.pack(self._marker, ENVELOPE_BYTES + len(payload), kind, is_compressed)
        return frame + encode_record(_format_label(frame, self.length), payload, FORMAT_VERSION)

    def _add_record(self, kind: _Kind, payload: bytes) -> None:
        data = self._encode_record(kind, payload)
        self.handle.write_at(self.length, data)
        self.file_bytes = self.length = self.length + len(data)
        if self.length - self._synced_length >= MAX_UNSYNCED_BYTES:
            self.sync()

    def _read_all_records(self) -> list[Entry]:
        entries: list[Entry] = []
        for record in self._read_records(_HEADER_OFFSET, self.file_bytes):
            self.length = record.end
            if record.kind == _Kind.HEADER:
                encoded = record.decompress()
                self._set_header(msgspec.msgpack.decode(encoded, type=LogHeader), encoded)
            elif record.kind == _Kind.CHUNK:
                self._chunks_end = record.end
            else:
                hard_state, batch = _APPEND_DECODER.decode(record.decompress())
                if batch:
                    entries[batch[0].index - self.header.point.index - 1 :] = batch
                self._record_append(record.offset, hard_state, batch)
        self._stated_length = self._read_synced_length()
        if self.length < self._stated_length or self.length <= max(
            self._chunks_end, _HEADER_OFFSET
        ):
            raise self._build_damage_error(self.length)
        return entries

    def _read_synced_length(self) -> int:
        """Return 0 for an invalid one: its own write may have been torn."""
        try:
            record = self.handle.read_at(0, _HEADER_OFFSET)
            return int.from_bytes(decode_record(_SYNCED_LENGTH_LABEL, record), "little")
        except CorruptDataError:
            return 0

    def _has_torn_tail(self) -> bool:
        """Return whether more than padding follows the last record. Raise if a record does."""
        tail, start = self.handle.read_at(self.length, self.file_bytes - self.length), 0
        while (start := tail.find(self._marker, start + 1)) > 0:
            if any(self._read_records(self.length + start, self.file_bytes)):
                raise self._build_damage_error(self.length)
        return tail.count(0) < len(tail)

    def _reread_records(self, start: int, stop: int) -> Iterator[_Record]:
        """A running member can write an unreadable sector again, so that counts as damage."""
        try:
            yield from self._read_synced_records(start, stop)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise CorruptDataError(f"{self.path} is unreadable: {error}") from error

    def _read_synced_records(self, start: int, stop: int) -> Iterator[_Record]:
        for record in self._read_records(start, stop):
            start = record.end
            yield record
        if start < stop:
            raise self._build_damage_error(start)

    def _read_records(self, offset: int, stop: int) -> Iterator[_Record]:
        """Yield the records from `offset` on, up to `stop` or to the first invalid one."""
        window, window_offset = b"", offset

        def read_bytes(start: int, byte_count: int) -> bytes:
            nonlocal window, window_offset
            if start + byte_count > window_offset + len(window):
                window_offset = start
                window = self.handle.read_at(start, min(max(byte_count, _READ_BYTES), stop - start))
            return window[start - window_offset : start - window_offset + byte_count]

        while len(frame := read_bytes(offset, _FRAME.size)) == _FRAME.size:
            marker, length, kind, is_compressed = _FRAME.unpack(frame)
            end = offset + _FRAME.size + length
            if (
                marker != (_HEADER_MARKER if offset == _HEADER_OFFSET else self._marker)
                or end > stop
            ):
                return
            try:
                payload = decode_record(
                    _format_label(frame, offset), read_bytes(offset + _FRAME.size, length)
                )
            except CorruptDataError:
                return
            yield _Record(offset, end, kind, is_compressed, payload)
            offset = end

    def _build_damage_error(self, offset: int) -> CorruptDataError:
        return CorruptDataError(
            f"{self.path} is damaged: it has no valid record at offset {offset}"
        )


def _format_label(frame: bytes, offset: int) -> str:
    return f"log record {frame.hex()} at {offset}"
