"""The `FileSystem` of a real process."""

# Each method is one system call on a path that is already a string.
# ruff: noqa: PTH102, PTH105, PTH106, PTH108, PTH116, PTH208

import ctypes
import errno
import functools
import logging
import os
import shutil
import stat
import time
from collections.abc import Callable, Hashable
from typing import TypeVar

from topicring.storage.file_system import FileStatus

logger = logging.getLogger(__name__)

T = TypeVar("T")

_DESCRIPTOR_RETRY_DELAY = 0.05
# A Python that was built for a glibc before 2.26, as conda-forge's is, has no `preadv2`.
_HAS_NONBLOCKING_READS = hasattr(os, "RWF_NOWAIT")
# A sync of the log waits for one such piece of each peer that shares the device.
WRITE_BACK_BYTES = 256 << 10
_WRITE_AND_WAIT = 7  # SYNC_FILE_RANGE_WAIT_BEFORE | _WRITE | _WAIT_AFTER
_UNSUPPORTED_ERRORS = errno.ENOSYS, errno.EINVAL, errno.EOPNOTSUPP, errno.EPERM  # In sandboxes.


@functools.cache
def _load_sync_file_range() -> Callable[[int, int, int, int], int]:
    function = ctypes.CDLL(None, use_errno=True).sync_file_range
    function.argtypes = ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint
    return function


class OsFile:
    def __init__(self, path: str, flags: int) -> None:
        self._descriptor = -1
        self._descriptor = _wait_for_descriptor(lambda: os.open(path, flags, 0o666))
        self.inode: Hashable = _get_inode(os.fstat(self._descriptor))
        # Every reader asks for exactly what it needs. Readahead would evict other queries' blocks.
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_RANDOM)

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        if self._descriptor >= 0:
            try:  # noqa: SIM105 - at the exit of the interpreter, modules may be gone.
                close(self._descriptor)
            except OSError:
                pass  # Only a sync makes a write count.

    def read_at(self, offset: int, byte_count: int) -> bytes:
        data = os.pread(self._descriptor, byte_count, offset)
        while len(data) < byte_count:
            if not (rest := os.pread(self._descriptor, byte_count - len(data), offset + len(data))):
                break
            data += rest
        return data

    def read_into(self, offset: int, buffer: memoryview) -> int:
        read_count = 0
        while read_count < len(buffer):
            count = os.preadv(self._descriptor, [buffer[read_count:]], offset + read_count)
            if not count:
                break
            read_count += count
        return read_count

    def try_read_at(self, offset: int, byte_count: int) -> bytes | None:
        if not _HAS_NONBLOCKING_READS:
            return None
        buffer = bytearray(byte_count)
        try:
            read_count = os.preadv(self._descriptor, [buffer], offset, os.RWF_NOWAIT)
        except OSError:  # Also on a file system without RWF_NOWAIT, such as tmpfs.
            return None
        return bytes(buffer) if read_count == byte_count else None

    def prefetch(self, offset: int, byte_count: int) -> None:
        os.posix_fadvise(self._descriptor, offset, byte_count, os.POSIX_FADV_WILLNEED)

    def drop_cache(self, offset: int, byte_count: int) -> None:
        os.posix_fadvise(self._descriptor, offset, byte_count, os.POSIX_FADV_DONTNEED)

    def write_at(self, offset: int, data: bytes | memoryview) -> None:
        written_count = os.pwrite(self._descriptor, data, offset)
        while written_count < len(data):
            rest = memoryview(data)[written_count:]
            written_count += os.pwrite(self._descriptor, rest, offset + written_count)

    def truncate(self, byte_count: int) -> None:
        os.ftruncate(self._descriptor, byte_count)

    def write_back(self, offset: int, byte_count: int) -> None:
        for start in range(offset, offset + byte_count, WRITE_BACK_BYTES):
            if _load_sync_file_range()(self._descriptor, start, WRITE_BACK_BYTES, _WRITE_AND_WAIT):
                if (code := ctypes.get_errno()) in _UNSUPPORTED_ERRORS:
                    return
                raise OSError(code, os.strerror(code))

    def sync(self) -> None:
        os.fdatasync(self._descriptor)


class OsFileSystem:
    def open_file(self, path: str, *, is_writable: bool = False) -> OsFile:
        return OsFile(path, os.O_RDWR if is_writable else os.O_RDONLY)

    def create_file(self, path: str) -> OsFile:
        return OsFile(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)

    def find_status(self, path: str) -> FileStatus | None:
        try:
            status = os.lstat(path)
            is_directory = stat.S_ISDIR(status.st_mode)  # So no deletion follows a symbolic link.
            if stat.S_ISLNK(status.st_mode):
                status = os.stat(path)
        except (FileNotFoundError, NotADirectoryError):
            return None
        return FileStatus(_get_inode(status), is_directory, status.st_size, status.st_mtime_ns)

    def list_names(self, directory: str) -> list[str]:
        return sorted(_wait_for_descriptor(lambda: os.listdir(directory)))

    def create_directory(self, path: str) -> None:
        os.mkdir(path)

    def sync_directory(self, path: str) -> None:
        descriptor = _wait_for_descriptor(lambda: os.open(path, os.O_RDONLY | os.O_DIRECTORY))
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def rename(self, source: str, target: str) -> None:
        os.replace(source, target)

    def link(self, source: str, target: str) -> None:
        os.link(source, target)

    def delete_file(self, path: str) -> None:
        os.unlink(path)

    def delete_directory(self, path: str) -> None:
        os.rmdir(path)

    def measure_capacity(self, path: str) -> tuple[int, int]:
        usage = shutil.disk_usage(path)
        return usage.free, usage.total


def _get_inode(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino


def _wait_for_descriptor(call: Callable[[], T]) -> T:
    """Repeat `call` while it fails with EMFILE or ENFILE, which say nothing about the disk."""
    has_warned = False
    while True:
        try:
            return call()
        except OSError as error:
            if error.errno not in (errno.EMFILE, errno.ENFILE):
                raise
            if not has_warned:
                has_warned = True
                logger.warning("waiting for a file descriptor (%s); raise `ulimit -n`", error)
        time.sleep(_DESCRIPTOR_RETRY_DELAY)
