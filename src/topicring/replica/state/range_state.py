"""The replicated state of one group."""

import enum
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index.capture import SharedSegments
from topicring.index.compression import Dictionary
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest
from topicring.protocol.commands import StopGrant, Write
from topicring.protocol.replica_messages import RowOutcome, WriteKind
from topicring.protocol.request_records import RecordRows
from topicring.protocol.steps import Handoff, Incoming, Outgoing, SourcePhase
from topicring.replica.state.history import MAX_RECORD_ROWS, NOT_APPLIED, RequestHistory


class WriteRejection(enum.Enum):
    NOT_WRITABLE = enum.auto()
    EXPIRED = enum.auto()
    RECORD_FULL = enum.auto()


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

    def can_evict_records(self, last_issue_time_ms: int) -> bool:
        """Not during a handoff, which copies the records and their evicted spans separately."""
        return self.handoff is None and self.history.has_excess_until(last_issue_time_ms)

    def apply_write(self, write: Write, index: int) -> bytes | WriteRejection:
        """Apply the rows that no earlier copy of this request applied. Return all outcomes."""
        if not write.is_within(self.writable_interval):
            return WriteRejection.NOT_WRITABLE
        if self.history.is_expired(write.request_key):
            return WriteRejection.EXPIRED
        outcomes = self.history.find_outcomes(write)
        may_overflow = outcomes is not None or write.row_count > MAX_RECORD_ROWS
        if may_overflow and write.last_issue_time_ms is not None and self.overflows_record(write):
            return WriteRejection.RECORD_FULL
        if outcomes is None:
            return self._execute_write(write, index, is_new_request=True)
        if len(new := np.flatnonzero(outcomes == NOT_APPLIED)):
            remainder = write if len(new) == write.row_count else write.take(new)
            outcomes[new] = np.frombuffer(self._execute_write(remainder, index), np.uint8)
        if write.kind is WriteKind.CANCELLATION:
            # Only the reply changes, so members of release 0.6.0 reach the same state.
            outcomes[self.history.find_written_keys(write)] = RowOutcome.CONFLICT
        return outcomes.tobytes()

    def apply_merged_write(self, write: Write, index: int) -> list[bytes | WriteRejection]:
        """Like `apply_write` for each of `write.requests`. New ones share the table's work."""
        requests, history = write.requests, self.history
        if not (write.is_within(self.writable_interval) and history.are_requests_new(requests)):
            return [self.apply_write(part, index) for part in write.split_requests()]
        if write.rows is not None:
            self.table.upsert(write.rows, self.dictionary)
        results: list[bytes | WriteRejection] = []
        for request in requests:
            keys, outcomes = request.gather_keys(write.keys), bytes(len(request.positions))
            if write.rows is None:
                outcomes = self.table.delete(keys, request.publisher)
            rows = RecordRows(keys, outcomes, request.digests)
            history.add_request(request.request_key, rows, index if write.rows else 0)
            results.append(outcomes)
        history.evict_records_after(write)
        return results

    def find_new_rows(self, write: Write) -> NDArray[np.bool_]:
        """Return, for each row of `write`, whether it has no record yet."""
        outcomes = self.history.find_outcomes(write)
        return np.ones(write.row_count, np.bool_) if outcomes is None else outcomes == NOT_APPLIED

    def overflows_record(self, write: Write) -> bool:
        free_count = max(MAX_RECORD_ROWS - self.history.count_record_rows(write.request_key), 0)
        return write.row_count > free_count and int(self.find_new_rows(write).sum()) > free_count

    def _execute_write(self, write: Write, index: int, is_new_request: bool = False) -> bytes:
        if write.rows is None:
            outcomes = self.table.delete(write.keys, write.publisher)
        else:
            self.table.upsert(write.rows, self.dictionary)
            outcomes = bytes(write.row_count)
        self.history.record_outcomes(write, outcomes, index, is_new_request)
        return outcomes


def remove_edge(interval: Interval | None, edge: Interval) -> Interval | None:
    """Return `interval` without `edge`, which lies at one of its ends or outside it."""
    parts = interval.subtract(edge) if interval else []
    return parts[0] if parts else None
