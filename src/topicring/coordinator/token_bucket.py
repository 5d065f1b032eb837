"""A rate limit that allows a burst."""


class TokenBucket:
    def __init__(self, capacity: float, tokens_per_second: float, now: float) -> None:
        self._capacity = capacity
        self._rate = tokens_per_second
        self._full_time = now  # When the bucket is full again.

    def has_token(self, now: float) -> bool:
        return (self._full_time - now) * self._rate <= self._capacity - 1

    def acquire_token(self, now: float) -> bool:
        if has_token := self.has_token(now):
            self._full_time = max(self._full_time, now) + 1 / self._rate
        return has_token
