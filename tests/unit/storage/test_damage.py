"""Damage to stored bytes is detected, is told from a torn append, and is repaired."""

import asyncio
import contextlib
import errno
import random

import pytest

from tests.support.simulation.file_system import File, SimulatedFileSystem, build_error
from tests.support.storage import (
    IDENTITY,
    build_entries,
    build_snapshot,
    create_files,
    create_replica,
    create_writer,
    describe_replica,
    open_simulated_disk,
    read_state,
)
from topicring.protocol.raft_state import HardState
from topicring.storage.errors import CorruptDataError, DiskFailedError, DiskFullError

LOG_PATH = "/replica-1/log"
SYNCED_LENGTH_BYTES = 18


@pytest.fixture
def file_system():
    return SimulatedFileSystem(random.Random(1))


@pytest.fixture
def disk(file_system):
    return open_simulated_disk(file_system)


def count_log_bytes(file_system):
    return len(file_system.find_node(LOG_PATH).freeze().rstrip(b"\0"))


async def write_small_log(disk, file_system):
    """Return each state, and the offset of the last append."""
    await disk.create(IDENTITY, HardState(1), snapshot := build_snapshot(1, chunks=[b"chunk"]))
    states, entries = [], build_entries(2, 6, size=9)
    for count, entry in enumerate(entries, 1):
        last_offset = count_log_bytes(file_system)
        await disk.append(HardState(count), [entry])
        states.append((HardState(count), snapshot, entries[:count]))
    return states, last_offset


async def load_damaged_log(file_system, data):
    file_system.put_node(LOG_PATH, File(bytes(data)))
    try:
        return await read_state(open_simulated_disk(file_system))
    except CorruptDataError:
        return None


@pytest.mark.parametrize("is_closed", [True, False])
async def test_each_flipped_bit_is_detected_unless_it_looks_like_a_torn_append(
    disk, file_system, is_closed
):
    states, last_offset = await write_small_log(disk, file_system)
    if is_closed:
        await disk.close()
    length = count_log_bytes(file_system)
    original = file_system.find_node(LOG_PATH).freeze()[: length + 20]
    for bit in range(8 * len(original)):
        data, offset = bytearray(original), bit // 8
        data[offset] ^= 1 << bit % 8
        if not SYNCED_LENGTH_BYTES <= offset < length:
            expected = states[-1]
        else:
            expected = states[-2] if offset >= last_offset and not is_closed else None
        assert await load_damaged_log(file_system, data) == expected, bit


async def test_each_truncation_of_a_closed_log_is_detected(disk, file_system):
    await write_small_log(disk, file_system)
    await disk.close()
    original = file_system.find_node(LOG_PATH).freeze()
    for length in range(count_log_bytes(file_system)):
        assert await load_damaged_log(file_system, original[:length]) is None, length


async def test_truncation_of_an_open_log_hides_at_most_its_padding(disk, file_system):
    await create_replica(disk)
    for entry in build_entries(12, 200, size=1000):
        await disk.append(HardState(1), [entry])
    original, length = file_system.find_node(LOG_PATH).freeze(), count_log_bytes(file_system)
    for kept_length in range(0, length - (18 << 10), 997):
        assert await load_damaged_log(file_system, original[:kept_length]) is None


async def test_records_of_an_earlier_log_file_are_not_valid_in_a_later_one(disk, file_system):
    """After a power loss, a file system may expose the old content of new blocks."""
    hard_state, snapshot, _ = await create_replica(disk)
    old_data = file_system.find_node(LOG_PATH).freeze()
    await disk.save_snapshot(snapshot, keep_later_entries=False)
    data = file_system.find_node(LOG_PATH).freeze()
    assert await load_damaged_log(file_system, data + old_data[len(data) :]) == (
        hard_state,
        snapshot,
        [],
    )


@pytest.mark.parametrize("damage", ["missing", "short"])
@pytest.mark.parametrize("name", ["log", ".file"])
async def test_missing_or_short_file_is_detected_at_a_start(disk, file_system, name, damage):
    await disk.create(IDENTITY, HardState(1), build_snapshot(1, files=create_files(disk, b"rows")))
    [(path, node)] = [
        item for item in file_system.walk_nodes() if "replica" in item[0] and item[0].endswith(name)
    ]
    file_system.put_node(path, None if damage == "missing" else File(node.freeze()[:-1]))
    with pytest.raises(CorruptDataError):
        [file] = (await disk.load()).snapshot.files
        assert file.damage  # Known without a read, so that the start can repair it.
        file.read_at(0, 1)
    await disk.quarantine()
    assert await disk.load() is None
    with pytest.raises(CorruptDataError):
        await disk.load_quarantined("quarantine-1")


async def test_read_error_is_damage_only_while_the_replica_is_open(disk, file_system):
    expected = await create_replica(disk)
    file_system.find_node(LOG_PATH).is_unreadable = True
    with pytest.raises(CorruptDataError):
        await disk.verify_replica()
    with pytest.raises(DiskFailedError, match="Input/output"):
        await disk.load()
    file_system.find_node(LOG_PATH).is_unreadable = False
    assert await read_state(disk) == expected


async def test_other_read_error_of_a_verification_is_no_damage(disk, file_system):
    def refuse_reads(name, path):
        if name == "read":
            raise build_error(errno.EACCES)

    await create_replica(disk)
    file_system.on_call = refuse_reads
    with pytest.raises(DiskFailedError):
        await disk.verify_replica()


async def test_damaged_log_refuses_writes_until_it_is_rewritten(disk, file_system):
    local, writer = await create_writer(disk)
    file_system.flip_bit(LOG_PATH, 8 * (count_log_bytes(file_system) - 1))
    for operation in [
        disk.verify_replica,
        lambda: disk.append(HardState(2), []),
        lambda: disk.save_snapshot(build_snapshot(1), keep_later_entries=True),
    ]:
        with pytest.raises(CorruptDataError):
            await operation()
    assert (await disk.measure_space()).replica_bytes > 0
    local.log.append(build_entries(2, 9))
    writer.start_write()
    await writer.rewrite_replica(lambda: asyncio.sleep(0, build_snapshot(4)))
    assert local.log.synced_index == 8
    assert await read_state(disk) == (local.hard_state, build_snapshot(4), build_entries(5, 9))


async def test_checkpoint_copies_no_damaged_entry(disk, file_system):
    await create_replica(disk)
    file_system.flip_bit(LOG_PATH, 8 * (count_log_bytes(file_system) - 1))
    with pytest.raises(CorruptDataError):
        await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)


async def test_received_snapshot_replaces_a_damaged_log(disk, file_system):
    local, writer = await create_writer(disk)
    file_system.flip_bit(LOG_PATH, 400)
    with pytest.raises(CorruptDataError):
        await disk.verify_replica()
    local.term, expected = 5, build_snapshot(500, term=5)
    await writer.replace_log(expected)
    assert await read_state(disk) == (HardState(5), expected, [])


FULL_DISK_WRITES = [
    lambda disk: disk.append(HardState(2), build_entries(12, 13, term=2, size=50_000)),
    lambda disk: disk.save_snapshot(build_snapshot(11), keep_later_entries=True),
]


@pytest.mark.parametrize("write_to_disk", FULL_DISK_WRITES)
async def test_full_disk_does_not_hide_damage(disk, file_system, write_to_disk):
    await create_replica(disk)
    file_system.flip_bit(LOG_PATH, 400)
    file_system.capacity_bytes = file_system.count_bytes()
    for operation in (write_to_disk, lambda disk: disk.verify_replica()):
        with pytest.raises(CorruptDataError):
            await operation(disk)


@pytest.mark.parametrize("write_to_disk", FULL_DISK_WRITES)
async def test_full_disk_with_an_intact_replica_is_no_damage(disk, file_system, write_to_disk):
    expected = await create_replica(disk)
    file_system.capacity_bytes = file_system.count_bytes()
    with pytest.raises(DiskFullError):
        await write_to_disk(disk)
    assert await read_state(disk) == expected


async def store_files(disk, *contents):
    files = create_files(disk, *contents)
    await disk.create(IDENTITY, HardState(1), build_snapshot(1, files=files))
    return files


DAMAGES = {
    "flipped bit": lambda file_system, path: file_system.flip_bit(path, 77),
    "short": lambda file_system, path: file_system.find_node(path).edit().pop(),
    "unreadable": lambda file_system, path: vars(file_system.find_node(path)).update(
        is_unreadable=True
    ),
}


@pytest.mark.parametrize("damage", DAMAGES)
async def test_damaged_file_is_found_and_repaired_in_place(disk, file_system, damage):
    intact, damaged = await store_files(disk, b"intact", b"damaged")
    expected = describe_replica(await open_simulated_disk(file_system).load())
    DAMAGES[damage](file_system, f"/replica-1/{damaged.ref.name}")
    await disk.verify_replica()
    await disk.repair_file(damaged, None)
    assert disk.list_damaged_files() == [damaged]
    await disk.append(HardState(1), [])  # The member goes on.
    with pytest.raises(ValueError, match="ref"):
        await disk.repair_file(damaged, intact)

    await disk.repair_file(damaged, *create_files(disk, b"damaged"))
    await disk.verify_replica()
    assert disk.list_damaged_files() == []
    assert damaged.read_at(0, damaged.ref.byte_count) == expected.files[1]
    file_system.lose_power()
    assert describe_replica(await disk.load()) == expected


@pytest.mark.parametrize("name", ["log", "file"])
async def test_verification_reads_the_device_and_not_the_page_cache(disk, file_system, name):
    [file] = await store_files(disk, b"rows")
    node = file_system.find_node(LOG_PATH if name == "log" else f"/replica-1/{file.ref.name}")
    node.unwritten = [(40, 8, b"bit rot!")] * 20  # Each may differ from the cache.
    with pytest.raises(CorruptDataError) if name == "log" else contextlib.nullcontext():
        await disk.verify_replica()
    assert name == "log" or file.damage


async def test_start_removes_a_torn_append(disk, file_system):
    expected = await create_replica(disk)
    data = file_system.find_node(LOG_PATH).freeze()[: count_log_bytes(file_system)]
    assert await load_damaged_log(file_system, data + b"torn") == expected
    assert file_system.find_node(LOG_PATH).freeze() == data


async def test_transient_read_error_needs_no_other_copy(disk, file_system):
    [file] = await store_files(disk, b"rows")
    node = file_system.find_node(f"/replica-1/{file.ref.name}")
    node.is_unreadable = True
    assert file.try_read_at(0, 1) is None
    with pytest.raises(CorruptDataError):
        file.read_into(0, memoryview(bytearray(1)))
    node.is_unreadable = False
    await disk.repair_file(*disk.list_damaged_files(), None)
    assert disk.list_damaged_files() == []


async def test_file_that_was_replaced_at_its_path_is_written_again(disk, file_system):
    [file] = await store_files(disk, b"rows")
    file_system.put_node(f"/replica-1/{file.ref.name}", File(bytes(file.ref.byte_count)))
    await disk.verify_replica()
    await disk.repair_file(*disk.list_damaged_files(), None)
    assert (await disk.load()).snapshot.files[0].read_at(0, 4) == b"rows"


async def test_copied_state_replaces_a_damaged_file_of_the_same_name(disk, file_system):
    [file] = await store_files(disk, b"rows")
    file_system.flip_bit(f"/replica-1/{file.ref.name}", 0)
    snapshot = build_snapshot(9, files=create_files(disk, b"rows"))
    await disk.save_snapshot(snapshot, keep_later_entries=False)
    assert (await disk.load()).snapshot.files[0].read_at(0, 4) == b"rows"


async def test_verification_resumes_where_it_stopped_also_after_a_checkpoint(disk, file_system):
    files = await store_files(disk, *(bytes([number]) * 1000 for number in range(5)))
    file_system.flip_bit(f"/replica-1/{files[-1].ref.name}", 0)
    call_count = 0
    while not disk.list_damaged_files():
        await disk.verify_replica(max_bytes=files[0].ref.byte_count)
        await disk.save_snapshot(build_snapshot(1, files=files), keep_later_entries=True)
        call_count += 1
        assert call_count <= 6
    assert call_count >= 5


async def test_quarantined_copy_is_verified_whole(disk, file_system):
    [file] = await store_files(disk, b"rows")
    await disk.quarantine()
    path = f"/quarantine-1/{file.ref.name}"
    file_system.find_node(path).is_unreadable = True
    with pytest.raises(DiskFailedError):
        await disk.load_quarantined("quarantine-1")
    file_system.find_node(path).is_unreadable = False
    file_system.flip_bit(path, 0)
    with pytest.raises(CorruptDataError):
        await disk.load_quarantined("quarantine-1")
