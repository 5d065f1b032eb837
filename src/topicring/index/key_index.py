"""A hash index of a growing list of keys, which may repeat. It takes 16 bytes for each key.

It keeps 96 bits of a hash in place of a key, so a false match has a probability of 2**-96.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel

ENTRY_BYTES = 16  # Three words of the hash, and a link to the previous entry of the bucket.
_BUCKET_COUNT = 8_192
_KEY_WORDS = KEY_BYTES // 8
# As for a dict, the seed differs between processes, so no list of keys collides everywhere.
_SEED = hash(__name__) & 0x7FFF_FFFF

KeyHashes = NDArray[np.uint32]  # For each key, its three words and one that selects its bucket.


class KeyIndex:
    def __init__(self) -> None:
        # A link is the position of an entry plus 1, or 0 at the end of a chain. A bucket has the
        # link to its last entry and a Bloom filter, which saves most lookups their cache misses.
        self._buckets = bytearray()
        self._entries = bytearray()

    def __len__(self) -> int:
        return len(self._entries) // ENTRY_BYTES

    def append_keys(self, hashes: KeyHashes) -> None:
        self._buckets = self._buckets or bytearray(8 * _BUCKET_COUNT)
        first_position, self._entries = len(self), self._entries + hashes.data
        _link_entries(self._buckets, self._entries, first_position)

    def find_keys(self, hashes: KeyHashes) -> NDArray[np.int64]:
        """Return a row for each match: the key's position in `hashes`, and that in this index."""
        if not self._entries:
            return np.empty((0, 2), np.int64)
        return _find_entries(self._buckets, self._entries, hashes)


def hash_keys(key_data: bytes) -> KeyHashes:
    return _hash_keys(key_data, _SEED)


def warm_up_key_index() -> None:
    index, hashes = KeyIndex(), hash_keys(bytes(KEY_BYTES))
    index.append_keys(hashes)
    index.find_keys(hashes)


@bind_on_first_call
@compile_kernel()
def _hash_keys(key_data: bytes, seed: int) -> KeyHashes:
    words = np.frombuffer(key_data, np.uint64)
    hashes = np.empty(len(words) // _KEY_WORDS * 2, np.uint64)
    for index in range(len(hashes) // 2):
        first, second = np.uint64(seed), ~np.uint64(seed)
        for word in words[index * _KEY_WORDS : (index + 1) * _KEY_WORDS]:
            first = _mix_bits(first ^ word)
            second = _mix_bits(second + word)
        hashes[2 * index], hashes[2 * index + 1] = first, second
    return hashes.view(np.uint32)


@compile_kernel()
def _mix_bits(value: np.uint64) -> np.uint64:
    """Return SplitMix64's bijection of `value`."""
    value = (value ^ value >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ value >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return value ^ value >> np.uint64(31)


@compile_kernel()
def _select_bucket(word: np.int64) -> tuple[np.int64, np.int64]:
    """Return the offset of a bucket, and the two bits of its filter."""
    return 2 * ((word >> 10) % _BUCKET_COUNT), 1 << (word & 31) | 1 << (word >> 5 & 31)


@bind_on_first_call
@compile_kernel()
def _link_entries(bucket_data: bytearray, entry_data: bytearray, first_position: int) -> None:
    buckets, entries = np.frombuffer(bucket_data, np.uint32), np.frombuffer(entry_data, np.uint32)
    for position in range(first_position, len(entries) // 4):
        bucket, bits = _select_bucket(np.int64(entries[4 * position + 3]))
        entries[4 * position + 3], buckets[bucket] = buckets[bucket], position + 1
        buckets[bucket + 1] |= bits


@bind_on_first_call
@compile_kernel()
def _find_entries(
    bucket_data: bytearray, entry_data: bytearray, hashes: KeyHashes
) -> NDArray[np.int64]:
    buckets, entries = np.frombuffer(bucket_data, np.uint32), np.frombuffer(entry_data, np.uint32)
    matches = []
    for index in range(len(hashes) // 4):
        words = hashes[4 * index], hashes[4 * index + 1], hashes[4 * index + 2]
        bucket, bits = _select_bucket(np.int64(hashes[4 * index + 3]))
        link = np.int64(buckets[bucket] if buckets[bucket + 1] & bits == bits else 0)
        while link:
            start = 4 * (link - 1)
            if (entries[start], entries[start + 1], entries[start + 2]) == words:
                matches.append(np.int64(index))
                matches.append(link - 1)
            link = np.int64(entries[start + 3])
    return np.array(matches, np.int64).reshape(len(matches) // 2, 2)
