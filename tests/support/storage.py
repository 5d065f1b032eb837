import asyncio
import contextlib
import random
from pathlib import Path
from typing import NamedTuple

from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.raft.core.local import LocalState
from topicring.raft.core.log import EntryLog
from topicring.raft.core.node import Node
from topicring.raft.core.timing import Timing
from topicring.raft.driver.writer import LogWriter
from topicring.storage.data_directory import DataDirectory
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.files import Content, write_file
from topicring.storage.system_disk import SystemDisk

IDENTITY = Identity(ring_id=1, group_id=2, member_id=3)
LEGACY_DIRECTORY = Path(__file__).parents[1] / "compatibility/samples/version-3/data"


class ReplicaValues(NamedTuple):
    identity: Identity
    hard_state: HardState
    point: SnapshotPoint
    chunks: list
    files: list
    entries: list


class InlineExecutor:
    def submit(self, name, lane, operation):
        future = asyncio.get_running_loop().create_future()
        try:
            future.set_result(operation())
        except Exception as error:
            future.set_exception(error)
        return future

    def close(self):
        pass


class AbsentWatermark:
    has_vm_resumed = None

    def read(self, *_):
        return None

    write = check_lock = claim_lock = read


def open_simulated_disk(file_system):
    """Start on a `SimulatedFileSystem`. Each operation is complete when its call returns."""
    return DataDirectory(file_system, "", AbsentWatermark(), InlineExecutor)


@contextlib.asynccontextmanager
async def open_disk(directory):
    disk = SystemDisk(directory / "data", directory / "watermark")
    try:
        yield disk
    finally:
        await disk.close()


def build_entries(start, stop, term=1, size=100):
    """A record must not end in a zero byte, by which tests find the padding."""
    return [
        Entry(index, term, random.Random(index).randbytes(size), digest=1)
        for index in range(start, stop)
    ]


def build_snapshot(index, term=1, chunks=None, files=()):
    if chunks is None:
        chunks = [b"first %d" % index * 50, b"", b"third %d" % index * 50]
    return Snapshot(SnapshotPoint(index, term, Configuration(0, ())), chunks, files)


def create_files(disk, *contents):
    """Return a file of several sectors for each of `contents`."""
    return [write_file(disk.files, [content * 200, content * 200]) for content in contents]


def convert_to_files(chunks, store):
    header, *others = chunks
    return Content([header], [write_file(store, [chunk]) for chunk in others])


def describe_replica(stored):
    snapshot = stored.snapshot
    files = [file.read_at(0, file.ref.byte_count) for file in snapshot.files]
    return ReplicaValues(
        stored.identity,
        stored.hard_state,
        snapshot.point,
        list(snapshot.chunks),
        files,
        list(stored.entries),
    )


async def read_state(disk):
    """Return the stored replica as comparable values."""
    replica = await disk.load()
    snapshot = Snapshot(replica.snapshot.point, list(replica.snapshot.chunks))
    return replica.hard_state, snapshot, list(replica.entries)


async def create_replica(disk):
    await disk.create(IDENTITY, HardState(1), build_snapshot(1))
    await disk.append(HardState(1), build_entries(2, 12))
    return HardState(1), build_snapshot(1), build_entries(2, 12)


async def create_writer(disk, on_written=lambda: None):
    """Store a new follower. Return its `LocalState` and its `LogWriter`."""
    voter = Member(IDENTITY.member_id + 1, PeerInfo("leader", "", "", ""), is_voter=True)
    configuration = Configuration(1, (voter,))
    await disk.create(IDENTITY, HardState(1), Snapshot(SnapshotPoint(1, 1, configuration), []))
    stored = await disk.load()
    log = EntryLog(stored.snapshot.point, [])
    local = LocalState(
        IDENTITY.member_id,
        stored.hard_state,
        log,
        Timing(),
        random.Random(1),
        lambda: 0.0,
        0.0,
        peer=PeerInfo("follower", "", "", ""),
    )
    return local, LogWriter(disk, stored, Node(local, 0.0), on_written, print)
