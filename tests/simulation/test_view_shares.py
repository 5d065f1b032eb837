"""A replica shares its views and its worker thread between clients."""

import asyncio
import itertools
from unittest import mock

from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.script import define_script_test
from topicring.coordinator.admission import estimate_read
from topicring.coordinator.search import QueryAnswer
from topicring.model.query import ClientQuery
from topicring.replica.reads.filtered_search import FilteredSearchService


async def check_light_client_is_answered(
    controller, heavy_client_count, light_timeout, heavy_nodes=None
):
    nodes = heavy_nodes or controller.get_voters(controller.get_group_ids()[0])

    async def search_slowly(_, search):
        await asyncio.sleep(0.1)
        return search()

    async def send_batch(node, client, timeout):
        coordinator, admission = node.peer.coordinator, node.peer.coordinator.admission
        ticket = admission.admit_request(client, estimate_read(200), node.peer.runtime.get_time())
        try:
            queries = [ClientQuery(bytes(8), 1)] * 2
            return await node.process.run(coordinator.query_many(queries, timeout, ticket))
        finally:
            admission.release_request(ticket)

    with (
        mock.patch.object(SimulatedRuntime, "run_at_low_priority", search_slowly),
        mock.patch.object(FilteredSearchService, "_search_slice", return_value=False),
    ):
        clients = itertools.cycle(f"heavy{index}" for index in range(heavy_client_count))
        load = asyncio.gather(*(send_batch(node, next(clients), 20.0) for node in nodes * 50))
        await asyncio.sleep(2.0)
        answers = await send_batch(nodes[0], "light", light_timeout)
        await load
    assert all(isinstance(answer, QueryAnswer) and not answer.missing for answer in answers), (
        answers
    )


@define_script_test(5)
async def test_costly_batches_of_one_client_neither_refuse_nor_starve_another(controller):
    await check_light_client_is_answered(controller, 1, 2.0)


@define_script_test(5)
async def test_several_clients_leave_a_view_for_another(controller):
    await check_light_client_is_answered(controller, 12, 6.0)


@define_script_test(3)
async def test_clients_of_one_peer_have_separate_shares(controller):
    node = controller.get_voters(controller.get_group_ids()[0])[0]
    await check_light_client_is_answered(controller, 1, 2.0, [node] * 5)
