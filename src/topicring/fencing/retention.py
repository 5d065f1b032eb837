"""Keeps a returning member's old copy while some of its keys have no live owner.

A member that catches up, or learns of its removal, drops the keys that its group has given away
meanwhile. If their new owner is lost, that was their last copy. So a member captures its replica
whenever it loses contact, and quarantines the capture unless the owners of those keys answer.
The write that drops them from its disk waits for that, because the capture is only in memory.
Without room for both copies, the membership ends. An ended one quarantines its stored replica.
The capture is also quarantined if the group has no record of one of its acknowledged writes.
"""

import asyncio
import contextlib
import dataclasses
import functools
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

import msgspec

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.forgotten_writes import (
    RequestSample,
    can_compare_with_group,
    estimate_request_sample,
    has_group_forgotten,
    lacks_requests,
)
from topicring.fencing.quarantine_store import QuarantineStore
from topicring.gossip.gossip import Gossip
from topicring.health.member_status import fetch_fresh_record
from topicring.model.errors import TopicringError
from topicring.model.ring import RangeRecord, generate_id
from topicring.raft.driver.machine import COPY_MARGIN_SHARE, estimate_unpersisted_bytes
from topicring.replica.context import ReplicaContext
from topicring.replica.ownership import predict_replica_ownership
from topicring.replica.replica import Replica
from topicring.replica.state.range_state import RangeState
from topicring.runtime.tasks import TaskSet, gather_results
from topicring.storage.disk import Disk, StoredReplica
from topicring.storage.errors import DiskFailedError

logger = logging.getLogger(__name__)

SILENCE_CHECK_PERIOD = 1.0
OWNER_CHECK_PERIOD = 15.0
REFRESH_TIMEOUT = 1.0
MAX_LEADER_SILENCE = 3.0


class RetentionSpaceError(Exception):
    """The next write would drop keys without a live owner, and no second copy can be saved."""


@dataclasses.dataclass
class _Capture:
    persist: Callable[[Disk], Awaitable[StoredReplica]]
    interval: Interval
    generation: int
    byte_count: int  # To write. The copy shares the replica's other files.
    request_sample: RequestSample


class CopyRetention:
    def __init__(self, context: ReplicaContext, gossip: Gossip, store: QuarantineStore) -> None:
        self._store = store
        self._context = context
        self._gossip = gossip
        self._capture: _Capture | None = None
        # The keys that the last write barrier left to the replica, or else the capture's keys.
        self._stored_interval: Interval | None = None
        self._lock = asyncio.Lock()

    @property
    def is_capture_stored(self) -> bool:
        """Whether the stored replica still has every key of the capture."""
        return self._capture is not None and self._stored_interval == self._capture.interval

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

    async def confirm_capture_redundant(self, replica: Replica) -> bool:
        """After a removal, return whether live owners have all keys and writes of any capture."""
        context, group_id = self._context, replica.identity.group_id
        if (capture := self._capture) is None:
            return True
        if not await confirm_owners(context, self._gossip, [capture.interval]):
            return False
        if not can_compare_with_group(self._gossip.range_map, group_id):
            return True
        lineage = replica.log.build_lineage()
        try:
            return not await has_group_forgotten(context, group_id, lineage, capture.request_sample)
        except TopicringError:
            return False  # The `QuarantineCleaner` asks again.

    async def save_capture(
        self, replica: Replica, state: RangeState | None = None, is_current: bool = False
    ) -> bool:
        """Quarantine the capture if it is needed. Return False if the disk cannot take it.

        `state` is the one that `replica` is about to store. With `is_current`, `replica` has
        applied every entry of its group that the capture has.
        """
        context = self._context
        async with self._lock:
            if (capture := self._capture) is None:
                return True
            intervals = self._find_dropped_intervals(capture, replica, state)
            if is_current and lacks_requests(replica.state.history, capture.request_sample):
                reason = "a write that its group has no record of"
            elif await confirm_owners(context, self._gossip, intervals):
                return True
            else:
                reason = f"{intervals}, whose owner does not answer"
            space = await context.disk.measure_space()
            if space.free_bytes < capture.byte_count + COPY_MARGIN_SHARE * space.margin_bytes:
                logger.warning("no disk space to keep %s", reason)
                return False
            logger.warning("keeping an old copy of %s", reason)
            try:
                stored = await capture.persist(context.disk)
                # A recovery names each copy by its identity, so it must differ from the member's.
                member_id = generate_id(context.runtime.rng)
                identity = msgspec.structs.replace(stored.identity, member_id=member_id)
                await self._store.save_retained_copy(dataclasses.replace(stored, identity=identity))
            except DiskFailedError as error:
                logger.warning("cannot save the old copy: %s", error)
                return False
            self._capture = None
            return True

    def _capture_replica(self, replica: Replica) -> None:
        """Capture a member that is out of contact. It shares its memory with the live state."""
        log = replica.log
        if self._capture or replica.is_closed or not _is_out_of_contact(replica):
            return
        if (state := predict_replica_ownership(replica)).interval is not None:
            byte_count = estimate_unpersisted_bytes(replica.machine) + log.unapplied_bytes
            sample = estimate_request_sample(replica)
            self._capture = _Capture(
                log.capture_replica(), state.interval, state.generation, byte_count, sample
            )
            self._stored_interval = state.interval

    def _create_write_barrier(self, replica: Replica, received: object) -> Awaitable[None] | None:
        if self._stored_interval is None or self._capture is None:
            return None
        state = received if isinstance(received, RangeState) else predict_replica_ownership(replica)
        if state.interval and not self._stored_interval.subtract(state.interval):
            return None
        return self._prepare_write(replica, state)

    async def _prepare_write(self, replica: Replica, state: RangeState) -> None:
        if not await self.save_capture(replica, state):
            raise RetentionSpaceError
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
            if await self.save_capture(replica, is_current=True):
                self._capture = None
                return
        except TopicringError as error:
            logger.warning("cannot keep the old copy: %s", error)
        await asyncio.sleep(OWNER_CHECK_PERIOD)

    def _find_dropped_intervals(
        self, capture: _Capture, replica: Replica, state: RangeState | None
    ) -> list[Interval]:
        newest: _Capture | RangeState | RangeRecord = capture
        record = self._gossip.range_map.get_record(replica.identity.group_id)
        for view in (state, replica.state, record):
            if view is not None and view.generation > newest.generation:
                newest = view
        return capture.interval.subtract(newest.interval) if newest.interval else [capture.interval]


async def confirm_owners(
    context: ReplicaContext, gossip: Gossip, intervals: Sequence[Interval]
) -> bool:
    """Return whether the owner of each key commits an entry on 3 disks during this call."""

    async def confirm_interval(interval: Interval) -> bool:
        await gossip.refresh_routes(interval, REFRESH_TIMEOUT)
        hints = gossip.range_map.get_records(interval)
        records = await gather_results(*(fetch_fresh_record(context, hint) for hint in hints))
        return not IntervalSet(record.interval for record in records if record).find_gaps(interval)

    return all(await gather_results(*map(confirm_interval, intervals)))


def _is_out_of_contact(replica: Replica) -> bool:
    log = replica.log  # A change of leader takes less time.
    return log.is_suspended or (not log.leader and log.get_leader_silence() > MAX_LEADER_SILENCE)
