import asyncio

import pytest

from tests.support.simulation.disk_steps import commit_on_two_disks
from tests.support.simulation.recovery_operator import recover_blocked_groups
from tests.support.simulation.script import define_script_test
from tests.support.simulation.write_steps import Portal
from topicring.client.refusals import is_state_dependent
from topicring.coordinator import source_deletion
from topicring.model.errors import InvalidRequestError, NotFoundError, UnavailableError
from topicring.model.request_id import compute_guard_key
from topicring.protocol.replica_messages import RowOutcome


@define_script_test(5, 5)
async def test_delayed_repeat_deletes_nothing_newer(controller):
    portal = Portal(controller)
    empty_id, request_id = portal.generate_request_id(), portal.generate_request_id()
    assert await portal.delete_source(empty_id) == ({}, [])
    first = await portal.register_source(0)
    assert await portal.delete_source(portal.generate_request_id(), publisher="other") == ({}, [])
    assert await portal.delete_source(request_id) == ({first: RowOutcome.APPLIED}, [])
    assert await portal.delete_source(request_id) == ({}, [])

    assert await portal.register_source(0) == first
    await portal.delete_source(request_id)  # The same listing.
    second = await portal.register_source(1)
    for repeated_id in (empty_id, request_id):
        results, _ = await portal.delete_source(repeated_id)
        assert [type(result) for result in results.values()] == [InvalidRequestError] * 2
    assert await portal.has_key(first) and await portal.has_key(second)


@define_script_test(5, 5)
async def test_update_keeps_one_and_an_outdated_update_is_refused(controller):
    portal = Portal(controller)
    old, new = await portal.register_source(0), await portal.register_source(1)
    results, missing = await portal.delete_source(portal.generate_request_id(), new)
    assert (results, missing) == ({old: RowOutcome.APPLIED}, [])
    with pytest.raises(NotFoundError, match="nothing was deleted"):
        await portal.delete_source(portal.generate_request_id(), old)
    assert await portal.has_key(new) and not await portal.has_key(old)


@define_script_test(5, 5)
async def test_client_tells_the_refusal_of_a_repeated_update_from_the_first(controller):
    portal = Portal(controller)
    kept_key, repeated_id = await portal.register_source(0), portal.generate_request_id()
    await portal.delete_source(repeated_id, kept_key)
    await portal.delete_source(portal.generate_request_id())
    for request_id in (portal.generate_request_id(), repeated_id):
        with pytest.raises(NotFoundError, match=r"^nothing was deleted: ") as raised:
            await portal.delete_source(request_id, kept_key)
        assert is_state_dependent(raised.value) == (request_id == repeated_id)


@define_script_test(5, 5)
async def test_unreachable_range_is_reported(controller):
    portal = Portal(controller)
    reachable, unreachable = await portal.register_source(0), await portal.register_source(1)
    lost_interval = controller.get_interval(portal.group_ids[1])
    request_ids = {}
    while len(request_ids) < 2:
        request_id = portal.generate_request_id()
        request_ids[compute_guard_key(request_id, None) in lost_interval] = request_id
    for node in (lost_nodes := controller.get_voters(portal.group_ids[1])):
        node.kill()
    with pytest.raises(UnavailableError):
        await portal.delete_source(request_ids[True])
    assert await portal.has_key(reachable)
    expected = {reachable: RowOutcome.APPLIED}, [lost_interval]
    assert await portal.delete_source(request_ids[False]) == expected
    assert unreachable in lost_interval
    for node in lost_nodes:
        node.start()


@define_script_test(5, 5)
async def test_listing_past_the_limit_is_reported_as_missing(controller):
    portal = Portal(controller)
    keys = {await portal.register_source(0), await portal.register_source(1)}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(source_deletion, "MAX_BATCH_SIZE", 1)
        results, [interval] = await portal.delete_source(portal.generate_request_id())
    [remaining] = keys - results.keys()
    assert remaining in interval and await portal.has_key(remaining)


@commit_on_two_disks
@define_script_test(5, 3)
async def test_key_whose_deletion_is_on_only_two_disks_is_not_reported_as_deleted(controller):
    portal, client = Portal(controller), controller.client
    key = await portal.register_source(1)
    *wiped, survivor = controller.get_voters(portal.group_ids[1])
    interval = controller.get_interval(portal.group_ids[1])
    requests = (client.create_source_deletion("lab", "s") for _ in range(100))
    request = next(
        request for request in requests if compute_guard_key(request.id, None) not in interval
    )
    survivor.kill()
    assert not await client.send_source_deletion(request, 3.0, portal.node)
    assert not any(len(node.replica.state.table.select_keys(key)) for node in wiped)
    assert not await client.send_source_deletion(request, 3.0, portal.node)
    assert not await client.query(client.history.get_vector(key), 5, node=portal.node)

    for node in wiped:
        node.kill()
        node.drive.wipe()
    for node in (*wiped, survivor):
        node.start()
    exchange = controller.exchange
    operator = asyncio.ensure_future(recover_blocked_groups(exchange))
    await exchange.wait_until(lambda: exchange.counters["operator_recoveries"])
    operator.cancel()
    assert survivor.is_leader
    assert await portal.has_key(key)
