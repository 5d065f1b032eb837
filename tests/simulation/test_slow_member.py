"""One slow member of five does not bound the rate of a bulk load. Durations are virtual."""

import asyncio

from tests.support.simulation.health_steps import get_voters, register_batch
from tests.support.simulation.interface import Shaper
from tests.support.simulation.script import define_script_test

FAST_RATE, SLOW_RATE = 50e6, 1.5e6  # Bytes a second.


async def measure_load(controller, batch_count):
    leader, start_time = get_voters(controller)[0], controller.exchange.scheduler.now
    for _ in range(batch_count):
        assert await register_batch(controller, leader, row_count=400)
    return controller.exchange.scheduler.now - start_time


@define_script_test(5, request_rate=0.0, link_bytes_per_second=FAST_RATE)
async def test_bulk_load_does_not_wait_for_one_slow_member(controller):
    await asyncio.sleep(10.0)
    usual_duration = await measure_load(controller, 5)
    shaper = Shaper(controller.exchange.scheduler, SLOW_RATE)
    with controller.degrade_interface(get_voters(controller)[-1].host, downlink=shaper):
        await measure_load(controller, 40)  # About 10 s, in which the leader can notice it.
        duration = await measure_load(controller, 5)
    assert duration < 2 * usual_duration
