"""The replica in a data directory, with blocking operations.

A replica is a directory `replica-<number>` with a log and a snapshot. It appears and disappears by
a rename, and the highest number is the current one.
"""

import errno
import os
import shutil
import sqlite3
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from topicring.protocol.raft_state import Entry, HardState
from topicring.runtime import files
from topicring.storage.disk import Identity, Snapshot, StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.file_descriptors import retry_without_descriptors
from topicring.storage.log_file import LogFile, Trailer
from topicring.storage.snapshot_file import (
    delete_other_snapshots,
    read_snapshot,
    read_snapshot_payloads,
    write_snapshot,
)

T = TypeVar("T")

_REPLICA_PREFIX = "replica"
_QUARANTINE_PREFIX = "quarantine"
COPY_PREFIXES = _REPLICA_PREFIX, _QUARANTINE_PREFIX  # Of the directories `<prefix>-<number>`.
LOG_NAME = "log.sqlite"
_WAL_NAME = f"{LOG_NAME}-wal"

# These say nothing about the stored bytes, so they must not cause a quarantine.
_ENVIRONMENT_ERROR_CODES = (
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_BUSY,
)


class ReplicaStore:
    """`append` and `check_files` may overlap `save_snapshot` or `verify_files`. Nothing else may.

    A step that finds no free file descriptor is repeated, so each one that opens a file can be.
    """

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._log: LogFile | None = None
        self._log_lock = threading.Lock()
        self._corruption: CorruptDataError | None = None  # The damage that has closed the log.
        self._directory = data_directory  # Of the open replica.
        self._files: dict[str, os.stat_result] = {}  # All that a restart would need.

    def load(self) -> StoredReplica | None:
        self.close()
        directory = self._delete_obsolete_replicas()
        # A killed process may have left changes that are visible but not yet durable.
        retry_without_descriptors(lambda: files.sync_directory(self._data_directory))
        return None if directory is None else self._load_directory(directory)

    def _load_directory(self, directory: Path) -> StoredReplica:
        try:
            return self._open_replica(directory, _read_replica)
        except CorruptDataError:
            # SQLite reports a failed read as corruption. A lasting read error raises OSError here,
            # and a transient one does not repeat.
            retry_without_descriptors(lambda: _read_log_files(directory))
        return self._open_replica(directory, _read_replica)

    def create(
        self,
        identity: Identity,
        hard_state: HardState,
        snapshot: Snapshot,
        entries: Sequence[Entry] = (),
    ) -> None:
        self.close()
        self._delete_obsolete_replicas()
        directory = self._find_next_path(_REPLICA_PREFIX)
        self._write_directory(directory, StoredReplica(identity, hard_state, snapshot, entries))
        self._delete_obsolete_replicas()
        self._open_replica(directory, lambda _, log: log.load_entries())

    def save_quarantined(self, stored: StoredReplica) -> None:
        self._write_directory(self._find_next_path(_QUARANTINE_PREFIX), stored)

    def _write_directory(self, directory: Path, stored: StoredReplica) -> None:
        identity, hard_state = stored.identity, stored.hard_state
        snapshot, entries = stored.snapshot, stored.entries
        temporary_directory = files.get_temporary_path(directory)
        temporary_directory.mkdir()

        def create_log() -> None:
            for path in files.list_paths(temporary_directory, f"{LOG_NAME}*"):
                path.unlink()
            with closing(LogFile(temporary_directory / LOG_NAME)) as log:
                log.initialize(identity, hard_state, reference)
                if entries:
                    log.append_entries(hard_state, entries)
            files.sync_directory(temporary_directory)

        try:
            reference = retry_without_descriptors(
                lambda: write_snapshot(temporary_directory, identity.member_id, snapshot)
            )
            retry_without_descriptors(create_log, temporary_directory)
        except Exception:
            shutil.rmtree(temporary_directory, ignore_errors=True)  # It may have filled the disk.
            raise
        retry_without_descriptors(lambda: files.rename_path(temporary_directory, directory))

    def append(self, hard_state: HardState, entries: Sequence[Entry]) -> None:
        self._write_log(lambda log: log.append_entries(hard_state, entries))

    def save_snapshot(self, snapshot: Snapshot, keep_later_entries: bool) -> None:
        member_id, directory = self._get_trailer().identity.member_id, self._directory
        try:
            file = retry_without_descriptors(lambda: write_snapshot(directory, member_id, snapshot))
        except OSError as error:
            if _is_out_of_space(error):
                self.verify_files()  # See `_check_closed_replica`.
            raise

        def refer_to_snapshot(log: LogFile) -> None:
            del self._files[str(directory / log.trailer.snapshot.name)]
            self._files[str(directory / file.name)] = (directory / file.name).stat()
            log.set_snapshot(file, keep_later_entries=keep_later_entries)

        try:
            self._write_log(refer_to_snapshot)
        except CorruptDataError:
            (directory / file.name).unlink()  # The rewrite needs its space.
            raise
        retry_without_descriptors(lambda: delete_other_snapshots(directory, file))
        started_at = time.monotonic()
        while self._write_log(LogFile.delete_some_garbage):
            time.sleep(time.monotonic() - started_at)  # The lock is not fair to waiting appends.
            started_at = time.monotonic()

    def verify_files(self) -> None:
        """Make the checks of `load`, in constant memory. Appends wait only for a WAL checkpoint."""
        directory, trailer = self._directory, self._get_trailer()

        def read_snapshot_file() -> None:
            _drop_cached_pages(directory / trailer.snapshot.name)
            member_id = trailer.identity.member_id
            deque(read_snapshot_payloads(directory, member_id, trailer.snapshot), 0)

        try:
            retry_without_descriptors(read_snapshot_file)
            self._verify_log()
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise CorruptDataError(f"a file in {directory} is unreadable: {error}") from error

    def _verify_log(self) -> None:
        """Move the WAL into the database file, and check that file while appends fill the WAL."""
        path = self._directory / LOG_NAME

        def freeze_database_file(log: LogFile) -> tuple[Trailer, int] | None:
            try:
                log.checkpoint_wal()
            except sqlite3.Error as error:
                if not _is_out_of_space(error):
                    raise
                return None  # The WAL is intact, so the peer keeps serving on a full disk.
            log.is_checkpoint_deferred = True
            return log.trailer, log.last_index

        def read_database_file(trailer: Trailer, last_index: int) -> None:
            _drop_cached_pages(path)
            with closing(LogFile(path, is_immutable=True)) as log:
                log.verify_database_file(trailer, last_index)

        if (log_end := self._write_log(freeze_database_file)) is None:
            return
        try:
            retry_without_descriptors(lambda: read_database_file(*log_end), self._directory)
        except (CorruptDataError, sqlite3.Error, UnicodeDecodeError) as error:
            if not (isinstance(error, CorruptDataError) or _is_corruption(error, path)):
                raise
            with self._log_lock:
                self._get_log()  # A failed append may have closed it, which changes the file.
                self.close()
                self._corruption = CorruptDataError(f"{path} is damaged: {error}")
                raise self._corruption from error
        finally:
            if open_log := self._log:
                open_log.is_checkpoint_deferred = False

    def check_files(self) -> None:
        if self._log is not None:
            with suppress(CorruptDataError):  # Another operation has reported it.
                self._write_log(lambda _: None)

    def count_bytes(self) -> int:
        """Return the size of the open replica, without a snapshot that is being written."""
        with self._log_lock:
            paths = map(Path, self._files if self._log or self._corruption else ())
            return sum(status.st_size for status in map(files.find_status, paths) if status)

    def count_checkpoint_bytes(self) -> int:
        """Return the size of the snapshot that a checkpoint is writing, or is about to delete."""
        byte_count = 0
        with self._log_lock, suppress(OSError):  # The snapshot thread renames and deletes it.
            for path in files.list_paths(self._directory, "snapshot-*") if self._log else ():
                if str(path) not in self._files:
                    byte_count += path.stat().st_size
        return byte_count

    def delete(self) -> None:
        self.close()
        if directory := self._delete_obsolete_replicas():
            target = files.get_temporary_path(directory)
            retry_without_descriptors(lambda: files.rename_path(directory, target))
            self._delete_obsolete_replicas()

    def quarantine(self) -> None:
        self.close()
        if directory := self._delete_obsolete_replicas():
            target = self._find_next_path(_QUARANTINE_PREFIX)
            retry_without_descriptors(lambda: files.rename_path(directory, target))

    def list_quarantined(self) -> list[str]:
        paths = retry_without_descriptors(
            lambda: files.list_numbered_paths(self._data_directory, _QUARANTINE_PREFIX)
        )
        return [path.name for path in paths]

    def load_quarantined(self, name: str) -> StoredReplica:
        with closing(ReplicaStore(self._data_directory)) as store:
            return store._load_directory(self._data_directory / name)

    def delete_quarantined(self, name: str) -> None:
        retry_without_descriptors(lambda: shutil.rmtree(self._data_directory / name))

    def close(self) -> None:
        log, self._log, self._corruption = self._log, None, None
        if log is not None:
            log.close()

    def _open_replica(self, directory: Path, read_log: Callable[[Path, LogFile], T]) -> T:
        path = directory / LOG_NAME
        if not files.path_exists(path):
            raise CorruptDataError(f"{path} is missing")

        def open_log() -> T:
            log = LogFile(path)
            try:
                result = read_log(directory, log)
                # The WAL may be new, and SQLite ignores a failure to sync its directory.
                files.sync_directory(directory)
                paths = [path, directory / _WAL_NAME, directory / log.trailer.snapshot.name]
                self._files = {str(each): each.stat() for each in paths}
            except Exception as error:
                log.close()
                if _is_corruption(error, path):
                    raise CorruptDataError(f"{path} is damaged: {error}") from error
                raise
            self._log, self._directory = log, directory
            return result

        return retry_without_descriptors(open_log, directory)

    def _get_trailer(self) -> Trailer:
        """Also checks that the files are at their paths."""
        return self._write_log(lambda log: log.trailer)

    def _get_log(self) -> LogFile:
        if self._corruption:
            raise self._corruption
        if (log := self._log) is None:
            raise DiskFailedError(
                f"no replica is open in {self._data_directory}: none was loaded, or a write failed"
            )
        return log

    def _write_log(self, operation: Callable[[LogFile], T]) -> T:
        with self._log_lock:
            log = self._get_log()
            try:
                result = operation(log)
                # The sync of a deleted file succeeds, but is no copy.
                for path, status in self._files.items():
                    if not files.is_file_at_path(status, path):
                        raise DiskFailedError(
                            f"{path} was deleted, replaced or unmounted; restore its volume, "
                            "and restart the peer"
                        )
            except Exception as error:
                # After a failed fsync, a later one may succeed without writing the lost pages.
                self.close()
                if _is_corruption(error, log_path := self._directory / LOG_NAME):
                    self._corruption = CorruptDataError(f"{log_path} is damaged: {error}")
                    raise self._corruption from error
                if _is_out_of_space(error):
                    self._check_closed_replica()
                raise
            return result

    def _check_closed_replica(self) -> None:
        """Raise if `load` would find damage. By then, the intact copy in memory would be gone."""

        def read_files(directory: Path, log: LogFile) -> None:
            deque(log.iterate_entries(), 0)
            member_id = log.trailer.identity.member_id
            deque(read_snapshot_payloads(directory, member_id, log.trailer.snapshot), 0)

        try:
            with suppress(OSError, sqlite3.Error):  # The failed write has the better message.
                self._open_replica(self._directory, read_files)
            self.close()
        except CorruptDataError as error:
            self._corruption = error
            raise

    def _find_next_path(self, prefix: str) -> Path:
        return retry_without_descriptors(
            lambda: files.get_next_numbered_path(self._data_directory, prefix)
        )

    def _delete_obsolete_replicas(self) -> Path | None:
        """Return the directory of the current replica."""

        def delete_directories() -> Path | None:
            for prefix in COPY_PREFIXES:
                pattern = f"{prefix}-*{files.TEMPORARY_SUFFIX}"
                for path in files.list_paths(self._data_directory, pattern):
                    shutil.rmtree(path)
            directories = files.list_numbered_paths(self._data_directory, _REPLICA_PREFIX)
            for path in directories[:-1]:
                files.delete_directory(path)
            return directories[-1] if directories else None

        return retry_without_descriptors(delete_directories)


def _drop_cached_pages(path: Path) -> None:
    """Make the next read of the synced file `path` come from the device."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _read_log_files(directory: Path) -> None:
    for path in files.list_paths(directory, f"{LOG_NAME}*"):
        path.read_bytes()


def _read_replica(directory: Path, log: LogFile) -> StoredReplica:
    entries = log.load_entries()
    trailer = log.trailer
    snapshot = read_snapshot(directory, trailer.identity.member_id, trailer.snapshot)
    log.checkpoint_wal()  # The last commit may have been written but not synced.
    delete_other_snapshots(directory, trailer.snapshot)
    return StoredReplica(trailer.identity, trailer.hard_state, snapshot, entries)


def _is_out_of_space(error: Exception) -> bool:
    if isinstance(error, OSError):
        return files.is_out_of_space(error)
    # SQLite reports an exceeded quota, or a lack of space in a sync, as an I/O error.
    codes = sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_FSYNC
    return getattr(error, "sqlite_errorcode", 0) in codes


def _is_corruption(error: Exception, path: Path) -> bool:
    if not isinstance(error, sqlite3.Error):
        return isinstance(error, UnicodeDecodeError)  # SQLite's message quotes a damaged schema.
    extended_code = getattr(error, "sqlite_errorcode", 0)
    if extended_code == sqlite3.SQLITE_IOERR_SHORT_READ:
        return True  # Newer SQLite versions report this for an overflow page past the file's end.
    code = extended_code & 0xFF
    if code == sqlite3.SQLITE_READONLY:
        # With write permission, the cause is a damaged version byte in the file header.
        return all(os.access(file, os.W_OK) for file in [path.parent, *path.parent.iterdir()])
    return code not in _ENVIRONMENT_ERROR_CODES
