"""Old copies of a disk, lost watermarks, corruption and full disks."""

import asyncio
import resource
import shutil

import pytest

from tests.support.faults.disks import copy_disk, delete_watermark, limit_file_size
from tests.support.faults.exchange import get_followers, run_command, wait_until


def flip_bit(path, share):
    """Flip the bit at `share` of the file's length, not counting the padding of a log."""
    data = bytearray(path.read_bytes())
    data[int(share * len(data.rstrip(b"\0")))] ^= 1
    path.write_bytes(data)


def corrupt_log(data_directory):
    flip_bit(*data_directory.glob("replica-*/log"), 0.5)


def corrupt_snapshot(data_directory):
    paths = list(data_directory.glob("replica-*/*.file"))
    flip_bit(max(paths, key=lambda path: path.stat().st_size), 0.9)


@pytest.mark.parametrize("has_watermark", [True, False])
async def test_old_disk_forms_no_quorum_with_lagging_peers(start_exchange, tmp_path, has_watermark):
    exchange = await start_exchange(5)
    [key_range] = await exchange.wait_until_healthy()
    restored_name, *followers = get_followers(key_range)
    lagging_names, current_names = followers[:2], [followers[2], key_range["leader"]]
    await copy_disk(exchange, restored_name, tmp_path / "backup")
    await exchange.kill_peers(*lagging_names)
    row = await exchange.write_to_range(key_range)

    await exchange.kill_peers(restored_name, *current_names)
    exchange.wipe_disks(restored_name)
    shutil.copytree(tmp_path / "backup", exchange.get_data_directory(restored_name))
    if not has_watermark:
        delete_watermark(exchange, restored_name)
    await exchange.start_peers(restored_name, *lagging_names)
    # These 3 of the 5 voters lack `row`. The timeout covers several elections.
    query, write = await asyncio.gather(
        exchange.recorder.send_query(row.vector, timeout_ms=8000),
        exchange.recorder.send_write([exchange.workload.create_row()], timeout_ms=8000),
    )
    assert query.status == 503
    assert write.status in (503, 504)

    await exchange.start_peers(*current_names)
    await exchange.verify_promises()


async def test_all_peers_restart_without_watermarks(start_exchange):
    exchange = await start_exchange(6)
    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    for name in names:
        delete_watermark(exchange, name)
    await exchange.start_peers(*names)
    await exchange.verify_promises()


async def test_corrupt_log_and_snapshot_are_quarantined_and_fetched_again(start_exchange):
    exchange = await start_exchange(3)
    founders = list(exchange.running_names)
    # A peer that joins after the load receives the descriptors as a snapshot.
    names = await exchange.add_peers(2)
    await exchange.wait_until_healthy()
    await exchange.wait_for_progress()
    await exchange.kill_peers(*names)
    corrupt_log(exchange.get_data_directory(names[0]))
    corrupt_snapshot(exchange.get_data_directory(names[1]))
    await exchange.start_peers(*names)
    await exchange.wait_until_healthy()
    for name in founders + names:
        quarantines = list(exchange.get_data_directory(name).glob("quarantine-*"))
        assert len(quarantines) == (name in names), name
    await exchange.verify_promises()


@pytest.mark.parametrize("role", ["leader", "follower"])
async def test_voter_with_a_full_disk_is_replaced(start_exchange, role):
    exchange = await start_exchange(6)
    [key_range] = await exchange.wait_until_healthy()
    name = key_range["leader"] if role == "leader" else get_followers(key_range)[0]
    [learner] = key_range["learners"]
    limit_file_size(exchange, name, 4096)
    await wait_until(lambda: exchange.is_unready(name), f"{name} fails /readyz")

    async def is_replaced():
        [current] = await exchange.fetch_ranges(learner)
        return learner in current["voters"] and name not in current["voters"]

    await wait_until(is_replaced, f"{learner} replaces {name} as a voter")
    await exchange.wait_for_progress()
    assert await exchange.is_unready(name)
    limit_file_size(exchange, name, resource.RLIM_INFINITY)
    await exchange.verify_promises()


async def test_full_disk_does_not_count_as_a_copy(start_exchange):
    exchange = await start_exchange(3)
    [key_range] = await exchange.wait_until_healthy()
    name = get_followers(key_range)[0]
    limit_file_size(exchange, name, 0)
    write = await exchange.recorder.send_write([exchange.workload.create_row()], timeout_ms=6000)
    assert write.status in (503, 504)
    await wait_until(lambda: exchange.is_unready(name), f"{name} fails /readyz")
    limit_file_size(exchange, name, resource.RLIM_INFINITY)
    await exchange.verify_promises()


async def test_deleted_directory_does_not_count_as_a_copy(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    [key_range] = await exchange.wait_until_healthy()
    name = get_followers(key_range)[0]
    exchange.wipe_disks(name)
    write = await exchange.recorder.send_write([exchange.workload.create_row()], timeout_ms=2000)
    assert write.status in (503, 504)
    await wait_until(lambda: exchange.is_unready(name), f"{name} fails /readyz")
    assert "was deleted" in (await exchange.fetch_status(name))["unready_reason"]


async def test_second_process_exits_and_leave_removes_the_watermark(start_exchange, tmp_path):
    exchange = await start_exchange(4, has_load=False)
    peer = exchange.cluster.peers[3]
    options = "--data-dir", tmp_path / "clone", "--pid-file", tmp_path / "pid"
    with pytest.raises(RuntimeError, match="same credentials"):
        await run_command(*options, program=peer.command)
    assert peer.find_watermark_path().exists()
    await exchange.remove_peer(peer.name)
    assert not peer.find_watermark_path().exists()
