"""Hosts that a hypervisor pauses together, with their clocks."""

import asyncio
import collections
import signal
import time

from tests.support.faults.exchange import get_followers, run_command, wait_until
from tests.support.faults.skewed_clock import build_program, set_clock_offset

INSTITUTIONS = ("a", "b", "c", "d", "shared", "shared", "shared")
# Longer than the silence after which a leader sends a member no more entries.
MIN_PAUSE = 5.0


async def restart_on_separate_hosts(exchange, institutions, directory):
    """Return the institution of each peer."""
    names = dict(zip(list(exchange.running_names), institutions, strict=True))
    await exchange.kill_peers(*names)

    async def start_peer(name, institution):
        credentials_path = directory / f"{name}.json"
        await run_command(
            *("issue-peer", "--exchange-dir", exchange.cluster.exchange_dir, "--name", name),
            *("--institution", institution, "--output", credentials_path),
        )
        set_clock_offset(directory / name, 0)
        options = "--host", f"host-{name}", "--credentials", str(credentials_path)
        exchange.spawn_peer(name, *options, program=build_program(directory / name))

    await asyncio.gather(*(start_peer(*item) for item in names.items()))
    return names


async def wait_for_leases(exchange, institutions):
    """Return the range once its voters span 5 institutions, and all members have leases."""

    async def fetch_leased_range():
        [key_range] = await exchange.wait_until_healthy()
        modes = {status["read_mode"] for status in await exchange.fetch_statuses()}
        is_spread = len({institutions[name] for name in key_range["voters"]}) == 5
        return modes == {"lease"} and is_spread and key_range

    await wait_until(fetch_leased_range, "the group has leases")
    await asyncio.sleep(2)  # Grants arrive, and a stale record of the old mode is replaced.
    return await wait_until(fetch_leased_range, "the group keeps its leases")


class Hypervisor:
    def __init__(self, exchange, directory):
        self._exchange = exchange
        self._directory = directory
        self._lost_times = collections.Counter()

    async def read_after_stop(self, key_range, names, *, stops_wall_clocks, has_clock_sources):
        """Stop `names` during a write, and query them before any leader can tell them of it."""
        exchange = self._exchange
        others = [name for name in exchange.running_names if name not in names]
        exchange.send_signal(signal.SIGSTOP, *names)
        stop_time = time.monotonic()
        await asyncio.sleep(MIN_PAUSE)
        row = await exchange.write_to_range(key_range, url=exchange.get_url(others[0]))
        leader = (await exchange.fetch_status(others[0]))["leader_name"]
        paused = [leader] if has_clock_sources else others
        exchange.send_signal(signal.SIGSTOP, *paused)
        duration = time.monotonic() - stop_time
        for name in names:
            self._lost_times[name] += duration
            self._set_offsets(name, -duration if stops_wall_clocks else 0)
        exchange.send_signal(signal.SIGCONT, *names)
        reads = []
        for url in map(exchange.get_url, names):
            reads.append(exchange.recorder.send_query(row.vector, k=1, url=url, timeout_ms=700))
            reads.append(exchange.recorder.send_lookup(row, url=url, timeout_ms=700))
        results = await asyncio.gather(*reads)
        exchange.send_signal(signal.SIGCONT, *paused)
        for name in names:
            self._set_offsets(name, 0)
        return [result.status for result in results]

    def _set_offsets(self, name, wall_offset):
        set_clock_offset(self._directory / name, wall_offset, -self._lost_times[name])


async def test_hosts_whose_clocks_stop_together_give_no_stale_answer(start_exchange, tmp_path):
    exchange = await start_exchange(len(INSTITUTIONS), has_load=False)
    await exchange.load_vectors([exchange.workload.create_vector() for _ in range(100)])
    institutions = await restart_on_separate_hosts(exchange, INSTITUTIONS, tmp_path)
    hypervisor = Hypervisor(exchange, tmp_path)

    for stops_wall_clocks, has_clock_sources in ((False, False), (True, True)):
        key_range = await wait_for_leases(exchange, institutions)
        names = [key_range["leader"], get_followers(key_range)[0]]
        statuses = await hypervisor.read_after_stop(
            key_range,
            names,
            stops_wall_clocks=stops_wall_clocks,
            has_clock_sources=has_clock_sources,
        )
        assert has_clock_sources or set(statuses) <= {429, 503}

    key_range = await wait_for_leases(exchange, institutions)
    names = [name for name, institution in institutions.items() if institution == "shared"]
    statuses = await hypervisor.read_after_stop(
        key_range, names, stops_wall_clocks=True, has_clock_sources=False
    )
    assert set(statuses) <= {429, 503}
    await exchange.verify_promises()
