"""One merge: planned and installed by the table's thread, and run by any."""

import math
from collections.abc import Sequence

from topicring.index.building import merge_segments
from topicring.index.capture import Span
from topicring.index.compression import Dictionary
from topicring.index.merge_policy import MergePlan
from topicring.index.row_selection import Part, RowSelection
from topicring.index.rows import move_rows
from topicring.index.segment import Segment, get_segment_limits
from topicring.storage.files import FileStore


class Compaction:
    """A merge of rows that were live when it was planned."""

    def __init__(self, plan: MergePlan, dictionaries: Sequence[Dictionary] = ()) -> None:
        self.sources = plan.sources
        self.merged: Segment | None = None  # Set by `run`, with no live row until `move_rows`.
        self._spans = [Span.capture(source, plan.interval) for source in plan.sources]
        self.source_row_count = sum(len(span.states) for span in self._spans)  # Also deleted ones.
        self._max_fill = plan.max_fill
        self._dictionaries = dictionaries
        self._parts: list[Part] = []

    def run(self, store: FileStore | None = None) -> None:
        """Build the merged segment: in a file of `store` if its cold part is large. This blocks."""
        dimensions = self.sources[0].dimensions
        limits = (math.ceil(self._max_fill * limit) for limit in get_segment_limits(dimensions))
        sources = [(span.segment, span.list_live_rows()) for span in self._spans]
        selection = RowSelection.merge(dimensions, sources, *limits)
        del sources
        if len(selection):
            self._parts = selection.parts
            self.merged = merge_segments(selection, store, self._dictionaries)

    def move_rows(self) -> None:
        """Make the merged rows live, except those that were deleted or replaced meanwhile."""
        if self.merged is not None:
            for source, rows, positions in self._parts:
                move_rows(source.columns, rows, self.merged.columns, positions)
