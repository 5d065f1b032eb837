"""How long a coordinator's calls wait for a core at most of the ranges that it calls.

Its own event loop cannot show that. On a full host, the scheduler wakes a mostly idle entry peer on
time while the readers queue, and a gateway's host may be idle. See journal/saturation.md.
"""

import math
from collections.abc import Hashable

# Over half of this many ranges must be late. So a hot topic causes no refusal of other queries.
WINDOW_RANGE_COUNT = 16
# A peer that refuses reads gets no replies, so a measured lag halves in this time.
LAG_HALF_LIFE = 2.0


class RangeLagTable:
    """A lag is stored as its *expiry*: the time at which it has decayed to `target_lag`."""

    def __init__(self, target_lag: float) -> None:
        # Of the last ranges that replied, the oldest first. Empty while none of them is late.
        self.expiries: dict[Hashable, float] = {}
        self._target_lag = target_lag
        self._window_size = WINDOW_RANGE_COUNT
        self._max_expiry = -math.inf
        self._median_expiry: float | None = -math.inf  # None if `expiries` has changed since.

    def record_lag(self, range_id: Hashable, lag: float, range_count: int, now: float) -> None:
        expiry, expiries = -math.inf, self.expiries
        if lag > self._target_lag:
            expiry = now + LAG_HALF_LIFE * math.log2(lag / self._target_lag)
            self._max_expiry = max(self._max_expiry, expiry)
        elif now >= self._max_expiry:
            expiries.clear()
            return
        expiries.pop(range_id, None)
        expiries[range_id] = expiry
        self._window_size = min(range_count, WINDOW_RANGE_COUNT)
        while len(expiries) > self._window_size:
            del expiries[next(iter(expiries))]
        self._median_expiry = None

    def estimate_lag(self, now: float) -> float:
        """Return the median lag of the window, or 0 unless it exceeds `target_lag`."""
        if self._median_expiry is None:
            expiries, index = sorted(self.expiries.values(), reverse=True), self._window_size // 2
            self._median_expiry = expiries[index] if index < len(expiries) else -math.inf
        if now >= self._median_expiry:
            return 0.0
        return self._target_lag * math.exp2((self._median_expiry - now) / LAG_HALF_LIFE)
