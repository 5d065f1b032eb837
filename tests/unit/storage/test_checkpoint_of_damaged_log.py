"""A write reads a damaged log page before the periodic verification does."""

import errno
import os
import sqlite3
from unittest import mock

import pytest

from tests.support.storage import (
    build_entries,
    build_snapshot,
    create_replica,
    create_writer,
    open_disk,
    read_state,
)
from topicring.protocol.raft_state import HardState
from topicring.storage import snapshot_file
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.log_file import LogFile

ENTRY_BYTES = 40_000  # The log exceeds SQLite's cache.
WRITES = {
    "checkpoint": lambda disk: disk.save_snapshot(build_snapshot(99), keep_later_entries=True),
    "install": lambda disk: disk.save_snapshot(build_snapshot(12, 2), keep_later_entries=False),
    "overwrite": lambda disk: disk.append(HardState(2), build_entries(12, 13, term=2)),
}


def zero_pages(path):
    with path.open("r+b") as file:
        file.seek(1 << 20)
        file.write(bytes(1 << 16))


def truncate_file(path):
    os.truncate(path, 1 << 20)


async def damage_log(disk, directory, damage_file):
    await disk.verify_replica()  # Moves the entries out of the WAL.
    damage_file(*directory.glob("data/replica-*/log.sqlite"))


@pytest.mark.parametrize("damage_file", [zero_pages, truncate_file])
@pytest.mark.parametrize("write_name", WRITES)
async def test_damaged_log_page_is_reported_as_corruption(tmp_path, write_name, damage_file):
    async with open_disk(tmp_path) as disk:
        hard_state, _, _ = await create_replica(disk)
        await disk.append(hard_state, build_entries(12, 100, size=ENTRY_BYTES))
        await damage_log(disk, tmp_path, damage_file)
        for operation in (WRITES[write_name], *WRITES.values(), lambda disk: disk.verify_replica()):
            with pytest.raises(CorruptDataError):
                await operation(disk)
        assert (await disk.measure_space()).replica_bytes >= 1 << 20


async def test_received_snapshot_replaces_a_damaged_log(tmp_path):
    async with open_disk(tmp_path) as disk:
        local, writer = await create_writer(disk)
        local.log.append(build_entries(2, 100, size=ENTRY_BYTES))
        await writer.save_checkpoint(build_snapshot(2))
        await damage_log(disk, tmp_path, zero_pages)
        local.term, expected = 5, build_snapshot(500, term=5)
        await writer.replace_log(lambda: build_snapshot(500, 5, iter(expected.chunks)))
        assert await read_state(disk) == (HardState(5), expected, [])


async def append_to_full_disk(disk):
    error = sqlite3.OperationalError("database or disk is full")
    error.sqlite_errorcode = sqlite3.SQLITE_FULL
    with mock.patch.object(LogFile, "_commit_rows", side_effect=error):
        await disk.append(HardState(2), build_entries(100, 101, term=2))


async def checkpoint_to_full_disk(disk):
    with mock.patch.object(snapshot_file, "write_file", side_effect=OSError(errno.ENOSPC, "full")):
        await WRITES["checkpoint"](disk)


@pytest.mark.parametrize("damaged_name", ["log.sqlite", "snapshot-*"])
@pytest.mark.parametrize("write_to_disk", [append_to_full_disk, checkpoint_to_full_disk])
async def test_full_disk_does_not_hide_damage(tmp_path, write_to_disk, damaged_name):
    async with open_disk(tmp_path) as disk:
        hard_state, _, _ = await create_replica(disk)
        await disk.append(hard_state, build_entries(12, 100, size=ENTRY_BYTES))
        await disk.verify_replica()
        zero_pages(*tmp_path.glob(f"data/replica-*/{damaged_name}"))
        with pytest.raises(CorruptDataError):
            await write_to_disk(disk)
        with pytest.raises(CorruptDataError):
            await disk.verify_replica()


@pytest.mark.parametrize("write_to_disk", [append_to_full_disk, checkpoint_to_full_disk])
async def test_full_disk_with_an_intact_replica_is_a_disk_failure(tmp_path, write_to_disk):
    async with open_disk(tmp_path) as disk:
        hard_state, _, _ = await create_replica(disk)
        await disk.append(hard_state, build_entries(12, 100))
        expected = await read_state(disk)
        with pytest.raises(DiskFailedError, match="full"):
            await write_to_disk(disk)
        assert await read_state(disk) == expected
