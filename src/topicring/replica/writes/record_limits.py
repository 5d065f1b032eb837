"""What a leader lets one publisher add to a range's deduplication records.

Records are never evicted early, so a full history must refuse writes. These limits make it refuse
only the publishers that filled it.
"""

import math
from collections.abc import Iterable

from topicring.model.errors import OverloadedError
from topicring.model.keys import split_keys
from topicring.protocol.commands import DecodedCommand, Write
from topicring.replica.state.history import RETENTION_MS, RequestHistory
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.record_run import PART_MEMORY_BYTES, ROW_MEMORY_BYTES
from topicring.runtime.environment import Runtime

# A publisher may hold this multiple of the memory that is still free, so 80% if it is alone.
MAX_USED_TO_FREE_RATIO = 4.0
# Once it holds more than is free, it may add this share of both in each retention period. So it is
# slowed until its older records expire, and does not reach the ratio above.
PACED_SHARE = 0.25
# It may always hold this much, which covers the records that the soft limits never evict.
GUARANTEED_BYTES = 2 << 20
_MAX_BURST_DURATION = 5.0  # A refused batch can take that long to return.

# An id that deletes nothing takes 100 to 300 bytes of a full range's margin.
_MARGIN_BYTES_PER_ID = 1024
_PUBLISHERS_PER_ALLOWANCE = 3
_MIN_EARLY_MARGIN_BYTES = 1 << 20
_ALLOWANCE_PERIOD = 2 * RETENTION_MS / 1000  # An idle group has evicted the records by then.
# A deleted descriptor frees more than the two guard keys of its deletion by source take.
_REFUNDED_KEYS_PER_MATCH = 2
# Up to this share of its own allowance, a publisher is not refused for what others have used.
_GUARANTEED_ALLOWANCE_SHARE = 0.01
# A repeat grows only the log, which checkpoints trim at this rate.
_REPEATED_KEYS_PER_SECOND = 20_000


def _estimate_index_bytes(request_count: int, row_count: int) -> int:
    return request_count * PART_MEMORY_BYTES + row_count * ROW_MEMORY_BYTES


def compute_early_margin(spare_bytes: int, key_count: int) -> int:
    """Return the bytes that size the allowance of a range that is not yet full.

    One request always fits an unused allowance, because small records are kept indefinitely.
    """
    request_bytes = (_PUBLISHERS_PER_ALLOWANCE + 1) * _MARGIN_BYTES_PER_ID * key_count
    return max(spare_bytes, request_bytes, _MIN_EARLY_MARGIN_BYTES)


def count_matched_keys(
    state: RangeState, pending: Iterable[DecodedCommand], deletion: Write, new_keys: bytes
) -> int:
    """Return how many descriptors the `new_keys` of `deletion` would remove."""
    rows = state.table.select_keys(new_keys)
    keys = split_keys(rows.gather_key_data())
    matched_keys = {
        key
        for key, publisher in zip(keys, rows.gather_publishers(), strict=True)
        if deletion.publisher in (None, publisher)
    }
    span = deletion.get_span()
    for command in pending:
        if isinstance(command, Write) and not command.rows and command.get_span().overlaps(span):
            for other in command.split_requests():
                if other.publisher == deletion.publisher:
                    matched_keys.difference_update(split_keys(other.keys))
    return len(matched_keys)


class RecordLimiter:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._paced_until = self._repeats_paced_until = -math.inf
        # When each scope's allowance is whole again. None is the range's.
        self._refill_times: dict[bytes | None, float] = {}

    def acquire_share(self, records: RequestHistory, write: Write, free_bytes: float) -> bool:
        """Return whether `write` may add its record now, if all can grow by `free_bytes`."""
        used_bytes = _estimate_index_bytes(*records.get_usage(write.scope))
        if used_bytes <= max(GUARANTEED_BYTES, free_bytes):
            return True
        now = self._runtime.get_time()
        if used_bytes > MAX_USED_TO_FREE_RATIO * free_bytes or self._paced_until > now:
            return False
        rate = PACED_SHARE * (used_bytes + free_bytes) / (RETENTION_MS / 1000)
        duration = _estimate_index_bytes(1, write.row_count) / rate
        self._paced_until = max(self._paced_until, now - _MAX_BURST_DURATION) + duration
        return True

    def admit_repeated_keys(self, key_count: int) -> None:
        """Limit the rate at which a full range logs keys that have a record already."""
        now = self._runtime.get_time()
        start_time = max(self._repeats_paced_until, now - 1)
        if key_count and start_time > now:
            raise OverloadedError("the range is nearly full, and takes repeated deletions slowly")
        self._repeats_paced_until = start_time + key_count / _REPEATED_KEYS_PER_SECOND

    def acquire_unmatched_keys(
        self, scope: bytes, key_count: int, matched_count: int, margin_bytes: int
    ) -> bool:
        """Return whether a full range may record `key_count` keys that free no space."""
        now = self._runtime.get_time()
        times = {refill_key: time for refill_key, time in self._refill_times.items() if time > now}
        net_count = key_count - _REFUNDED_KEYS_PER_MATCH * matched_count
        duration = _ALLOWANCE_PERIOD * net_count * _MARGIN_BYTES_PER_ID / max(margin_bytes, 1)
        times[None] = times.get(None, now) + duration
        times[scope] = times.get(scope, now) + _PUBLISHERS_PER_ALLOWANCE * duration
        is_guaranteed = times[scope] <= now + _GUARANTEED_ALLOWANCE_SHARE * _ALLOWANCE_PERIOD
        is_exceeded = max(times[None], times[scope]) > now + _ALLOWANCE_PERIOD
        if net_count > 0 and is_exceeded and not is_guaranteed:
            return False
        self._refill_times = times
        return True
