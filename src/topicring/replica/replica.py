"""One member's copy of its group: the replicated log joined to the range's state."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NamedTuple

from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.ring import COPY_COUNT, HandoffSummary, RangeLoad, RangeRecord
from topicring.protocol.commands import (
    Annotation,
    Command,
    DecodedCommand,
    HistoryCommand,
    TimedWrite,
    Write,
    encode_command,
)
from topicring.protocol.compression import MIN_COMPRESSED_BYTES, compress_command
from topicring.protocol.replica_messages import Deletion, Registration
from topicring.protocol.steps import Begin
from topicring.raft.driver.log import ReplicatedLog
from topicring.replica.compactor import Compactor
from topicring.replica.context import ReplicaContext
from topicring.replica.handoff.split_rows import SplitCapture, capture_split
from topicring.replica.meter import SearchMeter, WriteMeter
from topicring.replica.row_repair import RowRepairer
from topicring.replica.sealer import Sealer
from topicring.replica.space import SpaceMonitor
from topicring.replica.state.machine import RangeMachine
from topicring.replica.state.range_state import RangeState
from topicring.replica.verification import RowVerifier
from topicring.replica.writes.admission import WriteAdmission
from topicring.replica.writes.appender import WriteAppender
from topicring.replica.writes.batching import WriteBatcher
from topicring.replica.writes.pacing import (
    MIN_PACED_QUERY_RATE,
    GrowthLimit,
    compute_pacing_duration,
)
from topicring.replica.writes.queue import WriteQueue
from topicring.replica.writes.record_limits import RecordLimiter
from topicring.runtime.tasks import Signal, TaskSet
from topicring.storage.disk import StoredReplica
from topicring.transport.calls import fail_future, resolve_future

MAINTENANCE_PERIOD = 4.0
MAX_LOADING_QUERY_RATE = 0.1
# An entry that is pending for longer probably waits for the lease of a failed member to expire.
COMMIT_WAIT_TIMEOUT = 0.25
MIN_SHARED_PROPOSAL_BYTES = 64 << 10


class AppendedWrite(NamedTuple):
    message: Registration | Deletion
    result: asyncio.Future[object]


class Replica:
    def __init__(
        self,
        context: ReplicaContext,
        stored: StoredReplica,
        on_failure: Callable[[Exception], None],
    ) -> None:
        self.identity = stored.identity
        self.changed = Signal()
        self._compactor = Compactor(
            context.runtime,
            lambda: self.state.table,
            context.disk.files,
            lambda: self.log.request_checkpoint(),
            lambda: self.is_serving_queries,
            lambda: context.counters.search_count,
            self.has_spare_space,
            lambda: self.log.is_standby,
        )
        self.machine = RangeMachine(context.manifest, context.directory, self._record_command)
        self.log = ReplicatedLog(
            context.runtime,
            context.router,
            context.disk,
            stored,
            self.machine,
            context.timing,
            self.changed,
            self._handle_log_failure,
        )
        self.machine.get_acknowledged_index = self._get_acknowledged_index
        self._row_repairer = RowRepairer(context, self.log, self.machine)
        self.log.set_state_repair(self._repair_segments)
        self.read_policy = context.read_policy
        self.range_map = context.directory.range_map
        self.space = SpaceMonitor(context, self.log, self.machine, on_failure)
        self.verifier = RowVerifier(context, self.log, self.machine, self._handle_log_failure)
        self.is_closed = False
        self.split_capture: SplitCapture | None = None
        self._peer_name = context.endpoint.local.name
        self._on_failure = on_failure
        self.search_meter = SearchMeter(context.runtime.get_time, self.log.set_read_load)
        self.growth_limit = GrowthLimit()
        self.record_limiter = RecordLimiter(context.runtime)
        self.small_batcher = WriteBatcher(context.runtime.get_time)
        self.bulk_batcher = WriteBatcher(context.runtime.get_time, self.log.align_with_heartbeat)
        self.large_write_lock = asyncio.Lock()  # Admits one in each loop iteration.
        self.write_appender = WriteAppender(self.log, self.machine, self.encode_for_log)
        self._overload = context.endpoint.overload
        self.relay_admission = WriteAdmission(context.endpoint, context.runtime.get_time)
        self.write_queue = WriteQueue(
            context.runtime.get_time, self.log.has_lagging_member, self._pace_bulk_write
        )
        # The uncommitted writes that this member has appended whole, by request key and row keys.
        self.appended_writes: dict[tuple[bytes, bytes], AppendedWrite] = {}
        self.write_meter = WriteMeter(context.runtime.get_time)
        self._runtime = context.runtime
        self._directory = context.directory
        self._tasks = TaskSet()
        self._sealer = Sealer(context.runtime, self.machine, self.propose)
        self._shared_proposals: dict[bytes, asyncio.Future[object]] = {}
        self._stalled_index = -1  # The applied index when a read last gave up waiting for a commit.

    @property
    def state(self) -> RangeState:
        return self.machine.state

    @property
    def is_dissolved(self) -> bool:
        """Whether the group has ended: it merged away, or the split that formed it aborted."""
        has_state = self.log.applied_index > 0
        return has_state and self.state.interval is None and self.state.handoff is None

    @property
    def is_serving_queries(self) -> bool:
        """Whether the group's published query rate is high enough for bulk work to be paced."""
        record = self._directory.range_map.get_record(self.identity.group_id)
        return record is not None and record.load.query_rate >= MIN_PACED_QUERY_RATE

    @property
    def is_loading(self) -> bool:
        """Whether the range takes bulk writes, and next to no queries."""
        record = self._directory.range_map.get_record(self.identity.group_id)
        query_rate = record.load.query_rate if record else 0.0
        return self._compactor.has_bulk_writes and query_rate < MAX_LOADING_QUERY_RATE

    def request_indexes(self) -> None:
        self._compactor.request_indexes()

    def has_spare_space(self) -> bool:
        """Return whether the reserves of disk and memory are both unused."""
        return not (self.space.warning.message or self.space.memory_warning.message)

    async def start(self) -> None:
        await self.log.start()
        self._tasks.spawn(self._maintain_periodically())
        self._tasks.spawn(self.space.run())

    async def close(self) -> None:
        self.is_closed = True
        await self.log.close()
        await self._tasks.close()
        await self._sealer.close()
        await self._compactor.close()
        await self.verifier.close()
        self.changed.notify()

    async def propose(self, command: Command | None, timeout: float) -> object:
        """Return the result of `command` once it is applied and on 3 disks. None is a barrier."""
        encoded = self.encode_for_log(command) if command else b""
        is_write = isinstance(command, (TimedWrite, Registration, Deletion))
        is_deferrable = command is None or isinstance(command, HistoryCommand)
        if len(encoded) < MIN_SHARED_PROPOSAL_BYTES:
            result = self.log.submit_command(encoded, is_write, is_deferrable)
            return await wait_for_commit(result, timeout)
        # A retry waits for the entry that is in flight, instead of replicating it again.
        if encoded not in self._shared_proposals:
            result = self._shared_proposals[encoded] = self.log.submit_command(encoded, is_write)
            result.add_done_callback(lambda _: self._shared_proposals.pop(encoded))
        return await wait_for_commit(self._shared_proposals[encoded], timeout)

    def encode_for_log(self, command: Command) -> bytes:
        """Return the form of `command` for the next entry."""
        data = encode_command(self._sealer.seal_command(command))
        return compress_command(data) if len(data) >= MIN_COMPRESSED_BYTES else data

    async def wait_until_acknowledged(self, timeout: float) -> None:
        """Return once the state that is applied now survives every tolerated loss of disks.

        With 3 voters, a committed entry may be on only 2 disks. On a follower that does not know,
        this raises `UnavailableError`.
        """
        if self.log.acknowledged_index < self.log.applied_index:
            await self.propose(None, timeout)

    async def wait_until(self, condition: Callable[[], object]) -> None:
        """Wait for a condition on the log or the state, for as long as the replica is open."""
        await self.changed.wait_until(lambda: self.is_closed or condition())
        if self.is_closed:
            raise UnavailableError("the replica was closed")

    async def wait_for_pending_entries(self) -> None:
        """Wait until each entry that is in the log now is either applied or truncated."""
        log = self.log
        barrier = log.last_index
        log.request_commit_index()
        await self.wait_until(lambda: log.applied_index >= min(barrier, log.last_index))

    async def wait_for_committed_entries(self) -> None:
        """Like `wait_for_pending_entries`, but skip entries that the leader has not committed."""
        log = self.log
        barrier = log.last_index
        log.request_commit_index()

        def is_finished() -> bool:
            return self.is_closed or log.applied_index >= min(barrier, log.last_index)

        if log.applied_index != self._stalled_index:
            await self.changed.wait_for(is_finished, COMMIT_WAIT_TIMEOUT)
        if not is_finished():
            self._stalled_index = log.applied_index
            with contextlib.suppress(UnavailableError):
                barrier = min(barrier, await log.confirm_read())
        await self.wait_until(is_finished)

    def build_record(self) -> RangeRecord | None:
        """Describe the applied state, unless the group owns no keys."""
        state, log = self.state, self.log
        if state.interval is None:
            return None
        return RangeRecord(
            group_id=self.identity.group_id,
            interval=state.interval,
            generation=state.generation,
            configuration_index=log.configuration.index,
            members=tuple(member for member in log.configuration.members if not member.is_absent),
            term=log.term,
            sequence=0,
            leader_id=log.leader.id if log.leader else None,
            load=RangeLoad(
                state.table.count_rows(state.interval), handoff=self._summarize_handoff()
            ),
            lease_mode=log.configuration.settings.lease_mode,
            absent_members=tuple(
                member for member in log.configuration.members if member.is_absent
            ),
        )

    def _pace_bulk_write(self, cost: int) -> float:
        if not self.is_serving_queries:
            return 0.0
        return compute_pacing_duration(cost, self._overload.sustained_lag)

    def _get_acknowledged_index(self) -> int:
        """A group of fewer than 3 members has accepted no write: all its rows are initial ones."""
        is_initial = len(self.log.configuration.members) < COPY_COUNT
        return self.log.last_index if is_initial else self.log.acknowledged_index

    async def _repair_segments(self) -> bool:
        has_progress = await self._row_repairer.repair_segments()
        self._compactor.resume_merges()
        return has_progress

    def _handle_log_failure(self, error: Exception) -> None:
        self.is_closed = True  # The state may lack a command that is no longer pending.
        self._on_failure(error)

    def _record_command(self, command: DecodedCommand) -> None:
        if isinstance(command, Annotation):
            self.verifier.record_command(command)
            return
        self._compactor.record_command(command)
        self.space.record_command(command)
        if type(command) is not Write:
            self._track_split(command)
            self.log.control_changed.notify()
        elif command.row_count > 1 and self.is_serving_queries:
            self.state.table.is_searched = True  # Even if this member only coordinates them.

    def _track_split(self, command: DecodedCommand) -> None:
        outgoing = self.state.outgoing
        if outgoing is None:
            self.split_capture = None
        elif type(command) is Begin and outgoing.begin_index == self.log.applied_index + 1:
            self.split_capture = capture_split(self.state, self._peer_name)

    def _summarize_handoff(self) -> HandoffSummary | None:
        handoff = self.state.handoff
        if handoff is None:
            return None
        if self.state.outgoing:
            return HandoffSummary("source", handoff.target.group_id, handoff.interval)
        return HandoffSummary("target", handoff.source.group_id, handoff.interval)

    async def _maintain_periodically(self) -> None:
        while True:
            # Jitter keeps the members of a group from compacting at the same time.
            await asyncio.sleep(MAINTENANCE_PERIOD * self._runtime.rng.uniform(0.5, 1.5))
            # After a restart, the table looks idle until a leader commits the stored log again.
            if self.log.is_current():
                self._compactor.check_idle_table()
            self.search_meter.update_rates()
            self.write_meter.update_rates()


async def wait_for_commit(result: asyncio.Future[object], timeout: float) -> object:
    """Return the `result` of a submitted command. A timeout leaves it to its other waiters."""
    loop = asyncio.get_running_loop()
    waiter: asyncio.Future[object] = loop.create_future()

    def forward_result(_: object) -> None:
        resolve_future(waiter, result.exception() or result.result())

    result.add_done_callback(forward_result)
    timer = loop.call_later(timeout, _expire_waiter, waiter, timeout)
    try:
        return await waiter
    finally:
        timer.cancel()


def _expire_waiter(waiter: asyncio.Future[object], timeout: float) -> None:
    fail_future(waiter, OutcomeUnknownError(f"the entry was not committed in {timeout:.3g} s"))
