"""The replicated state of one group."""

import enum
from collections.abc import Iterable, Iterator, Sequence
from typing import Protocol, cast

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index.buffer import PlainChange, RowChange
from topicring.index.capture import SharedSegments
from topicring.index.compression import Dictionary
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest
from topicring.protocol.commands import StopGrant, Write
from topicring.protocol.replica_messages import RowOutcome, WriteKind
from topicring.protocol.steps import Handoff, Incoming, Outgoing, SourcePhase
from topicring.replica.state.history import MAX_RECORD_ROWS, NOT_APPLIED, RequestHistory
from topicring.replica.state.record_run import Part


class WriteRejection(enum.Enum):
    NOT_WRITABLE = enum.auto()
    EXPIRED = enum.auto()
    RECORD_FULL = enum.auto()


# The outcome of each row. A `MergedWrite` has a list, with the result of each request.
WriteResult = bytes | WriteRejection | list[bytes] | list[bytes | WriteRejection]


class RowStatistics(Protocol):
    """All that packages other than `replica` may know of the table."""

    @property
    def row_count(self) -> int: ...

    def count_rows(self, interval: Interval) -> int: ...

    def count_outside_bounds(self, interval: Interval) -> int: ...

    def get_key_at_rank(self, interval: Interval, rank: int) -> bytes: ...

    def sample_row_bytes(self, interval: Interval, count: int) -> list[int]: ...


class RangeState:
    def __init__(self, manifest: Manifest) -> None:
        self.manifest = manifest
        self.interval: Interval | None = None  # The keys that this group answers reads for.
        self.generation = 0
        self.last_write_index = 0  # In this group's log. 0 if unknown, or if there is none.
        self.outgoing: Outgoing | None = None
        self.incoming: Incoming | None = None
        self.dictionary: Dictionary | None = None  # That of the log's next sealed payloads.
        self.stop_grants: tuple[StopGrant, ...] = ()
        self.table = DescriptorTable(manifest)
        self.history = RequestHistory()

    @property
    def rows(self) -> RowStatistics:
        """During a handoff, these include rows outside `interval`."""
        return self.table

    @property
    def handoff(self) -> Handoff | None:
        """The one handoff that this group takes part in."""
        progress = self.outgoing or self.incoming
        return progress.handoff if progress else None

    @property
    def writable_interval(self) -> Interval | None:
        progress = self.outgoing or self.incoming
        if progress is None or (self.outgoing and self.outgoing.phase is SourcePhase.COPYING):
            return self.interval
        return remove_edge(self.interval, progress.handoff.interval)

    def get_shared_segments(self) -> SharedSegments:
        """Return what another state with the same files need not load again."""
        return self.table.get_shared_segments()

    def delete_rows_outside(self, interval: Interval) -> None:
        """Only for a state that no log replicates, such as a recovery's copy."""
        for part in KEY_SPACE.subtract(interval):
            self.table.delete_interval(part)

    def has_any_key(self, keys: bytes) -> bool:
        return len(self.table.select_keys(keys)) > 0

    def can_evict_records(self, last_issue_time_ms: int) -> bool:
        """Not during a handoff, which copies the records and their evicted spans separately."""
        return self.handoff is None and self.history.has_excess_until(last_issue_time_ms)

    def count_new_writes(self, writes: Iterable[Write]) -> int:
        """Return how many of the first `writes` may be passed to `apply_new_writes` together."""
        return self.history.count_new_writes(self._take_acceptable_writes(writes))

    def apply_new_writes(self, writes: Sequence[Write], first_index: int) -> list[WriteResult]:
        """Like `apply_write` for the consecutive entries that `count_new_writes` has counted."""
        return self._execute_writes(writes, first_index, is_new=True)

    def apply_write(self, write: Write, index: int) -> WriteResult:
        """Apply the rows that no earlier copy of their request applied. Return all outcomes."""
        if not write.requests:
            return self._apply_request(write, index)
        if self.count_new_writes([write]):
            return self.apply_new_writes([write], index)[0]
        return [self._apply_request(part, index) for part in write.split_requests()]

    def find_new_rows(self, write: Write) -> NDArray[np.bool_]:
        """Return, for each row of `write`, whether it has no record yet."""
        outcomes = self.history.find_outcomes(write)
        return np.ones(write.row_count, np.bool_) if outcomes is None else outcomes == NOT_APPLIED

    def overflows_record(self, write: Write) -> bool:
        free_count = max(MAX_RECORD_ROWS - self.history.count_record_rows(write.request_key), 0)
        return write.row_count > free_count and int(self.find_new_rows(write).sum()) > free_count

    def _take_acceptable_writes(self, writes: Iterable[Write]) -> Iterator[Write]:
        interval = self.writable_interval
        for write in writes:
            if not write.is_within(interval) or (
                write.row_count > MAX_RECORD_ROWS and not write.requests
            ):
                return
            yield write

    def _apply_request(self, write: Write, index: int) -> bytes | WriteRejection:
        if not write.is_within(self.writable_interval):
            return WriteRejection.NOT_WRITABLE
        if self.history.is_expired(write.request_key):
            return WriteRejection.EXPIRED
        if write.last_issue_time_ms is not None and self.overflows_record(write):
            return WriteRejection.RECORD_FULL
        if (outcomes := self.history.find_outcomes(write)) is None:
            return self._execute_request(write, index)
        if len(new := np.flatnonzero(outcomes == NOT_APPLIED)):
            remainder = write if len(new) == write.row_count else write.take(new)
            outcomes[new] = np.frombuffer(self._execute_request(remainder, index), np.uint8)
        if write.kind is WriteKind.CANCELLATION:
            # Only the reply changes, so members of release 0.6.0 reach the same state.
            outcomes[self.history.find_written_keys(write)] = RowOutcome.CONFLICT
        return outcomes.tobytes()

    def _execute_request(self, write: Write, index: int) -> bytes:
        return cast(bytes, self._execute_writes([write], index, is_new=False)[0])

    def _execute_writes(
        self, writes: Sequence[Write], first_index: int, is_new: bool
    ) -> list[WriteResult]:
        """Change the table and the history once for all `writes`."""
        changes: list[RowChange] = []
        for write in writes:
            if write.requests and write.rows is None:
                changes += (
                    PlainChange(request.gather_keys(write.keys), None, request.publisher)
                    for request in write.requests
                )
            else:
                changes.append(write)
        deletions = iter(self.table.apply_changes(changes, self.dictionary))
        parts: list[Part] = []
        results: list[WriteResult] = []
        for index, write in enumerate(writes, first_index):
            change_index, is_deletion = index if write.changes_keys else 0, write.rows is None
            if not write.requests:
                results.append(
                    outcomes := next(deletions) if is_deletion else bytes(write.row_count)
                )
                parts.append(
                    (write.request_key, write.keys, outcomes, write.get_digests(), change_index)
                )
                continue
            own_results = []
            for request in write.requests:
                keys = request.gather_keys(write.keys)
                outcomes = next(deletions) if is_deletion else bytes(len(request.positions))
                parts.append((request.request_key, keys, outcomes, request.digests, change_index))
                own_results.append(outcomes)
            results.append(own_results)
        self.history.record_outcomes(writes, parts, is_new)
        return results


def remove_edge(interval: Interval | None, edge: Interval) -> Interval | None:
    """Return `interval` without `edge`, which lies at one of its ends or outside it."""
    parts = interval.subtract(edge) if interval else []
    return parts[0] if parts else None
