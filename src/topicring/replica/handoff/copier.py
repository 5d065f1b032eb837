"""Copies an interval that is still being written: once in full, and then what has changed."""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterator

import numpy as np

from topicring.curve.interval import Interval, increment_key
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.model.keys import Keys, decode_keys, sort_unique_keys, view_key_strings
from topicring.protocol.handoff_messages import (
    SMALL_STEP_TIMEOUT,
    STEP_TIMEOUT,
    HandoffRefusedError,
)
from topicring.protocol.replica_messages import MAX_WRITE_BYTES
from topicring.protocol.request_records import group_records
from topicring.protocol.steps import Handoff, Seal, Stage
from topicring.raft.core.window import SendWindow
from topicring.replica.group_caller import ATTEMPT_TIMEOUT
from topicring.replica.handoff.pacing import HandoffPacer
from topicring.replica.reads.cold import read_rows
from topicring.replica.state.captured_writes import CapturedWrites
from topicring.replica.state.history import MAX_RECORD_ROWS
from topicring.replica.state.range_state import RangeState
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet

ROWS_PER_STAGE = 4_096
ROW_BYTES_PER_STAGE = MAX_WRITE_BYTES - (8 << 10)  # A scan may exceed it by one row.
RECORD_BYTES_PER_STAGE = 64 << 10
# With one, a copy competes on equal terms with each of a bulk load's concurrent batches, and loses.
MAX_STAGES_IN_FLIGHT = 16
_QUEUE_TIMEOUT = MAX_STAGES_IN_FLIGHT * ATTEMPT_TIMEOUT  # A stage waits behind the earlier ones.
# The target's own writes queue behind the stages, for about this long.
QUEUE_DURATION = 1.0
MIN_WINDOW_BYTES = 32 << 10
MAX_BYTES_PER_SECOND = 48 << 20
# While the group answers queries. Twice the rate of paced bulk writes, which a copy must outrun.
PACED_BYTES_PER_SECOND = 16 << 20

_RecordGroups = Iterator[dict[bytes, bytes]]


class Copier:
    def __init__(
        self,
        runtime: Runtime,
        state: RangeState,
        handoff: Handoff,
        send_stage: Callable[[Stage, float, float], Awaitable[object]],
        is_paced: Callable[[], bool] = lambda: False,
    ) -> None:
        """`send_stage` also takes the timeouts of `GroupCaller.call`."""
        # The caller adds every write that is applied from now on.
        self.captured_writes = CapturedWrites(handoff.interval, runtime.memory_budget)
        self._pacer: HandoffPacer | None = None
        self._runtime = runtime
        self._state = state
        self._handoff = handoff
        self._send_stage = send_stage
        self._is_paced = is_paced
        self._stage_count = 0
        self._in_flight: deque[tuple[Stage, asyncio.Task[TopicringError | None]]] = deque()
        self._in_flight_bytes = 0
        self._window = SendWindow(QUEUE_DURATION, MIN_WINDOW_BYTES)
        self._tasks = TaskSet()

    async def close(self) -> None:
        await self._tasks.close()

    def set_pacer(self, pacer: HandoffPacer | None) -> None:
        self._pacer, self.captured_writes.is_paced = pacer, pacer is not None

    async def copy_interval(self) -> None:
        record_groups = self._export_records()
        start, end = self._handoff.interval.start, self._handoff.interval.end
        while start < end and len(rows := await self._scan_rows(Interval(start, end))):
            await self._send_stages(rows, b"", await self._read_record_group(record_groups))
            start = increment_key(rows.get_key(len(rows) - 1))
        await self._send_records(record_groups)
        await self._wait_for_stages(0)

    async def copy_records(self) -> None:
        """Like `copy_interval`, for a target that has the rows."""
        await self._send_records(self._export_records())
        await self._wait_for_stages(0)

    async def copy_changes(self) -> int:
        """Send the current value of each key written since the last call. Return their count."""
        changes = self.captured_writes.take_changes()
        if not changes.request_keys:
            return 0
        # A request without a record was rejected, or has an issue time that Seal expires.
        record_groups = self._export_records(changes.request_keys)
        keys = await self._runtime.run_in_worker(lambda: _collect_keys(changes.key_parts))
        mean_row_bytes = 1 + changes.row_bytes // max(changes.row_count, 1)
        step = min(ROWS_PER_STAGE, ROW_BYTES_PER_STAGE // mean_row_bytes)
        for offset in range(0, len(keys), step):
            changed_keys = keys[offset : offset + step]
            selection = self._state.table.select_keys(changed_keys.tobytes())
            rows = await read_rows(self._runtime, selection)
            deleted_keys = _subtract_keys(changed_keys, rows.keys)
            await self._send_stages(
                rows, deleted_keys, await self._read_record_group(record_groups)
            )
        await self._send_records(record_groups)
        await self._wait_for_stages(0)
        return len(keys)

    def build_seal(self) -> Seal:
        table, interval = self._state.table, self._handoff.interval
        return Seal(
            self._handoff.id,
            self._stage_count,
            table.count_rows(interval),
            table.compute_checksum(interval),
            self._state.history.floor,
            self._state.history.evicted_spans,
        )

    async def _scan_rows(self, interval: Interval) -> DescriptorBatch:
        page = self._state.table.select_page(
            interval, ROWS_PER_STAGE, max_bytes=ROW_BYTES_PER_STAGE
        )
        return await read_rows(self._runtime, page)

    def _get_pacer(self) -> HandoffPacer | None:
        """A limit on bandwidth never prolongs the wait of a write."""
        return None if self.captured_writes.is_full() else self._pacer

    def _get_max_stage_bytes(self) -> int:
        pacer = self._get_pacer()
        paced_bytes = max(pacer.max_stage_bytes, MIN_WINDOW_BYTES) if pacer else math.inf
        return int(min(MAX_WRITE_BYTES, self._window.max_bytes // 2, paced_bytes))

    def _export_records(self, request_keys: set[bytes] | None = None) -> _RecordGroups:
        """Capture the records of `request_keys`, or all. Only a worker may advance the result."""
        capture = self._state.history.capture(request_keys)
        records = capture.export_records(self._handoff.interval, request_keys, MAX_RECORD_ROWS)
        return group_records(records, RECORD_BYTES_PER_STAGE)

    async def _read_record_group(self, groups: _RecordGroups) -> list[dict[bytes, bytes]]:
        """Return the next group, or none after the last."""
        return await self._runtime.run_in_worker(lambda: list(itertools.islice(groups, 1)))

    async def _send_records(self, groups: _RecordGroups) -> None:
        while record_groups := await self._read_record_group(groups):
            await self._send_stages(None, b"", record_groups)

    async def _send_stages(
        self,
        rows: DescriptorBatch | None,
        deleted_keys: bytes,
        record_groups: list[dict[bytes, bytes]],
    ) -> None:
        """Pack the three kinds of content side by side, since each stage costs a commit."""
        self.captured_writes.check_complete()  # Or the rest of the copy would be wasted.
        max_bytes = self._get_max_stage_bytes()
        row_parts = (part.encode() for part in rows.split(max_bytes)) if rows else ()
        key_parts = [deleted_keys] if deleted_keys else []
        for row_part, key_part, records in itertools.zip_longest(
            row_parts, key_parts, record_groups
        ):
            stage = Stage(
                self._handoff.id, self._stage_count, row_part or b"", key_part or b"", records or {}
            )
            rate = PACED_BYTES_PER_SECOND if self._is_paced() else MAX_BYTES_PER_SECOND
            pacer = self._get_pacer()
            delay = pacer.reserve_bytes(_count_bytes(stage)) if pacer else 0.0
            resume_time = self._runtime.get_time() + max(delay, len(stage.rows) / rate)
            self._in_flight_bytes += _count_bytes(stage)
            attempt = self._tasks.spawn(self._attempt_stage(stage, self._in_flight_bytes))
            self._in_flight.append((stage, attempt))
            self._stage_count += 1
            await self._wait_for_stages(MAX_STAGES_IN_FLIGHT - 1)
            await asyncio.sleep(resume_time - self._runtime.get_time())

    async def _attempt_stage(self, stage: Stage, in_flight_bytes: int) -> TopicringError | None:
        sent_at = self._runtime.get_time()
        try:
            await self._send_stage(stage, _QUEUE_TIMEOUT, _QUEUE_TIMEOUT)
        except TopicringError as error:
            return error
        latency = self._runtime.get_time() - sent_at
        self._window.record_delivery(_count_bytes(stage), in_flight_bytes, latency)
        return None

    async def _wait_for_stages(self, max_remaining_count: int) -> None:
        """Only the oldest stage is timed, so a copy fails for a lack of progress alone."""
        while (
            len(self._in_flight) > max_remaining_count
            or self._in_flight_bytes >= self._window.max_bytes
        ):
            stage, attempt = self._in_flight[0]
            deadline = self._runtime.get_time() + STEP_TIMEOUT
            if not attempt.done():
                await asyncio.wait([attempt], timeout=ATTEMPT_TIMEOUT)
            if not attempt.done() or isinstance(error := attempt.result(), HandoffRefusedError):
                # Its member hangs, or it overtook an earlier stage that was redirected or retried.
                await self._repeat_stages(deadline - self._runtime.get_time())
                return
            if error:
                raise error
            self._in_flight.popleft()
            self._in_flight_bytes -= _count_bytes(stage)

    async def _repeat_stages(self, first_timeout: float) -> None:
        """Send all stages in flight again, one at a time."""
        for _, attempt in self._in_flight:
            attempt.cancel()
        for index, (stage, _) in enumerate(self._in_flight):
            timeout = STEP_TIMEOUT if index else first_timeout
            await self._send_stage(stage, timeout, SMALL_STEP_TIMEOUT)
        self._in_flight.clear()
        self._in_flight_bytes = 0


def _count_bytes(stage: Stage) -> int:
    record_bytes = sum(len(key) + len(record) for key, record in stage.requests.items())
    return len(stage.rows) + len(stage.deleted_keys) + record_bytes


def _collect_keys(key_parts: list[bytes]) -> Keys:
    """Return the distinct keys in ascending order."""
    keys = decode_keys(b"".join(key_parts))
    return keys[sort_unique_keys(keys)[0]]


def _subtract_keys(keys: Keys, present_keys: Keys) -> bytes:
    return keys[~np.isin(view_key_strings(keys), view_key_strings(present_keys))].tobytes()
