"""A runtime whose event loop seems to lag."""

import asyncio

from topicring.runtime.memory_budget import MemoryBudget
from topicring.runtime.overload import (
    REQUESTS_PER_SAMPLE,
    SAMPLE_INTERVAL,
    OverloadMonitor,
)


class LaggingRuntime:
    def __init__(self):
        self.offset = self.busy_share = 0.0
        self.memory_budget = MemoryBudget(lambda: 1 << 50, self.get_time)
        self.monitor = OverloadMonitor(self)

    def get_time(self):
        return asyncio.get_running_loop().time() + self.offset

    def get_host_busy_time(self):
        return self.busy_share * self.get_time()

    async def add_sample(self, lag, is_serving=False):
        """Return the resulting shed level. The loop is either serving requests or stalled."""
        step_count = 10 if is_serving else 1
        for _ in range(step_count):
            for _ in range(REQUESTS_PER_SAMPLE):
                self.monitor.count_request()
            self.offset += lag / step_count
        await asyncio.sleep(SAMPLE_INTERVAL + 1e-6)
        return self.monitor.shed_level
