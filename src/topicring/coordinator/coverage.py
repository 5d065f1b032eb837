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

    __slots__ = ("_answered", "_bounds", "_order", "_part_bounds", "_partition", "_vector")

    def __init__(self, vector: bytes) -> None:
        self._vector = vector
        self._answered = IntervalSet()
        self._partition: Geometry | None = None
        self._bounds: Sequence[float] = ()
        self._order: Sequence[int] = ()
        self._part_bounds: dict[Interval, float] = {}

    def add_answer(self, interval: Interval) -> None:
        self._answered.add(interval)

    def find_uncovered(self, partition: Geometry, radius: float) -> Iterator[Interval]:
        """Yield the unanswered intervals that may hold a hit within `radius`, nearest first.

        An empty result proves the answer exact. Any result of `build_partition` gives a valid
        proof, because it spans the key space and a bound depends on the interval alone.
        """
        if partition is not self._partition:
            bounds = partition.compute_bounds(self._vector)
            # A memoryview creates Python numbers only for the few elements that are read.
            self._bounds, self._order = bounds.data, bounds.argsort(kind="stable").data
            self._partition = partition
        for index in self._order:
            # A descriptor at exactly `radius` can still win the tie by its key.
            if self._bounds[index] > radius:
                break
            interval = partition.intervals[index]
            for part in self._answered.find_gaps(interval):
                if part is interval or self._compute_part_bound(partition, part) <= radius:
                    yield part

    def _compute_part_bound(self, partition: Geometry, part: Interval) -> float:
        if part not in self._part_bounds:
            self._part_bounds[part] = partition.compute_bound(self._vector, part)
        return self._part_bounds[part]
