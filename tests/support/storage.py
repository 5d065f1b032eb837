import contextlib
import random

from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.raft.core.local import LocalState
from topicring.raft.core.log import EntryLog
from topicring.raft.core.node import Node
from topicring.raft.core.timing import Timing
from topicring.raft.driver.writer import LogWriter
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.system_disk import SystemDisk

IDENTITY = Identity(ring_id=1, group_id=2, member_id=3)


@contextlib.asynccontextmanager
async def open_disk(directory):
    disk = SystemDisk(directory / "data", directory / "watermark")
    try:
        yield disk
    finally:
        await disk.close()


def build_entries(start, stop, term=1, size=100):
    return [
        Entry(index, term, random.Random(index).randbytes(size)) for index in range(start, stop)
    ]


def build_snapshot(index, term=1, chunks=None):
    if chunks is None:
        chunks = [b"first %d" % index * 50, b"", b"third %d" % index * 50]
    return Snapshot(SnapshotPoint(index, term, Configuration(0, ())), chunks)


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
