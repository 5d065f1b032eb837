"""What occupies a disk, when it is freed, and what still works on a full one."""

import random

import pytest

from tests.support.simulation.file_system import File, SimulatedFileSystem
from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_files,
    create_replica,
    open_simulated_disk,
    read_state,
)
from topicring.protocol.raft_state import HardState
from topicring.storage.errors import DiskFailedError, DiskFullError
from topicring.storage.files import MemoryFileStore, write_file

MEBIBYTE = 1 << 20


@pytest.fixture
def file_system():
    return SimulatedFileSystem(random.Random(1))


@pytest.fixture
def disk(file_system):
    return open_simulated_disk(file_system)


def create_large_file(store, value):
    return write_file(store, [bytes([value]) * MEBIBYTE])


async def count_mebibytes(disk):
    await disk.free_files()
    space = await disk.measure_space()
    return [
        count // MEBIBYTE
        for count in (space.used_bytes, space.replica_bytes, space.checkpoint_bytes)
    ]


async def test_file_lasts_while_a_reference_or_a_checkpoint_has_it(disk):
    await create_replica(disk)
    kept, dropped = (create_large_file(disk.files, value) for value in (1, 2))
    assert await count_mebibytes(disk) == [2, 0, 2]
    await disk.save_snapshot(build_snapshot(5, files=[kept]), keep_later_entries=True)
    assert await count_mebibytes(disk) == [2, 1, 1]
    del kept, dropped
    assert await count_mebibytes(disk) == [1, 1, 0]
    [file] = (await disk.load()).snapshot.files
    await disk.save_snapshot(build_snapshot(6), keep_later_entries=True)
    assert await count_mebibytes(disk) == [0, 0, 0]
    assert file.read_at(MEBIBYTE - 1, 1) == b"\1"
    await disk.save_snapshot(build_snapshot(7, files=[file]), keep_later_entries=True)
    assert (await disk.load()).snapshot.files[0].read_at(0, MEBIBYTE) == b"\1" * MEBIBYTE


@pytest.mark.parametrize("kind", ["linked", "without links", "in memory", "duplicate"])
async def test_checkpoint_writes_only_what_is_new(disk, file_system, kind):
    file_system.has_links = kind != "without links"
    store = MemoryFileStore() if kind == "in memory" else disk.files
    files = [create_large_file(store, 1) for _ in range(1 + (kind == "duplicate"))]
    await create_replica(disk)
    await disk.save_snapshot(build_snapshot(5, files=files), keep_later_entries=True)
    calls = []
    file_system.on_call = lambda name, path: calls.append((name, path))
    await disk.save_snapshot(build_snapshot(6, files=files), keep_later_entries=True)
    assert {path for name, path in calls if name in ("write", "link")} == {"/replica-1/log.tmp"}
    assert await count_mebibytes(disk) == [1, 1, 0]


async def test_checkpoint_without_links_holds_only_one_file_twice(disk, file_system):
    file_system.has_links, file_system.capacity_bytes = False, 16 * MEBIBYTE
    await create_replica(disk)
    files = [create_large_file(disk.files, number) for number in range(10)]
    await disk.save_snapshot(build_snapshot(5, files=files), keep_later_entries=True)
    assert [file.read_at(0, 1)[0] for file in (await disk.load()).snapshot.files] == [*range(10)]


async def test_retained_copy_shares_its_files_and_outlives_the_replica(disk):
    files = [create_large_file(disk.files, 1)]
    await disk.create(IDENTITY, HardState(1), build_snapshot(1, files=files))
    await disk.save_quarantined(await disk.load())
    assert await count_mebibytes(disk) == [1, 1, 0]
    await disk.delete()
    stored = await disk.load_quarantined("quarantine-1")
    await disk.create(IDENTITY, HardState(1), stored.snapshot)
    assert await count_mebibytes(disk) == [1, 1, 0]


async def test_new_file_leaves_space_for_the_log(disk, file_system):
    hard_state, snapshot, entries = await create_replica(disk)
    file_system.capacity_bytes = 16 * MEBIBYTE
    writer = disk.files.create_file()
    with pytest.raises(DiskFullError):
        while True:
            writer.write(bytes(MEBIBYTE))
    with pytest.raises(DiskFailedError):
        writer.finish()
    assert await count_mebibytes(disk) == [0, 0, 0]
    await disk.append(hard_state, later_entries := build_entries(12, 13, size=MEBIBYTE))
    assert await read_state(disk) == (hard_state, snapshot, entries + later_entries)


async def test_failed_checkpoint_or_rewrite_frees_its_space(disk, file_system):
    hard_state, _, _ = await create_replica(disk)
    tree = file_system.export_tree()
    file_system.capacity_bytes = file_system.count_bytes() + MEBIBYTE
    snapshot = build_snapshot(5, chunks=[random.Random(1).randbytes(2 * MEBIBYTE)])
    with pytest.raises(DiskFullError):
        await disk.save_snapshot(snapshot, keep_later_entries=True)
    assert file_system.export_tree() == tree
    await disk.append(hard_state, [])  # The replica is still open.
    with pytest.raises(DiskFullError):
        await disk.create(IDENTITY, hard_state, snapshot)
    assert file_system.export_tree().keys() == tree.keys()


async def test_start_deletes_staged_files_and_an_interrupted_probe(disk, file_system):
    files = create_files(disk, b"staged")
    for name in ("probe.value", "probe.value.tmp"):
        file_system.put_node(f"/{name}", File(bytes(MEBIBYTE)))
    open_simulated_disk(file_system)
    assert files and list(file_system.export_tree()) == ["/format.value"]


@pytest.mark.parametrize("has_failed_probe", [False, True])
async def test_values_are_stored_on_a_full_disk(disk, file_system, has_failed_probe):
    await disk.probe_space(2 * MEBIBYTE)
    await disk.write_value("example", b"old")
    file_system.capacity_bytes = file_system.count_bytes()
    if has_failed_probe:
        with pytest.raises(DiskFailedError):
            await disk.probe_space(2 * MEBIBYTE)
        # Another process has taken any free space.
        file_system.capacity_bytes = file_system.count_bytes()
    assert not [path for path in file_system.export_tree() if "probe" in path]
    for value in (b"a fence", b"a fence and a revocation"):
        await disk.write_value("example", value)
        assert await disk.read_value("example") == value


def record_created_files(file_system, monkeypatch):
    """An unlinked file keeps its blocks while an error's traceback refers to its descriptor."""
    files, create_file = [], file_system.create_file

    def create_recorded_file(path):
        files.append((handle := create_file(path)).inode)
        return handle

    monkeypatch.setattr(file_system, "create_file", create_recorded_file)
    return files


@pytest.mark.parametrize("operation", ["probe", "value", "checkpoint", "create"])
async def test_failed_write_leaves_no_bytes_in_an_unlinked_file(
    disk, file_system, monkeypatch, operation
):
    hard_state, _, _ = await create_replica(disk)
    await disk.write_value("example", b"old")
    file_system.capacity_bytes = file_system.count_bytes() + MEBIBYTE
    files = record_created_files(file_system, monkeypatch)
    snapshot = build_snapshot(5, chunks=[data := random.Random(1).randbytes(2 * MEBIBYTE)])
    operations = {
        "probe": lambda: disk.probe_space(len(data)),
        "value": lambda: disk.write_value("example", data),
        "checkpoint": lambda: disk.save_snapshot(snapshot, keep_later_entries=True),
        "create": lambda: disk.create(IDENTITY, hard_state, snapshot),
    }
    with pytest.raises(DiskFullError):
        await operations[operation]()
    unlinked_files = set(files) - {node for _, node in file_system.walk_nodes()}
    assert {len(file.data) for file in unlinked_files} == {0}


async def test_failed_probe_never_releases_the_reserve(disk, file_system):
    await disk.write_value("example", b"old")
    reserve = file_system.find_node("/reserve")
    file_system.capacity_bytes = file_system.count_bytes()
    with pytest.raises(DiskFullError):
        await disk.probe_space(2 * MEBIBYTE)
    assert file_system.find_node("/reserve") is reserve


async def test_reserve_stores_each_larger_value_while_others_take_all_free_space(disk, file_system):
    await disk.write_value("example", b"")
    for byte_count in range(1000, 20_000, 1000):
        file_system.capacity_bytes = file_system.count_bytes()
        await disk.write_value("example", value := random.Random(1).randbytes(byte_count))
        assert await disk.read_value("example") == value
    file_system.capacity_bytes += 3 * MEBIBYTE
    await disk.probe_space(2 * MEBIBYTE)
    assert len(file_system.find_node("/reserve").data) == 128 << 10
