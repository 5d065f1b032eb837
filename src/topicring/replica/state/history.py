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

import heapq
import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from topicring.index.key_index import hash_keys
from topicring.model.request_id import ISSUE_TIME_BYTES, get_issue_time_ms
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import RowOutcome
from topicring.protocol.request_records import (
    RECORD_ROW_BYTES,
    SCOPE_OFFSET,
    UNKNOWN_DIGEST,
    RecordRows,
    TimeSpan,
    decode_digests,
    extract_rows,
)
from topicring.replica.state import record_run
from topicring.replica.state.history_capture import CapturedRun, HistoryCapture, decode_runs
from topicring.replica.state.record_run import (
    BlockLocation,
    KeyRecords,
    Part,
    RecordBlock,
    RecordRun,
)
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import Content, StoredFile

NOT_APPLIED = 255  # In place of a RowOutcome.
# Bounds the size of a record in a handoff. One request has at most 10,001 rows.
MAX_RECORD_ROWS = 32_768

# Replaying a log must evict the same records, so these limits are part of the stored format.
# Above a soft limit, records older than the retention are evicted.
RETENTION_MS = 120_000
SOFT_REQUEST_LIMIT = 4_096
SOFT_ROW_LIMIT = 21_399
# Above a hard limit, the commands of protocol version 4 evict any. Later commands ignore them.
HARD_REQUEST_LIMIT = 262_144
HARD_ROW_LIMIT = 2_739_137
# Spreads the eviction that follows a burst over many writes.
MAX_EVICTIONS_PER_WRITE = 64
MAX_EVICTIONS_PER_COMMAND = 1024
MAX_EVICTED_SPANS = 16

_Part = tuple[RecordRun, int]
# The last issue time that it may evict, its most requests, and the request count and the row count
# that later writes have already added.
_Eviction = tuple[int, int, int, int]


class RequestHistory:
    def __init__(self) -> None:
        self.floor = b""  # A recovery may have lost the records up to this issue time.
        self.recovery_floor = b""  # `floor` before any correction. No command depends on it.
        # Covers all evicted records. With one upper bound instead, a record from a fast clock
        # would expire every request until real time caught up.
        self.evicted_spans: tuple[TimeSpan, ...] = ()
        self.request_count = self.row_count = 0
        # Of the entries whose rows `find_records` no longer has. It differs between replicas.
        self.dropped_change_index = 0
        self._runs: list[RecordRun] = []  # None is empty, and only the last may be open.
        self._oldest_key = self._newest_key = self._newest_sealed_key = b""
        self._usage: dict[bytes, tuple[int, int]] = {}  # Each scope's request and row count.

    @classmethod
    def open(cls, content: Content, lost_requests: set[bytes] | None = None) -> "RequestHistory":
        """Rebuild the records from a result of `HistoryCapture.persist`, in a worker thread.

        With `lost_requests`, a damaged block adds its fingerprints to that set instead of raising,
        and the result refers to no file. The caller must then restore the invariant.
        """
        history = cls()
        for block, oldest_key, is_sealed in decode_runs(content):
            try:
                parts, run = block.read_content(), RecordRun()
            except CorruptDataError:
                if lost_requests is None:
                    raise
                lost_requests.update(block.list_fingerprints())
                continue
            for request_key, span in zip(parts.request_keys, pairwise([0, *parts.stops])):  # noqa: B905
                if request_key >= oldest_key:
                    if not run.request_keys:
                        history._runs.append(run)
                    history._add_parts(run, [(request_key, *parts.rows.slice(*span), 0)])
            if is_sealed:
                run.seal(block if lost_requests is None else None)
                history._newest_sealed_key = history._newest_key
        return history

    def capture(self, request_keys: Collection[bytes] | None = None) -> HistoryCapture:
        """Capture all records, or at least those of `request_keys`."""
        runs = self._runs
        if request_keys is not None:
            oldest_key = min(request_keys)
            runs = [run for run in runs if run.newest_key >= oldest_key]
        captured_runs = [
            CapturedRun(
                run.block or RecordBlock(run.encode_block()), run.oldest_key, bool(run.block)
            )
            for run in runs
        ]
        return HistoryCapture(captured_runs, self.request_count)

    @property
    def newest_issue_time_ms(self) -> int:
        """Of any record that this process has seen, so it may differ between replicas."""
        return get_issue_time_ms(self._newest_key)

    def list_files(self) -> set[StoredFile]:
        sources = (run.block.source for run in self._runs if run.block)
        return {source.file for source in sources if isinstance(source, BlockLocation)}

    def estimate_bytes(self, scope: bytes | None = None) -> tuple[int, int]:
        """Return the size of the records of `scope`, or of all, when encoded and in memory."""
        request_count, row_count = (
            (self.request_count, self.row_count) if scope is None else self.get_usage(scope)
        )
        encoded_bytes = (
            row_count * record_run.ROW_BLOCK_BYTES + request_count * record_run.PART_BLOCK_BYTES
        )
        index_bytes = (
            row_count * record_run.ROW_MEMORY_BYTES + request_count * record_run.PART_MEMORY_BYTES
        )
        key_bytes = sum(run.key_bytes for run in self._runs) * row_count // max(self.row_count, 1)
        return encoded_bytes, index_bytes + min(key_bytes, encoded_bytes)

    def get_usage(self, scope: bytes) -> tuple[int, int]:
        """Return the number of records that `scope` has, and the number of their rows."""
        return self._usage.get(scope, (0, 0))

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

    def iterate_request_keys(self) -> Iterator[bytes]:
        """Yield the key of each recorded request, from the last one that was written."""
        seen_keys = {b""}
        for run in reversed(self._runs):
            for request_key in reversed(run.request_keys):
                if request_key not in seen_keys:
                    seen_keys.add(request_key)
                    yield request_key

    def get_last_request_key(self) -> bytes | None:
        """Return the highest recorded request key."""
        return max((run.newest_key for run in self._runs), default=None)

    def count_record_rows(self, request_key: bytes) -> int:
        return sum(run.count_rows(part) for run, part in self._find_own_parts(request_key))

    def find_outcomes(self, write: Write) -> NDArray[np.uint8] | None:
        """Return the recorded outcome, CONFLICT or NOT_APPLIED for each key of `write`.

        Return None if neither an earlier copy of the request nor its cancellation has a record.
        """
        if not (parts := self._find_parts(write.request_key[:SCOPE_OFFSET])):
            return None
        parts = _select_matching_parts(parts, write)
        outcomes = np.full(write.row_count, NOT_APPLIED, np.uint8)
        for records in _find_part_records(parts, write.keys):
            digests = decode_digests(write.get_digests(), records.key_indices)
            is_retry = (records.digests == digests) | (records.digests == UNKNOWN_DIGEST)
            # A recorded outcome is lower than CONFLICT, and so takes precedence.
            recorded = np.where(is_retry, records.outcomes, np.uint8(RowOutcome.CONFLICT))
            np.minimum.at(outcomes, records.key_indices, recorded)
        return outcomes

    def find_written_keys(self, cancellation: Write) -> NDArray[np.bool_]:
        """Return for each key whether its request id has a record that is no cancellation.

        This covers the scopes whose writes `cancellation` stops: all, for an administrator's.
        """
        is_written = np.zeros(cancellation.row_count, np.bool_)
        parts = self._find_parts(cancellation.request_key[:SCOPE_OFFSET])
        if cancellation.scope:
            parts = _select_matching_parts(parts, cancellation)
        for records in _find_part_records(parts, cancellation.keys):
            digests = decode_digests(cancellation.get_digests(), records.key_indices)
            is_written[records.key_indices[records.digests != digests]] = True
        return is_written

    def find_records(
        self, keys: bytes, after_time_ms: float, after_index: float = math.inf
    ) -> Iterator[KeyRecords]:
        """Yield at least the records of `keys` with a later issue time or `change_index`."""
        hashes = hash_keys(keys)
        for run in self._runs:
            is_later = get_issue_time_ms(run.newest_key) > after_time_ms
            if (is_later or run.last_change_index > after_index) and (
                records := run.find_records(hashes)
            ):
                yield records

    def clear_change_indices(self) -> None:
        """Call before the state is given to a log that may not be its own."""
        self.dropped_change_index = 0
        for run in self._runs:
            run.clear_change_indices()

    def count_new_writes(self, writes: Iterable[Write]) -> int:
        """Return a number of the first `writes` whose requests are all new at their turn.

        A request is new if it is not expired, and its id has no record in any scope. The result is
        0 only if that fails for the first write. It ends before a request that an earlier write's
        eviction could concern, so `record_outcomes` may add all records before it evicts any.
        """
        count, prefixes = 0, set()
        # No later time is expired, also after the evictions of the counted writes.
        last_time_ms = self.evicted_spans[-1][1] if self.evicted_spans else -1
        for write in writes:
            for request in write.requests or (write,):
                prefix = request.request_key[:SCOPE_OFFSET]
                issue_time = prefix[:ISSUE_TIME_BYTES]
                may_expire = issue_time <= self.floor or int.from_bytes(issue_time) <= last_time_ms
                if (
                    prefix in prefixes
                    or (may_expire and (count or self.is_expired(prefix)))
                    or (prefix <= self._newest_key and self._find_parts(prefix))
                ):
                    return count
                prefixes.add(prefix)
            if write.last_issue_time_ms is None:  # Above the hard limits, it evicts any record.
                return count or 1
            count += 1
            if write.last_issue_time_ms > last_time_ms:
                last_time_ms = write.last_issue_time_ms
        return count

    def record_outcomes(self, writes: Sequence[Write], parts: Sequence[Part], is_new: bool) -> None:
        """Add the `parts` of `writes`, one for each request, and evict as each write permits.

        Either `count_new_writes` has counted them, which `is_new` states, or there is one write,
        of keys that its request has no record of.
        """
        self._add_parts(self._get_open_run(), parts, is_new)
        if self.request_count <= SOFT_REQUEST_LIMIT and self.row_count <= SOFT_ROW_LIMIT:
            return
        evictions, request_count, row_count = [], 0, 0
        for write in reversed(writes):
            if (last_time_ms := write.last_issue_time_ms) is None:  # Of protocol version 4.
                last_time_ms = get_issue_time_ms(write.request_key) - RETENTION_MS
            max_count = MAX_EVICTIONS_PER_WRITE + len(write.requests)
            evictions.append((last_time_ms, max_count, request_count, row_count))
            request_count += len(write.requests) or 1
            row_count += write.row_count
        self._evict_records(reversed(evictions), writes[0].last_issue_time_ms is not None)

    def import_records(self, records: dict[bytes, bytes]) -> None:
        """Add results of `HistoryCapture.export_records`. A row that is recorded already stays."""
        encoded_rows = list(map(extract_rows, records.values()))
        all_rows, start = RecordRows.decode(b"".join(encoded_rows)), 0
        for request_key, data in zip(records, encoded_rows, strict=True):
            rows = all_rows.slice(start, start := start + len(data) // RECORD_ROW_BYTES)
            if parts := self._find_own_parts(request_key):
                is_new = np.ones(len(rows.outcomes), np.bool_)
                for recorded in _find_part_records(parts, rows.keys):
                    is_new[recorded.key_indices] = False
                rows = rows.select(is_new)
            if rows.keys:
                self._add_parts(self._get_open_run(), [(request_key, *rows, 0)])

    def has_excess_until(self, last_issue_time_ms: int) -> bool:
        """Return whether the records exceed the soft limits, and the oldest is at most this new."""
        has_excess = self.request_count > SOFT_REQUEST_LIMIT or self.row_count > SOFT_ROW_LIMIT
        return has_excess and get_issue_time_ms(self._oldest_key) <= last_issue_time_ms

    def evict_records_until(self, last_issue_time_ms: int, is_strict: bool) -> None:
        self._evict_records([(last_issue_time_ms, MAX_EVICTIONS_PER_COMMAND, 0, 0)], is_strict)

    def evict_all_records_until(self, last_issue_time_ms: int) -> None:
        """Like `evict_records_until`, but also below the soft limits."""
        # Counts of later writes are subtracted from the usage, so these cancel the limits.
        counts = -SOFT_REQUEST_LIMIT, -SOFT_ROW_LIMIT
        self._evict_records([(last_issue_time_ms, MAX_EVICTIONS_PER_COMMAND, *counts)], True)

    def find_damaged_issue_time_ms(self) -> int | None:
        """Return the last issue time of the records in this member's damaged files, if any."""
        keys = [
            run.newest_key
            for run in self._runs
            if run.block and isinstance(source := run.block.source, BlockLocation)
            if source.file.damage
        ]
        return get_issue_time_ms(max(keys)) if keys else None

    def _find_parts(self, prefix: bytes) -> list[_Part]:
        """Return the parts whose request key starts with `prefix`."""
        if prefix > self._newest_key:
            return []
        runs, end = self._runs[-1:], prefix + b"\xff"
        if prefix <= self._newest_sealed_key:
            runs = [run for run in self._runs if prefix <= run.newest_key and run.oldest_key < end]
        return [(run, part) for run in runs for part in run.find_parts(prefix)]

    def _find_own_parts(self, request_key: bytes) -> list[_Part]:
        if parts := self._find_parts(request_key):
            return [(run, part) for run, part in parts if run.request_keys[part] == request_key]
        return parts

    def _get_open_run(self) -> RecordRun:
        """The caller must add a part to it."""
        if self._runs and not (run := self._runs[-1]).block:
            if not run.is_full:
                return run
            run.seal()
            self._newest_sealed_key = self._newest_key
        self._runs.append(run := RecordRun())
        return run

    def _add_parts(self, run: RecordRun, parts: Sequence[Part], is_new: bool = False) -> None:
        """No two of `parts` have one request key. If `is_new`, none has a record."""
        for request_key, _, outcomes, _, _ in parts:
            is_first_part = is_new or not self._find_own_parts(request_key)
            self._add_usage(request_key[SCOPE_OFFSET:], is_first_part, len(outcomes))
        run.add_parts(parts)
        if run.oldest_key < self._oldest_key or not self._oldest_key:
            self._oldest_key = run.oldest_key
        if run.newest_key > self._newest_key:
            self._newest_key = run.newest_key

    def _add_usage(self, scope: bytes, request_count: int, row_count: int) -> None:
        self.request_count += request_count
        self.row_count += row_count
        old_request_count, old_row_count = self._usage.get(scope, (0, 0))
        if old_request_count + request_count:
            self._usage[scope] = old_request_count + request_count, old_row_count + row_count
        else:
            del self._usage[scope]

    def _evict_records(self, evictions: Iterable[_Eviction], is_strict: bool) -> None:
        """Evict whole requests, in the order of their keys."""
        heap: list[tuple[bytes, int]] | None = None  # Each run's oldest key, and its index.
        for last_time_ms, max_count, later_request_count, later_row_count in evictions:
            while max_count and (
                self.request_count - later_request_count > SOFT_REQUEST_LIMIT
                or self.row_count - later_row_count > SOFT_ROW_LIMIT
            ):
                time_ms = int.from_bytes(self._oldest_key[:ISSUE_TIME_BYTES])
                if time_ms > last_time_ms and (is_strict or not self._exceeds_hard_limits()):
                    break
                if heap is None:
                    heap = sorted([(run.oldest_key, i) for i, run in enumerate(self._runs)])
                self._evict_oldest_request(heap)
                self._add_evicted_time(time_ms)
                max_count -= 1
        if heap is not None and len(heap) < len(self._runs):
            self._runs = [run for run in self._runs if run.oldest_key]

    def _evict_oldest_request(self, heap: list[tuple[bytes, int]]) -> None:
        request_key, row_count = self._oldest_key, 0
        while heap and heap[0][0] == request_key:
            run = self._runs[index := heap[0][1]]
            row_count += run.evict_oldest_part()
            if run.oldest_key:
                heapq.heapreplace(heap, (run.oldest_key, index))
            else:
                heapq.heappop(heap)
                self.dropped_change_index = max(self.dropped_change_index, run.last_change_index)
        self._oldest_key = heap[0][0] if heap else b""
        self._add_usage(request_key[SCOPE_OFFSET:], -1, -row_count)

    def _add_evicted_time(self, time_ms: int) -> None:
        spans = self.evicted_spans
        if spans and 0 <= time_ms - spans[-1][1] <= RETENTION_MS:  # A shortcut.
            self.evicted_spans = (*spans[:-1], (spans[-1][0], time_ms))
        else:
            self.add_evicted_spans([(time_ms, time_ms)])

    def _exceeds_hard_limits(self) -> bool:
        return self.request_count > HARD_REQUEST_LIMIT or self.row_count > HARD_ROW_LIMIT


def _select_matching_parts(parts: list[_Part], write: Write) -> list[_Part]:
    if write.is_scope_unknown:
        return parts
    scopes = b"", write.scope
    return [(run, part) for run, part in parts if run.request_keys[part][SCOPE_OFFSET:] in scopes]


def _find_part_records(parts: list[_Part], keys: bytes) -> Iterator[KeyRecords]:
    hashes = hash_keys(keys)
    for run in dict.fromkeys(run for run, _ in parts):
        if records := run.find_records(hashes, [part for other, part in parts if other is run]):
            yield records
