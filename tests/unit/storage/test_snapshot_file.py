import errno

import pytest
from topicring.storage.file_descriptors import retry_without_descriptors

from topicring.protocol.raft_state import Configuration, SnapshotPoint
from topicring.storage.chunk_stream import write_snapshot
from topicring.storage.disk import Snapshot
from topicring.storage.errors import DiskFailedError


def test_write_is_not_repeated_with_partly_consumed_chunks(tmp_path):
    def generate_chunks():
        yield b"first"
        raise OSError(errno.EMFILE, "Too many open files")

    snapshot = Snapshot(SnapshotPoint(1, 1, Configuration(1, ())), generate_chunks())
    with pytest.raises(DiskFailedError):
        retry_without_descriptors(lambda: write_snapshot(tmp_path, 1, snapshot))
    assert not list(tmp_path.iterdir())
