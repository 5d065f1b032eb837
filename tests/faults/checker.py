"""Checks histories against the promises.

Each descriptor is a regular register whose value is a version, or None while it is absent. A read
may return the value of any write that started before the read ended, unless that write was refused
or an acknowledged write superseded it before the read started. A write with an unknown outcome
never ends. All attempts with one idempotency key are one write, which ends at its first
acknowledgement, so a duplicate that takes effect later is a violation.
"""

import math
from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass, field
from itertools import compress, pairwise

import numpy as np

from tests.faults.brute_force import compute_distances, convert_to_stored, find_within_radii
from tests.faults.history import Call, Listing, Lookup, Query, Write, contains_id

# The documented errors of a valid, authorised request.
READ_ERRORS = {"overloaded": 429, "unavailable": 503}
EXPECTED_ERRORS = {
    Query: READ_ERRORS,
    Listing: READ_ERRORS,
    Lookup: READ_ERRORS | {"not_found": 404},
    Write: READ_ERRORS | {"outcome_unknown": 504, "request_expired": 400, "clock_skew": 400},
}


@dataclass
class Violation:
    promise: str
    message: str
    call: Call

    def __str__(self):
        call = self.call
        request = f"{type(call).__name__} to {call.url} at {call.start:.3f}..{call.end:.3f}"
        return f"{self.promise}: {request}: {self.message}"


@dataclass(slots=True)
class Update:
    version: int | None
    start: float = math.inf  # Remains infinite if every attempt was refused.
    end: float = math.inf


@dataclass(slots=True)
class Register:
    """The writes of one descriptor. They all come from one history, and so from one clock."""

    source: str
    vector: list[float]
    clock_id: str | None  # None for a descriptor of the baseline, which has no writes.
    id: str | None = None
    initial_version: int | None = None
    updates: dict[str, Update] = field(default_factory=dict)

    def find_versions(self, start, end, excluded_update=None):
        updates = [Update(self.initial_version, -math.inf, -math.inf)]
        updates += [each for each in self.updates.values() if each is not excluded_update]
        last_start = max(update.start for update in updates if update.end < start)
        return {each.version for each in updates if each.start <= end and each.end >= last_start}


class Checker:
    def __init__(self, histories, baseline_rows=(), clock_error=0.0):
        """`histories` hold every write. `baseline_rows` is a listing that precedes them all.

        `clock_error` bounds the difference between the recording hosts' wall clocks, in seconds.
        """
        self.metric = histories[0].header.metric
        self.clock_error = clock_error
        self.offsets = {each.header.clock_id: each.header.wall_clock_offset for each in histories}
        # By source, because a write without a response reveals no id.
        self.written_registers = {}
        for history in histories:
            for call in history.calls:
                if isinstance(call, Write):
                    self._add_write(call, history.header.clock_id)
        self.baseline_registers = {
            row.id: Register(row.source, row.vector, None, row.id, row.version)
            for row in baseline_rows
        }
        # A register without an id was never acknowledged, so no response has to contain it.
        registers = [*self.baseline_registers.values(), *self.written_registers.values()]
        self.registers = sorted((each for each in registers if each.id), key=lambda each: each.id)
        self.ids = [register.id for register in self.registers]
        self.vectors = np.array([register.vector for register in self.registers], np.float32)

    def find_violations(self, history):
        """Check the calls of `history`, which may be any part of a recording."""
        clock_id = history.header.clock_id
        violations = [
            Violation(*finding, call)
            for call in history.calls
            for finding in self._check_call(call, clock_id)
        ]
        queries = [
            call for call in history.calls if isinstance(call, Query) and len(call.rows) >= call.k
        ]
        return violations + list(self._check_neighbours(queries, clock_id))

    def _add_write(self, write, clock_id):
        for row in write.rows:
            new_register = Register(row.source, row.vector, clock_id)
            register = self.written_registers.setdefault(row.source, new_register)
            register.id = register.id or row.id
            update = register.updates.setdefault(write.idempotency_key, Update(row.version))
            if not write.is_refused(row):
                update.start = min(update.start, write.start)
            if write.is_acknowledged(row):
                update.end = min(update.end, write.end)

    def _find_register(self, row):
        return self.written_registers.get(row.source) or self.baseline_registers.get(row.id)

    def _find_versions(self, register, call, clock_id):
        if register.clock_id in (None, clock_id):
            return register.find_versions(call.start, call.end)
        shift, error = self.offsets[clock_id] - self.offsets[register.clock_id], self.clock_error
        return register.find_versions(call.start + shift - error, call.end + shift + error)

    def _check_call(self, call, clock_id):
        yield from check_error(call)
        pairs = [(row, register) for row in call.rows if (register := self._find_register(row))]
        for row, register in pairs:
            if row.source != register.source or (register.id and row.id not in (None, register.id)):
                yield "P5", f"{row.source} ({row.id}) was {register.source} ({register.id})"
        if isinstance(call, Write):
            yield from check_deletion_results(call, pairs)
        elif isinstance(call, Lookup) and call.status == 404:
            yield from self._check_absence(
                "P2", self.written_registers[call.source], call, clock_id
            )
        elif call.status == 200:
            yield from self._check_read(call, pairs, clock_id)

    def _check_read(self, call, pairs, clock_id):
        if unknown_count := len(call.rows) - len(pairs):
            promise = "P3" if isinstance(call, Query) else "P5"
            yield promise, f"{unknown_count} descriptors are neither in the baseline nor written"
        yield from self._check_versions(call, pairs, clock_id)
        if isinstance(call, Query):
            yield from self._check_answer(call, pairs, clock_id)
        else:
            yield from self._check_vectors(pairs)
        if isinstance(call, Lookup) and [row.source for row in call.rows] != [call.source]:
            yield "P5", f"the lookup of {call.source} returned {call.rows}"
        if isinstance(call, Listing):
            if any(first.id > second.id for first, second in pairwise(call.rows)):
                yield "P5", "the listing is not in id order"
            yield from self._check_omissions("P1", self.registers, call, clock_id)

    def _check_absence(self, promise, register, call, clock_id):
        if None not in self._find_versions(register, call, clock_id):
            yield promise, f"{register.source} ({register.id}) is missing after {register.updates}"

    def _check_omissions(self, promise, registers, call, clock_id):
        """Require that each of `registers` was returned by `call`, or may have been absent."""
        returned_ids = {each.id for each in map(self._find_register, call.rows) if each}
        for register in registers:
            if register.id not in returned_ids:
                yield from self._check_absence(promise, register, call, clock_id)

    def _check_versions(self, call, pairs, clock_id):
        for descriptor_id, count in Counter(row.id for row in call.rows).items():
            if count > 1:
                yield "P5", f"{descriptor_id} appears {count} times"
        for row, register in pairs:
            if row.version not in self._find_versions(register, call, clock_id) - {None}:
                promise = "P4" if Update(row.version) in register.updates.values() else "P2"
                yield promise, f"{row.source} has version {row.version} after {register.updates}"

    def _check_vectors(self, pairs):
        if pairs:
            expected = convert_to_stored([register.vector for _, register in pairs], self.metric)
            actual = np.array([row.vector for row, _ in pairs], np.float32)
            for row, _ in compress(pairs, (actual != expected).any(1)):
                yield "P1", f"{row.source} has the wrong vector {row.vector}"

    def _check_answer(self, query, pairs, clock_id):
        ranks = [(row.distance, row.id) for row in query.rows]
        if ranks != sorted(ranks):
            yield "P3", "the results are not in (distance, id) order"
        if len(ranks) > query.k:
            yield "P3", f"there are {len(ranks)} results for k={query.k}"
        if query.partial != bool(query.missing_ranges):
            yield "P3", f"partial is {query.partial} with missing_ranges={query.missing_ranges}"
        if len(ranks) < query.k:
            registers = self._find_registers_outside(query.missing_ranges)
            yield from self._check_omissions("P2/P3", registers, query, clock_id)
        if pairs:
            vectors = [register.vector for _, register in pairs]
            distances = compute_distances(vectors, query.vector, self.metric)
            for (row, _), expected in zip(pairs, distances, strict=True):
                if row.distance != expected:
                    yield "P3", f"{row.source} has distance {row.distance}, expected {expected}"

    def _find_registers_outside(self, key_ranges):
        is_outside = np.ones(len(self.ids), bool)
        for key_range in key_ranges:
            end = None if key_range["end"] is None else bisect_left(self.ids, key_range["end"])
            is_outside[bisect_left(self.ids, key_range["start"]) : end] = False
        return [self.registers[index] for index in np.flatnonzero(is_outside)]

    def _check_neighbours(self, queries, clock_id):
        """Compare answers that have k results with every descriptor, by brute force."""
        last_ranks = [max((row.distance, row.id) for row in query.rows) for query in queries]
        radii = [distance for distance, _ in last_ranks]
        query_vectors = [query.vector for query in queries]
        all_neighbours = find_within_radii(self.vectors, query_vectors, radii, self.metric)
        for query, last_rank, neighbours in zip(queries, last_ranks, all_neighbours, strict=True):
            registers = [
                self.registers[index]
                for index, distance in neighbours
                if (distance, self.ids[index]) < last_rank
                and not any(contains_id(each, self.ids[index]) for each in query.missing_ranges)
            ]
            for finding in self._check_omissions("P2/P3", registers, query, clock_id):
                yield Violation(*finding, query)


def check_deletion_results(write, pairs):
    """`deleted` is a read of the preceding state, and the last chance to observe its loss."""
    for row, register in pairs:
        if row.deleted is not None:
            update = register.updates[write.idempotency_key]
            versions = register.find_versions(update.start, update.end, excluded_update=update)
            if row.deleted not in {version is not None for version in versions}:
                yield "P1", f"{row.source} has deleted={row.deleted} after {register.updates}"


def check_error(call):
    expected_errors = EXPECTED_ERRORS[type(call)]
    success_statuses = (200, 207) if isinstance(call, Write) else (200,)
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
