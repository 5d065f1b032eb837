import asyncio
import errno
import os
import random
import threading
from unittest import mock

import numpy as np
import psutil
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
from topicring.storage import records
from topicring.storage.disk import Identity
from topicring.storage.errors import CorruptDataError, DiskFailedError, UnsupportedFormatError
from topicring.storage.files import MemoryFileStore, write_file
from topicring.storage.os_file_system import OsFile
from topicring.storage.system_disk import DirectoryLockedError, SystemDisk


@pytest.fixture
async def disk(tmp_path):
    async with open_disk(tmp_path) as disk:
        yield disk


async def test_random_operations_match_a_model(disk):
    rng = random.Random(1)
    hard_state, snapshot, log = await create_replica(disk)
    for term in range(2, 120):
        first = snapshot.point.index + 1
        draw = rng.random()
        if draw < 0.7:
            start = rng.choice([first + len(log), rng.randint(first, first + len(log))])
            entries = build_entries(start, start + rng.choice([0, 1, 3, 300]), term)
            hard_state = HardState(term, rng.choice([None, 5]), rng.random() < 0.5)
            await disk.append(hard_state, entries)
            log = log[: start - first] + entries if entries else log
        elif draw < 0.9 and log:
            last = rng.choice([rng.choice(log), log[-1]])
            snapshot, log = build_snapshot(last.index, last.term), log[last.index + 1 - first :]
            await disk.save_snapshot(snapshot, keep_later_entries=True)
        else:
            snapshot, log = build_snapshot(first + rng.randrange(len(log) + 5), term), []
            await disk.save_snapshot(snapshot, keep_later_entries=False)
        if rng.random() < 0.3:
            assert await read_state(disk) == (hard_state, snapshot, log)


async def test_create_replaces_and_delete_removes(disk, tmp_path):
    assert await disk.load() is None
    await create_replica(disk)
    await disk.create(Identity(1, 8, 9), HardState(), build_snapshot(0, 0, []))
    assert (await disk.load()).identity == Identity(1, 8, 9)
    assert await read_state(disk) == (HardState(), build_snapshot(0, 0, []), [])
    await disk.delete()
    assert await disk.load() is None
    assert list(tmp_path.glob("data/replica*")) == []


async def test_append_overtakes_a_snapshot_but_load_does_not(disk):
    await create_replica(disk)
    may_finish = threading.Event()

    def generate_chunks():
        may_finish.wait()
        yield b"late"

    snapshot = build_snapshot(10, chunks=generate_chunks())
    saving = asyncio.create_task(disk.save_snapshot(snapshot, keep_later_entries=True))
    await asyncio.sleep(0)
    await disk.append(HardState(2), build_entries(12, 14))
    assert not saving.done()
    saving.cancel()
    asyncio.get_running_loop().call_later(0.05, may_finish.set)
    expected = HardState(2), build_snapshot(10, chunks=[b"late"]), build_entries(11, 14)
    assert await read_state(disk) == expected


@pytest.mark.parametrize("operation", ["save_snapshot", "verify_replica"])
async def test_appends_continue_while_the_log_is_read(disk, monkeypatch, operation):
    is_started, may_continue, read_at = threading.Event(), threading.Event(), OsFile.read_at

    def read_after_appends(*arguments):
        is_started.set()
        assert may_continue.wait(60), "the read blocks appends"
        return read_at(*arguments)

    hard_state, snapshot, entries = await create_replica(disk)
    await disk.append(hard_state, build_entries(12, 14, size=1 << 20))
    monkeypatch.setattr(OsFile, "read_at", read_after_appends)
    if operation == "save_snapshot":
        snapshot, entries = build_snapshot(4), entries[3:]
        reading = asyncio.create_task(disk.save_snapshot(snapshot, keep_later_entries=True))
    else:
        reading = asyncio.create_task(disk.verify_replica())
    await asyncio.to_thread(is_started.wait, 60)
    later_entries = build_entries(8, 14, term=2, size=200_000)  # They replace some that are read.
    for entry in later_entries:
        await disk.append(HardState(2), [entry])
    may_continue.set()
    await reading
    await disk.verify_replica()
    assert await read_state(disk) == (HardState(2), snapshot, entries[:-4] + later_entries)


async def test_checkpoints_and_verifications_leave_no_file_open(disk):
    await create_replica(disk)
    descriptor_counts = []
    for index in range(2, 12):
        snapshot = build_snapshot(index, files=create_files(disk, b"%d" % index))
        await disk.save_snapshot(snapshot, keep_later_entries=True)
        await disk.verify_replica()
        await disk.free_files()
        descriptor_counts.append(psutil.Process().num_fds())
    assert descriptor_counts[-1] <= descriptor_counts[0]


async def test_file_is_read_in_every_way(disk):
    values = np.arange(1 << 20, dtype=np.float32).reshape(-1, 4)
    file = write_file(disk.files, [b"head", b"", values.data])
    assert file.ref == write_file(MemoryFileStore(), [b"head" + values.tobytes()]).ref
    file.prefetch(0, 4)
    file.read_into(4, (loaded := np.empty_like(values)).data)
    assert file.read_at(0, 4) == b"head" and np.array_equal(loaded, values)
    assert file.try_read_at(0, 4) in (b"head", None)  # None without RWF_NOWAIT.
    assert file.try_read_at(file.ref.byte_count - 1, 2) is None and not file.damage
    with pytest.raises(CorruptDataError):
        file.read_at(file.ref.byte_count - 1, 2)
    assert file.damage


async def test_cancelled_appends_take_effect_in_call_order(disk):
    await create_replica(disk)
    tasks = [disk.append(HardState(1), [e]) for e in build_entries(12, 20)]
    await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    assert (await disk.load()).entries == build_entries(2, 20)


async def test_append_with_a_gap_is_refused(disk):
    expected = await create_replica(disk)
    with pytest.raises(ValueError, match="consecutive"):
        await disk.append(HardState(2), build_entries(13, 14))
    assert await read_state(disk) == expected


async def test_truncation_releases_space(disk, tmp_path):
    await disk.create(IDENTITY, HardState(1), build_snapshot(1))
    await disk.append(HardState(1), build_entries(2, 14, size=1 << 20))
    await disk.save_snapshot(build_snapshot(13), keep_later_entries=True)
    assert sum(path.stat().st_size for path in tmp_path.glob("data/*/*")) < 1 << 20


async def test_quarantine_deletes_no_copy(disk, tmp_path):
    for _ in range(4):
        await create_replica(disk)
        await disk.quarantine()
        assert await disk.load() is None
    names = sorted(path.parent.name for path in tmp_path.glob("data/*/log"))
    assert names == [f"quarantine-{number + 1}" for number in range(4)]


async def test_saved_copy_is_quarantined_beside_the_open_replica(disk, tmp_path):
    await create_replica(disk)
    (tmp_path / "data/quarantine-1.tmp").mkdir()  # From a crash during an earlier save.
    await disk.save_quarantined(await disk.load())
    [name] = await disk.list_quarantined()
    saved, expected = await disk.load_quarantined(name), await disk.load()
    assert (saved.identity, saved.entries) == (expected.identity, expected.entries)
    assert list(saved.snapshot.chunks) == list(expected.snapshot.chunks)


async def test_values_and_watermark_persist_and_read_as_absent_if_damaged(tmp_path):
    async with open_disk(tmp_path) as disk:
        assert (await disk.read_value("a/b"), disk.read_watermark()) == (None, None)
        await disk.write_value("a/b", b"value")
        disk.write_watermark(b"a longer watermark")
        disk.write_watermark(b"short")
    with pytest.raises(DiskFailedError):
        disk.write_watermark(b"after close")
    async with open_disk(tmp_path) as disk:
        assert (await disk.read_value("a/b"), disk.read_watermark()) == (b"value", b"short")
        for path in [tmp_path / "watermark", *tmp_path.glob("data/a*")]:
            path.write_bytes(path.read_bytes()[:13])
        assert (await disk.read_value("a/b"), disk.read_watermark()) == (None, None)


async def test_data_directory_is_locked(disk, tmp_path):
    with pytest.raises(DirectoryLockedError, match="in use"):
        SystemDisk(tmp_path / "data", tmp_path / "other")


async def test_newer_format_is_refused_and_not_called_corrupt(tmp_path, monkeypatch):
    next_version = records.FORMAT_VERSION + 1
    with monkeypatch.context() as patch:
        patch.setattr(records, "RECORD_VERSION", next_version)
        patch.setattr("topicring.storage.data_directory.FORMAT_VERSION", next_version)
        patch.setattr("topicring.storage.log_file.FORMAT_VERSION", next_version)
        patch.setattr(records, "FORMAT_VERSION", next_version)
        async with open_disk(tmp_path) as disk:
            await create_replica(disk)
    with pytest.raises(UnsupportedFormatError, match=f"version {next_version}"):
        SystemDisk(tmp_path / "data", tmp_path / "watermark")
    (tmp_path / "data/format.value").unlink()
    async with open_disk(tmp_path) as disk:
        with pytest.raises(UnsupportedFormatError, match=f"version {next_version}"):
            await disk.load()


async def test_snapshot_is_saved_while_no_thread_can_start(tmp_path):
    disk = SystemDisk(tmp_path / "data", tmp_path / "watermark")
    hard_state, _, entries = await create_replica(disk)
    with mock.patch("threading.Thread.start", side_effect=RuntimeError("can't start new thread")):
        async with asyncio.timeout(30):
            await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)
    assert await read_state(disk) == (hard_state, build_snapshot(5), entries[4:])
    await disk.close()


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EDQUOT, errno.EIO])
async def test_failed_load_reports_the_cause(disk, monkeypatch, code):
    def fail_sync(descriptor):
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(DiskFailedError, match=os.strerror(code)):
        await disk.load()
