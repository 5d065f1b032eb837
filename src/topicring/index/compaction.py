"""Which segments to merge, and the merge itself."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from topicring.index.memory import allocate_memory
from topicring.index.rows import count_payload_bytes, gather_states, merge_rows
from topicring.index.segment import Segment, list_columns

# Keeps a segment's record offsets within 32 bits.
MAX_SEGMENT_PAYLOAD_BYTES = 3 << 30


class MergePolicy(NamedTuple):
    """A segment is merged with all smaller ones as soon as either threshold is reached."""

    size_ratio: float  # The live rows of all smaller segments, relative to its own.
    deleted_ratio: float  # Its deleted rows, relative to its live rows.


# A row is copied once each time the table grows fourfold.
BUSY_POLICY = MergePolicy(size_ratio=3, deleted_ratio=1)
# Leaves nearly all rows in one kd-tree, which is what a search prunes best.
IDLE_POLICY = MergePolicy(size_ratio=1 / 16, deleted_ratio=1 / 8)


def choose_sources(segments: Iterable[Segment], policy: MergePolicy) -> list[Segment]:
    """Return the segments that are due to be merged into one; none if no merge is due."""
    ascending = sorted(segments, key=lambda segment: segment.live_count)
    source_count = smaller_rows = payload_bytes = 0
    for index, segment in enumerate(ascending):
        payload_bytes += segment.payload_bytes
        if payload_bytes > MAX_SEGMENT_PAYLOAD_BYTES:
            break
        live_count = segment.live_count
        if (
            smaller_rows >= policy.size_ratio * live_count
            or len(segment.states) - live_count >= policy.deleted_ratio * live_count
        ):
            source_count = index + 1
        smaller_rows += live_count
    return ascending[:source_count]


class Compaction:
    """A merge of the rows that were live in `sources` when it was planned."""

    def __init__(self, sources: list[Segment]) -> None:
        self.sources = sources
        self._planned_states = self._concatenate_states()
        self.source_row_count = len(self._planned_states)  # Deleted rows included.
        self._row_count = int(np.count_nonzero(self._planned_states))
        self._origins = allocate_memory(4 * self._row_count).view(np.uint32)
        self._merged: list[Segment] | None = None

    def run(self) -> None:
        """Build the merged segment. This reads only immutable data, so any thread may call it."""
        if self._row_count == 0:
            self._merged = []
            return
        sources = self.sources
        payload_bytes = sum(source.payload_bytes for source in sources)
        merged = Segment(self._row_count, sources[0].dimensions, payload_bytes)
        merge_rows(merged.columns, list_columns(sources), self._planned_states, self._origins)
        merged.payload_bytes = count_payload_bytes(merged.columns)
        merged.build_tree()
        self._merged = [merged]

    def replace_sources(self, segments: list[Segment]) -> list[Segment]:
        """Return `segments` after the merge, or unchanged if `run` has not completed."""
        if self._merged is None:
            return segments
        for merged in self._merged:
            # Rows that were deleted or replaced during the merge are deleted in its result.
            gather_states(self._concatenate_states(), self._origins, merged.states)
            merged.update_live_count()
        return [segment for segment in segments if segment not in self.sources] + self._merged

    def _concatenate_states(self) -> np.typing.NDArray[np.uint8]:
        return np.concatenate([source.states for source in self.sources])
