import asyncio

import pytest

from tests.support.simulation.cpu import Costs, Processor
from tests.support.simulation.health_steps import get_voters
from tests.support.simulation.host import Host
from tests.support.simulation.script import define_script_test
from tests.support.simulation.selftest_harness import run_in_simulator


def start_processes(scheduler, process_count, core_count):
    host = Host(scheduler, "host")
    host.processor = Processor(scheduler, core_count, Costs(event=1e-6))
    return [host.start_process(f"p{index}") for index in range(process_count)]


async def measure_duration(processes, event_count):
    """Return the seconds until each process has handled `event_count` events of 0.1 s."""
    scheduler = processes[0].scheduler
    start_time = scheduler.now
    for process in processes:
        for _ in range(event_count):
            process.call_later(0, process.charge_cpu, 0.1)
    await asyncio.sleep(100)
    return max(process.busy_until for process in processes) - start_time


@run_in_simulator
async def test_process_uses_one_core_and_a_host_shares_all(scheduler):
    processes = start_processes(scheduler, 8, core_count=4)
    assert await measure_duration(processes[:1], 10) == pytest.approx(1.0, abs=0.01)
    assert await measure_duration(processes, 10) == pytest.approx(2.0, abs=0.01)
    assert [process.cpu_time for process in processes] == pytest.approx([2.0] + 7 * [1.0], 0.01)


@run_in_simulator
async def test_throttled_process_delays_no_other(scheduler):
    throttled, other = start_processes(scheduler, 2, core_count=1)
    throttled.set_cpu_share(0.1)
    assert await measure_duration([throttled, other], 10) == pytest.approx(10.0, abs=0.2)
    assert other.busy_until < 1.3


@run_in_simulator
async def test_worker_thread_does_not_block_the_event_loop(scheduler):
    [process] = start_processes(scheduler, 1, core_count=2)
    work = process.run(process.call_in_thread(lambda: process.charge_cpu(1.0)))
    await process.run(asyncio.sleep(0.1))
    assert scheduler.now < 0.11
    await work
    assert scheduler.now == pytest.approx(1.0, abs=0.01)


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("duration", [0.1, 5.0])
def test_lag_or_pause_keeps_the_order_of_events_that_wait_for_a_core(is_paused, duration):
    @run_in_simulator
    async def check_order(scheduler):
        [process], indices = start_processes(scheduler, 1, core_count=1), []
        scheduler.deliver_at(0.0, process, process.charge_cpu, 1.0)
        for index, time in enumerate((0.01, 0.02, 0.06)):
            scheduler.deliver_at(time, process, indices.append, index)
        await asyncio.sleep(0.05)
        if is_paused:
            process.pause()
            scheduler.call_later(duration, process.resume)
        else:
            process.set_lag(duration)
        await asyncio.sleep(10)
        assert indices == [0, 1, 2]

    check_order()


@define_script_test(5)
async def test_cost_of_a_table_export_keeps_the_clock_a_python_float(controller):
    """No message with a NumPy scalar can be encoded, and peers send their clock readings."""
    node = get_voters(controller)[0]
    node.process.set_cpu_share(1.0)

    async def export_table():
        return list(node.replica.state.table.capture().export_batches())

    assert await node.process.run(export_table())
    assert type(node.process.busy_until) is float
