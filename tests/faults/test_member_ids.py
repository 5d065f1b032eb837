"""When a running peer keeps its member id: stalls, clock steps and a deleted watermark."""

import asyncio
import signal
from pathlib import Path

from tests.support.faults.exchange import wait_until
from tests.support.faults.skewed_clock import build_program, set_clock_offset

STALL_DURATION = 19.0


def count_log_lines(exchange, text):
    """Return the count for each running peer."""
    paths = (Path(exchange.cluster.get_peer(name).log_file) for name in exchange.running_names)
    return [path.read_text().count(text) for path in paths]


async def stall_peers(exchange, names):
    exchange.send_signal(signal.SIGSTOP, *names)
    await asyncio.sleep(STALL_DURATION)
    exchange.send_signal(signal.SIGCONT, *names)


async def test_only_a_stall_of_some_voters_changes_their_ids(start_exchange, tmp_path):
    exchange = await start_exchange(5, has_load=False)
    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    for name in names:
        set_clock_offset(tmp_path / name, 0)
        exchange.spawn_peer(name, "--host", name, program=build_program(tmp_path / name))
    await exchange.wait_until_healthy()
    await exchange.load_vectors([exchange.workload.create_vector() for _ in range(100)])
    await exchange.wait_until_healthy()

    await stall_peers(exchange, names)
    await exchange.start_load()
    for offset in (3600, 0):
        for name in names[:3]:
            set_clock_offset(tmp_path / name, offset)
        await asyncio.sleep(2)
    await exchange.wait_for_progress()
    assert count_log_lines(exchange, "under a new member id") == [0] * 5

    await stall_peers(exchange, names[:3])
    await exchange.wait_for_progress()
    await exchange.verify_promises()
    assert count_log_lines(exchange, "under a new member id") == [1, 1, 1, 0, 0]


async def test_peers_keep_their_ids_after_their_watermarks_were_deleted(start_exchange):
    exchange = await start_exchange(3)
    names = list(exchange.running_names)
    paths = [exchange.cluster.get_peer(name).find_watermark_path() for name in names]
    for path in paths:
        path.unlink()
    await wait_until(lambda: all(map(Path.exists, paths)), "the watermarks are created again")
    await exchange.kill_peers(*names)
    for name in names:
        exchange.spawn_peer(name)
    await exchange.verify_promises()
    assert count_log_lines(exchange, "under the new member id") == [0] * 3
