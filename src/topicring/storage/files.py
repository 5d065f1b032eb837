"""Immutable files, which hold the bulk of a replica's state. The store knows nothing of rows."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

import msgspec
import xxhash

from topicring.storage.errors import CorruptDataError


class FileRef(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Identifies a file by its content, so it is the same on every member."""

    digest: bytes  # XXH3-128.
    byte_count: int

    @property
    def name(self) -> str:
        return f"{self.digest.hex()}.file"


class StoredFile(Protocol):
    """Stays readable while it is referenced, also after the store has unlinked it.

    Any thread may use it. A read returns exactly the requested bytes, unverified. It raises
    `CorruptDataError` for a short file or an unreadable sector, and reports that damage itself.
    """

    ref: FileRef
    damage: str | None  # The first reported reason, until the file is repaired.
    is_optional: bool  # Set by a reader that can derive it again. It gives way to other data.

    def read_at(self, offset: int, byte_count: int) -> bytes:
        """Blocks, so the event loop must not call it."""

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Like `read_at`, and fills the contiguous `buffer` without a copy."""

    def try_read_at(self, offset: int, byte_count: int) -> bytes | None:
        """Return None unless all the bytes are in the page cache. It never blocks."""

    def prefetch(self, offset: int, byte_count: int) -> None:
        """Start to read into the page cache, so that several misses overlap. It may block."""

    def report_damage(self, reason: str) -> CorruptDataError:
        """Have the file repaired, and return the error for the caller to raise."""


class FileWriter(Protocol):
    """Its methods block, and raise `DiskFailedError`. Dropping it deletes an unfinished file."""

    def write(self, data: bytes | memoryview) -> None:
        """Append `data`, which is contiguous."""

    def finish(self) -> StoredFile:
        """Return the file. Only a checkpoint that names it makes it durable."""


class FileStore(Protocol):
    def create_file(self) -> FileWriter:
        """Blocks, and raises `DiskFailedError`. Any thread may call it."""


class Content(NamedTuple):
    """A state, or a part of one, as a checkpoint stores it and a load returns it."""

    chunks: Iterable[bytes]  # Opaque, a few MiB each at most. Every checkpoint writes all of them.
    files: Sequence[StoredFile] = ()  # Of any store. A checkpoint links them where it can.


def write_file(store: FileStore, parts: Iterable[bytes | memoryview]) -> StoredFile:
    writer = store.create_file()
    for part in parts:
        writer.write(part)
    return writer.finish()


class MemoryFile:
    """A `StoredFile` and its own `FileWriter`, for a state that is never stored."""

    ref: FileRef

    def __init__(self) -> None:
        self.data = bytearray()
        self.is_cached = True
        self.damage: str | None = None
        self.is_optional = False

    def write(self, data: bytes | memoryview) -> None:
        self.data += data

    def finish(self) -> "MemoryFile":
        self.ref = FileRef(xxhash.xxh3_128_digest(self.data), len(self.data))
        return self

    def read_at(self, offset: int, byte_count: int) -> bytes:
        if offset + byte_count > len(self.data):
            raise self.report_damage(f"it ends before offset {offset + byte_count}")
        return bytes(memoryview(self.data)[offset : offset + byte_count])

    def read_into(self, offset: int, buffer: memoryview) -> None:
        if buffer.nbytes:
            buffer.cast("B")[:] = self.read_at(offset, buffer.nbytes)

    def try_read_at(self, offset: int, byte_count: int) -> bytes | None:
        return self.read_at(offset, byte_count) if self.is_cached else None

    def prefetch(self, offset: int, byte_count: int) -> None:
        pass

    def report_damage(self, reason: str) -> CorruptDataError:
        self.damage = self.damage or reason
        return CorruptDataError(f"the file {self.ref.name} is damaged: {self.damage}")


class MemoryFileStore:
    def create_file(self) -> MemoryFile:
        return MemoryFile()
