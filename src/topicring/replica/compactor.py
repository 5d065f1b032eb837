"""Runs the table's compactions in a worker thread, one at a time."""

from collections.abc import Callable

from topicring.curve.interval import KEY_SPACE
from topicring.index.compaction import Compaction
from topicring.index.table import DescriptorTable
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet

# A table whose row count changed by more than this between two checks is being loaded in bulk.
IDLE_ROW_CHANGE = 1_000


class Compactor:
    def __init__(self, runtime: Runtime, get_table: Callable[[], DescriptorTable]) -> None:
        self._runtime = runtime
        self._get_table = get_table  # A snapshot replaces the table.
        self._tasks = TaskSet()
        self._is_running = False
        self._has_failed = False  # The retry waits for the next `check_idle_table`.
        self._row_count = 0

    async def close(self) -> None:
        await self._tasks.close()

    def check_table(self, is_idle: bool = False) -> None:
        """Start a compaction if the table needs one."""
        if self._is_running or self._has_failed:
            return
        table = self._get_table()
        if (compaction := table.plan_compaction(is_idle)) is not None:
            self._is_running = True
            self._tasks.spawn(self._run_compaction(table, compaction))

    def check_idle_table(self) -> None:
        """Called every few seconds: compact more thoroughly once a bulk load has ended."""
        self._has_failed = False
        previous_count, self._row_count = self._row_count, self._get_table().count_rows(KEY_SPACE)
        self.check_table(is_idle=abs(self._row_count - previous_count) <= IDLE_ROW_CHANGE)

    async def _run_compaction(self, table: DescriptorTable, compaction: Compaction) -> None:
        try:
            await self._runtime.run_in_worker(compaction.run)
        except Exception:
            self._has_failed = True
            raise
        finally:
            self._is_running = False
            table.finish_compaction(compaction)
        self.check_table()
