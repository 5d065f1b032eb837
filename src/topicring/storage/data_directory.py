"""The `Disk` in a data directory. Its file system, threads and watermark are injected."""

import asyncio
import contextlib
import sys
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol, TypeVar

from topicring.model.ring import GroupId
from topicring.protocol.raft_state import Entry, HardState
from topicring.storage.disk import (
    ContentVerifier,
    Converter,
    DiskSpace,
    Identity,
    Snapshot,
    StoredEntries,
    StoredReplica,
)
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.file_store import DiskFileStore, verify_content
from topicring.storage.file_system import (
    FileSystem,
    build_failure,
    is_at_path,
    measure_files,
    translate_errors,
)
from topicring.storage.files import Content, FileStore, StoredFile
from topicring.storage.records import FORMAT_VERSION
from topicring.storage.replica_store import ReplicaStore
from topicring.storage.threads import DiskExecutor, Lane
from topicring.storage.values import ValueStore

T = TypeVar("T")


class WatermarkStore(Protocol):
    @property
    def has_vm_resumed(self) -> Callable[[], bool] | None:
        """As in `Disk`, since the last `claim_lock`."""

    def read(self) -> bytes | None: ...

    def write(self, watermark: bytes) -> None: ...

    def check_lock(self) -> None:
        """Raise `DiskFailedError` if another process has taken it since the last `claim_lock`."""

    def claim_lock(self) -> None:
        """The caller then takes its member id from the present record."""


class DataDirectory:
    watermark_path: str | None = None
    path_prefix = ""

    def __init__(
        self,
        file_system: FileSystem,
        directory: str,
        watermark: WatermarkStore,
        create_executor: Callable[[], DiskExecutor],
        max_bytes: int | None = None,
    ) -> None:
        """`directory` exists, and the caller has locked it."""
        self.max_bytes = sys.maxsize if max_bytes is None else max_bytes
        self.files = DiskFileStore(file_system, directory, self._check_directory)
        self._file_system = file_system
        self._directory = directory
        self._watermark = watermark
        self.has_vm_resumed = watermark.has_vm_resumed
        self._values = ValueStore(file_system, directory)
        self._store = ReplicaStore(file_system, self.files)
        self._is_closed = False
        with translate_errors(directory):
            status = file_system.find_status(directory)
            self._inode = status and status.inode
            # Reading this record refuses a newer layout before anything in it is changed.
            format_value = self._values.read_value("format")
            self.is_from_release_0_3 = format_value == b""
            self._is_format_marked = int(format_value or 0) >= FORMAT_VERSION
            self._values.delete_probe_files()
            self.files.delete_staged_files()
            if not self._store.has_legacy_replica():
                self._mark_format()
        self._executor = create_executor()

    async def load(self, convert: Converter | None = None) -> StoredReplica | None:
        def load_replica() -> StoredReplica | None:
            try:
                self._store.migrate(
                    convert or (lambda chunks, _: Content(chunks)), self._mark_format
                )
            except CorruptDataError:
                self._mark_format()  # The peer goes on without that copy.
                raise
            self._mark_format()
            return self._store.load()

        self._watermark.claim_lock()
        return await self._submit("load", Lane.EXCLUSIVE, load_replica)

    async def create(
        self,
        identity: Identity,
        hard_state: HardState,
        snapshot: Snapshot,
        entries: Sequence[Entry] = (),
    ) -> None:
        stored = StoredReplica(identity, hard_state, snapshot, entries)
        await self._submit("create", Lane.EXCLUSIVE, partial(self._store.create, stored))

    def append(self, hard_state: HardState, entries: Sequence[Entry]) -> asyncio.Future[None]:
        operation = partial(self._store.append, hard_state, tuple(entries))
        return self._submit_unchecked("append", Lane.FOREGROUND, operation)

    async def save_snapshot(self, snapshot: Snapshot, *, keep_later_entries: bool) -> None:
        operation = partial(self._store.save_snapshot, snapshot, keep_later_entries)
        await self._submit("save_snapshot", Lane.BACKGROUND, operation)

    async def verify_replica(self, max_bytes: int = sys.maxsize) -> None:
        operation = partial(self._store.verify_files, max_bytes)
        await self._submit("verify_replica", Lane.BACKGROUND, operation)

    def write_files(self, function: Callable[[FileStore], T]) -> asyncio.Future[T]:
        return self._submit_unchecked("write_files", Lane.BACKGROUND, partial(function, self.files))

    async def stage_files(self, files: Sequence[StoredFile]) -> list[StoredFile]:
        operation = partial(self._store.stage_files, files)
        return await self._submit("stage_files", Lane.BACKGROUND, operation)

    def limit_old_logs(self, spare_bytes: int, max_bytes: int, needed_index: int | None) -> None:
        self._store.history.set_limits(spare_bytes, max_bytes, needed_index)

    async def read_entries(
        self, previous_index: int, last_index: int, max_bytes: int
    ) -> StoredEntries | None:
        operation = partial(self._store.read_entries, previous_index, last_index, max_bytes)
        return await self._submit_unchecked("read_entries", Lane.BACKGROUND, operation)

    def get_first_index(self) -> int:
        return self._store.get_first_index()

    def list_files(self) -> list[StoredFile]:
        return self._store.list_files()

    def list_damaged_files(self) -> list[StoredFile]:
        return self._store.list_damaged_files()

    async def repair_file(self, file: StoredFile, replacement: StoredFile | None) -> None:
        operation = partial(self._store.repair_file, file, replacement)
        await self._submit("repair_file", Lane.BACKGROUND, operation)

    async def delete(self) -> None:
        await self._submit("delete", Lane.EXCLUSIVE, self._store.delete)

    async def quarantine(self, is_corrupt: bool = False) -> None:
        operation = partial(self._store.quarantine, is_corrupt)
        await self._submit("quarantine", Lane.EXCLUSIVE, operation)

    async def save_quarantined(self, stored: StoredReplica) -> None:
        operation = partial(self._store.save_quarantined, stored)
        await self._submit("save_quarantined", Lane.BACKGROUND, operation)

    async def list_quarantined(self) -> list[str]:
        return await self._submit("list_quarantined", Lane.FOREGROUND, self._store.list_quarantined)

    async def load_quarantined(
        self, name: str, verify: ContentVerifier = verify_content
    ) -> StoredReplica:
        operation = partial(self._store.load_quarantined, name, verify)
        return await self._submit("load_quarantined", Lane.BACKGROUND, operation)

    async def read_quarantined_group_id(self, name: str) -> GroupId | None:
        operation = partial(self._store.read_quarantined_group_id, name)
        return await self._submit("load_quarantined", Lane.BACKGROUND, operation)

    async def delete_quarantined(self, name: str) -> None:
        operation = partial(self._store.delete_quarantined, name)
        await self._submit("delete_quarantined", Lane.BACKGROUND, operation)

    async def measure_space(self) -> DiskSpace:
        def measure() -> DiskSpace:
            self._store.check_files()
            free_bytes, total_bytes = self._file_system.measure_capacity(self._directory)
            used_bytes = old_log_bytes = self._store.history.count_bytes()
            used_bytes += sum(measure_files(self._file_system, self._directory).values())
            replica_bytes, checkpoint_bytes = self._store.count_bytes()
            return DiskSpace(
                free_bytes=max(0, min(free_bytes, self.max_bytes - used_bytes)),
                total_bytes=min(total_bytes, self.max_bytes),
                used_bytes=used_bytes,
                is_over_limit=used_bytes >= self.max_bytes,
                replica_bytes=replica_bytes,
                checkpoint_bytes=checkpoint_bytes,
                old_log_bytes=old_log_bytes,
                optional_bytes=sum(f.ref.byte_count for f in self.list_files() if f.is_optional),
            )

        self._watermark.check_lock()
        if self.files.releases or self._store.has_excess_logs():
            self._submit_unchecked("free_files", Lane.BACKGROUND, self._store.free_files)
        return await self._submit("measure_space", Lane.FOREGROUND, measure)

    async def free_files(self) -> None:
        await self._submit_unchecked("free_files", Lane.BACKGROUND, self._store.free_files)

    def read_watermark(self) -> bytes | None:
        return self._watermark.read()

    def write_watermark(self, watermark: bytes) -> None:
        self._watermark.check_lock()
        try:
            self._watermark.write(watermark)
        except OSError as error:
            raise DiskFailedError(f"cannot write the watermark: {error}") from error

    async def read_value(self, name: str) -> bytes | None:
        operation = partial(self._values.read_value, name)
        return await self._submit("read_value", Lane.FOREGROUND, operation)

    async def write_value(self, name: str, value: bytes) -> None:
        operation = partial(self._values.write_value_with_reserve, name, value)
        await self._submit("write_value", Lane.FOREGROUND, operation)

    async def probe_space(self, byte_count: int) -> None:
        operation = partial(self._values.probe_space, byte_count)
        await self._submit("probe_space", Lane.FOREGROUND, operation)

    async def close(self) -> None:
        if self._is_closed:
            return
        closed = self._submit_unchecked("close", Lane.EXCLUSIVE, self._close_files)
        closed.add_done_callback(lambda _: self._release_locks())
        self._is_closed = True
        self._executor.close()
        await asyncio.shield(closed)

    def _close_files(self) -> None:
        self._store.close()
        with contextlib.suppress(OSError):
            if is_at_path(self._file_system, self._inode, self._directory):
                self.files.delete_staged_files()
        self.files.releases.clear()

    def _release_locks(self) -> None:
        """Called once the last operation has finished."""

    def _mark_format(self) -> None:
        """Make earlier releases refuse the directory."""
        if not self._is_format_marked:
            self._values.write_value("format", b"%d" % FORMAT_VERSION, FORMAT_VERSION)
            self._is_format_marked = True

    def _check_directory(self) -> None:
        """Whatever is at the path instead is not locked, and may be a bare mount point."""
        if not is_at_path(self._file_system, self._inode, self._directory):
            raise DiskFailedError(
                f"the data directory {self._directory} was deleted, replaced or unmounted; "
                "restore its volume, and restart the peer"
            )

    def _submit(self, name: str, lane: Lane, operation: Callable[[], T]) -> asyncio.Future[T]:
        """Run an `operation` that finds its files by their paths."""

        def run_in_directory() -> T:
            self._check_directory()
            result = operation()
            self._check_directory()
            return result

        return self._submit_unchecked(name, lane, run_in_directory)

    def _submit_unchecked(
        self, name: str, lane: Lane, operation: Callable[[], T]
    ) -> asyncio.Future[T]:
        def run_operation() -> T:
            try:
                return operation()
            except OSError as error:
                raise build_failure(self._directory, error) from error

        if self._is_closed:
            raise DiskFailedError(f"the data directory {self._directory} is closed")
        return self._executor.submit(name, lane, run_operation)
