import asyncio
import operator

import pytest

from tests.simulation.network import Partition
from tests.unit.transport.support import BOUND_AGE, disable_clock_verifier, simulate, start_node
from topicring.raft.core.rules import add_drift
from topicring.raft.core.timing import Timing
from topicring.transport.clock import MAX_SAMPLE_AGE, MIN_STOP_GAP

# A process invalidates its first samples, which precede any comparison of its clock.
WARM_UP_DURATION = 3.0


async def open_quiet_link(fabric, a, b):
    """Give `a` three nearer peers, and `b` one, as clock references. Return those of `a`."""
    await a.run_function(a.endpoint.warm_link, b.peer, False)
    await a.call(b)
    fabric.conditions.region_delay = 0.0005
    references = [await start_node(fabric, name) for name in "cdef"]
    for node, reference in zip((a, a, a, b), references, strict=True):
        await node.run_function(node.endpoint.warm_link, reference.peer)
    await asyncio.sleep(30)
    await a.call(b)
    await asyncio.sleep(fabric.rng.uniform(0, 3))
    return references[:3]


def test_no_lease_spans_the_stops_of_two_hosts():
    assert add_drift(Timing().lease_duration) < MIN_STOP_GAP


async def check_bounds_with_only_keep_warm_pings(fabric, a, b):
    rng = fabric.scheduler.create_rng("test")
    for sender, receiver in [(a, b)] * 20 + [(b, a)] * 20:
        await sender.run_function(sender.endpoint.warm_link, receiver.peer)
        await asyncio.sleep(rng.uniform(1, 100))
        local_time, age = receiver.host.get_time(), rng.uniform(0, 1.2)
        await asyncio.sleep(age)
        assert age <= await sender.call(receiver, BOUND_AGE, local_time) < age + 1.3


@simulate
async def test_bound_is_safe_and_tight_with_only_keep_warm_pings(fabric, a, b):
    await open_quiet_link(fabric, a, b)
    await check_bounds_with_only_keep_warm_pings(fabric, a, b)


async def check_bounds_under_heavy_traffic(fabric, a, b, max_excess):
    local_time, started_at = b.host.get_time(), fabric.scheduler.now
    while (age := fabric.scheduler.now - started_at) < 6:
        assert age <= await a.call(b, BOUND_AGE, local_time) < age + max_excess


@simulate
async def test_heavy_traffic_keeps_a_sample_older_than_a_lease(fabric, a, b):
    await a.call(b)
    await asyncio.sleep(WARM_UP_DURATION)
    # Each of at most 3 clock comparisons adds a round trip and the drift: 0.075 s.
    await check_bounds_under_heavy_traffic(fabric, a, b, max_excess=0.1 + 3 * 0.075)


@disable_clock_verifier
@simulate
async def test_samples_without_corrections_give_a_tight_bound(fabric, a, b):
    await a.call(b)
    await check_bounds_under_heavy_traffic(fabric, a, b, max_excess=0.1)
    await check_bounds_with_only_keep_warm_pings(fabric, a, b)


@simulate
async def test_bound_includes_time_while_the_local_clock_was_stopped(fabric, a, b):
    await open_quiet_link(fabric, a, b)
    local_time = b.host.get_time()
    await b.host.stop_clock(20)
    assert 20 <= await a.call(b, BOUND_AGE, local_time) < 21


@simulate
async def test_bound_survives_an_observed_stop_of_the_remote_clock(fabric, a, b):
    await a.call(b)
    a.host.pause(stop_clock=True)
    await asyncio.sleep(20)
    a.host.resume()
    local_time = b.host.get_time()
    await a.call(b)
    b.host.pause(stop_clock=True)
    await asyncio.sleep(10)
    b.host.resume()
    assert await a.call(b, BOUND_AGE, local_time) >= 10


@disable_clock_verifier
@simulate
async def test_no_bound_without_a_recent_earlier_sample_of_this_incarnation(fabric, a, b):
    assert await a.call(b, BOUND_AGE, b.host.get_time()) is None
    local_time = b.host.get_time()
    assert await a.call(b, BOUND_AGE, local_time) is not None
    a.host.power_off()
    a = await start_node(fabric, "a")
    assert await a.call(b, BOUND_AGE, local_time) is None
    await asyncio.sleep(MAX_SAMPLE_AGE + 1)
    assert await a.call(b, BOUND_AGE, b.host.get_time()) is None


@simulate
async def test_local_call_has_no_bound(fabric, a, b):
    await a.call(a)
    await asyncio.sleep(2)
    assert await a.call(a, BOUND_AGE, a.host.get_time()) is None


@pytest.mark.parametrize("fault", ["kill", "pause", "partition", "own pause", "own stop"])
def test_bound_on_a_quiet_link_stays_tight_after_a_fault(fault):
    @simulate
    async def run_test(fabric, a, b):
        references = await open_quiet_link(fabric, a, b)
        references.sort(key=lambda node: node.network.sent_byte_count)
        for node in references[1:]:  # Includes the current reference of `a`.
            if fault == "partition":
                fabric.add_partition(Partition(frozenset([node.peer.name])))
            elif fault in ("kill", "pause"):
                getattr(node.process, fault)()
        if fault.startswith("own"):
            a.host.pause(stop_clock=fault == "own stop")
            await asyncio.sleep(0.3 if fault == "own stop" else 2.3)
            a.host.resume()
        await asyncio.sleep(10)
        assert await a.call(b, BOUND_AGE, b.host.get_time()) < 1.0

    run_test()


@simulate
async def test_corrections_of_two_peers_do_not_feed_each_other(fabric, a, b):
    await a.run_function(a.endpoint.warm_link, b.peer)
    for node, duration in ((a, 3), (b, 30), (a, 300)):
        await asyncio.sleep(2 * MIN_STOP_GAP)
        await node.host.stop_clock(duration)
    await asyncio.sleep(1)
    await a.call(b)
    await asyncio.sleep(2 * MIN_STOP_GAP)
    local_time = b.host.get_time()
    await asyncio.sleep(6)
    assert 6 <= await a.call(b, BOUND_AGE, local_time) < 6.3


@simulate
async def test_corrected_clock_includes_all_but_the_most_recent_stops(fabric, a, b):
    """Hosts stop in turn, mostly for equal durations, amid process pauses and stalled links."""
    scheduler, rng = fabric.scheduler, fabric.scheduler.create_rng("test")
    nodes = [a, b, await start_node(fabric, "c", drift=-0.01)]
    fabric.conditions.stall_rate, fabric.conditions.max_stall = 0.02, 3.0
    previous_readings, measured_count = {}, 0
    for _ in range(100):
        for node in nodes:
            for other in nodes:
                await node.run_function(node.endpoint.warm_link, other.peer)
            await node.call(node)  # Like any request, it invalidates an unverified clock.
            reading = scheduler.now, node.host.get_time(), node.endpoint._pool.clock.correction
            real, local, added = map(operator.sub, reading, previous_readings.get(node, reading))
            previous_readings[node] = reading
            if added < MAX_SAMPLE_AGE + 3 * MIN_STOP_GAP:  # Earlier samples are still usable.
                assert local + added >= 0.99 * real - 1e-6
                measured_count += real - local > 0.3
        stopped, paused = rng.sample(nodes, 2)
        if is_paused := rng.random() < 0.2:
            paused.process.pause()
        for _ in range(rng.choice((1, 1, 5))):
            await asyncio.sleep(rng.uniform(0, 0.5))
            await stopped.host.stop_clock(rng.choice((0.4, 0.4, 2.0, 2.0, 100.0)))
        if is_paused:
            paused.process.resume()
        await asyncio.sleep(MIN_STOP_GAP)
    assert measured_count > 20
