"""Symmetric, one-way and partial partitions. Clients still reach every peer."""

import asyncio

import pytest

from tests.support.faults.exchange import fetch_json, get_followers, wait_until
from tests.support.faults.network import ProxyNetwork


@pytest.fixture
async def exchange(start_exchange):
    return await start_exchange(5, has_load=False)


@pytest.fixture
async def network(exchange):
    network = ProxyNetwork(exchange)
    try:
        await network.start_proxies()
        await exchange.start_load()
        yield network
    finally:
        await network.close()


async def assert_no_service(exchange, name, row):
    """`name` cannot know about `row`, so any answer from it would be stale."""
    options = {"url": exchange.get_url(name), "timeout_ms": 1000}
    count_url = f"{options['url']}/v1/publishers?publisher=local&timeout_ms=1000"
    counts, query, write = await asyncio.gather(
        fetch_json(exchange.session, count_url),
        exchange.recorder.send_query(row.vector, **options),
        exchange.recorder.send_write([exchange.workload.create_row()], **options),
    )
    assert counts is None
    assert query.status == 503
    assert write.status in (503, 504)
    await wait_until(lambda: exchange.is_unready(name), f"{name} fails /readyz")


async def partition_leader_and_follower(exchange, network, direction):
    [key_range] = await exchange.wait_until_healthy()
    follower, *majority = get_followers(key_range)
    minority = [key_range["leader"], follower]
    if direction != "inbound":
        network.block_traffic(minority, majority)
    if direction != "outbound":
        network.block_traffic(majority, minority)
    row = await exchange.write_to_range(key_range, url=exchange.get_url(majority[0]))
    await asyncio.gather(*(assert_no_service(exchange, name, row) for name in minority))
    network.heal_partitions()


async def partition_follower(exchange, network):
    """Without an election, the write is acknowledged before the follower misses its leader."""
    [key_range] = await exchange.wait_until_healthy()
    follower, *others = get_followers(key_range)
    network.block_traffic([key_range["leader"], *others], [follower])
    row = await exchange.write_to_range(key_range, url=exchange.get_url(key_range["leader"]))
    await assert_no_service(exchange, follower, row)
    network.heal_partitions()


async def partition_lease_holder_from_leader(exchange, network):
    """The other peers still reach the lease holder, and send it their searches."""
    [key_range] = await exchange.wait_until_healthy()
    statuses = await asyncio.gather(*map(exchange.fetch_status, get_followers(key_range)))
    follower = max(statuses, key=lambda status: status["search_count"])["name"]
    leader = key_range["leader"]
    network.block_traffic([leader], [follower])
    row = await exchange.write_to_range(key_range, url=exchange.get_url(leader))
    await asyncio.gather(
        *(exchange.recorder.send_query(row.vector, url=url) for url in exchange.cluster.urls)
    )
    await wait_until(lambda: exchange.is_unready(follower), f"{follower} fails /readyz")
    await exchange.wait_for_progress()
    network.heal_partitions()


async def test_partial_symmetric_and_one_way_partitions(exchange, network):
    """The cases share one exchange, because restarting its peers takes longer than any of them."""
    await partition_lease_holder_from_leader(exchange, network)
    for direction in ("both", "outbound", "inbound"):
        await partition_leader_and_follower(exchange, network, direction)
    await partition_follower(exchange, network)
    await exchange.verify_promises()
