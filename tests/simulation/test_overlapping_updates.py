"""A deletion by source spares what is newer than its listing, or than its first attempt."""

import asyncio
import contextlib
import itertools
from unittest import mock

import pytest

from tests.support.simulation.script import define_script_test, run_script
from tests.support.simulation.write_steps import Portal
from topicring.client.refusals import is_state_dependent
from topicring.coordinator import source_deletion
from topicring.model.errors import InvalidRequestError, NotFoundError, UnavailableError
from topicring.model.request_id import compute_guard_key
from topicring.protocol.replica_messages import RowOutcome


async def list_and_defer(portal, request_id, kept_key=None):
    """Run an attempt up to its deletion. Return a coroutine function that sends that deletion."""
    delete_keys, deferred = source_deletion.delete_keys, []

    async def defer_deletion(context, keys, publisher, *arguments, **options):
        if publisher != "lab":
            return await delete_keys(context, keys, publisher, *arguments, **options)
        # With this timeout the request id is never overdue, so issue times protect nothing.
        deferred.append(lambda: delete_keys(context, keys, publisher, request_id, 300.0, **options))
        return [UnavailableError("deferred")] * len(keys)

    with mock.patch.object(source_deletion, "delete_keys", defer_deletion):
        await portal.delete_source(request_id, kept_key)
    return lambda: portal.node.process.run(deferred[0]())


@define_script_test(5, 5)
async def test_overlapping_updates_leave_a_descriptor(controller):
    portal = Portal(controller)

    async def delete_others(key, delay):
        await asyncio.sleep(delay)
        with contextlib.suppress(NotFoundError):
            results, _ = await portal.delete_source(portal.generate_request_id(), key)
            return all(isinstance(result, RowOutcome) for result in results.values())

    for delay in [0.0, *(0.0005 * 1.5**power for power in range(16))]:
        keys = [await portal.register_source(index) for index in range(2)]
        completions = await asyncio.gather(*map(delete_others, keys, (0.0, delay)))
        count = sum([await portal.has_key(key) for key in keys])
        assert count == 1 or (count == 2 and not any(completions))
        portal.keys.clear()


@define_script_test(5, 5)
async def test_deletion_spares_the_key_that_a_later_update_keeps(controller):
    portal = Portal(controller)
    for order in itertools.permutations(range(2)):
        keys = [await portal.register_source(index) for index in range(2)]
        deletions = [
            await list_and_defer(portal, portal.generate_request_id(), key) for key in keys
        ]
        for index in order:
            await deletions[index]()
        assert [await portal.has_key(key) for key in keys] == [False, True]


@define_script_test(5, 5)
async def test_repeat_of_a_failed_deletion_spares_a_later_registration(controller):
    portal = Portal(controller)
    key, request_id = await portal.register_source(1), portal.generate_request_id()
    await list_and_defer(portal, request_id)
    await portal.register_source(1)
    results, _ = await portal.delete_source(request_id)
    assert isinstance(results[key], InvalidRequestError) and await portal.has_key(key)


@define_script_test(5, 5)
async def test_repeat_after_not_found_deletes_nothing(controller):
    portal = Portal(controller)
    kept, other = await portal.register_source(0), await portal.register_source(1)
    await portal.delete_source(portal.generate_request_id(), other)
    request_id = portal.generate_request_id()
    with pytest.raises(NotFoundError):
        await portal.delete_source(request_id, kept)
    await portal.register_source(0)
    await portal.delete_source(request_id, kept)
    assert await portal.has_key(other)


@define_script_test(5, 5)
async def test_not_found_tells_a_repeat_from_a_first_attempt(controller):
    portal = Portal(controller)
    _, kept = await portal.register_source(0), await portal.register_source(1)
    request_id = portal.generate_request_id()
    await portal.delete_source(request_id, kept)
    await portal.delete_source(portal.generate_request_id())
    for attempt_id in (request_id, portal.generate_request_id()):
        with pytest.raises(NotFoundError) as raised:
            await portal.delete_source(attempt_id, kept)
        assert is_state_dependent(raised.value) == (attempt_id == request_id)


@define_script_test(5, 5)
async def test_late_first_copy_spares_a_registration_with_a_later_id(controller):
    portal = Portal(controller)
    old = await portal.register_source(0)
    await asyncio.sleep(2.5)  # The issue times of registrations have an error of up to 2 s.
    request_id = portal.generate_request_id()
    await asyncio.sleep(2.5)
    new = await portal.register_source(1)
    await portal.delete_source(request_id, is_ordered_by_issue_time=True)
    assert await portal.has_key(new) and not await portal.has_key(old)


@pytest.mark.parametrize("event", ["none", "election", "restart", "merge"])
def test_registration_after_the_listing_is_spared(event):
    async def script(controller):
        portal = Portal(controller)
        own_id, other_id = portal.group_ids
        key = await portal.register_source(1)
        send_deletion = await list_and_defer(portal, portal.generate_request_id())
        await portal.register_source(1)
        if event == "merge":
            await controller.complete_handoff("merge", other_id, own_id)
        elif event != "none":
            for node in controller.get_voters(other_id)[: 1 if event == "election" else None]:
                node.kill()
                node.start()
        [result] = await send_deletion()
        assert isinstance(result, Exception) and await portal.has_key(key)

    run_script(script, (5, 5))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_late_first_copy_deletes_a_registration_from_a_slow_clock_unless_cancelled(is_cancelled):
    """It equals a deletion that was issued after the registration."""

    async def script(controller):
        portal = Portal(controller)
        slow_id = portal.generate_request_id()
        await asyncio.sleep(2.5)
        deletion_id = portal.generate_request_id()
        await asyncio.sleep(2.5)
        if is_cancelled:
            guard_key, node = compute_guard_key(deletion_id, None), portal.node
            cancellation = node.peer.coordinator.cancel_request([guard_key], deletion_id, 5.0)
            assert await node.process.run(cancellation) == [None]
        with mock.patch(
            "tests.support.simulation.client.generate_request_id", return_value=slow_id
        ):
            key = await portal.register_source(1)
        await portal.delete_source(deletion_id, is_ordered_by_issue_time=True)
        assert await portal.has_key(key) == is_cancelled

    run_script(script, (5, 5), request_rate=0.001)
