"""Finds the rows of a late write that would undo a request with a later issue time."""

import asyncio
import math
import struct
from collections.abc import Iterable, Iterator
from weakref import WeakValueDictionary

from topicring.curve.interval import KEY_BYTES
from topicring.model.descriptor import read_publisher
from topicring.model.request_id import ISSUE_TIME_BYTES, REQUEST_ID_BYTES, get_issue_time
from topicring.protocol.commands import DecodedCommand, Write
from topicring.protocol.replica_messages import NO_PUBLISHER, RowOutcome, may_delete
from topicring.protocol.request_records import SCOPE_OFFSET
from topicring.replica.state.history import RequestHistory, select_rows, split_record

# The index has two generations of this many keys, each of about 130 bytes.
GENERATION_SIZE = 16_384
# A slice of a scan ends at either bound. The delay leaves most of the leader's time to others.
SLICE_RECORD_COUNT = 1_024
SLICE_BYTES = 256 << 10
SLICE_DELAY = 0.002

_HASH_BYTES = 8  # A key ends with a digest. A collision would only refuse a row.
_CANCELLATION_DIGEST = Write(b"", b"", 1, None, NO_PUBLISHER).compute_digests()
_KEY_HASH = struct.Struct(f"{KEY_BYTES - _HASH_BYTES}x{_HASH_BYTES}s")
_DIGEST = struct.Struct(f"{len(_CANCELLATION_DIGEST)}s")


class IssueTimeIndex:
    """The latest issue times in the last deduplication records, by key.

    It is built on first use, and dropped after a generation without one. A write that is older
    than a record of its publisher outside the index needs `scan_records`.

    A record that was issued after `max_time` is from clocks that have since been corrected, and
    supersedes nothing. It hides its keys' other records in the index, so they need a scan too.
    """

    def __init__(self) -> None:
        self._history: RequestHistory | None = None
        # From a hash to a registration's time and digest, and from a hash, b"d" and a scope to a
        # deletion's time.
        self._current: dict[bytes, bytes] = {}
        self._previous: dict[bytes, bytes] = {}
        self._is_used = False
        # By scope, the highest request keys in `_current`, in `_previous`, and in neither.
        self._current_bounds: dict[bytes, bytes] = {}
        self._previous_bounds: dict[bytes, bytes] = {}
        self._omitted_bounds: dict[bytes, bytes] = {}
        self._scan_lock = asyncio.Lock()
        # Only one write of each scope waits for `_scan_lock`, so publishers are served round-robin.
        self._scope_locks: WeakValueDictionary[bytes, asyncio.Lock] = WeakValueDictionary()
        self._unscanned_keys: list[bytes] | None = None  # Of the running scan.

    def find_overtaken_rows(
        self, write: Write, history: RequestHistory, max_time: float = math.inf
    ) -> list[bool]:
        self._ensure_index(history)
        return self._compare_times(write, max_time)

    def needs_scan(self, write: Write, history: RequestHistory, max_time: float = math.inf) -> bool:
        self._ensure_index(history)
        if (
            history.newest_issue_time_ms > 1000 * max_time
            and max(self._iterate_latest_times(write, max_time)) > max_time
        ):
            return True
        bounds, last_key = self._omitted_bounds, _get_last_key(write)
        scopes = (b"", write.scope) if write.scope else bounds
        return any(bounds.get(scope, b"") > last_key for scope in scopes)

    async def scan_records(
        self, write: Write, history: RequestHistory, max_time: float = math.inf
    ) -> list[bool]:
        """Like `find_overtaken_rows`, for all records that exist when this returns."""
        matches, last_key = IssueTimeIndex(), _get_last_key(write)
        scope_lock = self._scope_locks.setdefault(write.scope, asyncio.Lock())
        async with scope_lock, self._scan_lock:
            self._ensure_index(history)
            self._unscanned_keys = unscanned_keys = list(history.records)
            try:
                while unscanned_keys:
                    keys, records, byte_count = [], [], 0
                    for _ in range(min(SLICE_RECORD_COUNT, len(unscanned_keys))):
                        key = unscanned_keys.pop()
                        if key > last_key and _may_share_keys(write, key[SCOPE_OFFSET:]):
                            keys.append(key)
                            records.append(history.records.get(key, b""))
                            if (byte_count := byte_count + len(records[-1])) >= SLICE_BYTES:
                                break
                    for index, record in select_rows(records, write.keys):
                        if get_issue_time(keys[index]) <= max_time:
                            matches._index_record(keys[index], record)
                    if unscanned_keys:
                        await asyncio.sleep(SLICE_DELAY)
            finally:
                self._unscanned_keys = None
        return matches._compare_times(write, max_time)

    def _ensure_index(self, history: RequestHistory) -> None:
        if history is not self._history:
            self._build_index(history)
        self._is_used = True

    def _compare_times(self, write: Write, max_time: float) -> list[bool]:
        own_time = get_issue_time(write.request_key)
        times = self._iterate_latest_times(write, max_time)
        return [own_time < time <= max_time for time in times]

    def _iterate_latest_times(self, write: Write, max_time: float) -> Iterator[float]:
        """Yield for each row the latest issue time of a request that it would undo, or 0."""
        hashes, digests = (
            _KEY_HASH.iter_unpack(write.keys),
            _DIGEST.iter_unpack(write.compute_digests()),
        )
        for (key_hash,), (digest,), scope in zip(hashes, digests, _list_scopes(write), strict=True):
            latest = self._get_latest(key_hash)
            if write.rows is not None:
                is_equal = latest.endswith(digest) and get_issue_time(latest) <= max_time
                latest = max(
                    b"" if is_equal else latest,  # An equal one is not undone.
                    self._get_latest(key_hash + b"d"),
                    self._get_latest(key_hash + b"d" + scope),
                )
            yield get_issue_time(latest)

    def _get_latest(self, name: bytes) -> bytes:
        return max(self._current.get(name, b""), self._previous.get(name, b""))

    def _build_index(self, history: RequestHistory) -> None:
        self._history, self._current, row_count = history, {}, 0
        for request_key in (request_keys := reversed(history.records)):
            self._index_record(request_key, history.records[request_key])
            if (row_count := row_count + history.count_record_rows(request_key)) >= GENERATION_SIZE:
                break
        self._start_generation()
        self._omitted_bounds = {}
        _raise_bounds(self._omitted_bounds, request_keys)
        history.on_record = self._add_record

    def _start_generation(self) -> None:
        _raise_bounds(self._omitted_bounds, self._previous_bounds.values())
        self._previous_bounds, self._current_bounds = self._current_bounds, {}
        self._previous, self._current = self._current, {}

    def _add_record(self, request_key: bytes, record: bytes) -> None:
        self._index_record(request_key, record)
        if self._unscanned_keys is not None:
            self._unscanned_keys.append(request_key)
            self._is_used = True
        if len(self._current) >= GENERATION_SIZE:
            self._start_generation()
            if self._history is not None and not self._is_used:
                self._history.on_record = None
                self._history, self._previous = None, {}
            self._is_used = False

    def _index_record(self, request_key: bytes, record: bytes) -> None:
        time, index = request_key[:ISSUE_TIME_BYTES], self._current
        _raise_bounds(self._current_bounds, [request_key])
        is_deletion = request_key[REQUEST_ID_BYTES] == ord("d")
        for key, outcome, digest in split_record(record):
            name = key[-_HASH_BYTES:] + b"d" * is_deletion
            if outcome != RowOutcome.APPLIED:
                if outcome != RowOutcome.ABSENT or digest == _CANCELLATION_DIGEST:
                    continue
                name += request_key[SCOPE_OFFSET:]  # Anyone may delete an absent key.
            index[name] = max(index.get(name, b""), time + digest)


def collect_overtaking_keys(write: Write, pending: Iterable[DecodedCommand]) -> bytes:
    """Return the keys of the unapplied writes with a later issue time that `write` could undo."""
    last_key = _get_last_key(write)
    return b"".join(
        each.keys
        for each in pending
        if type(each) is Write
        and each.request_key > last_key
        and _may_share_keys(write, each.scope)
        and (each.rows is not None or (write.rows is not None and may_delete(each.publisher)))
    )


def _list_scopes(write: Write) -> list[bytes]:
    """Return the scope of each row. In an administrator's registration, it is the publisher's."""
    if write.scope or (rows := write.rows) is None:
        return [write.scope] * write.row_count
    return [read_publisher(rows.payloads, offset).encode() for offset in rows.offsets[:-1].tolist()]


def _raise_bounds(bounds: dict[bytes, bytes], request_keys: Iterable[bytes]) -> None:
    for key in request_keys:
        if key > bounds.get(scope := key[SCOPE_OFFSET:], b""):
            bounds[scope] = key


def _get_last_key(write: Write) -> bytes:
    """Return a key above every UUIDv7 with the issue time of `write`."""
    return write.request_key[:ISSUE_TIME_BYTES] + b"\xff"


def _may_share_keys(write: Write, scope: bytes) -> bool:
    return not write.scope or scope in (b"", write.scope)
