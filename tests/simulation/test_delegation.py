"""A peer on a busy host lets a partner coordinate its queries. The client checks every answer."""

import asyncio
import contextlib
from unittest import mock

from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.script import run_script
from topicring.coordinator import delegation
from topicring.model.errors import OverloadedError
from topicring.model.query import ClientQuery
from topicring.model.read_policy import ReadPolicy

RANGE_COUNT = 8
K = 100  # A third of the rows, so that a query needs every range.
TIMEOUT = 2.0
LINK_SETUP_DURATION = 5.0
WARM_UP_QUERY_COUNT = 60
QUERY_COUNT = 20


class BusyRing:
    def __init__(self, controller):
        self.controller, self.client = controller, controller.client
        self.entry, *self.others = controller.exchange.nodes.values()
        self.keys = list(self.client.history.keys)

    @contextlib.contextmanager
    def occupy_hosts(self, nodes):
        hosts, scheduler = {node.host for node in nodes}, self.controller.exchange.scheduler

        def get_busy_time(runtime):
            return scheduler.now if runtime._process.host in hosts else 0.0

        with mock.patch.object(SimulatedRuntime, "get_host_busy_time", get_busy_time):
            yield

    async def count_delegations(self, query_count=QUERY_COUNT, timeout=TIMEOUT):
        """Each query must be complete, and reflect the write that precedes it."""
        coordinator = self.entry.peer.coordinator
        initial_count = coordinator.delegated_count
        for key in self.keys[:query_count]:
            await self.controller.update_key(key, self.entry)
            vector = self.client.history.get_vector(key)
            assert await self.client.query(vector, K, timeout, self.entry)
            await asyncio.sleep(0.1)
        return coordinator.delegated_count - initial_count

    async def send_query(self, k=K, **options):
        query = ClientQuery(bytes(self.client.history.get_vector(self.keys[0])), k, **options)
        return await self.entry.process.run(self.entry.peer.coordinator.query(query, TIMEOUT))


def define_ring_test(script):
    async def run_on_busy_entry(controller):
        ring = BusyRing(controller)
        await asyncio.sleep(LINK_SETUP_DURATION)
        with ring.occupy_hosts([ring.entry]):
            await ring.count_delegations(WARM_UP_QUERY_COUNT)
            await script(ring)

    def run_test():
        run_script(run_on_busy_entry, [5] * RANGE_COUNT, dimensions=8, uniform_fraction=1.0)

    return run_test


@define_ring_test
async def test_only_a_busy_host_beside_idle_ones_delegates(ring):
    assert await ring.count_delegations() == QUERY_COUNT
    assert await ring.count_delegations(timeout=delegation.MIN_TIMEOUT / 2) == 0
    for nodes in ([], [ring.entry, *ring.others]):
        with ring.occupy_hosts(nodes):
            await ring.count_delegations(2 * WARM_UP_QUERY_COUNT)
            assert await ring.count_delegations() == 0


@define_ring_test
async def test_options_apply_or_keep_the_query_at_its_entry(ring):
    coordinator = ring.entry.peer.coordinator
    initial_count = coordinator.delegated_count
    expected = await ring.send_query(is_explained=True)
    assert len(expected.attempts) >= RANGE_COUNT
    assert (await ring.send_query(max_ranges=1)).missing
    await ring.send_query(K + 1)
    with mock.patch.object(coordinator._context, "read_policy", ReadPolicy(uses_quorum_reads=True)):
        await ring.send_query()
    assert coordinator.delegated_count == initial_count

    assert (await ring.send_query(radius=expected.hits[9][0])).hits == expected.hits[:10]
    hits = (await ring.send_query(fields=())).hits
    assert [hit[:2] for hit in hits] == [hit[:2] for hit in expected.hits]
    assert b"request" in expected.hits[0][2]
    assert b"request" not in hits[0][2]
    assert coordinator.delegated_count == initial_count + 2


@define_ring_test
async def test_entry_peer_answers_if_the_delegate_declines_or_is_silent(ring):
    with contextlib.ExitStack() as stack:
        for node in ring.others:
            admission, error = node.peer.coordinator.admission, OverloadedError("refused")
            stack.enter_context(mock.patch.object(admission, "admit_request", side_effect=error))
        assert await ring.count_delegations() == QUERY_COUNT

    silent = ring.others[-1]
    with (
        mock.patch("topicring.coordinator.coordinator.choose_delegate", return_value=silent.info),
        ring.controller.partition_nodes([ring.entry], [silent]),
    ):
        answer = await ring.send_query()
    assert (len(answer.hits), answer.missing) == (K, [])
    assert not any(node.peer.coordinator.admission.cost for node in ring.others)


@define_ring_test
async def test_delegate_that_misses_a_range_causes_no_partial_answer(ring):
    controller = ring.controller
    members = controller.get_voters(controller.get_group_ids()[-1])
    delegate = next(node for node in ring.others if node not in members)
    others = [node for node in ring.others if node is not delegate]
    await controller.open_link(ring.entry, delegate)
    with (
        mock.patch("topicring.coordinator.coordinator.choose_delegate", return_value=delegate.info),
        controller.partition_nodes([delegate], others),
    ):
        answer = await ring.send_query()
        await asyncio.sleep(TIMEOUT)
    assert (len(answer.hits), answer.missing) == (K, [])
    assert delegate.peer.coordinator.admission.cost == 0
