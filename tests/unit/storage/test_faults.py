import asyncio
import contextlib
import errno
import itertools
import multiprocessing
import os
import random
import resource
import shutil
import sqlite3
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import pytest

from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_replica,
    open_disk,
    read_state,
)
from tests.support.transport import limit_memory_growth
from topicring.protocol.raft_state import HardState
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.log_file import LogFile

SPAWN = multiprocessing.get_context("spawn")
ENTRIES_PER_APPEND = 3


def run_coroutine(function, *arguments):
    return asyncio.run(function(*arguments))


def damage_file(path, rng):
    data = bytearray(path.read_bytes())
    if rng.random() < 0.2:
        del data[rng.randrange(len(data)) :]
    else:
        # Most of a page is unused or payload, so half of the flips aim at page headers.
        offset = rng.randrange(len(data))
        offset = rng.choice([offset, offset - offset % 4096 + offset % 128])
        data[offset] ^= 1 << rng.randrange(8)
    path.write_bytes(data)


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM log WHERE position = 2",
        "DELETE FROM log WHERE position = 6",
        "DELETE FROM log WHERE position = 11",
        "DELETE FROM log WHERE position >= 10",
        "DELETE FROM log",
        "UPDATE log SET record = (SELECT record FROM log WHERE position = 4) WHERE position = 5",
        "UPDATE log SET position = position - 1",
        "UPDATE log SET record = 7 WHERE position = 5",
        "DROP TABLE log",
    ],
)
async def test_missing_or_misplaced_rows_are_detected(tmp_path, statement):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
    with contextlib.closing(sqlite3.connect(tmp_path / "data/replica-1/log.sqlite")) as database:
        database.executescript(statement)
    async with open_disk(tmp_path) as disk:
        with pytest.raises(CorruptDataError):
            await disk.load()
        await disk.quarantine()
        assert await disk.load() is None


@pytest.mark.parametrize("name", ["log.sqlite", "snapshot-1"])
async def test_missing_file_is_detected(tmp_path, name):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
    (tmp_path / "data/replica-1" / name).unlink()
    async with open_disk(tmp_path) as disk:
        with pytest.raises(CorruptDataError, match="missing"):
            await disk.load()


@pytest.mark.timeout(300)
@pytest.mark.parametrize("name", ["log.sqlite", "log.sqlite-wal", "snapshot-1"])
async def test_damaged_file_never_yields_altered_data(tmp_path, name, trial_count=150):
    original, replica = tmp_path / "original", tmp_path / "data/replica-1"
    async with open_disk(tmp_path) as disk:
        _, snapshot, entries = await create_replica(disk)
        await disk.load()  # Moves the entries from the WAL into the database file.
        states = [(HardState(1), snapshot, entries)]
        for entry in build_entries(12, 16, size=5000):
            await disk.append(HardState(entry.index), [entry])
            states.append((HardState(entry.index), snapshot, [*states[-1][2], entry]))
        if name.endswith("-wal"):
            shutil.copytree(replica, original)
    # SQLite cannot tell a damaged WAL from a torn commit, and rolls back to an earlier state.
    # The watermark catches that. Damage to any other file must not even roll back.
    if not name.endswith("-wal"):
        shutil.copytree(replica, original)
        del states[:-1]

    rng = random.Random(1)
    affected_count = 0
    for _ in range(trial_count):
        shutil.rmtree(replica)
        shutil.copytree(original, replica)
        damage_file(replica / name, rng)
        async with open_disk(tmp_path) as disk:
            state = None
            with limit_memory_growth(256 << 20), contextlib.suppress(CorruptDataError):
                state = await read_state(disk)
                assert state in states
            affected_count += state != states[-1]
    assert affected_count > trial_count // 3


async def write_until_killed(directory, acknowledged_index):
    """Each commit keeps `hard_state.term` equal to the last index."""
    async with open_disk(directory) as disk:
        index = (await disk.load()).hard_state.term
        background = []
        for step in itertools.count(1):
            entries = build_entries(index + 1, index + 1 + ENTRIES_PER_APPEND, size=20_000)
            index = entries[-1].index
            await disk.append(HardState(index), entries)
            acknowledged_index.value = index
            if step % 7 == 0:
                await disk.create(IDENTITY, HardState(index), build_snapshot(index))
            elif step % 2 == 0:
                saving = disk.save_snapshot(build_snapshot(index - 1), keep_later_entries=True)
                background.append(asyncio.create_task(saving))


async def test_kill_leaves_every_acknowledged_append_and_no_partial_one(tmp_path):
    async with open_disk(tmp_path) as disk:
        await disk.create(IDENTITY, HardState(0), build_snapshot(0))
    rng = random.Random(1)
    for _ in range(8):
        acknowledged_index = SPAWN.RawValue("q", 0)
        arguments = write_until_killed, tmp_path, acknowledged_index
        process = SPAWN.Process(target=run_coroutine, args=arguments, daemon=True)
        process.start()
        while not acknowledged_index.value and process.is_alive():
            await asyncio.sleep(0.01)
        await asyncio.sleep(rng.uniform(0, 0.2))
        process.kill()
        process.join()
        assert process.exitcode == -9
        async with open_disk(tmp_path) as disk:
            hard_state, snapshot, entries = await read_state(disk)
        assert hard_state.term - acknowledged_index.value in (0, ENTRIES_PER_APPEND)
        assert snapshot == build_snapshot(snapshot.point.index)
        assert entries == build_entries(snapshot.point.index + 1, hard_state.term + 1, size=20_000)
        assert len(list(tmp_path.glob("data/replica*/snapshot*"))) == 1


async def write_past_file_size_limit(directory):
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    oversized = random.Random(1).randbytes(2 << 20)
    async with open_disk(directory) as disk:
        expected = await create_replica(disk)
        snapshot = build_snapshot(5, chunks=[oversized])
        for write in [
            lambda: disk.write_value("large", oversized),
            lambda: disk.save_snapshot(snapshot, keep_later_entries=True),
            lambda: disk.append(HardState(2), build_entries(5, 6, term=2, size=2 << 20)),
            lambda: disk.append(HardState(2), []),  # A failure is permanent until the next load.
            lambda: disk.create(IDENTITY, HardState(3), snapshot),
        ]:
            with pytest.raises(DiskFailedError):
                await write()
        return expected, await read_state(disk)


def test_full_disk_fails_writes_and_keeps_the_old_state(tmp_path):
    with ProcessPoolExecutor(1, SPAWN) as pool:
        expected, state = pool.submit(run_coroutine, write_past_file_size_limit, tmp_path).result()
    assert state == expected
    assert list(tmp_path.rglob("*.tmp")) == []


async def append_until_checkpoint_fails(directory, size_limit):
    """Return the database file's size after each successful append, and after the failed one."""
    _, hard_limit = limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, hard_limit))
    path, sizes = directory / "data/replica-1/log.sqlite", []
    async with open_disk(directory) as disk:
        _, _, expected = await create_replica(disk)
        with pytest.raises(DiskFailedError):
            for entry in build_entries(12, 112, size=100_000):
                await disk.append(HardState(1), [entry])
                expected.append(entry)
                sizes.append(path.stat().st_size)
        final_size = path.stat().st_size
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert (await read_state(disk))[2][: len(expected)] == expected
    return sizes, final_size


def test_failed_wal_checkpoint_fails_its_append(tmp_path):
    size_limit = 3 << 20  # Above the WAL's size, so only the database file reaches it.
    with ProcessPoolExecutor(1, SPAWN) as pool:
        arguments = append_until_checkpoint_fails, tmp_path, size_limit
        sizes, final_size = pool.submit(run_coroutine, *arguments).result()
    assert sizes[0] < sizes[-1] < final_size == size_limit


async def test_failed_fsync_of_a_snapshot_keeps_the_log(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    async with open_disk(tmp_path) as disk:
        expected = await create_replica(disk)
        with monkeypatch.context() as patch, pytest.raises(DiskFailedError, match="Input/output"):
            patch.setattr(os, "fsync", fail_fsync)
            await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)
        assert await read_state(disk) == expected


@pytest.mark.parametrize("is_persistent", [False, True])
async def test_read_error_is_not_corruption(tmp_path, is_persistent):
    # SQLite's report of a read that failed with EIO.
    errors = [sqlite3.DatabaseError("database disk image is malformed")]
    load_entries = LogFile.load_entries

    def fail_first_load(log):
        if errors:
            raise errors.pop()
        return load_entries(log)

    async with open_disk(tmp_path) as disk:
        expected = await create_replica(disk)
        with mock.patch.object(LogFile, "load_entries", fail_first_load):
            if is_persistent:
                with (
                    mock.patch("pathlib.Path.read_bytes", side_effect=OSError(errno.EIO, "EIO")),
                    pytest.raises(DiskFailedError, match="EIO"),
                ):
                    await disk.load()
            assert await read_state(disk) == expected
