"""Lets the parts of concurrent bulk requests share one append and one fsync on every member."""

import math

from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import Signal


class WriteBatcher:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._released = Signal()
        self._released_at = -math.inf

    async def wait_for_release(self, period: float) -> None:
        """Return together with all other waiters, at most `period` after the previous release."""
        previous = self._released_at
        delay = previous + period - self._runtime.get_time()
        if delay > 0 and await self._released.wait_for(lambda: self._released_at > previous, delay):
            return
        self._released_at = self._runtime.get_time()
        self._released.notify()
