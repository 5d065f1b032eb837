"""A rate limit that allows a burst."""


class TokenBucket:
    def __init__(self, capacity: float, tokens_per_second: float, now: float) -> None:
        self._capacity = capacity
        self._rate = tokens_per_second
        self._tokens = capacity  # As of `_refill_time`. The next refill discards any excess.
        self._refill_time = now

    def has_token(self, now: float, reserved_tokens: float = 0.0) -> bool:
        """Return whether a token is available in addition to `reserved_tokens`."""
        refill = (now - self._refill_time) * self._rate
        self._tokens, self._refill_time = min(self._tokens + refill, self._capacity), now
        return self._tokens >= reserved_tokens + 1

    def acquire_token(self, now: float, reserved_tokens: float = 0.0) -> bool:
        if has_token := self.has_token(now, reserved_tokens):
            self._tokens -= 1
        return has_token
