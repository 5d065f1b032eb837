"""Checks histories against the promises.

Each descriptor is a regular register whose value is a version, or None while it is absent. A read
may return the value of any write that started before the read ended, unless that write was refused
or an acknowledged write superseded it before the read started. A write with an unknown outcome
never ends. All attempts with one idempotency key are one write, which ends at its first
acknowledgement, so a duplicate that takes effect later is a violation.
"""

import math
import random
from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise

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


@dataclass
class Update:
    version: int | None
    start: float = math.inf  # Remains infinite if every attempt was refused.
    end: float = math.inf


@dataclass
class Register:
    """The writes of one descriptor. They all come from one history, and so from one clock."""

    vector: list[float]
    clock_id: str
    id: str | None = None
    updates: dict[str, Update] = field(default_factory=dict)

    def find_versions(self, start, end):
        updates = [Update(None, -math.inf, -math.inf), *self.updates.values()]
        last_start = max(update.start for update in updates if update.end < start)
        return {each.version for each in updates if each.start <= end and each.end >= last_start}


class Checker:
    def __init__(self, histories, preloaded_vectors=(), clock_error=0.0):
        """`preloaded_vectors` are the descriptors that no history writes.

        `clock_error` bounds the difference between the recording hosts' wall clocks, in seconds.
        """
        self.metric = histories[0].header.metric
        self.preloaded_vectors = preloaded_vectors
        self.clock_error = clock_error
        self.offsets = {each.header.clock_id: each.header.wall_clock_offset for each in histories}
        self.calls = [(call, each.header.clock_id) for each in histories for call in each.calls]
        self.registers = {}
        for call, clock_id in self.calls:
            if isinstance(call, Write):
                self._add_write(call, clock_id)

    def find_violations(self, max_queries=None):
        """Check every call; compare at most `max_queries` answers with the preloaded vectors."""
        violations = [
            Violation(*finding, call)
            for call, clock_id in self.calls
            for finding in self._check_call(call, clock_id)
        ]
        answers = [
            (call, clock_id)
            for call, clock_id in self.calls
            if isinstance(call, Query) and call.status == 200
        ]
        violations += self._check_recorded_neighbours(answers)
        queries = [query for query, _ in answers]
        if max_queries is not None and max_queries < len(queries):
            queries = random.Random(0).sample(queries, max_queries)
        return violations + list(self._check_preloaded_neighbours(queries))

    def _add_write(self, write, clock_id):
        for row in write.rows:
            register = self.registers.setdefault(row.source, Register(row.vector, clock_id))
            register.id = register.id or row.id
            update = register.updates.setdefault(write.idempotency_key, Update(row.version))
            if not write.is_refused(row):
                update.start = min(update.start, write.start)
            if write.is_acknowledged(row):
                update.end = min(update.end, write.end)

    def _find_versions(self, register, call, clock_id):
        shift = self.offsets[clock_id] - self.offsets[register.clock_id]
        error = 0 if clock_id == register.clock_id else self.clock_error
        return register.find_versions(call.start + shift - error, call.end + shift + error)

    def _check_call(self, call, clock_id):
        yield from check_error(call)
        for row in call.rows:
            register = self.registers.get(row.source)
            if register and register.id and row.id not in (None, register.id):
                yield "P5", f"{row.source} has the ids {register.id} and {row.id}"
        if isinstance(call, Lookup) and call.status == 404:
            yield from self._check_absence("P2", call.source, call, clock_id)
        if isinstance(call, Write) or call.status != 200:
            return
        yield from self._check_versions(call, clock_id)
        if isinstance(call, Query):
            yield from self._check_answer(call)
        else:
            yield from self._check_vectors(call)
        if isinstance(call, Listing):
            yield from self._check_listing(call, clock_id)

    def _check_absence(self, promise, source, call, clock_id):
        register = self.registers[source]
        if None not in self._find_versions(register, call, clock_id):
            yield promise, f"{source} ({register.id}) is missing after {register.updates}"

    def _get_recorded_rows(self, call):
        return [row for row in call.rows if row.source in self.registers]

    def _get_preloaded_rows(self, call):
        return [row for row in call.rows if row.source not in self.registers]

    def _check_versions(self, call, clock_id):
        for descriptor_id, count in Counter(row.id for row in call.rows).items():
            if count > 1:
                yield "P5", f"{descriptor_id} appears {count} times"
        for row in self._get_recorded_rows(call):
            register = self.registers[row.source]
            if row.version not in self._find_versions(register, call, clock_id) - {None}:
                promise = "P4" if Update(row.version) in register.updates.values() else "P2"
                yield promise, f"{row.source} has version {row.version} after {register.updates}"

    def _check_vectors(self, call):
        if rows := self._get_recorded_rows(call):
            vectors = [self.registers[row.source].vector for row in rows]
            actual = np.array([row.vector for row in rows], np.float32)
            for index in np.flatnonzero((actual != convert_to_stored(vectors, self.metric)).any(1)):
                yield "P1", f"{rows[index].source} has the wrong vector {rows[index].vector}"

    def _check_listing(self, listing, clock_id):
        if any(first.id > second.id for first, second in pairwise(listing.rows)):
            yield "P5", "the listing is not in id order"
        for source in self.registers.keys() - {row.source for row in listing.rows}:
            yield from self._check_absence("P1", source, listing, clock_id)
        if listing.publisher is None:
            listed = self._count_vectors([row.vector for row in self._get_preloaded_rows(listing)])
            expected = self._count_vectors(self.preloaded_vectors)
            if missing_count := (expected - listed).total():
                yield "P1", f"{missing_count} preloaded descriptors are missing"
            if extra_count := (listed - expected).total():
                yield "P5", f"{extra_count} descriptors were neither preloaded nor written"

    def _count_vectors(self, vectors):
        stored = convert_to_stored(vectors, self.metric) + 0.0 if len(vectors) else []
        return Counter(vector.tobytes() for vector in stored)

    def _check_answer(self, query):
        ranks = [(row.distance, row.id) for row in query.rows]
        if ranks != sorted(ranks):
            yield "P3", "the results are not in (distance, id) order"
        if len(ranks) > query.k:
            yield "P3", f"there are {len(ranks)} results for k={query.k}"
        if query.partial != bool(query.missing_ranges):
            yield "P3", f"partial is {query.partial} with missing_ranges={query.missing_ranges}"
        if rows := self._get_recorded_rows(query):
            vectors = [self.registers[row.source].vector for row in rows]
            distances = compute_distances(vectors, query.vector, self.metric)
            for row, expected in zip(rows, distances, strict=True):
                if row.distance != expected:
                    yield "P3", f"{row.source} has distance {row.distance}, expected {expected}"

    def _find_neighbours(self, vectors, queries):
        query_vectors = [query.vector for query in queries]
        radii = [get_last_rank(query)[0] for query in queries]
        return find_within_radii(vectors, query_vectors, radii, self.metric)

    def _check_recorded_neighbours(self, answers):
        # A register without an id was never acknowledged, so no answer has to contain it.
        sources = [source for source, register in self.registers.items() if register.id]
        vectors = np.array([self.registers[source].vector for source in sources], np.float32)
        all_neighbours = self._find_neighbours(vectors, [query for query, _ in answers])
        for (query, clock_id), neighbours in zip(answers, all_neighbours, strict=True):
            returned_sources = {row.source for row in query.rows}
            for index, distance in neighbours:
                source = sources[index]
                descriptor_id = self.registers[source].id
                if (
                    source not in returned_sources
                    and (distance, descriptor_id) < get_last_rank(query)
                    and not any(contains_id(each, descriptor_id) for each in query.missing_ranges)
                ):
                    for finding in self._check_absence("P2/P3", source, query, clock_id):
                        yield Violation(*finding, query)

    def _check_preloaded_neighbours(self, queries):
        """Compare multisets of distances, because preloaded descriptors have no known ids."""
        # A short partial answer has no radius, so it would match the whole data set.
        queries = [query for query in queries if not query.partial or len(query.rows) == query.k]
        all_neighbours = self._find_neighbours(self.preloaded_vectors, queries)
        for query, neighbours in zip(queries, all_neighbours, strict=True):
            returned = Counter(row.distance for row in self._get_preloaded_rows(query))
            expected = Counter(distance for _, distance in neighbours)
            if extra := list(returned - expected):
                yield Violation("P3", f"no descriptors exist at distances {extra[:5]}", query)
            missing = sorted(each for each in expected - returned if each < get_last_rank(query)[0])
            if missing and not query.partial:
                yield Violation("P3", f"results at distances {missing[:5]} are missing", query)


def get_last_rank(query):
    """Return the (distance, id) below which the answer claims to contain every descriptor."""
    if len(query.rows) < query.k:
        return math.inf, ""
    return max((row.distance, row.id) for row in query.rows)


def check_error(call):
    expected_errors = EXPECTED_ERRORS[type(call)]
    if call.status not in (None, 200, 207, expected_errors.get(call.error_code)):
        yield "P4", f"unexpected status {call.status}, {call.error_code}: {call.error_message}"
    if call.status == 429 and not (call.retry_after or "").isdigit():
        yield "P4", f"status 429 has Retry-After={call.retry_after}"
    for error_code in {row.error_code for row in call.rows} - {None, *expected_errors}:
        yield "P4", f"unexpected item error {error_code}"


def count_outcomes(calls):
    """Count calls by type and outcome, such as "Query partial"."""

    def describe_outcome(call):
        if call.status == 207 or (isinstance(call, Query) and call.partial):
            return "partial"
        return "ok" if call.status == 200 else call.error_code or "no_response"

    return Counter(f"{type(call).__name__} {describe_outcome(call)}" for call in calls)
