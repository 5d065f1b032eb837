"""The coverage proof: an answer is exact once every key is answered for or beyond the radius."""

import math
from collections.abc import Sequence

from topicring.curve.geometry import Geometry
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.grid import build_grid
from topicring.model.manifest import Manifest


def build_partition(
    manifest: Manifest, ranges: Sequence[Interval], previous: Geometry | None = None
) -> Geometry:
    """Return the geometry of the disjoint `ranges` and of every gap between them."""
    intervals = sorted([*ranges, *IntervalSet(ranges).find_gaps(KEY_SPACE)])
    return Geometry(build_grid(manifest), manifest.metric == "cosine", intervals, previous)


class Coverage:
    """The keys that replicas have answered one query for."""

    def __init__(self, vector: bytes) -> None:
        self.answers: list[Interval] = []  # The caller appends each answered interval.
        self.vector = vector
        self._partition: Geometry | None = None
        self._tight_radius = 0.0  # The bounds beyond it may be loose.
        self._part_bounds: dict[Interval, float] | None = None

    def find_uncovered(
        self,
        partition: Geometry,
        radius: float,
        limit: int | None = None,
        max_ranges: int | None = None,
    ) -> list[Interval]:
        """Return up to `limit` unanswered intervals that may hold a hit within `radius`.

        The nearest intervals of `partition` come first. An empty result proves the answer exact.
        Any result of `build_partition` gives a valid proof, because it spans the key space and a
        bound depends on the interval alone. With `max_ranges`, only that many of its intervals are
        considered, and the result proves nothing about the others.
        """
        # No bound exceeds an infinite radius, so none is worth tightening.
        tight_radius = radius if radius < math.inf else 0.0
        if max_ranges is not None:  # The same intervals must come first at every radius.
            tight_radius = math.inf
        if partition is not self._partition or (
            tight_radius > self._tight_radius
            # Often even the loose bounds exclude all but the home range.
            and self._bounds[self._order[len(self._order) > 1]] <= tight_radius
        ):
            self._rank_intervals(partition, tight_radius)
        bounds, intervals, answers = self._bounds, partition.intervals, set(self.answers)
        # While every answer is a whole interval of `partition`, each other one is unanswered.
        answered_keys = None if answers <= self._whole_intervals else IntervalSet(self.answers)
        uncovered: list[Interval] = []
        for index in self._order if max_ranges is None else self._order[:max_ranges]:
            # A descriptor at exactly `radius` can still win the tie by its key.
            if bounds[index] > radius:
                break
            if (interval := intervals[index]) in answers:
                continue
            if answered_keys is None:
                uncovered.append(interval)
            else:
                uncovered += self._find_parts(partition, answered_keys, interval, radius)
            if limit is not None and len(uncovered) >= limit:
                del uncovered[limit:]
                break
        if answered_keys is None:
            self._whole_intervals.update(uncovered)
        return uncovered

    def find_home(self, partition: Geometry) -> Interval:
        """Return the interval of `partition` with the lowest bound."""
        if partition is not self._partition:
            self._rank_intervals(partition, 0.0)
        return partition.intervals[self._order[0]]

    def find_nearest(
        self, partition: Geometry, radius: float, max_bound: float
    ) -> tuple[list[Interval], float]:
        """Return the home interval and the others within `radius`, and the bound of the next.

        That bound is at most `max_bound`, which is at least `radius`.
        """
        if partition is not self._partition or max_bound > self._tight_radius:
            self._rank_intervals(partition, max_bound)
        nearest, next_bound = [self.find_home(partition)], max_bound
        for index in self._order[1:]:
            if self._bounds[index] > radius:
                next_bound = min(self._bounds[index], max_bound)
                break
            nearest.append(partition.intervals[index])
        self._whole_intervals.update(nearest)
        return nearest, next_bound

    def _rank_intervals(self, partition: Geometry, tight_radius: float) -> None:
        if partition is not self._partition:
            self._partition = partition
            self._whole_intervals: set[Interval] = set()  # Some of those of `partition`.
        self._bounds, self._order = partition.rank_intervals(self.vector, tight_radius)
        self._tight_radius = tight_radius if partition.is_lazy else math.inf

    def _find_parts(
        self, partition: Geometry, answered_keys: IntervalSet, interval: Interval, radius: float
    ) -> list[Interval]:
        """Return the unanswered parts of `interval` that come within `radius`."""
        if (parts := answered_keys.find_gaps(interval)) == [interval]:
            return parts
        bounds = self._part_bounds = self._part_bounds or {}
        for part in parts:
            if part not in bounds:
                bounds[part] = partition.compute_bound(self.vector, part)
        return [part for part in parts if bounds[part] <= radius]
