"""Keeps a returning member's old copy while some of its keys have no live owner.

A member that catches up, or learns of its removal, drops the keys that its group has given away
meanwhile. If their new owner is lost, that was their last copy. So a member captures its replica
whenever it loses contact, and quarantines the capture unless the owners of those keys answer.
The write that drops them from its disk waits for that, because the capture is only in memory.
"""

import asyncio
import contextlib
import copy
import dataclasses
import functools
import logging
from collections.abc import AsyncIterator, Awaitable, Sequence

import msgspec

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.gossip.gossip import Gossip
from topicring.membership.status import fetch_fresh_record
from topicring.model.errors import TopicringError
from topicring.model.ring import RangeRecord, generate_id
from topicring.raft.storage.disk import CorruptDataError, Identity, StoredReplica
from topicring.replica.commands import Write
from topicring.replica.context import ReplicaContext
from topicring.replica.handoff.steps import Seal, Stage, TargetPhase
from topicring.replica.machine import apply_command
from topicring.replica.replica import Replica
from topicring.replica.state import RangeState
from topicring.runtime.tasks import Signal, TaskSet, gather_results

logger = logging.getLogger(__name__)

_VALUE_NAME = "retained-copies-v1"  # The suffix is the format version.
SILENCE_CHECK_PERIOD = 1.0
OWNER_CHECK_PERIOD = 15.0
REFRESH_TIMEOUT = 1.0
MAX_LEADER_SILENCE = 3.0


@dataclasses.dataclass(frozen=True)
class _Capture:
    stored: StoredReplica
    interval: Interval
    generation: int
    byte_count: int


class CopyRetention:
    def __init__(self, context: ReplicaContext, gossip: Gossip) -> None:
        self._context = context
        self._gossip = gossip
        self._capture: _Capture | None = None
        # The keys that the last write barrier left to the replica, or else the capture's keys.
        self._stored_interval: Interval | None = None
        # Each quarantined capture, and the keys for which it is kept.
        self.intervals: dict[Identity, list[Interval]] = {}
        self._lock = asyncio.Lock()
        self._changed = Signal()

    async def load_identities(self) -> None:
        if value := await self._context.disk.read_value(_VALUE_NAME):
            items = msgspec.msgpack.decode(value, type=list[tuple[Identity, list[Interval]]])
            self.intervals = dict(items)

    def discard_capture(self) -> None:
        self._capture = None

    @contextlib.asynccontextmanager
    async def watch_replica(self, replica: Replica) -> AsyncIterator[None]:
        """Surround a membership. If that ends out of contact, the capture remains."""
        tasks = TaskSet()
        self._capture_replica(replica)
        replica.log.set_write_barrier(functools.partial(self._create_write_barrier, replica))
        tasks.spawn(self._follow_contact(replica))
        try:
            yield
            replica.log.detect_stall()  # After a pause, the removal may be the first event.
            self._capture_replica(replica)
        except Exception:
            self.discard_capture()  # The log has failed, or is of a history that has ended.
            raise
        finally:
            await tasks.close()

    async def save_capture(self, replica: Replica | None, state: RangeState | None = None) -> bool:
        """Quarantine the capture if it is needed. Return False if the disk has no room for it.

        `replica` is the member that goes on with its group's keys, or None after its removal.
        `state` is the one that it is about to store.
        """
        context = self._context
        async with self._lock:
            if (capture := self._capture) is None:
                return True
            intervals = self._find_dropped_intervals(capture, replica, state)
            if await self._confirm_owners(intervals):
                return True
            space = await context.disk.measure_space()
            if space.free_bytes < capture.byte_count + space.margin_bytes:
                logger.warning("no disk space to keep %s, whose owner does not answer", intervals)
                return False
            logger.warning("keeping an old copy of %s, whose owner does not answer", intervals)
            # A recovery names each copy by its identity, so this one must differ from the member's.
            member_id = generate_id(context.runtime.rng)
            identity = msgspec.structs.replace(capture.stored.identity, member_id=member_id)
            # Entries that have yet to arrive may drop other keys than `intervals`.
            await self._store_identities(self.intervals | {identity: [capture.interval]})
            self._capture = None  # Its segments can be read only once.
            await context.disk.save_quarantined(
                dataclasses.replace(capture.stored, identity=identity)
            )
            return True

    async def delete_redundant_copies(self) -> None:
        """Delete each retained copy once all its keys have owners that commit on 3 disks."""
        while True:
            await self._changed.wait_until(lambda: self.intervals)
            await asyncio.sleep(OWNER_CHECK_PERIOD)
            for identity, intervals in self.intervals.items():
                if await self._confirm_owners(intervals):
                    try:
                        await self._delete_copy(identity)
                    except TopicringError as error:
                        logger.warning("cannot delete the old copy of %s: %s", intervals, error)

    def _capture_replica(self, replica: Replica) -> None:
        """Capture a member that is out of contact. It shares its memory with the live state."""
        log = replica.log
        if self._capture or replica.is_closed or not _is_out_of_contact(replica):
            return
        if (state := _predict_ownership(replica)).interval is not None:
            byte_count = replica.machine.estimate_size().byte_count + log.unapplied_bytes
            self._capture = _Capture(
                log.capture_replica(), state.interval, state.generation, byte_count
            )
            self._stored_interval = state.interval

    def _create_write_barrier(self, replica: Replica, received: object) -> Awaitable[None] | None:
        # `save_capture` holds the lock until the capture is on the disk.
        if self._stored_interval is None or not (self._capture or self._lock.locked()):
            return None
        state = received if isinstance(received, RangeState) else _predict_ownership(replica)
        if state.interval and not self._stored_interval.subtract(state.interval):
            return None
        return self._prepare_write(replica, state)

    async def _prepare_write(self, replica: Replica, state: RangeState) -> None:
        try:
            await self.save_capture(replica, state)
        except TopicringError as error:
            logger.warning("cannot keep the old copy: %s", error)
        self._stored_interval = state.interval

    async def _follow_contact(self, replica: Replica) -> None:
        log = replica.log
        while True:
            if self._capture or _is_out_of_contact(replica):
                await log.wait_until_current()
                await self._release_capture(replica)
                await log.control_changed.wait_until(lambda: log.leader and not log.is_suspended)
            if not self._capture:
                await log.control_changed.wait_until(lambda: not log.leader or log.is_suspended)
            while not (log.leader or _is_out_of_contact(replica)):
                await asyncio.sleep(SILENCE_CHECK_PERIOD)
            self._capture_replica(replica)

    async def _release_capture(self, replica: Replica) -> None:
        try:
            await replica.wait_for_pending_entries()
            if await self.save_capture(replica):
                self._capture = None
                return
        except TopicringError as error:
            logger.warning("cannot keep the old copy: %s", error)
        await asyncio.sleep(OWNER_CHECK_PERIOD)

    def _find_dropped_intervals(
        self, capture: _Capture, replica: Replica | None, state: RangeState | None
    ) -> list[Interval]:
        if replica is None:
            return [capture.interval]
        newest: _Capture | RangeState | RangeRecord = capture
        record = self._gossip.range_map.get_record(replica.identity.group_id)
        for view in (state, replica.state, record):
            if view is not None and view.generation > newest.generation:
                newest = view
        return capture.interval.subtract(newest.interval) if newest.interval else [capture.interval]

    async def _confirm_owners(self, intervals: Sequence[Interval]) -> bool:
        async def confirm_interval(interval: Interval) -> bool:
            await self._gossip.refresh_routes(interval, REFRESH_TIMEOUT)
            hints = self._gossip.range_map.get_records(interval)
            records = await gather_results(*(fetch_fresh_record(self._context, x) for x in hints))
            return not IntervalSet(each.interval for each in records if each).find_gaps(interval)

        return all(await gather_results(*map(confirm_interval, intervals)))

    async def _delete_copy(self, identity: Identity) -> None:
        disk = self._context.disk
        async with self._lock:
            for name in await disk.list_quarantined():
                with contextlib.suppress(CorruptDataError):
                    if (await disk.load_quarantined(name)).identity == identity:
                        logger.info("deleting %s, whose keys have live owners again", name)
                        await disk.delete_quarantined(name)
                        break
            await self._store_identities({k: v for k, v in self.intervals.items() if k != identity})

    async def _store_identities(self, retained: dict[Identity, list[Interval]]) -> None:
        value = msgspec.msgpack.encode(list(retained.items()))
        await self._context.disk.write_value(_VALUE_NAME, value)
        self.intervals = retained
        self._changed.notify()


def _is_out_of_contact(replica: Replica) -> bool:
    log = replica.log  # A change of leader takes less time.
    return log.is_suspended or (not log.leader and log.get_leader_silence() > MAX_LEADER_SILENCE)


def _predict_ownership(replica: Replica) -> RangeState:
    """Return a state without rows, which owns what `replica` would after its whole log."""
    applied, state = replica.state, RangeState(replica.state.manifest)
    state.interval, state.generation = applied.interval, applied.generation
    state.outgoing, state.incoming = copy.copy(applied.outgoing), copy.copy(applied.incoming)
    for index, command in replica.machine.pending.items():
        if isinstance(command, Seal):  # It would compare the rows.
            if state.incoming and state.incoming.phase is TargetPhase.RESERVED:
                state.incoming.phase = TargetPhase.SEALED
        elif not isinstance(command, Write | Stage):
            apply_command(state, command, index)
    return state
