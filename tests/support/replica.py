import itertools
from types import SimpleNamespace

import numpy as np

from topicring.curve.interval import KEY_SPACE
from topicring.gossip.range_map import RangeMap
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.protocol.commands import decode_write, encode_command
from topicring.protocol.raft_state import Entry
from topicring.protocol.replica_messages import HITS_DECODER, Deletion, Registration
from topicring.replica.reads.search import attempt_search
from topicring.replica.state.machine import RangeMachine
from topicring.replica.writes.late_writes import find_superseded_rows
from topicring.storage.files import MemoryFileStore
from topicring.transport.dispatch import encode_body

GROUP_ID = 7
MANIFEST = Manifest(exchange_id="test", dimensions=4, bounds=(0, 1))


class RecordingDirectory:
    def __init__(self):
        self.records = []

    def merge_records(self, records):
        self.records += records


class Group:
    """A state machine that is fed commands directly, without a log."""

    def __init__(self, interval=KEY_SPACE, generation=1):
        self.directory = RecordingDirectory()
        self.machine = RangeMachine(MANIFEST, self.directory, lambda _: None)
        self.state.interval, self.state.generation = interval, generation
        self._indices = itertools.count(2)

    @property
    def state(self):
        return self.machine.state

    def append_command(self, command):
        entry = Entry(next(self._indices), 1, encode_command(command))
        self.machine.track_entries([entry])
        return entry

    def apply_command(self, command):
        return self.machine.apply_entries([self.append_command(command)])[0]

    def reload_snapshot(self):
        content = self.machine.capture_state().persist(store := MemoryFileStore())
        self.machine.install_state(self.machine.open_state(content, store))

    def find_superseded_rows(self, message, condition=None, now_ms=10**12):
        """Return the result of the leader's check for late writes, for each row."""
        write = decode_write(message, MANIFEST.dimensions)
        is_superseded = find_superseded_rows(self.machine, GROUP_ID, write, condition, now_ms)
        return [False] * write.row_count if is_superseded is None else is_superseded.tolist()

    def list_keys(self, interval=KEY_SPACE):
        return list_keys(self.state.table.scan(interval, 100_000))


def generate_rows(count, seed=0, publisher="alice", metadata=None):
    vectors = np.random.default_rng(seed).random((count, MANIFEST.dimensions), np.float32)
    sources = [f"source-{i}" for i in range(count)]
    rows = build_batch(MANIFEST, publisher, vectors, sources, metadata and [metadata] * count)
    return rows.take(sort_unique_keys(rows.keys)[0])


def list_keys(rows):
    return [rows.get_key(index) for index in range(len(rows))]


def build_request_id(issue_time_ms):
    return issue_time_ms.to_bytes(6) + bytes(10)


def build_registration(issue_time_ms, rows):
    return Registration(build_request_id(issue_time_ms), rows.encode())


def build_deletion(issue_time_ms, rows, publisher="alice"):
    return Deletion(build_request_id(issue_time_ms), rows.keys.tobytes(), publisher)


ROWS = generate_rows(6)
DAY_MS = 86_400_000


def search_group(group, request):
    """Return the hits, or None if a pending command could change them."""
    log = SimpleNamespace(configuration=SimpleNamespace(index=0))
    replica = SimpleNamespace(
        machine=group.machine, state=group.state, log=log, range_map=RangeMap()
    )
    reply = attempt_search(replica, request, group.machine.list_pending())
    return reply and HITS_DECODER.decode(encode_body(reply.hits))
