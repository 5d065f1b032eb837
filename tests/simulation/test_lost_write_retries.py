"""A retry of a write that a recovery lost undoes no later write, whatever the wall clocks say."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import get_keys, sort_leader_last
from topicring.model.errors import ClockSkewError, RequestExpiredError
from topicring.model.request_id import generate_request_id, get_issue_time
from topicring.protocol.replica_messages import RowOutcome


def create_request_id(node, lead=0.0):
    return generate_request_id(node.host.get_wall_time() + lead, node.peer.runtime.rng)


async def delete_key(node, key, request_id):
    [result] = await node.process.run(node.peer.coordinator.delete([key], None, request_id, 10.0))
    return result


async def register_rows(node, rows):
    registration = node.peer.coordinator.register(rows, create_request_id(node), 10.0)
    assert await node.process.run(registration) == [RowOutcome.APPLIED]


async def lose_deletion(harness, lead=0.0, outage_duration=0.0):
    """Return the recovered nodes, a row, and the id of its deletion, which the recovery lost."""
    [nodes] = await harness.start_groups(1)
    stale, *lost = sort_leader_last(nodes)
    rows = stale.replica.state.table.select_keys(get_keys(stale)[0]).read_batch()
    request_id = create_request_id(stale, lead)
    stale.kill()
    assert not isinstance(await delete_key(lost[0], rows.get_key(0), request_id), Exception)
    harness.destroy_nodes(lost)
    await asyncio.sleep(outage_duration)
    stale.start()
    await harness.recover_ranges(stale)
    nodes = [stale, *harness.add_nodes(2)]
    await harness.exchange.wait_until_converged()
    return nodes, rows, request_id


async def set_clock_errors(nodes, error):
    for node in nodes:
        node.host.wall_clock_error = error
    await asyncio.sleep(2)


def test_a_lost_write_from_a_fast_clock_cannot_undo_a_later_one(harness):
    @harness.run_test
    async def run_steps():
        (node, *_), rows, lost_id = await lose_deletion(harness, lead=55.0)
        await register_rows(node, rows)
        await register_rows(node, rows)  # An equal write undoes nothing.
        update = harness.client.create_source_deletion("alpha", "source", rows.get_key(0))
        assert await harness.client.send_source_deletion(update)
        for _ in range(3):
            assert isinstance(await delete_key(node, rows.get_key(0), lost_id), RequestExpiredError)
            await asyncio.sleep(25)
        assert rows.get_key(0) in get_keys(node)
        result = await delete_key(node, rows.get_key(0), create_request_id(node))
        assert not isinstance(result, Exception)


@pytest.mark.parametrize("step", [-40.0, -86_400.0])
def test_a_step_back_of_the_voters_clocks_admits_no_lost_write(harness, step):
    @harness.run_test
    async def run_steps():
        nodes, rows, lost_id = await lose_deletion(harness)
        await register_rows(nodes[0], rows)
        await set_clock_errors(nodes, step)
        result = await delete_key(nodes[0], rows.get_key(0), lost_id)
        assert isinstance(result, (RequestExpiredError, ClockSkewError))
        await set_clock_errors(nodes, 0.0)
        result = await delete_key(nodes[0], rows.get_key(0), lost_id)
        assert isinstance(result, RequestExpiredError)
        assert rows.get_key(0) in get_keys(nodes[0])


def test_a_step_back_to_the_time_of_a_lost_write_does_not_admit_it(harness):
    @harness.run_test
    async def run_steps():
        nodes, rows, lost_id = await lose_deletion(harness, outage_duration=300.0)
        await register_rows(nodes[0], rows)
        step = get_issue_time(lost_id) - 40.0 - nodes[0].host.get_wall_time()
        await set_clock_errors(nodes, step)
        result = await delete_key(nodes[0], rows.get_key(0), lost_id)
        assert isinstance(result, RequestExpiredError)
        assert "ahead of the voters' clocks" in str(result)
        await set_clock_errors(nodes, 0.0)
        await asyncio.sleep(60)
        assert rows.get_key(0) in get_keys(nodes[0])
        result = await delete_key(nodes[0], rows.get_key(0), create_request_id(nodes[0]))
        assert result == RowOutcome.APPLIED
