"""Faults during handoffs, and an exchange that shrinks and grows."""

import asyncio
import signal
import time

import pytest

from tests.support.faults.exchange import get_followers, get_members, wait_until


async def suspend_split(exchange, key_range, blocking_name):
    """Return the statuses of a split's source and target, with `blocking_name` paused.

    The source commits nothing while that lease holder is paused, so resuming it for only a moment
    between polls keeps the handoff from finishing unobserved.
    """

    async def fetch_groups():
        exchange.send_signal(signal.SIGCONT, blocking_name)
        time.sleep(0.02)  # Does not yield, so that no other task prolongs it.
        exchange.send_signal(signal.SIGSTOP, blocking_name)
        names = [name for name in get_members(key_range) if name != blocking_name]
        groups = {"source": [], "target": []}
        for status in await asyncio.gather(*map(exchange.fetch_status, names)):
            if status["role"] in ("leader", "voter"):
                is_source = status["group_id"] == key_range["group"]
                groups["source" if is_source else "target"].append(status)
        return len(groups["target"]) >= 4 and groups

    return await wait_until(fetch_groups, "the target group exists", interval=0.01)


@pytest.mark.parametrize("side", ["source", "target"])
async def test_two_replicas_are_killed_and_wiped_during_a_handoff(start_exchange, side):
    exchange = await start_exchange(9, has_load=False)
    exchange.workload.has_newer_filters = True
    await exchange.start_load(row_count=10_000)
    [key_range] = await exchange.wait_until_healthy()
    blocking_name = get_followers(key_range)[0]
    join_task = asyncio.create_task(exchange.add_peers(1))  # A group of 10 splits.
    groups = await suspend_split(exchange, key_range, blocking_name)
    for statuses in groups.values():
        statuses.sort(key=lambda status: status["role"] != "leader")
    names = [status["name"] for status in groups[side][:2]]
    exchange.send_signal(signal.SIGSTOP, *names)
    target_status = await exchange.fetch_status(groups["target"][-1]["name"])
    assert target_status["range"] is None, "the handoff finished before the fault"
    await exchange.kill_peers(*names)
    exchange.wipe_disks(*names)
    exchange.send_signal(signal.SIGCONT, blocking_name)
    await exchange.wait_for_progress()
    await join_task
    await exchange.start_peers(*names)
    await exchange.verify_promises()


async def test_exchange_shrinks_to_three_peers_and_grows_again(start_exchange):
    exchange = await start_exchange(10)
    while len(exchange.running_names) > 3:
        # Leaders are the hardest to remove.
        statuses = await exchange.fetch_statuses()
        leaving = max(statuses, key=lambda status: status["role"] == "leader")
        await exchange.remove_peer(leaving["name"])
    [key_range] = await exchange.wait_until_healthy()
    assert sorted(key_range["voters"]) == sorted(exchange.running_names)
    await exchange.wait_for_progress()
    remaining_urls = list(map(exchange.get_url, exchange.running_names))

    await exchange.add_peers(7)
    assert len(await exchange.wait_until_healthy()) == 2
    await exchange.verify_promises()
    queries = [query for query in exchange.find_queries(0) if query.url in remaining_urls]
    assert [query for query in queries if not query.is_complete] == []
