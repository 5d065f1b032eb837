"""How fast a lane of the write queue drains. Only a backlog shows that."""

import math
from collections import deque

# The rate is the mean of about this period. Commits come in bursts, so it begins and ends at one.
RATE_PERIOD = 5.0
# A backlog that a stall has caused, as the lease of a failed member does, drains in less.
MIN_RATE_PERIOD = 0.5
MEASUREMENT_LIFETIME = 10.0
_BURST_DURATION = 0.02
_LATENCY_HALF_LIFE = 5.0


class CongestionMeter:
    def __init__(self) -> None:
        self._bursts: deque[tuple[float, int]] = deque()  # Each start, and the cost up to its end.
        self._total_cost = 0
        self._rate = math.inf
        self._expiry = -math.inf
        self._latency = 0.0  # The highest recent one.

    def get_rate(self, now: float) -> float:
        """Return the cost that commits each second; infinity without a recent backlog."""
        return self._rate if now < self._expiry else math.inf

    def estimate_latency(self, cost: int, now: float) -> float:
        """Return the seconds from a release until its commit; 0 without a recent backlog."""
        return max(self._latency, cost / self._rate) if now < self._expiry else 0.0

    def end_backlog(self) -> None:
        self._bursts.clear()

    def record_commit(self, cost: int, latency: float, now: float) -> None:
        """Call for each commit while other writes wait."""
        bursts = self._bursts
        self._total_cost += cost
        if not bursts:
            bursts.append((now, self._total_cost))
            return
        if now < bursts[-1][0] + _BURST_DURATION:
            bursts[-1] = bursts[-1][0], self._total_cost
        else:
            self._latency *= math.exp2((bursts[-1][0] - now) / _LATENCY_HALF_LIFE)
            bursts.append((now, self._total_cost))
        while len(bursts) > 2 and bursts[1][0] < now - RATE_PERIOD:
            bursts.popleft()
        start_time, start_cost = bursts[0]
        if now - start_time >= MIN_RATE_PERIOD:
            self._latency = max(self._latency, latency) if now < self._expiry else latency
            self._rate = (self._total_cost - start_cost) / (now - start_time)
            self._expiry = now + MEASUREMENT_LIFETIME
