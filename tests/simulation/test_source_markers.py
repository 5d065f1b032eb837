"""An overdue registration adds no descriptor to a source that a later request has deleted."""

import asyncio

import pytest

from tests.simulation.script import define_script_test, run_script
from tests.simulation.test_source_deletion import Portal
from topicring.coordinator.writes import SupersededError
from topicring.model.errors import NotFoundError
from topicring.replica.messages import RowOutcome


def create_registration(portal, group_index=0, sources=("s",), publisher="lab"):
    controller, client = portal.controller, portal.controller.client
    key = controller.get_key(controller.get_interval(portal.group_ids[group_index]))
    vectors = [client.history.get_vector(key)] * len(sources)
    return client.create_registration(publisher, vectors, list(sources))


async def send_registration(portal, request):
    """Return the type of each row's result."""
    portal.controller.client.history.begin_attempt(request.writes)
    results = await portal.node.process.run(request.send(portal.node.peer.coordinator, 5.0))
    return list(map(type, results))


@pytest.mark.xfail(strict=True, reason="8.157")
@pytest.mark.parametrize("event", ["withdrawal", "update", "restart", "merge", "reverse merge"])
def test_held_registration_does_not_undo_a_deletion_by_source(event):
    async def script(controller):
        portal = Portal(controller)
        held = [create_registration(portal, index, ["s", "other"]) for index in range(2)]
        other_publisher = create_registration(portal, publisher="other")
        await asyncio.sleep(20.0)
        kept_key = None
        if event == "update":
            del held[1]
            kept_key = await portal.register_source(1)
        assert await portal.delete_source(portal.generate_request_id(), kept_key) == ({}, [])
        if event == "restart":
            for node in controller.exchange.nodes.values():
                node.kill()
                node.start()
            await asyncio.sleep(20.0)
        elif event.endswith("merge"):
            group_ids = portal.group_ids if event == "merge" else portal.group_ids[::-1]
            await controller.complete_handoff("merge", *group_ids)
            await asyncio.sleep(5.0)
        for request in held:
            assert await send_registration(portal, request) == [SupersededError, RowOutcome]
            assert not await portal.has_key(request.writes[0].key)
        assert await send_registration(portal, other_publisher) == [RowOutcome]

    run_script(script, (5, 5), request_rate=0.001)


@define_script_test(5, 5, request_rate=0.001)
async def test_overdue_registration_that_follows_the_deletion_is_applied(controller):
    portal = Portal(controller)
    await portal.delete_source(portal.generate_request_id())
    await asyncio.sleep(2.5)  # The issue times of registrations have an error of up to 2 s.
    request = create_registration(portal)
    await asyncio.sleep(20.0)
    with pytest.raises(NotFoundError):
        await portal.delete_source(portal.generate_request_id(), bytes(48))
    assert await send_registration(portal, request) == [RowOutcome]
    assert await portal.has_key(request.writes[0].key)


@define_script_test(5, 5, request_rate=0.001)
async def test_retry_of_an_applied_registration_keeps_its_outcome(controller):
    portal = Portal(controller)
    request = create_registration(portal)
    assert await send_registration(portal, request) == [RowOutcome]
    portal.keys.append(key := request.writes[0].key)
    await asyncio.sleep(20.0)
    await portal.delete_source(portal.generate_request_id())
    assert await send_registration(portal, request) == [RowOutcome]
    assert not await portal.has_key(key)


@define_script_test(5, 5, request_rate=0.001)
async def test_overdue_registration_of_the_kept_descriptor_is_applied(controller):
    portal = Portal(controller)
    kept_key = await portal.register_source(0)
    await asyncio.sleep(5.0)
    request = controller.client.create_update(kept_key)
    await asyncio.sleep(20.0)
    await portal.delete_source(portal.generate_request_id(), kept_key)
    assert await send_registration(portal, request) == [RowOutcome]
