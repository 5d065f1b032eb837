"""Costly reads end at their timeout, are refused as an overload, and delay no cheap read."""

import asyncio
import contextlib
from unittest import mock

import numpy as np
import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.runtime import STEP_SLICE_DURATION, SimulatedRuntime
from tests.support.simulation.script import define_script_test, run_script
from tests.support.simulation.searches import search_replica
from topicring.coordinator.admission import estimate_read
from topicring.curve.interval import KEY_SPACE
from topicring.index.search.wide_scan import CANDIDATE_DTYPE
from topicring.index.search.wide_searcher import WideSearch
from topicring.index.table import DescriptorTable
from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.query import ClientQuery
from topicring.replica.reads import search
from topicring.replica.reads.cold import ColdReply
from topicring.replica.reads.frozen_search import FrozenSearchService

ROW_COUNT, QUERY_COUNT = 3000, 24
FAR_SCALE = 1e6  # No bound excludes a row for a vector that is this much too long.
define_wide_test = define_script_test(3, dimensions=40, initial_row_count=ROW_COUNT, request_rate=0)


async def prepare_search(controller):
    """Return the leader, and a stored vector."""
    await asyncio.sleep(10.0)
    leader = controller.get_voters(*controller.get_group_ids())[0]
    return leader, np.float32(controller.client.history.get_vector(controller.get_key(KEY_SPACE)))


@contextlib.contextmanager
def record_vector_reads():
    """Yield a list with the number of rows in each read of wide vectors. Each step is a slice."""
    row_counts, check_rows = [], WideSearch._check_rows

    def record_read(wide_search, candidates):
        row_counts.append(len(candidates) // CANDIDATE_DTYPE.itemsize)
        check_rows(wide_search, candidates)

    with (
        mock.patch.object(WideSearch, "_check_rows", record_read),
        mock.patch("topicring.runtime.scheduler.SLICE_DURATION", STEP_SLICE_DURATION),
    ):
        yield row_counts


@define_script_test(5, request_rate=0)
async def test_query_that_waits_for_the_disk_is_refused_as_an_overload(controller):
    leader, vector = await prepare_search(controller)
    query, error_code = ClientQuery(vector.tobytes(), 1), None
    with (
        mock.patch("topicring.replica.service.attempt_search", lambda *_: ColdReply(None, 0)),
        mock.patch.object(SimulatedRuntime, "run_disk_read", lambda *_: asyncio.Future()),
    ):
        try:
            await leader.process.run(leader.peer.coordinator.query(query, 2.0))
        except TopicringError as error:
            error_code = error.code
    assert error_code == "overloaded"


@define_wide_test
async def test_batch_of_wide_queries_reads_no_vector_after_its_timeout(controller):
    leader, vector = await prepare_search(controller)
    queries = [ClientQuery((FAR_SCALE * vector).tobytes(), 1)] * QUERY_COUNT
    with record_vector_reads() as row_counts:
        results = await leader.process.run(leader.peer.coordinator.query_many(queries, 0.5))
        read_count = sum(row_counts)
        await asyncio.sleep(10.0)
    assert {type(result) for result in results} == {OverloadedError}
    assert 0 < sum(row_counts) == read_count


@define_wide_test
async def test_cheap_wide_query_does_not_wait_for_all_costly_ones(controller):
    leader, vector = await prepare_search(controller)

    async def count_reads_before_reply(row_counts):
        service = FrozenSearchService(leader.peer.runtime)

        def start_search(scale):
            return asyncio.create_task(search_replica(leader, scale * vector, 60.0, service, scale))

        costly_searches = [start_search(FAR_SCALE) for _ in range(QUERY_COUNT)]
        assert (await start_search(1)).hits
        read_count = sum(row_counts)
        await asyncio.gather(*costly_searches)
        return read_count

    with record_vector_reads() as row_counts:
        read_count = await leader.process.run(count_reads_before_reply(row_counts))
    assert read_count <= QUERY_COUNT * ROW_COUNT / 4


def test_queries_beyond_the_limits_of_a_handler_stay_exact():
    """The client checks each answer, also those that a concurrent write could change."""

    async def query_during_writes(controller):
        client = controller.client
        for key in client.history.keys[:5]:
            query = client.query(client.history.get_vector(key), 20)
            answer, _ = await asyncio.gather(query, client.send_write(client.create_update(key)))
            assert answer

    for limit in ("MAX_HANDLER_WORK", "MAX_STEP_BYTES"):
        with (
            mock.patch.object(search, limit, 1),
            mock.patch.object(search, "freeze_search", wraps=search.freeze_search) as freeze_search,
        ):
            run_script(query_during_writes, [5], initial_row_count=1000)
        assert freeze_search.call_count >= 5


@define_script_test(5, request_rate=0)
async def test_member_with_a_disk_backlog_starts_no_search(controller):
    leader, vector = await prepare_search(controller)
    query = ClientQuery(vector.tobytes(), 1)
    with (
        mock.patch.object(SimulatedRuntime, "get_disk_read_delay", lambda _: 0.2),
        mock.patch("topicring.replica.service.attempt_search") as attempt_search,
        pytest.raises(OverloadedError),
    ):
        await leader.process.run(leader.peer.coordinator.query(query, 2.0))
    assert not attempt_search.called


@define_script_test(3, request_rate=0)
async def test_cheap_filter_that_misses_the_cache_waits_for_no_turn(controller):
    leader, vector = await prepare_search(controller)
    with (
        mock.patch.object(
            DescriptorTable,
            "try_search",
            lambda table, *_: setattr(table, "has_missed_cache", True),
        ),
        mock.patch.object(SimulatedRuntime, "run_at_low_priority", lambda *_: asyncio.Future()),
    ):
        query = ClientQuery(vector.tobytes(), 1, is_distinct=True)
        answer = await leader.process.run(leader.peer.coordinator.query(query, 2.0))
    assert answer.hits[0][0] == 0.0


@mark_open_bug("10.453: the check of the disk's backlog does not tell clients apart")
@define_script_test(3, request_rate=0)
async def test_light_client_is_answered_beside_another_clients_cache_misses(controller):
    leader, vector = await prepare_search(controller)
    coordinator, read_times = leader.peer.coordinator, {}

    def miss_cache(replica, request, pending):
        """Only the heavy client asks for 2 hits."""
        is_heavy = request.k == 2
        return ColdReply(None, 0) if is_heavy else search.attempt_search(replica, request, pending)

    def start_endless_read(runtime, _):
        read_times.setdefault(runtime, runtime.get_time())
        return asyncio.Future()

    def get_read_delay(runtime):
        return runtime.get_time() - read_times[runtime] if runtime in read_times else 0.0

    def start_query(client, k):
        now = leader.peer.runtime.get_time()
        ticket = coordinator.admission.admit_request(client, estimate_read(k), now)
        return coordinator.query(ClientQuery(vector.tobytes(), k), 2.0, ticket)

    async def send_queries():
        heavy_query = asyncio.create_task(start_query("heavy", 2))
        await asyncio.sleep(0.5)
        results = await asyncio.gather(start_query("light", 1), heavy_query, return_exceptions=True)
        return results[0]

    with (
        mock.patch("topicring.replica.service.attempt_search", miss_cache),
        mock.patch.object(SimulatedRuntime, "run_disk_read", start_endless_read),
        mock.patch.object(SimulatedRuntime, "get_disk_read_delay", get_read_delay),
    ):
        answer = await leader.process.run(send_queries())
    assert not isinstance(answer, OverloadedError), "open bug"
    assert answer.hits
