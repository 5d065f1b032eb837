"""Deduplication records as handoffs and snapshot streams carry them, and the digests in them.

A *request key* is the request id, `r` for a registration or `d` for a deletion, and the scope. The
*record* of a request has the outcome and a digest for each key that the request has written.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest

from topicring.curve.interval import KEY_BYTES
from topicring.model.keys import KEY_STRING, decode_keys
from topicring.model.request_id import REQUEST_ID_BYTES

SCOPE_OFFSET = REQUEST_ID_BYTES + 1  # In a request key.
TimeSpan = tuple[int, int]  # The first and the last issue time, in Unix milliseconds.
DIGEST_BYTES = 8  # XXH3-64, little-endian.
UNKNOWN_DIGEST = 0  # Of a record that release 0.3.0 has written.

# A record is its version byte and its rows, in key order: the key, the outcome and 7 digest bytes.
RECORD_VERSION = b"\x02"
RECORD_ROW_BYTES = KEY_BYTES + 8
# Version 1 has no version byte and no digests. Its length is a multiple of 7, unlike 56 n + 1.
_VERSION_1_ROW_BYTES = KEY_BYTES + 1
_RECORDED_DIGEST_MASK = np.uint64((1 << 56) - 1)


class RecordRows(NamedTuple):
    """The rows of one record, or of several in turn, as concatenated columns."""

    keys: bytes
    outcomes: bytes
    digests: bytes

    @classmethod
    def decode(cls, data: bytes) -> "RecordRows":
        """Decode concatenated results of `extract_rows`."""
        rows = np.frombuffer(data, np.uint8).reshape(-1, RECORD_ROW_BYTES)
        digests = np.zeros((len(rows), DIGEST_BYTES), np.uint8)
        digests[:, :-1] = rows[:, KEY_BYTES + 1 :]
        return cls(rows[:, :KEY_BYTES].tobytes(), rows[:, KEY_BYTES].tobytes(), digests.tobytes())

    def encode(self) -> bytes:
        digests = np.frombuffer(self.digests, np.uint8).reshape(-1, DIGEST_BYTES)[:, :-1]
        outcomes = np.frombuffer(self.outcomes, np.uint8)[:, None]
        return np.hstack([decode_keys(self.keys), outcomes, digests]).tobytes()

    def slice(self, start: int, stop: int) -> "RecordRows":
        return RecordRows(
            self.keys[start * KEY_BYTES : stop * KEY_BYTES],
            self.outcomes[start:stop],
            self.digests[start * DIGEST_BYTES : stop * DIGEST_BYTES],
        )

    def select(self, is_selected: NDArray[np.bool_]) -> "RecordRows":
        return RecordRows(
            np.frombuffer(self.keys, KEY_STRING)[is_selected].tobytes(),
            np.frombuffer(self.outcomes, np.uint8)[is_selected].tobytes(),
            np.frombuffer(self.digests, np.uint64)[is_selected].tobytes(),
        )


def extract_rows(record: bytes) -> bytes:
    """Return the encoded rows of a record of either version."""
    if len(record) % 7:
        return record[len(RECORD_VERSION) :]
    starts = range(0, len(record), _VERSION_1_ROW_BYTES)
    rows = (record[start : start + _VERSION_1_ROW_BYTES] for start in starts)
    return b"".join(row.ljust(RECORD_ROW_BYTES, b"\0") for row in rows)


def group_records(
    records: Iterable[tuple[bytes, bytes]], max_bytes: int
) -> Iterator[dict[bytes, bytes]]:
    """Yield `records` in groups that exceed `max_bytes` by one record at most."""
    group: dict[bytes, bytes] = {}
    byte_count = 0
    for request_key, record in records:
        if byte_count >= max_bytes or request_key in group:
            yield group
            group, byte_count = {}, 0
        group[request_key] = record
        byte_count += len(request_key) + len(record)
    if group:
        yield group


def compute_deletion_digest(publisher: str | None) -> bytes:
    return xxh3_64_digest(msgspec.msgpack.encode(publisher))[::-1]


def decode_digests(digests: bytes | bytearray, rows: NDArray[np.int64]) -> NDArray[np.uint64]:
    """Return the 56 bits that a record keeps, of the digests at the positions `rows`."""
    values: NDArray[np.uint64] = np.frombuffer(digests, "<u8")[rows]
    return values & _RECORDED_DIGEST_MASK
