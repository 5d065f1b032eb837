import asyncio

from tests.unit.transport.support import BOUND_AGE, simulate, start_node
from topicring.transport.clock import MAX_SAMPLE_AGE


@simulate
async def test_bound_is_safe_and_tight_with_only_keep_warm_pings(fabric, a, b):
    rng = fabric.scheduler.create_rng("test")
    for sender, receiver in [(a, b)] * 20 + [(b, a)] * 20:
        await sender.run_function(sender.endpoint.warm_link, receiver.peer)
        await asyncio.sleep(rng.uniform(1, 100))
        local_time, age = receiver.host.get_time(), rng.uniform(0, 1.2)
        await asyncio.sleep(age)
        assert age <= await sender.call(receiver, BOUND_AGE, local_time) < age + 1.3


@simulate
async def test_heavy_traffic_keeps_a_sample_older_than_a_lease(fabric, a, b):
    await a.call(b)
    local_time, started_at = b.host.get_time(), fabric.scheduler.now
    while (age := fabric.scheduler.now - started_at) < 6:
        assert age <= await a.call(b, BOUND_AGE, local_time) < age + 0.1


@simulate
async def test_bound_includes_time_while_the_local_clock_was_stopped(fabric, a, b):
    await a.call(b)
    local_time = b.host.get_time()
    b.host.pause(stop_clock=True)
    await asyncio.sleep(20)
    b.host.resume()
    assert await a.call(b, BOUND_AGE, local_time) >= 20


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
