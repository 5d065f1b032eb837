"""Costly reads end at their timeout, are refused as an overload, and delay no cheap read."""

import asyncio
import contextlib
import math
from unittest import mock

import numpy as np

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.script import define_script_test
from topicring.curve.interval import KEY_SPACE
from topicring.index.search.wide_scan import CANDIDATE_DTYPE
from topicring.index.search.wide_searcher import WideSearch
from topicring.model.errors import TopicringError
from topicring.model.query import ClientQuery, Query
from topicring.protocol.replica_messages import SearchRequest
from topicring.replica.reads.cold import ColdReply
from topicring.replica.reads.wide_search import WideSearchService

ROW_COUNT, QUERY_COUNT = 3000, 24
FAR_SCALE = 1e6  # No bound excludes a row for a vector that is this much too long.
define_wide_test = define_script_test(3, dimensions=40, initial_row_count=ROW_COUNT, request_rate=0)


async def prepare_search(controller):
    """Return the leader, and a stored vector."""
    await asyncio.sleep(10.0)
    leader = controller.get_voters(*controller.get_group_ids())[0]
    return leader, np.float32(controller.client.history.get_vector(controller.get_key(KEY_SPACE)))


@contextlib.contextmanager
def record_vector_reads(on_read=lambda: None):
    """Yield a list with the number of rows in each read of wide vectors."""
    row_counts, check_rows = [], WideSearch._check_rows

    def record_read(search, candidates):
        row_counts.append(len(candidates) // CANDIDATE_DTYPE.itemsize)
        on_read()
        check_rows(search, candidates)

    with mock.patch.object(WideSearch, "_check_rows", record_read):
        yield row_counts


@mark_open_bug("10.222: a member's refusal leaves only when the call has expired")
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
    assert error_code == "overloaded", "open bug"


@mark_open_bug("10.223: a view's cancellation does not reach the searches of its pass")
@define_wide_test
async def test_cancelled_view_ends_its_pass_over_wide_vectors(controller):
    leader, vector = await prepare_search(controller)
    view = leader.replica.state.table.freeze_view(None)
    queries = [Query((FAR_SCALE * vector).tobytes(), 1)] * QUERY_COUNT
    with (
        record_vector_reads(lambda: setattr(view, "is_cancelled", True)) as row_counts,
        contextlib.suppress(TimeoutError),
    ):
        view.search_next(queries, KEY_SPACE)
    assert sum(row_counts) <= ROW_COUNT, "open bug"


@mark_open_bug("10.224: a pass returns no result until its slowest search ends")
@define_wide_test
async def test_cheap_wide_query_does_not_wait_for_all_costly_ones(controller):
    leader, vector = await prepare_search(controller)

    async def count_reads_before_reply(row_counts):
        service = WideSearchService(leader.peer.runtime)

        def start_search(scale):
            arguments = (scale * vector).tobytes(), 1, math.inf, KEY_SPACE.start, KEY_SPACE.end
            request = SearchRequest(*arguments, 0, 0, 60.0)
            return asyncio.create_task(service.search(leader.replica, request))

        costly_searches = [start_search(FAR_SCALE) for _ in range(QUERY_COUNT)]
        assert (await start_search(1)).hits
        read_count = sum(row_counts)
        await asyncio.gather(*costly_searches)
        return read_count

    with record_vector_reads() as row_counts:
        read_count = await leader.process.run(count_reads_before_reply(row_counts))
    assert read_count <= QUERY_COUNT * ROW_COUNT / 4, "open bug"
