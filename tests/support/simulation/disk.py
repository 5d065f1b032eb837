"""Simulated storage. A `Drive` outlives processes; a `SimulatedDisk` is one process's `Disk`."""

import bisect
import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import msgspec

from topicring.storage.disk import DiskSpace, Snapshot, StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError

_READ_OPERATIONS = ("load", "read_value", "close")
_ENTRY_OVERHEAD_BYTES = 32
_CONCURRENT_WITH_SNAPSHOT = ("append", "read_value", "write_value")


@dataclass(frozen=True)
class DiskImage:
    """A drive's durable contents. Immutable, so keeping a reference takes a backup."""

    replica: StoredReplica | None = None
    values: dict = field(default_factory=dict)
    is_corrupt: bool = False
    quarantined: tuple = ()  # The replicas that were set aside, oldest first.
    corrupt_copies: tuple = ()  # Those of them that fail their checksums.

    def count_bytes(self):
        """Return the size of the chunks, commands and values, with the quarantined ones."""
        size = sum(map(len, self.values.values()))
        for replica in filter(None, (self.replica, *self.quarantined)):
            size += sum(map(len, replica.snapshot.chunks))
            size += sum(len(entry.command) + _ENTRY_OVERHEAD_BYTES for entry in replica.entries)
        return size


class Drive:
    def __init__(self, host, mean_latency=0.002):
        self.host = host
        self.image = DiskImage()
        self.mean_latency = mean_latency
        self.is_failing = False  # Writes raise DiskFailedError, and may still take effect.
        self.loss_time = None  # When it was last wiped, restored or corrupted.
        self.detecting_operation = None
        self.capacity_bytes = math.inf  # A write that would grow the image beyond this fails.
        self.max_bytes = math.inf  # As --max-disk, which fails no write.
        self.stalled_completions = None  # While writes hang: the callbacks that complete them.
        self.sync_records = []  # (virtual time, bytes) of each durable command and request record.
        self.watermarks = {}  # By the host's boot count, so a reboot loses the current one.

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

    def corrupt(self, detecting_operation=None):
        """Make the stored replica fail its checksums at the next `load` or `verify_replica`.

        `detecting_operation`, "append" or "save_snapshot", reads the damaged page too.
        """
        self.detecting_operation = detecting_operation
        self.restore(replace(self.image, is_corrupt=self.image.replica is not None))

    def update_image(self, **changes):
        self.image = replace(self.image, **changes)


@dataclass(eq=False)
class _Operation:
    completion_time: float
    apply: Callable
    name: str
    future: object


class _Spool(bytearray):
    async def append(self, data):
        self.extend(data)

    def read_at(self, offset, byte_count):
        return bytes(self[offset : offset + byte_count])

    def close(self):
        self.clear()


class SimulatedDisk:
    watermark_path = None
    is_from_release_0_3 = False

    def __init__(self, drive, process):
        self._drive = drive
        self._process = process
        self._scheduler = process.scheduler
        self._rng = process.scheduler.create_rng(f"disk {process.name}")
        self._pending = []  # In order of completion.
        self._queue_end_time = 0.0  # When all pending operations but snapshots are complete.
        self._snapshot_end_time = 0.0
        self._is_closed = False
        self._is_log_open = False  # From `load` or `create` until a write to the log fails.
        self._has_found_corruption = False  # Then every write to the log fails, until `create`.
        process.exit_callbacks.append(self._resolve_pending_at_crash)

    async def load(self):
        def read_replica():
            self._is_log_open = True
            image = self._drive.image
            if image.is_corrupt:
                raise CorruptDataError("simulated checksum mismatch")
            if image.replica is None:
                return None
            snapshot = image.replica.snapshot
            # An iterator, because the interface permits only one pass over the chunks.
            snapshot = Snapshot(snapshot.point, iter(snapshot.chunks))
            return replace(image.replica, snapshot=snapshot, entries=list(image.replica.entries))

        return await self._submit_operation("load", read_replica)

    async def create(self, identity, hard_state, snapshot, entries=()):
        def write_replica():
            replica = StoredReplica(
                identity, hard_state, self._consume_snapshot(snapshot), tuple(entries)
            )
            image = self._drive.image
            total_bytes = image.count_bytes() + DiskImage(replica).count_bytes()
            if image.is_corrupt and total_bytes > self._drive.capacity_bytes:
                raise DiskFailedError("no space for a rewrite beside the damaged replica")
            self._drive.update_image(replica=replica, is_corrupt=False)
            self._record_sync(entry.command for entry in entries)
            self._is_log_open, self._has_found_corruption = True, False

        await self._submit_operation("create", write_replica)

    def append(self, hard_state, entries):
        entries = tuple(entries)

        def write_entries():
            self._check_corruption("append")
            replica = self._get_replica()
            log = replica.entries
            if entries:
                kept_count = entries[0].index - replica.snapshot.point.index - 1
                if not 0 <= kept_count <= len(log):
                    raise ValueError(
                        f"entry index={entries[0].index} does not continue a log of {len(log)} "
                        f"entries after snapshot index={replica.snapshot.point.index}"
                    )
                log = log[:kept_count] + entries
            self._drive.update_image(replica=replace(replica, hard_state=hard_state, entries=log))
            self._record_sync(entry.command for entry in entries)

        return self._submit_operation("append", write_entries)

    async def save_snapshot(self, snapshot, *, keep_later_entries):
        def write_snapshot():
            self._check_corruption("save_snapshot")
            replica = self._get_replica()
            if keep_later_entries and snapshot.point.index < replica.snapshot.point.index:
                raise ValueError(f"snapshot index={snapshot.point.index} is below the stored one")
            last_index = replica.snapshot.point.index + len(replica.entries)
            if keep_later_entries and snapshot.point.index > last_index:
                raise ValueError(f"checkpoint index={snapshot.point.index} is ahead of the log")
            log = replica.entries if keep_later_entries else ()
            log = tuple(entry for entry in log if entry.index > snapshot.point.index)
            replica = replace(replica, snapshot=self._consume_snapshot(snapshot), entries=log)
            self._drive.update_image(replica=replica)

        await self._submit_operation("save_snapshot", write_snapshot)

    async def verify_replica(self):
        if self._drive.image.is_corrupt:
            raise CorruptDataError("simulated checksum mismatch")

    async def delete(self):
        await self._submit_operation(
            "delete", lambda: self._drive.update_image(replica=None, is_corrupt=False)
        )

    async def quarantine(self):
        def rename_replica():
            image = self._drive.image
            if image.replica is not None:
                self._drive.update_image(
                    replica=None,
                    is_corrupt=False,
                    quarantined=(*image.quarantined, image.replica),
                    corrupt_copies=image.corrupt_copies + (image.replica,) * image.is_corrupt,
                )

        await self._submit_operation("quarantine", rename_replica)

    async def save_quarantined(self, stored):
        def write_copy():
            snapshot = Snapshot(stored.snapshot.point, tuple(map(bytes, stored.snapshot.chunks)))
            replica = replace(stored, snapshot=snapshot, entries=tuple(stored.entries))
            self._drive.update_image(quarantined=(*self._drive.image.quarantined, replica))

        await self._submit_operation("save_quarantined", write_copy)

    async def list_quarantined(self):
        return list(self._get_quarantined())

    async def load_quarantined(self, name):
        if (replica := self._get_quarantined()[name]) in self._drive.image.corrupt_copies:
            raise CorruptDataError("simulated checksum mismatch")
        return replica

    async def delete_quarantined(self, name):
        def delete_copy():
            kept = (each for key, each in self._get_quarantined().items() if key != name)
            self._drive.update_image(quarantined=tuple(kept))

        await self._submit_operation("delete_quarantined", delete_copy)

    def _get_quarantined(self):
        copies = enumerate(self._drive.image.quarantined, 1)
        return {f"quarantine-{number}": replica for number, replica in copies}

    async def open_spool(self):
        return _Spool()

    async def measure_space(self):
        drive, used_bytes = self._drive, self._drive.image.count_bytes()
        total_bytes = min(drive.capacity_bytes, drive.max_bytes, 1 << 50)
        return DiskSpace(
            free_bytes=max(0, total_bytes - used_bytes),
            total_bytes=total_bytes,
            is_over_limit=used_bytes >= drive.max_bytes,
            replica_bytes=DiskImage(drive.image.replica).count_bytes(),
        )

    def read_watermark(self):
        return self._drive.watermarks.get(self._drive.host.boot_count)

    def write_watermark(self, watermark):
        if self._process.is_alive:
            self._drive.watermarks[self._drive.host.boot_count] = watermark

    async def read_value(self, name):
        return await self._submit_operation(
            "read_value", lambda: self._drive.image.values.get(name)
        )

    async def write_value(self, name, value):
        def store_value():
            self._drive.update_image(values={**self._drive.image.values, name: value})

        await self._submit_operation("write_value", store_value)

    async def probe_space(self, byte_count):
        def check_capacity():
            if self._drive.image.count_bytes() + byte_count > self._drive.capacity_bytes:
                raise DiskFailedError("database or disk is full")

        await self._submit_operation("probe_space", check_capacity)

    async def close(self):
        if not self._is_closed:
            drained = self._submit_operation("close", lambda: None)
            self._is_closed = True
            await drained

    def _check_corruption(self, operation_name):
        if self._drive.image.is_corrupt:
            self._has_found_corruption |= operation_name == self._drive.detecting_operation
            if self._has_found_corruption:
                raise CorruptDataError("simulated damaged page")

    def _get_replica(self):
        if not self._is_log_open or self._drive.image.replica is None:
            raise DiskFailedError("no replica is open: none was loaded, or a write failed")
        return self._drive.image.replica

    def _consume_snapshot(self, snapshot):
        chunks = tuple(bytes(chunk) for chunk in snapshot.chunks)
        for chunk in chunks:
            # A snapshot proves that it holds a write only by that write's deduplication record.
            with contextlib.suppress(msgspec.DecodeError):
                records = msgspec.msgpack.decode(chunk, type=dict[bytes, bytes])
                self._record_sync(key + record for key, record in records.items())
        return Snapshot(snapshot.point, chunks)

    def _record_sync(self, chunks):
        self._drive.sync_records += [(self._scheduler.now, chunk) for chunk in chunks]

    def _submit_operation(self, name, apply):
        if self._is_closed:
            raise DiskFailedError("the disk is closed")
        future = self._process.create_future()
        if not self._process.is_alive:
            return future
        start_time = max(self._scheduler.now, self._queue_end_time)
        if name not in _CONCURRENT_WITH_SNAPSHOT:
            start_time = max(start_time, self._snapshot_end_time)
        latency = self._drive.mean_latency * (0.5 + self._rng.expovariate(2.0))
        if name == "save_snapshot":
            end_time = self._snapshot_end_time = start_time + 10 * latency
        else:
            end_time = self._queue_end_time = start_time + latency
        if name not in _READ_OPERATIONS and (processor := self._process.processor):
            # The disk's thread takes a core, but not the event loop.
            self._process.cpu_time += processor.costs.sync
            processor.occupy_core(processor.find_earliest_core(), processor.costs.sync)
        operation = _Operation(end_time, apply, name, future)
        bisect.insort(self._pending, operation, key=lambda pending: pending.completion_time)
        self._scheduler.deliver_at(end_time, self._scheduler.driver, self._complete_next)
        return future

    def _complete_next(self):
        if not self._process.is_alive:
            return
        stalled = self._drive.stalled_completions
        if stalled is not None and self._pending[0].name not in _READ_OPERATIONS:
            stalled.append(self._complete_next)
            return
        operation = self._pending.pop(0)
        try:
            result = self._apply_operation(operation)
        except (CorruptDataError, DiskFailedError) as error:
            if not operation.future.done():
                operation.future.set_exception(error)
        else:
            if not operation.future.done():
                operation.future.set_result(result)

    def _apply_operation(self, operation):
        drive = self._drive
        if operation.name in _READ_OPERATIONS:
            return operation.apply()
        if drive.is_failing:
            if self._rng.random() < 0.5:
                operation.apply()
            self._fail_write(operation, "simulated write failure")
        image, record_count = drive.image, len(drive.sync_records)
        result = operation.apply()
        capacity = drive.capacity_bytes
        if capacity < math.inf and drive.image.count_bytes() > max(capacity, image.count_bytes()):
            drive.image = image
            del drive.sync_records[record_count:]
            self._fail_write(operation, "database or disk is full")
        return result

    def _fail_write(self, operation, message):
        if operation.name not in ("write_value", "probe_space", "save_quarantined"):
            self._is_log_open = False
        raise DiskFailedError(message)

    def _resolve_pending_at_crash(self):
        """Keep a random prefix of the operations in flight, and drop the rest."""
        for operation in self._pending[: self._rng.randint(0, len(self._pending))]:
            with contextlib.suppress(CorruptDataError, DiskFailedError):
                self._apply_operation(operation)
        self._pending.clear()
