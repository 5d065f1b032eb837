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
        self._answered = IntervalSet()  # The union of the first `_merged_count` answers.
        self._merged_count = 0
        self._partition: Geometry | None = None
        self._bounds: Sequence[float] = ()
        self._order: Sequence[int] = ()
        self._part_bounds: dict[Interval, float] = {}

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
        if partition is not self._partition:
            self._rank_intervals(partition)
        uncovered, whole_answers = [], set(self.answers)
        for index in self._order if max_ranges is None else self._order[:max_ranges]:
            # A descriptor at exactly `radius` can still win the tie by its key.
            if self._bounds[index] > radius:
                break
            interval = partition.intervals[index]
            if interval in whole_answers:
                continue
            while self._merged_count < len(self.answers):
                self._answered.add(self.answers[self._merged_count])
                self._merged_count += 1
            for part in self._answered.find_gaps(interval):
                if part is interval or self._compute_part_bound(partition, part) <= radius:
                    uncovered.append(part)
                    if len(uncovered) == limit:
                        return uncovered
        return uncovered

    def find_home(self, partition: Geometry) -> Interval:
        """Return the interval of `partition` with the lowest bound."""
        if partition is not self._partition:
            self._rank_intervals(partition)
        return partition.intervals[self._order[0]]

    def find_nearest(self, partition: Geometry, radius: float) -> tuple[list[Interval], float]:
        """Return the home interval and the others within `radius`, and the bound of the next."""
        nearest = [self.find_home(partition)]
        for rank in range(1, len(self._order)):
            if self._bounds[index := self._order[rank]] > radius:
                return nearest, self._bounds[index]
            nearest.append(partition.intervals[index])
        return nearest, math.inf

    def _rank_intervals(self, partition: Geometry) -> None:
        self._bounds, self._order = partition.rank_intervals(self.vector)
        self._partition = partition

    def _compute_part_bound(self, partition: Geometry, part: Interval) -> float:
        if part not in self._part_bounds:
            self._part_bounds[part] = partition.compute_bound(self.vector, part)
        return self._part_bounds[part]
