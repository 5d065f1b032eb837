"""Makes the core's state durable, and keeps the watermark consistent with the disk."""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from topicring.model.ring import generate_id
from topicring.protocol.raft_state import Entry, HardState
from topicring.raft.core.node import Node
from topicring.raft.driver.watermark import build_watermark, decode_watermark, write_watermark
from topicring.runtime.diagnostics import ActiveWarning
from topicring.runtime.tasks import Signal
from topicring.storage.disk import Disk, Snapshot, StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError

logger = logging.getLogger(__name__)

HANG_CHECK_PERIOD = 10.0
REWRITE_RETRY_DELAY = 10.0

# Returns what a write must wait for, if anything. Its argument is the decoded state of a received
# snapshot, or None for entries, which the state machine already tracks.
WriteBarrier = Callable[[object], Awaitable[None] | None]


class LogWriter:
    def __init__(
        self,
        disk: Disk,
        stored: StoredReplica,
        node: Node,
        on_written: Callable[[], None],
        on_failure: Callable[[Exception], None],
    ) -> None:
        # A leader's impairments are relative to the majority, so they miss a hang of most disks.
        self.hang_warning = ActiveWarning(logger)
        self.rewrite_warning = ActiveWarning(logger)
        self.corruption: CorruptDataError | None = None  # Found by an append, and not yet repaired.
        self.barrier: WriteBarrier = lambda _: None
        self._barrier_task: asyncio.Future[None] | None = None
        self._hang_timer: asyncio.TimerHandle | None = None
        self._disk = disk
        self._node = node
        self._on_written = on_written
        self._on_failure = on_failure
        self._watermark = decode_watermark(disk.read_watermark()) or build_watermark(stored)
        self._written_state = self._watermark.hard_state, self._watermark.last_position
        self._is_writing = False
        self._is_replacing_log = False
        self._is_closed = False
        self._finished_count = 0
        self._awaited_count = 0  # A snapshot waits until this many writes have finished.
        self._write_finished = Signal()

    def start_write(self) -> None:
        """Write all that is unsynced in one transaction, unless a write is in progress."""
        if self._is_writing or self._is_replacing_log or self._is_closed:
            return
        self._is_writing = True
        hard_state, entries = self._node.begin_write()
        position = self._node.local.log.written_position
        self._written_state = hard_state, position
        self._lower_watermark(position)
        if entries and (barrier := self.barrier(None)):
            task = self._barrier_task = asyncio.ensure_future(barrier)
            task.add_done_callback(functools.partial(self._finish_barrier, hard_state, entries))
        else:
            self._disk.append(hard_state, entries).add_done_callback(self._finish_write)
        if self._hang_timer is None:
            self._schedule_hang_check()

    def close(self) -> None:
        """Write no more watermarks: the disk may pass to another membership."""
        self._is_closed = True
        if self._barrier_task is not None:
            self._barrier_task.cancel()
        if self._hang_timer is not None:
            self._hang_timer.cancel()

    def replace_member_id(self) -> None:
        """Store a new id for the next `load_replica`, also that of a later process."""
        local, mark = self._node.local, self._watermark
        renewed = replace(
            mark,
            identity=replace(mark.identity, member_id=generate_id(local.rng)),
            label_id=mark.stored_identity.member_id,
            id_origin=local.get_next_id_origin(),
            group_clock_offset=None,
        )
        write_watermark(self._disk, renewed)

    async def save_checkpoint(self, snapshot: Snapshot) -> None:
        # A snapshot must not be ahead of the stored term or entries. And a member that is behind
        # it may need the acknowledged index, also after a restart of all the others.
        local = self._node.local
        await self._sync_log(local.synced_hard_state.acknowledged_index < local.acknowledged_index)
        await self._disk.save_snapshot(snapshot, keep_later_entries=True)

    async def replace_log(self, snapshot: Snapshot) -> None:
        """Store a received snapshot, between `Node.begin_install` and `Node.finish_install`."""
        position = snapshot.point.term, snapshot.point.index
        try:
            await self._sync_log()
            await self._suspend_appends()
            self._lower_watermark(position)
            await self._disk.save_snapshot(snapshot, keep_later_entries=False)
        except CorruptDataError as error:
            logger.error("replacing the stored replica, which is corrupt: %s", error)
            await self.rewrite_replica(lambda: asyncio.sleep(0, snapshot))
        self._update_watermark(self._watermark.hard_state, position)
        self._is_replacing_log = False

    async def rewrite_replica(self, persist_state: Callable[[], Awaitable[Snapshot]]) -> None:
        """Replace a damaged replica by a snapshot and the later entries, as one write.

        The memory may hold the only intact log, so a failure must not close the replica. Until
        an attempt succeeds, the member syncs nothing, like one whose disk hangs.
        """
        await self._suspend_appends()
        while True:
            try:
                await self._create_replica(await persist_state())
                break
            except (CorruptDataError, DiskFailedError) as error:
                self.rewrite_warning.set(
                    f"the stored replica is damaged, and cannot be rewritten ({error}); free "
                    "space on the disk under --data-dir or repair it, and keep the peer running"
                )
            await asyncio.sleep(REWRITE_RETRY_DELAY)
        self.rewrite_warning.clear()
        self.corruption, self._is_replacing_log = None, False

    async def _create_replica(self, snapshot: Snapshot) -> None:
        log, point = self._node.local.log, snapshot.point
        hard_state, _ = self._node.begin_write()
        # A received snapshot replaces the whole log.
        position = (point.term, point.index) if self._node.is_installing else log.written_position
        entries = list(map(log.get_entry, range(point.index + 1, position[1] + 1)))
        self._lower_watermark(position)
        await self._disk.create(self._watermark.stored_identity, hard_state, snapshot, entries)
        self._update_watermark(hard_state, position)
        self._node.finish_write()

    async def _suspend_appends(self) -> None:
        self._is_replacing_log = True
        await self._write_finished.wait_until(lambda: not self._is_writing)

    async def _sync_log(self, is_forced: bool = False) -> None:
        if is_forced or self._node.needs_write():
            # A write in progress may lack the latest entries.
            self._awaited_count = self._finished_count + (2 if self._is_writing else 1)
            self.start_write()
            await self._write_finished.wait_until(
                lambda: self._finished_count >= self._awaited_count or self.corruption
            )
        if self.corruption:
            raise self.corruption

    def _schedule_hang_check(self) -> None:
        self._hang_timer = asyncio.get_running_loop().call_later(
            HANG_CHECK_PERIOD, self._check_for_hang, self._finished_count
        )

    def _check_for_hang(self, finished_count: int) -> None:
        self._hang_timer = None
        if self._is_writing and finished_count == self._finished_count:
            self.hang_warning.set(
                f"a disk write has not completed in {HANG_CHECK_PERIOD:.0f} s; check or replace "
                "the disk under --data-dir"
            )
        elif self._is_writing:
            self._schedule_hang_check()

    def _finish_barrier(
        self, hard_state: HardState, entries: list[Entry], barrier: asyncio.Future[None]
    ) -> None:
        if self._is_closed or barrier.cancelled():
            return
        try:
            barrier.result()
            self._disk.append(hard_state, entries).add_done_callback(self._finish_write)
        except Exception as error:
            self._on_failure(error)

    def _finish_write(self, write: asyncio.Future[None]) -> None:
        self.hang_warning.clear()
        try:
            write.result()
            if self._is_closed:
                return
            self._update_watermark(*self._written_state)
            self._node.finish_write()
            self._is_writing = False
            self._finished_count += 1
            if self._finished_count < self._awaited_count:
                self.start_write()
            self._write_finished.notify_satisfied()
            self._on_written()
        except CorruptDataError as error:  # `rewrite_replica` follows, and includes this write.
            self.corruption, self._is_writing, self._is_replacing_log = error, False, True
            self._write_finished.notify_satisfied()
            if not self._is_closed:
                self._on_written()
        except Exception as error:
            self._on_failure(error)

    def _lower_watermark(self, position: tuple[int, int]) -> None:
        """Otherwise a crash just after a truncation would look like a rollback."""
        if position < self._watermark.last_position:
            self._update_watermark(self._watermark.hard_state, position)

    def _update_watermark(self, hard_state: HardState, position: tuple[int, int]) -> None:
        self._watermark = replace(
            self._watermark,
            hard_state=hard_state,
            last_position=position,
            group_clock_offset=self._node.local.group_clock.offset,
        )
        write_watermark(self._disk, self._watermark)
