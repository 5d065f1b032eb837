"""The replica and the quarantined copies in a data directory, with blocking operations.

A copy is a directory with a log file and the immutable files that it names. It appears and
disappears by a rename. Of the directories `replica-<number>`, the highest is the current one.
"""

import contextlib
import dataclasses
import threading
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Sequence

from topicring.model.ring import GroupId
from topicring.protocol.raft_state import Entry, HardState
from topicring.runtime.files import TEMPORARY_SUFFIX, is_out_of_space
from topicring.storage.disk import (
    ContentVerifier,
    Converter,
    Snapshot,
    StoredEntries,
    StoredReplica,
)
from topicring.storage.errors import CorruptDataError, DiskFailedError, DiskFullError
from topicring.storage.file_store import (
    DiskFile,
    DiskFileStore,
    read_verified_blocks,
    verify_content,
)
from topicring.storage.file_system import (
    FileSystem,
    delete_tree,
    is_at_path,
    measure_files,
    rename_durably,
    translate_errors,
    truncate_after_failure,
    use_temporary_path,
)
from topicring.storage.files import Content, FileRef, MemoryFile, StoredFile
from topicring.storage.legacy.copies import is_legacy_copy, read_legacy_copy
from topicring.storage.log_file import LogFile, LogHeader
from topicring.storage.log_history import LogHistory, read_entries

_REPLICA_PREFIX = "replica"
_QUARANTINE_PREFIX = "quarantine"
COPY_PREFIXES = _REPLICA_PREFIX, _QUARANTINE_PREFIX  # Of the directories `<prefix>-<number>`.
LOG_NAME = "log"
# A checkpoint copies the later entries beside the appends, until at most this much is left.
_MAX_LOCKED_COPY_BYTES = 256 << 10
_MAX_COPY_PASSES = 4


class ReplicaStore:
    """`append` and `check_files` may overlap one other operation, unless that closes the log."""

    def __init__(self, file_system: FileSystem, file_store: DiskFileStore) -> None:
        self._file_system = file_system
        self._file_store = file_store
        self._data_directory = file_store.data_directory
        self.history = LogHistory()
        self._lock = threading.Lock()  # Held to write the log, and to replace it.
        self._directory = self._data_directory  # Of the open replica.
        self._log: LogFile | None = None
        self._checkpoint_index = 0
        self._files: dict[str, DiskFile] = {}  # Those that the log names, by name.
        self._corruption: CorruptDataError | None = None  # The damage that has closed the log.
        self._checked_change_time: int | None = None  # Of the directory.
        self._scrubs: dict[str, Iterator[int]] = {}  # What remains of the current pass, by name.

    def has_legacy_replica(self) -> bool:
        directories = self._list_directories(_REPLICA_PREFIX)
        return bool(directories) and is_legacy_copy(self._file_system, directories[-1])

    def migrate(self, convert: Converter, mark_format: Callable[[], None]) -> None:
        """Replace a replica of formats 1 to 3. Until `mark_format`, its release can still start."""
        directory = self._delete_obsolete_replicas()
        if directory is None or not is_legacy_copy(self._file_system, directory):
            return
        try:
            with translate_errors(self._data_directory):
                self._convert_copy(directory, convert, mark_format)
            return
        except DiskFullError as error:
            reason = str(error)  # Its traceback would keep the new files open.
        finally:
            with contextlib.suppress(OSError):
                self._file_store.delete_staged_files()
        self._file_store.free_released_files()
        raise DiskFullError(
            f"cannot convert {directory} to this release's format, which needs space for a second "
            f"copy: {reason}. The data is unchanged; free space, or start the previous release"
        )

    def load(self) -> StoredReplica | None:
        self.close()
        # A killed process may have left changes that are visible but not yet durable.
        self._file_system.sync_directory(self._data_directory)
        if (directory := self._delete_obsolete_replicas()) is None:
            return None
        self._file_system.sync_directory(directory)
        log, entries = LogFile.open(self._file_system, f"{directory}/{LOG_NAME}", is_writable=True)
        refs = log.header.files
        files = {ref.name: self._open_file(directory, ref) for ref in refs}
        present = {name: file for name, file in files.items() if isinstance(file, DiskFile)}
        self._set_replica(directory, log, present, ())
        self._delete_unnamed_files(files)
        return self._build_stored_replica(log, entries, [files[ref.name] for ref in refs])

    def create(self, stored: StoredReplica) -> None:
        self.close()
        self._delete_obsolete_replicas()
        self._set_replica(*self._write_copy(_REPLICA_PREFIX, stored), stored.snapshot.files)
        self._delete_obsolete_replicas()

    def append(self, hard_state: HardState, entries: Sequence[Entry]) -> None:
        with self._lock:
            log = self._get_log()
            try:
                log.append_entries(hard_state, entries)
                self._check_paths(log, is_thorough=False)
            except Exception as error:
                # After a failed fsync, a later one may succeed without writing the lost pages.
                self._log = None
                if isinstance(error, OSError) and is_out_of_space(error):
                    self._check_closed_log(log)
                raise

    def save_snapshot(self, snapshot: Snapshot, keep_later_entries: bool) -> None:
        self.check_files()
        old, index = self._get_log(), snapshot.point.index
        if keep_later_entries and not old.header.point.index <= index <= old.last_index:
            raise ValueError(
                f"snapshot index must be in {old.header.point.index}..{old.last_index}, got {index}"
            )
        try:
            self._replace_log(old, snapshot, keep_later_entries)
            self.history.logs = (*self.history.logs, old) if keep_later_entries else ()
            self.history.drop_excess_logs(index)
        except (OSError, DiskFullError) as error:
            if self._log and (isinstance(error, DiskFullError) or is_out_of_space(error)):
                self._read_log(lambda: deque(old.verify_records(), 0))  # See `_check_closed_log`.
            raise
        finally:
            if self._log:  # Otherwise it is unknown which of the two logs is durable.
                with contextlib.suppress(OSError):
                    self._delete_unnamed_files(self._files)

    def verify_files(self, max_bytes: int) -> None:
        """Continue to read the replica from the device, up to `max_bytes` or the end of a pass."""
        log = self._get_log()
        if not (scrubs := self._scrubs):
            scrubs[LOG_NAME] = log.verify_records()
            scrubs |= {name: self._scrub_file(file) for name, file in self._files.items()}

        def continue_pass() -> None:
            remaining_bytes = max_bytes
            while scrubs and remaining_bytes > 0:
                name, sizes = next(iter(scrubs.items()))
                if (byte_count := next(sizes, None)) is None:
                    del scrubs[name]
                remaining_bytes -= byte_count or 0

        self._read_log(continue_pass)

    def read_entries(
        self, previous_index: int, last_index: int, max_bytes: int
    ) -> StoredEntries | None:
        with contextlib.suppress(CorruptDataError):  # A scrub finds damage that matters.
            logs = [*self.history.logs, self._get_log()]
            return read_entries(logs, previous_index, last_index, max_bytes)
        return None

    def get_first_index(self) -> int:
        logs = self.history.logs
        return logs[0].header.point.index if logs else self._checkpoint_index

    def stage_files(self, files: Sequence[StoredFile]) -> list[StoredFile]:
        return [self._file_store.stage_link(file, self._directory) for file in files]

    def has_excess_logs(self) -> bool:
        return (log := self._log) is not None and bool(
            self.history.count_excess_logs(log.header.point.index)
        )

    def free_files(self) -> None:
        if (log := self._log) is not None:
            self.history.drop_excess_logs(log.header.point.index)
        self._file_store.free_released_files()

    def list_files(self) -> list[StoredFile]:
        return list(self._files.values())

    def list_damaged_files(self) -> list[StoredFile]:
        return [file for file in self._files.values() if file.damage]

    def repair_file(self, file: StoredFile, replacement: StoredFile | None) -> None:
        """Put `replacement` in the place of `file`. Without one, read `file` itself again."""
        if (own := self._files.get(file.ref.name)) is not file or self._log is None:
            return
        if replacement is None:
            try:
                deque(read_verified_blocks(replacement := own, is_uncached=True), 0)
            except CorruptDataError:
                return
        elif replacement.ref != file.ref:
            raise ValueError(f"replacement.ref must be {file.ref}, got {replacement.ref}")
        stored = self._file_store.add_to_directory(replacement, self._directory, list)
        self._file_system.sync_directory(self._directory)
        self._file_store.unstage_file(stored)
        own.adopt_content(stored)
        own.damage = None
        self._scrubs.pop(own.ref.name, None)

    def check_files(self) -> None:
        with self._lock:
            try:
                if self._log is not None:
                    self._check_paths(self._log, is_thorough=True)
            except Exception:
                self._log = None
                raise

    def count_bytes(self) -> tuple[int, int]:
        """Return the size of the open replica, and that of the files that may become part of it."""
        file_system = self._file_system
        sizes = measure_files(file_system, self._file_store.staging_directory)
        with self._lock:  # A checkpoint closes the log for a moment.
            is_open = self._log is not None or self._corruption is not None
        if not is_open:
            return 0, sum(sizes.values())
        sizes |= measure_files(file_system, self._directory)
        log_status = file_system.find_status(f"{self._directory}/{LOG_NAME}")
        replica_bytes = sum(file.ref.byte_count for file in self._files.values())
        replica_bytes += log_status.byte_count if log_status else 0
        return replica_bytes, max(0, sum(sizes.values()) - replica_bytes)

    def delete(self) -> None:
        self.close()
        if directory := self._delete_obsolete_replicas():
            self._delete_copy(directory)

    def quarantine(self, is_corrupt: bool = False) -> None:
        if is_corrupt:
            _close_files(self._files.values())
        self.close()
        if directory := self._delete_obsolete_replicas():
            rename_durably(self._file_system, directory, self._find_next_path(_QUARANTINE_PREFIX))

    def save_quarantined(self, stored: StoredReplica) -> None:
        self._write_copy(_QUARANTINE_PREFIX, stored)

    def list_quarantined(self) -> list[str]:
        return [path.rpartition("/")[2] for path in self._list_directories(_QUARANTINE_PREFIX)]

    def load_quarantined(
        self, name: str, verify: ContentVerifier = verify_content
    ) -> StoredReplica:
        """Nothing repairs such a copy, so a recovery must not rely on it unverified."""
        directory = f"{self._data_directory}/{name}"
        if is_legacy_copy(self._file_system, directory):
            stored = read_legacy_copy(self._file_system, directory)
            deque(stored.snapshot.chunks, 0)
            return stored
        log, entries = LogFile.open(self._file_system, f"{directory}/{LOG_NAME}", is_writable=False)
        files = [self._open_file(directory, ref) for ref in log.header.files]
        stored = self._build_stored_replica(log, entries, files)
        try:
            verify(Content(stored.snapshot.chunks, files))
        except CorruptDataError as error:
            _close_files(files)
            if isinstance(error.__cause__, OSError):  # The copy may be intact.
                raise error.__cause__ from None
            raise
        return stored

    def read_quarantined_group_id(self, name: str) -> GroupId | None:
        path = f"{self._data_directory}/{name}/{LOG_NAME}"
        with contextlib.suppress(CorruptDataError, OSError):
            return LogFile.read_header(self._file_system, path).identity.group_id
        return None

    def delete_quarantined(self, name: str) -> None:
        self._delete_copy(f"{self._data_directory}/{name}")

    def close(self) -> None:
        log, self._log, self._corruption = self._log, None, None
        self._files, self._scrubs, self.history.logs = {}, {}, ()
        with contextlib.suppress(OSError):  # It only lets the next start detect more damage.
            if log is not None:
                log.finish()

    def _convert_copy(
        self, directory: str, convert: Converter, before_commit: Callable[[], None]
    ) -> None:
        stored = read_legacy_copy(self._file_system, directory)
        content = convert(stored.snapshot.chunks, self._file_store)
        stored = dataclasses.replace(stored, snapshot=Snapshot(stored.snapshot.point, *content))
        self._write_copy(_REPLICA_PREFIX, stored, before_commit)

    def _open_file(self, directory: str, ref: FileRef) -> StoredFile:
        """A missing or short file fails each read. Only its reader knows whether it is needed."""
        try:
            return self._file_store.open_file(directory, ref)
        except CorruptDataError as error:
            empty_file = MemoryFile()
            empty_file.ref, empty_file.damage = ref, str(error)
            return empty_file

    def _build_stored_replica(
        self, log: LogFile, entries: Sequence[Entry], files: Sequence[StoredFile]
    ) -> StoredReplica:
        chunks = _StoredChunks(log, self._data_directory)
        snapshot = Snapshot(log.header.point, chunks, tuple(files))
        return StoredReplica(log.header.identity, log.hard_state, snapshot, entries)

    def _write_copy(
        self, prefix: str, stored: StoredReplica, before_commit: Callable[[], None] = lambda: None
    ) -> tuple[str, LogFile, dict[str, DiskFile]]:
        file_system, directory = self._file_system, self._find_next_path(prefix)
        snapshot = stored.snapshot
        with (
            use_temporary_path(file_system, directory) as temporary_directory,
            truncate_after_failure(file_system, path := f"{temporary_directory}/{LOG_NAME}"),
        ):
            file_system.create_directory(temporary_directory)
            files = self._add_files(snapshot, temporary_directory, {})
            header = LogHeader(stored.identity, 1, snapshot.point, _list_refs(snapshot))
            log = LogFile.create(file_system, path, header, snapshot.chunks)
            log.add_entries(stored.hard_state, stored.entries)
            log.finish()
            file_system.sync_directory(temporary_directory)
            before_commit()
            rename_durably(file_system, temporary_directory, directory)
        log.path = f"{directory}/{LOG_NAME}"
        return directory, log, files

    def _add_files(
        self, snapshot: Snapshot, directory: str, present: dict[str, DiskFile]
    ) -> dict[str, DiskFile]:
        """Give `directory` the files of `snapshot`, of which it may already have `present`."""

        def list_sources() -> list[str]:
            return [path for prefix in COPY_PREFIXES for path in self._list_directories(prefix)]

        files: dict[str, DiskFile] = {}
        for file in snapshot.files:
            if (name := file.ref.name) in files:
                continue
            known = present.get(name)
            if known is not None and (known is file or not isinstance(file, DiskFile)):
                files[name] = known
            else:
                files[name] = self._file_store.add_to_directory(file, directory, list_sources)
                if isinstance(file, DiskFile) and file.staged_path and files[name] is not file:
                    # Without hard links, the disk need not hold more than one file twice.
                    file.adopt_content(files[name])
                    self._file_store.free_released_files()
        return files

    def _replace_log(self, old: LogFile, snapshot: Snapshot, keep_later_entries: bool) -> None:
        file_system, directory = self._file_system, self._directory
        files = self._add_files(snapshot, directory, self._files)
        if any(file is not self._files.get(name) for name, file in files.items()):
            file_system.sync_directory(directory)
        header = LogHeader(
            old.header.identity, old.header.number + 1, snapshot.point, _list_refs(snapshot)
        )
        with (
            use_temporary_path(file_system, old.path) as temporary_path,
            truncate_after_failure(file_system, temporary_path),
        ):
            new = LogFile.create(file_system, temporary_path, header, snapshot.chunks)
            with self._lock:
                offset = old.find_offset(snapshot.point.index + 1)

            def copy_new_appends() -> None:
                nonlocal offset
                start, offset = offset, old.length
                if keep_later_entries:
                    new.copy_appends(old, start, offset)

            for _ in range(_MAX_COPY_PASSES):
                if new.length + old.length - offset <= _MAX_LOCKED_COPY_BYTES:
                    break
                self._read_log(copy_new_appends)
                new.sync()
                if old.length - offset <= _MAX_LOCKED_COPY_BYTES:
                    break
            with self._lock:
                self._get_log()
                self._read_log(copy_new_appends)
                new.add_entries(old.hard_state, ())
                new.finish()
                self._log = None  # Until the rename is durable, neither log may take an append.
                rename_durably(file_system, temporary_path, old.path)
                new.path = old.path
                self._set_replica(directory, new, files, snapshot.files)

    def _set_replica(
        self, directory: str, log: LogFile, files: dict[str, DiskFile], used: Sequence[StoredFile]
    ) -> None:
        """`used` are the objects that the state reads from, and that report damage."""
        for file in used:
            if isinstance(file, DiskFile) and (stored := files[file.ref.name]) is not file:
                file.adopt_content(stored)
                files[file.ref.name] = file
        self._scrubs = {
            name: sizes
            for name, sizes in self._scrubs.items()
            if name in files and files[name] is self._files.get(name)
        }
        self._directory, self._log, self._files = directory, log, files
        self._checked_change_time, self._checkpoint_index = None, log.header.point.index
        for file in files.values():
            self._file_store.unstage_file(file)

    def _delete_unnamed_files(self, kept_names: Container[str]) -> None:
        for name in self._file_system.list_names(self._directory):
            if name.endswith((".file", TEMPORARY_SUFFIX)) and name not in kept_names:
                self._file_system.delete_file(f"{self._directory}/{name}")

    def _get_log(self) -> LogFile:
        if self._corruption:
            raise self._corruption
        if (log := self._log) is None:
            raise DiskFailedError(
                f"no replica is open in {self._data_directory}: none was loaded, or a write failed"
            )
        return log

    def _read_log(self, operation: Callable[[], object]) -> None:
        """Run `operation`, and close the log if it finds damage."""
        try:
            operation()
        except CorruptDataError as error:
            self._corruption, self._log = error, None
            raise

    def _scrub_file(self, file: DiskFile) -> Iterator[int]:
        """Yield the size of each block that was read. `file.damage` has the result."""
        with contextlib.suppress(CorruptDataError):
            yield from map(len, read_verified_blocks(file, is_uncached=True))
        path = f"{self._directory}/{file.ref.name}"
        if not is_at_path(self._file_system, file.handle.inode, path):
            file.report_damage("another file has taken its place")

    def _check_closed_log(self, log: LogFile) -> None:
        """Raise if `load` would find damage. By then, the intact copy in memory would be gone."""
        with contextlib.suppress(OSError):  # The failed write has the better message.
            self._read_log(lambda: deque(log.verify_records(), 0))

    def _check_paths(self, log: LogFile, *, is_thorough: bool) -> None:
        """The sync of a deleted file succeeds, but is no copy."""
        file_system, directory = self._file_system, self._directory
        paths = [] if is_at_path(file_system, log.handle.inode, log.path) else [log.path]
        if self._files and (status := file_system.find_status(directory)):
            if is_thorough or status.change_time != self._checked_change_time:
                paths += [
                    f"{directory}/{name}"
                    for name in self._files.keys() - set(file_system.list_names(directory))
                ]
            if not is_thorough:
                self._checked_change_time = status.change_time
        if paths:
            raise DiskFailedError(
                f"{min(paths)} was deleted, replaced or unmounted; restore its volume, and restart "
                "the peer"
            )

    def _list_directories(self, prefix: str) -> list[str]:
        """Return the paths named `<prefix>-<number>`, in ascending order of number."""
        parts = (name.partition("-") for name in self._file_system.list_names(self._data_directory))
        suffixes = [suffix for start, _, suffix in parts if start == prefix and suffix.isdecimal()]
        return [f"{self._data_directory}/{prefix}-{suffix}" for suffix in sorted(suffixes, key=int)]

    def _find_next_path(self, prefix: str) -> str:
        numbers = [int(path.rpartition("-")[2]) for path in self._list_directories(prefix)]
        return f"{self._data_directory}/{prefix}-{max(numbers, default=0) + 1}"

    def _delete_copy(self, directory: str) -> None:
        with use_temporary_path(self._file_system, directory) as temporary_directory:
            self._file_system.rename(directory, temporary_directory)
        self._file_system.sync_directory(self._data_directory)
        delete_tree(self._file_system, temporary_directory)

    def _delete_obsolete_replicas(self) -> str | None:
        """Return the directory of the current replica."""
        names = self._file_system.list_names(self._data_directory)
        obsolete_names = [
            name
            for name in names
            if name.partition("-")[0] in COPY_PREFIXES and name.endswith(TEMPORARY_SUFFIX)
        ]
        directories = self._list_directories(_REPLICA_PREFIX)
        if obsolete_names or len(directories) > 1:
            # A power loss must not undo the rename that has made them obsolete.
            self._file_system.sync_directory(self._data_directory)
        for name in obsolete_names:
            delete_tree(self._file_system, f"{self._data_directory}/{name}")
        for directory in directories[:-1]:
            self._delete_copy(directory)
        return directories[-1] if directories else None


class _StoredChunks:
    """The chunks of a log file. Each iteration reads and verifies one at a time."""

    def __init__(self, log: LogFile, data_directory: str) -> None:
        self._log = log
        self._data_directory = data_directory

    def __iter__(self) -> Iterator[bytes]:
        with translate_errors(self._data_directory):
            yield from self._log.read_chunks()


def _list_refs(snapshot: Snapshot) -> tuple[FileRef, ...]:
    return tuple(file.ref for file in snapshot.files)


def _close_files(files: Iterable[StoredFile]) -> None:
    """A failed read leaves them in reference cycles, and an open file keeps its disk space."""
    for file in files:
        if isinstance(file, DiskFile):
            file.close()
