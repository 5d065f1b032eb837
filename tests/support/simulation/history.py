"""The record of what clients wrote, and the check of every read against it.

The rules are those of `topicring.oracle`. Times are logical ticks, and a violation raises at once.
"""

import bisect
import enum
import functools
import itertools
import json
import math

import numpy as np

from tests.support.batches import get_payload
from topicring.oracle import reads, registers
from topicring.oracle.distances import compute_squared_distances, convert_to_distances
from topicring.oracle.filters import matches_filter
from topicring.oracle.reads import Query, Row
from topicring.oracle.registers import Register, Span


class ViolationError(Exception):
    """The system broke a promise."""


class Outcome(enum.Enum):
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"
    UNKNOWN = "unknown"


class Write(registers.Write):
    __slots__ = ("key", "payload")

    def __init__(self, key, payload):
        super().__init__(payload)
        self.key, self.payload = key, payload  # The payload is None in a deletion.


def format_key(key):
    return f"{key[:6].hex()}..{key[-4:].hex()}"


class History:
    def __init__(self, dimensions, metric):
        self.keys = []  # In order of first use; parallel to the columns of `_coordinates`.
        self._metric = metric
        self._ticks = itertools.count(1)
        self._coordinates = np.empty((dimensions, 64))
        self._sorted_keys = []
        self._registers = {}

    def take_tick(self):
        return next(self._ticks)

    def add_key(self, key, vector):
        if key in self._registers:
            return
        column = len(self.keys)
        if column == self._coordinates.shape[1]:
            self._coordinates = np.tile(self._coordinates, 2)
        self._coordinates[:, column] = vector
        self.keys.append(key)
        bisect.insort(self._sorted_keys, key)
        self._registers[key] = Register(f"key {format_key(key)}", np.array(vector, np.float32), key)

    def get_vector(self, key):
        return self._registers[key].vector.copy()

    def add_write(self, key, payload):
        write = Write(key, payload)
        self._registers[key].writes.append(write)
        return write

    def begin_attempt(self, writes):
        tick = self.take_tick()
        for write in writes:
            write.attempt_starts.append(tick)
        return tick

    def end_attempt(self, write, start_tick, outcome):
        if outcome is Outcome.ACKNOWLEDGED:
            write.acknowledged_at = min(write.acknowledged_at, self.take_tick())
        elif outcome is Outcome.REFUSED:
            _raise_first(self._registers[write.key].refuse_attempt(write, start_tick))

    def forget_unacknowledged_reads(self, interval):
        """Call after a rollback: a retry may apply a write again that was read and then lost."""
        for register in self._registers.values():
            for write in register.writes:
                if write.acknowledged_at == math.inf and write.key in interval:
                    write.seen_at = math.inf

    def check_value(self, key, payload, start_tick):
        """Check a read of `key` that began at `start_tick` and ends now. None means absent."""
        if key not in self._registers:
            raise ViolationError(f"key {format_key(key)} was never written")
        _raise_first(self._registers[key].check_value(payload, Span(start_tick, self.take_tick())))

    def get_writes(self, key):
        return self._registers[key].writes

    def close_write(self, write):
        """Record that `write`, which has no attempt in flight, cannot undo a later write."""
        if write.attempt_starts:
            write.seen_at = min(write.seen_at, self.take_tick())

    def check_count(self, count, keys, start_tick):
        span = Span(start_tick, self.take_tick())
        _raise_first(reads.check_count(count, map(self._registers.get, keys), span))

    def check_deletion_result(self, deletion, was_present):
        _raise_first(self._registers[deletion.key].check_deletion_result(deletion, was_present))

    def check_query(self, vector, k, hits, missing, start_tick, options=None):
        """Check that `hits` is a possible top `k`, leaving out only keys in `missing` intervals."""
        query, span = Query(vector, k, self._metric), Span(start_tick, self.take_tick())
        if options:
            query = _apply_options(query, options)
        rows = [
            Row(self._registers.get(key), key, value, distance) for distance, key, value in hits
        ]
        _raise_first(reads.check_hits(query, rows, span))
        squared = compute_squared_distances(self._coordinates[:, : len(self.keys)].T, vector)
        distances = convert_to_distances(squared, self._metric)
        last_rank = reads.get_last_rank(query, rows)
        columns = np.flatnonzero(distances <= last_rank[0])
        near_registers = [self._registers[self.keys[column]] for column in columns.tolist()]
        neighbours = zip(distances[columns].tolist(), near_registers, strict=True)
        ranges = [(interval.start, interval.end) for interval in missing]
        _raise_first(
            reads.check_omitted_neighbours(query, rows, neighbours, span, ranges, last_rank)
        )

    def check_listing(self, interval, batch, start_tick, is_match=lambda key: True):
        """Check that `batch` holds the matching descriptors of `interval`, each once."""
        span = Span(start_tick, self.take_tick())
        keys = [batch.get_key(index) for index in range(len(batch))]
        if not all(key in interval for key in keys):
            raise ViolationError(f"listed keys are outside {interval}")
        rows = [
            Row(self._registers.get(key), key, get_payload(batch, index), vector=vector)
            for index, (key, vector) in enumerate(zip(keys, batch.vectors, strict=True))
        ]
        _raise_first(reads.check_listed_rows(rows, span, lambda register, _: is_match(register.id)))
        low = bisect.bisect_left(self._sorted_keys, interval.start)
        high = bisect.bisect_left(self._sorted_keys, interval.end)
        expected = [self._registers[key] for key in self._sorted_keys[low:high] if is_match(key)]
        _raise_first(reads.check_omissions(rows, expected, span))


_decode_payload = functools.lru_cache(maxsize=1 << 14)(json.loads)


def _apply_options(query, options):
    def is_selected(_, payload):
        return matches_filter(options.get("filter", {}), _decode_payload(payload))

    def get_source(register):
        return _decode_payload(register.writes[0].payload)["source"]

    return query._replace(
        is_selected=is_selected,
        max_distance=options.get("max_distance", math.inf),
        after=options.get("after"),
        get_source=get_source if "distinct" in options else None,
    )


def _raise_first(violations):
    for violation in violations:
        raise ViolationError(violation.message)
