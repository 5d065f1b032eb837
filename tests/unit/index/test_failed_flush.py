import math
from unittest import mock

import numpy as np
import pytest

from topicring.curve.interval import KEY_SPACE
from topicring.index import table as table_module
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest

MANIFEST = Manifest(exchange_id="test", dimensions=3)


@pytest.mark.parametrize("step", ["list_columns", "Searcher"])
def test_search_stays_exact_after_an_allocation_failed_in_a_flush(step):
    """A read or a capture flushes the buffer, and its failure does not stop the replica."""
    table, rng = table_module.DescriptorTable(MANIFEST), np.random.default_rng(0)
    expected_keys, failure_count = set(), 0
    for _ in range(12):
        batch = build_batch(MANIFEST, "alice", rng.random((10, 3)), ["source"] * 10)
        batch = batch.take(sort_unique_keys(batch.keys)[0])
        table.upsert(batch)
        try:
            with mock.patch.object(table_module, step, side_effect=MemoryError):
                table.capture().export_batches()
        except MemoryError:
            failure_count += 1
        table.delete(batch.get_key(0), None)
        expected_keys |= {batch.get_key(row) for row in range(1, 10)}
        hits = table.search(bytes(12), 1000, math.inf, KEY_SPACE)
        assert sorted(key for _, key, _ in hits) == sorted(expected_keys)
        assert table.count_rows(KEY_SPACE) == len(expected_keys)
    assert failure_count
