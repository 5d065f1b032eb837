"""Tables whose segments are small enough for a test to have many files and partitions."""

import contextlib
from unittest import mock

from topicring.index import building, compression, segment
from topicring.index.hits import PendingHits
from topicring.protocol.replica_messages import HITS_DECODER
from topicring.storage.files import MemoryFileStore

SMALL_SEGMENT_ROWS = 300


@contextlib.contextmanager
def use_small_segments():
    with (
        mock.patch.multiple(
            segment, MAX_SEGMENT_ROWS=SMALL_SEGMENT_ROWS, MAX_SEGMENT_BYTES=120_000
        ),
        mock.patch.multiple(
            building, MAX_RESIDENT_BYTES=5_000, MIN_COMPRESSED_BYTES=20_000, _CHUNK_BYTES=7_000
        ),
        mock.patch.object(compression, "DICTIONARY_BYTES", 1_024),
    ):
        yield


class RecordingStore(MemoryFileStore):
    def __init__(self):
        self.files = []

    def create_file(self):
        self.files.append(super().create_file())
        return self.files[-1]


def search_table(table, *arguments):
    if table.is_wide:
        return table.freeze_search(*arguments).load()
    result = table.search(*arguments)
    return load_hits(result) if isinstance(result, PendingHits) else result


def load_hits(pending):
    pending.load_payloads()
    return HITS_DECODER.decode(pending.encoded)
