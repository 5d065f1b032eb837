"""Durable file operations. A new or changed name is durable once its directory is synced."""

import contextlib
import functools
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

# Marks a file or directory that is not yet complete, or is being deleted.
TEMPORARY_SUFFIX = ".tmp"


def get_temporary_path(path: Path) -> Path:
    return path.with_name(path.name + TEMPORARY_SUFFIX)


def path_exists(path: Path) -> bool:
    """Unlike `Path.exists`, raise if the answer is unknown, as after an I/O error."""
    try:
        path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def is_file_at_path(descriptor: int, path: Path) -> bool:
    """Return False if the open file was deleted, moved or replaced, or hidden by a mount."""
    try:
        return os.path.samestat(os.fstat(descriptor), path.stat())
    except (FileNotFoundError, NotADirectoryError):
        return False


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def rename_path(source: Path, target: Path) -> None:
    source.replace(target)
    sync_directory(target.parent)
    if source.parent != target.parent:
        sync_directory(source.parent)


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
            # Unlike a rename, a link fails if the target exists.
            path.hardlink_to(temporary_path)
    finally:
        temporary_path.unlink(missing_ok=True)


def write_file(path: Path, chunks: Iterable[bytes]) -> None:
    """Replace the file at `path` atomically."""
    with open_replacement(path, get_temporary_path(path)) as file:
        file.writelines(chunks)
    sync_directory(path.parent)


def write_private_file(path: Path, content: bytes, *, overwrite: bool = True) -> None:
    """Write `path` with mode 0600. Raises `FileExistsError` if it exists and not `overwrite`."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    with open_replacement(path, temporary_path, 0o600, overwrite=overwrite) as file:
        file.write(content)
    sync_directory(path.parent)


def delete_directory(directory: Path) -> None:
    """Delete `directory` atomically."""
    temporary_path = get_temporary_path(directory)
    rename_path(directory, temporary_path)
    shutil.rmtree(temporary_path)


def list_numbered_paths(directory: Path, prefix: str) -> list[Path]:
    """Return the paths named `<prefix>-<number>`, in ascending order of number."""
    paths = [path for path in directory.glob(f"{prefix}-*") if _get_suffix(path).isdecimal()]
    return sorted(paths, key=lambda path: int(_get_suffix(path)))


def get_next_numbered_path(directory: Path, prefix: str) -> Path:
    paths = list_numbered_paths(directory, prefix)
    return directory / f"{prefix}-{int(_get_suffix(paths[-1])) + 1 if paths else 1}"


def _get_suffix(path: Path) -> str:
    return path.name.partition("-")[2]
