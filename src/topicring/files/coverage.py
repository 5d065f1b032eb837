"""The published descriptors whose absence from an export proves that they did not exist."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from topicring.files.export_record import ExportRecord
from topicring.files.rows import Indices, Row, RowTable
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

    def describe_kept_rows(self) -> str:
        """Complete the phrase "Descriptors kept although"."""
        reason = self.defect or "they are outside its selection or its proof"
        if self.has_missing_ranges and not self.defect:
            reason = "it lacks a range that may have held their sources, or does not select them"
        return f"the export lacks them, because {reason}"

    def selects_row(self, row: Row) -> bool:
        publisher = self.exported_publisher or row.publisher
        return all(record.selects_rows(publisher, row.source) for record in self.records)

    def find_missing_keys(self, keys: NDArray[np.bytes_]) -> NDArray[np.bool_]:
        """Return which keys are in a range that an export lacks."""
        is_missing = np.zeros(len(keys), np.bool_)
        for record in self.records:
            for interval in map(parse_key_range, record.missing_ranges):
                is_missing |= (keys >= interval.start) & (keys < interval.end)
        return is_missing

    def find_covered_rows(
        self, published: RowTable, indices: Indices, split_sources: NDArray[np.uint64]
    ) -> NDArray[np.bool_]:
        """Return which of the given rows may be deleted if the file lacks them.

        `split_sources` have a descriptor in a missing range. The file holds at most a part of such
        a source, which must not replace the whole.
        """
        if self.defect or not self.records or not len(indices):
            return np.full(len(indices), self.defect is None)
        is_selected = [
            all(
                record.proves_rows(self.exported_publisher or row.publisher, row.source)
                for record in self.records
            )
            for row in published.read_rows(indices)
        ]
        is_split = np.isin(published.entries["source"][indices], split_sources)
        return np.array(is_selected, np.bool_) & ~is_split
