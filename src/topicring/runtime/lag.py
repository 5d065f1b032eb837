"""Measures, on request, how late the event loop runs timers and how much CPU the process gets.

Nothing here runs unless it is awaited, so an idle peer does not wake for it. journal/loop-lag.md
explains why load shedding and pause detection read timers of their own.
"""

import asyncio
import math
import operator
from collections.abc import Awaitable
from typing import NamedTuple, TypeVar

from topicring.runtime.environment import Runtime

T = TypeVar("T")

LAG_MEASUREMENT_DURATION = 0.5
LAG_SAMPLE_INTERVAL = 0.01
# Even on an idle host, a process may spend this share of its time waiting for a core to wake up.
WAKE_UP_DELAY_SHARE = 0.02


class CpuUsage(NamedTuple):
    """How the process has spent a period, in seconds."""

    duration: float
    cpu_time: float
    wait_time: float  # For a core. A paused process does not wait.

    @property
    def cpu_share(self) -> float:
        return self.cpu_time / self.duration


class HostLoadMeter:
    """Reads the host's counters only when it is asked, and at most once in `period` seconds."""

    def __init__(self, runtime: Runtime, period: float) -> None:
        self._runtime = runtime
        self._period = period
        self._reading = -math.inf, 0.0  # A time, and the host's busy time until then.
        self._busy_share = 0.0

    def get_busy_share(self, now: float) -> float:
        """Return the busy share of the host's cores between the last two readings."""
        previous_time, previous_busy_time = self._reading
        if now >= previous_time + self._period:
            _, busy_time = self._reading = now, self._runtime.get_host_busy_time()
            self._busy_share = (busy_time - previous_busy_time) / (now - previous_time)
        return self._busy_share


async def measure_usage(runtime: Runtime, period: Awaitable[T]) -> tuple[T, CpuUsage]:
    """Return the result of `period`, and the CPU usage during it."""

    def read_counters() -> tuple[float, float, float]:
        return runtime.get_time(), runtime.get_cpu_time(), runtime.get_cpu_wait_time()

    initial_counters, result = read_counters(), await period
    return result, CpuUsage(*map(operator.sub, read_counters(), initial_counters))


async def measure_lag(runtime: Runtime) -> float:
    """Return the mean seconds by which the event loop runs a timer late."""
    started_at, sample_count = runtime.get_time(), 0
    while (duration := runtime.get_time() - started_at) < LAG_MEASUREMENT_DURATION:
        await asyncio.sleep(LAG_SAMPLE_INTERVAL)
        sample_count += 1
    return duration / sample_count - LAG_SAMPLE_INTERVAL


async def measure_spare_cpu(runtime: Runtime, period: Awaitable[T]) -> tuple[T, float]:
    """Return the result of `period`, and the share of a core that further work could have had."""
    initial_spare_time = runtime.get_spare_cpu_time()
    result, usage = await measure_usage(runtime, period)
    spare_share = (runtime.get_spare_cpu_time() - initial_spare_time) / usage.duration
    # A throttled process waits although its host is idle.
    cpu_time = usage.cpu_time + WAKE_UP_DELAY_SHARE * usage.duration
    return result, min(spare_share, cpu_time / (cpu_time + usage.wait_time))
