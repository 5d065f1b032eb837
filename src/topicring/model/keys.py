"""Arrays of keys: decoding, sorting and searching."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END

Keys = NDArray[np.uint8]  # Shape (row count, KEY_BYTES).
Indices = NDArray[np.intp]

KEY_STRING = np.dtype(f"S{KEY_BYTES}")


def count_keys(data: bytes) -> int:
    """Return the number of concatenated keys, or raise ValueError."""
    if len(data) % KEY_BYTES:
        raise ValueError(f"keys must be a multiple of {KEY_BYTES} bytes, got {len(data)}")
    return len(data) // KEY_BYTES


def decode_keys(data: bytes) -> Keys:
    """Return a read-only view of concatenated keys, or raise ValueError."""
    return np.frombuffer(data, np.uint8).reshape(count_keys(data), KEY_BYTES)


def split_keys(data: bytes) -> list[bytes]:
    return [data[start : start + KEY_BYTES] for start in range(0, len(data), KEY_BYTES)]


def sort_unique_keys(keys: Keys) -> tuple[Indices, Indices]:
    """Return the index of each key's last occurrence, ascending by key, and the inverse mapping.

    `keys[indices[inverse]]` equals `keys`.
    """
    strings = view_key_strings(keys)
    order = strings.argsort(kind="stable")
    ascending = strings[order]
    is_last = np.ones(len(keys), np.bool_)
    is_last[:-1] = ascending[:-1] != ascending[1:]
    inverse = np.empty_like(order)
    inverse[order] = is_last.cumsum() - is_last
    return order[is_last], inverse


def are_keys_ascending(keys: bytes) -> bool:
    """Return whether the concatenated `keys` are strictly ascending."""
    if len(keys) <= KEY_BYTES:
        return True
    strings = np.frombuffer(keys, KEY_STRING)
    return bool((strings[:-1] < strings[1:]).all())


def search_keys(sorted_keys: Keys, boundary: bytes) -> int:
    """Return the number of keys below `boundary`, which is a key or KEY_SPACE_END."""
    if boundary == KEY_SPACE_END:
        return len(sorted_keys)
    return int(view_key_strings(sorted_keys).searchsorted(np.frombuffer(boundary, KEY_STRING))[0])


def view_key_strings(keys: Keys) -> NDArray[np.bytes_]:
    """View `keys` as fixed-width strings, which NumPy orders by unsigned bytes."""
    return keys.ravel().view(KEY_STRING)
