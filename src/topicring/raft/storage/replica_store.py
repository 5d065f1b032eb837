"""The replica in a data directory, with blocking operations.

A replica is a directory `replica-<number>` with a log and a snapshot. It appears and disappears by
a rename, and the highest number is the current one.
"""

import os
import shutil
import sqlite3
import threading
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path

from topicring.raft.core.state import Entry, HardState
from topicring.raft.storage.disk import (
    CorruptDataError,
    DiskFailedError,
    Identity,
    Snapshot,
    StoredReplica,
)
from topicring.raft.storage.log_file import LogFile
from topicring.raft.storage.snapshot_file import (
    delete_other_snapshots,
    read_snapshot,
    write_snapshot,
)
from topicring.runtime import files

MAX_QUARANTINED_COPIES = 3
LOG_NAME = "log.sqlite"

# These say nothing about the stored bytes, so they must not cause a quarantine.
_ENVIRONMENT_ERROR_CODES = (
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_BUSY,
)


class ReplicaStore:
    """`append` may run during `save_snapshot`. No other two operations may overlap."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._log: LogFile | None = None
        self._log_lock = threading.Lock()

    def load(self) -> StoredReplica | None:
        self.close()
        directory = self._delete_obsolete_replicas()
        # A killed process may have left changes that are visible but not yet durable.
        files.sync_directory(self._data_directory)
        if directory is None:
            return None
        try:
            return self._open_replica(directory)
        except CorruptDataError:
            # SQLite reports a failed read as corruption. A lasting read error raises OSError here,
            # and a transient one does not repeat.
            for path in directory.glob(f"{LOG_NAME}*"):
                path.read_bytes()
        return self._open_replica(directory)

    def create(self, identity: Identity, hard_state: HardState, snapshot: Snapshot) -> None:
        self.close()
        self._delete_obsolete_replicas()
        directory = files.get_next_numbered_path(self._data_directory, "replica")
        temporary_directory = files.get_temporary_path(directory)
        temporary_directory.mkdir()
        reference = write_snapshot(temporary_directory, identity.member_id, snapshot)
        with closing(LogFile(temporary_directory / LOG_NAME)) as log:
            log.initialize(identity, hard_state, reference)
        files.sync_directory(temporary_directory)
        files.rename_path(temporary_directory, directory)
        self._delete_obsolete_replicas()
        self._log = LogFile(directory / LOG_NAME)
        self._use_log(LogFile.load_entries)

    def append(self, hard_state: HardState, entries: Sequence[Entry]) -> None:
        self._use_log(lambda log: log.append_entries(hard_state, entries))

    def save_snapshot(self, snapshot: Snapshot, keep_later_entries: bool) -> None:
        member_id = self._get_log().trailer.identity.member_id
        directory = self._delete_obsolete_replicas()
        if directory is None:
            raise DiskFailedError(f"the replica in {self._data_directory} has disappeared")
        file = write_snapshot(directory, member_id, snapshot)
        self._use_log(lambda log: log.set_snapshot(file, keep_later_entries=keep_later_entries))
        delete_other_snapshots(directory, file)

    def delete(self) -> None:
        self.close()
        if directory := self._delete_obsolete_replicas():
            files.delete_directory(directory)

    def quarantine(self) -> None:
        self.close()
        if directory := self._delete_obsolete_replicas():
            target = files.get_next_numbered_path(self._data_directory, "quarantine")
            files.rename_path(directory, target)
        copies = files.list_numbered_paths(self._data_directory, "quarantine")
        for copy in copies[:-MAX_QUARANTINED_COPIES]:
            shutil.rmtree(copy)

    def close(self) -> None:
        log, self._log = self._log, None
        if log is not None:
            log.close()

    def _open_replica(self, directory: Path) -> StoredReplica:
        path = directory / LOG_NAME
        if not path.exists():
            raise CorruptDataError(f"{path} is missing")
        log = LogFile(path)
        try:
            replica = _read_replica(directory, log)
        except Exception as error:
            log.close()
            if _is_corruption(error, path):
                raise CorruptDataError(f"{path} is damaged: {error}") from error
            raise
        self._log = log
        return replica

    def _get_log(self) -> LogFile:
        if (log := self._log) is None:
            raise DiskFailedError(
                f"no replica is open in {self._data_directory}: none was loaded, or a write failed"
            )
        return log

    def _use_log(self, operation: Callable[[LogFile], object]) -> None:
        with self._log_lock:
            try:
                operation(self._get_log())
            except Exception:
                # After a failed fsync, a later one may succeed without writing the lost pages.
                self.close()
                raise

    def _delete_obsolete_replicas(self) -> Path | None:
        """Return the directory of the current replica."""
        for path in self._data_directory.glob(f"replica-*{files.TEMPORARY_SUFFIX}"):
            shutil.rmtree(path)
        directories = files.list_numbered_paths(self._data_directory, "replica")
        for path in directories[:-1]:
            files.delete_directory(path)
        return directories[-1] if directories else None


def _read_replica(directory: Path, log: LogFile) -> StoredReplica:
    entries = log.load_entries()
    trailer = log.trailer
    snapshot = read_snapshot(directory, trailer.identity.member_id, trailer.snapshot)
    log.checkpoint_wal()  # The last commit may have been written but not synced.
    delete_other_snapshots(directory, trailer.snapshot)
    return StoredReplica(trailer.identity, trailer.hard_state, snapshot, entries)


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
