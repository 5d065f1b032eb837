"""Records a data directory that passes every eviction limit, and the digests of its replay.

Usage: python -m tests.compatibility.write_replay_sample

Run it once in the commit of each release, and never again for the same release.
"""

import asyncio
import json
import random
import tarfile
import tempfile
from importlib import metadata
from pathlib import Path

from msgspec.structs import replace

from tests.compatibility.replay import MANIFEST, compute_replay_digests
from topicring.curve.interval import KEY_BYTES, KEY_SPACE
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.ring import Member, PeerInfo
from topicring.protocol import commands
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.protocol.replica_messages import Deletion, Registration
from topicring.replica.state.machine import apply_command
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.files import MemoryFileStore
from topicring.storage.system_disk import SystemDisk

RELEASE = metadata.version("topicring")
OUTPUT_DIRECTORY = Path(__file__).with_name("replays")
MEMBER = Member(3, PeerInfo("oslo", "oslo.invalid:7401", "a", "north"), True)
PUBLISHERS = ("polar-lab", "marine-lab")
RETENTION_MS = 120_000


def build_absent_keys(count, first=0):
    """They are consecutive, so that millions of their records compress to kilobytes."""
    return b"".join(index.to_bytes(KEY_BYTES) for index in range(first, first + count))


class LogBuilder:
    def __init__(self):
        self.commands = []
        self.time_ms = 1_700_000_000_000
        self.is_timed = False  # Whether writes have a scope and an eviction time, as from 0.5.0.
        self._writes = []  # Those of descriptors, with their publishers.
        self._keys = []
        self._request_count = 0
        self._random = random.Random(0)

    def create_request_id(self):
        self._request_count += 1
        return self.time_ms.to_bytes(6) + self._request_count.to_bytes(10)

    def append_write(self, write, publisher):
        if self.is_timed:
            scoped = replace(write, request_id=write.request_id + publisher.encode())
            write = commands.TimedWrite(scoped, self.time_ms - RETENTION_MS)
        self.commands.append(write)

    def delete_absent_keys(self, request_count, key_count, interval_ms):
        keys = build_absent_keys(key_count)
        for _ in range(request_count):
            self.time_ms += interval_ms
            self.append_write(Deletion(self.create_request_id(), keys, "lab"), "lab")

    def write_descriptors(self, request_count, interval_ms):
        """Register, replace and delete descriptors, and repeat earlier requests."""
        rng = self._random
        for _ in range(request_count):
            self.time_ms += interval_ms
            publisher, choice = rng.choice(PUBLISHERS), rng.random()
            if choice < 0.5 or not self._keys:
                write = Registration(self.create_request_id(), self._build_rows(publisher))
            elif choice < 0.75:
                keys = b"".join(sorted(set(rng.choices(self._keys, k=3))))
                write = Deletion(self.create_request_id(), keys, publisher)
            else:
                write, publisher = rng.choice(self._writes[-rng.choice([5, 100, 1000]) :])
            self._writes.append((write, publisher))
            self.append_write(write, publisher)

    def _build_rows(self, publisher):
        numbers = self._random.sample(range(400), self._random.randint(1, 4))
        vectors = [[number * step % 97 / 64 for step in (1, 3, 7, 11)] for number in numbers]
        sources = [f"https://data.test/{number}" for number in numbers]
        metadata = [{"title": f"Snø {self._request_count}"}] * len(numbers)
        rows = build_batch(MANIFEST, publisher, vectors, sources, metadata)
        self._keys += map(rows.get_key, range(len(rows)))
        return rows.take(sort_unique_keys(rows.keys)[0]).encode()

    def append_eviction(self, name):
        if command_type := getattr(commands, name, None):
            self.commands.append(command_type(self.time_ms - RETENTION_MS))


def build_snapshot(builder):
    """Return a snapshot just below both hard limits."""
    builder.write_descriptors(100, 10)
    for _ in range(100):
        builder.delete_absent_keys(2595, 1, 0)
        builder.delete_absent_keys(24, 1024, 10)
    state = RangeState(MANIFEST)
    state.interval, state.generation = KEY_SPACE, 1
    for command in builder.commands:
        encoded = commands.encode_command(command)
        apply_command(state, commands.decode_command(encoded, MANIFEST.dimensions), 0)
    builder.commands.clear()
    return Snapshot(
        SnapshotPoint(1, 1, Configuration(1, (MEMBER,))),
        *RangeCapture(state).persist(MemoryFileStore()),
    )


def append_log(builder):
    has_timed_writes = hasattr(commands, "TimedWrite")
    # Past the hard limits, where only the commands of 0.3.0 and 0.4.0 evict recent records.
    builder.delete_absent_keys(300, 1, 1)
    builder.write_descriptors(50, 1)
    builder.delete_absent_keys(30, 1024, 1)
    builder.append_eviction("Eviction")
    builder.is_timed = has_timed_writes
    builder.delete_absent_keys(10, 1024, 1)
    builder.append_eviction("StrictEviction")
    # The burst expires, and each command evicts as much of it as it may.
    builder.time_ms += 2 * RETENTION_MS
    builder.append_eviction("Eviction")
    builder.append_eviction("StrictEviction")
    for _ in range(45):
        builder.delete_absent_keys(90, 1, 40)
        builder.write_descriptors(10, 40)
    # At the soft limit of requests; within the retention; and at the soft limit of rows.
    builder.delete_absent_keys(300, 1, 1000)
    builder.delete_absent_keys(80, 1024, 3000)
    builder.delete_absent_keys(80, 1000, 20_000)
    builder.write_descriptors(200, 5000)
    # Pauses leave more evicted spans than a history keeps.
    for index in range(60):
        builder.delete_absent_keys(1, 1024, (2 + index % 7) * RETENTION_MS)
    # One request passes the limit of rows in a record.
    request_id = builder.create_request_id()
    for first in [*range(0, 32_768, 1024), 32_768]:
        keys = build_absent_keys(1 if first == 32_768 else 1024, first)
        builder.append_write(Deletion(request_id, keys, "lab"), "lab")
    floor = (builder.time_ms + 1000).to_bytes(6)
    builder.commands.append(commands.Takeover(1, 9, KEY_SPACE, (5,), floor))
    builder.write_descriptors(20, 10)
    if hasattr(commands, "FloorCorrection"):
        builder.commands.append(commands.FloorCorrection(builder.time_ms.to_bytes(6)))
    builder.write_descriptors(100, 20)


async def write_sample(directory):
    builder, disk = LogBuilder(), SystemDisk(directory / "data", directory / "watermark")
    await disk.create(Identity(1, 2, MEMBER.id), HardState(1), build_snapshot(builder))
    append_log(builder)
    encoded = map(commands.encode_command, builder.commands)
    await disk.append(HardState(1), [Entry(i, 1, data) for i, data in enumerate(encoded, 2)])
    digests = await compute_replay_digests(disk)
    await disk.close()
    (directory / "data" / "reserve").unlink(missing_ok=True)  # It has no content.
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    with tarfile.open(OUTPUT_DIRECTORY / f"{RELEASE}.tar.xz", "x:xz") as archive:
        archive.add(directory / "data", "data")
    (OUTPUT_DIRECTORY / f"{RELEASE}.json").write_text(json.dumps(digests, indent=1) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(write_sample(Path(temporary_directory)))
