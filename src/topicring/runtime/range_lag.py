"""The share of its requests that an entry peer admits while most of the ranges lack CPU.

Its own event loop cannot show that. On a full host, the scheduler wakes a mostly idle entry peer on
time while the readers queue, and a gateway's host may be idle. So it times its calls.

An entry peer of a large ring admits only a few queries a second, and so learns of a queue up to a
second late. A share that is steep enough in the wait alone then oscillates. This is therefore a
proportional-integral controller with low gains. See journal/saturation.md.
"""

import math
from collections.abc import Hashable

# A query has up to 3 rounds, and each waits for its slowest call.
TARGET_WAIT = 0.02
# Over half of this many ranges must be late, so a hot range causes no refusal of other queries.
WINDOW_RANGE_COUNT = 8
# Each second, the lasting share is multiplied by (TARGET_WAIT / wait) to this power.
INTEGRAL_GAIN = 0.3
MAX_INTEGRATED_DURATION = 1.0  # For one query.
MIN_INTEGRATED_WAIT = TARGET_WAIT / 20
MIN_LASTING_SHARE = 0.05
# A peer that refuses queries gets no replies. So a wait halves in the first of these durations, and
# nothing is refused once no call has been late for the second.
WAIT_HALF_LIFE = 1.0
STATE_LIFETIME = 2.5


class RangeLagController:
    def __init__(self) -> None:
        # By range, the wait of its last call, the oldest first. Empty while no call is late.
        self.waits: dict[Hashable, float] = {}
        self._median_wait = 0.0
        self._lasting_share = 1.0
        self._late_time = (
            self._update_time
        ) = -math.inf  # Of the last late call, and the last query.

    def record_call(
        self, range_id: Hashable, wait: float, has_lag: bool, range_count: int, now: float
    ) -> None:
        """Unless the member `has_lag` by its own report, a long `wait` has another cause."""
        waits = self.waits
        self._drop_expired_state(now)
        if not has_lag:
            wait = min(wait, TARGET_WAIT / 2)
        if wait > TARGET_WAIT:
            self._late_time = now
        elif not waits:
            return
        waits.pop(range_id, None)
        waits[range_id] = wait
        window_size = min(range_count, WINDOW_RANGE_COUNT)
        while len(waits) > window_size:
            del waits[next(iter(waits))]
        index = window_size // 2
        self._median_wait = sorted(waits.values())[-1 - index] if index < len(waits) else 0.0

    def record_query_end(self, now: float) -> None:
        duration = min(now - self._update_time, MAX_INTEGRATED_DURATION)
        ratio = TARGET_WAIT / max(self._median_wait, MIN_INTEGRATED_WAIT)
        share = self._lasting_share * math.pow(ratio, INTEGRAL_GAIN * duration)
        self._lasting_share, self._update_time = min(max(share, MIN_LASTING_SHARE), 1.0), now

    def compute_admitted_share(self, now: float) -> float:
        self._drop_expired_state(now)
        if self._median_wait <= TARGET_WAIT:
            return self._lasting_share
        wait = self._median_wait * math.exp2((self._late_time - now) / WAIT_HALF_LIFE)
        return self._lasting_share * min(TARGET_WAIT / wait, 1.0)

    def _drop_expired_state(self, now: float) -> None:
        if self.waits and now > self._late_time + STATE_LIFETIME:
            self.waits.clear()
            self._median_wait, self._lasting_share = 0.0, 1.0
