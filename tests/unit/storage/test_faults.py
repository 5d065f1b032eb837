import asyncio
import errno
import itertools
import multiprocessing
import os
import random
import resource
from concurrent.futures import ProcessPoolExecutor

import pytest

from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_replica,
    open_disk,
    read_state,
)
from topicring.protocol.raft_state import HardState
from topicring.storage.errors import DiskFailedError

SPAWN = multiprocessing.get_context("spawn")
ENTRIES_PER_APPEND = 3


def run_coroutine(function, *arguments):
    return asyncio.run(function(*arguments))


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
        assert [path.name for path in tmp_path.glob("data/replica*/*")] == ["log"]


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


async def test_failed_fsync_of_a_snapshot_keeps_the_log(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    async with open_disk(tmp_path) as disk:
        expected = await create_replica(disk)
        with monkeypatch.context() as patch, pytest.raises(DiskFailedError, match="Input/output"):
            patch.setattr(os, "fdatasync", fail_fsync)
            await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)
        assert await read_state(disk) == expected
