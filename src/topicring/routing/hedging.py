"""When a late call is sent to a second member, and how many hedges and retries are allowed.

See journal/routing-model.md.
"""

from collections import deque

from topicring.routing.token_bucket import TokenBucket

# A slow minority of the members does not move the median call time, and a general overload does.
HEDGE_FACTOR = 1.25
# Calls that wait for a core vary widely, and hedging a third of them would add to that wait. The
# spread is the distance from the first quartile to the median, which a slow minority leaves alone.
SPREAD_FACTOR = 6.0
MAX_HEDGE_FACTOR = 4.0
# On a busy host, a burst of other work delays all calls at once, and hedges would prolong it.
# This is for each lag level.
MIN_BUSY_HEDGE_DELAY = 0.06
MEDIAN_WINDOW = 64
UPDATE_INTERVAL = 16

# One slow host of 16 takes 7%.
TOKENS_PER_REPLY = 0.2
TOKENS_PER_SECOND = 0.5
MAX_TOKENS = 100.0


class HedgeDelay:
    """Follows the median duration of the recent calls of one kind."""

    __slots__ = (
        "_min_seconds",
        "_samples_until_update",
        "durations",
        "is_large",
        "margin",
        "seconds",
    )

    def __init__(self, min_seconds: float, is_large: bool = False) -> None:
        self.is_large = is_large  # Such a call may take seconds, or have a reply of several MB.
        self.seconds = min_seconds
        self.margin = min_seconds  # For a call whose round trip has passed.
        self._min_seconds = min_seconds
        self.durations: deque[float] = deque(maxlen=MEDIAN_WINDOW)
        self._samples_until_update = 1

    def record_call(self, duration: float) -> None:
        self.durations.append(duration)
        self._samples_until_update -= 1
        if not self._samples_until_update:
            durations = sorted(self.durations)
            quartile, median = durations[len(durations) // 4], durations[len(durations) // 2]
            outlier = min(median + SPREAD_FACTOR * (median - quartile), MAX_HEDGE_FACTOR * median)
            self.seconds = max(HEDGE_FACTOR * median, outlier, self._min_seconds)
            self.margin = max(self.seconds - median, self._min_seconds)
            self._samples_until_update = min(len(durations), UPDATE_INTERVAL)


class RetryBudget(TokenBucket):
    """Hedges and retries add at most TOKENS_PER_REPLY of the answered calls, plus a constant."""

    def __init__(self, now: float) -> None:
        super().__init__(MAX_TOKENS, TOKENS_PER_SECOND, now)
        self.admitted_count = 0
        self.reply_count = 0  # Since the last `admit_call`. A reply adds to it.

    def admit_call(self, now: float, *, is_urgent: bool) -> bool:
        """Half of the tokens are for urgent calls, so that needless hedges cannot starve them."""
        self._tokens += TOKENS_PER_REPLY * self.reply_count
        self.reply_count = 0
        is_admitted = self.acquire_token(now, 0.0 if is_urgent else MAX_TOKENS / 2)
        self.admitted_count += is_admitted
        return is_admitted
