from tests.support.raft.cluster import ListCapture
from tests.support.storage import build_snapshot
from topicring.raft.driver import transfer
from topicring.raft.driver.applier import CapturedState
from topicring.storage import records
from topicring.storage.chunk_stream import ChunkStream


def test_previous_release_decodes_a_snapshot_transfer(monkeypatch):
    snapshot = build_snapshot(1, 1)
    source = transfer._Transfer(
        7, CapturedState(snapshot.point, ListCapture(snapshot.chunks, {})), 0.0
    )
    data = source.read_part(0, transfer.MAX_PART_BYTES)[0].data
    monkeypatch.setattr(records, "FORMAT_VERSION", 4)
    label = transfer.format_transfer_label(7)
    received = ChunkStream(label, lambda offset, count: data[offset : offset + count], len(data))
    assert list(received) == snapshot.chunks
