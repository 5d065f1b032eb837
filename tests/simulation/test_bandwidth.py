"""`--max-bandwidth` slows copies in both directions, and nothing else."""

import asyncio
import collections

import pytest

from tests.support.simulation.health_steps import get_voters, register_batch
from tests.support.simulation.script import define_script_test, run_script
from topicring.model.errors import TopicringError
from topicring.model.query import ClientQuery

ROWS = {"initial_row_count": 4000, "metadata_bytes": 900, "uniform_fraction": 1.0}
COPY_BYTES = 2.3e6  # Those rows, compressed.
LIMIT = 50_000


def add_node(exchange, max_bandwidth):
    node = exchange.create_node()
    node.max_bandwidth = max_bandwidth
    node.start()
    return node


async def write_until(controller, is_finished, row_count, period):
    """Return the seconds that this took, and those of the slowest write."""
    scheduler, slowest = controller.exchange.scheduler, 0.0
    started_at = scheduler.now
    while not is_finished():
        assert scheduler.now < started_at + 600
        sent_at = scheduler.now
        assert await register_batch(controller, get_voters(controller)[0], row_count=row_count)
        slowest = max(slowest, scheduler.now - sent_at)
        await asyncio.sleep(period)
    return scheduler.now - started_at, slowest


@pytest.mark.parametrize(("source_limit", "joiner_limit"), [(0, LIMIT), (LIMIT, 0), (0, 16_000)])
def test_slow_copy_keeps_to_the_limit_and_is_made_once(source_limit, joiner_limit):
    async def run_steps(controller):
        joiner = add_node(controller.exchange, joiner_limit)
        duration, slowest = await write_until(controller, lambda: joiner.is_ready, 1, 2.0)
        assert slowest < 0.1
        assert 0.9 < duration * (source_limit or joiner_limit) / COPY_BYTES < 1.2
        assert not joiner.peer.get_status().warnings

    run_script(run_steps, (5,), max_bandwidths=(source_limit,), **ROWS)


@define_script_test(5, **ROWS)
async def test_copy_ends_although_the_writes_exceed_the_limit(controller):
    joiner = add_node(controller.exchange, 16_000)
    _, slowest = await write_until(controller, lambda: joiner.is_ready, 50, 0.5)
    assert slowest < 0.2


@pytest.mark.parametrize("limited_index", [0, 1])
def test_handoff_keeps_to_the_limit_of_either_group_and_delays_no_write(limited_index):
    async def run_steps(controller):
        source_id, target_id = controller.get_group_ids()
        await controller.begin_handoff("shift", source_id, target_id)
        source = get_voters(controller)[0].replica
        await controller.exchange.wait_until(lambda: source.state.outgoing, 0.001)
        duration, slowest = await write_until(controller, lambda: not source.state.outgoing, 5, 0.2)
        assert duration > 0.2 * COPY_BYTES / LIMIT  # At least 40% of half of the rows.
        assert slowest < 0.5
        assert get_voters(controller)[0].peer.get_status().handoff_count == 1

    limits = [(LIMIT,) * 5 + (0,) * 5, (0,) * 9 + (LIMIT,)][limited_index]
    run_script(run_steps, (5, 5), max_bandwidths=limits, **ROWS)


@define_script_test(5, 5, link_bytes_per_second=1.25e6, **ROWS)
async def test_large_answer_crosses_a_slow_network_at_most_twice(controller):
    exchange, client, node = controller.exchange, controller.client, get_voters(controller)[1]
    key = controller.get_key(controller.get_interval(controller.get_group_ids()[1]))
    await asyncio.sleep(30)
    for _ in range(20):
        assert await client.query(client.history.get_vector(key), 20, node=node)
    byte_count = exchange.fabric.byte_count
    assert await client.query(client.history.get_vector(key), 1000, 15, node=node)
    await asyncio.sleep(20)
    assert exchange.fabric.byte_count - byte_count < 2 * 1.3e6


@define_script_test(5, 5, link_bytes_per_second=1.25e6, **ROWS)
async def test_members_refuse_the_reads_that_their_links_cannot_carry(controller):
    node = get_voters(controller)[1]
    key = controller.get_key(controller.get_interval(controller.get_group_ids()[1]))
    query = ClientQuery(bytes(controller.client.history.get_vector(key)), 20)
    await asyncio.sleep(30)

    async def send_query(index):
        await asyncio.sleep(index / 200)
        try:
            return "partial" if (await node.peer.coordinator.query(query, 2.0)).missing else "ok"
        except TopicringError as error:
            return error.code

    async def send_queries():
        return collections.Counter(await asyncio.gather(*map(send_query, range(1000))))

    counts = await node.process.run(send_queries())
    assert set(counts) == {"ok", "overloaded"}
    assert counts["ok"] > 200
