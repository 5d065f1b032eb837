"""The system calls of the storage code, and the sequences of them that several modules use.

The simulator replaces `FileSystem`, and runs everything above it unchanged. Every method blocks and
raises `OSError`. An error never reads as absence.
"""

import contextlib
from collections.abc import Hashable, Iterator
from typing import NamedTuple, Protocol

from topicring.runtime.files import TEMPORARY_SUFFIX, is_out_of_space
from topicring.storage.errors import DiskFailedError, DiskFullError

# On ext4, the sync of one file delays that of all others, so a large file is synced in parts.
MAX_UNSYNCED_BYTES = 8 << 20

# In the data directory of a host's first worker: those of the others, which count for themselves.
WORKERS_DIRECTORY = "workers"


class FileStatus(NamedTuple):
    inode: Hashable
    is_directory: bool
    byte_count: int
    change_time: int  # Of a directory: it changes with its entries, at a coarse resolution.


class OpenFile(Protocol):
    """Closes with its last reference, so no thread can use a descriptor that was reused."""

    inode: Hashable

    def read_at(self, offset: int, byte_count: int) -> bytes:
        """Return fewer bytes only at the end of the file."""

    def read_into(self, offset: int, buffer: memoryview) -> int:
        """Like `read_at`. Return the number of bytes."""

    def try_read_at(self, offset: int, byte_count: int) -> bytes | None:
        """Return all of the bytes from the page cache, or None. It neither blocks nor raises."""

    def prefetch(self, offset: int, byte_count: int) -> None: ...

    def drop_cache(self, offset: int, byte_count: int) -> None:
        """Make the next read of these synced bytes come from the device."""

    def write_at(self, offset: int, data: bytes | memoryview) -> None: ...

    def truncate(self, byte_count: int) -> None: ...

    def write_back(self, offset: int, byte_count: int) -> None:
        """Before a large `sync`: write these bytes in pieces, between which other syncs can pass.

        It makes nothing durable. A failure counts as that of the sync, which may not report it.
        """

    def sync(self) -> None:
        """Make the content and the size durable. After a failure, a repeat proves nothing."""


class FileSystem(Protocol):
    """A change of a directory's entries is atomic, and durable once that directory is synced."""

    def open_file(self, path: str, *, is_writable: bool = False) -> OpenFile: ...

    def create_file(self, path: str) -> OpenFile:
        """Raises `FileExistsError` instead of changing a file, which may have other links."""

    def find_status(self, path: str) -> FileStatus | None:
        """Return None only if nothing is at `path`."""

    def list_names(self, directory: str) -> list[str]:
        """Return the entries of `directory`, sorted."""

    def create_directory(self, path: str) -> None: ...

    def sync_directory(self, path: str) -> None: ...

    def rename(self, source: str, target: str) -> None:
        """Both are in one directory."""

    def link(self, source: str, target: str) -> None: ...

    def delete_file(self, path: str) -> None: ...

    def delete_directory(self, path: str) -> None:
        """Delete an empty directory."""

    def measure_capacity(self, path: str) -> tuple[int, int]:
        """Return the free and the total bytes of the volume."""


def build_failure(directory: str, error: OSError) -> DiskFailedError:
    error_type = DiskFullError if is_out_of_space(error) else DiskFailedError
    return error_type(f"disk operation failed in {directory}: {error}")


@contextlib.contextmanager
def translate_errors(directory: str) -> Iterator[None]:
    """Raise `DiskFailedError` in place of `OSError`."""
    try:
        yield
    except OSError as error:
        raise build_failure(directory, error) from error


def is_at_path(file_system: FileSystem, inode: Hashable, path: str) -> bool:
    """Return False if the file was deleted, moved, replaced or hidden by a mount."""
    return (status := file_system.find_status(path)) is not None and status.inode == inode


def delete_tree(file_system: FileSystem, path: str) -> None:
    """Delete the file or directory at `path`, if there is one. It is neither atomic nor synced."""
    if (status := file_system.find_status(path)) is None:
        return  # On a read-only volume, a deletion fails without a file too.
    if status.is_directory:
        for name in file_system.list_names(path):
            delete_tree(file_system, f"{path}/{name}")
        file_system.delete_directory(path)
    else:
        file_system.delete_file(path)


@contextlib.contextmanager
def use_temporary_path(file_system: FileSystem, path: str) -> Iterator[str]:
    """Yield a free path beside `path`. After a failure, delete what the block left there."""
    temporary_path = path + TEMPORARY_SUFFIX
    delete_tree(file_system, temporary_path)
    try:
        yield temporary_path
    except Exception:
        with contextlib.suppress(OSError):  # The first error has the better message.
            delete_tree(file_system, temporary_path)
        raise


@contextlib.contextmanager
def truncate_after_failure(file_system: FileSystem, path: str) -> Iterator[None]:
    """Empty the file that the block creates at `path`, unless it has been renamed.

    Deleting it frees no space while the error's traceback keeps its descriptor open.
    """
    try:
        yield
    except Exception:
        with contextlib.suppress(OSError):  # The first error has the better message.
            file_system.open_file(path, is_writable=True).truncate(0)
        raise


def rename_durably(file_system: FileSystem, source: str, target: str) -> None:
    file_system.rename(source, target)
    file_system.sync_directory(target.rpartition("/")[0])


def measure_files(file_system: FileSystem, directory: str) -> dict[Hashable, int]:
    """Return the size of each file below `directory`, by inode. Others may change it meanwhile."""
    sizes: dict[Hashable, int] = {}
    with contextlib.suppress(OSError):
        for name in file_system.list_names(directory):
            with contextlib.suppress(OSError):
                path = f"{directory}/{name}"
                if (status := file_system.find_status(path)) is None:
                    continue
                if not status.is_directory:
                    sizes[status.inode] = status.byte_count
                elif name != WORKERS_DIRECTORY:
                    sizes |= measure_files(file_system, path)
    return sizes
