"""Immutable files on a disk.

A new file is *staged* in a directory that no start reads. A checkpoint syncs it, and links it into
its own directory, so each copy of a replica is complete by itself and shares its blocks.
"""

import contextlib
import errno
import itertools
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import NoReturn, cast

import xxhash

from topicring.runtime.files import NO_LINK_ERRORS, TEMPORARY_SUFFIX
from topicring.storage.disk import get_margin_bytes
from topicring.storage.errors import CorruptDataError, DiskFailedError, DiskFullError
from topicring.storage.file_system import (
    MAX_UNSYNCED_BYTES,
    FileSystem,
    OpenFile,
    build_failure,
    delete_tree,
    is_at_path,
    translate_errors,
    use_temporary_path,
)
from topicring.storage.files import Content, FileRef, StoredFile

STAGING_NAME = "files" + TEMPORARY_SUFFIX
# The largest folio. `drop_cache` skips one that it covers only in part.
_BLOCK_BYTES = 2 << 20
_BYTES_PER_SPACE_CHECK = 1 << 20
_LINK_UNSUPPORTED_ERRORS = NO_LINK_ERRORS | {errno.EXDEV, errno.EMLINK}

_Releases = deque[tuple[OpenFile, str | None]]  # Each with its staged path.


class _ClosedHandle:
    def __getattr__(self, name: str) -> NoReturn:
        raise OSError(errno.EBADF, "the file of a corrupt copy was closed")


class DiskFile:
    """A `StoredFile`, and its own `FileWriter` until `finish`."""

    ref: FileRef

    def __init__(self, store: "DiskFileStore", handle: OpenFile, staged_path: str | None) -> None:
        self.damage: str | None = None
        self.is_optional = False
        self.handle = handle
        self.staged_path = staged_path
        self.is_synced = staged_path is None
        self.has_failed_sync = False  # Then only the page cache may have the content.
        self._store = store
        self._hash = xxhash.xxh3_128() if staged_path else None  # None once it takes no writes.
        self._byte_count = self._synced_count = self._checked_count = 0

    def __del__(self) -> None:
        # Freeing the blocks of a large file takes too long for the event loop.
        self._store.releases.append((self.handle, self.staged_path))

    def close(self) -> None:
        """Release a file that nothing may read any more, even if a reference cycle keeps it."""
        self._store.releases.append((self.handle, None))
        self.handle = cast(OpenFile, _ClosedHandle())

    def write(self, data: bytes | memoryview) -> None:
        if not (view := memoryview(data)).nbytes:
            return
        view, content_hash, self._hash = view.cast("B"), self._get_hash(), None
        try:
            with translate_errors(self._store.data_directory):
                for start in range(0, len(view), _BLOCK_BYTES):
                    content_hash.update(block := view[start : start + _BLOCK_BYTES])
                    self._write_block(block)
        except DiskFailedError:
            with contextlib.suppress(OSError):  # The error's traceback may keep this file for long.
                self.handle.truncate(0)
            raise
        self._hash = content_hash

    def finish(self) -> "DiskFile":
        self.ref, self._hash = FileRef(self._get_hash().digest(), self._byte_count), None
        return self

    def read_at(self, offset: int, byte_count: int) -> bytes:
        try:
            data = self.handle.read_at(offset, byte_count)
        except OSError as error:
            raise self._classify_error(error) from error
        if len(data) < byte_count:
            raise self.report_damage(f"it ends before offset {offset + byte_count}")
        return data

    def read_into(self, offset: int, buffer: memoryview) -> None:
        try:
            read_count = self.handle.read_into(offset, buffer.cast("B")) if buffer.nbytes else 0
        except OSError as error:
            raise self._classify_error(error) from error
        if read_count < buffer.nbytes:
            raise self.report_damage(f"it ends before offset {offset + buffer.nbytes}")

    def try_read_at(self, offset: int, byte_count: int) -> bytes | None:
        return self.handle.try_read_at(offset, byte_count)

    def prefetch(self, offset: int, byte_count: int) -> None:
        with contextlib.suppress(OSError):  # The read reports it.
            self.handle.prefetch(offset, byte_count)

    def report_damage(self, reason: str) -> CorruptDataError:
        self.damage = self.damage or reason
        return CorruptDataError(f"the file {self.ref.name} is damaged: {reason}")

    def sync(self) -> None:
        if not self.is_synced:
            try:
                self._sync_content()
            except OSError:
                self.has_failed_sync = True
                raise
            self.is_synced = True

    def adopt_content(self, other: "DiskFile") -> None:
        """Read from `other`, which has the same digest and is synced, from now on."""
        self._store.releases.append((self.handle, self.staged_path))
        self.handle, self.staged_path, self.damage = other.handle, None, other.damage
        self.is_synced, self.has_failed_sync = True, False

    def _get_hash(self) -> xxhash.xxh3_128:
        if self._hash is None:
            raise DiskFailedError(f"{self.staged_path} is finished, or a write to it has failed")
        return self._hash

    def _write_block(self, block: memoryview) -> None:
        end = self._byte_count + len(block)
        if end > self._checked_count:
            self._store.check_space(len(block))
            self._checked_count = end + _BYTES_PER_SPACE_CHECK
        self.handle.write_at(self._byte_count, block)
        self._byte_count = end
        if end - self._synced_count >= MAX_UNSYNCED_BYTES:
            self._sync_content()

    def _sync_content(self) -> None:
        self.handle.write_back(self._synced_count, self._byte_count - self._synced_count)
        self.handle.sync()
        self._synced_count = self._byte_count

    def _classify_error(self, error: OSError) -> Exception:
        if error.errno == errno.EIO:
            return self.report_damage(f"it is unreadable: {error}")
        return build_failure(self._store.data_directory, error)


class DiskFileStore:
    def __init__(
        self, file_system: FileSystem, data_directory: str, check_directory: Callable[[], None]
    ) -> None:
        self.data_directory = data_directory
        self.staging_directory = f"{data_directory}/{STAGING_NAME}"
        self.releases: _Releases = deque()  # Of the files that have lost their last reference.
        self._file_system = file_system
        self._check_directory = check_directory
        self._numbers = itertools.count(1)
        self._lock = threading.Lock()

    def create_file(self) -> DiskFile:
        with translate_errors(self.data_directory):
            path = self._choose_staged_path()
            return DiskFile(self, self._file_system.create_file(path), path)

    def stage_link(self, file: StoredFile, directory: str) -> StoredFile:
        """Return `file` under a staged name of its own, if it is staged or in `directory`."""
        if not isinstance(file, DiskFile) or file.has_failed_sync:
            return file
        source_path = file.staged_path or f"{directory}/{file.ref.name}"
        if not is_at_path(self._file_system, file.handle.inode, source_path):
            return file
        file.sync()
        if not self._try_link(source_path, path := self._choose_staged_path()):
            return file
        link = DiskFile(self, file.handle, None)
        link.ref, link.staged_path, link.damage = file.ref, path, file.damage
        return link

    def open_file(self, directory: str, ref: FileRef) -> DiskFile:
        path = f"{directory}/{ref.name}"
        status = self._file_system.find_status(path)
        if status is None or status.byte_count != ref.byte_count:
            raise CorruptDataError(f"{path} is missing, or does not have {ref.byte_count} bytes")
        file = DiskFile(self, self._file_system.open_file(path), None)
        file.ref = ref
        return file

    def check_space(self, byte_count: int) -> None:
        """Refuse a write that would leave the log no space: a failed append closes the replica."""
        self.free_released_files()
        free_bytes, total_bytes = self._file_system.measure_capacity(self.data_directory)
        if free_bytes - byte_count < get_margin_bytes(total_bytes) // 4:
            raise DiskFullError(
                f"the disk of {self.data_directory} is full: its last {free_bytes:,} bytes are "
                "kept for the log"
            )

    def add_to_directory(
        self, file: StoredFile, directory: str, list_sources: Callable[[], Iterable[str]]
    ) -> DiskFile:
        """Give the synced content of `file` its name in `directory`, which is not synced.

        Return `file`, or its copy if no directory of `list_sources` has a link to it.
        """
        path = f"{directory}/{file.ref.name}"
        if isinstance(file, DiskFile) and not file.has_failed_sync:
            if is_at_path(self._file_system, file.handle.inode, path):
                return file
            paths = (f"{source}/{file.ref.name}" for source in list_sources())
            for source_path in [file.staged_path] if file.staged_path else paths:
                if is_at_path(self._file_system, file.handle.inode, source_path):
                    file.sync()
                    if self._try_link(source_path, path):
                        return file
        with use_temporary_path(self._file_system, path) as temporary_path:
            copy = DiskFile(self, self._file_system.create_file(temporary_path), temporary_path)
            copy.staged_path = None  # Its release must not delete a later file at that path.
            try:
                for block in read_verified_blocks(file):
                    copy.write(block)
            except CorruptDataError as error:  # It is no damage of the stored replica.
                raise DiskFailedError(f"cannot copy a file to {directory}: {error}") from error
            copy.finish().sync()
            self._file_system.rename(temporary_path, path)
        return copy

    def unstage_file(self, file: DiskFile) -> None:
        """Call once a checkpoint names `file`, so that unlinking it there will free its space."""
        if file.staged_path:
            self.releases.append((file.handle, file.staged_path))
            file.staged_path = None

    def free_released_files(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                handle, path = self.releases.popleft()
                with contextlib.suppress(OSError):  # The next start deletes it.
                    if path and is_at_path(self._file_system, handle.inode, path):
                        self._file_system.delete_file(path)

    def delete_staged_files(self) -> None:
        delete_tree(self._file_system, self.staging_directory)

    def _choose_staged_path(self) -> str:
        with self._lock:
            self._check_directory()
            if self._file_system.find_status(self.staging_directory) is None:
                self._file_system.create_directory(self.staging_directory)
            return f"{self.staging_directory}/{next(self._numbers)}"

    def _try_link(self, source_path: str, path: str) -> bool:
        with use_temporary_path(self._file_system, path) as temporary_path:
            try:
                self._file_system.link(source_path, temporary_path)
            except OSError as error:
                if error.errno in _LINK_UNSUPPORTED_ERRORS:
                    return False
                raise
            self._file_system.rename(temporary_path, path)
        return True


def verify_content(content: Content) -> None:
    for file in content.files:
        deque(read_verified_blocks(file), 0)


def is_file_intact(file: StoredFile) -> bool:
    """Read all of `file`, which records any damage."""
    try:
        deque(read_verified_blocks(file), 0)
    except CorruptDataError:
        return False
    return True


def read_verified_blocks(file: StoredFile, *, is_uncached: bool = False) -> Iterator[bytes]:
    """Yield all of `file`. After the last block, raise `CorruptDataError` for a wrong digest."""
    content_hash, byte_count = xxhash.xxh3_128(), file.ref.byte_count
    for offset in range(0, byte_count, _BLOCK_BYTES):
        if is_uncached and isinstance(file, DiskFile):
            file.handle.drop_cache(offset, _BLOCK_BYTES)
        content_hash.update(block := file.read_at(offset, min(_BLOCK_BYTES, byte_count - offset)))
        yield block
    if content_hash.digest() != file.ref.digest:
        raise file.report_damage("it fails its checksum")
