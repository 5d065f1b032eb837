"""Scales the storage thresholds down, so that a short run has many files and checkpoints."""

import contextlib
from unittest import mock

from tests.support.segment_files import use_small_segments
from topicring.index import field_index, row_hash, view
from topicring.raft.core import tracker
from topicring.raft.driver import checkpoints, download, driver
from topicring.replica import sealer
from topicring.replica.state import record_run
from topicring.runtime.memory_budget import MemoryBudget

MISS_RATE = 0.3


@contextlib.contextmanager
def use_small_files():
    with (
        use_small_segments(),
        mock.patch.multiple(field_index, MIN_INDEXED_ROWS=16, MIN_LARGE_BYTES=15_000),
        mock.patch.object(view, "MIN_INDEXED_ROWS", 16),
        mock.patch.multiple(record_run, MAX_PART_COUNT=16, MAX_ROW_COUNT=200),
        mock.patch.multiple(sealer, MIN_DICTIONARY_BYTES=20_000, MIN_SEALED_BYTES=300),
        mock.patch.object(row_hash, "MAX_PAGE_ROWS", 100),
        mock.patch.multiple(checkpoints, MIN_CHECKPOINT_COST=48 << 10, _EARLY_COST_FACTOR=1),
        mock.patch.object(download, "_MIN_RESUMED_BYTES", 32 << 10),
        mock.patch.object(driver, "_FOLLOWER_RETENTION_BYTES", 16 << 10),
        mock.patch.object(MemoryBudget, "get_retention_bytes", lambda _: 256 << 10),
        mock.patch.object(tracker, "_UNREACHABLE_RETENTION_BYTES", 2 << 10),
    ):
        yield
