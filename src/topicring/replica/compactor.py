"""Runs the table's merges and index builds one at a time; large ones in a thread."""

import functools
import logging
import math
from collections.abc import Awaitable, Callable

from topicring.index.compaction import Compaction
from topicring.index.field_index import IndexBudgetError, ensure_index, lacks_index
from topicring.index.merge_policy import (
    BULK_POLICY,
    IDLE_POLICY,
    LOAD_POLICY,
    STEADY_POLICY,
    MergePolicy,
)
from topicring.index.segment import Segment
from topicring.index.table import DescriptorTable
from topicring.protocol.commands import DecodedCommand, HistoryCommand, Write
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.files import FileStore

logger = logging.getLogger(__name__)

# The rows that are written between two periodic checks choose the policy.
MAX_IDLE_ROWS = 128
MAX_STEADY_ROWS = 2_048  # Above it, fewer segments save the searches less than their merges cost.
MAX_UNLOADED_ROWS = 512  # Without queries: a large ring's load gives each range few rows a second.
# The merge after a load may copy the whole table. Each member delays it by up to this many seconds
# at random, so that the members of a group, and the peers of a host, need that memory in turn.
MAX_BULK_EXTENSION = 16.0
# After standby, that merge waits until the member's searches have lost about what it costs: this
# many for each row. Otherwise a crowd would have all standby members merge while CPU is shortest.
MIN_SEARCHES_PER_ROW = (1 / 32, 3 / 32)  # Each member draws a value in this range.
# Fewer written rows than this wait for the next periodic check.
ROWS_PER_CHECK = 1024
# A merge of this size takes under 1 ms, and less CPU than the handoff to a thread and back.
MAX_INLINE_ROWS = 512
# A checkpoint frees the files that merges have replaced, once they have this size.
MAX_REPLACED_BYTES = 64 << 20
# A failed merge delays the next by this multiple of its duration, since it may fail again.
RETRY_DELAY_FACTOR = 10
# For this long after a filter, every segment gets a field index. Otherwise only large ones do, and
# only while the range is quiet, so that a first filter need not wait and no other request pays.
FILTER_MEMORY = 3600.0
BULK_FILTER_MEMORY = 60.0
# This member's searches a second, and their burst, beyond which a build for no filter is abandoned.
MAX_QUIET_SEARCH_RATE = 10
MAX_QUIET_SEARCH_BURST = 5


class _BusyError(Exception):
    pass


class Compactor:
    def __init__(
        self,
        runtime: Runtime,
        get_table: Callable[[], DescriptorTable],
        store: FileStore,
        request_checkpoint: Callable[[], Awaitable[object]],
        is_serving_queries: Callable[[], bool],
        count_searches: Callable[[], int] = lambda: 0,
        has_spare_space: Callable[[], bool] = lambda: True,
        is_standby: Callable[[], bool] = lambda: False,
    ) -> None:
        self._runtime = runtime
        self._get_table = get_table  # A snapshot replaces the table.
        self._store = store
        self._request_checkpoint = request_checkpoint
        self._is_serving_queries = is_serving_queries
        self._count_searches = count_searches
        self._has_spare_space = has_spare_space
        self._is_standby = is_standby
        self._quiet_time = -math.inf  # After an abandoned build, the range is not quiet until then.
        self._tasks = TaskSet(is_critical=False)
        self._is_running = False
        self._filter_time = -math.inf
        self._is_paused = False  # The next job waits for the next `check_idle_table`.
        self._retry_time = -math.inf
        self._failure = ""  # The last one that was logged.
        self._written_count = 0  # Since the last periodic check.
        self._previous_written_count = MAX_STEADY_ROWS + 1  # A restart first applies its log.
        self._bulk_check_count = 0  # Of the consecutive periodic checks that saw bulk writes.
        self._bulk_end_time = -math.inf
        self._min_search_count = 0.0
        self._unchecked_count = 0
        self._replaced_bytes = 0
        # Under this policy, no job is due until the next command.
        self._finished_policy: MergePolicy | None = None

    @property
    def has_bulk_writes(self) -> bool:
        return self._bulk_check_count > 1  # The first may be the log's replay after a restart.

    async def close(self) -> None:
        await self._tasks.close()

    def record_command(self, command: DecodedCommand) -> None:
        self._finished_policy = None
        row_count = command.row_count if isinstance(command, Write) else _count_rows(command)
        self._written_count += row_count
        self._unchecked_count += row_count
        if self._unchecked_count >= ROWS_PER_CHECK:
            self.check_table()

    def check_table(self) -> None:
        """Start a merge if the table needs one."""
        self._unchecked_count = 0
        if self._is_running or self._is_paused:
            return
        table, policy = self._get_table(), self._choose_policy()
        if (compaction := table.plan_compaction(policy)) is not None:
            self._is_running = True
            self._tasks.spawn(self._run_job(lambda: self._merge_segments(table, compaction)))
        elif segment := self._find_unindexed_segment(table):
            self._is_running = True
            self._tasks.spawn(self._run_job(lambda: self._index_segment(table, segment)))
        elif policy is IDLE_POLICY and table.has_unpersisted_index():
            self._is_running = True
            self._tasks.spawn(self._run_job(self._persist_indexes))
        awaits_index = policy is IDLE_POLICY and table.find_unindexed_segment(must_be_large=True)
        self._finished_policy = None if self._is_running or awaits_index else policy

    def resume_merges(self) -> None:
        """Call after a repair: a merge that met the damage may succeed now."""
        self._is_paused, self._finished_policy = False, None
        self.check_table()

    def request_indexes(self) -> None:
        """Start to build the missing field indexes now, and not at the next periodic check."""
        if not self._is_filter_recent():
            self._filter_time = self._runtime.get_time()
            self.check_table()

    def check_idle_table(self) -> None:
        """Called every few seconds: merge more thoroughly as the writes slow down."""
        table = self._get_table()
        max_rows = MAX_STEADY_ROWS if self._is_serving_queries() else MAX_UNLOADED_ROWS
        is_bulk = self._written_count > max_rows
        self._bulk_check_count = self._bulk_check_count + 1 if is_bulk else 0
        if self._is_standby():
            search_count = self._runtime.rng.uniform(*MIN_SEARCHES_PER_ROW) * table.row_count
            self._min_search_count = self._count_searches() + search_count
        if is_bulk:
            extension = self._runtime.rng.uniform(0, MAX_BULK_EXTENSION)
            self._bulk_end_time = self._runtime.get_time() + extension
        self._previous_written_count, self._written_count = self._written_count, 0
        if table.is_filtered:
            self._filter_time = self._runtime.get_time()
            self._finished_policy, table.is_filtered = None, False
        is_finished = self._finished_policy is self._choose_policy()
        if not is_finished and self._runtime.get_time() >= self._retry_time:
            self._is_paused = False
            self.check_table()

    def _choose_policy(self) -> MergePolicy:
        if self._is_standby():  # No search would gain from fewer segments.
            return LOAD_POLICY
        row_count = max(self._written_count, self._previous_written_count)
        is_extended = self._runtime.get_time() < self._bulk_end_time
        is_extended |= self._count_searches() < self._min_search_count
        if row_count <= MAX_IDLE_ROWS and not is_extended:
            return IDLE_POLICY
        if not self._is_serving_queries():
            return LOAD_POLICY
        return BULK_POLICY if is_extended or row_count > MAX_STEADY_ROWS else STEADY_POLICY

    def _is_filter_recent(self) -> bool:
        memory = BULK_FILTER_MEMORY if self._choose_policy().is_bulk else FILTER_MEMORY
        return self._runtime.get_time() < self._filter_time + memory

    def _find_unindexed_segment(self, table: DescriptorTable) -> Segment | None:
        if not self._has_spare_space():
            return None
        if self._is_filter_recent():
            return table.find_unindexed_segment(must_be_large=False)
        is_quiet = self._choose_policy() is IDLE_POLICY and not self._is_serving_queries()
        if is_quiet and self._runtime.get_time() >= self._quiet_time:
            return table.find_unindexed_segment(must_be_large=True)
        return None

    async def _index_segment(self, table: DescriptorTable, segment: Segment) -> None:
        get_time, is_needed = self._runtime.get_time, self._is_filter_recent()
        start_time, first_count = get_time(), self._count_searches() + MAX_QUIET_SEARCH_BURST

        def check_quiet() -> None:
            """The worker thread calls this. The group's published rate would come too late."""
            max_count = first_count + MAX_QUIET_SEARCH_RATE * (get_time() - start_time)
            is_busy = self._written_count > MAX_IDLE_ROWS or self._count_searches() > max_count
            if is_busy and not (is_needed or table.is_filtered or self._filter_time >= start_time):
                raise _BusyError

        try:
            build = functools.partial(
                ensure_index, segment, self._store, check_quiet, table.index_budget
            )
            await self._runtime.run_in_worker(build)
        except IndexBudgetError as error:  # Filters test the payloads, and merges go on.
            logger.info("a segment stays without an index: %s", error)
        except _BusyError:
            self._quiet_time = get_time() + 1 + RETRY_DELAY_FACTOR * (get_time() - start_time)

    async def _persist_indexes(self) -> None:
        self._is_paused = True  # A checkpoint may be postponed, so the next try must wait.
        await self._request_checkpoint()

    async def _merge_segments(self, table: DescriptorTable, compaction: Compaction) -> None:
        try:
            is_resident = all(source.is_resident for source in compaction.sources)
            if is_resident and compaction.source_row_count <= MAX_INLINE_ROWS:
                compaction.run()
            else:
                await self._runtime.run_in_worker(functools.partial(compaction.run, self._store))
            needs_index = self._is_filter_recent() and self._has_spare_space()
            if needs_index and (merged := compaction.merged) and lacks_index(merged):
                await self._index_segment(table, merged)  # Before any search can miss the index.
        finally:
            self._replaced_bytes += table.finish_compaction(compaction)

    async def _run_job(self, job: Callable[[], Awaitable[None]]) -> None:
        start_time, budget = self._runtime.get_time(), self._runtime.memory_budget
        budget.is_merging = True
        try:
            await job()
            if self._replaced_bytes >= MAX_REPLACED_BYTES:
                self._replaced_bytes = 0
                await self._request_checkpoint()
        except (CorruptDataError, DiskFailedError) as error:
            # The rows stay in their segments. The store repairs damage, and deletions free space.
            now = self._runtime.get_time()
            self._is_paused, self._retry_time = True, now + RETRY_DELAY_FACTOR * (now - start_time)
            self._log_failure(error)
        except Exception:
            self._is_paused = True
            raise
        finally:
            self._is_running = budget.is_merging = False
        self.check_table()

    def _log_failure(self, error: Exception) -> None:
        if self._failure != (name := type(error).__name__):
            self._failure = name
            logger.warning("a merge or an index build is postponed: %s", error)


def _count_rows(command: DecodedCommand) -> int:
    """Return a row count that has a handoff step checked at once, and ignores the history's."""
    return 0 if isinstance(command, HistoryCommand) else ROWS_PER_CHECK
