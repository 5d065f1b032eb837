"""Runs the table's compactions one at a time, and its index builds; large ones in a thread."""

import functools
from collections.abc import Callable

from topicring.index.compaction import Compaction
from topicring.index.field_index import build_missing_indexes
from topicring.index.segment import Segment
from topicring.index.table import DescriptorTable
from topicring.protocol.commands import DecodedCommand, Write
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet

# A table whose row count changed by more than this between two checks is being loaded in bulk.
IDLE_ROW_CHANGE = 1_000
# Fewer written rows than this wait for the next periodic check.
ROWS_PER_CHECK = 1024
# A merge of this size takes under 1 ms, and less CPU than the handoff to a thread and back.
MAX_INLINE_ROWS = 512


class Compactor:
    def __init__(self, runtime: Runtime, get_table: Callable[[], DescriptorTable]) -> None:
        self._runtime = runtime
        self._get_table = get_table  # A snapshot replaces the table.
        self._tasks = TaskSet(is_critical=False)
        self._is_running = self._is_indexing = False
        self._has_failed = False  # The retry waits for the next `check_idle_table`.
        self._row_count = 0
        self._unchecked_row_count = 0
        self._is_compact = False  # No merge is due until the next command.

    async def close(self) -> None:
        await self._tasks.close()

    def record_command(self, command: DecodedCommand) -> None:
        self._is_compact = False
        self._unchecked_row_count += (
            command.row_count if isinstance(command, Write) else ROWS_PER_CHECK
        )
        if self._unchecked_row_count >= ROWS_PER_CHECK:
            self.check_table()

    def check_table(self, is_idle: bool = False) -> None:
        """Start a compaction if the table needs one."""
        self._unchecked_row_count = 0
        if self._is_running or self._has_failed:
            return
        table = self._get_table()
        if (compaction := table.plan_compaction(is_idle)) is not None:
            self._is_running = True
            self._tasks.spawn(self._run_compaction(table, compaction))
        self._is_compact = is_idle and compaction is None

    def check_idle_table(self) -> None:
        """Called every few seconds: compact more thoroughly once a bulk load has ended."""
        if not self._is_compact:
            self._has_failed = False
            previous_count, self._row_count = self._row_count, self._get_table().row_count
            self.check_table(is_idle=abs(self._row_count - previous_count) <= IDLE_ROW_CHANGE)
        if not self._is_indexing and (segments := self._get_table().list_segments_to_index()):
            self._is_indexing = True
            self._tasks.spawn(self._build_indexes(segments))

    async def _build_indexes(self, segments: list[Segment]) -> None:
        build_indexes = functools.partial(build_missing_indexes, segments)
        try:
            await self._runtime.run_at_low_priority(build_indexes)
        finally:
            self._is_indexing = False

    async def _run_compaction(self, table: DescriptorTable, compaction: Compaction) -> None:
        try:
            if compaction.source_row_count <= MAX_INLINE_ROWS:
                compaction.run()
            else:
                await self._runtime.run_in_worker(compaction.run)
        except Exception:
            self._has_failed = True
            raise
        finally:
            self._is_running = False
            table.finish_compaction(compaction)
        self.check_table()
