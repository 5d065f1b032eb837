"""Request deduplication, so that a delayed copy of a write never undoes a later write.

Invariant: every (request, descriptor) pair that was ever applied to an owned key either has a
record here or has an expired issue time. Both depend on the log alone, never on a local clock, so
all replicas agree.

A record also holds a digest of what the request wrote to each descriptor, which tells a retry from
another write that reuses the request id. Either changes nothing, so a record without digests leads
to the same state.

A record belongs to the scope of its publisher, and matches only that publisher's writes. One with
the empty scope, from an administrator or from protocol version 4, matches everyone's.
"""

import bisect
import heapq
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.model.keys import KEY_STRING
from topicring.model.request_id import ISSUE_TIME_BYTES, get_issue_time_ms
from topicring.protocol.replica_messages import MARKER_PUBLISHER, RowOutcome
from topicring.protocol.request_records import (
    DIGEST_BYTES,
    SCOPE_OFFSET,
    TimeSpan,
    compute_deletion_digest,
)

NOT_APPLIED = 255  # In place of a RowOutcome.
# Bounds the cost of adding to a record. One request has at most 10,001 rows.
MAX_RECORD_ROWS = 32_768

# Above a soft limit, records older than the retention are evicted. Leaders keep the records near
# the hard limits (`record_limits`), above which the commands of protocol version 4 evict any.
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


# The record of a request is its version byte and an array of `_ROW`, in key order.
_VERSION = b"\x02"
_ROW = np.dtype([("key", KEY_STRING), ("outcome", np.uint8), ("digest", f"S{DIGEST_BYTES}")])
# Version 1 has no version byte. Its length, 49 n, is a multiple of 7, which 56 n + 1 never is.
_VERSION_1_ROW = np.dtype([("key", KEY_STRING), ("outcome", np.uint8)])
_UNKNOWN_DIGEST = b""
# Per request, besides its rows: when encoded, and as Python objects.
_REQUEST_BYTES = (22, 200)


class RequestHistory:
    def __init__(self) -> None:
        self.floor = b""  # A recovery may have lost the records up to this issue time.
        self.recovery_floor = b""  # `floor` before any correction. No command depends on it.
        self._digests: dict[int, int] | None = None  # The result of `index_digests`, while in use.
        # Covers all evicted records. With one upper bound instead, a record from a fast clock
        # would expire every request until real time caught up.
        self.evicted_spans: tuple[TimeSpan, ...] = ()
        self.records: dict[bytes, bytes] = {}
        self.on_record: Callable[[bytes, bytes], None] | None = None  # Gets the added rows.
        self._newest_key = bytes(ISSUE_TIME_BYTES)
        self._eviction_heap: list[bytes] = []
        self.row_count = 0
        self._usage: dict[bytes, tuple[int, int]] = {}
        # The source markers in `records`: by key, the ascending request keys that recorded it.
        self._markers: dict[bytes, list[bytes]] = {}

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

    def may_lack_records(self, first_time_ms: int, last_time_ms: float) -> bool:
        """Return whether a record that was issued in this inclusive span may be evicted or lost."""
        return first_time_ms <= get_issue_time_ms(self.floor) or any(
            first <= last_time_ms and first_time_ms <= last for first, last in self.evicted_spans
        )

    def raise_floor(self, floor: bytes) -> None:
        if floor > self.floor:
            self.floor = self.recovery_floor = floor
            self._digests = None

    def lower_floor(self, floor: bytes) -> None:
        self.floor = min(self.floor, floor)

    def index_digests(self) -> dict[int, int]:
        """Return what was written to each key above the floor, as `pair_fingerprints` gives it.

        The digest is -1 for a key with different writes.
        """
        if self._digests is None:
            self._digests = {}
            for request_key, record in self.records.items():
                if request_key[:ISSUE_TIME_BYTES] > self.floor:
                    _add_digests(self._digests, record)
        return self._digests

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

    def get_usage(self, scope: bytes) -> tuple[int, int]:
        """Return the number of records that `scope` has, and the number of their rows."""
        return self._usage.get(scope, (0, 0))

    def has_marker(self, key: bytes, first_time_ms: int, last_time_ms: float) -> bool:
        """Return whether `key` has a source marker that was issued in this inclusive span."""
        request_keys = self._markers.get(key, ())
        index = bisect.bisect_left(request_keys, first_time_ms, key=get_issue_time_ms)
        return index < len(request_keys) and get_issue_time_ms(request_keys[index]) <= last_time_ms

    def count_record_rows(self, request_key: bytes) -> int:
        return len(self.records.get(request_key, b"")) // _ROW.itemsize

    def find_records(self, request_key: bytes, is_scope_unknown: bool) -> list[bytes]:
        """Return the records that an earlier copy of a request, or its cancellation, may have."""
        prefix = request_key[:SCOPE_OFFSET]
        scopes = self._usage if is_scope_unknown else {b"", request_key[SCOPE_OFFSET:]}
        return [record for scope in scopes if (record := self.records.get(prefix + scope))]

    def record_outcomes(
        self,
        request_key: bytes,
        keys: bytes,
        outcomes: bytes,
        digests: bytes,
        last_issue_time_ms: int | None,
    ) -> None:
        """Also evict up to `last_issue_time_ms`, or if it is None, as protocol version 4 does."""
        self._add_record(request_key, _encode_record(keys, outcomes, digests))
        is_strict = last_issue_time_ms is not None
        if last_issue_time_ms is None:
            last_issue_time_ms = get_issue_time_ms(request_key) - RETENTION_MS
        self._evict_records(last_issue_time_ms, MAX_EVICTIONS_PER_WRITE, is_strict)

    def has_excess_until(self, last_issue_time_ms: int) -> bool:
        """Return whether the records exceed the soft limits, and the oldest is at most this new."""
        return (
            self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_ROW_LIMIT)
            and get_issue_time_ms(self._eviction_heap[0]) <= last_issue_time_ms
        )

    def evict_records_until(self, last_issue_time_ms: int, is_strict: bool) -> None:
        self._evict_records(last_issue_time_ms, MAX_EVICTIONS_PER_COMMAND, is_strict)
        if not self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_ROW_LIMIT):
            self.records = dict(self.records.items())  # Deletions do not shrink a hash table.

    def estimate_bytes(self, scope: bytes | None = None) -> tuple[int, int]:
        """Return the size of the records of `scope`, or of all, when encoded and in memory."""
        request_count, row_count = (
            (len(self.records), self.row_count) if scope is None else self.get_usage(scope)
        )
        row_bytes = row_count * _ROW.itemsize
        encoded_bytes, memory_bytes = _REQUEST_BYTES
        return row_bytes + request_count * encoded_bytes, row_bytes + request_count * memory_bytes

    def import_records(self, records: dict[bytes, bytes]) -> None:
        for request_key, record in records.items():
            self._add_record(request_key, record if len(record) % 7 else _upgrade_record(record))

    def _add_record(self, request_key: bytes, record: bytes) -> None:
        if self._digests is not None:
            _add_digests(self._digests, record)
            age_ms = get_issue_time_ms(request_key) - get_issue_time_ms(self.recovery_floor)
            if age_ms > 2 * RETENTION_MS:
                self._digests = None
        if self.on_record:
            self.on_record(request_key, record)
        for key in _find_marker_keys(record):
            request_keys = self._markers.setdefault(key, [])
            index = bisect.bisect_left(request_keys, request_key)
            if request_keys[index : index + 1] != [request_key]:
                request_keys.insert(index, request_key)
        previous = self.records.get(request_key, b"")
        if previous:
            record = _merge_records(previous, record)
        else:
            heapq.heappush(self._eviction_heap, request_key)
            self._newest_key = max(self._newest_key, request_key)
        self.records[request_key] = record
        added_row_count = len(record) // _ROW.itemsize - len(previous) // _ROW.itemsize
        self._add_usage(request_key[SCOPE_OFFSET:], int(not previous), added_row_count)

    def _add_usage(self, scope: bytes, request_count: int, row_count: int) -> None:
        self.row_count += row_count
        old_request_count, old_row_count = self.get_usage(scope)
        if old_request_count + request_count:
            self._usage[scope] = old_request_count + request_count, old_row_count + row_count
        else:
            del self._usage[scope]

    def _evict_records(self, last_issue_time_ms: int, max_count: int, is_strict: bool) -> None:
        for _ in range(max_count):
            if not self._exceeds_limits(SOFT_REQUEST_LIMIT, SOFT_ROW_LIMIT):
                return
            oldest_ms = get_issue_time_ms(self._eviction_heap[0])
            if oldest_ms > last_issue_time_ms and (
                is_strict or not self._exceeds_limits(HARD_REQUEST_LIMIT, HARD_ROW_LIMIT)
            ):
                return
            oldest = heapq.heappop(self._eviction_heap)
            self._add_usage(oldest[SCOPE_OFFSET:], -1, -self.count_record_rows(oldest))
            for key in _find_marker_keys(self.records.pop(oldest)):
                self._markers[key].remove(oldest)
                if not self._markers[key]:
                    del self._markers[key]
            self.add_evicted_spans([(oldest_ms, oldest_ms)])

    def _exceeds_limits(self, request_limit: int, row_limit: int) -> bool:
        return len(self.records) > request_limit or self.row_count > row_limit


def get_outcomes(record: bytes, keys: bytes, digests: bytes) -> NDArray[np.uint8]:
    """Return the recorded outcome, CONFLICT or NOT_APPLIED for each key."""
    key_strings = np.frombuffer(keys, KEY_STRING)
    nearest = _decode_record(record).take(_search_record(record, key_strings), mode="clip")
    recorded = nearest["digest"]
    is_retry = (recorded == np.frombuffer(digests, recorded.dtype)) | (recorded == _UNKNOWN_DIGEST)
    outcomes = np.where(is_retry, nearest["outcome"], np.uint8(RowOutcome.CONFLICT))
    return np.where(nearest["key"] == key_strings, outcomes, np.uint8(NOT_APPLIED))


_MARKER_DIGEST = compute_deletion_digest(MARKER_PUBLISHER)


def _find_marker_keys(record: bytes) -> list[bytes]:
    if _MARKER_DIGEST not in record:
        return []
    return [key for key, _, digest in split_record(record) if digest == _MARKER_DIGEST]


def list_fingerprints(keys: bytes) -> list[int]:
    """Return the last 8 bytes of each key, which are part of a hash."""
    fingerprints: list[int] = np.frombuffer(keys, "<u8").reshape(-1, KEY_BYTES // 8)[:, -1].tolist()
    return fingerprints


def pair_fingerprints(keys: bytes, digests: bytes) -> Iterator[tuple[int, int]]:
    """Yield the fingerprint and the digest of each key."""
    values = map(int.from_bytes, np.frombuffer(digests, _ROW["digest"]).tolist())
    return zip(list_fingerprints(keys), values, strict=True)


def _add_digests(digests: dict[int, int], record: bytes) -> None:
    rows = _decode_record(record)
    rows = rows[rows["outcome"] != RowOutcome.FORBIDDEN]
    for key, digest in pair_fingerprints(rows["key"].tobytes(), rows["digest"].tobytes()):
        if digests.setdefault(key, digest) != digest:
            digests[key] = -1


def _encode_record(keys: bytes, outcomes: bytes, digests: bytes) -> bytes:
    if len(outcomes) == 1:
        return b"".join((_VERSION, keys, outcomes, digests))
    rows = np.empty(len(outcomes), _ROW)
    rows["key"] = np.frombuffer(keys, KEY_STRING)
    rows["outcome"] = np.frombuffer(outcomes, np.uint8)
    rows["digest"] = np.frombuffer(digests, _ROW["digest"])
    return _VERSION + rows.tobytes()


def split_record(record: bytes) -> Iterator[tuple[bytes, int, bytes]]:
    """Yield the key, the outcome and the digest of each row."""
    return struct.iter_unpack(f"{KEY_BYTES}sB{DIGEST_BYTES}s", record[len(_VERSION) :])


def select_rows(records: Sequence[bytes], keys: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the index of each record that has some of the ascending `keys`, and that part of it."""
    joined = b"".join([_VERSION, *(record[len(_VERSION) :] for record in records)])
    rows, key_strings = _decode_record(joined), np.frombuffer(keys, KEY_STRING)
    nearest = key_strings.take(key_strings.searchsorted(rows["key"]), mode="clip")
    indices = np.flatnonzero(nearest == rows["key"])
    ends = np.cumsum([len(record) // _ROW.itemsize for record in records])
    owners = ends.searchsorted(indices, "right")
    for index in np.unique(owners).tolist():
        yield index, _VERSION + rows[indices[owners == index]].tobytes()


def _decode_record(record: bytes) -> NDArray[np.void]:
    return np.frombuffer(record, _ROW, offset=len(_VERSION))


def _view_row_strings(record: bytes) -> NDArray[np.bytes_]:
    """Unlike the key field, these are contiguous, so a search does not copy them."""
    return np.frombuffer(record, f"S{_ROW.itemsize}", offset=len(_VERSION))


def _search_record(record: bytes, key_strings: NDArray[np.bytes_]) -> NDArray[np.intp]:
    """Return the number of rows below each key."""
    return _view_row_strings(record).searchsorted(key_strings)


def _merge_records(previous: bytes, record: bytes) -> bytes:
    """Keep the rows of `previous` for repeated keys."""
    keys = _decode_record(record)["key"]
    indices = _search_record(previous, keys)
    is_new = _decode_record(previous).take(indices, mode="clip")["key"] != keys
    added = _view_row_strings(record)[is_new]
    return b"".join((_VERSION, np.insert(_view_row_strings(previous), indices[is_new], added).data))


def _upgrade_record(record: bytes) -> bytes:
    rows = np.frombuffer(record, _VERSION_1_ROW)
    digests = bytes(DIGEST_BYTES * len(rows))  # NumPy reads each as _UNKNOWN_DIGEST.
    return _encode_record(rows["key"].tobytes(), rows["outcome"].tobytes(), digests)


def filter_records(
    records: dict[bytes, bytes], interval: Interval
) -> Iterator[tuple[bytes, bytes]]:
    """Yield the part of each record that lies in `interval`.

    A longer record than MAX_RECORD_ROWS, which 0.4.0 could store, comes in several parts.
    """
    for request_key, record in records.items():
        rows = _decode_record(record)
        rows = rows[(rows["key"] >= interval.start) & (rows["key"] < interval.end)]
        for start in range(0, len(rows), MAX_RECORD_ROWS):
            yield request_key, _VERSION + rows[start : start + MAX_RECORD_ROWS].tobytes()


def group_records(
    records: Iterable[tuple[bytes, bytes]], max_bytes: int
) -> Iterator[dict[bytes, bytes]]:
    """Yield `records` in groups that exceed `max_bytes` by one record at most."""
    group: dict[bytes, bytes] = {}
    byte_count = 0
    for request_key, record in records:
        if byte_count >= max_bytes or request_key in group:
            yield group
            group, byte_count = {}, 0
        group[request_key] = record
        byte_count += len(request_key) + len(record)
    if group:
        yield group
