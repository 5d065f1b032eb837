import hashlib
import os
import random
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.storage import open_disk
from topicring.model.errors import InvalidRequestError
from topicring.protocol.raft_state import HardState, IdOrigin
from topicring.raft.driver import watermark as member_watermark
from topicring.raft.driver.startup import load_replica
from topicring.storage import records, watermark
from topicring.storage.errors import DiskFailedError
from topicring.storage.system_disk import SystemDisk
from topicring.storage.watermark import PeerRunningError, WatermarkFile

SAMPLE = Path(__file__).parents[2] / "compatibility/samples/version-1-release-0.3.0"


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
            SystemDisk(tmp_path / "clone", tmp_path / "watermark")
    disk = SystemDisk(tmp_path / "clone", tmp_path / "watermark")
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


async def start_member(directory, seed):
    """Return the replica that a process starts with."""
    async with open_disk(directory) as disk:
        return await load_replica(disk, random.Random(seed))


async def test_first_start_after_release_0_3_adopts_no_id_and_locks_that_release_out(
    tmp_path, monkeypatch
):
    shutil.copytree(SAMPLE / "data", tmp_path / "data")
    monkeypatch.setattr(watermark, "DEFAULT_RUNTIME_DIRECTORY", tmp_path)
    digest = hashlib.blake2b(bytes((tmp_path / "data").resolve()), digest_size=12).hexdigest()
    shutil.copy(SAMPLE / "watermark", tmp_path / f"topicring-{os.geteuid()}-{digest}.watermark")
    upgraded, restarted = await start_member(tmp_path, 1), await start_member(tmp_path, 2)
    async with open_disk(tmp_path) as disk:
        assert (await disk.load()).identity != upgraded.identity == restarted.identity
    assert upgraded.id_origin is restarted.id_origin is IdOrigin.UPGRADE

    (tmp_path / "watermark").unlink()
    assert (await start_member(tmp_path, 3)).id_origin is IdOrigin.START
    monkeypatch.setattr(records, "FORMAT_VERSION", 1)
    with pytest.raises(records.UnsupportedFormatError):
        SystemDisk(tmp_path / "data", tmp_path / "watermark")


@pytest.mark.parametrize("clock_step", [-3600, 0])
async def test_original_directory_of_release_0_3_is_outdated_by_its_upgraded_copy(
    tmp_path, clock_step
):
    shutil.copytree(SAMPLE / "data", tmp_path / "data")
    copy = await start_member(tmp_path, 1)
    async with open_disk(tmp_path) as disk:
        mark = member_watermark.decode_watermark(disk.read_watermark())
        mark = replace(mark, hard_state=HardState(9), last_position=(9, 99))
        member_watermark.write_watermark(disk, mark)
    write_time = (tmp_path / "watermark").stat().st_mtime + clock_step
    os.utime(tmp_path / "watermark", (write_time, write_time))
    shutil.rmtree(tmp_path / "data")
    shutil.copytree(SAMPLE / "data", tmp_path / "data")

    original = await start_member(tmp_path, 2)
    assert original.identity != copy.identity
    assert (original.lost_position, original.id_origin) == ((9, 99), IdOrigin.START)


@pytest.mark.parametrize("event", ["write", "idle check", "stop"])
async def test_unlinked_watermark_is_created_and_locked_again(tmp_path, event):
    path = tmp_path / "run/watermark"
    disk = SystemDisk(tmp_path / "data", path)
    disk.write_watermark(b"record")
    shutil.rmtree(path.parent)
    if event == "write":
        disk.write_watermark(b"record")
    elif event == "idle check":
        await disk.measure_space()
    if event != "stop":
        with pytest.raises(PeerRunningError):
            WatermarkFile(path)
    await disk.close()
    with closing(WatermarkFile(path)) as file:
        assert file.read() == b"record"


@pytest.mark.parametrize("other_record", [None, b"of the other process"])
async def test_member_id_is_given_up_if_another_process_holds_the_watermark(tmp_path, other_record):
    async with open_disk(tmp_path) as disk:
        disk.write_watermark(b"own")
        (tmp_path / "watermark").unlink()
        with closing(WatermarkFile(tmp_path / "watermark")) as other:
            if other_record:
                other.write(other_record)
            with pytest.raises(DiskFailedError, match="same credentials"):
                disk.write_watermark(b"own")
            with pytest.raises(DiskFailedError, match="same credentials"):
                await disk.load()
        await disk.load()
        assert disk.read_watermark() == other_record
        disk.write_watermark(b"of a new id")


async def test_member_id_is_given_up_if_another_process_has_come_and_gone(tmp_path):
    async with open_disk(tmp_path) as disk:
        disk.write_watermark(b"own")
        (tmp_path / "watermark").unlink()
        with closing(WatermarkFile(tmp_path / "watermark")) as other:
            other.write(b"of the other process")
        with pytest.raises(DiskFailedError, match="another member id"):
            await disk.measure_space()
        with pytest.raises(DiskFailedError, match="another member id"):
            disk.write_watermark(b"own")
        await disk.load()
        assert disk.read_watermark() == b"of the other process"


async def test_watermark_of_a_peer_that_has_left_is_not_created_again(tmp_path):
    async with open_disk(tmp_path) as disk:
        disk.write_watermark(b"own")
        disk.delete_watermark()
        await disk.measure_space()
    assert not (tmp_path / "watermark").exists()
