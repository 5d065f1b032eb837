"""Checks recorded HTTP calls with `topicring.oracle`, and names the promise that each breaks."""

import itertools
import math
from bisect import bisect_left, insort
from collections import Counter
from dataclasses import dataclass

import numpy as np

from tests.support.faults.history import (
    PART_SEPARATOR,
    WRITE_TYPES,
    Call,
    Cancellation,
    Count,
    Listing,
    Lookup,
    Query,
    SourceDeletion,
    Write,
)
from topicring.oracle import reads, registers
from topicring.oracle.distances import convert_to_stored
from topicring.oracle.filters import matches_filter
from topicring.oracle.registers import Register, Span
from topicring.oracle.search import BoxTree

# By the oracle's kind of violation. The other kinds break the promise that the caller names.
PROMISES = {
    "stale": "P2",
    "unwritten": "P2",
    "refused": "P4",
    "duplicated": "P5",
    "identity": "P5",
    "vector": "P1",
}
# The documented errors of a valid, authorised request.
READ_ERRORS = {"overloaded": 429, "unavailable": 503}
EXPECTED_ERRORS = {
    Query: READ_ERRORS,
    Listing: READ_ERRORS,
    Lookup: READ_ERRORS | {"not_found": 404},
    Write: READ_ERRORS | {"outcome_unknown": 504, "request_expired": 400, "clock_skew": 400},
    Count: READ_ERRORS,
}
EXPECTED_ERRORS[Cancellation] = EXPECTED_ERRORS[Write]
EXPECTED_ERRORS[SourceDeletion] = EXPECTED_ERRORS[Write] | {"not_found": 404}


@dataclass
class Violation:
    promise: str
    message: str
    call: Call

    def __str__(self):
        call = self.call
        request = f"{type(call).__name__} to {call.url} at {call.start:.3f}..{call.end:.3f}"
        return f"{self.promise}: {request}: {self.message}"


class Checker:
    def __init__(self, histories, baseline_rows=(), clock_error=0.0):
        """`histories` hold every write. `baseline_rows` is a listing that precedes them all.

        `clock_error` bounds the difference between the recording hosts' wall clocks, in seconds.
        """
        self.metric = histories[0].header.metric
        offsets = {
            history.header.clock_id: history.header.wall_clock_offset for history in histories
        }
        self._clock_shifts = {
            reader: {
                writer: (offset - other - clock_error, offset - other + clock_error)
                for writer, other in offsets.items()
                if writer != reader
            }
            for reader, offset in offsets.items()
        }
        # By source, because a write without a response reveals no id.
        self._written_registers = {}
        self._writes = {}  # By source and idempotency key.
        for history in histories:
            for call in history.calls:
                if isinstance(call, Write):
                    self._add_write(call, history.header.clock_id)
        self._cancelled_keys = set()
        for history in histories:
            for call in history.calls:
                if isinstance(call, SourceDeletion):
                    self._add_source_deletion(call)
                elif isinstance(call, Cancellation):
                    self._add_cancellation(call)
        self._baseline_registers = {
            row.id: Register(row.source, row.vector, row.id, row.version) for row in baseline_rows
        }
        # A register without an id was never acknowledged, so no response has to contain it.
        ordered = [*self._baseline_registers.values(), *self._written_registers.values()]
        ordered.sort(key=lambda row: (not row.id, row.id or ""))
        vectors = convert_to_stored([register.vector for register in ordered], self.metric)
        for register, vector in zip(ordered, vectors, strict=True):
            register.vector = vector
        self._registers = [register for register in ordered if register.id]
        self._ids = [register.id for register in self._registers]
        self._tree = BoxTree(vectors[: len(self._ids)], self.metric)

    def find_violations(self, history):
        """Check the calls of `history`, which may be any part of a recording."""
        shifts = self._clock_shifts.get(history.header.clock_id, {})
        findings = [
            (call, self._check_call(call, Span(call.start, call.end, shifts)))
            for call in history.calls
        ]
        answers = select_answers(history)
        radii = [self.get_last_rank(call)[0] for call in answers]
        all_neighbours = find_neighbours(
            self._tree, self._find_interval, answers, radii, self.metric
        )
        findings += [
            (call, self._check_neighbours(call, *neighbours, Span(call.start, call.end, shifts)))
            for call, neighbours in zip(answers, all_neighbours, strict=True)
        ]
        return [
            Violation(*finding, call)
            for call, call_findings in findings
            for finding in call_findings
        ]

    def get_last_rank(self, call):
        return reads.get_last_rank(self._convert_query(call), call.rows)

    def _add_write(self, call, clock_id):
        for row in call.rows:
            new_register = Register(row.source, row.vector, clock_id=clock_id)
            register = self._written_registers.setdefault(row.source, new_register)
            register.id = register.id or row.id
            write = self._get_write(row, call)
            if not call.is_refused(row):
                insort(write.attempt_starts, call.start)
            if call.is_acknowledged(row):
                write.acknowledged_at = min(write.acknowledged_at, call.end)

    def _get_write(self, row, call):
        if (write := self._writes.get((row.source, call.idempotency_key))) is None:
            write = self._writes[row.source, call.idempotency_key] = registers.Write(row.version)
            self._written_registers[row.source].writes.append(write)
        return write

    def _add_source_deletion(self, call):
        """Only an attempt that starts before the first recorded response can delete."""
        for row in call.rows:
            write = self._get_write(row, call)
            if call.start > write.seen_at:
                continue
            if call.error_code in (None, "outcome_unknown"):
                insort(write.attempt_starts, call.start)
            if call.status in (200, 207, 404):
                write.seen_at = min(write.seen_at, call.end)
            if call.status == 200:
                write.acknowledged_at = write.seen_at

    def _add_cancellation(self, call):
        self._cancelled_keys.add(call.idempotency_key)
        write = self._get_write(call.rows[0], call)
        if call.is_prevented and write.acknowledged_at == math.inf:
            write.attempt_starts.clear()
        elif call.status == 200:
            write.seen_at = min(write.seen_at, call.end)

    def _check_summary(self, call, span):
        """Check a call whose response has no descriptors."""
        if isinstance(call, Count):
            everything = [*self._baseline_registers.values(), *self._written_registers.values()]
            yield from name_promises(
                "P2", reads.check_count(call.descriptor_count, everything, span)
            )
        elif isinstance(call, Cancellation) and call.is_prevented:
            write = self._get_write(call.rows[0], call)
            if write.acknowledged_at < math.inf:
                yield "P4", "an acknowledged write is reported as prevented"

    def _check_source_listing(self, call, rows, span):
        names = (f"{call.source}{PART_SEPARATOR}{part}" for part in itertools.count())
        parts = list(itertools.takewhile(bool, map(self._written_registers.get, names)))
        acknowledged = [register for register in parts if register.id]
        yield from name_promises("P1", reads.check_omissions(rows, acknowledged, span))
        if not rows and any(part.writes[0].acknowledged_at < call.start for part in parts):
            yield "P1", f"overlapping updates left {call.source} no descriptor"

    def _convert_rows(self, call):
        return [
            reads.Row(
                self._written_registers.get(row.source) or self._baseline_registers.get(row.id),
                row.id,
                row.version,
                row.distance,
                row.vector,
            )
            for row in call.rows
        ]

    def _convert_query(self, call):
        query = reads.Query(convert_to_stored(call.vector, self.metric), call.k, self.metric)
        return apply_options(query, call.options) if call.options else query

    def _find_interval(self, key_range):
        start, end = key_range["start"], key_range["end"]
        return bisect_left(self._ids, start), len(self._ids) if end is None else bisect_left(
            self._ids, end
        )

    def _check_call(self, call, span):
        is_cancelled = isinstance(call, Write) and call.idempotency_key in self._cancelled_keys
        yield from check_error(call, is_cancelled)
        if isinstance(call, SourceDeletion | Cancellation | Count):
            yield from self._check_summary(call, span) if call.status == 200 else ()
            return
        rows = self._convert_rows(call)
        for recorded, row in zip(call.rows, rows, strict=True):
            if row.register and row.register.name != recorded.source:
                yield "P5", f"{row.id} has source {recorded.source}, not {row.register.name}"
        if isinstance(call, Write):
            yield from name_promises("P1", self._check_write(call))
        elif isinstance(call, Lookup) and call.status == 404:
            register = self._written_registers[call.source]
            yield from name_promises("P2", register.check_value(None, span))
        elif isinstance(call, Query) and call.status == 200:
            if call.partial != bool(call.missing_ranges):
                yield "P3", f"partial is {call.partial} with missing_ranges={call.missing_ranges}"
            yield from name_promises("P3", reads.check_hits(self._convert_query(call), rows, span))
        elif call.status == 200:
            yield from name_promises("P5", reads.check_listed_rows(rows, span))
            if isinstance(call, Listing) and call.source:
                yield from self._check_source_listing(call, rows, span)
            elif isinstance(call, Listing):
                yield from name_promises("P1", reads.check_omissions(rows, self._registers, span))
            elif [row.source for row in call.rows] != [call.source]:
                yield "P5", f"the lookup of {call.source} returned {call.rows}"

    def _check_write(self, call):
        for row in call.rows:
            register = self._written_registers[row.source]
            yield from reads.check_identity(register, row.id)
            if row.deleted is not None:
                deletion = self._writes[row.source, call.idempotency_key]
                yield from register.check_deletion_result(deletion, row.deleted)

    def _check_neighbours(self, call, indexes, distances, span):
        neighbours = zip(distances.tolist(), map(self._registers.__getitem__, indexes), strict=True)
        query, hits = self._convert_query(call), self._convert_rows(call)
        last_rank = self.get_last_rank(call)
        violations = reads.check_omitted_neighbours(query, hits, neighbours, span, (), last_rank)
        yield from name_promises("P2/P3", violations)


def apply_options(query, options):
    """A recorded filter may name `source` and `metadata.version`."""

    def get_source(register):
        return register.name.partition(PART_SEPARATOR)[0]

    def is_selected(register, version):
        metadata = {"version": version} if version >= 0 else {}
        descriptor = {"source": get_source(register), "metadata": metadata}
        return matches_filter(options.get("filter", {}), descriptor)

    after = options.get("after")
    return query._replace(
        is_selected=is_selected,
        max_distance=options.get("max_distance", math.inf),
        after=after and (after["distance"], after["id"]),
        get_source=get_source if "distinct" in options else None,
    )


def name_promises(default_promise, violations):
    for kind, message, _ in violations:
        yield PROMISES.get(kind, default_promise), message


def select_answers(history):
    return [call for call in history.calls if isinstance(call, Query) and call.status == 200]


def find_neighbours(tree, find_interval, calls, radii, metric):
    """Return each call's (rows, distances) within its radius and outside its missing ranges."""
    intervals, owners = [], []
    for call_index, call in enumerate(calls):
        start = 0
        for end, next_start in [*sorted(map(find_interval, call.missing_ranges)), (1 << 62, 0)]:
            if start < end:
                intervals.append((start, end))
                owners.append(call_index)
            start = max(start, next_start)
    owners = np.array(owners, int)
    queries = convert_to_stored([call.vector for call in calls], metric)[owners]
    search_indexes, rows, distances = tree.find_rows(queries, np.array(radii)[owners], intervals)
    ends = np.cumsum(np.bincount(owners[search_indexes], minlength=len(calls)))
    groups = np.split(np.argsort(owners[search_indexes], kind="stable"), ends)[:-1]
    return [(rows[matches], distances[matches]) for matches in groups]


def check_error(call, is_cancelled=False):
    expected_errors = EXPECTED_ERRORS[type(call)] | (
        {"invalid_request": 400} if is_cancelled else {}
    )
    success_statuses = (200, 207) if isinstance(call, WRITE_TYPES) else (200,)
    if call.status not in (None, *success_statuses, expected_errors.get(call.error_code)):
        yield "P4", f"unexpected status {call.status}, {call.error_code}: {call.error_message}"
    if call.status == 429 and not (call.retry_after or "").isdigit():
        yield "P4", f"status 429 has Retry-After={call.retry_after}"
    item_errors = {row.error_code for row in call.rows} - {None}
    if isinstance(call, Write) and bool(item_errors) != (call.status == 207):
        yield "P4", f"status {call.status} has the item errors {sorted(item_errors)}"
    for error_code in item_errors - expected_errors.keys():
        yield "P4", f"unexpected item error {error_code}"


def count_outcomes(calls):
    """Count calls by type and outcome, such as "Query partial"."""

    def describe_outcome(call):
        if call.status == 207 or (isinstance(call, Query) and call.partial):
            return "partial"
        return "ok" if call.status == 200 else call.error_code or "no_response"

    return Counter(f"{type(call).__name__} {describe_outcome(call)}" for call in calls)
