"""The files of an open replica are verified, and rewritten if they are damaged."""

import asyncio
import errno
import sqlite3
import threading
from unittest import mock

import psutil
import pytest

from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_replica,
    create_writer,
    open_disk,
    read_state,
)
from topicring.storage import log_file
from topicring.storage.errors import CorruptDataError, DiskFailedError


def damage_file(directory, pattern, offset):
    [path] = directory.glob(f"data/replica-*/{pattern}")
    with path.open("r+b") as file:
        file.seek(offset, 0 if offset >= 0 else 2)
        file.write(b"damaged")


async def test_intact_replica_stays_open(tmp_path):
    async with open_disk(tmp_path) as disk:
        hard_state, snapshot, entries = await create_replica(disk)
        await disk.verify_replica()
        descriptor_count = psutil.Process().num_fds()
        for _ in range(20):
            await disk.verify_replica()
        assert psutil.Process().num_fds() <= descriptor_count
        await disk.append(hard_state, build_entries(12, 14))
        assert await read_state(disk) == (hard_state, snapshot, entries + build_entries(12, 14))


@pytest.mark.parametrize(
    ("pattern", "offset"),
    [
        ("snapshot-*", 20),
        ("log.sqlite", 0),
        ("log.sqlite", 18),
        ("log.sqlite", 4096),
        ("log.sqlite", -300),
    ],
)
async def test_damaged_file_is_found(tmp_path, pattern, offset):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        await disk.verify_replica()  # Moves the entries out of the WAL.
        damage_file(tmp_path, pattern, offset)
        with pytest.raises(CorruptDataError):
            await disk.verify_replica()


async def test_damaged_wal_is_found(tmp_path):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        damage_file(tmp_path, "log.sqlite-wal", -300)
        with pytest.raises(CorruptDataError):
            await disk.verify_replica()


async def test_rewrite_keeps_the_unapplied_entries(tmp_path):
    async with open_disk(tmp_path) as disk:
        local, writer = await create_writer(disk)
        await disk.verify_replica()
        damage_file(tmp_path, "log.sqlite", 0)
        with pytest.raises(CorruptDataError):
            await disk.verify_replica()
        local.log.append(build_entries(2, 9))
        writer.start_write()
        await writer.rewrite_replica(lambda: build_snapshot(4))
        assert local.log.synced_index == 8
        assert await read_state(disk) == (local.hard_state, build_snapshot(4), build_entries(5, 9))


@pytest.mark.parametrize(
    ("error_number", "expected"), [(errno.EIO, CorruptDataError), (errno.EACCES, DiskFailedError)]
)
async def test_unreadable_sector_counts_as_damage(tmp_path, error_number, expected):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        with (
            mock.patch("pathlib.Path.open", side_effect=OSError(error_number, "unreadable")),
            pytest.raises(expected),
        ):
            await disk.verify_replica()


async def test_failed_rewrite_frees_its_space(tmp_path):
    error = OSError(errno.ENOSPC, "No space left on device")
    async with open_disk(tmp_path) as disk:
        hard_state, snapshot, _ = await create_replica(disk)
        with (
            mock.patch("topicring.storage.log_file.LogFile.initialize", side_effect=error),
            pytest.raises(DiskFailedError),
        ):
            await disk.create(IDENTITY, hard_state, snapshot)
        assert [path.name for path in tmp_path.glob("data/replica-*")] == ["replica-1"]


async def test_appends_continue_while_the_log_is_verified(tmp_path, monkeypatch):
    is_started, may_continue = threading.Event(), threading.Event()
    decode_entry = log_file._decode_entry

    def decode_after_appends(payload):
        is_started.set()
        assert may_continue.wait(60), "the verification blocks appends"
        return decode_entry(payload)

    async with open_disk(tmp_path) as disk:
        hard_state, snapshot, entries = await create_replica(disk)
        monkeypatch.setattr(log_file, "_decode_entry", decode_after_appends)
        verification = asyncio.ensure_future(disk.verify_replica())
        await asyncio.to_thread(is_started.wait, 60)
        # They replace verified entries, and exceed the size at which the WAL is checkpointed.
        later_entries = build_entries(8, 14, term=2, size=1 << 20)
        for entry in later_entries:
            await disk.append(hard_state, [entry])
        may_continue.set()
        await verification
        await disk.verify_replica()
        assert await read_state(disk) == (hard_state, snapshot, entries[:6] + later_entries)


async def test_log_stays_open_if_a_full_disk_prevents_its_verification(tmp_path):
    error = sqlite3.OperationalError("database or disk is full")
    error.sqlite_errorcode = sqlite3.SQLITE_FULL
    async with open_disk(tmp_path) as disk:
        hard_state, *_ = await create_replica(disk)
        with mock.patch.object(log_file.LogFile, "checkpoint_wal", side_effect=error):
            await disk.verify_replica()
        await disk.append(hard_state, build_entries(12, 14))
        assert len((await disk.load()).entries) == 12
