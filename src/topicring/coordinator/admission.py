"""Admission control: refuses a request at the entry, before any work is spent on it.

Fixed limits on requests, bytes and result rows in flight bound memory. Load shedding bounds delay:
each read gets a random priority, and needs one of at least the shed level of every peer it uses.
"""

import contextlib
import math
from collections import OrderedDict
from collections.abc import Iterator

from topicring.model.errors import OverloadedError
from topicring.runtime.environment import Runtime
from topicring.transport.overload import LEVEL_COUNT, OverloadMonitor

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


class Admission:
    def __init__(self, runtime: Runtime, monitor: OverloadMonitor) -> None:
        self.monitor = monitor
        self.request_count = 0  # In flight.
        self.byte_count = 0  # In flight.
        self._read_start_times: OrderedDict[object, float] = OrderedDict()  # In flight.
        self._result_row_count = 0  # In flight.
        self._runtime = runtime
        self._shedding_until = -math.inf

    @contextlib.contextmanager
    def admit(self, body_bytes: int, *, is_read: bool = False) -> Iterator[None]:
        """Count one request for the duration of the block, or raise OverloadedError."""
        self.monitor.count_request()
        self._check_limits(body_bytes)
        request_key = object()
        if is_read:
            now = self._runtime.get_time()
            self._check_shed_level(now)
            self._read_start_times[request_key] = now
        self.request_count += 1
        self.byte_count += body_bytes
        try:
            yield
        finally:
            self.request_count -= 1
            self._read_start_times.pop(request_key, None)
            self.byte_count -= body_bytes

    @contextlib.contextmanager
    def reserve_rows(self, row_count: int) -> Iterator[None]:
        """Count the rows that an admitted read may return, or raise OverloadedError."""
        if row_count > SMALL_RESULT_ROWS and self._result_row_count + row_count > MAX_RESULT_ROWS:
            raise OverloadedError(
                f"this peer has reads for {self._result_row_count} rows in flight; {row_count} "
                f"more would exceed the limit of {MAX_RESULT_ROWS}"
            )
        self._result_row_count += row_count
        try:
            yield
        finally:
            self._result_row_count -= row_count

    def may_shed(self) -> bool:
        return self._runtime.get_time() < self._shedding_until

    def draw_priority(self, minimum: int) -> int:
        return self._runtime.rng.randrange(minimum, LEVEL_COUNT) if self.may_shed() else LEVEL_COUNT

    def _check_shed_level(self, now: float) -> None:
        if now - next(iter(self._read_start_times.values()), now) > SLOW_READ_DURATION:
            self._shedding_until = now + SHEDDING_WINDOW
        level = self.monitor.shed_level
        if level and self.draw_priority(0) < level:
            raise OverloadedError(
                f"this peer refuses {level / LEVEL_COUNT:.0%} of reads, because its event loop "
                f"lags by {1000 * self.monitor.loop_lag:.0f} ms"
            )

    def _check_limits(self, body_bytes: int) -> None:
        if self.request_count >= MAX_REQUESTS:
            raise OverloadedError(f"this peer has its limit of {MAX_REQUESTS} requests in flight")
        if body_bytes > SMALL_BODY_BYTES and self.byte_count + body_bytes > MAX_BYTES:
            raise OverloadedError(
                f"this peer has {self.byte_count} request bytes in flight; {body_bytes} more "
                f"would exceed the limit of {MAX_BYTES}"
            )
