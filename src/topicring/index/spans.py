"""Byte strings as spans of one buffer."""

from collections.abc import Callable
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

Bytes = NDArray[np.uint8]
Offsets = NDArray[np.int64]

# In a kernel, `int` leaves an unsigned value unsigned, and its differences then wrap around.
to_int64 = cast(Callable[[Any], int], np.int64)


class Spans(NamedTuple):
    """String i is `data[starts[i] : starts[i] + lengths[i]]`."""

    data: Bytes  # Read-only, so that the kernels have one signature.
    starts: Offsets
    lengths: Offsets

    @classmethod
    def from_lengths(cls, data: bytes | Bytes, lengths: Offsets) -> "Spans":
        """Return the consecutive strings of `data`."""
        return cls(view_read_only(data), compute_offsets(lengths)[:-1], lengths)

    def slice(self, step: int) -> "Spans":
        """Return one string in `step`."""
        return Spans(self.data, self.starts[::step].copy(), self.lengths[::step].copy())

    def concatenate(self) -> Bytes:
        """Return the strings, which ascend and do not overlap, without the gaps between them."""
        offsets = compute_offsets(self.lengths)
        if offsets[-1] == len(self.data):
            return self.data
        data = np.empty(offsets[-1], np.uint8)
        self.copy_to(data, offsets)
        return data

    def copy_to(self, target: Bytes, target_starts: Offsets) -> None:
        _copy_spans(*self, target, target_starts)


def view_read_only(data: bytes | Bytes) -> Bytes:
    array = np.frombuffer(data, np.uint8)
    array.flags.writeable = False
    return array


def compute_offsets(lengths: NDArray[np.integer]) -> Offsets:
    """Return the start of each string in their concatenation, and then its length."""
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


@compile_kernel(forceinline=True)
def copy_bytes(source: Bytes, start: int, stop: int, target: Bytes, offset: int) -> int:
    """Copy `source[start:stop]` to `offset`, ascending, and return the offset after the copy."""
    for index in range(stop - start):
        # Unsigned indices skip numba's test for negative ones, which prevents SIMD.
        target[np.uint64(offset + index)] = source[np.uint64(start + index)]
    return offset + stop - start


@compile_kernel(nogil=True)
def _copy_spans(
    data: Bytes, starts: Offsets, lengths: Offsets, target: Bytes, target_starts: Offsets
) -> None:
    for index, start in enumerate(starts):
        copy_bytes(data, start, start + lengths[index], target, target_starts[index])
