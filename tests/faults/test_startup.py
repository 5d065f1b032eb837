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
