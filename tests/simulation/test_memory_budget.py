"""Requests, the retained log and a handoff's captured writes keep to the memory budget."""

import asyncio
from unittest import mock

from tests.support.memory_budgets import fix_budget
from tests.support.simulation.health_steps import get_key, get_voters, register_batch
from tests.support.simulation.interface import Shaper
from tests.support.simulation.limit_steps import set_available_memory
from tests.support.simulation.script import define_script_test
from topicring.coordinator.admission import estimate_read
from topicring.model.errors import OverloadedError, TooLargeError
from topicring.model.query import ClientQuery
from topicring.protocol import steps
from topicring.replica.space import MAX_SHORTAGE_DURATION
from topicring.replica.state import captured_writes
from topicring.runtime.memory_budget import Reservation

ROWS = {"initial_row_count": 2000, "metadata_bytes": 900, "uniform_fraction": 1.0}
BUDGET_BYTES = 8 << 20


def measure_budgets(controller):
    for node in controller.exchange.nodes.values():
        node.peer.runtime.memory_budget.measure_free_bytes()


async def run_queries(controller, node, query_count, k):
    """Return the number of hits, or the error. One query runs alone, and more as a batch."""
    coordinator = node.peer.coordinator
    query = ClientQuery(bytes(controller.client.history.get_vector(get_key(controller))), k)

    async def run_admitted():
        now = node.peer.runtime.get_time()
        ticket = coordinator.admission.admit_request("client", estimate_read(k), now)
        try:
            if query_count == 1:
                answers = [await coordinator.query(query, 30.0, ticket)]
            else:
                answers = await coordinator.query_many([query] * query_count, 30.0, ticket)
            await asyncio.sleep(1.0)  # As if the answers were being encoded.
            return sum(len(answer.hits) for answer in answers)
        except (OverloadedError, TooLargeError) as error:
            return OverloadedError if isinstance(error, OverloadedError) else TooLargeError
        finally:
            coordinator.admission.release_request(ticket)

    return await node.process.run(run_admitted())


@define_script_test(5, **ROWS)
async def test_reads_beyond_the_budget_are_refused_and_a_lone_one_is_not(controller):
    node = get_voters(controller)[1]
    with fix_budget(BUDGET_BYTES):
        measure_budgets(controller)
        for query_count, k in ((1, 1000), (30, 100)):
            calls = [run_queries(controller, node, query_count, k) for _ in range(8)]
            assert set(await asyncio.gather(*calls)) == {query_count * k, OverloadedError}
            assert await run_queries(controller, node, query_count, k) == query_count * k
        assert await run_queries(controller, node, 100, 100) is TooLargeError
    await asyncio.sleep(5.0)
    assert not any(node.peer.runtime.memory_budget.request_bytes for node in get_voters(controller))


@define_script_test(5, **ROWS)
async def test_leader_refuses_a_batch_while_its_budget_is_in_use(controller):
    leader, entry_node, *_ = get_voters(controller)
    with fix_budget(BUDGET_BYTES):
        measure_budgets(controller)
        budget = leader.peer.runtime.memory_budget
        others = [Reservation(budget, owner) for owner in range(3)]
        for other in others:
            other.add_bytes((budget.request_limit - budget.request_bytes) * 3 // 4)
        assert not await register_batch(controller, entry_node)
        assert await register_batch(controller, entry_node, row_count=1)
        for other in others:
            other.release()
        assert await register_batch(controller, entry_node)


@define_script_test(6, **ROWS)
async def test_leader_retains_only_its_share_for_a_slow_member(controller):
    exchange, (leader, *_) = controller.exchange, (voters := get_voters(controller))
    [learner] = [node for node in exchange.nodes.values() if node not in voters]
    with fix_budget(BUDGET_BYTES):
        measure_budgets(controller)
        exchange.fabric.update_interface(learner.host, downlink=Shaper(exchange.scheduler, 50_000))
        retained_bytes = 0
        for _ in range(40):
            assert await register_batch(controller, leader)
            await asyncio.sleep(0.5)
            retained_bytes = max(retained_bytes, leader.peer.runtime.memory_budget.log_bytes)
        assert BUDGET_BYTES / 8 < retained_bytes < BUDGET_BYTES / 2
        exchange.fabric.update_interface(learner.host, downlink=None)


@define_script_test(6)
async def test_brief_shortage_costs_no_copy(controller):
    node = get_voters(controller)[2]
    identity = node.stored_identity
    for _ in range(2):
        set_available_memory(node, 0)
        await asyncio.sleep(MAX_SHORTAGE_DURATION * 2 / 3)
        set_available_memory(node, 1 << 30)
        await asyncio.sleep(2.0)
    assert node.stored_identity == identity
    assert node in get_voters(controller)


@define_script_test(5, 5, max_bandwidths=(50_000,), **ROWS)
async def test_paced_copy_delays_no_batch(controller):
    leader = get_voters(controller)[0]
    with mock.patch.object(captured_writes, "MAX_UNCOPIED_ROWS", 2):
        await controller.begin_handoff("shift", *controller.get_group_ids())
        await controller.wait_for_step(steps.Stage, "appended")
        interval = leader.replica.state.outgoing.handoff.interval
        vectors = [controller.client.history.get_vector(controller.get_key(interval))] * 2
        for index in range(5):
            sources = [f"a{index}", f"b{index}"]
            request = controller.client.create_registration("publisher", vectors, sources)
            assert await controller.client.send_write(request, 1.0, leader)
        assert leader.replica.state.outgoing.phase < steps.SourcePhase.FROZEN


@define_script_test(5, 5, max_bandwidths=(50_000,), **ROWS)
async def test_handoff_aborts_if_its_captured_writes_do_not_fit(controller):
    leader = get_voters(controller)[0]
    await controller.begin_handoff("shift", *controller.get_group_ids())
    await controller.wait_for_step(steps.Stage, "appended")
    state = leader.replica.state
    handoff, interval = state.outgoing.handoff, state.interval
    with fix_budget(400):
        leader.peer.runtime.memory_budget.measure_free_bytes()
        await controller.update_key(controller.get_key(handoff.interval), leader)
    measure_budgets(controller)
    await controller.exchange.wait_until(
        lambda: state.outgoing is None or state.outgoing.handoff != handoff, 0.01
    )
    assert state.interval == interval
    assert not leader.peer.get_status().handoff_count


@define_script_test(5, **ROWS)
async def test_follower_with_a_hanging_disk_keeps_its_log_within_the_budget(controller):
    leader, *_, follower = get_voters(controller)
    with fix_budget(BUDGET_BYTES):
        measure_budgets(controller)
        follower.drive.hang_writes()
        for _ in range(100):
            assert await register_batch(controller, leader)
        await asyncio.sleep(2.0)
        log_bytes = follower.peer.runtime.memory_budget.log_bytes
        follower.drive.resume_writes()
    assert log_bytes < BUDGET_BYTES


@define_script_test(5, **ROWS)
async def test_leader_with_a_hanging_disk_keeps_its_log_within_the_budget(controller):
    leader, follower, *_ = get_voters(controller)
    budget, log_sizes = leader.peer.runtime.memory_budget, []
    with fix_budget(BUDGET_BYTES):
        measure_budgets(controller)
        leader.drive.hang_writes()
        for _ in range(100):
            assert await register_batch(controller, follower)
            log_sizes.append(budget.log_bytes)
        assert not leader.replica.log.is_leader
        leader.drive.resume_writes()
    assert max(log_sizes) < BUDGET_BYTES
