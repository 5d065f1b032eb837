"""The coverage proof: an answer is exact once every key is answered for or beyond the radius."""

from collections.abc import Iterator, Sequence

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
        self._vector = vector
        self._answered = IntervalSet()  # The union of the first `_merged_count` answers.
        self._merged_count = 0
        self._partition: Geometry | None = None
        self._bounds: Sequence[float] = ()
        self._order: Sequence[int] = ()
        self._part_bounds: dict[Interval, float] = {}

    def find_uncovered(
        self, partition: Geometry, radius: float, limit: int | None = None
    ) -> list[Interval]:
        """Return up to `limit` unanswered intervals that may hold a hit within `radius`.

        The nearest intervals of `partition` come first. An empty result proves the answer exact.
        Any result of `build_partition` gives a valid proof, because it spans the key space and a
        bound depends on the interval alone.
        """
        if partition is not self._partition:
            self._rank_intervals(partition)
        for interval in self.answers[self._merged_count :]:
            self._answered.add(interval)
        self._merged_count = len(self.answers)
        uncovered = []
        for index in self._order:
            # A descriptor at exactly `radius` can still win the tie by its key.
            if self._bounds[index] > radius:
                break
            interval = partition.intervals[index]
            for part in self._answered.find_gaps(interval):
                if part is interval or self._compute_part_bound(partition, part) <= radius:
                    uncovered.append(part)
                    if len(uncovered) == limit:
                        return uncovered
        return uncovered

    def iterate_bounds(self, partition: Geometry) -> Iterator[float]:
        """Return the bounds of all intervals of `partition`, in ascending order."""
        self._rank_intervals(partition)
        return map(self._bounds.__getitem__, self._order)

    def _rank_intervals(self, partition: Geometry) -> None:
        self._bounds, self._order = partition.rank_intervals(self._vector)
        self._partition = partition

    def _compute_part_bound(self, partition: Geometry, part: Interval) -> float:
        if part not in self._part_bounds:
            self._part_bounds[part] = partition.compute_bound(self._vector, part)
        return self._part_bounds[part]
