"""The tiles of a fitted grid: tree nodes that each hold an equal share of the sample.

A ring with one range for each tile has convex ranges, which queries cross least. A key's
*position* is the index of its tile, plus the share of that tile's keys that are below it. The
first planes within a tile halve its rows, so a position estimates the rows below a key.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import pairwise

from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, Interval, decode_boundary
from topicring.curve.paths import MAX_DEPTH, ROOT_PATH, get_depth

_KEY_COUNT = decode_boundary(KEY_SPACE_END)
# A ring can have convex ranges at up to this many for each tile.
MAX_RANGES_PER_TILE = 4
# A tile of up to this many times the mean size can be one range, within the balance of a ring.
MAX_TILE_RATIO = 1.18


class Tiles:
    def __init__(self, paths: Sequence[int]) -> None:
        """Raise ValueError unless the nodes `paths` partition the key space in ascending order."""
        self._edges = [0]
        for path in paths:
            if not ROOT_PATH <= path < 2 << MAX_DEPTH:
                raise ValueError(f"tiles must be paths of at most {MAX_DEPTH} planes, got {path}")
            size = _KEY_COUNT >> get_depth(path)
            if path * size - _KEY_COUNT != self._edges[-1]:
                raise ValueError(f"tile {path} must begin where the previous one ends")
            self._edges.append(self._edges[-1] + size)
        if self._edges[-1] != _KEY_COUNT:
            raise ValueError("tiles must cover the key space")
        self._finest_edges = [
            (start + (end - start) * part // MAX_RANGES_PER_TILE).to_bytes(KEY_BYTES)
            for start, end in pairwise(self._edges)
            for part in range(MAX_RANGES_PER_TILE)
        ] + [KEY_SPACE_END]
        self.count = len(paths)
        # The range counts at which equal ranges can have their boundaries on the tree's planes.
        self.aligned_counts = [self.count * MAX_RANGES_PER_TILE]
        while self.aligned_counts[0] % 2 == 0:
            self.aligned_counts.insert(0, self.aligned_counts[0] // 2)

    def compute_position(self, boundary: bytes) -> float:
        value = decode_boundary(boundary)
        index = min(bisect_right(self._edges, value), self.count) - 1
        start, end = self._edges[index : index + 2]
        return index + (value - start) / (end - start)

    def find_span(self, interval: Interval) -> tuple[int, int]:
        """Return the first tile that overlaps `interval`, and the one after the last."""
        start, end = decode_boundary(interval.start), decode_boundary(interval.end)
        return bisect_right(self._edges, start) - 1, bisect_left(self._edges, end)

    def compute_boundaries(self, range_count: int) -> list[bytes]:
        """Return the `range_count + 1` edges of that many ranges. It is one of `aligned_counts`."""
        return self._finest_edges[:: self.aligned_counts[-1] // range_count]
