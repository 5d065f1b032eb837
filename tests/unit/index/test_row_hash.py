import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.tables import build_table
from topicring.curve.interval import KEY_SPACE
from topicring.index import row_hash
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest

ROWS = build_table([{"text": "a" * size} for size in range(400)]).scan(KEY_SPACE, 400)


def hash_rows(*batches, deleted_keys=b""):
    table = DescriptorTable(Manifest(exchange_id="test", dimensions=2))
    for batch in batches:
        table.upsert(batch)
        table.capture()  # Ends a segment.
    table.delete(deleted_keys, None)
    hasher = row_hash.RowHasher(table.capture(), 2)
    while hasher.hash_page():
        pass
    return hasher.compute_digest()


@pytest.mark.parametrize(("name", "limit"), [("MAX_PAGE_ROWS", 7), ("MAX_PAGE_BYTES", 1000)])
def test_hash_depends_on_neither_segments_nor_pages_nor_replaced_rows(monkeypatch, name, limit):
    expected = hash_rows(ROWS.slice(1, 400))
    monkeypatch.setattr(row_hash, name, limit)
    outdated = replace(ROWS, payloads=ROWS.payloads.replace(b"aa", b"bb"))
    parts = [ROWS.take(np.arange(start, 400, 3)) for start in range(3)]
    assert hash_rows(outdated, *parts, deleted_keys=ROWS.get_key(0)) == expected
    assert hash_rows(ROWS, deleted_keys=ROWS.key_data) == hash_rows()


def test_hash_covers_every_id_vector_and_payload():
    variants = [
        ROWS,
        ROWS.slice(0, 399),
        replace(ROWS, key_data=ROWS.key_data[:-1] + bytes([ROWS.key_data[-1] ^ 1])),
        replace(ROWS, vector_data=bytes(4) + ROWS.vector_data[4:]),
        replace(ROWS, payloads=ROWS.payloads.replace(b'"a"}', b'"b"}')),
        replace(ROWS, payloads=ROWS.payloads.replace(b"a" * 399, b"b" * 399)),
    ]
    assert len(set(map(hash_rows, variants))) == len(variants)
