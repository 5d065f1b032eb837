"""Runs each kind of write on the real disk, and marks in the system calls where it completes."""

import asyncio
import os
import sys
from pathlib import Path

from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_files,
    create_writer,
    open_disk,
)
from topicring.protocol.raft_state import HardState
from topicring.storage.disk import Snapshot, StoredReplica
from topicring.storage.file_store import DiskFileStore
from topicring.storage.os_file_system import OsFileSystem
from topicring.storage.replica_store import ReplicaStore

MARK_PREFIX = "/acknowledged/"


def mark_acknowledgement(name):
    os.access(MARK_PREFIX + name, os.F_OK)


async def checkpoint_unsynced_entries(disk):
    """A follower may apply an entry before its own disk has it."""
    local, writer = await create_writer(disk, lambda: mark_acknowledgement("sync"))
    mark_acknowledgement("load")
    log = local.log
    log.append(build_entries(2, 5))
    await writer.save_checkpoint(Snapshot(log.get_point(4), [b"state"]))
    mark_acknowledgement("checkpoint")


def restart_after_kill(directory):
    """A process may end between a write and its sync."""
    file_system = OsFileSystem()
    store = ReplicaStore(file_system, DiskFileStore(file_system, str(directory), lambda: None))
    if not os.fork():
        store.create(StoredReplica(IDENTITY, HardState(1), build_snapshot(1), ()))
        store.append(HardState(1), build_entries(2, 3))
        os._exit(0)
    os.wait()
    mark_acknowledgement("kill")
    store.load()
    mark_acknowledgement("restart")
    store.delete()


async def run_writes(directory):
    def build_snapshot_with_file(index):
        return build_snapshot(index, files=create_files(disk, b"%d" % index))

    async with open_disk(directory) as disk:
        for name, write in [
            ("value", lambda: disk.write_value("name", b"value")),
            ("create", lambda: disk.create(IDENTITY, HardState(1), build_snapshot(1))),
            ("append", lambda: disk.append(HardState(1), build_entries(2, 3))),
            ("batch", lambda: disk.append(HardState(1), build_entries(3, 600, size=5000))),
            ("vote", lambda: disk.append(HardState(2, 7), [])),
            ("truncation", lambda: disk.append(HardState(2), build_entries(9, 10, term=2))),
            (
                "snapshot",
                lambda: disk.save_snapshot(build_snapshot_with_file(5), keep_later_entries=True),
            ),
            (
                "install",
                lambda: disk.save_snapshot(build_snapshot_with_file(50), keep_later_entries=False),
            ),
            ("replace", lambda: disk.create(IDENTITY, HardState(1), build_snapshot_with_file(1))),
            ("quarantine", disk.quarantine),
            ("writer", lambda: checkpoint_unsynced_entries(disk)),
            ("delete", disk.delete),
        ]:
            await write()
            mark_acknowledgement(name)


if __name__ == "__main__":
    restart_after_kill(Path(sys.argv[1]))
    asyncio.run(run_writes(Path(sys.argv[1])))
