"""The real disk: a locked data directory, whose blocking operations run on two threads."""

import asyncio
import fcntl
import os
import queue
import shutil
import sqlite3
import stat
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import IO, Any, TypeVar
from urllib.parse import quote

from topicring.model.errors import TopicringError
from topicring.protocol.raft_state import Entry, HardState
from topicring.runtime import files
from topicring.storage.disk import DiskSpace, Identity, Snapshot, Spool, StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.file_descriptors import retry_without_descriptors
from topicring.storage.records import FORMAT_VERSION, decode_record, encode_record
from topicring.storage.replica_store import ReplicaStore
from topicring.storage.watermark import PeerRunningError, WatermarkFile

T = TypeVar("T")

_JobQueue = queue.SimpleQueue[Callable[[], None] | None]  # None ends its thread.

_RESERVE_BYTES = 128 << 10
_PROBE_NAME = "probe"  # 0.4.0 uses the same name, and may have left the file behind.
_MEMORY_RETRY_DELAY = 0.05


class DirectoryLockedError(TopicringError):
    """Another process uses the data directory."""


class SqliteDisk:
    """Create it after any fork: it owns threads, a file lock and a SQLite connection."""

    def __init__(
        self, data_directory: Path, watermark_path: Path, max_bytes: int | None = None
    ) -> None:
        self._max_bytes = sys.maxsize if max_bytes is None else max_bytes
        self.watermark_path: str | None = str(watermark_path)
        self._directory = data_directory.absolute()
        try:
            with ExitStack() as resources:
                self._lock_directory(resources)
                # Reading this record refuses a newer layout before anything in it is changed.
                format_value = self._read_value("format")
                self.is_from_release_0_3 = format_value == b""
                self._delete_probe_files()
                self._watermark = WatermarkFile(watermark_path)
                resources.callback(self._watermark.close)
                if int(format_value or 0) < FORMAT_VERSION:  # Older releases then refuse it.
                    self._write_value("format", b"%d" % FORMAT_VERSION, FORMAT_VERSION)
                self._resources = resources.pop_all()
        except OSError as error:
            raise self._build_failure(error) from error
        self._store = ReplicaStore(self._directory)
        self._is_closed = False
        self._jobs: _JobQueue = queue.SimpleQueue()
        self._snapshot_jobs: _JobQueue = queue.SimpleQueue()  # Filled only by the disk thread.
        # No thread starts later: without memory, `Thread.start` can wait forever.
        for name, jobs in (("disk", self._jobs), ("snapshot", self._snapshot_jobs)):
            threading.Thread(target=_run_jobs, args=[jobs], name=name, daemon=True).start()

    async def load(self) -> StoredReplica | None:
        self._lock_watermark()
        self._watermark.was_taken = False  # The caller takes its member id from the present record.
        return await self._submit_exclusive(self._store.load)

    async def create(
        self,
        identity: Identity,
        hard_state: HardState,
        snapshot: Snapshot,
        entries: Sequence[Entry] = (),
    ) -> None:
        await self._submit_exclusive(
            lambda: self._store.create(identity, hard_state, snapshot, entries)
        )

    def append(self, hard_state: HardState, entries: Sequence[Entry]) -> asyncio.Future[None]:
        return self._submit_job(partial(self._store.append, hard_state, tuple(entries)))

    async def save_snapshot(self, snapshot: Snapshot, *, keep_later_entries: bool) -> None:
        await self._submit_snapshot_job(
            lambda: self._store.save_snapshot(snapshot, keep_later_entries)
        )

    async def verify_replica(self) -> None:
        await self._submit_snapshot_job(self._store.verify_files)

    async def _submit_snapshot_job(self, operation: Callable[[], None]) -> None:
        """Run `operation` after the earlier such jobs, beside the appends."""
        future = self._create_future()
        job = partial(self._run_job, operation, future)
        self._jobs.put(partial(self._snapshot_jobs.put, job))
        await future

    async def delete(self) -> None:
        await self._submit_exclusive(self._store.delete)

    async def quarantine(self) -> None:
        await self._submit_exclusive(self._store.quarantine)

    async def save_quarantined(self, stored: StoredReplica) -> None:
        def store_copy() -> None:
            self._check_directory()
            self._store.save_quarantined(stored)

        await self._submit_snapshot_job(store_copy)

    async def list_quarantined(self) -> list[str]:
        return await self._submit_operation(self._store.list_quarantined)

    async def load_quarantined(self, name: str) -> StoredReplica:
        return await self._submit_operation(partial(self._store.load_quarantined, name))

    async def delete_quarantined(self, name: str) -> None:
        await self._submit_operation(partial(self._store.delete_quarantined, name))

    async def open_spool(self) -> Spool:
        def create_file() -> IO[bytes]:
            return tempfile.TemporaryFile(suffix=files.TEMPORARY_SUFFIX, dir=self._directory)

        file = await self._submit_operation(lambda: retry_without_descriptors(create_file))
        return _SpoolFile(file, self._submit_job)

    async def measure_space(self) -> DiskSpace:
        def measure() -> DiskSpace:
            self._store.check_files()
            usage = shutil.disk_usage(self._directory)
            used_bytes, max_bytes = _count_file_bytes(self._directory), self._max_bytes
            return DiskSpace(
                free_bytes=max(0, min(usage.free, max_bytes - used_bytes)),
                total_bytes=min(usage.total, max_bytes),
                used_bytes=used_bytes,
                is_over_limit=used_bytes >= max_bytes,
                replica_bytes=self._store.count_bytes(),
                checkpoint_bytes=self._store.count_checkpoint_bytes(),
            )

        self._check_watermark()
        return await self._submit_operation(measure)

    def read_watermark(self) -> bytes | None:
        return self._watermark.read()

    def write_watermark(self, watermark: bytes) -> None:
        self._check_watermark()
        try:
            self._watermark.write(watermark)
        except OSError as error:
            raise DiskFailedError(f"cannot write the watermark: {error}") from error

    def delete_watermark(self) -> None:
        """Call once the peer has left the exchange."""
        self._watermark.delete()

    async def read_value(self, name: str) -> bytes | None:
        return await self._submit_operation(lambda: self._read_value(name))

    async def write_value(self, name: str, value: bytes) -> None:
        await self._submit_operation(lambda: self._write_value_with_reserve(name, value))

    async def probe_space(self, byte_count: int) -> None:
        def write_probe() -> None:
            try:
                self._write_value_with_reserve(_PROBE_NAME, bytes(byte_count))
            finally:
                self._delete_probe_files()

        await self._submit_operation(write_probe)

    async def close(self) -> None:
        if self._is_closed:
            return
        self._jobs.put(self._wait_for_snapshots)
        closed = self._submit_job(self._store.close)
        closed.add_done_callback(lambda _: self._resources.close())
        self._is_closed = True
        self._jobs.put(partial(self._snapshot_jobs.put, None))
        self._jobs.put(None)
        await asyncio.shield(closed)

    def _lock_directory(self, resources: ExitStack) -> None:
        files.create_directory(self._directory)
        descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
        resources.callback(os.close, descriptor)
        self._directory_status = os.fstat(descriptor)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            message = f"the data directory {self._directory} is in use by another process"
            raise DirectoryLockedError(message) from None

    def _lock_watermark(self) -> None:
        try:
            self._watermark.recreate_if_unlinked()
        except (OSError, PeerRunningError) as error:
            raise DiskFailedError(f"cannot create the deleted watermark again: {error}") from error

    def _check_watermark(self) -> None:
        self._lock_watermark()
        if self._watermark.was_taken:
            raise DiskFailedError(
                f"the watermark {self.watermark_path} was deleted, and another process has since "
                "run with the same credentials; this one will continue under another member id"
            )

    def _check_directory(self) -> None:
        """Whatever is at the path instead is not locked, and may be a bare mount point."""
        if not files.is_file_at_path(self._directory_status, self._directory):
            raise DiskFailedError(
                f"the data directory {self._directory} was deleted, replaced or unmounted; "
                "restore its volume, and restart the peer"
            )

    def _get_value_path(self, name: str) -> Path:
        return self._directory / f"{quote(name, safe='')}.value"

    def _read_value(self, name: str) -> bytes | None:
        try:
            record = retry_without_descriptors(self._get_value_path(name).read_bytes)
            return bytes(decode_record(f"value {name}", record))
        except (FileNotFoundError, CorruptDataError):
            return None

    def _write_value(self, name: str, value: bytes, version: int | None = None) -> None:
        record = encode_record(f"value {name}", value, version)
        retry_without_descriptors(lambda: files.write_file(self._get_value_path(name), [record]))

    def _delete_probe_files(self) -> None:
        probe_path = self._get_value_path(_PROBE_NAME)
        for path in (probe_path, files.get_temporary_path(probe_path)):
            if files.path_exists(path):  # On a read-only volume, `unlink` fails without a file too.
                path.unlink()

    def _write_value_with_reserve(self, name: str, value: bytes) -> None:
        """A fence or a revocation must survive a restart even if it arrives on a full disk."""
        reserve_path = self._directory / "reserve"
        try:
            self._write_value(name, value)
        except OSError as error:
            if not files.is_out_of_space(error):
                raise
            reserve_path.unlink(missing_ok=True)
            self._write_value(name, value)
        finally:
            with suppress(OSError):
                if not files.path_exists(reserve_path):
                    files.write_file(reserve_path, [os.urandom(_RESERVE_BYTES)])  # Incompressible.

    def _create_future(self) -> asyncio.Future[Any]:
        if self._is_closed:
            raise DiskFailedError(f"the data directory {self._directory} is closed")
        return asyncio.get_running_loop().create_future()

    def _submit_job(self, operation: Callable[[], T]) -> asyncio.Future[T]:
        future = self._create_future()
        self._jobs.put(partial(self._run_job, operation, future))
        return future

    def _submit_operation(self, operation: Callable[[], T]) -> asyncio.Future[T]:
        """Like `_submit_job`, for an `operation` that finds its files by their paths."""

        def run_in_directory() -> T:
            self._check_directory()
            result = operation()
            self._check_directory()
            return result

        return self._submit_job(run_in_directory)

    def _submit_exclusive(self, operation: Callable[[], T]) -> asyncio.Future[T]:
        """Like `_submit_operation`, but `operation` also waits for the snapshots being saved."""
        self._jobs.put(self._wait_for_snapshots)
        return self._submit_operation(operation)

    def _wait_for_snapshots(self) -> None:
        is_idle = threading.Event()
        self._snapshot_jobs.put(is_idle.set)
        is_idle.wait()

    def _run_job(self, operation: Callable[[], T], future: asyncio.Future[T]) -> None:
        result: T | None = None
        failure: Exception | None = None
        try:
            result = operation()
        except (OSError, sqlite3.Error) as error:
            failure = self._build_failure(error)
        except Exception as error:
            failure = error
        while not future.get_loop().is_closed():
            try:
                future.get_loop().call_soon_threadsafe(_resolve_future, future, result, failure)
                return
            except MemoryError:  # It would end this thread, and every later job would hang.
                time.sleep(_MEMORY_RETRY_DELAY)

    def _build_failure(self, error: Exception) -> DiskFailedError:
        return DiskFailedError(f"disk operation failed in {self._directory}: {error}")


class _SpoolFile:
    def __init__(
        self, file: IO[bytes], submit_job: Callable[[Callable[[], None]], asyncio.Future[None]]
    ) -> None:
        self._file = file
        self._submit_job = submit_job

    async def append(self, data: bytes) -> None:
        def write_data() -> None:
            self._file.write(data)
            self._file.flush()

        await self._submit_job(write_data)

    def read_at(self, offset: int, byte_count: int) -> bytes:
        try:
            return os.pread(self._file.fileno(), byte_count, offset)
        except (OSError, ValueError) as error:
            raise DiskFailedError(f"cannot read the received snapshot: {error}") from error

    def close(self) -> None:
        # On the disk thread: a write may be in progress, and freeing a large file takes time.
        with suppress(DiskFailedError):
            self._submit_job(self._file.close).cancel()  # The job runs nonetheless.


def _run_jobs(jobs: _JobQueue) -> None:
    while job := jobs.get():
        job()
        del job  # It may hold a whole log, and the next job may be far off.


def _count_file_bytes(directory: Path) -> int:
    byte_count = 0
    # The snapshot thread renames and deletes files meanwhile.
    with suppress(OSError):
        for path in directory.iterdir():
            with suppress(OSError):
                status = path.lstat()
                is_directory = stat.S_ISDIR(status.st_mode)
                byte_count += _count_file_bytes(path) if is_directory else status.st_size
    return byte_count


def _resolve_future(future: asyncio.Future[Any], result: object, failure: Exception | None) -> None:
    if future.done():
        return
    if failure is None:
        future.set_result(result)
    else:
        future.set_exception(failure)
