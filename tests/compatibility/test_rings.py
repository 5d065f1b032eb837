"""A replica that a real ring of a release stored opens whole, and is searched exactly."""

import json
import tarfile

import msgspec
import numpy as np
import pytest

from tests.compatibility import ring_sample
from tests.support.batches import get_payload
from tests.support.tables import search_view
from topicring.curve.interval import KEY_SPACE
from topicring.model.batch import build_batch
from topicring.model.filters import compile_filter
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.protocol.commands import decode_command
from topicring.protocol.replica_messages import HITS_DECODER
from topicring.replica.state.machine import apply_command
from topicring.replica.state.snapshot import open_state
from topicring.storage.files import Content
from topicring.storage.system_disk import SystemDisk


@pytest.fixture(params=["0.6.0-short", "0.6.0-wide"])
async def sample(request, tmp_path):
    """Yield the manifest, the replayed table, and the expected rows by id."""
    with tarfile.open(ring_sample.OUTPUT_DIRECTORY / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    recorded = json.loads((tmp_path / "expected.json").read_text())
    manifest = msgspec.json.decode(json.dumps(recorded["manifest"]), type=Manifest)
    indexes = set(range(ring_sample.ROW_COUNT)) - set(ring_sample.DELETED_INDEXES)
    rows = (ring_sample.build_row(index, manifest.dimensions) for index in indexes)
    expected = {recorded["ids"][row["source"]]: row for row in rows}
    disk = SystemDisk(tmp_path / "data", tmp_path / "watermark")
    try:
        stored = await disk.load()
        state = open_state(manifest, Content(stored.snapshot.chunks, stored.snapshot.files), None)
        assert state.table.list_dictionaries() and state.table.count_cold_payload_bytes()
        for entry in stored.entries:
            if entry.command:
                apply_command(
                    state, decode_command(entry.command, manifest.dimensions), entry.index
                )
        yield manifest, state.table, expected
    finally:
        await disk.close()


async def test_every_descriptor_is_listed_and_keeps_its_id(sample):
    manifest, table, expected = sample
    rows, listed = table.scan(KEY_SPACE, table.row_count), {}
    for index, vector in enumerate(rows.vectors.tolist()):
        payload = json.loads(get_payload(rows, index))
        computed = build_batch(manifest, payload.pop("publisher"), [vector], [payload["source"]])
        assert computed.get_key(0) == rows.get_key(index)
        listed[rows.get_key(index).hex()] = {**payload, "vector": vector}
    assert listed == expected


@pytest.mark.parametrize("word", ["glacier", "3", "absent"])
async def test_filtered_search_equals_brute_force(sample, word):
    manifest, table, expected = sample
    vector = np.float32(ring_sample.build_row(-1, manifest.dimensions)["vector"])
    query = Query(vector.tobytes(), 20, filter=compile_filter({"metadata.text": {"words": word}}))
    hits = HITS_DECODER.decode(search_view(table.freeze_view(), query, KEY_SPACE).encoded_hits)
    # The coordinates are multiples of 1/16, so the squared distances are exact.
    ranked = sorted(
        (np.sum((vector - row["vector"]) ** 2), descriptor_id)
        for descriptor_id, row in expected.items()
        if word in row["metadata"]["text"].split()
    )
    assert [hit[1].hex() for hit in hits] == [descriptor_id for _, descriptor_id in ranked[:20]]
