"""What a leader lets one publisher add to a range's deduplication records.

Records are never evicted early, so a full history must refuse writes. These limits make it refuse
only the publishers that filled it.
"""

import math
from collections.abc import Iterable

from topicring.model.descriptor import read_publisher
from topicring.model.errors import OverloadedError
from topicring.model.keys import split_keys
from topicring.protocol.commands import DecodedCommand, Write
from topicring.replica.state import history
from topicring.replica.state.history import RETENTION_MS, RequestHistory
from topicring.replica.state.range_state import RangeState
from topicring.runtime.environment import Runtime

# A publisher may hold this multiple of what is still free, so 80% of a limit if it is alone.
MAX_USED_TO_FREE_RATIO = 4.0
# Of a limit. A publisher may always hold this much: a merge can add two full histories.
GUARANTEED_SHARE = 1 / 64
# Above this ratio, batches are slowed enough to stay within the share until older records expire.
# Otherwise a large load would be refused for longer than its client retries.
PACED_USED_TO_FREE_RATIO = 1.4
PACED_ROWS_PER_SECOND = 4_500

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


def exceeds_share(records: RequestHistory, scope: bytes) -> bool:
    request_count, row_count = records.get_usage(scope)
    return _exceeds_ratio(
        request_count, len(records.records), history.HARD_REQUEST_LIMIT, MAX_USED_TO_FREE_RATIO
    ) or _exceeds_ratio(
        row_count, records.row_count, history.HARD_ROW_LIMIT, MAX_USED_TO_FREE_RATIO
    )


def _exceeds_ratio(own_count: int, total_count: int, limit: int, ratio: float) -> bool:
    return own_count > max(GUARANTEED_SHARE * limit, ratio * (limit - total_count))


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
    rows = state.table.get_rows(new_keys)
    matched_keys = {
        key
        for key, offset in zip(split_keys(rows.key_data), rows.offsets.tolist(), strict=False)
        if deletion.publisher in (None, read_publisher(rows.payloads, offset))
    }
    span = deletion.get_span()
    for each in pending:
        if (
            isinstance(each, Write)
            and (each.rows, each.publisher) == (None, deletion.publisher)
            and each.get_span().overlaps(span)
        ):
            matched_keys.difference_update(split_keys(each.keys))
    return len(matched_keys)


class RecordLimiter:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._paced_until = self._repeats_paced_until = -math.inf
        # When each scope's allowance is whole again. None is the range's.
        self._refill_times: dict[bytes | None, float] = {}

    def reserve_rows(self, records: RequestHistory, write: Write, max_delay: float) -> float:
        """Return the seconds for which a batch must wait."""
        _, row_count = records.get_usage(write.scope)
        if not _exceeds_ratio(
            row_count, records.row_count, history.HARD_ROW_LIMIT, PACED_USED_TO_FREE_RATIO
        ):
            return 0.0
        now = self._runtime.get_time()
        delay = max(0.0, self._paced_until - now)
        if delay > max_delay:
            raise OverloadedError(
                f"the publisher has recently written {row_count:,} rows to the range, which now "
                f"accepts {PACED_ROWS_PER_SECOND:,} a second from it"
            )
        self._paced_until = now + delay + write.row_count / PACED_ROWS_PER_SECOND
        return delay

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
        times = {each: time for each, time in self._refill_times.items() if time > now}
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
