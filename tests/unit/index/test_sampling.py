import numpy as np
import pytest

from tests.support.reference_table import build_sorted_batch
from topicring.curve.interval import KEY_SPACE
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest


@pytest.mark.parametrize("first_row", [0, 5])
def test_sample_keeps_its_size_after_a_periodic_deletion(first_row):
    manifest = Manifest(exchange_id="test", dimensions=3)
    batch = build_sorted_batch(manifest, np.random.default_rng(0).random((2000, 3)))
    table = DescriptorTable(manifest)
    table.upsert(batch)
    table.delete(batch.take(np.arange(first_row, 2000, 10)).key_data, None)
    assert len(table.sample_rows(KEY_SPACE, 180)) == 180
