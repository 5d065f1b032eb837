"""The exact search of wide vectors: a scan of their codes, and reads of the few rows that remain.

Everything here blocks. No bound excludes a block at this width, so a search first scans the blocks
with the nearest centroids, to shrink its radius, and then all others in memory order. Searches of
one *pass* take turns on each span of blocks, while it is in the cache.
"""

import functools
import math
import struct
import sys
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import Interval
from topicring.curve.jit import bind_on_first_call
from topicring.curve.rotation import Rotation
from topicring.index import keys
from topicring.index.search import wide_scan
from topicring.index.search.distance import find_rows_within
from topicring.index.search.layout import CACHE_LINE_BYTES
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, SearchSegment
from topicring.index.search.wide_encoding import rotate_vectors
from topicring.index.search.wide_layout import BLOCK_ROWS, LEAF_ROWS, STAGE_AXES
from topicring.index.search.wide_scan import CANDIDATE_DTYPE, TERM_COUNT
from topicring.model.vectors import MAX_MAGNITUDE

SPAN_BLOCKS = 64  # About 1 MB is read of them.
_SEED_BLOCKS = 32
# Candidates wait for the final radius unless they are likely hits, or this many.
_MAX_WAITING_BYTES = 8192 * CANDIDATE_DTYPE.itemsize
_MAX_READ_ROWS = 1024
_MIN_FINAL_READ_ROWS = 256
_SPARSE_SHARE = 0.25
_SQUARE_MARGIN = 1 + 2.0**-40
# In the units of `Searcher.get_work`.
_TILE_WORK = 5
_READ_WORK = 150

_FOUND_ROW = struct.Struct("qd")

_find_boundary_row = bind_on_first_call(keys.find_boundary_row)
_round_query = bind_on_first_call(wide_scan.round_query)
_measure_centroids = bind_on_first_call(wide_scan.measure_centroids)
_scan_blocks = bind_on_first_call(wide_scan.scan_blocks)
_find_rows_within = bind_on_first_call(find_rows_within)


class WideSearch:
    """One query on segments that no other thread changes. `run_pass` executes it."""

    def __init__(
        self,
        segments: Sequence[SearchSegment],
        is_cosine: bool,
        rotation: Rotation | None,
        vector: bytes,
        k: int,
        radius: float,
        interval: Interval,
        after: tuple[float, bytes] = BEFORE_ALL_ROWS,
        max_work: int = sys.maxsize,
    ) -> None:
        """This is cheap, and is the only step that can refuse the query."""
        self._query = np.frombuffer(vector, np.float32)
        if not np.abs(self._query).max() <= 2 * MAX_MAGNITUDE:
            raise ValueError(
                f"vector has a coordinate that is not finite, or is above {MAX_MAGNITUDE:g}"
            )
        self.segments = segments
        self.work = 0
        self._max_work = max_work
        self._is_cosine, self._rotation, self._vector = is_cosine, rotation, vector
        self.radius = radius  # Once there are k hits, the distance of the last.
        self._k, self._interval, self._after = k, interval, after
        self._hits: list[tuple[float, bytes, int, int]] = []  # With the segment and the row.
        self._candidates = bytearray()

    def cancel(self) -> None:
        """End the search early, and without hits. Any thread may call this."""
        self._max_work = -1

    def encode_hits(self) -> bytes | None:
        """Return the result of `Searcher.find_nearest_rows`."""
        if not self._hits or self.work > self._max_work:
            return None
        hits = [(distance, segment, row) for distance, _, segment, row in self._hits]
        return np.array(hits, HIT_DTYPE).tobytes()

    def start(self) -> None:
        """Prepare the query, and scan the nearest blocks."""
        stage_count = -(-len(self._query) // STAGE_AXES)
        rotated = rotate_vectors(self._rotation, self._query[None], len(self._query))[0]
        rounded = np.empty(stage_count * STAGE_AXES, np.float32)
        memory = np.empty(2 * len(rounded) * LEAF_ROWS + CACHE_LINE_BYTES, np.uint8)
        first = -memory.ctypes.data % CACHE_LINE_BYTES
        self._factors = memory[first : first - CACHE_LINE_BYTES].view(np.int16)
        self._terms = np.empty((stage_count, TERM_COUNT))
        _round_query(rotated, rounded, self._factors, self._terms)

        self._states = list(map(self._restrict_states, self.segments))
        self._first_blocks = [0]  # Of each segment, among the blocks of all.
        for states, _ in self._states:
            self._first_blocks.append(self._first_blocks[-1] + -(-len(states) // BLOCK_ROWS))
        self._centroid_squares = np.empty(self._first_blocks[-1], np.float32)
        for segment, first in zip(self.segments, self._first_blocks, strict=False):
            squares = self._centroid_squares[first:]
            _measure_centroids(segment.structure, len(segment.states), rounded, squares)
        self._is_due = np.ones(len(self._centroid_squares), np.bool_)
        self._scan_nearest_blocks()

    def _restrict_states(self, segment: SearchSegment) -> tuple[NDArray[np.uint8], bool]:
        """Return the states of the rows to search, and whether those are sparse."""
        states, rows = segment.states, segment.listed_rows
        start = _find_boundary_row(segment.keys, self._interval.start)
        stop = _find_boundary_row(segment.keys, self._interval.end)
        if rows is not None or stop - start < len(states):
            kept = slice(start, stop) if rows is None else rows[(start <= rows) & (rows < stop)]
            states = np.zeros_like(states)
            states[kept] = segment.states[kept]
        return states, int(np.count_nonzero(states)) < _SPARSE_SHARE * len(states)

    def _scan_nearest_blocks(self) -> None:
        order, stop = self._centroid_squares.argsort(), 0
        count = 2 + 2 * self._k // BLOCK_ROWS
        while stop < len(order) and (stop < _SEED_BLOCKS or self.radius == math.inf):
            blocks = np.sort(order[stop : stop + count])
            self._is_due[blocks], stop = False, stop + count
            cuts, lowest = blocks.searchsorted(self._first_blocks).tolist(), math.inf
            for index, first in enumerate(self._first_blocks[:-1]):
                if cuts[index] < cuts[index + 1]:
                    own_blocks = blocks[cuts[index] : cuts[index + 1]] - first
                    lowest = min(lowest, self._scan_blocks(index, own_blocks))
            self._check_likely_hits(lowest)
            count = min(4 * count, SPAN_BLOCKS)

    def scan_span(self, index: int, first_block: int) -> None:
        """Scan those of SPAN_BLOCKS blocks of segment `index` that `start` has left."""
        first, stop = self._first_blocks[index : index + 2]
        is_due = self._is_due[first + first_block : min(first + first_block + SPAN_BLOCKS, stop)]
        if len(blocks := is_due.nonzero()[0]):
            self._check_likely_hits(self._scan_blocks(index, blocks + first_block))

    def finish(self) -> None:
        self._check_candidates(is_final=True)

    def _scan_blocks(self, index: int, blocks: NDArray[np.int64]) -> float:
        """Add the candidates of `blocks`, and return their lowest estimate."""
        if self.work > self._max_work or self.radius < 0:
            return math.inf
        candidates, lowest, tile_count = _scan_blocks(
            self.segments[index].structure,
            *self._states[index],
            blocks,
            self._centroid_squares[self._first_blocks[index] :],
            self._factors,
            self._terms,
            self._rotation.error if self._rotation else 0.0,
            math.sqrt(self._compute_square_radius()),
            index,
        )
        self._candidates += candidates
        self.work += _TILE_WORK * tile_count
        return lowest

    def _compute_square_radius(self) -> float:
        return self.radius * (2 if self._is_cosine else self.radius) * _SQUARE_MARGIN

    def _check_likely_hits(self, lowest_estimate: float) -> None:
        is_full = len(self._candidates) > _MAX_WAITING_BYTES
        if is_full or lowest_estimate < self._compute_square_radius():
            self._check_candidates(is_final=is_full)

    def _check_candidates(self, is_final: bool) -> None:
        """Read candidates in batches, lowest estimate first: all, or while they are likely hits."""
        candidates = np.frombuffer(self._candidates, CANDIDATE_DTYPE)
        candidates = candidates[candidates["bound"] <= self._compute_square_radius()]
        candidates = candidates[candidates["estimate"].argsort()]
        batch_rows = max(self._k, _MIN_FINAL_READ_ROWS if is_final else 0)
        while len(candidates) and self.work <= self._max_work:
            count, limit = min(batch_rows, _MAX_READ_ROWS), self._compute_square_radius()
            if not is_final:
                count = int(candidates["estimate"][:count].searchsorted(limit))
            if not count:
                break
            batch, candidates = candidates[:count], candidates[count:]
            self._check_rows(batch[batch["bound"] <= limit].tolist())
            batch_rows *= 2
        self._candidates = bytearray(candidates.tobytes())

    def _check_rows(self, candidates: list[tuple[float, float, int, int]]) -> None:
        self.work += _READ_WORK * len(candidates)
        rows_by_segment: dict[int, list[int]] = {}
        for _, _, index, row in candidates:
            rows_by_segment.setdefault(index, []).append(row)
        hits = self._hits
        for index, rows in rows_by_segment.items():
            segment = self.segments[index]
            if segment.read_vectors is None:
                raise ValueError(f"segments[{index}].read_vectors must be given")
            data, key_data = segment.read_vectors(rows), segment.keys.data
            found = _find_rows_within(self._vector, data, self.radius, self._is_cosine)
            for offset, distance in _FOUND_ROW.iter_unpack(found):
                row = rows[offset]
                key = key_data[row : row + 1].tobytes()
                if (distance, key) > self._after:
                    hits.append((distance, key, index, row))
        hits.sort()
        if len(hits) >= self._k:
            del hits[self._k :]
            self.radius = hits[-1][0]


def run_pass(searches: Sequence[WideSearch]) -> None:
    """Execute `searches`. Each has its own segments, and shares the reads of those in common."""
    users: dict[int, list[tuple[WideSearch, int]]] = {}
    for search in searches:
        search.start()
        for index, segment in enumerate(search.segments):
            users.setdefault(id(segment.structure), []).append((search, index))
    for pairs in users.values():
        search, index = pairs[0]
        for first_block in range(
            0, -(-len(search.segments[index].keys) // BLOCK_ROWS), SPAN_BLOCKS
        ):
            for search, index in pairs:
                search.scan_span(index, first_block)
    for search in searches:
        search.finish()


class WideSearcher:
    """Has the interface of `Searcher`, and runs each search as a pass of its own."""

    def __init__(
        self, segments: Iterable[SearchSegment], is_cosine: bool, rotation: Rotation | None
    ) -> None:
        self.create_search = functools.partial(WideSearch, list(segments), is_cosine, rotation)
        self._work = 0

    def find_nearest_rows(self, *arguments: Any) -> bytes | None:
        run_pass([search := self.create_search(*arguments)])
        self._work = search.work
        return search.encode_hits()

    def get_work(self) -> int:
        return self._work
