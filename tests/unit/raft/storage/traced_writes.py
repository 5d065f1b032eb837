"""Runs each kind of write on the real disk, and marks in the system calls where it completes."""

import asyncio
import os
import random
import sys
from pathlib import Path

from tests.unit.raft.storage.support import IDENTITY, build_entries, build_snapshot, open_disk
from topicring.model.ring import Member, PeerInfo
from topicring.raft.core.local import LocalState
from topicring.raft.core.log import EntryLog
from topicring.raft.core.node import Node
from topicring.raft.core.state import Configuration, HardState, SnapshotPoint
from topicring.raft.core.timing import Timing
from topicring.raft.driver.writer import LogWriter
from topicring.raft.storage.disk import Snapshot

MARK_PREFIX = "/acknowledged/"


def mark_acknowledgement(name):
    os.access(MARK_PREFIX + name, os.F_OK)


async def checkpoint_unsynced_entries(disk):
    """A follower may apply an entry before its own disk has it."""
    voter = Member(IDENTITY.member_id + 1, PeerInfo("leader", "", "", ""), is_voter=True)
    configuration = Configuration(1, (voter,))
    await disk.create(IDENTITY, HardState(1), Snapshot(SnapshotPoint(1, 1, configuration), []))
    stored = await disk.load()
    mark_acknowledgement("load")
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
    writer = LogWriter(disk, stored, Node(local, 0.0), lambda: mark_acknowledgement("sync"), print)
    log.append(build_entries(2, 5))
    await writer.save_checkpoint(Snapshot(log.get_point(4), [b"state"]))
    mark_acknowledgement("checkpoint")


async def run_writes(directory):
    async with open_disk(directory) as disk:
        for name, write in [
            ("value", lambda: disk.write_value("name", b"value")),
            ("create", lambda: disk.create(IDENTITY, HardState(1), build_snapshot(1))),
            ("append", lambda: disk.append(HardState(1), build_entries(2, 3))),
            ("batch", lambda: disk.append(HardState(1), build_entries(3, 600, size=5000))),
            ("vote", lambda: disk.append(HardState(2, 7), [])),
            ("truncation", lambda: disk.append(HardState(2), build_entries(9, 10, term=2))),
            ("snapshot", lambda: disk.save_snapshot(build_snapshot(5), keep_later_entries=True)),
            ("install", lambda: disk.save_snapshot(build_snapshot(50), keep_later_entries=False)),
            ("replace", lambda: disk.create(IDENTITY, HardState(1), build_snapshot(1))),
            ("quarantine", disk.quarantine),
            ("writer", lambda: checkpoint_unsynced_entries(disk)),
            ("delete", disk.delete),
        ]:
            await write()
            mark_acknowledgement(name)


if __name__ == "__main__":
    asyncio.run(run_writes(Path(sys.argv[1])))
