"""How many bytes a client's writes send: the size of a batch, and the retries after refusals.

Both are thread-safe without a lock: a lost update only misjudges one request.
See journal/link-flow-control.md.
"""

import math

from topicring.model.api import RegisterRequest

# Four of them leave a 10 Mbit/s uplink, and commit on a range with such links, within one attempt.
INITIAL_BATCH_BYTES = 1 << 20
MIN_BATCH_BYTES = 128 << 10
MAX_BATCH_BYTES = 10 << 20  # A peer accepts that well within a deadline.
TARGET_BATCH_DURATION = 5.0  # A third of an attempt.
MAX_BATCH_GROWTH = 8
BATCH_SIZE_LIFETIME = 30.0
_COORDINATE_BYTES = 20  # As JSON.
_ROW_OVERHEAD_BYTES = 40

# Retries after overload refusals may send as many bytes as were saved, and this many each second.
MIN_RETRY_BYTES_PER_SECOND = 128 << 10
MAX_RETRY_CREDIT_BYTES = 4 << 20
MIN_REQUEST_BYTES = 1024  # With its headers, and those of its packets.


def estimate_item_bytes(item: RegisterRequest | str) -> int:
    """Return about the JSON bytes of a row, whose metadata is encoded already, or of an id."""
    if not isinstance(item, RegisterRequest):
        return 2 * _ROW_OVERHEAD_BYTES
    text_bytes = len(item.source) + len(item.metadata or ())
    return _ROW_OVERHEAD_BYTES + text_bytes + _COORDINATE_BYTES * len(item.vector)


class BatchSizer:
    """Sizes batches to take TARGET_BATCH_DURATION, whichever link or range limits their rate."""

    def __init__(self) -> None:
        self._max_bytes = INITIAL_BATCH_BYTES
        self._expiry = -math.inf

    def get_max_bytes(self, now: float) -> int:
        if now >= self._expiry:
            self._max_bytes = INITIAL_BATCH_BYTES
        return self._max_bytes

    def record_duration(self, byte_count: int, duration: float, is_saved: bool, now: float) -> None:
        """A batch of `byte_count` has taken `duration` so far."""
        max_bytes = self.get_max_bytes(now)
        ratio = TARGET_BATCH_DURATION / max(duration, TARGET_BATCH_DURATION / MAX_BATCH_GROWTH)
        if ratio < 1:
            max_bytes = min(max_bytes, int(ratio * byte_count))
        elif is_saved:
            max_bytes = max(max_bytes, int(ratio * byte_count))
        self._max_bytes = min(max(max_bytes, MIN_BATCH_BYTES), MAX_BATCH_BYTES)
        self._expiry = now + BATCH_SIZE_LIFETIME


class RetryAllowance:
    """Without it, each refused write would add its retries to the load that has caused that."""

    def __init__(self) -> None:
        self._credit_bytes = 0.0
        self._refill_time = -math.inf

    def deposit_bytes(self, byte_count: int) -> None:
        """Record a body that was saved."""
        self._credit_bytes += max(byte_count, MIN_REQUEST_BYTES)

    def withdraw_bytes(self, byte_count: int, now: float) -> bool:
        """Return whether a retry may be sent now. However large, one may be sent each second."""
        refill_bytes = MIN_RETRY_BYTES_PER_SECOND * max(now - self._refill_time, 0.0)
        credit_bytes = min(self._credit_bytes + refill_bytes, MAX_RETRY_CREDIT_BYTES)
        if is_allowed := credit_bytes > 0:
            credit_bytes -= max(byte_count, MIN_REQUEST_BYTES)
        self._credit_bytes, self._refill_time = max(credit_bytes, -MIN_RETRY_BYTES_PER_SECOND), now
        return is_allowed
