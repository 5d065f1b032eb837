"""Durable file operations. A new or changed name is durable once its directory is synced.

An error never reads as absence here. `Path.glob`, `exists`, `is_dir` and `is_file` hide errors,
depending on the Python version, so the source uses `list_paths` and `path_exists` instead.
"""

import contextlib
import errno
import fnmatch
import functools
import os
import secrets
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

# Marks a file or directory that is not yet complete, or is being deleted.
TEMPORARY_SUFFIX = ".tmp"
# What `link` returns on a file system without hard links, such as FAT or some FUSE ones.
NO_LINK_ERRORS = frozenset({errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS})


def get_state_directory() -> Path:
    """Return where commands keep this user's state. Raises `OSError` for a user without a home."""
    try:
        return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "topicring"
    except RuntimeError as error:
        raise OSError("neither XDG_STATE_HOME nor HOME is set") from error


def is_out_of_space(error: OSError) -> bool:
    """Return whether the file system or the quota has no blocks or no inodes left."""
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def find_status(path: Path) -> os.stat_result | None:
    """Return None only if nothing is at `path`."""
    try:
        return path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return None


def path_exists(path: Path) -> bool:
    return find_status(path) is not None


def is_directory(path: Path) -> bool:
    return (status := find_status(path)) is not None and stat.S_ISDIR(status.st_mode)


def is_regular_file(path: Path) -> bool:
    return (status := find_status(path)) is not None and stat.S_ISREG(status.st_mode)


def is_file_at_path(opened: os.stat_result, path: Path | str) -> bool:
    """Return False if an open file was deleted, moved, replaced or hidden by a mount."""
    try:
        status = os.stat(path)  # noqa: PTH116 - every append calls this, and pathlib adds 3 calls.
    except (FileNotFoundError, NotADirectoryError):
        return False
    return status.st_ino == opened.st_ino and status.st_dev == opened.st_dev


def list_paths(directory: Path, pattern: str) -> list[Path]:
    """Return the entries of `directory` whose names match the shell-style `pattern`."""
    return sorted(path for path in directory.iterdir() if fnmatch.fnmatchcase(path.name, pattern))


@contextlib.contextmanager
def _sync_afterwards(directory: Path) -> Iterator[None]:
    """Opens `directory` first, so that a lack of file descriptors leaves nothing half done."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_directory(directory: Path) -> None:
    with _sync_afterwards(directory):
        pass


def create_directory(directory: Path) -> None:
    if not is_directory(directory):
        create_directory(directory.parent)
        with _sync_afterwards(directory.parent):
            directory.mkdir(mode=0o700, exist_ok=True)


@contextlib.contextmanager
def open_replacement(
    path: Path, temporary_path: Path, mode: int = 0o666, *, overwrite: bool = True
) -> Iterator[BinaryIO]:
    """Yield a new file at `temporary_path`, which becomes `path` only if the block succeeds.

    Syncs the content, but not the directory.
    """
    temporary_path.unlink(missing_ok=True)  # A crash may have left it.
    try:
        with open(temporary_path, "xb", opener=functools.partial(os.open, mode=mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        if overwrite:
            temporary_path.replace(path)
        else:
            _rename_exclusively(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)


def _rename_exclusively(source: Path, target: Path) -> None:
    """Give `source` the name `target`, or raise `FileExistsError`. Its old name may remain."""
    try:
        target.hardlink_to(source)
    except OSError as error:
        if error.errno not in NO_LINK_ERRORS:
            raise
        target.touch(0o600, exist_ok=False)  # Unlike a link, a crash can leave this empty.
        source.replace(target)


def write_output_file(path: Path, content: bytes) -> None:
    """Write a file that the user has named, which may also be a pipe or a device, durably."""
    with path.open("wb") as file:
        file.write(content)
        file.flush()
        if stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            os.fsync(file.fileno())
            sync_directory(path.resolve().parent)


def write_private_file(
    path: Path, content: bytes, *, overwrite: bool = True, owner_path: Path | None = None
) -> None:
    """Write `path` with mode 0600. Raises `FileExistsError` if it exists and not `overwrite`.

    Root gives the file to the owner of `owner_path`.
    """
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    with open_replacement(path, temporary_path, 0o600, overwrite=overwrite) as file:
        if owner_path and os.geteuid() == 0 and (status := owner_path.stat()).st_uid:
            os.fchown(file.fileno(), status.st_uid, status.st_gid)
        file.write(content)
    sync_directory(path.parent)
