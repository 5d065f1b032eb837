"""The record of what clients wrote, and the check of every read against it.

Each key is a register. A write takes effect at most once, after the start of an attempt that was
not refused, and before it is first acknowledged or seen. A read may return a write's value unless
a strictly later write was acknowledged before the read began. Times are logical ticks.
"""

import bisect
import enum
import itertools
import math
from dataclasses import dataclass, field

import numpy as np

from tests.batches import get_payload


class ViolationError(Exception):
    """The system broke a promise."""


class Outcome(enum.Enum):
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"
    UNKNOWN = "unknown"


@dataclass(eq=False)
class Write:
    """One request's effect on one key, over all of the request's attempts."""

    key: bytes = field(repr=False)
    payload: bytes | None  # None in a deletion.
    attempt_ticks: list = field(default_factory=list)  # Starts of the attempts not refused.
    acknowledged_tick: float = math.inf
    seen_tick: float = math.inf


def format_key(key):
    return f"{key[:6].hex()}..{key[-4:].hex()}"


class History:
    def __init__(self, dimensions, metric):
        self.keys = []  # In order of first use; parallel to the columns of `_coordinates`.
        self._metric = metric
        self._ticks = itertools.count(1)
        self._coordinates = np.empty((dimensions, 64))
        self._columns = {}
        self._sorted_keys = []
        self._writes = {}

    def take_tick(self):
        return next(self._ticks)

    def add_key(self, key, vector):
        if key in self._writes:
            return
        column = self._columns[key] = len(self.keys)
        if column == self._coordinates.shape[1]:
            self._coordinates = np.tile(self._coordinates, 2)
        self._coordinates[:, column] = vector
        self.keys.append(key)
        bisect.insort(self._sorted_keys, key)
        self._writes[key] = [Write(key, None, [0], acknowledged_tick=0)]

    def get_vector(self, key):
        return self._coordinates[:, self._columns[key]].astype(np.float32)

    def add_write(self, key, payload):
        write = Write(key, payload)
        self._writes[key].append(write)
        return write

    def begin_attempt(self, writes):
        tick = self.take_tick()
        for write in writes:
            write.attempt_ticks.append(tick)
        return tick

    def end_attempt(self, write, start_tick, outcome):
        if outcome is Outcome.ACKNOWLEDGED:
            write.acknowledged_tick = min(write.acknowledged_tick, self.take_tick())
        elif outcome is Outcome.REFUSED:
            write.attempt_ticks.remove(start_tick)
            if write.seen_tick < min(write.attempt_ticks, default=math.inf):
                raise self._build_violation(write.key, f"refused write {write.payload} was read")

    def check_value(self, key, payload, start_tick):
        """Check a read of `key` that began at `start_tick` and ends now. None means absent."""
        if key not in self._writes:
            raise ViolationError(f"key {format_key(key)} was never written")
        visible = self._get_visible_writes(key, start_tick)
        matches = [write for write in visible if write.payload == payload]
        if not matches:
            problem = "is missing" if payload is None else f"has stale or unwritten value {payload}"
            raise self._build_violation(key, f"{problem} in a read from tick {start_tick}")
        if len(matches) == 1 and matches[0].seen_tick == math.inf:
            matches[0].seen_tick = self.take_tick()

    def check_deletion_result(self, deletion, was_present):
        visible = self._get_visible_writes(deletion.key, deletion.attempt_ticks[0])
        earlier = [write for write in visible if write is not deletion]
        if not any((write.payload is not None) == was_present for write in earlier):
            raise self._build_violation(deletion.key, f"deletion reported {was_present=}")

    def check_query(self, vector, k, hits, missing, start_tick):
        """Check that `hits` is a possible top `k`, leaving out only keys in `missing` intervals."""
        ranks = [(distance, key) for distance, key, _ in hits]
        if len(hits) > k or not _is_ascending(ranks):
            raise ViolationError(f"{len(hits)} hits are unordered, repeated or more than {k=}")
        distances = self.compute_distances(vector)
        for distance, key, payload in hits:
            self.check_value(key, payload, start_tick)
            if distance != (expected := distances[self._columns[key]]):
                raise self._build_violation(key, f"has {distance=}, expected {expected}")
        last_rank = ranks[-1] if len(hits) == k else (math.inf, b"")
        returned = {key for _, key in ranks}
        for column in np.flatnonzero(distances <= last_rank[0]).tolist():
            key = self.keys[column]
            if key in returned or (distances[column], key) > last_rank:
                continue
            if not any(key in interval for interval in missing):
                self.check_value(key, None, start_tick)

    def check_listing(self, interval, rows, start_tick, is_match=lambda key: True):
        """Check that the batch `rows` holds the matching descriptors of `interval`, each once."""
        keys = [rows.get_key(index) for index in range(len(rows))]
        if not _is_ascending(keys) or not all(key in interval for key in keys):
            raise ViolationError(f"listed keys are unordered, repeated or outside {interval}")
        for index, key in enumerate(keys):
            self.check_value(key, get_payload(rows, index), start_tick)
            if not is_match(key):
                raise self._build_violation(key, "does not match the listing's filter")
        columns = [self._columns[key] for key in keys]
        if not np.array_equal(rows.vectors, self._coordinates[:, columns].T):
            raise ViolationError(f"a listed vector in {interval} differs from the registered one")
        listed = set(keys)
        low = bisect.bisect_left(self._sorted_keys, interval.start)
        high = bisect.bisect_left(self._sorted_keys, interval.end)
        for key in self._sorted_keys[low:high]:
            if key not in listed and is_match(key):
                self.check_value(key, None, start_tick)

    def compute_distances(self, vector):
        """Return the distance to each of `keys` by brute force, summing the axes in order."""
        total = np.zeros(len(self.keys))
        for axis, coordinate in zip(self._coordinates, vector.tolist(), strict=True):
            total += np.square(axis[: len(self.keys)] - coordinate)
        return np.sqrt(total) if self._metric == "l2" else total / 2

    def _get_visible_writes(self, key, start_tick):
        writes = [write for write in self._writes[key] if write.attempt_ticks]
        floor = max(w.attempt_ticks[0] for w in writes if w.acknowledged_tick < start_tick)
        return [w for w in writes if w.acknowledged_tick >= floor and w.seen_tick >= floor]

    def _build_violation(self, key, problem):
        writes = "".join(f"\n  {write}" for write in self._writes[key][-10:])
        return ViolationError(f"key {format_key(key)}: {problem}; its last writes:{writes}")


def _is_ascending(values):
    return all(left < right for left, right in itertools.pairwise(values))
