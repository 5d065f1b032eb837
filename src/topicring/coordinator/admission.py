"""Admission control: refuses a request at the entry, before any work is spent on it.

Requests, bytes and result rows in flight have fixed limits. While the event loop lags persistently,
the request limit falls in proportion to the lag, and afterwards it recovers exponentially.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from topicring.model.errors import OverloadedError
from topicring.runtime.environment import Runtime

MAX_REQUESTS = 1024
MIN_REQUESTS = 8
MAX_BYTES = 64 << 20
# A body up to this size is exempt from MAX_BYTES, so that a bulk load cannot lock out queries.
SMALL_BODY_BYTES = 8 << 10
# A burst runs before any lag is sampled, so its results must cost less than an election timeout.
MAX_RESULT_ROWS = 50_000
# A read of up to this many rows is exempt, because MAX_REQUESTS bounds their total.
SMALL_RESULT_ROWS = 50

LAG_SAMPLE_INTERVAL = 0.05
TARGET_LAG = 0.05
# A burst or a pause causes a few consecutive late samples; only overload causes this many.
OVERLOAD_SAMPLE_COUNT = 8
LIMIT_DOUBLING_TIME = 0.5


class Admission:
    def __init__(self, runtime: Runtime) -> None:
        self.request_count = 0  # In flight.
        self.byte_count = 0  # In flight.
        self._result_row_count = 0  # In flight.
        self._runtime = runtime
        self._peak_request_count = 0  # Since the last sample.
        self._reduced_limit = float(MAX_REQUESTS)
        self._reduction_time = -math.inf
        self._late_sample_count = 0
        self._last_lag = 0.0
        self._last_sample_time = -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    @property
    def loop_lag(self) -> float:
        """The seconds by which the last sample was late; 0 after a second without a sample."""
        return self._last_lag if self._runtime.get_time() < self._last_sample_time + 1 else 0.0

    @contextlib.contextmanager
    def admit(self, body_bytes: int) -> Iterator[None]:
        """Count one request for the duration of the block, or raise OverloadedError."""
        self._check_limits(body_bytes)
        if self._timer is None:
            self._arm_timer()
        self.request_count += 1
        self.byte_count += body_bytes
        self._peak_request_count = max(self._peak_request_count, self.request_count)
        try:
            yield
        finally:
            self.request_count -= 1
            self.byte_count -= body_bytes
            # Lag is sampled only while requests are in flight, so an idle peer never wakes for it.
            if self.request_count == 0 and self._timer is not None:
                self._timer.cancel()
                self._sample_lag()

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

    def _check_limits(self, body_bytes: int) -> None:
        if self.request_count >= self._reduced_limit:
            limit = self._compute_limit(self._runtime.get_time())
            if self.request_count >= limit:
                raise OverloadedError(
                    f"this peer has {self.request_count} requests in flight; the limit is "
                    f"{limit:.0f} at an event loop lag of {1000 * self.loop_lag:.0f} ms"
                )
        if body_bytes > SMALL_BODY_BYTES and self.byte_count + body_bytes > MAX_BYTES:
            raise OverloadedError(
                f"this peer has {self.byte_count} request bytes in flight; {body_bytes} more "
                f"would exceed the limit of {MAX_BYTES}"
            )

    def _compute_limit(self, now: float) -> float:
        doubling_count = (now - self._reduction_time) / LIMIT_DOUBLING_TIME
        if doubling_count >= math.log2(MAX_REQUESTS / self._reduced_limit):
            return MAX_REQUESTS
        return self._reduced_limit * math.exp2(doubling_count)

    def _arm_timer(self) -> None:
        self._timer_time = self._runtime.get_time() + LAG_SAMPLE_INTERVAL
        self._timer = asyncio.get_running_loop().call_later(LAG_SAMPLE_INTERVAL, self._sample_lag)

    def _sample_lag(self) -> None:
        now = self._runtime.get_time()
        lag = max(0.0, now - self._timer_time)
        self._last_lag, self._last_sample_time, self._timer = lag, now, None
        if lag > TARGET_LAG:
            self._handle_late_sample(lag, now)
        else:
            self._late_sample_count = 0
        self._peak_request_count = self.request_count
        if self.request_count:
            self._arm_timer()

    def _handle_late_sample(self, lag: float, now: float) -> None:
        self._late_sample_count += 1
        limit = self._compute_limit(now)
        if self._late_sample_count >= OVERLOAD_SAMPLE_COUNT or limit < MAX_REQUESTS:
            sustainable = min(limit, self._peak_request_count) * TARGET_LAG / lag
            self._reduced_limit, self._reduction_time = max(sustainable, MIN_REQUESTS), now
