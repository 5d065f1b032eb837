"""The watermark file: one small record on tmpfs, which survives the process but not the host.

It is named after the peer, not after a data directory, so it also judges a moved or copied
directory, and its lock admits one process per peer on this host.
"""

import contextlib
import fcntl
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

from topicring.model.errors import InvalidRequestError, TopicringError
from topicring.raft.storage.disk import CorruptDataError
from topicring.raft.storage.records import decode_record, encode_record
from topicring.runtime import files
from topicring.runtime.host import is_on_tmpfs, read_boot_id

DEFAULT_RUNTIME_DIRECTORY = Path("/dev/shm")
# One write within one page: a killed process completes it or does not start it.
FILE_BYTES = 512

_LEGACY_LABEL = "watermark"
_LEGACY_DIGEST_BYTES = 12
_LENGTH_BYTES = 2


class PeerRunningError(TopicringError):
    """Another process on this host runs the same peer."""


def get_watermark_path(runtime_directory: Path, exchange_id: str, peer_name: str) -> Path:
    name = quote(f"topicring-{os.geteuid()}-{exchange_id}-{peer_name}.watermark", safe="")
    return runtime_directory.absolute() / name


def get_legacy_watermark_path(data_directory: Path) -> Path:
    """Return the path that releases up to 0.3.0 used."""
    digest = hashlib.blake2b(bytes(data_directory.resolve()), digest_size=_LEGACY_DIGEST_BYTES)
    return DEFAULT_RUNTIME_DIRECTORY / f"topicring-{os.geteuid()}-{digest.hexdigest()}.watermark"


def check_runtime_directory(directory: Path) -> None:
    """On a disk, the watermark could be rolled back together with the data directory."""
    directory = directory.resolve()
    if not is_on_tmpfs(next(filter(files.path_exists, [directory, *directory.parents]))):
        raise InvalidRequestError(
            f"--runtime-dir {directory} is not on tmpfs; choose a directory that survives a "
            "restart of the peer but not of the host, such as /dev/shm or one below /run"
        )


def read_legacy_watermark(path: Path) -> bytes | None:
    try:
        descriptor = _open_own_file(path, os.O_RDONLY)
    except FileNotFoundError:
        return None
    try:
        return _read_record(descriptor, _LEGACY_LABEL)
    finally:
        os.close(descriptor)


def list_legacy_watermarks(own_path: Path) -> Iterator[tuple[Path, bytes | None]]:
    """Yield `own_path` and the readable watermarks of other directories, with their payloads."""
    pattern = f"topicring-{os.geteuid()}-{'[0-9a-f]' * 2 * _LEGACY_DIGEST_BYTES}.watermark"
    paths = (
        files.list_paths(own_path.parent, pattern) if files.is_directory(own_path.parent) else []
    )
    for path in {own_path, *paths}:
        with contextlib.suppress(OSError):  # Any user can create a file of such a name.
            yield path, read_legacy_watermark(path)


class WatermarkFile:
    """Holds the file's lock until `close`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        # The label is checksummed, so a record of another boot reads as absent.
        self._label = f"watermark of boot {read_boot_id()}"
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._descriptor = _open_locked_file(path)

    def read(self) -> bytes | None:
        return _read_record(self._descriptor, self._label)

    def write(self, watermark: bytes) -> None:
        record = encode_record(self._label, watermark)
        if _LENGTH_BYTES + len(record) > FILE_BYTES:
            raise ValueError(f"a watermark of {len(watermark)} bytes does not fit in {FILE_BYTES}")
        data = len(record).to_bytes(_LENGTH_BYTES, "little") + record
        if os.pwrite(self._descriptor, data, 0) != len(data):
            raise OSError("the write of the watermark was incomplete")

    def is_newer_than(self, path: Path) -> bool:
        return os.fstat(self._descriptor).st_mtime_ns > path.stat().st_mtime_ns

    def delete(self) -> None:
        if files.is_file_at_path(os.fstat(self._descriptor), self.path):
            self.path.unlink()

    def close(self) -> None:
        with contextlib.suppress(OSError):
            if os.fstat(self._descriptor).st_size == 0:
                self.delete()
        os.close(self._descriptor)
        self._descriptor = -1  # A late write must fail, and not reach a reused descriptor.


def _open_own_file(path: Path, flags: int) -> int:
    # Every user can write to /dev/shm, so another one could have created the file.
    descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    if os.fstat(descriptor).st_uid != os.geteuid():
        os.close(descriptor)
        raise PermissionError(f"the watermark file {path} belongs to another user")
    return descriptor


def _open_locked_file(path: Path) -> int:
    while True:
        with contextlib.ExitStack() as cleanup:
            descriptor = _open_own_file(path, os.O_RDWR | os.O_CREAT)
            cleanup.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise PeerRunningError(
                    f"another process on this host runs with the same credentials, and has locked "
                    f"{path}; stop it, or give this process credentials of its own"
                ) from None
            # The last holder may have deleted the file.
            if files.is_file_at_path(os.fstat(descriptor), path):
                cleanup.pop_all()
                return descriptor


def _read_record(descriptor: int, label: str) -> bytes | None:
    data = os.pread(descriptor, FILE_BYTES, 0)
    length = int.from_bytes(data[:_LENGTH_BYTES], "little")
    try:
        return bytes(decode_record(label, data[_LENGTH_BYTES : _LENGTH_BYTES + length]))
    except CorruptDataError:
        return None
