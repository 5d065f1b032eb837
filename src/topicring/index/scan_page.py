"""One page of a listing, before its payloads are read."""

import itertools
from typing import NamedTuple

from topicring.index.row_selection import RowSelection
from topicring.model.batch import DescriptorBatch, compute_payload_digests


class ScanPage(NamedTuple):
    rows: RowSelection  # Every match below `end`, and rows whose source only has the same hash.
    end: bytes
    source_field: bytes = b""  # Empty if any source matches.

    def is_cheap_to_read(self) -> bool:
        return self.rows.is_cheap_to_read()

    def read_digests(self) -> DescriptorBatch:
        """Return the matches' keys and payload digests. Only a source filter needs the disk."""
        if self.source_field:
            batch = self.read_batch()
            return DescriptorBatch.from_digests(batch.key_data, compute_payload_digests(batch))
        digests = self.rows.gather_digests().tobytes()
        return DescriptorBatch.from_digests(self.rows.gather_key_data(), digests)

    def read_batch(self, may_block: bool = True) -> DescriptorBatch:
        """Like `RowSelection.read_batch`, for exactly the matches."""
        batch = self.rows.read_batch(may_block)
        if not self.source_field:
            return batch
        payloads = batch.payloads
        matches = [
            row
            for row, (start, stop) in enumerate(itertools.pairwise(batch.offsets.tolist()))
            if payloads.startswith(self.source_field, payloads.find(b",", start, stop), stop)
        ]
        return batch if len(matches) == len(batch) else batch.take(matches)
