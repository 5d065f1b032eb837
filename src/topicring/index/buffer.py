"""Upserted rows that are not in a segment yet."""

import bisect
from collections.abc import Sequence
from typing import NamedTuple, Protocol

import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.index.records import hash_source
from topicring.index.rows import OUTCOME_DELETED, OUTCOME_FORBIDDEN
from topicring.index.sealing import hash_sources
from topicring.model.batch import DescriptorBatch
from topicring.model.keys import are_keys_ascending, split_keys, view_key_strings

# Every search reads the vectors of up to this many rows.
MAX_SEARCHED_ROWS = 1024
# While nobody searches, as in a first load or a replay, larger segments save two merges.
MAX_UNSEARCHED_BYTES = 2 << 20


class RowChange(Protocol):
    """An upsert of `rows`, or else a deletion of `publisher`'s rows; anyone's if that is None."""

    @property
    def keys(self) -> bytes: ...

    @property
    def rows(self) -> DescriptorBatch | None: ...

    @property
    def publisher(self) -> str | None: ...


class PlainChange(NamedTuple):
    keys: bytes
    rows: DescriptorBatch | None = None
    publisher: str | None = None


class WriteBuffer:
    """The upserted batches, and which of their rows are live. No segment has one of those keys."""

    __slots__ = (
        "_batches",
        "_first_rows",
        "_hashed_count",
        "_source_hashes",
        "byte_count",
        "live_rows",
        "row_count",
        "vector_data",
    )

    def __init__(self) -> None:
        self.live_rows: dict[bytes, int] = {}  # By key, the index among all rows.
        self.row_count = 0  # Like the next two, it includes replaced and deleted rows.
        self.byte_count = 0
        self.vector_data = b""  # Only while there are at most MAX_SEARCHED_ROWS.
        self._batches: list[DescriptorBatch] = []
        self._first_rows: list[int] = []
        self._source_hashes: set[int] = set()  # Of the batches that a lookup has seen.
        self._hashed_count = 0

    def is_full(self, is_searched: bool) -> bool:
        return (
            self.byte_count >= MAX_UNSEARCHED_BYTES
            or (self.row_count if is_searched else len(self._batches)) >= MAX_SEARCHED_ROWS
        )

    def apply_changes(
        self, changes: Sequence[RowChange], prefixes: Sequence[bytes], stored_outcomes: bytes
    ) -> list[bytes]:
        """Return the outcomes of each deletion. `stored_outcomes` are the segments' for all keys.

        A deletion removes the rows whose payloads start with its item of `prefixes`.
        """
        live_rows, results, vectors, start = self.live_rows, [], [self.vector_data], 0
        for change, prefix in zip(changes, prefixes, strict=True):
            key_data, batch = change.keys, change.rows
            keys = split_keys(key_data) if len(key_data) != KEY_BYTES else [key_data]
            if batch is None:
                outcomes = stored_outcomes[start : start + len(keys)]
                if not live_rows.keys().isdisjoint(keys):
                    outcomes = self._delete_rows(keys, prefix, bytearray(outcomes))
                results.append(outcomes)
            elif keys:
                first_row = self.row_count
                self._batches.append(batch)
                self._first_rows.append(first_row)
                self.row_count += len(keys)
                self.byte_count += batch.byte_count
                live_rows.update(zip(keys, range(first_row, self.row_count)))  # noqa: B905
                vectors.append(batch.vector_data)
            start += len(keys)
        if self.row_count <= MAX_SEARCHED_ROWS:
            self.vector_data = b"".join(vectors)
        return results

    def _delete_rows(self, keys: list[bytes], prefix: bytes, outcomes: bytearray) -> bytes:
        for position, key in enumerate(keys):
            if (row := self.live_rows.get(key)) is None:
                continue
            index = bisect.bisect_right(self._first_rows, row) - 1
            batch, outcomes[position] = self._batches[index], OUTCOME_FORBIDDEN
            span = batch.get_payload_span(row - self._first_rows[index])
            if batch.payloads.startswith(prefix, *span):
                del self.live_rows[key]
                outcomes[position] = OUTCOME_DELETED
        return bytes(outcomes)

    def may_contain(self, text: bytes) -> bool:
        """Return False if no live payload contains `text`."""
        return any(text in batch.payloads for batch in self._batches)

    def may_have_source(self, source_field: bytes) -> bool:
        """Return False if no live payload has `source_field`."""
        if batches := self._batches[self._hashed_count :]:
            batch = DescriptorBatch.concatenate(batches, batches[0].dimensions)
            hashes = hash_sources(batch.offsets, np.frombuffer(batch.payloads, np.uint8))
            self._source_hashes.update(hashes.tolist())
            self._hashed_count += len(batches)
        return bool(self._source_hashes) and hash_source(source_field) in self._source_hashes

    def build_batch(self) -> DescriptorBatch:
        """Return the live rows, of which there must be one, in key order."""
        batch = DescriptorBatch.concatenate(self._batches, self._batches[0].dimensions)
        if len(self.live_rows) == self.row_count and are_keys_ascending(batch.key_data):
            return batch
        rows = np.fromiter(self.live_rows.values(), np.int64)
        return batch.take(rows[view_key_strings(batch.keys)[rows].argsort(kind="stable")])
