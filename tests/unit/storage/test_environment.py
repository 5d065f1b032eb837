"""Faults of the data directory's surroundings, which say nothing about the stored bytes."""

import asyncio
import contextlib
import errno
import os
import resource
import shutil
import tempfile
from pathlib import Path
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
from topicring.protocol.raft_state import HardState
from topicring.storage import file_descriptors
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.log_file import LogFile


def replace_by_copy(path):
    moved = path.rename(path.with_name("moved"))
    (shutil.copytree if moved.is_dir() else shutil.copy)(moved, path)


def remove_path(path):
    (shutil.rmtree if path.is_dir() else os.unlink)(path)


@pytest.mark.parametrize("fault", [remove_path, replace_by_copy])
@pytest.mark.parametrize(
    "name", ["", "replica-1", "replica-1/log.sqlite", "replica-1/log.sqlite-wal", "*/snapshot-*"]
)
@pytest.mark.parametrize("operation", ["append", "save_snapshot", "measure_space"])
async def test_sync_counts_only_while_its_files_are_at_their_paths(
    tmp_path, fault, name, operation
):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        [path] = tmp_path.glob(f"data/{name}")
        fault(path)
        with pytest.raises(DiskFailedError, match="deleted, replaced or unmounted"):
            if operation == "append":
                await disk.append(HardState(1), build_entries(12, 13))
            elif operation == "save_snapshot":
                await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)
            else:
                await disk.measure_space()


async def test_bare_mount_point_is_neither_read_nor_written(tmp_path):
    async with open_disk(tmp_path) as disk:
        expected = await create_replica(disk)
        (tmp_path / "data").rename(tmp_path / "volume")
        (tmp_path / "data").mkdir()
        for operation in [
            disk.load,
            disk.delete,
            lambda: disk.read_value("name"),
            lambda: disk.write_value("name", b""),
            lambda: disk.create(IDENTITY, HardState(1), build_snapshot(1)),
        ]:
            with pytest.raises(DiskFailedError, match="restart the peer"):
                await operation()
        (tmp_path / "data").rmdir()  # Fails unless it is empty.
        (tmp_path / "volume").rename(tmp_path / "data")
        assert await read_state(disk) == expected


@pytest.mark.parametrize("operation", ["load", "delete", "quarantine"])
async def test_failed_listing_is_not_absence(tmp_path, operation):
    error = OSError(errno.EIO, "Input/output error")
    async with open_disk(tmp_path) as disk:
        expected = await create_replica(disk)
        with (
            mock.patch.object(os, "scandir", side_effect=error),
            mock.patch.object(os, "listdir", side_effect=error),
            pytest.raises(DiskFailedError, match="Input/output"),
        ):
            await getattr(disk, operation)()
        assert await read_state(disk) == expected


@pytest.mark.parametrize("name", ["log.sqlite", "snapshot-1"])
async def test_failed_stat_is_not_a_missing_file(tmp_path, name):
    read_status = os.stat

    def fail_stat(path, **options):
        if str(path).endswith(name):
            raise OSError(errno.EIO, "Input/output error")
        return read_status(path, **options)

    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        with mock.patch.object(os, "stat", fail_stat), pytest.raises(DiskFailedError):
            await disk.load()


@contextlib.contextmanager
def limit_descriptors(free_count):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    highest = max(int(path.name) for path in Path("/proc/self/fd").iterdir())
    resource.setrlimit(resource.RLIMIT_NOFILE, (highest + 10, limits[1]))
    held = []
    try:
        with contextlib.suppress(OSError):
            while True:
                held.append(os.open(os.devnull, os.O_RDONLY))
        for _ in range(free_count):
            os.close(held.pop())
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        for descriptor in held:
            os.close(descriptor)


@pytest.mark.parametrize("free_count", [0, 1, 2])
async def test_every_operation_waits_for_file_descriptors(tmp_path, monkeypatch, free_count):
    monkeypatch.setattr(file_descriptors, "_RETRY_DELAY", 0.002)

    async def run_without_descriptors(operation):
        with limit_descriptors(free_count):
            task = asyncio.ensure_future(operation)
            await asyncio.wait([task], timeout=0.05)
        return await task

    def build_lazy_snapshot(index):
        return build_snapshot(index, chunks=iter(build_snapshot(index).chunks))

    entries = build_entries(2, 400, size=2000)
    async with open_disk(tmp_path) as disk:
        await run_without_descriptors(disk.create(IDENTITY, HardState(1), build_lazy_snapshot(1)))
        await run_without_descriptors(disk.append(HardState(1), entries))
        await run_without_descriptors(disk.write_value("name", b"value"))
        assert await run_without_descriptors(disk.read_value("name")) == b"value"
        (await run_without_descriptors(disk.open_spool())).close()
    async with open_disk(tmp_path) as disk:
        state = await run_without_descriptors(read_state(disk))
        assert state == (HardState(1), build_snapshot(1), entries)
        await run_without_descriptors(
            disk.save_snapshot(build_lazy_snapshot(5), keep_later_entries=True)
        )
        assert await read_state(disk) == (HardState(1), build_snapshot(5), entries[4:])
    async with open_disk(tmp_path) as disk:
        await run_without_descriptors(disk.quarantine())
        assert await disk.load() is None
        await create_replica(disk)
    async with open_disk(tmp_path) as disk:
        await run_without_descriptors(disk.delete())
    assert [path.name for path in tmp_path.glob("data/*-[0-9]*")] == ["quarantine-1"]


async def test_log_with_a_damaged_header_is_corrupt_or_fully_usable():
    """On tmpfs, where the 800 cases take no time to sync."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        replica, original = directory / "data/replica-1", directory / "original"
        async with open_disk(directory) as disk:
            _, _, entries = await create_replica(disk)
        shutil.copytree(replica, original)
        later_entries = build_entries(12, 14, size=9000)
        corrupt_bits = set()
        for bit in range(8 * 100):
            shutil.rmtree(replica)
            shutil.copytree(original, replica)
            data = bytearray((original / "log.sqlite").read_bytes())
            data[bit // 8] ^= 1 << bit % 8
            (replica / "log.sqlite").write_bytes(data)
            async with open_disk(directory) as disk:
                try:
                    await disk.load()
                except CorruptDataError:
                    corrupt_bits.add(bit)
                    continue
                await disk.append(HardState(1), later_entries)
                await disk.save_snapshot(build_snapshot(10), keep_later_entries=True)
                expected = HardState(1), build_snapshot(10), entries[9:] + later_entries
                assert await read_state(disk) == expected, bit
    assert 8 * 18 + 2 in corrupt_bits  # Makes the file read-only.


async def test_appends_proceed_while_a_checkpoint_deletes_entries(tmp_path):
    delete_some_garbage = LogFile.delete_some_garbage
    last_indices = []

    def record_last_index(log):
        last_indices.append(log._next_index)
        return delete_some_garbage(log)

    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        await disk.append(HardState(1), build_entries(12, 112, size=200_000))
        index = 112
        with mock.patch.object(LogFile, "delete_some_garbage", record_last_index):
            saving = asyncio.create_task(
                disk.save_snapshot(build_snapshot(111), keep_later_entries=True)
            )
            while not saving.done():
                await disk.append(HardState(1), build_entries(index, index + 1))
                index += 1
        await saving
        assert len(set(last_indices)) > 2
        assert (tmp_path / "data/replica-1/log.sqlite").stat().st_size < 2 << 20
        assert (await read_state(disk))[2] == build_entries(112, index)


async def test_crash_before_the_deletion_of_entries_keeps_the_new_snapshot(tmp_path):
    async with open_disk(tmp_path) as disk:
        hard_state, _, entries = await create_replica(disk)
        with mock.patch.object(LogFile, "delete_some_garbage", return_value=False):
            await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)
            assert await read_state(disk) == (hard_state, build_snapshot(5), entries[4:])
            await disk.save_snapshot(build_snapshot(8, term=2), keep_later_entries=False)
            assert await read_state(disk) == (hard_state, build_snapshot(8, term=2), [])
