"""A crash or an error at each system call of each operation leaves the old or the new state."""

import asyncio
import contextlib
import errno
import itertools
import random
from unittest import mock

import pytest

from tests.support.simulation.file_system import SimulatedCrash, SimulatedFileSystem, build_error
from tests.support.storage import (
    IDENTITY,
    LEGACY_DIRECTORY,
    build_entries,
    build_snapshot,
    convert_to_files,
    create_files,
    describe_replica,
    open_simulated_disk,
)
from topicring.protocol.raft_state import HardState
from topicring.storage.disk import StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.legacy import copies
from topicring.storage.legacy.sqlite_log import read_log

SEED_COUNT = 4


async def create_state(disk):
    """Store a replica with two files, a truncated log, a quarantined copy and a value."""
    await disk.write_value("name", b"old")
    files = create_files(disk, b"kept", b"merged")
    await disk.create(IDENTITY, HardState(1), build_snapshot(1, files=files))
    await disk.append(HardState(1), build_entries(2, 9))
    await disk.append(HardState(2), build_entries(7, 12, term=2))
    stored = await disk.load()
    await disk.save_quarantined(stored)
    await disk.append(HardState(2), build_entries(12, 13, term=2))
    return stored


def build_merged_snapshot(disk, stored, index, term=1):
    files = [stored.snapshot.files[0], *create_files(disk, b"merge output", b"flushed")]
    return build_snapshot(index, term, files=files)


async def repair_file(disk, stored):
    file = stored.snapshot.files[1]
    file.report_damage("test")
    await disk.repair_file(file, *create_files(disk, b"merged"))


async def found_on_staged_files(disk, stored):
    files = await disk.stage_files(build_merged_snapshot(disk, stored, 1).files)
    await disk.create(IDENTITY, HardState(1), build_snapshot(1, files=files))


OPERATIONS = {
    "append": lambda disk, _: disk.append(HardState(2), build_entries(13, 15, term=2)),
    "large append": lambda disk, _: disk.append(HardState(2), build_entries(13, 16, 2, 9000)),
    "vote": lambda disk, _: disk.append(HardState(3, 7), []),
    "truncation": lambda disk, _: disk.append(HardState(3), build_entries(5, 6, term=3)),
    "checkpoint": lambda disk, stored: disk.save_snapshot(
        build_merged_snapshot(disk, stored, 8, 2), keep_later_entries=True
    ),
    "install": lambda disk, stored: disk.save_snapshot(
        build_merged_snapshot(disk, stored, 50, 2), keep_later_entries=False
    ),
    "rewrite": lambda disk, stored: disk.create(
        IDENTITY, HardState(4), build_merged_snapshot(disk, stored, 5), build_entries(6, 9)
    ),
    "retention": lambda disk, stored: disk.save_quarantined(
        StoredReplica(IDENTITY, HardState(2), build_merged_snapshot(disk, stored, 5), [])
    ),
    "founding": found_on_staged_files,
    "repair": repair_file,
    "quarantine": lambda disk, _: disk.quarantine(),
    "delete": lambda disk, _: disk.delete(),
    "delete quarantined": lambda disk, _: disk.delete_quarantined("quarantine-1"),
    "value": lambda disk, _: disk.write_value("name", b"new"),
    "load": lambda disk, _: disk.load(),
    "close": lambda disk, _: disk.close(),
}


async def read_everything(disk):
    stored = await disk.load(convert_to_files)
    names = await disk.list_quarantined()
    quarantined = [describe_replica(await disk.load_quarantined(name)) for name in names]
    return stored and describe_replica(stored), quarantined, await disk.read_value("name")


def fail_call(file_system, call_index, code):
    """Fail one call. Return a list that then has its name."""
    indices, failed_names = itertools.count(), []

    def count_call(name, path):
        if next(indices) == call_index:
            failed_names.append(name)
            raise build_error(code)

    file_system.on_call = count_call
    return failed_names


async def run_with_fault(file_system, operation, fault, call_index):
    """Return whether the fault struck, and whether `operation` reported success."""
    if fault in ("kill", "power loss"):
        file_system.crash_after(call_index)
        failed_names = []
    else:
        failed_names = fail_call(file_system, call_index, getattr(errno, fault))
    try:
        await operation()
    except (SimulatedCrash, DiskFailedError, CorruptDataError):  # The last for an unreadable log.
        return True, False
    finally:
        file_system.on_call = None
    return bool(failed_names), True


async def check_recovery(file_system, fault, expected_states):
    """Interrupt one start too. What a start has returned must survive a power loss."""
    if fault == "power loss":
        file_system.lose_power()
    file_system.crash_after(file_system.rng.randrange(40))
    with contextlib.suppress(SimulatedCrash):
        await open_simulated_disk(file_system).load(convert_to_files)
    file_system.on_call = None
    if file_system.rng.random() < 0.3:
        file_system.lose_power()

    disk = open_simulated_disk(file_system)
    state = await read_everything(disk)
    assert state in expected_states
    paths = [path for path, _ in file_system.walk_nodes()]
    assert not any(
        file_system.find_node(path).unsynced
        for path in paths
        if path.startswith("/replica") and path.endswith("/log")
    )
    assert not [path for path in paths if ".tmp" in path and path.count("/") > 1]
    if replica := state[0]:
        file_paths = [path for path in paths if path.startswith("/replica") and path.count("/") > 1]
        assert len(file_paths) == 1 + len(replica.files)
        if file_system.rng.random() < 0.5:
            index = replica.point.index + len(replica.entries) + 1
            entries = build_entries(index, index + 1, term=9)
            await disk.append(HardState(9), entries)
            replica = replica._replace(hard_state=HardState(9), entries=replica.entries + entries)
    file_system.lose_power()
    assert await read_everything(open_simulated_disk(file_system)) == (replica, *state[1:])
    return state


async def check_each_call(prepare_operation, fault, has_links=True):
    """`prepare_operation` takes an empty file system, and returns the operation."""

    async def prepare(seed):
        file_system = SimulatedFileSystem(random.Random(seed))
        file_system.has_links = has_links
        return file_system, await prepare_operation(file_system)

    file_system, _ = await prepare(0)
    old_state = await read_everything(open_simulated_disk(file_system))
    file_system, operation = await prepare(0)
    await operation()
    new_state = await read_everything(open_simulated_disk(file_system))

    states = []
    for call_index in itertools.count():
        for seed in range(SEED_COUNT if fault == "power loss" else 2):
            file_system, operation = await prepare(f"{call_index}/{seed}")
            has_struck, is_acknowledged = await run_with_fault(
                file_system, operation, fault, call_index
            )
            expected_states = [new_state] if is_acknowledged else [old_state, new_state]
            states.append(await check_recovery(file_system, fault, expected_states))
        if not has_struck:
            break
    assert call_index > 0 and old_state in states and new_state in states


@pytest.mark.parametrize("fault", ["kill", "power loss", "EIO", "ENOSPC"])
@pytest.mark.parametrize(
    ("name", "has_links"),
    [*((name, True) for name in OPERATIONS), ("checkpoint", False), ("rewrite", False)],
)
async def test_operation_is_atomic_and_durable(name, has_links, fault):
    async def prepare_operation(file_system):
        disk = open_simulated_disk(file_system)
        stored = await create_state(disk)
        return lambda: OPERATIONS[name](disk, stored)

    await check_each_call(prepare_operation, fault, has_links)


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOSPC])
@pytest.mark.parametrize("name", ["append", "checkpoint", "retention", "repair"])
async def test_append_after_a_failed_operation_is_refused_or_durable(name, code):
    for call_index in itertools.count():
        file_system = SimulatedFileSystem(random.Random(call_index))
        disk = open_simulated_disk(file_system)
        stored = await create_state(disk)
        failed_names = fail_call(file_system, call_index, code)
        with contextlib.suppress(DiskFailedError, CorruptDataError):
            await OPERATIONS[name](disk, stored)
        file_system.on_call = None
        if not failed_names:
            break
        with contextlib.suppress(DiskFailedError, CorruptDataError):
            await disk.append(HardState(9), build_entries(13, 14, term=9))
            assert name != "append"
            file_system.lose_power()
            replica, *_ = await read_everything(open_simulated_disk(file_system))
            assert replica.entries[-1:] == build_entries(13, 14, term=9)


async def test_append_that_fails_during_a_checkpoint_keeps_the_log_closed():
    file_system = SimulatedFileSystem(random.Random(1))
    disk = open_simulated_disk(file_system)
    await create_state(disk)

    def fail_append(name, path):
        if (name, path) == ("create", "/replica-1/log.tmp"):
            fail_call(file_system, 0, errno.EIO)
            assert disk.append(HardState(3), []).exception()

    file_system.on_call = fail_append
    for operation in (
        lambda: disk.save_snapshot(build_snapshot(5), keep_later_entries=True),
        lambda: disk.append(HardState(3), []),
    ):
        with pytest.raises(DiskFailedError, match="no replica is open"):
            await operation()


async def test_start_makes_a_new_replica_durable_before_it_deletes_the_old_one():
    file_system = SimulatedFileSystem(random.Random(1))
    disk = open_simulated_disk(file_system)
    await create_state(disk)

    def crash_after_rename(name, path):
        if file_system.find_node("/replica-2"):
            raise SimulatedCrash

    def check_deletion(name, path):
        assert (name, path) != ("rename", "/replica-1") or not file_system.root.unsynced

    file_system.on_call = crash_after_rename
    with pytest.raises(SimulatedCrash):
        await disk.create(IDENTITY, HardState(4), build_snapshot(5))
    file_system.on_call = check_deletion
    assert (await open_simulated_disk(file_system).load()).hard_state == HardState(4)


async def test_checkpoint_after_a_failed_sync_stores_the_same_files_whole():
    for call_index in itertools.count():
        file_system = SimulatedFileSystem(random.Random(call_index))
        disk = open_simulated_disk(file_system)
        snapshot = build_merged_snapshot(disk, await create_state(disk), 8, 2)
        expected = [file.read_at(0, file.ref.byte_count) for file in snapshot.files]
        failed_names = fail_call(file_system, call_index, errno.ENOSPC)
        with contextlib.suppress(DiskFailedError, CorruptDataError):
            await disk.save_snapshot(snapshot, keep_later_entries=True)
        file_system.on_call = None
        if not failed_names:
            break
        await disk.create(IDENTITY, HardState(2), snapshot)
        file_system.lose_power()
        replica, *_ = await read_everything(open_simulated_disk(file_system))
        assert replica.files == expected


@pytest.mark.parametrize("fault", ["kill", "power loss", "EIO", "ENOSPC"])
async def test_migration_is_atomic_and_durable(tmp_path, fault):
    """SQLite cannot read the simulated file system, so the log is read beforehand."""
    tree = {
        f"/{path.relative_to(LEGACY_DIRECTORY)}": None if path.is_dir() else path.read_bytes()
        for path in sorted(LEGACY_DIRECTORY.rglob("*"))
    }
    logs = {}
    for name in ("replica-1", "quarantine-1"):
        (tmp_path / name).write_bytes(tree[path := f"/{name}/log.sqlite"])
        logs[path] = await asyncio.to_thread(read_log, str(tmp_path / name))

    async def prepare_operation(file_system):
        file_system.import_tree(tree)

        async def migrate():
            try:
                await open_simulated_disk(file_system).load(convert_to_files)
            finally:
                # Unless 0.5.0 refuses the directory, it must find its replica and no later one.
                current = file_system.export_tree()
                if current["/format.value"] == tree["/format.value"]:
                    assert tree.items() <= current.items() and "/replica-2" not in current

        return migrate

    with mock.patch.object(copies, "read_log", logs.__getitem__):
        await check_each_call(prepare_operation, fault)
