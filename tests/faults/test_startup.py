"""A peer that has not finished its start is not lost."""

import sys
from pathlib import Path

import pytest

from tests.faults.exchange import run_command, wait_until

# As at the first start of a release, which compiles the kernels.
SLOW_START_SCRIPT = """
import logging, time
from topicring.cli.main import main
from topicring.server import process
process.prepare_process = lambda _: (logging.warning("compiling"), time.sleep(3600))
main()
"""


async def test_recovery_is_refused_while_a_peer_loads_its_kernels(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    survivor, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    exchange.spawn_peer(starting.name, program=(sys.executable, "-c", SLOW_START_SCRIPT))
    log_path = Path(starting.log_file)
    await wait_until(lambda: '"compiling"' in log_path.read_text(), "the peer loads its kernels")
    with pytest.raises(RuntimeError, match=f"still starting: {starting.name}"):
        await run_command("recover", "--data-dir", survivor.data_dir, "--dry-run")


@pytest.mark.parametrize("pattern", ["format.value", "owner-v1.value", "replica-*/snapshot-*"])
async def test_recovery_is_refused_while_a_peer_cannot_read_its_disk(start_exchange, pattern):
    exchange = await start_exchange(3, has_load=False)
    survivor, starting, lost = exchange.cluster.peers
    await exchange.kill_peers(starting.name, lost.name)
    path = max(Path(starting.data_dir).glob(pattern))
    saved_path = path.rename(Path(starting.data_dir).parent / "saved")
    path.symlink_to(path)  # Opening it fails with ELOOP, also for root.
    process = exchange.spawn_peer(starting.name)
    log_path = Path(starting.log_file)
    await wait_until(lambda: "symbolic links" in log_path.read_text(), "the start fails")
    with pytest.raises(RuntimeError, match=f"still starting: {starting.name}"):
        await run_command("recover", "--data-dir", survivor.data_dir, "--dry-run")
    saved_path.replace(path)
    await wait_until(lambda: log_path.read_text().count('"listening"') == 2, "the retry succeeds")
    assert process.poll() is None


async def test_peer_without_a_copy_exits_on_a_disk_error(start_exchange):
    exchange = await start_exchange(3, has_load=False)
    peer = exchange.cluster.peers[0]
    await exchange.kill_peers(peer.name)
    process = exchange.spawn_peer(peer.name, "--data-dir", f"{peer.log_file}/data")
    await wait_until(lambda: process.poll() == 1, "the peer exits")
    exchange.running_names.remove(peer.name)
