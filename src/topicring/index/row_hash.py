"""A hash of a table's live rows that does not depend on how they are divided into segments."""

from typing import Any

import xxhash
from numpy.typing import NDArray

from topicring.index.capture import TableCapture
from topicring.index.columns import Rows
from topicring.index.row_selection import RowSelection
from topicring.index.segment import Segment

MAX_PAGE_ROWS = 4096
MAX_PAGE_BYTES = 1 << 20


class RowHasher:
    """Reads the rows as a query would, in key order, and uses none of their stored digests."""

    def __init__(self, capture: TableCapture, dimensions: int) -> None:
        self._spans = list(capture.spans)
        self._unread_rows: dict[Segment, Rows] = {}
        self._dimensions = dimensions
        self._column_hashes = [xxhash.xxh3_64() for _ in range(4)]

    def hash_page(self) -> bool:
        """Return whether rows remain. This blocks, and may raise `CorruptDataError`."""
        while self._spans:
            span = self._spans.pop()
            self._unread_rows[span.segment] = span.list_live_rows()
        sources = [(segment, rows[:MAX_PAGE_ROWS]) for segment, rows in self._unread_rows.items()]
        page = RowSelection.merge(self._dimensions, sources, MAX_PAGE_ROWS, MAX_PAGE_BYTES)
        payloads = page.read_payloads()
        columns: list[NDArray[Any]] = [page.gather_keys(), page.read_vectors()]
        columns += payloads.lengths, payloads.data
        for column_hash, column in zip(self._column_hashes, columns, strict=True):
            column_hash.update(column.data)
        for segment, rows, _ in page.parts:
            self._unread_rows[segment] = unread_rows = self._unread_rows[segment][len(rows) :]
            if not len(unread_rows):
                del self._unread_rows[segment]  # A merge may have replaced it meanwhile.
        return bool(self._unread_rows)

    def compute_digest(self) -> bytes:
        return xxhash.xxh3_128_digest(
            b"".join(column_hash.digest() for column_hash in self._column_hashes)
        )
