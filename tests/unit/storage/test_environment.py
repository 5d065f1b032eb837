"""Faults of the data directory's surroundings, which say nothing about the stored bytes."""

import asyncio
import contextlib
import errno
import itertools
import os
import resource
import shutil
from pathlib import Path
from unittest import mock

import pytest

from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_files,
    create_replica,
    open_disk,
    read_state,
)
from topicring.protocol.raft_state import HardState
from topicring.storage import os_file_system
from topicring.storage.errors import DiskFailedError


def replace_by_copy(path):
    moved = path.rename(path.with_name("moved"))
    (shutil.copytree if moved.is_dir() else shutil.copy)(moved, path)


def remove_path(path):
    (shutil.rmtree if path.is_dir() else os.unlink)(path)


@pytest.mark.parametrize(
    ("fault", "name"),
    [
        *itertools.product([remove_path, replace_by_copy], ["", "replica-1", "replica-1/log"]),
        (remove_path, "replica-1/*.file"),
    ],
)
@pytest.mark.parametrize("operation", ["append", "save_snapshot", "measure_space"])
async def test_sync_counts_only_while_its_files_are_at_their_paths(
    tmp_path, fault, name, operation
):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        snapshot = build_snapshot(1, files=create_files(disk, b"rows"))
        await disk.save_snapshot(snapshot, keep_later_entries=True)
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
            lambda: asyncio.to_thread(disk.files.create_file),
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


@pytest.mark.parametrize("name", ["log", ".file"])
async def test_failed_stat_is_not_a_missing_file(tmp_path, name):
    read_status = os.lstat

    def fail_stat(path, **options):
        if str(path).endswith(name):
            raise OSError(errno.EIO, "Input/output error")
        return read_status(path, **options)

    async with open_disk(tmp_path) as disk:
        await disk.create(IDENTITY, HardState(1), build_snapshot(1, files=create_files(disk, b"a")))
        with mock.patch.object(os, "lstat", fail_stat), pytest.raises(DiskFailedError):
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
    monkeypatch.setattr(os_file_system, "_DESCRIPTOR_RETRY_DELAY", 0.002)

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
        await run_without_descriptors(asyncio.to_thread(disk.files.create_file))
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
