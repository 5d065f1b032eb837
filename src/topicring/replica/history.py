"""Request deduplication, so that a delayed copy of a write never undoes a later write.

Invariant: every (request, descriptor) pair that was ever applied to an owned key either has a
record here or has an expired issue time. Both depend on the log alone, never on a local clock, so
all replicas agree.
"""

import heapq
from collections.abc import Iterable, Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import Interval
from topicring.model.keys import KEY_STRING
from topicring.model.request_id import ISSUE_TIME_BYTES, get_issue_time_ms

NOT_APPLIED = 255  # In place of a RowOutcome.

# Above a soft limit, records older than the retention are evicted; above a hard limit, any are.
RETENTION_MS = 120_000
SOFT_REQUEST_LIMIT = 4_096
SOFT_BYTE_LIMIT = 1 << 20
HARD_REQUEST_LIMIT = 262_144
HARD_BYTE_LIMIT = 128 << 20
# Spreads the eviction that follows a burst over many writes.
MAX_EVICTIONS_PER_WRITE = 64
MAX_EVICTED_SPANS = 16

TimeSpan = tuple[int, int]  # The first and the last issue time, in Unix milliseconds.

# The record of a request is an array of these, in key order.
_ROW = np.dtype([("key", KEY_STRING), ("outcome", np.uint8)])


class RequestHistory:
    def __init__(self) -> None:
        self.floor = b""  # A recovery may have lost the records up to this issue time.
        # Covers all evicted records. With one upper bound instead, a record from a fast clock
        # would expire every request until real time caught up.
        self.evicted_spans: tuple[TimeSpan, ...] = ()
        self.records: dict[bytes, bytes] = {}
        self._eviction_heap: list[bytes] = []
        self._byte_count = 0

    def is_expired(self, request_key: bytes) -> bool:
        issue_time_ms = get_issue_time_ms(request_key)
        for first, last in self.evicted_spans:
            if first <= issue_time_ms <= last:
                return True
        return request_key[:ISSUE_TIME_BYTES] <= self.floor

    def raise_floor(self, floor: bytes) -> None:
        self.floor = max(self.floor, floor)

    def add_evicted_spans(self, spans: Iterable[TimeSpan]) -> None:
        """Merge spans across gaps up to RETENTION_MS, then across the narrowest other gaps."""
        merged: list[TimeSpan] = []
        for first, last in sorted((*self.evicted_spans, *spans)):
            if merged and first - merged[-1][1] <= RETENTION_MS:
                merged[-1] = merged[-1][0], max(merged[-1][1], last)
            else:
                merged.append((first, last))
        while len(merged) > MAX_EVICTED_SPANS:
            gaps = [later[0] - earlier[1] for earlier, later in pairwise(merged)]
            index = gaps.index(min(gaps))
            merged[index : index + 2] = [(merged[index][0], merged[index + 1][1])]
        self.evicted_spans = tuple(merged)

    def get_outcomes(self, request_key: bytes, keys: bytes) -> NDArray[np.uint8]:
        """Return the recorded outcome, or NOT_APPLIED, for each key of a recorded request."""
        rows = np.frombuffer(self.records[request_key], _ROW)
        key_strings = np.frombuffer(keys, KEY_STRING)
        nearest = rows[np.searchsorted(rows["key"], key_strings).clip(max=len(rows) - 1)]
        return np.where(nearest["key"] == key_strings, nearest["outcome"], np.uint8(NOT_APPLIED))

    def record_outcomes(self, request_key: bytes, keys: bytes, outcomes: bytes) -> None:
        record = keys + outcomes if len(outcomes) == 1 else _encode_record(keys, outcomes)
        self._add_record(request_key, record)
        self._evict_records(get_issue_time_ms(request_key))

    def import_records(self, records: dict[bytes, bytes]) -> None:
        for request_key, record in records.items():
            self._add_record(request_key, record)

    def _add_record(self, request_key: bytes, record: bytes) -> None:
        previous = self.records.get(request_key, b"")
        if previous:
            rows = np.frombuffer(previous + record, _ROW)
            record = rows[np.unique(rows["key"], return_index=True)[1]].tobytes()
        else:
            heapq.heappush(self._eviction_heap, request_key)
        self.records[request_key] = record
        self._byte_count += len(record) - len(previous)

    def _evict_records(self, now_ms: int) -> None:
        for _ in range(MAX_EVICTIONS_PER_WRITE):
            if not self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_BYTE_LIMIT):
                return
            oldest_ms = get_issue_time_ms(self._eviction_heap[0])
            is_retained = now_ms - oldest_ms < RETENTION_MS
            if is_retained and not self._exceeds_limits(HARD_REQUEST_LIMIT, HARD_BYTE_LIMIT):
                return
            oldest = heapq.heappop(self._eviction_heap)
            self._byte_count -= len(self.records.pop(oldest))
            self.add_evicted_spans([(oldest_ms, oldest_ms)])

    def _exceeds_limits(self, request_limit: int, byte_limit: int) -> bool:
        return len(self.records) > request_limit or self._byte_count > byte_limit


def _encode_record(keys: bytes, outcomes: bytes) -> bytes:
    rows = np.empty(len(outcomes), _ROW)
    rows["key"] = np.frombuffer(keys, KEY_STRING)
    rows["outcome"] = np.frombuffer(outcomes, np.uint8)
    return rows.tobytes()


def filter_records(
    records: dict[bytes, bytes], interval: Interval
) -> Iterator[tuple[bytes, bytes]]:
    """Yield the part of each record that lies in `interval`."""
    for request_key, record in records.items():
        rows = np.frombuffer(record, _ROW)
        rows = rows[(rows["key"] >= interval.start) & (rows["key"] < interval.end)]
        if len(rows):
            yield request_key, rows.tobytes()


def group_records(
    records: Iterable[tuple[bytes, bytes]], max_bytes: int
) -> Iterator[dict[bytes, bytes]]:
    """Yield `records` in groups that exceed `max_bytes` by one record at most."""
    group: dict[bytes, bytes] = {}
    byte_count = 0
    for request_key, record in records:
        group[request_key] = record
        byte_count += len(request_key) + len(record)
        if byte_count >= max_bytes:
            yield group
            group, byte_count = {}, 0
    if group:
        yield group
