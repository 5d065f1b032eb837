"""A reply that takes long only because of its size is not requested again."""

import asyncio

from tests.support.simulation.script import run_script

OPTIONS = {
    "initial_row_count": 2400,
    "metadata_bytes": 900,
    "uniform_fraction": 1.0,
    "link_bytes_per_second": 1.25e6,
}


def test_large_reply_on_a_slow_link_is_not_hedged():
    async def send_query(script):
        exchange, client = script.exchange, script.client
        await asyncio.sleep(30)
        node = script.get_voters(script.get_group_ids()[0])[2]
        key = script.get_key(script.get_interval(script.get_group_ids()[1]))
        vector = client.history.get_vector(key)
        for _ in range(20):
            assert await client.query(vector, 20, 15, node=node)
        byte_count = exchange.fabric.byte_count
        assert await client.query(vector, 1000, 15, node=node)
        await asyncio.sleep(10)
        # Two replies of 1 MB, each with at most one hedge from before its first byte.
        assert exchange.fabric.byte_count - byte_count < 4_500_000

    run_script(send_query, (5, 5), **OPTIONS)


def test_large_reply_through_a_relay_is_hedged_at_most_once():
    async def send_query(script):
        exchange, client, group_ids = script.exchange, script.client, script.get_group_ids()
        await asyncio.sleep(30)
        node = script.get_voters(group_ids[0])[2]
        vector = client.history.get_vector(script.get_key(script.get_interval(group_ids[1])))
        with script.partition_nodes([node], script.get_voters(group_ids[1])):
            await asyncio.sleep(60)
            for _ in range(20):
                await client.query(vector, 20, 15, node=node)
            byte_count = exchange.fabric.byte_count
            assert await client.query(vector, 1000, 15, node=node)
            await asyncio.sleep(10)
            # Two replies of 1 MB. One crosses two links, and may be hedged once.
            assert exchange.fabric.byte_count - byte_count < 5_800_000

    run_script(send_query, (5, 5), request_rate=0.0, **OPTIONS)
