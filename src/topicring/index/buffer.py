"""Upserted rows that are not in a segment yet."""

import bisect

import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.index.records import hash_source
from topicring.index.rows import OUTCOME_DELETED, OUTCOME_FORBIDDEN
from topicring.index.sealing import hash_sources
from topicring.model.batch import DescriptorBatch
from topicring.model.keys import split_keys, view_key_strings

# Every search reads the vectors of up to this many rows.
MAX_SEARCHED_ROWS = 1024
# While nobody searches, as in a first load or a replay, larger segments save two merges.
MAX_UNSEARCHED_BYTES = 2 << 20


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

    def add_batch(self, batch: DescriptorBatch) -> None:
        keys, first_row = batch.key_data, self.row_count
        self._batches.append(batch)
        self._first_rows.append(first_row)
        self.row_count += len(keys) // KEY_BYTES
        self.byte_count += batch.byte_count
        if len(keys) == KEY_BYTES:
            self.live_rows[keys] = first_row
        else:
            self.live_rows.update(
                zip(split_keys(keys), range(first_row, self.row_count), strict=True)
            )
        if self.row_count <= MAX_SEARCHED_ROWS:
            self.vector_data += batch.vector_data

    def find_row(self, key: bytes) -> tuple[DescriptorBatch, int]:
        """Return the batch and the row of the live `key`."""
        row = self.live_rows[key]
        index = bisect.bisect_right(self._first_rows, row) - 1
        return self._batches[index], row - self._first_rows[index]

    def delete_row(self, key: bytes, payload_prefix: bytes) -> int:
        """Delete the live `key` if its payload starts with `payload_prefix`; return the outcome."""
        batch, row = self.find_row(key)
        if not batch.payloads.startswith(payload_prefix, *batch.get_payload_span(row)):
            return OUTCOME_FORBIDDEN
        del self.live_rows[key]
        return OUTCOME_DELETED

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
        if len(self._batches) == 1 and len(self.live_rows) == self.row_count:
            return self._batches[0]
        batch = DescriptorBatch.concatenate(self._batches, self._batches[0].dimensions)
        rows = np.fromiter(self.live_rows.values(), np.int64)
        return batch.take(rows[view_key_strings(batch.keys)[rows].argsort(kind="stable")])
