"""Bounds the backlog of refused reads that a lasting overload leaves in one client.

Retries hide a burst, but under a lasting overload they only change which reads fail. Their backlog
then drains with the ring's spare capacity alone, long after the overload has ended.
"""

import math

MAX_RETRYING_READS = 16
LIMIT_DURATION = 10.0  # After the last read whose retries were in vain.


class ReadRetryLimiter:
    """Thread-safe without a lock: a lost update admits one more retry."""

    def __init__(self) -> None:
        self._retrying_calls: set[object] = set()
        self._expiry = -math.inf

    def try_admit_retry(self, call: object, now: float) -> bool:
        """Return whether `call` may retry a 429. It counts until `release_call`."""
        self._retrying_calls.add(call)
        return now >= self._expiry or len(self._retrying_calls) <= MAX_RETRYING_READS

    def record_failure(self, now: float) -> None:
        """Record that a read was refused until its deadline."""
        self._expiry = now + LIMIT_DURATION

    def release_call(self, call: object) -> None:
        self._retrying_calls.discard(call)
