import asyncio

import pytest

from tests.support.simulation.disk import Drive, SimulatedDisk
from tests.support.simulation.selftest_harness import run_in_simulator, start_process
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.errors import CorruptDataError, DiskFailedError


def build_snapshot(index):
    return Snapshot(SnapshotPoint(index, 1, Configuration(0, ())), iter([b"segment"]))


async def create_replica(scheduler):
    process = start_process(scheduler)
    drive = Drive(process.host)
    disk = SimulatedDisk(drive, process)
    await process.run(disk.create(Identity(1, 2, 3), HardState(), build_snapshot(0)))
    return process, drive, disk


async def append_entries(disk, entries):
    await disk.append(HardState(), entries)


async def load_entries(drive):
    process = drive.host.start_process("reader")
    return (await process.run(SimulatedDisk(drive, process).load())).entries


@run_in_simulator
async def test_append_replaces_the_suffix_and_overtakes_a_snapshot(scheduler):
    process, drive, disk = await create_replica(scheduler)
    await process.run(append_entries(disk, [Entry(index, 1) for index in (1, 2, 3, 4)]))
    saving = process.run(disk.save_snapshot(build_snapshot(1), keep_later_entries=True))
    await process.run(append_entries(disk, [Entry(3, 2)]))
    assert not saving.done()
    assert await load_entries(drive) == [Entry(1, 1), Entry(2, 1), Entry(3, 2)]
    await saving
    assert await load_entries(drive) == [Entry(2, 1), Entry(3, 2)]


@run_in_simulator
async def test_crash_keeps_completed_writes_and_any_prefix_of_the_rest(scheduler):
    entry_counts = set()
    for _ in range(30):
        process, drive, disk = await create_replica(scheduler)
        await process.run(append_entries(disk, [Entry(1, 1)]))
        for index in (2, 3):
            process.spawn(append_entries(disk, [Entry(index, 1)]))
        await asyncio.sleep(1e-5)
        process.kill()
        await asyncio.sleep(1)
        entry_counts.add(len(await load_entries(drive)))
    assert entry_counts == {1, 2, 3}


@run_in_simulator
async def test_watermark_survives_a_crash_but_not_a_reboot(scheduler):
    process, _, disk = await create_replica(scheduler)
    disk.write_watermark(b"before")
    process.kill()
    disk.write_watermark(b"after")
    assert disk.read_watermark() == b"before"
    process.host.power_off()
    process.host.power_on()
    assert disk.read_watermark() is None


@run_in_simulator
async def test_drive_faults_reach_the_caller(scheduler):
    process, drive, disk = await create_replica(scheduler)
    backup = drive.image
    await process.run(append_entries(disk, [Entry(1, 1)]))
    drive.restore(backup)
    assert await load_entries(drive) == []
    drive.is_failing = True
    with pytest.raises(DiskFailedError):
        await process.run(disk.write_value("name", b"value"))
    drive.corrupt()
    with pytest.raises(CorruptDataError):
        await load_entries(drive)
    drive.wipe()
    assert await process.run(disk.load()) is None


@run_in_simulator
async def test_hanging_write_takes_effect_only_after_the_drive_resumes(scheduler):
    process, drive, disk = await create_replica(scheduler)
    drive.hang_writes()
    appending = process.run(append_entries(disk, [Entry(1, 1)]))
    await asyncio.sleep(100)
    assert not appending.done() and await load_entries(drive) == []
    drive.resume_writes()
    await appending
    assert await load_entries(drive) == [Entry(1, 1)]


@run_in_simulator
async def test_full_drive_refuses_growth_and_a_quarantine_frees_no_space(scheduler):
    process, drive, disk = await create_replica(scheduler)
    drive.capacity_bytes = drive.image.count_bytes()
    with pytest.raises(DiskFailedError, match="No space"):
        await process.run(append_entries(disk, [Entry(1, 1, b"command")]))
    await process.run(disk.quarantine())
    assert await process.run(disk.load()) is None
    assert drive.image.quarantined == ("quarantine-1",)
    assert drive.image.count_bytes() == drive.capacity_bytes
