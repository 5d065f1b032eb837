"""Simulated storage. A `Drive` outlives processes; a `SimulatedDisk` is one process's `Disk`.

The disk is the real `DataDirectory`, on a simulated file system and in virtual time.
"""

import bisect
import contextlib
import functools
import math
import random
import re
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from unittest import mock
from urllib.parse import quote, unquote

import xxhash

from tests.support.simulation.file_system import File, SimulatedCrash, SimulatedFileSystem
from topicring.protocol.compression import decompress_command
from topicring.runtime.jobs import resolve_future
from topicring.storage.data_directory import DataDirectory
from topicring.storage.errors import CorruptDataError
from topicring.storage.file_store import DiskFile, DiskFileStore
from topicring.storage.log_file import LogFile
from topicring.storage.records import FORMAT_VERSION, encode_record
from topicring.storage.replica_store import LOG_NAME, ReplicaStore
from topicring.storage.threads import Lane
from topicring.storage.values import RESERVE_NAME, ValueStore

_READ_OPERATIONS = ("load", "read_value", "read_entries", "close")
_INSTANT_OPERATIONS = (
    "measure_space", "free_files", "verify_replica", "list_quarantined", "load_quarantined"
)  # fmt: skip
_HEADER_BIT = 8 * 50  # In the first record of a log.
# The reserve is empty, so that a capacity of a few bytes means that much.
_EMPTY_TREE = {
    "/format.value": encode_record("value format", b"%d" % FORMAT_VERSION, FORMAT_VERSION),
    f"/{RESERVE_NAME}": b"",
}


@dataclass(frozen=True, eq=False)
class DiskImage:
    """A drive's contents. Immutable, so keeping a reference takes a backup."""

    tree: dict = field(default_factory=lambda: _EMPTY_TREE)

    @functools.cached_property
    def replica(self):
        """The `StoredReplica` that a start would load; None if there is none, or it is corrupt."""
        with contextlib.suppress(CorruptDataError):
            stored = self._open_store().load()
            return None if stored and any(file.damage for file in stored.snapshot.files) else stored

    @functools.cached_property
    def is_corrupt(self):
        """Whether any byte of the replica fails its checksum."""
        store = self._open_store()
        try:
            if store.load():
                if self.replica is None:
                    return True
                store.verify_files(math.inf)
        except CorruptDataError:
            return True
        return bool(store.list_damaged_files())

    @functools.cached_property
    def quarantined(self):
        """The names of the copies that were set aside, oldest first."""
        return tuple(self._open_store().list_quarantined())

    @functools.cached_property
    def values(self):
        store, suffix = ValueStore(self._open_file_system(), ""), ".value"
        names = [unquote(path[1 : -len(suffix)]) for path in self.tree if path.endswith(suffix)]
        return {name: store.read_value(name) for name in names}

    def load_quarantined(self, name):
        return self._open_store().load_quarantined(name)

    def count_bytes(self, prefix=""):
        values = (value for path, value in self.tree.items() if path.startswith(prefix))
        return sum(len(value) for value in values if isinstance(value, bytes))

    def _open_file_system(self):
        file_system = SimulatedFileSystem(random.Random(0))
        file_system.import_tree(self.tree)
        return file_system

    def _open_store(self):
        file_system = self._open_file_system()
        return ReplicaStore(file_system, DiskFileStore(file_system, "", lambda: None))


class _DriveFileSystem(SimulatedFileSystem):
    def __init__(self, host):
        super().__init__(host.scheduler.create_rng(f"drive {host.name}"))
        self._scheduler = host.scheduler

    def flip_bit(self, path, bit_index):
        self._scheduler.has_damaged_disk = True
        super().flip_bit(path, bit_index)

    def truncate_file(self, path, byte_count):
        self._scheduler.has_damaged_disk = True
        super().truncate_file(path, byte_count)

    def delete_file(self, path):
        if path != f"/{RESERVE_NAME}":  # It would come back with its full size.
            super().delete_file(path)


class Drive:
    def __init__(self, host, mean_latency=0.002):
        self.host = host
        self.mean_latency = mean_latency
        self.loss_time = None  # When it was last wiped, restored or corrupted.
        self.max_bytes = math.inf  # As --max-disk, which fails no write.
        self.stalled_completions = None  # While writes hang: the callbacks that complete them.
        self.sync_records = []  # (virtual time, bytes) of each durable command, chunk and file.
        self.watermarks = {}  # By the host's boot count, so a reboot loses the current one.
        self._file_system = _DriveFileSystem(host)
        self._boot_count = host.boot_count  # That of the page cache.
        self.image = DiskImage()

    @property
    def file_system(self):
        boot_count = self.host.boot_count + (not self.host.is_powered)
        if boot_count != self._boot_count:
            self._boot_count = boot_count
            self._file_system.lose_power()
        return self._file_system

    @property
    def image(self):
        if (file_system := self.file_system).version != self._image_version:
            self._image = DiskImage(file_system.export_tree())
            self._image_version = file_system.version
        return self._image

    @image.setter
    def image(self, image):
        self.file_system.import_tree(image.tree)
        self._image, self._image_version = image, self._file_system.version

    @property
    def has_replica(self):
        return bool(self._list_copies("replica"))

    @property
    def has_damaged_file(self):
        """Whether an immutable file of the replica is unreadable, or differs from its name."""
        return any(
            node.is_unreadable or not path.endswith(f"{xxhash.xxh3_128_hexdigest(node.data)}.file")
            for path, node in self.list_files()
        )

    def list_files(self):
        """Return the path and the node of each immutable file of the replica."""
        nodes = self.file_system.walk_nodes()
        return [
            path_and_node
            for path_and_node in nodes
            if re.fullmatch(r"/replica-\d+/.*\.file", path_and_node[0])
        ]

    @property
    def is_failing(self):
        """Writes raise `DiskFailedError`, and may still take effect."""
        return self._file_system.is_failing

    @is_failing.setter
    def is_failing(self, is_failing):
        self._file_system.is_failing = is_failing

    @property
    def capacity_bytes(self):
        """A write that would grow the image beyond this fails."""
        return self._file_system.capacity_bytes

    @capacity_bytes.setter
    def capacity_bytes(self, byte_count):
        self._file_system.capacity_bytes = byte_count

    def hang_writes(self):
        """Complete no write, nor any operation behind one, until `resume_writes`."""
        if self.stalled_completions is None:
            self.stalled_completions = []

    def resume_writes(self):
        completions, self.stalled_completions = self.stalled_completions, None
        for complete_operation in completions or ():
            complete_operation()

    def wipe(self):
        self.restore(DiskImage())

    def restore(self, image):
        """Roll back to an earlier value of `image`."""
        self.image, self.loss_time = image, self.host.scheduler.now

    def corrupt(self):
        """Damage the replica's log. The next `load` or `verify_replica` finds that."""
        self.loss_time = self.host.scheduler.now
        if self.image.replica:
            self.file_system.flip_bit(f"{self._list_copies('replica')[-1]}/{LOG_NAME}", _HEADER_BIT)

    def set_values(self, values):
        """Replace all values, as an operator could."""
        for name in {**self.image.values, **values}:
            file = File(encode_record(f"value {name}", values[name])) if name in values else None
            if name != "format":
                self.file_system.put_node(f"/{quote(name, safe='')}.value", file)

    def delete_copies(self, prefix):
        """Delete each "replica" or "quarantine" directory, as an operator could."""
        for path in self._list_copies(prefix):
            self.file_system.put_node(path, None)

    def _list_copies(self, prefix):
        parts = (name.partition("-") for name in self.file_system.root.entries)
        numbers = [
            int(suffix) for start, _, suffix in parts if start == prefix and suffix.isdigit()
        ]
        return [f"/{prefix}-{number}" for number in sorted(numbers)]


@contextlib.contextmanager
def forbid_unexplained_damage(scheduler):
    """Fail the run if a peer finds damage that no fault has caused. A repair would hide it."""
    report_damage, build_error = DiskFile.report_damage, LogFile._build_damage_error

    def check_error(error, is_explained):
        if not is_explained:
            scheduler.record_failure(scheduler.current_process, "unexplained damage", error)
        return error

    def check_file(file, reason):
        node = file.handle.inode
        is_changed = xxhash.xxh3_128_digest(node.data) != file.ref.digest
        # The audit may read the state of a process whose unsynced files a power loss has torn.
        process = getattr(file._store, "process", None)  # An image's store has none.
        is_torn = process is not None and not process.is_alive and not file.is_synced
        is_explained = node.is_unreadable or (
            is_changed and (scheduler.has_damaged_disk or is_torn)
        )
        return check_error(report_damage(file, reason), is_explained)

    def check_log(log, offset):
        return check_error(build_error(log, offset), scheduler.has_damaged_disk)

    with (
        mock.patch.object(DiskFile, "report_damage", check_file),
        mock.patch.object(LogFile, "_build_damage_error", check_log),
    ):
        yield


class SimulatedDisk(DataDirectory):
    def __init__(self, drive, process):
        self._drive = drive
        watermark = _SimulatedWatermark(drive, process)
        super().__init__(drive.file_system, "", watermark, lambda: _Executor(drive, process))
        self._store = _RecordingStore(drive, self.files)
        self.files.process = process  # For `forbid_unexplained_damage`.

    async def measure_space(self):
        self.max_bytes = min(self._drive.max_bytes, 1 << 50)
        return await super().measure_space()


class _RecordingStore(ReplicaStore):
    """Keeps `Drive.sync_records`."""

    def __init__(self, drive, file_store):
        super().__init__(drive.file_system, file_store)
        self._drive = drive

    def load(self):
        """It syncs an append that a crash interrupted between the write and the sync."""
        if stored := super().load():
            self._record_sync(decompress_command(entry.command) for entry in stored.entries)
        return stored

    def create(self, stored):
        snapshot = replace(stored.snapshot, chunks=list(stored.snapshot.chunks))
        super().create(replace(stored, snapshot=snapshot))
        self._record_snapshot(snapshot)
        self._record_sync(decompress_command(entry.command) for entry in stored.entries)

    def append(self, hard_state, entries):
        super().append(hard_state, entries)
        self._record_sync(decompress_command(entry.command) for entry in entries)

    def save_snapshot(self, snapshot, keep_later_entries):
        snapshot = replace(snapshot, chunks=list(snapshot.chunks))
        old_files = self.list_files()
        super().save_snapshot(snapshot, keep_later_entries)
        self._record_snapshot(snapshot, old_files)

    def _record_snapshot(self, snapshot, old_files=()):
        """A snapshot proves that it holds a write only by that write's deduplication record."""
        self._record_sync(snapshot.chunks)
        for file in snapshot.files:
            if file not in old_files:
                node = self._drive.file_system.find_node(f"{self._directory}/{file.ref.name}")
                self._record_sync([node.freeze()])

    def _record_sync(self, chunks):
        now = self._drive.host.scheduler.now
        self._drive.sync_records += [(now, chunk) for chunk in chunks]


class _SimulatedWatermark:
    def __init__(self, drive, process):
        self._drive = drive
        self._process = process
        self._generation = drive.host.vm_generation

    def has_vm_resumed(self):
        return self._generation != self._drive.host.vm_generation

    def read(self):
        return self._drive.watermarks.get(self._get_key(self._drive.host.vm_generation))

    def write(self, watermark):
        if self._process.is_alive:
            self._drive.watermarks[self._get_key(self._generation)] = watermark

    def check_lock(self):
        pass

    def claim_lock(self):
        self._generation = self._drive.host.vm_generation

    def _get_key(self, generation):
        boot_count = self._drive.host.boot_count
        return (boot_count, generation) if generation else boot_count


@dataclass(eq=False)
class _Operation:
    completion_time: float
    run: Callable
    name: str
    future: object


class _Executor:
    """Runs each operation at one instant, after its latency. Only a crash interrupts one."""

    def __init__(self, drive, process):
        self._drive = drive
        self._file_system = drive.file_system
        self._process = process
        self._scheduler = process.scheduler
        self._rng = process.scheduler.create_rng(f"disk {process.name}")
        self._pending = []  # In order of completion.
        self._foreground_end_time = self._background_end_time = 0.0
        process.exit_callbacks.append(self._run_pending_until_crash)

    def submit(self, name, lane, run):
        future = self._process.create_future()
        if not self._process.is_alive:
            return future
        if name in _INSTANT_OPERATIONS:
            _run_operation(run, future)
            return future
        start_time = max(self._scheduler.now, self._foreground_end_time)
        if lane is not Lane.FOREGROUND:
            start_time = max(start_time, self._background_end_time)
        latency = self._drive.mean_latency * (0.5 + self._rng.expovariate(2.0))
        if lane is Lane.BACKGROUND:
            factor = 10 if name == "save_snapshot" else 1
            end_time = self._background_end_time = start_time + factor * latency
        else:
            end_time = self._foreground_end_time = start_time + latency
        if name not in _READ_OPERATIONS and (processor := self._process.processor):
            # The disk's thread takes a core, but not the event loop.
            self._process.cpu_time += processor.costs.sync
            processor.occupy_core(processor.find_earliest_core(), processor.costs.sync)
        operation = _Operation(end_time, run, name, future)
        bisect.insort(self._pending, operation, key=lambda pending: pending.completion_time)
        self._scheduler.deliver_at(end_time, self._scheduler.driver, self._complete_next)
        return future

    def close(self):
        pass

    def _complete_next(self):
        if not self._process.is_alive:
            return
        stalled = self._drive.stalled_completions
        if stalled is not None and self._pending[0].name not in _READ_OPERATIONS:
            stalled.append(self._complete_next)
            return
        operation = self._pending.pop(0)
        _run_operation(operation.run, operation.future)

    def _run_pending_until_crash(self):
        """Complete a random prefix of the operations in flight, and a part of the next one."""
        complete_count = self._rng.randint(0, len(self._pending))
        for index, operation in enumerate(self._pending[: complete_count + 1]):
            if index == complete_count:
                max_call_count = 3 if operation.name == "append" else 40
                self._file_system.crash_after(self._file_system.rng.randrange(max_call_count))
            with contextlib.suppress(SimulatedCrash, Exception):
                operation.run()
        self._file_system.on_call = None
        self._pending.clear()


def _run_operation(run, future):
    try:
        result = run()
    except Exception as error:
        resolve_future(future, None, error)
    else:
        resolve_future(future, result, None)
