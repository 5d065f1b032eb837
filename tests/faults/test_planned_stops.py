"""Operators who stop their peers at the same time take turns, under recorded load."""

import asyncio

import pytest

from tests.support.faults.exchange import run_command, wait_until


async def test_simultaneous_stops_of_hosts_with_workers_keep_every_range_writable(start_exchange):
    exchange = await start_exchange(5)
    names = list(exchange.running_names)
    for batch in (names[:2], names[2:4], names[4:]):
        for name in batch:
            exchange.running_names.remove(name)
            await exchange.stop_peer(name)
            exchange.spawn_peer(name, "--workers", "2")
        for name in batch:
            await wait_until(lambda name=name: exchange.fetch_status(name), f"{name} serves")

    async def has_two_ranges():
        return len(await exchange.wait_until_healthy()) == 2

    await wait_until(has_two_ranges, "the workers form two groups")
    stopped_names = set()

    async def restart_host(name):
        await run_command("stop", "--data-dir", exchange.get_data_directory(name))
        assert await asyncio.to_thread(exchange.get_process(name).wait) == 0
        exchange.running_names.remove(name)
        stopped_names.add(name)
        assert len(stopped_names) <= 2
        await exchange.wait_for_progress(5)
        stopped_names.remove(name)
        exchange.spawn_peer(name, "--workers", "2")

    await asyncio.gather(*map(restart_host, names))
    await exchange.verify_promises()


async def test_safe_to_stop_passes_for_two_of_five_voters(start_exchange):
    exchange = await start_exchange(5)
    await exchange.wait_until_healthy()
    names = list(exchange.running_names)

    def check_stop(name, *options):
        return run_command("status", "--safe-to-stop", "--url", exchange.get_url(name), *options)

    # Neither a caller without the control socket nor a mismatch of peers takes a turn.
    for output in await asyncio.gather(*map(check_stop, names)):
        assert "unless others stop too" in output
    with pytest.raises(RuntimeError, match=f"--url is of {names[0]}"):
        await check_stop(names[0], "--data-dir", exchange.get_data_directory(names[1]))

    checks = (check_stop(name, "--data-dir", exchange.get_data_directory(name)) for name in names)
    results = await asyncio.gather(*checks, return_exceptions=True)
    safe_names = [
        name for name, result in zip(names, results, strict=True) if isinstance(result, str)
    ]
    assert len(safe_names) == 2
    await exchange.kill_peers(*safe_names)
    await exchange.wait_for_progress()
    await exchange.start_peers(*safe_names)
    await exchange.verify_promises()
