"""Request deduplication, so that a delayed copy of a write never undoes a later write.

Invariant: every (request, descriptor) pair that was ever applied to an owned key either has a
record here or has an expired issue time. Both depend on the log alone, never on a local clock, so
all replicas agree.

A record also holds a digest of what the request wrote to each descriptor, which tells a retry from
another write that reuses the request id. Either changes nothing, so a record without digests leads
to the same state.
"""

import bisect
import heapq
from collections.abc import Iterable, Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.model.batch import DescriptorBatch
from topicring.model.keys import KEY_STRING
from topicring.model.request_id import ISSUE_TIME_BYTES, get_issue_time_ms
from topicring.replica.messages import RowOutcome

NOT_APPLIED = 255  # In place of a RowOutcome.

# Above a soft limit, records older than the retention are evicted; above a hard limit, any are.
# Replaying a log must evict the same records, so the limits are part of the stored format.
RETENTION_MS = 120_000
SOFT_REQUEST_LIMIT = 4_096
SOFT_ROW_LIMIT = 21_399
HARD_REQUEST_LIMIT = 262_144
HARD_ROW_LIMIT = 2_739_137
# Spreads the eviction that follows a burst over many writes.
MAX_EVICTIONS_PER_WRITE = 64
MAX_EVICTIONS_PER_COMMAND = 1024
MAX_EVICTED_SPANS = 16

TimeSpan = tuple[int, int]  # The first and the last issue time, in Unix milliseconds.

# The record of a request is its version byte and an array of `_ROW`, in key order.
_VERSION = b"\x02"
_DIGEST_BYTES = 7
_ROW = np.dtype([("key", KEY_STRING), ("outcome", np.uint8), ("digest", f"S{_DIGEST_BYTES}")])
# Version 1 has no version byte. Its length, 49 n, is a multiple of 7, which 56 n + 1 never is.
_VERSION_1_ROW = np.dtype([("key", KEY_STRING), ("outcome", np.uint8)])
_UNKNOWN_DIGEST = b""
# Per request, besides its rows: when encoded, and as Python objects.
_REQUEST_BYTES = (22, 200)


class RequestHistory:
    def __init__(self) -> None:
        self.floor = b""  # A recovery may have lost the records up to this issue time.
        # Covers all evicted records. With one upper bound instead, a record from a fast clock
        # would expire every request until real time caught up.
        self.evicted_spans: tuple[TimeSpan, ...] = ()
        self.records: dict[bytes, bytes] = {}
        self._newest_key = bytes(ISSUE_TIME_BYTES)
        self._eviction_heap: list[bytes] = []
        self._row_count = 0

    @property
    def newest_issue_time_ms(self) -> int:
        """Of any record that this process has seen, so it may differ between replicas."""
        return get_issue_time_ms(self._newest_key)

    def is_expired(self, request_key: bytes) -> bool:
        issue_time_ms = get_issue_time_ms(request_key)
        for first, last in self.evicted_spans:
            if first <= issue_time_ms <= last:
                return True
        return request_key[:ISSUE_TIME_BYTES] <= self.floor

    def raise_floor(self, floor: bytes) -> None:
        self.floor = max(self.floor, floor)

    def lower_floor(self, floor: bytes) -> None:
        self.floor = min(self.floor, floor)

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

    def get_outcomes(self, request_key: bytes, keys: bytes, digests: bytes) -> NDArray[np.uint8]:
        """Return the recorded outcome, CONFLICT or NOT_APPLIED for each key of a known request."""
        record, key_strings = self.records[request_key], np.frombuffer(keys, KEY_STRING)
        start, stop = _find_span(record, keys[:KEY_BYTES], keys[-KEY_BYTES:])
        if start == stop:
            return np.full(len(key_strings), NOT_APPLIED, np.uint8)
        rows = _decode_record(_VERSION + record[start:stop])
        nearest = rows[np.searchsorted(rows["key"], key_strings).clip(max=len(rows) - 1)]
        recorded = nearest["digest"]
        is_retry = (recorded == np.frombuffer(digests, recorded.dtype)) | (
            recorded == _UNKNOWN_DIGEST
        )
        outcomes = np.where(is_retry, nearest["outcome"], np.uint8(RowOutcome.CONFLICT))
        return np.where(nearest["key"] == key_strings, outcomes, np.uint8(NOT_APPLIED))

    def record_outcomes(
        self, request_key: bytes, keys: bytes, outcomes: bytes, digests: bytes
    ) -> None:
        self._add_record(request_key, _encode_record(keys, outcomes, digests))
        issue_time_ms = get_issue_time_ms(request_key)
        self._evict_records(issue_time_ms - RETENTION_MS, MAX_EVICTIONS_PER_WRITE)

    def has_excess_until(self, last_issue_time_ms: int) -> bool:
        """Return whether the records exceed the soft limits, and the oldest is at most this new."""
        return (
            self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_ROW_LIMIT)
            and get_issue_time_ms(self._eviction_heap[0]) <= last_issue_time_ms
        )

    def evict_records_until(self, last_issue_time_ms: int) -> None:
        self._evict_records(last_issue_time_ms, MAX_EVICTIONS_PER_COMMAND)
        if not self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_ROW_LIMIT):
            self.records = dict(self.records.items())  # Deletions do not shrink a hash table.

    def estimate_bytes(self) -> tuple[int, int]:
        """Return the records' size when encoded, and in memory."""
        row_bytes, request_count = self._row_count * _ROW.itemsize, len(self.records)
        encoded_bytes, memory_bytes = _REQUEST_BYTES
        return row_bytes + request_count * encoded_bytes, row_bytes + request_count * memory_bytes

    def import_records(self, records: dict[bytes, bytes]) -> None:
        for request_key, record in records.items():
            self._add_record(request_key, record if len(record) % 7 else _upgrade_record(record))

    def _add_record(self, request_key: bytes, record: bytes) -> None:
        previous = self.records.get(request_key, b"")
        if previous:
            record = _merge_records(previous, record)
        else:
            heapq.heappush(self._eviction_heap, request_key)
            self._newest_key = max(self._newest_key, request_key)
        self.records[request_key] = record
        self._row_count += len(record) // _ROW.itemsize - len(previous) // _ROW.itemsize

    def _evict_records(self, last_issue_time_ms: int, max_count: int) -> None:
        for _ in range(max_count):
            if not self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_ROW_LIMIT):
                return
            oldest_ms = get_issue_time_ms(self._eviction_heap[0])
            is_retained = oldest_ms > last_issue_time_ms
            if is_retained and not self._exceeds_limits(HARD_REQUEST_LIMIT, HARD_ROW_LIMIT):
                return
            oldest = heapq.heappop(self._eviction_heap)
            self._row_count -= len(self.records.pop(oldest)) // _ROW.itemsize
            self.add_evicted_spans([(oldest_ms, oldest_ms)])

    def _exceeds_limits(self, request_limit: int, row_limit: int) -> bool:
        return len(self.records) > request_limit or self._row_count > row_limit


def compute_digests(rows: DescriptorBatch) -> bytes:
    """Return the concatenated digests of the payloads. A key already determines its vector."""
    payloads = rows.payloads
    if len(rows) == 1:
        return compute_digest(payloads)
    spans = pairwise(rows.offsets.tolist())
    hashes = np.array([xxh3_64_intdigest(payloads[start:stop]) for start, stop in spans], "<u8")
    return hashes.view(np.uint8).reshape(-1, 8)[:, :_DIGEST_BYTES].tobytes()


def compute_digest(content: bytes) -> bytes:
    return xxh3_64_intdigest(content).to_bytes(8, "little")[:_DIGEST_BYTES]


def _encode_record(keys: bytes, outcomes: bytes, digests: bytes) -> bytes:
    if len(outcomes) == 1:
        return b"".join((_VERSION, keys, outcomes, digests))
    rows = np.empty(len(outcomes), _ROW)
    rows["key"] = np.frombuffer(keys, KEY_STRING)
    rows["outcome"] = np.frombuffer(outcomes, np.uint8)
    rows["digest"] = np.frombuffer(digests, _ROW["digest"])
    return _VERSION + rows.tobytes()


def _decode_record(record: bytes) -> NDArray[np.void]:
    return np.frombuffer(record, _ROW, offset=len(_VERSION))


def _find_span(record: bytes, first_key: bytes, last_key: bytes) -> tuple[int, int]:
    """Return the offsets in `record` of the rows from `first_key` to `last_key`, inclusive."""

    def get_key(offset: int) -> bytes:
        return record[offset : offset + KEY_BYTES]

    offsets = range(len(_VERSION), len(record), _ROW.itemsize)
    start = bisect.bisect_left(offsets, first_key, key=get_key)
    stop = bisect.bisect_right(offsets, last_key, start, key=get_key)
    return offsets.start + start * offsets.step, offsets.start + stop * offsets.step


def _merge_records(previous: bytes, record: bytes) -> bytes:
    """Keep the rows of `previous` for repeated keys. The chunks of a request rarely overlap."""
    added = record[len(_VERSION) :]
    start, stop = _find_span(previous, added[:KEY_BYTES], added[-_ROW.itemsize :][:KEY_BYTES])
    if start < stop:
        rows = np.frombuffer(previous[start:stop] + added, _ROW)
        added = rows[np.unique(rows["key"], return_index=True)[1]].tobytes()
    view = memoryview(previous)
    return b"".join((view[:start], added, view[stop:]))


def _upgrade_record(record: bytes) -> bytes:
    rows = np.frombuffer(record, _VERSION_1_ROW)
    digests = bytes(_DIGEST_BYTES * len(rows))  # NumPy reads each as _UNKNOWN_DIGEST.
    return _encode_record(rows["key"].tobytes(), rows["outcome"].tobytes(), digests)


def filter_records(
    records: dict[bytes, bytes], interval: Interval
) -> Iterator[tuple[bytes, bytes]]:
    """Yield the part of each record that lies in `interval`."""
    for request_key, record in records.items():
        rows = _decode_record(record)
        rows = rows[(rows["key"] >= interval.start) & (rows["key"] < interval.end)]
        if len(rows):
            yield request_key, _VERSION + rows.tobytes()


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
