"""A write that its client no longer waits for must not start at any hop."""

import asyncio
import math
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.script import define_script_test, run_script
from topicring.coordinator.source_deletion import SourceSelector
from topicring.coordinator.write_clock import WriteClock
from topicring.coordinator.writes import SupersededError
from topicring.model.batch import build_batch
from topicring.model.errors import (
    ClockSkewError,
    InvalidRequestError,
    OutcomeUnknownError,
    RequestExpiredError,
    UnavailableError,
)
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    DeadlinePassed,
    Deletion,
    RowOutcome,
    WriteRequest,
)
from topicring.replica.service import ReplicaService
from topicring.replica.state import history, record_run


class Writer:
    """Deletes an absent key of the first group through a peer of the second."""

    def __init__(self, controller):
        own_id, other_id = controller.get_group_ids()
        self.leader, self.follower, *_ = controller.get_voters(own_id)
        self.node = controller.get_voters(other_id)[0]
        self.key = controller.get_interval(own_id).start
        self.renew_request_id()

    def renew_request_id(self, lead=0.0):
        runtime = self.leader.peer.runtime
        self.request_id = generate_request_id(runtime.get_wall_time() + lead, runtime.rng)

    async def delete_key(self, timeout=5.0, is_abandoned=None):
        coordinator = self.node.peer.coordinator
        deletion = coordinator.delete([self.key], None, self.request_id, timeout, is_abandoned)
        return (await self.node.process.run(deletion))[0]

    async def cancel_request(self, node):
        cancellation = node.peer.coordinator.cancel_request([self.key], self.request_id, 5.0)
        return await node.process.run(cancellation)

    def is_applied(self):
        return self.leader.replica.state.history.count_record_rows(self.request_id + b"d") > 0


@define_script_test(5, 5)
async def test_coordinator_sends_no_late_or_abandoned_write(controller):
    writer = Writer(controller)
    assert isinstance(await writer.delete_key(timeout=-1.0), UnavailableError)
    assert isinstance(await writer.delete_key(is_abandoned=lambda: True), UnavailableError)
    assert not writer.is_applied()
    assert await writer.delete_key() == RowOutcome.ABSENT
    assert writer.is_applied()


@define_script_test(5, 5)
async def test_leader_starts_no_write_that_the_network_delayed(controller):
    writer = Writer(controller)
    await writer.delete_key()  # Opens the link.
    writer.renew_request_id()
    with controller.degrade_interface(writer.node.host, extra_delay=2.0):
        assert isinstance(await writer.delete_key(timeout=0.5), OutcomeUnknownError)
    await asyncio.sleep(5.0)
    assert not writer.is_applied()


async def delay_deletion(controller, writer, clock_errors, *, has_replied=False):
    """Let a deletion time out in the network, while the nodes in `clock_errors` have those."""
    await writer.delete_key()  # Opens the link.
    for node, clock_error in clock_errors.items():
        node.host.wall_clock_error = clock_error
    await asyncio.sleep(5.0)
    if has_replied:
        await writer.delete_key()
    writer.renew_request_id()
    with controller.degrade_interface(writer.node.host, extra_delay=2.0):
        assert isinstance(await writer.delete_key(timeout=0.5), OutcomeUnknownError)


async def wait_for_delayed_deletion(nodes):
    await asyncio.sleep(5.0)
    for node in nodes:
        node.host.synchronize_wall_clock()


@pytest.mark.parametrize(
    "fault", ["fast entry peer", "slow leader", "slow voters that have replied", "slow voters"]
)
def test_wrong_clocks_do_not_extend_the_deadline(fault):
    async def script(controller):
        writer = Writer(controller)
        voters = controller.get_voters(controller.get_group_ids()[0])
        nodes = {"fast entry peer": [writer.node], "slow leader": voters[:1]}.get(fault, voters)
        clock_errors = {node: 20 if node is writer.node else -20 for node in nodes}
        await delay_deletion(controller, writer, clock_errors, has_replied="replied" in fault)
        await wait_for_delayed_deletion(nodes)
        assert not writer.is_applied()

    run_script(script, (5, 5))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_write_that_is_delayed_by_the_voters_clock_error_applies_unless_cancelled(is_cancelled):
    """To the leader, it equals a punctual write from an entry peer whose clock is as slow."""

    async def script(controller):
        writer = Writer(controller)
        voters = controller.get_voters(controller.get_group_ids()[0])
        await delay_deletion(controller, writer, dict.fromkeys(voters, -2))
        if is_cancelled:
            assert await writer.cancel_request(writer.leader) == [None]
        await wait_for_delayed_deletion(voters)
        expected_outcome = None if is_cancelled else RowOutcome.CONFLICT  # It has taken effect.
        assert await writer.cancel_request(writer.leader) == [expected_outcome]

    run_script(script, (5, 5))


@define_script_test(5, 5)
async def test_held_registration_does_not_undo_later_requests(controller):
    client, writer = controller.client, Writer(controller)
    vector = client.history.get_vector(client.history.keys[0])
    held = client.create_registration("lab", [vector] * 3, ["deleted", "replaced", "untouched"])
    deleted, replaced, _ = (write.key for write in held.writes)
    await asyncio.sleep(20.0)
    await controller.send_write(client.create_deletion([deleted], "lab"), writer.node)
    await controller.update_key(replaced, writer.node)
    assert not await client.send_write(held, node=writer.node)
    assert [bool(write.attempt_starts) for write in held.writes] == [False, False, True]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_briefly_held_deletion_undoes_a_later_registration_unless_cancelled(is_cancelled):
    """Within its timeout, it equals a new deletion from a client with a slow clock."""

    async def script(controller):
        client, node = controller.client, Writer(controller).node
        held = client.create_deletion([key := client.history.keys[0]], None)
        await asyncio.sleep(5.0)
        if is_cancelled:
            assert await client.cancel_write(held, None)
        await controller.update_key(key, node)
        assert await client.send_write(held, node=node) != is_cancelled
        assert await client.get_descriptor(key, node) is is_cancelled

    run_script(script, (5, 5))


@define_script_test(5, 5)
async def test_held_deletion_does_not_undo_a_later_registration(controller):
    client, writer = controller.client, Writer(controller)
    key = client.history.keys[0]
    held = client.create_deletion([key], None)
    await asyncio.sleep(20.0)
    await controller.update_key(key, writer.node)
    assert not await client.send_write(held, node=writer.node)
    await controller.send_write(client.create_deletion([key], None), writer.node)


@mock.patch.object(record_run, "MAX_PART_COUNT", 4)
@define_script_test(5)
async def test_held_write_undoes_nothing_in_a_sealed_run(controller):
    client, node = controller.client, controller.get_voters(controller.get_group_ids()[0])[0]
    vector = client.history.get_vector(key := client.history.keys[0])
    registration = client.create_registration("lab", [vector] * 2, ["deleted", "untouched"])
    deletion = client.create_deletion([key], None)
    await asyncio.sleep(20.0)
    await controller.send_write(client.create_deletion([registration.writes[0].key], "lab"), node)
    await controller.update_key(key, node)
    for index in range(20):
        await controller.send_write(client.create_registration("lab", [vector], [str(index)]), node)
    for held in (registration, deletion):
        assert not await client.send_write(held, node=node)
    assert [bool(write.attempt_starts) for write in registration.writes] == [False, True]


@mock.patch.object(record_run, "MAX_PART_COUNT", 4)
@define_script_test(5, request_rate=0.001)
async def test_retry_gets_the_outcome_of_a_row_in_a_sealed_run(controller):
    client, node = controller.client, controller.get_voters(controller.get_group_ids()[0])[0]
    vector = client.history.get_vector(client.history.keys[0])
    held = client.create_registration("lab", [vector] * 2, ["omitted", "written"])
    omitted_key, written_key = (write.key for write in held.writes)
    await asyncio.sleep(20.0)
    await controller.send_write(client.create_deletion([omitted_key], "lab"), node)
    assert not await client.send_write(held, node=node)
    await controller.send_write(client.create_deletion([written_key], "lab"), node)
    for index in range(20):
        await controller.send_write(client.create_registration("lab", [vector], [str(index)]), node)
    results = await node.process.run(held.send(node.peer.coordinator, 5.0))
    assert list(map(type, results)) == [SupersededError, RowOutcome]
    assert await client.get_descriptor(written_key, node) is False


@mock.patch.object(record_run, "MAX_PART_COUNT", 1)
@mock.patch.object(history, "SOFT_REQUEST_LIMIT", 1)
@define_script_test(5, request_rate=0.001)
async def test_held_write_undoes_nothing_whose_record_is_evicted(controller):
    client, node = controller.client, controller.get_voters(controller.get_group_ids()[0])[0]
    key, other_key = client.history.keys[:2]
    await asyncio.sleep(200.0)  # Separates the evicted spans.
    held = client.create_deletion([key], None)
    await asyncio.sleep(1.0)
    await controller.update_key(key, node)
    await asyncio.sleep(130.0)
    await controller.update_key(other_key, node)
    assert not await client.send_write(held, node=node)


@define_script_test(5, 5)
async def test_cancellation_reports_an_applied_write(controller):
    writer = Writer(controller)
    await writer.delete_key()
    assert await writer.cancel_request(writer.node) == [RowOutcome.CONFLICT]


@define_script_test(5, 5)
async def test_relay_keeps_the_deadline(controller):
    writer = Writer(controller)
    deadline = writer.leader.peer.runtime.get_wall_time()
    deletion = Deletion(writer.request_id, writer.key, None)

    async def call_follower():
        request = WriteRequest(deletion, 2.0, may_relay=True, start_deadline=deadline)
        return await writer.node.peer.endpoint.call(
            writer.follower.info, AUTHORIZED_WRITE, request, 3.0
        )

    assert isinstance(await writer.node.process.run(call_follower()), DeadlinePassed)


@define_script_test(5, 5)
async def test_coordinator_whose_clock_is_behind_still_writes(controller):
    writer = Writer(controller)
    get_wall_time = writer.node.peer.runtime.get_wall_time
    with mock.patch.object(writer.node.peer.runtime, "get_wall_time", lambda: get_wall_time() - 90):
        assert await writer.delete_key(timeout=2.0) == RowOutcome.ABSENT


@pytest.mark.parametrize("timeout", [15.0, 100.0])
@pytest.mark.parametrize("is_wall_clock_corrected", [False, True])
@pytest.mark.parametrize("is_by_source", [False, True])
def test_entry_peer_that_resumes_from_a_snapshot_starts_no_earlier_write(
    timeout, is_wall_clock_corrected, is_by_source
):
    resume_entry_peer(timeout, is_wall_clock_corrected, is_by_source)


@pytest.mark.parametrize("is_wall_clock_corrected", [False, True])
@pytest.mark.parametrize("is_by_source", [False, True])
def test_restored_entry_peer_starts_no_write_whose_key_is_ahead_by_the_snapshots_age(
    is_wall_clock_corrected, is_by_source
):
    resume_entry_peer(15.0, is_wall_clock_corrected, is_by_source, key_lead=15.0)


@pytest.mark.parametrize("is_by_source", [False, True])
def test_restored_entry_peer_starts_no_write_although_its_clock_is_as_fast_as_the_key(is_by_source):
    resume_entry_peer(15.0, False, is_by_source, key_lead=15.0, clock_lead=15.0)


@pytest.mark.parametrize("is_by_source", [False, True])
def test_restored_entry_peer_starts_no_write_although_it_has_reloaded_its_replica(is_by_source):
    resume_entry_peer(60.0, True, is_by_source, key_lead=15.0, outage_duration=4.0)


@pytest.mark.parametrize("clock_lead", [0.0, 15.0])
def test_restored_gateway_starts_no_write_whose_key_is_ahead_by_the_snapshots_age(clock_lead):
    with mock.patch.object(ReplicaService, "get_voter_offset", return_value=math.inf):
        resume_entry_peer(15.0, False, False, key_lead=15.0, clock_lead=clock_lead)


@mark_open_bug("10.81: it has only the key's time until a leader replies", match="the old deletion")
def test_restored_gateway_starts_no_such_write_although_it_is_its_first():
    with mock.patch.object(ReplicaService, "get_voter_offset", return_value=math.inf):
        resume_entry_peer(15.0, False, False, key_lead=15.0, is_first_write=True)


def resume_entry_peer(
    timeout,
    is_wall_clock_corrected,
    is_by_source,
    key_lead=0.0,
    clock_lead=0.0,
    outage_duration=0.0,
    is_first_write=False,
):
    """Stopped clocks leave its memory as a snapshot does, whose later answers are forgotten."""

    async def script(controller):
        writer = Writer(controller)
        node = writer.node
        others = [other for other in controller.exchange.nodes.values() if other is not node]
        coordinator = node.peer.coordinator
        if clock_lead:
            node.host.wall_clock_error = clock_lead
            await asyncio.sleep(5)
        await writer.delete_key()
        writer.key = controller.get_key(controller.get_interval(controller.get_group_ids()[0]))
        selector = SourceSelector(*controller.client.origins[writer.key])
        with controller.partition_nodes([node], others):
            await asyncio.sleep(0.5 if is_by_source else 10)
            if is_first_write:
                coordinator._context.write_clock = WriteClock(node.peer.runtime)
            writer.renew_request_id(key_lead)
            request_id = add_request_scope(writer.request_id, selector.publisher)
            deletion = asyncio.ensure_future(
                node.process.run(coordinator.delete_source(selector, request_id, timeout))
                if is_by_source
                else writer.delete_key(timeout)
            )
            await asyncio.sleep(0.01)
            node.host.pause(stop_clock=True, stop_wall_clock=not is_wall_clock_corrected)
            await asyncio.sleep(15.5)
            assert not deletion.done()
            if outage_duration:
                node.host.resume()
                await asyncio.sleep(outage_duration)
        if not outage_duration:
            node.host.resume()
        [result] = await asyncio.gather(deletion, return_exceptions=True)
        assert is_by_source or isinstance(result, OutcomeUnknownError), "the old deletion ran"
        await asyncio.sleep(5)
        assert await controller.client.get_descriptor(writer.key, writer.leader)
        await controller.update_key(writer.key, node)
        node.host.synchronize_wall_clock()

    run_script(script, (5, 5))


@pytest.mark.parametrize("entry_clock_error", [-86_400, 86_400])
@pytest.mark.parametrize("key_lead", [61, 86_400])
def test_key_beyond_the_clock_limit_is_refused_just_after_a_clock_correction(
    entry_clock_error, key_lead
):
    async def script(controller):
        writer = Writer(controller)
        node = writer.node
        node.host.wall_clock_error = entry_clock_error
        await asyncio.sleep(5.0)
        await writer.delete_key()
        node.host.synchronize_wall_clock()
        # A fast clock seems to jump forward too: when the peer stops subtracting its known error.
        while entry_clock_error > 0 and node.peer.get_status().clock_error is not None:
            node.peer.coordinator._context.write_clock.read_wall_time()
            await asyncio.sleep(0.01)
        writer.renew_request_id(key_lead)
        assert isinstance(await writer.delete_key(), ClockSkewError)
        assert not writer.is_applied()

    run_script(script, (5, 5))


@define_script_test(5, 5)
async def test_cancelled_request_is_refused(controller):
    writer = Writer(controller)
    for _ in range(2):
        assert await writer.cancel_request(writer.node) == [None]
    assert isinstance(await writer.delete_key(), InvalidRequestError)


@define_script_test(5, 5)
async def test_write_succeeds_between_two_fast_clocks(controller):
    writer = Writer(controller)
    writer.node.host.wall_clock_error, writer.leader.host.wall_clock_error = 1000, 30
    await asyncio.sleep(5.0)
    assert await writer.delete_key() == RowOutcome.ABSENT
    for node in (writer.node, writer.leader):
        node.host.synchronize_wall_clock()


@define_script_test(5, 5)
async def test_key_age_is_compared_with_the_full_timeout(controller):
    client, writer = controller.client, Writer(controller)
    key, coordinator = client.history.keys[0], writer.node.peer.coordinator
    await asyncio.sleep(9.0)
    await controller.update_key(key, writer.node)
    client.history.begin_attempt([client.history.add_write(key, None)])

    async def delete_key(full_timeout):
        deletion = coordinator.delete([key], None, writer.request_id, 6.0, None, full_timeout)
        return (await writer.node.process.run(deletion))[0]

    assert isinstance(await delete_key(full_timeout=8.0), RequestExpiredError)
    assert await delete_key(full_timeout=15.0) == RowOutcome.APPLIED


@define_script_test(5, 5)
async def test_leader_writes_after_its_clock_has_stepped_during_a_write(controller):
    writer = Writer(controller)
    writer.node = writer.leader
    for node in controller.exchange.nodes.values():
        node.host.wall_clock_error = 0.2 if node is writer.leader else 0.0
    await asyncio.sleep(5.0)
    log, host = writer.leader.replica.log, writer.leader.host
    last_index = log.last_index
    deletion = asyncio.ensure_future(writer.delete_key())
    await controller.exchange.wait_until(lambda: log.last_index > last_index, 0.00001)
    host.wall_clock_error = 90
    assert await deletion == RowOutcome.ABSENT
    host.wall_clock_error = 0.2
    await asyncio.sleep(5.0)
    writer.renew_request_id()
    assert await writer.delete_key() == RowOutcome.ABSENT


@define_script_test(5, request_rate=0.001)
async def test_held_registration_of_an_administrator_does_not_undo_a_deletion(controller):
    client, node = controller.client, controller.get_voters(controller.get_group_ids()[0])[0]
    vector = client.history.get_vector(client.history.keys[0])
    batch = build_batch(controller.exchange.manifest, "lab", [vector], ["held"])
    runtime, coordinator = node.peer.runtime, node.peer.coordinator
    request_id = add_request_scope(generate_request_id(runtime.get_wall_time(), runtime.rng), None)
    await asyncio.sleep(20.0)
    deletion_id = generate_request_id(runtime.get_wall_time(), runtime.rng)
    deletion = coordinator.delete([batch.key_data], "lab", add_request_scope(deletion_id, "lab"), 5)
    assert await node.process.run(deletion) == [RowOutcome.ABSENT]
    [result] = await node.process.run(coordinator.register(batch, request_id, 5.0))
    assert isinstance(result, SupersededError)


@pytest.mark.parametrize("max_part_count", [1, 100])
def test_record_from_the_future_neither_supersedes_nor_hides_a_write(max_part_count):
    async def script(controller):
        client, voters = controller.client, controller.get_voters(controller.get_group_ids()[0])
        node, keys = voters[0], client.history.keys[:2]
        for voter in voters:
            voter.host.wall_clock_error = 7200
        await asyncio.sleep(5.0)
        runtime = node.peer.runtime
        for key in keys:
            request_id = generate_request_id(runtime.get_wall_time(), runtime.rng)
            with mock.patch.object(client, "_generate_request_id", return_value=request_id):
                await controller.update_key(key, node)
        for voter in voters:
            voter.host.synchronize_wall_clock()
        await asyncio.sleep(10.0)
        deletions = [client.create_deletion([key], None) for key in keys]
        await asyncio.sleep(20.0)
        await controller.update_key(keys[1], node)
        assert [await client.send_write(deletion, node=node) for deletion in deletions] == [
            True,
            False,
        ]

    with mock.patch.object(record_run, "MAX_PART_COUNT", max_part_count):
        run_script(script, (5,), request_rate=0.001)
