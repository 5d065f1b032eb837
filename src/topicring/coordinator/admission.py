"""Admission control: refuses a request at the entry, before any work is spent on it.

Fixed limits on requests, bytes and result rows in flight bound memory. Load shedding bounds delay:
each read gets a random priority, and needs one of at least the shed level of every peer it uses.
"""

import math

from topicring.model.errors import OverloadedError
from topicring.runtime.environment import Runtime
from topicring.runtime.overload import LEVEL_COUNT, OverloadMonitor

MAX_REQUESTS = 1024
MAX_BYTES = 64 << 20
# A body up to this size is exempt from MAX_BYTES, so that a bulk load cannot lock out queries.
SMALL_BODY_BYTES = 8 << 10
# A burst runs before any lag is sampled, so its results must cost less than an election timeout.
MAX_RESULT_ROWS = 50_000
# A read of up to this many rows is exempt, because MAX_REQUESTS bounds their total.
SMALL_RESULT_ROWS = 50
# Reads are shed only for SHEDDING_WINDOW after one arrived during a slow one. That spares
# clients that limit their own concurrency, and a sequential one however slow the machine is.
SLOW_READ_DURATION = 0.15
SHEDDING_WINDOW = 10.0
# Peers that share a CPU take few lag samples, so their shed levels can take seconds to rise. The
# backlog of that time would outlast the leases.
MAX_BACKLOG_DURATION = 0.4


class Admission:
    def __init__(self, runtime: Runtime, monitor: OverloadMonitor) -> None:
        self.monitor = monitor
        self.request_count = 0  # In flight.
        self.byte_count = 0  # In flight.
        self._read_start_times: list[float] = []  # In flight, ascending.
        self._result_row_count = 0  # In flight.
        self._runtime = runtime
        self._shedding_until = -math.inf

    def admit_request(self, body_bytes: int, read_start_time: float | None = None) -> None:
        """Count a request until `release_request`, or raise OverloadedError.

        `read_start_time` is the current time for a read, and None for a write, which is never shed.
        """
        self.monitor.count_request()
        if self.request_count >= MAX_REQUESTS:
            raise OverloadedError(f"this peer has its limit of {MAX_REQUESTS} requests in flight")
        if body_bytes > SMALL_BODY_BYTES and self.byte_count + body_bytes > MAX_BYTES:
            raise OverloadedError(
                f"this peer has {self.byte_count} request bytes in flight; {body_bytes} more "
                f"would exceed the limit of {MAX_BYTES}"
            )
        if read_start_time is not None:
            start_times = self._read_start_times
            if start_times and read_start_time - start_times[0] > SLOW_READ_DURATION:
                self._shedding_until = read_start_time + SHEDDING_WINDOW
                self._check_backlog(read_start_time - start_times[0])
            if self.monitor.shed_level:
                self._check_shed_level()
            start_times.append(read_start_time)
        self.request_count += 1
        self.byte_count += body_bytes

    def release_request(self, body_bytes: int, read_start_time: float | None = None) -> None:
        """End the request that was admitted with the same arguments."""
        self.request_count -= 1
        self.byte_count -= body_bytes
        if read_start_time is not None:
            self._read_start_times.remove(read_start_time)

    def reserve_rows(self, row_count: int) -> None:
        """Count a read's result rows until `release_rows`, or raise OverloadedError."""
        if row_count > SMALL_RESULT_ROWS and self._result_row_count + row_count > MAX_RESULT_ROWS:
            raise OverloadedError(
                f"this peer has reads for {self._result_row_count} rows in flight; {row_count} "
                f"more would exceed the limit of {MAX_RESULT_ROWS}"
            )
        self._result_row_count += row_count

    def release_rows(self, row_count: int) -> None:
        self._result_row_count -= row_count

    def may_shed(self) -> bool:
        return self._runtime.get_time() < self._shedding_until

    def draw_priority(self, minimum: int) -> int:
        return self._runtime.rng.randrange(minimum, LEVEL_COUNT) if self.may_shed() else LEVEL_COUNT

    def _check_backlog(self, oldest_read_age: float) -> None:
        self.monitor.request_sample()
        if oldest_read_age > MAX_BACKLOG_DURATION and self.monitor.is_lag_severe():
            raise OverloadedError(
                f"a read has been in flight at this peer for {1000 * oldest_read_age:.0f} ms, and "
                f"its event loop lags by {1000 * self.monitor.loop_lag:.0f} ms"
            )

    def _check_shed_level(self) -> None:
        level = self.monitor.shed_level
        if self.draw_priority(0) < level:
            raise OverloadedError(
                f"this peer refuses {level / LEVEL_COUNT:.0%} of reads, because its event loop "
                f"lags by {1000 * self.monitor.loop_lag:.0f} ms"
            )
