"""A union of key intervals."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator

from topicring.curve.interval import Interval


class IntervalSet:
    """A set of keys. Iteration yields its maximal intervals in key order."""

    __slots__ = ("_boundaries",)

    def __init__(self, intervals: Iterable[Interval] = ()) -> None:
        # Strictly ascending: starts at even indices, ends at odd indices.
        self._boundaries: list[bytes] = []
        for interval in intervals:
            self.add(interval)

    def __iter__(self) -> Iterator[Interval]:
        return map(Interval, self._boundaries[::2], self._boundaries[1::2])

    def add(self, interval: Interval) -> None:
        low = bisect_left(self._boundaries, interval.start)
        high = bisect_right(self._boundaries, interval.end)
        # At an odd index, the boundary is in or adjacent to an existing interval, and is dropped.
        self._boundaries[low:high] = (interval.start, interval.end)[low % 2 : 2 - high % 2]

    def find_gaps(self, interval: Interval) -> list[Interval]:
        """Return the parts of `interval` that are not in this set, in key order."""
        low = bisect_right(self._boundaries, interval.start)
        high = bisect_left(self._boundaries, interval.end)
        if low == high:
            return [] if low % 2 else [interval]
        edges = [interval.start, *self._boundaries[low:high], interval.end][low % 2 :]
        return list(map(Interval, edges[::2], edges[1::2]))
