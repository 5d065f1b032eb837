"""The interface of a search: segments in, and their nearest rows out."""

import functools
import math
import sys
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.curve.jit import bind_kernel
from topicring.index.search import state, traversal
from topicring.model.vectors import Vectors

HIT_DTYPE = state.HIT_DTYPE
BEFORE_ALL_ROWS = -math.inf, bytes(KEY_BYTES)

_NO_ROWS = np.empty(0, np.int64)


class SearchSegment(NamedTuple):
    """What a search reads of a non-empty segment. It copies none of the arrays."""

    structure: NDArray[np.uint8]
    keys: NDArray[np.uint64]  # Ascending, with shape (row count, KEY_WORDS).
    vectors: Vectors
    states: NDArray[np.uint8]  # Zero for a row to skip: deleted, or excluded by a filter.
    listed_rows: NDArray[np.int64] | None = None  # If given, only these distinct rows are read.
    # Wide vectors are not in `vectors`. This blocks, and concatenates those of distinct rows.
    read_vectors: Callable[[list[int]], bytes] | None = None


class _Kernels(NamedTuple):
    create_state: Callable[..., Any]
    append_segment: Callable[..., None]
    get_work: Callable[..., int]
    find_nearest_rows: Callable[..., bytes | None]


class Searcher:
    """Searches segments in which no key is live twice. One thread at a time may use it."""

    __slots__ = ("_find_nearest_rows", "_state")

    def __init__(self, segments: Iterable[SearchSegment], is_cosine: bool) -> None:
        kernels = _bind_kernels()
        self._state = kernels.create_state(is_cosine)
        self._find_nearest_rows = kernels.find_nearest_rows
        for segment in segments:
            self.append_segment(segment)

    def append_segment(self, segment: SearchSegment) -> None:
        rows = segment.listed_rows
        listing = (False, _NO_ROWS) if rows is None else (True, rows)
        _bind_kernels().append_segment(self._state, *segment[:4], *listing)

    def find_nearest_rows(
        self,
        vector: bytes,
        k: int,
        radius: float,
        interval: Interval,
        after: tuple[float, bytes] = BEFORE_ALL_ROWS,
        max_work: int = sys.maxsize,
    ) -> bytes | None:
        """Return the `k` rows with the lowest (distance, key) above `after`, as HIT_DTYPE records.

        They ascend, and are within `radius` and `interval`. The result is None if there are none,
        or if `get_work` exceeds `max_work`. The caller checks the length of `vector`, and `k >= 1`.
        """
        distance, key = after
        return self._find_nearest_rows(
            self._state, vector, k, radius, interval.start, interval.end, distance, key, max_work
        )

    def get_work(self) -> int:
        """Return the cost of the last search, in units of about 20 ns."""
        return _bind_kernels().get_work(self._state)


@functools.cache
def _bind_kernels() -> _Kernels:
    """Cached, because binding in a forked peer would copy 0.8 MiB of numba's pages."""
    example = state.create_state(False)
    keys, vectors = np.empty((1, 1), np.uint64), np.empty((1, 1), np.float32)
    structure, states = np.empty(1, np.uint8), np.empty(1, np.uint8)
    keys.flags.writeable = vectors.flags.writeable = states.flags.writeable = False
    segment = structure, keys, vectors, states, False, _NO_ROWS
    search = b"", 1, math.inf, b"", b"", *BEFORE_ALL_ROWS, 0
    return _Kernels(
        bind_kernel(state.create_state, False),
        bind_kernel(state.append_segment, example, *segment),
        bind_kernel(state.get_work, example),
        bind_kernel(traversal.find_nearest_rows, example, *search),
    )


def warm_up_search() -> None:
    """Compile or load the kernels of a searcher."""
    _bind_kernels()
