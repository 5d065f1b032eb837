"""SIGKILL of one peer, two replicas, a whole group and all peers."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from tests.support.faults.exchange import get_followers, get_members
from tests.support.faults.history import contains_id

DEFAULT_READ_TIMEOUT_MS = 2000


@pytest.mark.parametrize("includes_leader", [True, False])
async def test_two_replicas_are_killed_and_wiped(start_exchange, includes_leader):
    exchange = await start_exchange(5)
    [key_range] = await exchange.wait_until_healthy()
    followers = get_followers(key_range)
    names = [key_range["leader"] if includes_leader else followers[1], followers[0]]
    await exchange.kill_peers(*names)
    exchange.wipe_disks(*names)
    await exchange.wait_for_progress()
    await exchange.start_peers(*names)
    await exchange.verify_promises()


async def test_learners_replace_two_dead_voters(start_exchange):
    exchange = await start_exchange(7)
    [key_range] = await exchange.wait_until_healthy()
    followers = get_followers(key_range)
    await exchange.kill_peers(key_range["leader"], followers[0])
    await exchange.wait_until_healthy()
    # Only one of the original voters survives this second failure.
    await exchange.kill_peers(*followers[1:3])
    await exchange.wait_for_progress()
    await exchange.start_peers(key_range["leader"], *followers[:3])
    await exchange.verify_promises()


async def test_queries_are_complete_while_a_leader_is_dead(start_exchange):
    exchange = await start_exchange(10)
    key_range, _ = await exchange.wait_until_healthy()
    leader_url = exchange.get_url(key_range["leader"])
    start = time.monotonic()
    await exchange.kill_peers(key_range["leader"])
    await asyncio.gather(
        exchange.recorder.send_query(exchange.find_row(key_range).vector),
        exchange.write_to_range(key_range),
    )
    await exchange.start_peers(key_range["leader"])
    await exchange.verify_promises()
    queries = [query for query in exchange.find_queries(start) if query.url != leader_url]
    assert [query for query in queries if not query.is_complete] == []


async def test_reads_do_not_wait_for_a_write_that_a_dead_lease_holder_blocks(start_exchange):
    exchange = await start_exchange(5)
    [key_range] = await exchange.wait_until_healthy()
    name, row = get_followers(key_range)[0], exchange.find_row(key_range)
    await exchange.kill_peers(name)
    # The deletion is appended, but commits only after the lease of `name` has expired.
    await exchange.recorder.send_write([replace(row, version=None)], timeout_ms=100)
    reads = await asyncio.gather(
        exchange.recorder.send_query(row.vector, timeout_ms=DEFAULT_READ_TIMEOUT_MS),
        exchange.recorder.send_lookup(row, timeout_ms=DEFAULT_READ_TIMEOUT_MS),
        exchange.recorder.fetch_listing(timeout_ms=DEFAULT_READ_TIMEOUT_MS),
    )
    assert [read.status for read in reads] == [200] * 3
    await exchange.start_peers(name)
    await exchange.verify_promises()


async def test_all_peers_are_killed(start_exchange):
    exchange = await start_exchange(10)
    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    await exchange.start_peers(*names)
    await exchange.verify_promises()


async def test_whole_group_is_down(start_exchange):
    exchange = await start_exchange(10)
    recorder = exchange.recorder
    dead_range, live_range = await exchange.wait_until_healthy()
    row = exchange.find_row(dead_range)
    await exchange.kill_peers(*get_members(dead_range))

    other_queries = asyncio.gather(
        *(recorder.send_query(row.vector, timeout_ms=4000) for row in exchange.loaded_rows[:30])
    )
    query, *refused_calls = await asyncio.gather(
        recorder.send_query(row.vector, timeout_ms=4000),
        recorder.send_lookup(row, timeout_ms=4000),
        recorder.fetch_listing(timeout_ms=4000),
    )
    await other_queries
    assert query.partial
    assert query.missing_ranges == [{"start": dead_range["start"], "end": dead_range["end"]}]
    assert [contains_id(live_range, hit.id) for hit in query.rows] == [True] * query.k
    refused_calls += await asyncio.gather(
        recorder.send_write([exchange.workload.create_row(row.vector)]),
        recorder.send_write([replace(row, version=None)]),
    )
    for call in refused_calls:
        assert (call.error_code or call.rows[0].error_code) == "unavailable", call
    await exchange.write_to_range(live_range)
    assert (await recorder.send_query(exchange.find_row(live_range).vector, k=1)).is_complete

    await exchange.start_peers(*get_members(dead_range))
    await exchange.verify_promises()


async def test_two_disks_acknowledge_no_write(start_exchange):
    """Two of 3 voters are a Raft majority, but fewer than the 3 promised copies."""
    exchange = await start_exchange(3)
    [key_range] = await exchange.wait_until_healthy()
    name = get_followers(key_range)[0]
    await exchange.kill_peers(name)
    write = await exchange.recorder.send_write([exchange.workload.create_row()], timeout_ms=6000)
    assert write.status in (503, 504)
    await exchange.start_peers(name)
    await exchange.verify_promises()
