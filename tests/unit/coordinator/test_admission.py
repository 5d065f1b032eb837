import asyncio
import collections
import contextlib

import pytest

from tests.support.admission import LARGE_QUERY, QUERY, hold_request, run_reads
from tests.support.fake_coordinator import FakeExchange, get_elapsed_time, run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from topicring.coordinator.admission import (
    FAST_READ_DURATION,
    MAX_BURST_DURATION,
    MAX_COST,
    OFFERED_COST_HALF_LIFE,
    REFUSAL_LIFETIME,
    SHEDDING_WINDOW,
    SLOW_READ_DURATION,
    Admission,
    estimate_read,
    estimate_write,
)
from topicring.model.api import MAX_BODY_BYTES
from topicring.model.errors import OverloadedError

WRITE, BATCH = estimate_write(300, is_batch=False), estimate_write(300_000, is_batch=True)


def create_admission(shed_level=0):
    admission = FakeExchange(1, 10).coordinator.admission
    admission.monitor.count_request = admission.monitor.request_sample = lambda: None
    admission.monitor.shed_level = shed_level
    return admission


def fill_class(admission, stack, demand, client):
    """Return the number of requests that were admitted."""
    request_count = 0
    with contextlib.suppress(OverloadedError):
        while True:
            stack.enter_context(hold_request(admission, demand, client))
            request_count += 1
    return request_count


def measure_admitted_shares(admission, *flows):
    """Each flow is a demand, a client, and its requests in each of 200 steps."""
    counts = collections.Counter()
    for step in range(200):
        admission._fair_share_key = 0, 0.0
        for demand, client, rate in flows:
            for _ in range(rate):
                with contextlib.suppress(OverloadedError), hold_request(admission, demand, client):
                    counts[demand, client] += step >= 50
    return [counts[demand, client] / 150 / rate for demand, client, rate in flows]


async def run_clients(admission, flows, duration, slowdown=1):
    """Serve open-loop flows of (demand, client, rate) on one core. Return each flow's latencies."""
    core, latencies, tasks = asyncio.Lock(), collections.defaultdict(list), []

    async def serve_request(demand, client):
        start_time = get_elapsed_time()
        with (
            contextlib.suppress(OverloadedError),
            hold_request(admission, demand, client) as ticket,
        ):
            await ticket.wait_for_turn(2.0)
            async with core:
                await asyncio.sleep(slowdown * demand[1] / 1e6)
            latencies[demand, client].append(get_elapsed_time() - start_time)

    async def send_requests(demand, client, rate):
        for _ in range(round(duration * rate)):
            tasks.append(asyncio.create_task(serve_request(demand, client)))
            await asyncio.sleep(1 / rate)

    await asyncio.gather(*(send_requests(*flow) for flow in flows))
    await asyncio.gather(*tasks)
    assert admission.cost == 0
    return [latencies[demand, client] for demand, client, _ in flows]


@pytest.mark.parametrize("demand", [QUERY, LARGE_QUERY, WRITE, BATCH])
@run_in_virtual_time
async def test_cost_is_bounded_and_no_client_or_class_locks_out_another(demand):
    admission = create_admission()
    with contextlib.ExitStack() as stack:
        counts = [fill_class(admission, stack, demand, client) for client in "abc"]
        assert counts[0] == pytest.approx(0.8 * MAX_COST / demand[1], rel=0.02)
        assert counts[2] > 0
        assert admission.cost <= MAX_COST
        for other in {QUERY, LARGE_QUERY, WRITE, BATCH} - {demand}:
            with hold_request(admission, other, "a") as ticket:
                assert not ticket.is_queued
    assert admission.cost == 0


@run_in_virtual_time
async def test_largest_requests_are_admitted_by_an_idle_peer():
    for demand in (estimate_write(MAX_BODY_BYTES, is_batch=True), estimate_read(1, 10**9)):
        with hold_request(create_admission(), demand) as ticket:
            assert not ticket.is_queued


@pytest.mark.parametrize(
    "flood",
    [(QUERY, "b", 6000), (LARGE_QUERY, "a", 1000), (WRITE, "a", 6000), (BATCH, "a", 1000)],
    ids=["queries", "large-queries", "writes", "batches"],
)
@run_in_virtual_time
async def test_light_client_is_answered_quickly_beside_a_flood(flood):
    light, heavy = await run_clients(create_admission(), [(QUERY, "a", 50), flood], duration=1)
    assert len(light) == 50
    assert max(light) < 0.015
    assert 0.9 < len(heavy) * flood[0][1] / 1e6 < 2


@run_in_virtual_time
async def test_lasting_overload_keeps_the_queue_short():
    [latencies] = await run_clients(create_admission(), [(QUERY, "a", 5000)], duration=1.5)
    assert max(latencies[len(latencies) // 2 :]) < 0.1
    assert len(latencies) * QUERY[1] / 1e6 > 1.5


@run_in_virtual_time
async def test_queue_of_a_slow_peer_is_as_short_in_time():
    admission = create_admission()
    for queue in admission._queues:
        queue._get_hold_allowance = lambda: 0.1  # As the lag of such a peer would.
    [latencies] = await run_clients(admission, [(QUERY, "a", 1000)], duration=4, slowdown=5)
    assert max(latencies[len(latencies) // 2 :]) < 0.12
    assert len(latencies) * 5 * QUERY[1] / 1e6 > 4


@run_in_virtual_time
async def test_filtered_query_does_not_wait_for_the_whole_cost_of_a_batch():
    admission = create_admission()
    with (
        hold_request(admission, estimate_read(0, MAX_COST), "heavy"),
        hold_request(admission, estimate_read(20, 5000), "light") as ticket,
    ):
        await ticket.wait_for_turn(2.0)
    assert get_elapsed_time() < 0.02


@run_in_virtual_time
async def test_requests_that_wait_for_other_peers_leave_the_window():
    admission = create_admission()
    with contextlib.ExitStack() as stack:
        tickets = [stack.enter_context(hold_request(admission)) for _ in range(200)]
        with pytest.raises(OverloadedError, match="half of its timeout"):
            await tickets[-1].wait_for_turn(0.1)
        assert get_elapsed_time() == pytest.approx(0.05, abs=0.001)
        await tickets[-2].wait_for_turn(2.0)
        assert get_elapsed_time() < MAX_BURST_DURATION


@run_in_virtual_time
async def test_shed_level_refuses_its_share_from_the_flows_that_offer_most():
    admission = create_admission(shed_level=192)
    # A write weighs about as much as 5 queries.
    flows = (QUERY, "a", 1), (QUERY, "b", 70), (WRITE, "a", 1), (WRITE, "c", 15)
    with hold_request(admission):
        await asyncio.sleep(2 * SLOW_READ_DURATION)
        shares = measure_admitted_shares(admission, *flows)
    assert shares == pytest.approx([1, 0.2, 1, 0.2], abs=0.05)
    await asyncio.sleep(1.1 * SHEDDING_WINDOW)
    assert measure_admitted_shares(admission, *flows) == [1] * 4


@run_in_virtual_time
async def test_repeated_refusals_keep_the_admitted_share_and_expire():
    admission, admitted_count, repeated_count = create_admission(shed_level=224), 0, 0
    with hold_request(admission, client="other"):
        await asyncio.sleep(2 * SLOW_READ_DURATION)
        for _ in range(4000):
            await asyncio.sleep(0.0005)
            if admission.repeat_refusal("client", admission._runtime.get_time()):
                repeated_count += 1
                continue
            with contextlib.suppress(OverloadedError), hold_request(admission):
                admitted_count += 1
    assert admitted_count == pytest.approx(4000 / 8, rel=0.2)
    assert repeated_count > 2500
    assert admission.repeat_refusal("other", admission._runtime.get_time()) is None
    await asyncio.sleep(2 * REFUSAL_LIFETIME)
    assert admission.repeat_refusal("client", admission._runtime.get_time()) is None


@run_in_virtual_time
async def test_requests_from_the_onset_of_an_overload_are_not_answered_late():
    [latencies] = await run_clients(create_admission(), [(QUERY, "a", 10_000)], duration=1)
    assert max(latencies) < MAX_BURST_DURATION + 0.05


@run_in_virtual_time
async def test_small_reads_are_not_shed_while_they_are_fast():
    admission = create_admission(shed_level=128)
    await run_reads(admission)
    flows = (QUERY, "a", 10), (LARGE_QUERY, "a", 1)
    assert measure_admitted_shares(admission, *flows) == pytest.approx([1, 0.5], abs=0.1)
    with hold_request(admission):
        await asyncio.sleep(FAST_READ_DURATION)
        assert measure_admitted_shares(admission, *flows) == pytest.approx([0.5, 0.5], abs=0.1)


@run_in_virtual_time
async def test_idle_clients_are_forgotten():
    admission = create_admission()
    measure_admitted_shares(admission, *((QUERY, str(index), 1) for index in range(10)))
    await asyncio.sleep(10 * OFFERED_COST_HALF_LIFE)
    with hold_request(admission):
        assert sum(len(queue.flows) for queue in admission._queues) == 1


@pytest.mark.parametrize(("read_count", "duration"), [(1, 2.0), (200, 0.1)])
@run_in_virtual_time
async def test_sequential_or_fast_reads_are_not_shed(read_count, duration):
    admission = create_admission(shed_level=255)
    await run_reads(admission, read_count, duration)
    assert measure_admitted_shares(admission, (QUERY, "a", 1), (WRITE, "a", 1)) == [1, 1]


@pytest.mark.parametrize(
    ("lags", "is_refused"),
    [
        pytest.param([0.25] * 2, True, id="saturated"),
        pytest.param([0.1] * 2, False, id="short-backlog"),
        pytest.param([1.5], False, id="pause"),
        pytest.param([0.005] * 50, False, id="dead-range"),
    ],
)
@run_in_virtual_time
async def test_old_read_and_severe_lag_refuse_reads_before_the_shed_level_rises(lags, is_refused):
    runtime = LaggingRuntime()
    admission, flows = Admission(runtime, runtime.monitor), [(QUERY, "a", 1), (WRITE, "a", 1)]
    with hold_request(admission):
        assert {await runtime.add_sample(lag) for lag in lags} == {0}
        assert measure_admitted_shares(admission, *flows) == [0 if is_refused else 1, 1]
    assert measure_admitted_shares(admission, *flows) == [1, 1]


@pytest.mark.parametrize(("old_demand", "expected"), [(QUERY, [0, 0]), (LARGE_QUERY, [1, 0])])
@run_in_virtual_time
async def test_old_large_read_refuses_only_large_reads(old_demand, expected):
    runtime = LaggingRuntime()
    admission, flows = Admission(runtime, runtime.monitor), [(QUERY, "a", 1), (LARGE_QUERY, "a", 1)]
    with hold_request(admission, old_demand):
        assert {await runtime.add_sample(0.25) for _ in range(2)} == {0}
        assert measure_admitted_shares(admission, *flows) == expected
    assert measure_admitted_shares(admission, *flows) == [1, 1]
