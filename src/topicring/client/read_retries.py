"""Bounds the retries of one client's refused reads: their rate, and their backlog.

A refusal costs a peer CPU and bandwidth, so unlimited retries leave it none for answers. A retry
therefore waits for a token, and answers earn the tokens. Under a lasting overload, retries only
change which reads fail, and their backlog would outlast it. So few reads may then wait at all.
"""

import contextlib
import math
from collections.abc import Iterator

MAX_TOKENS = 100
TOKENS_PER_SECOND = 5  # More than a sequential caller uses.
TOKENS_PER_ANSWER = 2  # Above 1, so that the retries of a burst speed up while they succeed.
MAX_WAITING_READS = 16
BACKLOG_LIMIT_DURATION = 10.0  # After the last read that was refused until its deadline.


class ReadRetryLimiter:
    """Thread-safe without a lock: a lost update only misjudges one retry."""

    def __init__(self) -> None:
        self._token_count: float = MAX_TOKENS
        self._refill_time = self._backlog_limit_expiry = -math.inf
        self._waiters: set[object] = set()

    def record_answers(self, count: int) -> None:
        """A negative `count` takes back a response that has turned out to be a refusal."""
        self._token_count += TOKENS_PER_ANSWER * count

    def record_failure(self, now: float) -> None:
        """Record that a read was refused until its deadline."""
        self._backlog_limit_expiry = now + BACKLOG_LIMIT_DURATION

    def try_take_token(self, now: float) -> bool:
        refill_count = TOKENS_PER_SECOND * (now - self._refill_time)
        token_count, self._refill_time = min(self._token_count + refill_count, MAX_TOKENS), now
        has_token = token_count >= 1
        self._token_count = token_count - has_token
        return has_token

    @contextlib.contextmanager
    def enqueue_read(self, now: float) -> Iterator[bool]:
        """Enclose a read's wait for its retry. Yield whether it may wait."""
        self._waiters.add(waiter := object())
        try:
            yield now >= self._backlog_limit_expiry or len(self._waiters) <= MAX_WAITING_READS
        finally:
            self._waiters.remove(waiter)
