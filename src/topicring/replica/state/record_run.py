"""A run of deduplication records: consecutive log entries' rows, indexed by request and by key.

A *part* is what one entry has added to the record of one request. A run takes parts until it is
sealed, and then only loses its oldest requests. Lookups use the run's memory alone. The keys
themselves are in its `RecordBlock`, which a checkpoint moves to a file.
"""

import bisect
import functools
import struct
from array import array
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from topicring.curve.interval import KEY_BYTES
from topicring.index.key_index import ENTRY_BYTES, KeyHashes, KeyIndex, hash_keys
from topicring.model.request_id import ISSUE_TIME_BYTES, REQUEST_ID_BYTES
from topicring.protocol.request_records import (
    DIGEST_BYTES,
    SCOPE_OFFSET,
    RecordRows,
    decode_digests,
)
from topicring.storage.files import StoredFile

# A run is full at either count. They bound what a checkpoint copies, and what an eviction retains.
MAX_PART_COUNT = 4_096
MAX_ROW_COUNT = 32_768

# The memory of a sealed run.
ROW_MEMORY_BYTES = ENTRY_BYTES + 1 + DIGEST_BYTES + 2
FINGERPRINT_BYTES = 8
PART_MEMORY_BYTES = 112 + FINGERPRINT_BYTES
ROW_BLOCK_BYTES = KEY_BYTES + 1 + DIGEST_BYTES
PART_BLOCK_BYTES = 32

_PART_FORMAT = struct.Struct("<qqII?")
_STOPS_FORMAT = struct.Struct("<16xI21xI")  # Of two consecutive parts.
_PART = np.dtype(
    [
        ("issue_time_ms", "<i8"),
        # The entry's log index, if it has registered or guarded its keys. Otherwise 0.
        ("change_index", "<i8"),
        ("stop", "<u4"),  # The position of the row after its last.
        ("scope_hash", "<u4"),
        ("is_deletion", "?"),
    ]
)
_DELETION_KIND = ord("d")


# Its request key, the columns of `RecordRows`, and its `change_index`. A class would cost more.
Part = tuple[bytes, bytes, bytes, bytes, int]


class KeyRecords(NamedTuple):
    """The recorded rows of some keys, in columns."""

    key_indices: NDArray[np.int64]  # Positions in those keys.
    outcomes: NDArray[np.uint8]
    digests: NDArray[np.uint64]
    parts: NDArray[np.void]  # With the fields of `_PART`.


class BlockContent(msgspec.Struct, array_like=True):
    request_keys: list[bytes]  # Of each part. Empty if that was evicted before the block was built.
    stops: list[int]
    rows: RecordRows


class BlockLocation(NamedTuple):
    file: StoredFile
    offset: int
    byte_count: int
    checksum: int
    # Of its requests, concatenated. The checkpoint has them, so they survive damage to the file.
    fingerprints: bytes


class RecordBlock:
    """An encoded `BlockContent`, in memory or in a file. Any thread may use it."""

    def __init__(self, source: bytes | BlockLocation) -> None:
        self.source = source

    def read_content(self) -> BlockContent:
        """It may wait for the disk, and raise `CorruptDataError`."""
        data = source = self.source
        if isinstance(source, BlockLocation):
            data = source.file.read_at(source.offset, source.byte_count)
            if xxh3_64_intdigest(data) != source.checksum:
                raise source.file.report_damage(
                    f"the deduplication records at offset {source.offset} fail their checksum"
                )
        return msgspec.msgpack.decode(data, type=BlockContent)  # type: ignore[arg-type]

    def list_fingerprints(self) -> list[bytes]:
        """Return those of a block in a file, without reading it."""
        data = self.source.fingerprints if isinstance(self.source, BlockLocation) else b""
        starts = range(0, len(data), FINGERPRINT_BYTES)
        return [data[start : start + FINGERPRINT_BYTES] for start in starts]


class RecordRun:
    def __init__(self) -> None:
        self.request_keys: list[bytes] = []  # Of each part. Empty once it is evicted.
        self.oldest_key = self.newest_key = b""  # Empty if no part is left, or none was added.
        self.last_change_index = 0
        self.block: RecordBlock | None = None  # Set once the run is sealed.
        self._order = array("H")  # The parts that are not evicted, by request key.
        self._parts = bytearray()
        self._keys, self._outcomes, self._digests = bytearray(), bytearray(), bytearray()
        self._index = KeyIndex()  # Lacks the last rows until a lookup needs them.

    @property
    def is_full(self) -> bool:
        return len(self.request_keys) >= MAX_PART_COUNT or len(self._outcomes) >= MAX_ROW_COUNT

    @property
    def key_bytes(self) -> int:
        """The memory that a checkpoint of the sealed run would free."""
        source = self.block.source if self.block else self._keys
        return 0 if isinstance(source, BlockLocation) else len(source)

    def add_part(self, request_key: bytes, rows: RecordRows, change_index: int = 0) -> None:
        self.add_parts([(request_key, *rows, change_index)])

    def add_parts(self, parts: Iterable[Part]) -> None:
        request_keys, order = self.request_keys, self._order
        for request_key, keys, outcomes, digests, change_index in parts:
            self._keys += keys
            self._outcomes += outcomes
            self._digests += digests
            self._parts += _PART_FORMAT.pack(
                int.from_bytes(request_key[:ISSUE_TIME_BYTES]),
                change_index,
                len(self._outcomes),
                hash_scope(request_key[SCOPE_OFFSET:]),
                request_key[REQUEST_ID_BYTES] == _DELETION_KIND,
            )
            request_keys.append(request_key)
            if request_key > self.newest_key:
                self.newest_key = request_key
                order.append(len(request_keys) - 1)
            else:
                bisect.insort(order, len(request_keys) - 1, key=request_keys.__getitem__)
            self.last_change_index = change_index or self.last_change_index
        self.oldest_key = request_keys[order[0]]

    def encode_block(self) -> bytes:
        rows = RecordRows(self._keys, self._outcomes, self._digests)  # type: ignore[arg-type]
        stops = np.frombuffer(self._parts, _PART)["stop"].tolist()
        return msgspec.msgpack.encode(BlockContent(self.request_keys, stops, rows))

    def seal(self, block: RecordBlock | None = None) -> None:
        """Take no more parts. `block` is the one from which the run was rebuilt, if any."""
        self._update_index()
        self.block, self._keys = block or RecordBlock(self.encode_block()), bytearray()
        self._parts, self._outcomes, self._digests = (  # Without their spare capacity.
            column.copy() for column in (self._parts, self._outcomes, self._digests)
        )

    def evict_oldest_part(self) -> int:
        """Return its row count. A lookup by key finds its rows for as long as the run exists."""
        part = self._order.pop(0)
        self.request_keys[part] = b""
        self.oldest_key = self.request_keys[self._order[0]] if self._order else b""
        return self.count_rows(part)

    def clear_change_indices(self) -> None:
        np.frombuffer(self._parts, _PART)["change_index"] = self.last_change_index = 0

    def count_rows(self, part: int) -> int:
        if not part:
            return int(_PART_FORMAT.unpack_from(self._parts)[2])
        start, stop = _STOPS_FORMAT.unpack_from(self._parts, (part - 1) * _PART_FORMAT.size)
        return int(stop - start)

    def find_parts(self, prefix: bytes) -> "array[int]":
        """Return the parts whose request key starts with `prefix`."""
        request_keys, order = self.request_keys, self._order
        start = stop = bisect.bisect_left(order, prefix, key=request_keys.__getitem__)
        while stop < len(order) and request_keys[order[stop]].startswith(prefix):
            stop += 1
        return order[start:stop]

    def find_records(self, keys: KeyHashes, parts: list[int] | None = None) -> KeyRecords | None:
        """Return the rows that have one of `keys`, in `parts` or in all. None if there is none."""
        self._update_index()
        if not len(matches := self._index.find_keys(keys)):
            return None
        # No local holds a view: a frame that outlives the call would keep the columns' sizes fixed.
        part_numbers = np.frombuffer(self._parts, _PART)["stop"].searchsorted(
            matches[:, 1], "right"
        )
        if parts is not None:
            is_selected = np.isin(part_numbers, parts)
            matches, part_numbers = matches[is_selected], part_numbers[is_selected]
        key_indices, rows = matches.T
        outcomes = np.frombuffer(self._outcomes, np.uint8)[rows]
        digests = decode_digests(self._digests, rows)
        part_rows = np.frombuffer(self._parts, _PART)[part_numbers]
        return KeyRecords(key_indices, outcomes, digests, part_rows)

    def _update_index(self) -> None:
        if len(self._index) < len(self._outcomes):
            self._index.append_keys(hash_keys(bytes(self._keys[len(self._index) * KEY_BYTES :])))


def compute_fingerprint(request_key: bytes) -> bytes:
    """Return the issue time, and a short hash of the id and the kind of write."""
    digest = xxh3_64_digest(request_key[:SCOPE_OFFSET])
    return (request_key[:ISSUE_TIME_BYTES] + digest)[:FINGERPRINT_BYTES]


@functools.lru_cache(maxsize=256)
def hash_scope(scope: bytes) -> int:
    """Return 0 for the empty scope. A collision only refuses a late write."""
    return xxh3_64_intdigest(scope) & 0xFFFF_FFFF | 1 if scope else 0
