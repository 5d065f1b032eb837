"""One publisher's deduplication records must not affect another's writes."""

import asyncio
import contextlib
import random
from unittest import mock

import pytest

from tests.support.simulation.health_steps import register_batch
from tests.support.simulation.limit_steps import fill_disks, set_available_memory
from tests.support.simulation.script import define_script_test, run_script
from topicring.curve.interval import KEY_BYTES
from topicring.model.errors import (
    InsufficientStorageError,
    InvalidRequestError,
    OverloadedError,
    TooLargeError,
)
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.replica_messages import RowOutcome
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.replica.space import IDLE_CHECK_PERIOD, SpaceMonitor
from topicring.replica.state import history
from topicring.replica.state.record_run import PART_MEMORY_BYTES, ROW_MEMORY_BYTES
from topicring.replica.writes import record_limits

REQUEST_BYTES = PART_MEMORY_BYTES + ROW_MEMORY_BYTES


class Publisher:
    def __init__(self, controller, name):
        [group_id] = controller.get_group_ids()
        self.leader, self.node, *_ = controller.get_voters(group_id)
        self.name = name
        self.rng = random.Random(name or "")

    def generate_id(self, clock_offset=0.0):
        wall_time = self.leader.peer.runtime.get_wall_time() + clock_offset
        return generate_request_id(wall_time, self.rng)

    def generate_keys(self, count):
        return [self.rng.randbytes(KEY_BYTES) for _ in range(count)]

    async def delete_keys(self, keys, request_id=None, timeout=2.0):
        """Return the distinct outcomes and error types."""
        scoped_id = add_request_scope(request_id or self.generate_id(), self.name)
        deletion = self.node.peer.coordinator.delete(keys, self.name, scoped_id, timeout)
        results = await self.node.process.run(deletion)
        return {result if isinstance(result, RowOutcome) else type(result) for result in results}

    async def cancel_request(self, keys, request_id):
        scoped_id = add_request_scope(request_id, self.name)
        cancellation = self.node.peer.coordinator.cancel_request(keys, scoped_id, 2.0)
        assert await self.node.process.run(cancellation) == [None] * len(keys)


@define_script_test(3)
async def test_reused_key_is_refused_once_its_record_is_full(controller):
    publisher = Publisher(controller, "lab")
    request_id = publisher.generate_id()
    batches = [publisher.generate_keys(40) for _ in range(4)]
    with mock.patch("topicring.replica.state.range_state.MAX_RECORD_ROWS", 100):
        # Concurrently, so that all pass the leader's check before the first is applied.
        results = await asyncio.gather(*(publisher.delete_keys(b, request_id) for b in batches))
        assert results.count({RowOutcome.ABSENT}) == results.count({TooLargeError}) == 2
        assert [await publisher.delete_keys(keys, request_id) for keys in batches] == results


async def check_share(controller, row_count):
    fast, other = Publisher(controller, "fast"), Publisher(controller, "other")
    await other.delete_keys(other.generate_keys(1))
    requests = [(fast.generate_keys(row_count), fast.generate_id(58.0)) for _ in range(14)]
    results = [await fast.delete_keys(*request) for request in requests]
    assert await other.delete_keys(other.generate_keys(1)) == {RowOutcome.ABSENT}
    assert (results[0], results[-1]) == ({RowOutcome.ABSENT}, {OverloadedError})
    assert await fast.delete_keys(*requests[0]) == {RowOutcome.ABSENT}
    await asyncio.sleep(58.0 + history.RETENTION_MS / 1000)
    assert await fast.delete_keys(fast.generate_keys(row_count)) == {RowOutcome.ABSENT}


@contextlib.contextmanager
def limit_records(request_count, row_count):
    """Leave room for that many records in the voters' memory."""

    def find_free_bytes(space):
        free_count = row_count - space._machine.state.history.row_count
        request_bytes = (request_count - space._machine.state.history.request_count) * REQUEST_BYTES
        return max(0, min(free_count * ROW_MEMORY_BYTES, request_bytes))

    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(record_limits, "GUARANTEED_BYTES", 0))
        stack.enter_context(mock.patch.multiple(history, SOFT_REQUEST_LIMIT=1, SOFT_ROW_LIMIT=10))
        patch = mock.patch.object(SpaceMonitor, "find_free_record_bytes", find_free_bytes)
        stack.enter_context(patch)
        yield


@pytest.mark.parametrize(("request_count", "row_count"), [(10**6, 500), (10, 1)])
def test_limit_refuses_only_the_publisher_that_reached_it(request_count, row_count):
    async def script(controller):
        used_count = Publisher(controller, "lab").leader.replica.state.history.request_count
        with limit_records(used_count + request_count, 5000):
            await check_share(controller, row_count)

    run_script(script, (3,))


def test_load_beyond_the_limit_is_slowed_and_never_refused():
    async def script(controller):
        publisher = Publisher(controller, "lab")
        with limit_records(10**6, history.HARD_ROW_LIMIT // 1000):
            await asyncio.sleep(history.RETENTION_MS / 1000)  # For the records of the initial load.
            for _ in range(300):
                keys = publisher.generate_keys(10)
                assert await publisher.delete_keys(keys, timeout=15.0) == {RowOutcome.ABSENT}

    run_script(script, (3,))


@define_script_test(3)
async def test_upgraded_group_with_free_memory_ignores_the_limits_of_release_0_5_0(controller):
    publisher = Publisher(controller, "lab")
    with (
        mock.patch.object(record_limits, "GUARANTEED_BYTES", 0),
        mock.patch.multiple(history, HARD_REQUEST_LIMIT=5, HARD_ROW_LIMIT=100),
    ):
        for _ in range(20):
            assert await publisher.delete_keys(publisher.generate_keys(100)) == {RowOutcome.ABSENT}


async def repeat_beside_fast_clock(controller):
    lab, fast = Publisher(controller, "lab"), Publisher(controller, "fast")
    request = lab.generate_keys(5), lab.generate_id()
    with mock.patch.object(history, "SOFT_ROW_LIMIT", 1):
        await lab.delete_keys(*request)
        await asyncio.sleep(110.0)
        await fast.delete_keys(fast.generate_keys(1), fast.generate_id(58.0))
        return await lab.delete_keys(*request)


@define_script_test(3)
async def test_key_from_a_fast_clock_does_not_shorten_the_retention(controller):
    assert await repeat_beside_fast_clock(controller) == {RowOutcome.ABSENT}


@define_script_test(3)
async def test_full_range_limits_only_deletions_that_free_no_space(controller):
    [group_id] = controller.get_group_ids()
    key = controller.get_key(controller.get_interval(group_id))
    owner = Publisher(controller, controller.client.origins[key][0])
    other = Publisher(controller, "other")
    await fill_disks(controller.get_voters(group_id))
    for key_count in (100, 10, 1):
        results = [await owner.delete_keys(owner.generate_keys(key_count)) for _ in range(20)]
        assert {InsufficientStorageError} in results
    assert await other.delete_keys([key]) == {RowOutcome.FORBIDDEN}
    await other.cancel_request([key], other.generate_id())
    await controller.send_write(controller.client.create_deletion([key], owner.name), owner.node)
    for node in controller.get_voters(group_id):
        node.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)


@define_script_test(3)
async def test_only_its_publisher_or_an_administrator_cancels_a_write(controller):
    lab, other, administrator = (Publisher(controller, name) for name in ("lab", "other", None))
    for writer, canceller, expected in (
        (lab, other, RowOutcome.ABSENT),
        (administrator, other, RowOutcome.ABSENT),
        (lab, lab, InvalidRequestError),
        (lab, administrator, InvalidRequestError),
        (administrator, administrator, InvalidRequestError),
    ):
        request = writer.generate_keys(2), writer.generate_id()
        await canceller.cancel_request(*request)
        assert await writer.delete_keys(*request) == {expected}


@define_script_test(5, 5)
async def test_full_range_only_slows_deletions_by_source_in_another_range(controller):
    """Their guard keys are spread over all ranges, and only the other one gets the refunds."""
    full_id, other_id = controller.get_group_ids()
    client, node = controller.client, controller.get_voters(other_id)[0]
    vector = client.history.get_vector(controller.get_key(controller.get_interval(other_id)))
    sources = list(map(str, range(100)))
    await controller.send_write(client.create_registration("lab", [vector] * 100, sources), node)
    await fill_disks(controller.get_voters(full_id))
    delete_source, error_types = node.peer.coordinator.delete_source, set()

    async def record_errors(*arguments, **options):
        try:
            return await delete_source(*arguments, **options)
        except Exception as error:
            error_types.add(type(error))
            raise

    with (
        mock.patch.object(record_limits, "_MARGIN_BYTES_PER_ID", 32 << 10),  # 26 ids.
        mock.patch.object(node.peer.coordinator, "delete_source", record_errors),
    ):
        for source in sources:
            request = client.create_source_deletion("lab", source)
            while not await client.send_source_deletion(request, node=node):
                await asyncio.sleep(1.0)
    assert error_types <= {OverloadedError}
    assert not await node.peer.coordinator.count_descriptors("lab", 5)
    for voter in controller.get_voters(full_id):
        voter.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)


@define_script_test(3)
async def test_full_range_takes_repeats_and_deletions_by_source(controller):
    [group_id] = controller.get_group_ids()
    client, publisher = controller.client, Publisher(controller, "lab")
    vector = client.history.get_vector(controller.get_key(controller.get_interval(group_id)))
    sources = list(map(str, range(60)))
    await controller.send_write(
        client.create_registration("lab", [vector] * len(sources), sources), publisher.node
    )
    await fill_disks(controller.get_voters(group_id))
    with mock.patch.object(record_limits, "_MARGIN_BYTES_PER_ID", 32 << 10):  # 26 ids.
        request = publisher.generate_keys(20), publisher.generate_id()
        for _ in range(3):
            assert await publisher.delete_keys(*request) == {RowOutcome.ABSENT}
        for source in sources:
            await client.send_source_deletion(client.create_source_deletion("lab", source))
    assert not await publisher.node.peer.coordinator.count_descriptors("lab", 5)
    for node in controller.get_voters(group_id):
        node.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)


@define_script_test(3)
async def test_absent_ids_do_not_take_the_last_room_of_a_range(controller):
    [group_id] = controller.get_group_ids()
    publisher = Publisher(controller, "other")
    for node in controller.get_voters(group_id):
        node.drive.capacity_bytes = 4 << 20
    await asyncio.sleep(IDLE_CHECK_PERIOD + 1)
    results = [await publisher.delete_keys(publisher.generate_keys(1000)) for _ in range(50)]
    assert (results[0], results[-1]) == ({RowOutcome.ABSENT}, {InsufficientStorageError})
    publisher.leader.replica.space.check_capacity()


async def check_last_memory(controller, voters):
    publisher, spare_bytes = Publisher(controller, "other"), 2 << 20
    estimate_size = publisher.leader.replica.machine.estimate_size
    max_memory_bytes = 2 * estimate_size().memory_bytes + MEMORY_MARGIN_BYTES + spare_bytes
    for index in range(30):
        await publisher.delete_keys(publisher.generate_keys(1000))
        for node in voters:
            set_available_memory(node, max_memory_bytes - estimate_size().memory_bytes)
        await asyncio.sleep(0.1)
        if index == 0:
            assert await register_batch(controller, publisher.node, row_count=1)
    assert not publisher.leader.replica.space.warning.message  # The disk has room.
    assert await register_batch(controller, publisher.node, row_count=1)


@define_script_test(3)
async def test_absent_ids_do_not_take_the_last_memory_of_a_range(controller):
    await check_last_memory(controller, controller.get_voters(controller.get_group_ids()[0]))


@define_script_test(3)
async def test_absent_ids_do_not_take_the_last_memory_of_the_followers(controller):
    await check_last_memory(controller, controller.get_voters(controller.get_group_ids()[0])[1:])
