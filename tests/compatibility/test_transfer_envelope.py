from tests.support.storage import build_snapshot
from topicring.raft.driver import transfer
from topicring.storage import records
from topicring.storage.chunk_stream import ChunkStream


def test_previous_release_decodes_a_snapshot_transfer(monkeypatch):
    source = transfer._Transfer(7, build_snapshot(1, 1), now=0.0)
    data = source.read_part(0, transfer.MAX_PART_BYTES)[0].data
    monkeypatch.setattr(records, "FORMAT_VERSION", 3)
    label = transfer.format_transfer_label(7)
    received = ChunkStream(label, lambda offset, count: data[offset : offset + count], len(data))
    assert list(received) == list(build_snapshot(1, 1).chunks)
