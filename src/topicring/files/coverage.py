"""The published descriptors whose absence from an export proves that they did not exist."""

import bisect
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from topicring.files.export_record import ExportRecord
from topicring.files.rows import Indices, RowTable
from topicring.model.api import parse_key_range


@dataclass(frozen=True)
class Coverage:
    """What `records` all prove. Without a record, that is every descriptor."""

    records: Sequence[ExportRecord] = ()
    # The export's name for the publisher of all rows, if `sync` gives them to another.
    exported_publisher: str | None = None
    defect: str | None = None  # Why the file proves nothing.

    @property
    def has_missing_ranges(self) -> bool:
        return any(record.missing_ranges for record in self.records)

    def find_covered_rows(self, published: RowTable, indices: Indices) -> NDArray[np.bool_]:
        """Return which of the given rows may be deleted if the file lacks them."""
        if self.defect or not self.records or not len(indices):
            return np.full(len(indices), self.defect is None)
        is_selected = [
            all(
                record.proves_rows(self.exported_publisher or row.publisher, row.source)
                for record in self.records
            )
            for row in published.read_rows(indices)
        ]
        sources = published.hashes["source"]
        # The file holds at most a part of such a source, which must not replace the whole.
        is_split = np.isin(sources[indices], sources[self._find_missing_rows(published)])
        return np.array(is_selected, np.bool_) & ~is_split

    def _find_missing_rows(self, published: RowTable) -> NDArray[np.bool_]:
        """Return which rows are in a missing range. `published` is in id order."""

        def count_rows_below(key: bytes) -> int:
            def read_key(index: int) -> bytes:
                return bytes.fromhex(published.read_row(index).id or "")

            return bisect.bisect_left(range(len(published)), key, key=read_key)

        is_missing = np.zeros(len(published), np.bool_)
        for record in self.records:
            for interval in map(parse_key_range, record.missing_ranges):
                is_missing[count_rows_below(interval.start) : count_rows_below(interval.end)] = True
        return is_missing
