"""A hash index of a growing list of keys, which may repeat. It takes 16 bytes for each key.

It keeps 96 bits of a hash in place of a key, so a false match has a probability of 2**-96.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel

ENTRY_BYTES = 16  # Three words of the hash, and a link to the previous entry of the bucket.
_BUCKET_COUNT = 16_384
_KEY_WORDS = KEY_BYTES // 8
# As for a dict, the seed differs between processes, so no list of keys collides everywhere.
_SEED = hash(__name__) & 0x7FFF_FFFF


class KeyIndex:
    def __init__(self) -> None:
        # A link is the position of an entry plus 1, or 0 at the end of a chain.
        self._buckets = bytearray()
        self._entries = bytearray()

    def __len__(self) -> int:
        return len(self._entries) // ENTRY_BYTES

    def append_keys(self, key_data: bytes) -> None:
        self._buckets = self._buckets or bytearray(4 * _BUCKET_COUNT)
        self._entries = self._entries + bytes(len(key_data) // KEY_BYTES * ENTRY_BYTES)
        _link_last_entries(self._buckets, self._entries, key_data, _SEED)

    def find_keys(self, key_data: bytes) -> NDArray[np.int64]:
        """Return a row for each match: the key's position in `key_data`, and that in this index."""
        if not self._entries:
            return np.empty((0, 2), np.int64)
        return _find_entries(self._buckets, self._entries, key_data, _SEED)


def warm_up_key_index() -> None:
    index = KeyIndex()
    index.append_keys(bytes(KEY_BYTES))
    index.find_keys(bytes(KEY_BYTES))


@compile_kernel()
def _hash_key(words: NDArray[np.uint64], key_index: int, seed: int) -> tuple[int, int, int, int]:
    """Return the key's bucket, and the three words of its entry."""
    first, second = np.uint64(seed), ~np.uint64(seed)
    for word in words[key_index * _KEY_WORDS : (key_index + 1) * _KEY_WORDS]:
        first = _mix_bits(first ^ word)
        second = _mix_bits(second + word)
    shift = np.uint64(32)
    bucket = second >> shift & np.uint64(_BUCKET_COUNT - 1)
    return bucket, np.uint32(first), np.uint32(first >> shift), np.uint32(second)  # type: ignore[return-value]


@compile_kernel()
def _mix_bits(value: np.uint64) -> np.uint64:
    """Return SplitMix64's bijection of `value`."""
    value = (value ^ value >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ value >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return value ^ value >> np.uint64(31)


@bind_on_first_call
@compile_kernel()
def _link_last_entries(
    bucket_data: bytearray, entry_data: bytearray, key_data: bytes, seed: int
) -> None:
    buckets, words = np.frombuffer(bucket_data, np.uint32), np.frombuffer(key_data, np.uint64)
    entries, key_count = np.frombuffer(entry_data, np.uint32), len(words) // _KEY_WORDS
    for key_index in range(key_count):
        position = len(entries) // 4 - key_count + key_index
        entry = entries[4 * position :]
        bucket, entry[0], entry[1], entry[2] = _hash_key(words, key_index, seed)
        entry[3], buckets[bucket] = buckets[bucket], position + 1


@bind_on_first_call
@compile_kernel()
def _find_entries(
    bucket_data: bytearray, entry_data: bytearray, key_data: bytes, seed: int
) -> NDArray[np.int64]:
    buckets, words = np.frombuffer(bucket_data, np.uint32), np.frombuffer(key_data, np.uint64)
    entries, matches = np.frombuffer(entry_data, np.uint32), []
    for key_index in range(len(words) // _KEY_WORDS):
        bucket, first, second, third = _hash_key(words, key_index, seed)
        link = np.int64(buckets[bucket])
        while link:
            start = 4 * (link - 1)
            if (entries[start], entries[start + 1], entries[start + 2]) == (first, second, third):
                matches.append(np.int64(key_index))
                matches.append(link - 1)
            link = np.int64(entries[start + 3])
    return np.array(matches, np.int64).reshape(len(matches) // 2, 2)
