"""A peer that has not finished its start is not lost."""

import contextlib
import os
import socket
import sys
from pathlib import Path

import pytest

from tests.support.faults.exchange import run_command, wait_until

# As at the first start of a release, which compiles the kernels.
SLOW_START_SCRIPT = """
import logging, time
from topicring.cli.main import main
from topicring.server import process
process.prepare_process = lambda _: (logging.warning("compiling"), time.sleep(3600))
main()
"""
# Each load of the replica finds no space while `fault_path` exists.
FAILED_LOAD_SCRIPT = """
import errno, os
from topicring.cli.main import main
from topicring.storage.replica_store import ReplicaStore
load = ReplicaStore.load
def load_or_fail(store):
    if os.path.exists("{fault_path}"):
        raise OSError(errno.ENOSPC, "disk is full")
    return load(store)
ReplicaStore.load = load_or_fail
main()
"""


def is_listening(address):
    host, port = address.rsplit(":", 1)
    with socket.socket() as client:
        return client.connect_ex((host, int(port))) == 0


async def check_start_is_retried(exchange, error_text, repair_disk, **options):
    """Start the second of 3 peers with a faulty disk, while the third is down."""
    survivor, starting, _ = exchange.cluster.peers
    process = exchange.spawn_peer(starting.name, **options)
    log_path = Path(starting.log_file)
    await wait_until(lambda: error_text in log_path.read_text(), "the start fails")
    await wait_until(lambda: is_listening(starting.address), "the peer listens")
    with pytest.raises(RuntimeError, match=f"still starting: {starting.name}"):
        await run_command("recover", "--data-dir", survivor.data_dir, "--dry-run")
    repair_disk()
    await wait_until(lambda: log_path.read_text().count('"listening"') == 2, "the retry succeeds")
    assert process.poll() is None

    async def has_leader():
        status = await exchange.fetch_status(starting.name)
        return status and status["leader_name"]

    await wait_until(has_leader, "the peer's copy completes a majority")


async def test_recovery_is_refused_while_a_peer_loads_its_kernels(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    survivor, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    exchange.spawn_peer(starting.name, program=(sys.executable, "-c", SLOW_START_SCRIPT))
    log_path = Path(starting.log_file)
    await wait_until(lambda: '"compiling"' in log_path.read_text(), "the peer loads its kernels")
    with pytest.raises(RuntimeError, match=f"still starting: {starting.name}"):
        await run_command("recover", "--data-dir", survivor.data_dir, "--dry-run")


@pytest.mark.parametrize("pattern", ["format.value", "owner-v1.value", "replica-*/log"])
async def test_recovery_is_refused_while_a_peer_cannot_read_its_disk(start_exchange, pattern):
    exchange = await start_exchange(3, has_load=False)
    _, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    path = max(Path(starting.data_dir).glob(pattern))
    saved_path = path.rename(Path(starting.data_dir).parent / "saved")
    path.symlink_to(path)  # Opening it fails with ELOOP, also for root.
    await check_start_is_retried(exchange, "symbolic links", lambda: saved_path.replace(path))


async def test_recovery_is_refused_while_a_peer_waits_for_space(start_exchange, tmp_path):
    exchange = await start_exchange(3, has_load=False)
    await exchange.kill_peers(*exchange.running_names[1:])
    fault_path = tmp_path / "fault"
    fault_path.touch()
    program = sys.executable, "-c", FAILED_LOAD_SCRIPT.format(fault_path=fault_path)
    await check_start_is_retried(exchange, "disk is full", fault_path.unlink, program=program)


async def test_recovery_is_refused_while_a_peer_cannot_store_its_socket_name(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    _, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    path = Path(starting.data_dir) / "control-socket"
    path.unlink()
    path.mkdir()  # Replacing it fails with EISDIR, also for root.
    await check_start_is_retried(exchange, "Is a directory", path.rmdir)


async def test_recovery_is_refused_while_a_peer_cannot_read_its_renewal(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    _, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    path = Path(starting.data_dir) / "renewal.json"
    path.symlink_to(path)
    await check_start_is_retried(exchange, "symbolic links", path.unlink)


@pytest.mark.parametrize("name", ["renewal.json", "format.value", "owner-v1.value"])
async def test_recovery_is_refused_while_a_read_of_the_directory_hangs(start_exchange, name):
    exchange = await start_exchange(3, has_load=False)
    survivor, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    path = Path(starting.data_dir) / name
    path.unlink(missing_ok=True)
    os.mkfifo(path)
    exchange.spawn_peer(starting.name)

    def open_pipe():
        with contextlib.suppress(OSError):  # It has no reader yet.
            return os.fdopen(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb")

    with await wait_until(open_pipe, "the peer reads the pipe"):
        await wait_until(lambda: is_listening(starting.address), "the peer listens")
        with pytest.raises(RuntimeError, match=f"still starting: {starting.name}"):
            await run_command("recover", "--data-dir", survivor.data_dir, "--dry-run")
        await exchange.kill_peers(starting.name)


async def test_peer_without_a_copy_exits_on_a_disk_error(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    peer = exchange.cluster.peers[0]
    await exchange.kill_peers(peer.name)
    process = exchange.spawn_peer(peer.name, "--data-dir", f"{peer.log_file}/data")
    await wait_until(lambda: process.poll() == 1, "the peer exits")
    exchange.running_names.remove(peer.name)
