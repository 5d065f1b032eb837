"""Merges stay within one segment's size, end, and copy each row only a few times."""

import numpy as np
import pytest

from tests.support.reference_table import build_sorted_batch
from tests.support.segment_files import SMALL_SEGMENT_ROWS, use_small_segments
from topicring.curve.interval import KEY_SPACE
from topicring.index.merge_policy import BULK_POLICY, IDLE_POLICY, STEADY_POLICY
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest

MANIFEST = Manifest(exchange_id="test", dimensions=2)
ROW_COUNT = 10 * SMALL_SEGMENT_ROWS
STEP = 10


@pytest.fixture(autouse=True)
def small_segments():
    with use_small_segments():
        yield


def write_rows(table, batch, order, policy):
    """Return the rows that merges copied, and the most that the segments held, for each row."""
    copied_count = peak_count = 0
    for start in range(0, len(order), STEP):
        table.upsert(batch.take(np.sort(order[start : start + STEP])))
        table.capture()
        counts = merge_rows(table, policy)
        copied_count, peak_count = copied_count + counts[0], max(peak_count, counts[1])
    return copied_count / len(order), peak_count / len(batch)


def merge_rows(table, policy):
    copied_count = peak_count = 0
    while compaction := table.plan_compaction(policy):
        compaction.run()
        row_count = len(compaction.merged.states)
        assert row_count <= SMALL_SEGMENT_ROWS
        copied_count += row_count
        assert copied_count < 3 * ROW_COUNT
        peak_count = max(
            peak_count, row_count + sum(len(segment.states) for segment in table._segments)
        )
        table.finish_compaction(compaction)
    return copied_count, peak_count


@pytest.mark.parametrize(("is_sorted", "max_copy_count"), [(False, 6), (True, 3)])
def test_load_and_reharvest(is_sorted, max_copy_count):
    rng, table = np.random.default_rng(0), DescriptorTable(MANIFEST)
    batch = build_sorted_batch(MANIFEST, rng.random((ROW_COUNT, 2)))
    order = np.arange(ROW_COUNT) if is_sorted else rng.permutation(ROW_COUNT)
    copy_count, peak = write_rows(table, batch, order, BULK_POLICY)
    assert copy_count <= max_copy_count and peak <= 1.3
    merge_rows(table, IDLE_POLICY)
    assert len(table._segments) <= 25
    copy_count, peak = write_rows(table, batch, rng.permutation(ROW_COUNT), STEADY_POLICY)
    assert copy_count <= 12 and peak <= 1.3
    assert table.scan(KEY_SPACE, ROW_COUNT) == batch


def test_large_rows_at_one_end_of_a_cell_stay_within_the_size_limit():
    rng, table = np.random.default_rng(0), DescriptorTable(MANIFEST)
    vectors = rng.random((ROW_COUNT, 2))
    metadata = [{"text": "x" * (1000 if x < 0.1 else 0)} for x, _ in vectors]
    batch = build_sorted_batch(MANIFEST, vectors, metadata=metadata)
    write_rows(table, batch, rng.permutation(ROW_COUNT), BULK_POLICY)
    merge_rows(table, IDLE_POLICY)
    assert max(segment.encoded_bytes for segment in table._segments) <= 122_000
    assert table.scan(KEY_SPACE, ROW_COUNT) == batch
