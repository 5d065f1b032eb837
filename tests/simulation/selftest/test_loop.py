import asyncio
import gc

import pytest

from tests.support.simulation.loop import ProcessKilledError
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.scheduler import Scheduler, SimulationError
from tests.support.simulation.selftest_harness import run_in_simulator, start_process


@run_in_simulator
async def test_timers_follow_the_drifting_host_clock(scheduler):
    process = start_process(scheduler, drift=0.01)
    local_start = process.time()
    await process.run(asyncio.sleep(101))
    assert scheduler.now == pytest.approx(100)
    assert 101 <= process.time() - local_start < 101.001


@run_in_simulator
async def test_killed_process_never_runs_again(scheduler):
    effects = []

    async def sleep_with_cleanup():
        try:
            await asyncio.sleep(2)
        finally:
            effects.append("finally")

    process = start_process(scheduler)
    process.call_later(2, effects.append, "timer")
    scheduler.call_later(1, process.kill)
    with pytest.raises(ProcessKilledError):
        await process.run(sleep_with_cleanup())
    del process
    await asyncio.sleep(10)
    gc.collect()
    assert effects == []


@pytest.mark.parametrize(
    ("stop_clock", "pause_duration", "expected_time"),
    [(False, 2, 5), (False, 10, 11), (True, 2, 7), (True, 10, 15)],
)
def test_host_pause_defers_timers(stop_clock, pause_duration, expected_time):
    scheduler = Scheduler(seed=1)
    process = start_process(scheduler)

    async def pause_during_sleep():
        sleep = process.run(asyncio.sleep(5))
        await asyncio.sleep(1)
        process.host.pause(stop_clock=stop_clock)
        await asyncio.sleep(pause_duration)
        process.host.resume()
        await sleep

    scheduler.run(pause_during_sleep())
    assert scheduler.now == pytest.approx(expected_time, abs=1e-3)


@run_in_simulator
async def test_slowed_process_is_late_by_at_most_its_lag(scheduler):
    process = start_process(scheduler)
    process.set_lag(1.0)
    for _ in range(20):
        await process.run(asyncio.sleep(1))
    assert 22 < scheduler.now < 40


@run_in_simulator
async def test_worker_takes_virtual_time_and_propagates_exceptions(scheduler):
    runtime = SimulatedRuntime(scheduler.driver)
    assert await runtime.run_in_worker(lambda: 7) == 7
    assert scheduler.now > 0
    with pytest.raises(ZeroDivisionError):
        await runtime.run_in_worker(lambda: 1 / 0)


async def raise_error():
    raise KeyError("defect")


@pytest.mark.parametrize(
    "start_defect",
    [
        lambda process: process.spawn(raise_error()),
        lambda process: process.create_task(raise_error()),
        lambda process: process.call_soon({}.pop, "defect"),
    ],
)
def test_unhandled_exception_fails_the_run(start_defect):
    scheduler = Scheduler(seed=1)

    async def run_defect():
        start_defect(start_process(scheduler))
        await asyncio.sleep(1)

    with pytest.raises(SimulationError, match=r"process=a.*KeyError"):
        scheduler.run(run_defect())


def test_deadlock_fails_the_run():
    with pytest.raises(SimulationError, match="deadlock"):
        Scheduler(seed=1).run(asyncio.Event().wait())


def test_livelock_fails_the_run():
    scheduler = Scheduler(seed=1)

    def reschedule_callback():
        scheduler.driver.call_soon(reschedule_callback)

    reschedule_callback()
    with pytest.raises(SimulationError, match="livelock"):
        scheduler.run(asyncio.sleep(1))
