"""Kernels that compare keys and find them in a segment."""

import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.columns import KEY_WORDS, KeyWords

HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@compile_kernel()
def swap_bytes(word: np.uint64) -> np.uint64:
    """Return the big-endian value of a key word. LLVM reduces the loop to one instruction."""
    swapped = np.uint64(0)
    for index in range(8):
        swapped = (swapped << np.uint64(8)) | ((word >> np.uint64(8 * index)) & np.uint64(0xFF))
    return swapped


@compile_kernel()
def compare_keys(left: KeyWords, left_row: int, right: KeyWords, right_row: int) -> int:
    """Return -1, 0 or 1 as the left key is below, equal to or above the right key."""
    for word in range(KEY_WORDS):
        left_word, right_word = left[left_row, word], right[right_row, word]
        if left_word != right_word:
            return -1 if swap_bytes(left_word) < swap_bytes(right_word) else 1
    return 0


@compile_kernel()
def hash_key(keys: KeyWords, row: int) -> np.uint64:
    state = np.uint64(0)
    for word in range(KEY_WORDS):
        state = (state ^ keys[row, word]) * HASH_MULTIPLIER
        state ^= state >> np.uint64(32)
    return state


@compile_kernel()
def count_keys_below(sorted_keys: KeyWords, keys: KeyWords, index: int) -> int:
    low, high = 0, len(sorted_keys)
    while low < high:
        middle = (low + high) >> 1
        if compare_keys(sorted_keys, middle, keys, index) < 0:
            low = middle + 1
        else:
            high = middle
    return low


@compile_kernel()
def find_boundary_row(keys: KeyWords, boundary: bytes) -> int:
    """Return the number of rows below `boundary`, which is a key or KEY_SPACE_END."""
    if len(boundary) != KEY_BYTES:
        return len(keys)
    words = np.frombuffer(boundary, np.uint64).reshape(-1, KEY_WORDS)
    first = len(words) - 1  # A literal 0 would compile the callees a second time.
    # The usual interval covers the segment, and a binary search would miss the cache often.
    if compare_keys(keys, first, words, first) >= 0:
        return 0
    if compare_keys(keys, len(keys) - 1, words, first) < 0:
        return len(keys)
    return count_keys_below(keys, words, first)
