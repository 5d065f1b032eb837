"""A directory of release 0.5.0 on the real file system: its conversion, and its damage."""

import contextlib
import errno
import random
import shutil
import sqlite3
import tracemalloc
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.storage import (
    LEGACY_DIRECTORY,
    build_entries,
    convert_to_files,
    create_replica,
    describe_replica,
    open_disk,
)
from tests.support.transport import limit_memory_growth
from topicring.storage.errors import (
    CorruptDataError,
    DiskFailedError,
    DiskFullError,
)
from topicring.storage.legacy import copies
from topicring.storage.os_file_system import OsFile, OsFileSystem


@pytest.fixture
def data_directory(tmp_path):
    return shutil.copytree(LEGACY_DIRECTORY, tmp_path / "data")


def read_legacy_replica(data_directory):
    return describe_replica(copies.read_legacy_copy(OsFileSystem(), f"{data_directory}/replica-1"))


def read_tree(directory):
    return {path: path.is_dir() or path.read_bytes() for path in directory.rglob("*")}


async def test_replica_is_converted_once_and_a_quarantined_copy_stays(tmp_path, data_directory):
    old, quarantined = (
        read_legacy_replica(data_directory),
        read_tree(data_directory / "quarantine-1"),
    )
    expected = old._replace(chunks=old.chunks[:1], files=old.chunks[1:])
    assert expected.files and expected.entries
    for convert in (convert_to_files, None):
        async with open_disk(tmp_path) as disk:
            assert describe_replica(await disk.load(convert)) == expected
            assert (
                describe_replica(await disk.load_quarantined("quarantine-1")).chunks == old.chunks
            )
    assert [path.name for path in data_directory.glob("replica*")] == ["replica-2"]
    assert read_tree(data_directory / "quarantine-1") == quarantined


async def test_migration_without_space_changes_nothing(tmp_path, data_directory):
    tree = read_tree(data_directory)
    async with open_disk(tmp_path) as disk:
        with (
            mock.patch.object(OsFileSystem, "measure_capacity", return_value=(1000, 1 << 30)),
            pytest.raises(DiskFullError, match="free space, or start the previous release"),
        ):
            await disk.load(convert_to_files)
        assert read_tree(data_directory) == tree
        assert await disk.load(convert_to_files)


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM log WHERE position = (SELECT min(position) FROM log)",
        "DELETE FROM log WHERE position = (SELECT max(position) - 1 FROM log)",
        "DELETE FROM log WHERE position = (SELECT max(position) FROM log)",
        "DELETE FROM log",
        "UPDATE log SET position = position - 1",
        "UPDATE log SET record = 7 WHERE position = (SELECT max(position) - 1 FROM log)",
        "DROP TABLE log",
    ],
)
async def test_missing_or_misplaced_rows_are_detected(tmp_path, data_directory, statement):
    with contextlib.closing(sqlite3.connect(data_directory / "replica-1/log.sqlite")) as database:
        database.executescript(statement)
    async with open_disk(tmp_path) as disk:
        with pytest.raises(CorruptDataError):
            await disk.load()
        assert await disk.read_value("format") == b"5"
        await disk.quarantine()
        assert await disk.load() is None


@pytest.mark.parametrize("name", ["log.sqlite", "snapshot-1"])
async def test_missing_file_is_detected(tmp_path, data_directory, name):
    (data_directory / "replica-1" / name).unlink()
    async with open_disk(tmp_path) as disk:
        with pytest.raises(CorruptDataError, match="missing"):
            await disk.load()


@pytest.mark.parametrize("name", ["log.sqlite", "snapshot-1"])
def test_damaged_file_never_yields_altered_data(data_directory, name, trial_count=300):
    expected, path = read_legacy_replica(data_directory), data_directory / "replica-1" / name
    rng, original, corrupt_count = random.Random(1), path.read_bytes(), 0
    for _ in range(trial_count):
        data, offset = bytearray(original), rng.randrange(len(original))
        if rng.random() < 0.2:
            del data[offset:]
        else:
            # Most of a page is unused or payload, so half of the flips aim at page headers.
            data[rng.choice([offset, offset - offset % 4096 + offset % 128])] ^= 1 << rng.randrange(
                8
            )
        path.write_bytes(data)
        try:
            with limit_memory_growth(256 << 20):
                assert read_legacy_replica(data_directory) == expected
        except CorruptDataError:
            corrupt_count += 1
    assert corrupt_count > trial_count // 3


@pytest.mark.parametrize("is_persistent", [False, True])
async def test_read_error_is_not_corruption(tmp_path, data_directory, is_persistent):
    expected = read_legacy_replica(data_directory)
    # SQLite reports a read that failed with EIO as a malformed database.
    results = [CorruptDataError("malformed"), mock.DEFAULT]
    async with open_disk(tmp_path) as disk:
        with mock.patch.object(copies, "read_log", wraps=copies.read_log, side_effect=results):
            if is_persistent:
                with (
                    mock.patch.object(OsFile, "read_at", side_effect=OSError(errno.EIO, "EIO")),
                    pytest.raises(DiskFailedError, match="EIO"),
                ):
                    await disk.load()
            assert describe_replica(await disk.load()) == expected


@mark_open_bug("10.539: a start holds all entries of its log at once")
async def test_start_holds_only_a_part_of_a_long_log(tmp_path):
    entry_count, entry_bytes = 16, 1 << 20
    async with open_disk(tmp_path) as disk:
        hard_state, _, entries = await create_replica(disk)
        start = entries[-1].index + 1
        await disk.append(
            hard_state, build_entries(start, start + entry_count, hard_state.term, entry_bytes)
        )
        tracemalloc.start()
        try:
            await disk.load()
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert peak_bytes < entry_count * entry_bytes // 2, "open bug"
