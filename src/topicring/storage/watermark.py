"""The watermark file: one small record on tmpfs, which survives the process but not the host.

It is named after the peer, not after a data directory, so it also judges a moved or copied
directory, and its lock admits one process per peer on this host.
"""

import contextlib
import fcntl
import logging
import os
from pathlib import Path
from urllib.parse import quote

from topicring.model.errors import InvalidRequestError, TopicringError
from topicring.runtime import files
from topicring.runtime.host import is_on_tmpfs, read_boot_id
from topicring.runtime.vm_generation import open_vm_generation
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.records import decode_record, encode_record

logger = logging.getLogger(__name__)

DEFAULT_RUNTIME_DIRECTORY = Path("/dev/shm")
# One write within one page: a killed process completes it or does not start it.
FILE_BYTES = 512

_LENGTH_BYTES = 2


class PeerRunningError(TopicringError):
    """Another process on this host runs the same peer."""


def get_watermark_path(runtime_directory: Path, exchange_id: str, peer_name: str) -> Path:
    name = quote(f"topicring-{os.geteuid()}-{exchange_id}-{peer_name}.watermark", safe="")
    return runtime_directory.absolute() / name


def check_runtime_directory(directory: Path) -> None:
    """On a disk, the watermark could be rolled back together with the data directory."""
    directory = directory.resolve()
    if not is_on_tmpfs(next(filter(files.path_exists, [directory, *directory.parents]))):
        raise InvalidRequestError(
            f"--runtime-dir {directory} is not on tmpfs; choose a directory that survives a "
            "restart of the peer but not of the host, such as /dev/shm or one below /run"
        )


class WatermarkFile:
    """Holds the file's lock until `close`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._read_generation = open_vm_generation()
        self.has_vm_resumed = self._is_generation_outdated if self._read_generation else None
        self._update_label()
        self._descriptor = _open_locked_file(path)
        self._is_deleted = False
        self._was_taken = False

    def _update_label(self) -> None:
        """The label is checksummed, so a record of another boot or generation reads as absent."""
        self._label = f"watermark of boot {read_boot_id()}"
        self._generation = self._read_generation() if self._read_generation else b""
        if any(self._generation):
            self._label += f" and generation {self._generation.hex()}"

    def _is_generation_outdated(self) -> bool:
        return self._read_generation is not None and self._read_generation() != self._generation

    def read(self) -> bytes | None:
        if self._is_generation_outdated():
            return None
        data = os.pread(self._descriptor, FILE_BYTES, 0)
        length = int.from_bytes(data[:_LENGTH_BYTES], "little")
        try:
            return bytes(decode_record(self._label, data[_LENGTH_BYTES : _LENGTH_BYTES + length]))
        except CorruptDataError:
            return None

    def write(self, watermark: bytes) -> None:
        record = encode_record(self._label, watermark)
        if _LENGTH_BYTES + len(record) > FILE_BYTES:
            raise ValueError(f"a watermark of {len(watermark)} bytes does not fit in {FILE_BYTES}")
        data = len(record).to_bytes(_LENGTH_BYTES, "little") + record
        if os.pwrite(self._descriptor, data, 0) != len(data):
            raise OSError("the write of the watermark was incomplete")

    def check_lock(self) -> None:
        self._restore_lock()
        if self._was_taken:
            raise DiskFailedError(
                f"the watermark {self.path} was deleted, and another process has since run with "
                "the same credentials; this one will continue under another member id"
            )

    def claim_lock(self) -> None:
        self._restore_lock()
        self._was_taken = False
        if self._is_generation_outdated():
            self._update_label()

    def _restore_lock(self) -> None:
        try:
            self.recreate_if_unlinked()
        except (OSError, PeerRunningError) as error:
            raise DiskFailedError(f"cannot create the deleted watermark again: {error}") from error

    def recreate_if_unlinked(self) -> None:
        """Create and lock the file again, as after logind's RemoveIPC, which also frees the lock.

        If another process has taken the path meanwhile, set `_was_taken`, and give up the record.
        Raises `PeerRunningError` while that process runs.
        """
        if self._is_deleted or os.fstat(self._descriptor).st_nlink:
            return
        try:
            descriptor = _open_locked_file(self.path)
        except PeerRunningError:
            self._was_taken = True
            raise
        except OSError:
            return  # The next call tries again. Meanwhile, another process would get a new id.
        record = os.pread(self._descriptor, FILE_BYTES, 0)
        os.close(self._descriptor)
        self._descriptor = descriptor
        self._was_taken |= os.fstat(descriptor).st_size > 0
        if not self._was_taken:
            os.pwrite(descriptor, record, 0)
        logger.warning(
            "the watermark %s was deleted, and is locked again; if a logout deletes it, set "
            "RemoveIPC=no in logind.conf, or run the peer as a system user",
            self.path,
        )

    def delete(self) -> None:
        self._is_deleted = True
        if files.is_file_at_path(os.fstat(self._descriptor), self.path):
            self.path.unlink()

    def close(self) -> None:
        with contextlib.suppress(OSError, PeerRunningError):
            self.recreate_if_unlinked()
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
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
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
