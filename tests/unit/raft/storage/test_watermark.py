import os
import random
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from tests.open_bugs import mark_open_bug
from tests.unit.raft.storage.support import open_disk
from topicring.model.errors import InvalidRequestError
from topicring.raft.driver.startup import load_replica
from topicring.raft.storage import records, watermark
from topicring.raft.storage.sqlite_disk import SqliteDisk
from topicring.raft.storage.watermark import PeerRunningError, WatermarkFile

SAMPLE = sorted((Path(__file__).parents[3] / "compatibility/samples").iterdir())[0]


def test_path_differs_by_user_exchange_and_peer(tmp_path, monkeypatch):
    owners = [("e1", "oslo"), ("e2", "oslo"), ("e1", "bergen"), ("../e1", "oslo")]
    paths = {watermark.get_watermark_path(tmp_path, *owner) for owner in owners}
    monkeypatch.setattr(os, "geteuid", lambda: 12345)
    paths.add(watermark.get_watermark_path(tmp_path, *owners[0]))
    assert [path.parent for path in paths] == [tmp_path] * 5


async def test_second_process_of_a_peer_is_refused_whatever_its_directory(tmp_path):
    async with open_disk(tmp_path) as disk:
        disk.write_watermark(b"first")
        with pytest.raises(PeerRunningError, match="same credentials"):
            SqliteDisk(tmp_path / "clone", tmp_path / "watermark")
    disk = SqliteDisk(tmp_path / "clone", tmp_path / "watermark")
    assert disk.read_watermark() == b"first"
    await disk.close()


def test_watermark_of_another_boot_is_absent(tmp_path, monkeypatch):
    with closing(WatermarkFile(tmp_path / "watermark")) as file:
        file.write(b"value")
    monkeypatch.setattr(watermark, "read_boot_id", lambda: "another")
    with closing(WatermarkFile(tmp_path / "watermark")) as file:
        assert file.read() is None


def test_close_deletes_only_its_own_unwritten_file(tmp_path):
    path = tmp_path / "watermark"
    WatermarkFile(path).close()
    assert not path.exists()
    first = WatermarkFile(path)
    path.unlink()
    with closing(WatermarkFile(path)):
        first.close()
        assert path.exists()


def test_runtime_directory_must_be_on_tmpfs():
    watermark.check_runtime_directory(Path("/dev/shm/not/yet/created"))
    with pytest.raises(InvalidRequestError, match="--runtime-dir /proc is not on tmpfs"):
        watermark.check_runtime_directory(Path("/proc"))


async def test_upgrade_finds_the_legacy_watermark_and_locks_out_the_old_release(
    tmp_path, monkeypatch
):
    sample = shutil.copytree(SAMPLE, tmp_path / "sample")
    disk = SqliteDisk(sample / "data", tmp_path / "watermark", sample / "watermark")
    assert disk.read_watermark() is None
    assert disk.read_legacy_watermark() in (sample / "watermark").read_bytes()
    disk.delete_legacy_watermarks(lambda _: True)
    assert disk.read_legacy_watermark() is None
    await disk.close()
    monkeypatch.setattr(records, "FORMAT_VERSION", 1)
    with pytest.raises(records.UnsupportedFormatError):
        SqliteDisk(sample / "data", tmp_path / "watermark")


@pytest.mark.parametrize("is_newer", [False, True])
async def test_legacy_watermark_counts_only_if_it_is_the_newer_one(tmp_path, is_newer):
    sample = shutil.copytree(SAMPLE, tmp_path / "sample")
    disk = SqliteDisk(sample / "data", tmp_path / "watermark", sample / "watermark")
    disk.write_watermark(b"of a copy of the directory")
    os.utime((tmp_path if is_newer else sample) / "watermark", (0, 0))
    legacy = disk.read_legacy_watermark()
    await disk.close()
    assert (legacy is not None) == is_newer


async def test_start_on_a_copy_deletes_the_legacy_watermark_of_the_original(tmp_path, monkeypatch):
    monkeypatch.setattr(watermark, "DEFAULT_RUNTIME_DIRECTORY", tmp_path)
    copy = shutil.copytree(SAMPLE / "data", tmp_path / "copy")
    original_path, foreign_path, unreadable_path, copy_path = (
        watermark.get_legacy_watermark_path(tmp_path / name)
        for name in ("original", "foreign", "unreadable", "copy")
    )
    shutil.copy(SAMPLE / "watermark", original_path)
    record = records.encode_record("watermark", b"of another peer")
    foreign_path.write_bytes(len(record).to_bytes(2, "little") + record)
    unreadable_path.symlink_to(unreadable_path)
    disk = SqliteDisk(copy, tmp_path / "watermark", copy_path)
    await load_replica(disk, random.Random(1))
    await disk.close()
    assert foreign_path.exists() and not original_path.exists()


@mark_open_bug("a start of 0.4.0 on a copy leaves only modification times to order the two")
async def test_older_legacy_watermark_is_ignored_after_a_backward_clock_step(tmp_path):
    sample = shutil.copytree(SAMPLE, tmp_path / "sample")
    disk = SqliteDisk(sample / "data", tmp_path / "watermark", sample / "watermark")
    disk.write_watermark(b"of a copy of the directory")
    stepped_time = (sample / "watermark").stat().st_mtime - 60
    os.utime(tmp_path / "watermark", (stepped_time, stepped_time))
    legacy = disk.read_legacy_watermark()
    await disk.close()
    assert legacy is None, "open bug"
