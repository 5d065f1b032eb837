"""An overdue registration adds no descriptor to a source that a later request has deleted."""

import asyncio
from unittest import mock

import pytest

from tests.open_bugs import mark_open_bug
from tests.simulation.script import define_script_test, run_script
from tests.simulation.test_source_deletion import Portal
from topicring.balancing.balancer import build_split_cut
from topicring.balancing.cuts import find_edge
from topicring.coordinator.source_deletion import SourceSelector
from topicring.coordinator.writes import SupersededError
from topicring.model.errors import NotFoundError
from topicring.model.source_markers import compute_marker_key, compute_marker_prefix
from topicring.replica import history, service
from topicring.replica.messages import MarkerReply, RowOutcome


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


async def delete_absent_sources(portal, source_count):
    for index in range(source_count):
        selector, request_id = SourceSelector("lab", f"s{index}"), portal.generate_request_id()
        deletion = portal.node.peer.coordinator.delete_source(selector, request_id, 6.0)
        await portal.node.process.run(deletion)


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


@define_script_test(5, request_rate=0.001)
async def test_marker_from_corrected_clocks_supersedes_nothing(controller):
    portal, voters = Portal(controller), controller.get_voters(controller.get_group_ids()[0])
    for node in voters:
        node.host.wall_clock_error = 7200
    await asyncio.sleep(5.0)
    await portal.delete_source(portal.generate_request_id())
    for node in voters:
        node.host.synchronize_wall_clock()
    request = create_registration(portal)
    await asyncio.sleep(20.0)
    assert await send_registration(portal, request) == [RowOutcome]


@mock.patch.object(history, "SOFT_REQUEST_LIMIT", 1)
@define_script_test(5, request_rate=0.001)
async def test_marker_is_evicted_with_its_record(controller):
    portal = Portal(controller)
    await portal.delete_source(portal.generate_request_id())
    records, key = portal.node.replica.state.history, compute_marker_key("lab", "s")
    assert records.has_marker(key, 0, 2**48)
    await asyncio.sleep(130.0)
    await portal.register_source(0)
    assert not records.has_marker(key, 0, 2**48)


@pytest.mark.parametrize(
    "is_deleted",
    [False, pytest.param(True, marks=mark_open_bug("the marker cannot be read"))],
)
def test_overdue_registration_during_an_outage_of_the_markers_range(is_deleted):
    async def script(controller):
        portal = Portal(controller)
        index = int(compute_marker_key("lab", "s") in controller.get_interval(portal.group_ids[0]))
        portal.node = controller.get_voters(portal.group_ids[index])[0]
        request = create_registration(portal, index)
        await asyncio.sleep(20.0)
        if is_deleted:
            await portal.delete_source(portal.generate_request_id())
        for node in (lost_nodes := controller.get_voters(portal.group_ids[1 - index])[:3]):
            node.kill()
        expected = SupersededError if is_deleted else RowOutcome
        assert await send_registration(portal, request) == [expected], "open bug"
        for node in lost_nodes:
            node.start()

    run_script(script, (5, 5), request_rate=0.001)


@define_script_test(5, 5, request_rate=0.001)
async def test_split_by_writes_keeps_a_publishers_markers_together(controller):
    portal, prefix = Portal(controller), compute_marker_prefix("lab")
    await delete_absent_sources(portal, 60)
    for group_id in portal.group_ids:
        [replica] = [n.replica for n in controller.get_voters(group_id) if n.replica.log.is_leader]
        state, cut = replica.state, build_split_cut(2, "writes")
        edge = find_edge(cut, state.interval, state.table, replica.written_key_sample)
        assert not edge.start.startswith(prefix)


@define_script_test(5, request_rate=0.001)
async def test_overdue_registration_reads_only_the_markers_of_its_sources(controller):
    portal = Portal(controller)
    request = create_registration(portal, sources=["s3", "other"])
    await asyncio.sleep(20.0)
    await delete_absent_sources(portal, 10)
    with mock.patch.object(service, "MarkerReply", wraps=MarkerReply) as build_reply:
        assert await send_registration(portal, request) == [SupersededError, RowOutcome]
    assert build_reply.call_args.args == (compute_marker_key("lab", "s3"),)
