"""The `Runtime` of a simulated process."""

import asyncio

from topicring.runtime.memory_budget import MemoryBudget

# No virtual time passes during a step, so only this `SLICE_DURATION` ends a slice after each.
STEP_SLICE_DURATION = -1.0


class SimulatedRuntime:
    available_memory = 1 << 50

    def __init__(self, process, mean_worker_delay=0.005):
        self.rng = process.scheduler.create_rng(f"runtime {process.name}")
        self.boot_id = process.host.boot_id
        self.get_time = process.host.get_time
        self.get_wall_time = process.host.get_wall_time
        self.memory_budget = MemoryBudget(lambda: self.measure_available_memory(), self.get_time)
        self._process = process
        self._mean_worker_delay = mean_worker_delay
        self._worker_rng = process.scheduler.create_rng(f"worker {process.name}")

    def get_suspend_time(self):
        return self._process.host.suspend_time

    def get_cpu_time(self):
        return self._process.cpu_time

    def get_cpu_wait_time(self):
        return self._process.cpu_wait_time

    def get_spare_cpu_time(self):
        processor = self._process.host.processor
        return processor.get_spare_time() if processor else self._process.scheduler.now

    def get_host_busy_time(self):
        processor = self._process.host.processor
        return processor.get_busy_time() if processor else 0.0

    def measure_available_memory(self):
        return self.available_memory

    async def run_in_worker(self, function):
        # The event loop runs both before and after `function`, as it would beside a thread.
        await self._sleep_half_delay()
        result = await self._process.call_in_thread(function)
        await self._sleep_half_delay()
        return result

    run_at_low_priority = run_in_worker

    def run_disk_read(self, function):
        return asyncio.ensure_future(self.run_in_worker(function))

    def get_disk_read_delay(self):
        return 0.0  # Its reads wait for no thread.

    async def _sleep_half_delay(self):
        await asyncio.sleep(self._worker_rng.expovariate(2.0) * self._mean_worker_delay)
