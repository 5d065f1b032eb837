"""The exact search of wide vectors: a scan of their codes, and reads of the few rows that remain.

Everything here blocks. No bound excludes a block at this width, so a search first scans the blocks
with the nearest centroids, to shrink its radius, and then all others in memory order. Searches of
one *pass* take turns on each span of blocks, while it is in the cache. A search that must read
many rows is *costly*: it leaves its pass, so that it delays no other.
"""

import functools
import math
import struct
import sys
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import Interval
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.curve.rotation import Rotation
from topicring.index import keys
from topicring.index.search import wide_scan
from topicring.index.search.distance import find_rows_within
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, SearchSegment
from topicring.index.search.wide_layout import BLOCK_ROWS, STAGE_AXES
from topicring.index.search.wide_scan import CANDIDATE_DTYPE, TERM_COUNT
from topicring.model.stepwise import Steps, finish_steps
from topicring.model.vectors import MAX_MAGNITUDE

SPAN_BLOCKS = 96  # About 1.5 MB is read of them.
_FIRST_SHELL_BLOCKS = 4
_SHELL_GROWTH = 8
_SEED_BLOCKS = 32
# Candidates wait for the final radius unless they are likely hits, or this many.
_MAX_WAITING_BYTES = 8192 * CANDIDATE_DTYPE.itemsize
_MAX_READ_ROWS = 1024
_MIN_FINAL_READ_ROWS = 256
MAX_SHARED_READ_ROWS = 512
_SPARSE_SHARE = 0.25
_SQUARE_MARGIN = 1 + 2.0**-40
# In the units of `Searcher.get_work`.
_TILE_WORK = 5
_READ_WORK = 150

_NO_ROTATION = Rotation(
    np.frombuffer(b"", np.float32), np.frombuffer(b"", np.float32).reshape(0, 0), 0.0
)
_CANDIDATE_ROW = struct.Struct("16xqq")  # Its segment and its row.
_FOUND_ROW = struct.Struct("qd")

_find_boundary_row = bind_on_first_call(keys.find_boundary_row)
_round_query = bind_on_first_call(wide_scan.round_query)
_measure_centroids = bind_on_first_call(wide_scan.measure_centroids)
_scan_blocks = bind_on_first_call(wide_scan.scan_blocks)
_take_candidates = bind_on_first_call(wide_scan.take_candidates)
_find_rows_within = bind_on_first_call(find_rows_within)


class _Target(NamedTuple):
    """A segment, as one search scans it."""

    structure: NDArray[np.uint8]
    states: NDArray[np.uint8]
    is_sparse: bool
    centroid_squares: NDArray[np.float32]
    lowest_square: float


@bind_on_first_call
@compile_kernel()
def _is_query_valid(vector: bytes) -> bool:
    is_valid = True
    for coordinate in np.frombuffer(vector, np.float32):
        is_valid &= abs(coordinate) <= 2 * MAX_MAGNITUDE
    return is_valid


class WideSearch:
    """One query on segments that no other thread changes. `iterate_steps` executes it."""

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
        if not _is_query_valid(vector):
            raise ValueError(
                f"vector has a coordinate that is not finite or above {MAX_MAGNITUDE:g}"
            )
        self.segments = segments
        self.work = 0
        self._max_work = max_work
        self._is_cosine, self._rotation, self._vector = is_cosine, rotation or _NO_ROTATION, vector
        self.radius = radius  # Once there are k hits, the distance of the last.
        self._k, self._interval, self._after = k, interval, after
        self._hits: list[tuple[float, bytes, int, int]] = []  # With the segment and the row.
        self._candidates = b""
        self._read_count = 0
        self._scanned_square = -math.inf  # The blocks up to this |c - z|^2 have been scanned.

    @property
    def is_costly(self) -> bool:
        return self._read_count > MAX_SHARED_READ_ROWS

    def cancel(self) -> None:
        """End the search early, and without hits. Any thread may call this."""
        self._max_work = -1

    def encode_hits(self) -> bytes | None:
        """Return the result of `Searcher.find_nearest_rows`."""
        if not self._hits or self.work > self._max_work:
            return None
        hits = [(distance, segment, row) for distance, _, segment, row in self._hits]
        return np.array(hits, HIT_DTYPE).tobytes()

    def iterate_steps(self) -> Steps[None]:
        """Until the search is costly, a step is a span, so that those of a pass stay together."""
        squares = self._prepare_targets()
        if not (yield from self._scan_nearest_blocks(np.sort(squares))):
            shell = self._scanned_square, math.inf
            for index, target in enumerate(self._targets):
                for first in range(0, len(target.centroid_squares), SPAN_BLOCKS):
                    yield
                    lowest = self._scan_blocks(index, (first, first + SPAN_BLOCKS), shell)
                    yield from self._check_likely_hits(lowest)
        yield from self._check_candidates(is_final=True)

    def _prepare_targets(self) -> NDArray[np.float32]:
        """Return the |c - z|^2 of all blocks."""
        stage_count = -(-len(self._vector) // (4 * STAGE_AXES))
        rounded = np.empty(stage_count * STAGE_AXES, np.float32)
        self._terms = np.empty((stage_count, TERM_COUNT))
        self._factors = _round_query(self._vector, *self._rotation[:2], rounded, self._terms)
        block_counts = [-(-len(segment.states) // BLOCK_ROWS) for segment in self.segments]
        squares, first = np.empty(sum(block_counts), np.float32), 0
        self._targets: list[_Target] = []
        for segment, block_count in zip(self.segments, block_counts, strict=True):
            own_squares, first = squares[first : first + block_count], first + block_count
            lowest = _measure_centroids(
                segment.structure, len(segment.states), rounded, own_squares
            )
            states, is_sparse = self._restrict_states(segment)
            self._targets.append(_Target(segment.structure, states, is_sparse, own_squares, lowest))
        return squares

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

    def _scan_nearest_blocks(self, squares: NDArray[np.float32]) -> Steps[bool]:
        """Scan growing *shells* of the blocks, whose ascending |c - z|^2 are `squares`.

        Return whether that has left no block.
        """
        count, step = 0, _FIRST_SHELL_BLOCKS + 2 * self._k // BLOCK_ROWS
        while count < min(len(squares), _SEED_BLOCKS):
            count, step = min(count + step, len(squares)), min(_SHELL_GROWTH * step, SPAN_BLOCKS)
            shell, lowest = (self._scanned_square, squares.item(count - 1)), math.inf
            for index, target in enumerate(self._targets):
                if target.lowest_square <= shell[1]:
                    span = 0, len(target.centroid_squares)
                    lowest = min(lowest, self._scan_blocks(index, span, shell))
            self._scanned_square = shell[1]
            yield from self._check_likely_hits(lowest)
        return count == len(squares)

    def _scan_blocks(self, index: int, span: tuple[int, int], shell: tuple[float, float]) -> float:
        """Add the candidates of some blocks of a segment, and return their lowest estimate."""
        if self.work > self._max_work or self.radius < 0:
            return math.inf
        candidates, lowest, tile_count = _scan_blocks(
            *self._targets[index][:4],
            span,
            shell,
            self._factors,
            self._terms,
            self._rotation.error,
            math.sqrt(self._compute_square_radius()),
            index,
        )
        self._candidates += candidates
        self.work += _TILE_WORK * tile_count
        return lowest

    def _compute_square_radius(self) -> float:
        return self.radius * (2 if self._is_cosine else self.radius) * _SQUARE_MARGIN

    def _check_likely_hits(self, lowest_estimate: float) -> Steps[None]:
        is_full = len(self._candidates) > _MAX_WAITING_BYTES
        if is_full or lowest_estimate < self._compute_square_radius():
            yield from self._check_candidates(is_final=is_full)

    def _check_candidates(self, is_final: bool) -> Steps[None]:
        """Read candidates in batches, lowest estimate first: all, or while they are likely hits."""
        max_count = max(self._k, _MIN_FINAL_READ_ROWS if is_final else 0)
        while self._candidates and self.work <= self._max_work:
            square_radius = self._compute_square_radius()
            max_count = min(max_count, _MAX_READ_ROWS)
            batch, self._candidates = _take_candidates(
                self._candidates, square_radius, math.inf if is_final else square_radius, max_count
            )
            if not batch:
                break
            self._read_count += len(batch) // _CANDIDATE_ROW.size
            if self.is_costly:
                yield
            self._check_rows(batch)
            max_count *= 2

    def _check_rows(self, candidates: bytes) -> None:
        self.work += _READ_WORK * (len(candidates) // _CANDIDATE_ROW.size)
        rows_by_segment: dict[int, list[int]] = {}
        for index, row in _CANDIDATE_ROW.iter_unpack(candidates):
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


class WideSearcher:
    """Has the interface of `Searcher`, and runs each search outside any pass."""

    def __init__(
        self, segments: Iterable[SearchSegment], is_cosine: bool, rotation: Rotation | None
    ) -> None:
        self.create_search = functools.partial(WideSearch, list(segments), is_cosine, rotation)
        self._work = 0

    def find_nearest_rows(self, *arguments: Any) -> bytes | None:
        return finish_steps(self.iterate_search(*arguments))

    def iterate_search(self, *arguments: Any) -> Steps[bytes | None]:
        yield from (search := self.create_search(*arguments)).iterate_steps()
        self._work = search.work
        return search.encode_hits()

    def get_work(self) -> int:
        return self._work
