"""An overdue registration adds no descriptor to a source that a later request has deleted."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.limit_steps import fill_disks
from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys, sort_leader_last
from tests.support.simulation.script import define_script_test, run_script
from tests.support.simulation.write_steps import Portal
from topicring.balancing.cuts import find_edge
from topicring.balancing.proposals import build_split_cut
from topicring.coordinator.source_deletion import SourceSelector
from topicring.coordinator.writes import SupersededError
from topicring.model.errors import NotFoundError, UnavailableError
from topicring.model.source_markers import ALL_SOURCES, compute_marker_key, compute_marker_prefix
from topicring.protocol.replica_messages import MarkerReply, RowOutcome
from topicring.replica import service
from topicring.replica.state import history, record_run
from topicring.replica.writes import record_limits


def create_remote_portal(controller):
    """Return a portal outside the markers' range, its group's index, and that range's voters."""
    portal = Portal(controller)
    index = int(compute_marker_key("lab", "s") in controller.get_interval(portal.group_ids[0]))
    portal.node = controller.get_voters(portal.group_ids[index])[0]
    return portal, index, controller.get_voters(portal.group_ids[1 - index])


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
@mock.patch.object(record_run, "MAX_PART_COUNT", 1)
@define_script_test(5, request_rate=0.001)
async def test_marker_is_evicted_with_its_record(controller):
    portal = Portal(controller)
    await portal.delete_source(portal.generate_request_id())
    records, key = portal.node.replica.state.history, compute_marker_key("lab", "s")
    assert list(records.find_records(key, 0))
    await asyncio.sleep(130.0)
    await portal.register_source(0)
    assert not list(records.find_records(key, 0))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_overdue_registration_waits_for_the_end_of_an_outage_of_the_markers_range(is_deleted):
    async def script(controller):
        portal, row_index, marker_voters = create_remote_portal(controller)
        request = create_registration(portal, row_index)
        applied = create_registration(portal, row_index, ["applied"])
        assert await send_registration(portal, applied) == [RowOutcome]
        await asyncio.sleep(5.0)
        update = controller.client.create_update(applied.writes[0].key)
        await asyncio.sleep(20.0)
        if is_deleted:
            await portal.delete_source(portal.generate_request_id())
        for node in marker_voters[:3]:
            node.kill()
        assert await send_registration(portal, request) == [UnavailableError]
        punctual = create_registration(portal, row_index, ["punctual"])
        for independent in (punctual, applied, update):
            assert await send_registration(portal, independent) == [RowOutcome]
        for node in marker_voters[:3]:
            node.start()
        await asyncio.sleep(20.0)
        expected = SupersededError if is_deleted else RowOutcome
        assert await send_registration(portal, request) == [expected]

    run_script(script, (5, 5), request_rate=0.001)


@pytest.mark.parametrize("fault", ["kill", "partition"])
def test_overdue_registration_is_applied_after_the_markers_leader_fails(fault):
    async def script(controller):
        portal, row_index, [leader, *_] = create_remote_portal(controller)
        request = create_registration(portal, row_index)
        await asyncio.sleep(20.0)
        if fault == "kill":
            leader.kill()
        with controller.partition_nodes([leader], controller.exchange.nodes.values()):
            assert await send_registration(portal, request) == [RowOutcome]
        if fault == "kill":
            leader.start()

    run_script(script, (5, 5), request_rate=0.001)


@define_script_test(5, 5, request_rate=0.001)
async def test_leader_without_a_majority_does_not_report_markers(controller):
    portal, row_index, [leader, *followers] = create_remote_portal(controller)
    await controller.open_link(portal.node, leader)
    request = create_registration(portal, row_index)
    await asyncio.sleep(20.0)
    with controller.partition_nodes(followers[1:], controller.exchange.nodes.values()):
        assert await send_registration(portal, request) == [UnavailableError]


@define_script_test(5, 5, request_rate=0.001)
async def test_full_range_records_a_marker(controller):
    portal, row_index, marker_voters = create_remote_portal(controller)
    request = create_registration(portal, row_index)
    await fill_disks(marker_voters)
    assert await portal.delete_source(portal.generate_request_id()) == ({}, [])
    assert await send_registration(portal, request) == [SupersededError]
    for node in marker_voters:
        node.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)


@define_script_test(5, 5, request_rate=0.001)
async def test_deletion_without_its_marker_is_partial(controller):
    portal, row_index, marker_voters = create_remote_portal(controller)
    old_key = await portal.register_source(row_index)
    vector = controller.client.history.get_vector(old_key) + 1e-6
    update = controller.client.create_registration("lab", [vector], ["s"])
    kept_key = (await controller.send_write(update, portal.node)).writes[0].key
    await fill_disks(marker_voters)
    with mock.patch.object(record_limits, "_MARGIN_BYTES_PER_ID", 1 << 30):  # No allowance.
        results, missing = await portal.delete_source(portal.generate_request_id(), kept_key)
    assert results == {old_key: RowOutcome.APPLIED}
    assert missing == [marker_voters[0].replica.state.interval]
    for node in marker_voters:
        node.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)


@define_script_test(5, 5, request_rate=0.001)
async def test_overdue_registration_that_precedes_evicted_markers_is_refused(controller):
    portal, row_index, marker_voters = create_remote_portal(controller)
    request = create_registration(portal, row_index)
    await asyncio.sleep(20.0)
    await portal.delete_source(portal.generate_request_id())
    await asyncio.sleep(130.0)
    with mock.patch.object(history, "SOFT_REQUEST_LIMIT", 1):
        key = controller.get_key(marker_voters[0].replica.state.interval)
        await controller.update_key(key, portal.node)
        await asyncio.sleep(5.0)
    later = create_registration(portal, row_index)
    await asyncio.sleep(20.0)
    assert await send_registration(portal, request) == [SupersededError]
    assert await send_registration(portal, later) == [RowOutcome]


def test_overdue_registration_that_precedes_a_recovery_of_the_markers_range_is_refused(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        groups, marker_key = await harness.start_groups(2), compute_marker_key("alpha", "source")
        groups.sort(key=lambda nodes: marker_key in nodes[0].replica.state.interval)
        [node, *_], (stale, *lost) = groups[0], sort_leader_last(groups[1])
        vector = harness.client.history.get_vector(get_keys(node)[10])
        request = harness.client.create_registration("alpha", [vector + 1e-6], ["source"])
        assert request.writes[0].key in node.replica.state.interval
        await asyncio.sleep(5.0)
        stale.kill()
        assert await harness.client.send_source_deletion(
            harness.client.create_source_deletion("alpha", "source"), node=node
        )
        harness.destroy_nodes(lost)
        stale.start()
        await harness.recover_ranges(node)
        await asyncio.sleep(10.0)
        [result] = await node.process.run(request.send(node.peer.coordinator, 5.0))
        assert isinstance(result, SupersededError)


@define_script_test(5, 5, request_rate=0.001)
async def test_marker_of_all_sources_supersedes_only_its_publishers_earlier_rows(controller):
    portal = Portal(controller)
    request = create_registration(portal, sources=["s", "other"])
    other_publisher = create_registration(portal, publisher="other")
    await asyncio.sleep(20.0)
    selector = SourceSelector("lab", ALL_SOURCES)
    deletion = portal.node.peer.coordinator.delete_source(selector, portal.generate_request_id(), 6)
    await portal.node.process.run(deletion)
    await asyncio.sleep(2.5)
    later = create_registration(portal)
    await asyncio.sleep(20.0)
    assert await send_registration(portal, request) == [SupersededError] * 2
    for unaffected in (other_publisher, later):
        assert await send_registration(portal, unaffected) == [RowOutcome]


@define_script_test(5, 5, request_rate=0.001)
async def test_split_by_writes_keeps_a_publishers_markers_together(controller):
    portal, prefix = Portal(controller), compute_marker_prefix("lab")
    await delete_absent_sources(portal, 60)
    for group_id in portal.group_ids:
        [replica] = [n.replica for n in controller.get_voters(group_id) if n.replica.log.is_leader]
        state, cut = replica.state, build_split_cut(2, "writes")
        edge = find_edge(cut, state.interval, state.table, replica.write_meter.key_sample)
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
