"""Moved, old, cloned and lost data directories, on real processes."""

import asyncio
import functools
import json
import shutil
import signal
import subprocess
import tempfile

import pytest

from tests.support.faults.disks import copy_disk, delete_watermark, limit_file_size
from tests.support.faults.exchange import (
    TOPICRING,
    get_followers,
    get_loopback_host,
    run_command,
    wait_until,
)
from topicring.raft.core.timing import Timing


@pytest.fixture
def other_host():
    """The option with which a process finds no watermark, as on another host."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield "--runtime-dir", directory


async def start_idle_exchange(start_exchange, peer_count):
    exchange = await start_exchange(peer_count, has_load=False)
    [key_range] = await exchange.wait_until_healthy()
    return exchange, key_range


async def write_rows(exchange, row_count=20):
    await exchange.load_vectors([exchange.workload.create_vector() for _ in range(row_count)])


async def reboot_peers(exchange, *names, lost_names=()):
    await exchange.kill_peers(*names)
    for name in names:
        delete_watermark(exchange, name)
    exchange.wipe_disks(*lost_names)
    await exchange.start_peers(*names)


async def wait_for_unready_reason(exchange, name, text):
    async def has_reason():
        status = await exchange.fetch_status(name)
        return status and text in (status["unready_reason"] or "")

    await wait_until(has_reason, f"{name} reports {text!r}")


@pytest.mark.parametrize("is_other_host", [False, True])
async def test_abandoned_directory_forms_no_quorum(
    start_exchange, tmp_path, other_host, is_other_host
):
    exchange, key_range = await start_idle_exchange(start_exchange, 5)
    moved_name, current_name, *lagging_names = get_followers(key_range)
    await exchange.kill_peers(moved_name)
    copy = shutil.copytree(exchange.get_data_directory(moved_name), tmp_path / "copy")
    exchange.spawn_peer(moved_name, "--data-dir", copy, *(other_host if is_other_host else ()))
    await exchange.wait_until_healthy()
    await exchange.kill_peers(*lagging_names)
    await write_rows(exchange)

    await exchange.kill_peers(moved_name, current_name, key_range["leader"])
    await exchange.start_peers(moved_name, *lagging_names)
    query = await exchange.recorder.send_query(exchange.loaded_rows[0].vector, timeout_ms=7000)
    assert not query.is_complete
    await exchange.start_peers(current_name, key_range["leader"])
    await exchange.verify_promises()


async def test_old_disks_of_the_founders_do_not_replace_the_group(start_exchange, tmp_path):
    exchange, _ = await start_idle_exchange(start_exchange, 3)
    *restored_names, stopped_name = exchange.running_names
    for name in restored_names:
        await copy_disk(exchange, name, tmp_path / name)
    await exchange.kill_peers(stopped_name)
    other_names = await exchange.add_peers(5)
    await exchange.wait_until_healthy()
    await write_rows(exchange, 500)

    exchange.send_signal(signal.SIGSTOP, *other_names)
    await exchange.kill_peers(*restored_names)
    exchange.wipe_disks(*restored_names)
    for name in restored_names:
        shutil.copytree(tmp_path / name, exchange.get_data_directory(name))
        delete_watermark(exchange, name)
    await exchange.start_peers(*restored_names, stopped_name)
    await asyncio.sleep(Timing().recovery_delay + 3)  # Release 0.5.0 then elected a leader.
    url, vector = exchange.get_url(stopped_name), exchange.loaded_rows[0].vector
    query = await exchange.recorder.send_query(vector, timeout_ms=5000, url=url)
    exchange.send_signal(signal.SIGCONT, *other_names)
    assert not query.is_complete
    await exchange.verify_promises()


async def test_clone_answers_no_stale_read(start_exchange, tmp_path, other_host):
    exchange = await start_exchange(4)
    [key_range] = await exchange.wait_until_healthy()
    peer = exchange.cluster.get_peer(get_followers(key_range)[0])
    await copy_disk(exchange, peer.name, tmp_path / "clone")
    # The same ports on another loopback address.
    peer_address, http_address = (
        f"{get_loopback_host(2)}:{address.rpartition(':')[2]}"
        for address in (peer.address, peer.url)
    )
    addresses = ["--peer-listen", peer_address, "--advertise", peer_address]
    addresses += ["--http-listen", http_address, "--pid-file", tmp_path / "clone.pid"]
    arguments = peer.command[peer.command.index("serve") :]
    command = [*TOPICRING, *arguments, "--data-dir", tmp_path / "clone", *addresses, *other_host]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as clone:
        try:
            await wait_until(lambda: clone.poll() is not None, "the clone exits")
        finally:
            clone.kill()
        assert f"another process runs as peer {peer.name}" in clone.stderr.read()
    await exchange.wait_for_progress()
    await exchange.verify_promises()


async def test_peer_reboots_just_after_replacing_its_lost_disk(start_exchange):
    exchange, key_range = await start_idle_exchange(start_exchange, 3)
    await write_rows(exchange)
    name = get_followers(key_range)[0]
    await reboot_peers(exchange, name, lost_names=[name])

    async def has_copy():
        status = await exchange.fetch_status(name)
        return status and status["descriptor_count"]

    await wait_until(has_copy, f"{name} has copied the range", interval=0.005)
    await reboot_peers(exchange, name)
    await exchange.verify_promises()


@pytest.mark.parametrize(("peer_count", "lost_count"), [(5, 1), (4, 2), (3, 2)])
async def test_power_cut_after_which_some_voters_return_empty(
    start_exchange, peer_count, lost_count
):
    exchange, key_range = await start_idle_exchange(start_exchange, peer_count)
    await write_rows(exchange)
    names = [key_range["leader"], *get_followers(key_range)]
    await reboot_peers(exchange, *names, lost_names=names[:lost_count])

    if 2 * lost_count > peer_count:  # The remaining copy could be that of a replaced voter.
        await wait_for_unready_reason(exchange, names[-1], "later member")
        await run_command("recover", "--data-dir", exchange.get_data_directory(names[-1]), "--yes")
    await exchange.verify_promises()


async def test_recover_elects_a_rebooted_majority_without_a_fence(start_exchange):
    exchange, key_range = await start_idle_exchange(start_exchange, 5)
    await write_rows(exchange)
    missing_name, names = key_range["leader"], get_followers(key_range)
    await exchange.kill_peers(missing_name)
    await reboot_peers(exchange, *names)
    await wait_for_unready_reason(exchange, names[0], f"waiting for {missing_name};")
    status = await run_command("status", "--url", exchange.get_url(names[0]))
    assert "this peer keeps its copy" in status and "(0 on this peer)" not in status
    assert f"unreachable: {missing_name}" in status and "5/5" not in status

    command = "recover", "--data-dir", exchange.get_data_directory(names[0])
    assert f"Missing voters: {missing_name}" in await run_command(*command, "--dry-run")
    assert not (await exchange.fetch_status(names[0]))["ready"]
    report = json.loads(await run_command(*command, "--yes", "--json"))
    assert report["is_executed"] and report["election"]["electors"] == sorted(names)
    await write_rows(exchange)
    await exchange.start_peers(missing_name)
    await exchange.verify_promises()
    assert not list(exchange.get_data_directory(missing_name).glob("quarantine*"))


async def test_trusted_majority_resumes_by_itself(start_exchange):
    exchange, key_range = await start_idle_exchange(start_exchange, 5)
    await write_rows(exchange)
    names = get_followers(key_range)
    await exchange.kill_peers(key_range["leader"], *names)
    for name in names:
        delete_watermark(exchange, name)
        exchange.spawn_peer(name, "--trust-disk")

    async def is_ready():
        status = await exchange.fetch_status(names[0])
        return status and status["ready"]

    await wait_until(is_ready, f"{names[0]} is ready")
    await write_rows(exchange)
    await exchange.start_peers(key_range["leader"])
    await exchange.verify_promises()


async def test_local_cluster_of_three_needs_no_operator_after_a_reboot(start_exchange):
    exchange, _ = await start_idle_exchange(start_exchange, 3)
    await write_rows(exchange)
    await reboot_peers(exchange, *exchange.running_names)
    await asyncio.to_thread(exchange.cluster.wait_until_ready)
    await exchange.verify_promises()


async def test_recover_forms_a_ring_of_which_two_founders_died_in_bootstrap(start_exchange):
    exchange, _ = await start_idle_exchange(start_exchange, 3)
    first_name, *killed_names = names = list(exchange.running_names)
    await reboot_peers(exchange, *names, lost_names=names)
    for name in names:
        await wait_until(functools.partial(exchange.fetch_status, name), f"{name} listens")
    for name in killed_names:
        limit_file_size(exchange, name, 0)  # They answer the offer, but cannot store the group.
    addresses = [peer.address for peer in exchange.cluster.peers]
    command = [*TOPICRING, "bootstrap", "--exchange-dir", exchange.cluster.exchange_dir, *addresses]

    async def is_founded():
        return (await exchange.fetch_status(first_name))["group_id"]

    with subprocess.Popen(command) as bootstrap:
        try:
            await wait_until(is_founded, f"{first_name} has stored the group")
            await exchange.kill_peers(*killed_names)
        finally:
            bootstrap.kill()
    await exchange.start_peers(*killed_names)
    await wait_for_unready_reason(exchange, first_name, "later member")
    await run_command("recover", "--data-dir", exchange.get_data_directory(first_name), "--yes")
    await exchange.verify_promises()
