"""The disk of a real process: a locked data directory, two threads, and a watermark on tmpfs."""

import fcntl
import os
from contextlib import ExitStack
from pathlib import Path

from topicring.model.errors import TopicringError
from topicring.runtime.files import create_directory
from topicring.storage.data_directory import DataDirectory
from topicring.storage.file_system import translate_errors
from topicring.storage.os_file_system import OsFileSystem
from topicring.storage.threads import DiskThreads
from topicring.storage.watermark import WatermarkFile


class DirectoryLockedError(TopicringError):
    """Another process uses the data directory."""


class SystemDisk(DataDirectory):
    """Create it after any fork: it owns threads and file locks."""

    def __init__(
        self, data_directory: Path, watermark_path: Path, max_bytes: int | None = None
    ) -> None:
        directory = data_directory.absolute()
        self.watermark_path = str(watermark_path)
        with translate_errors(str(directory)), ExitStack() as locks:
            _lock_directory(directory, locks)
            watermark = self._watermark_file = WatermarkFile(watermark_path)
            locks.callback(watermark.close)
            super().__init__(OsFileSystem(), str(directory), watermark, DiskThreads, max_bytes)
            self._locks = locks.pop_all()

    def delete_watermark(self) -> None:
        """Call once the peer has left the exchange."""
        self._watermark_file.delete()

    def _release_locks(self) -> None:
        self._locks.close()


def _lock_directory(directory: Path, locks: ExitStack) -> None:
    create_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    locks.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        message = f"the data directory {directory} is in use by another process"
        raise DirectoryLockedError(message) from None
