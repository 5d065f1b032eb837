"""The writes that make the published descriptors of some sources equal to a file's rows."""

import enum
import itertools
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.files.coverage import Coverage
from topicring.files.field_removal import FieldRemovals
from topicring.files.matching import SourceGroup
from topicring.files.metadata import is_same_json
from topicring.files.noise import find_similar_rows
from topicring.files.rows import NO_MATCH, Indices, Locations, get_lengths
from topicring.files.spilling import Entries

Change = Literal["added", "changed", "withdrawn"]


class Stage(enum.IntEnum):
    """What a write does to its source. Each new row that replaces an old one is paired with it."""

    REPLACEMENT = 0  # New metadata for a descriptor.
    ADDITION = 1  # A new row that is paired with no old one.
    OMISSION = 2  # A deletion in a source that gets no new row.
    SHRINKING_MOVE = 3  # The new and the old rows of a source that loses more than it gets.
    MOVE = 4


# A write: the locations of the row to register and of the published row, each 0 if there is none.
WRITE_ENTRY = np.dtype([("source", "u8"), ("row", "u8"), ("published", "u8"), ("stage", "u1")])


class Difference:
    """Compares all rows of the sources of `group`, and records the removed fields in `removals`."""

    def __init__(
        self,
        group: SourceGroup,
        coverage: Coverage,
        removals: FieldRemovals,
        has_exact_vectors: bool,
    ) -> None:
        rows, published = self._rows, self._published = group.rows, group.published
        self._removals = removals
        indices = rows.find_distinct_rows()
        matches = published.find_identical_rows(rows, indices)
        is_new = matches == NO_MATCH
        if not has_exact_vectors:
            unmatched = self._find_unmatched_descriptors(matches)
            matches[is_new] = find_similar_rows(published, unmatched, rows, indices[is_new])
        self.kept_vector_count = int(np.count_nonzero(matches[is_new] != NO_MATCH))
        is_changed = self._compare_metadata(indices, matches)
        unmatched = self._find_unmatched_descriptors(matches)
        is_covered = coverage.find_covered_rows(published, unmatched, group.split_sources)
        if coverage.has_missing_ranges:
            is_covered &= self._find_replaced_descriptors(unmatched, indices[matches == NO_MATCH])
        self._deletions, self.uncovered = unmatched[is_covered], unmatched[~is_covered]
        self._compare_moved_sources(indices, matches)
        self.writes = np.concatenate(
            [
                self._build_writes(indices[is_changed], matches[is_changed]),
                self._build_writes(indices[matches == NO_MATCH], None),
                self._build_writes(None, self._deletions),
            ]
        )
        self._assign_stages()
        self._classify_sources(indices)

    def _find_unmatched_descriptors(self, matches: Indices) -> Indices:
        is_unmatched = np.ones(len(self._published), np.bool_)
        is_unmatched[matches[matches != NO_MATCH]] = False
        return np.flatnonzero(is_unmatched)

    def _find_replaced_descriptors(self, unmatched: Indices, new: Indices) -> NDArray[np.bool_]:
        """Return which of `unmatched` are of a source that gets at least as many `new` rows.

        Any other may be a later version of a descriptor that was in the export's missing range.
        """
        sources, numbers, counts = np.unique(
            self._published.entries["source"][unmatched], return_inverse=True, return_counts=True
        )
        new_sources = np.sort(self._rows.entries["source"][new])
        new_counts = new_sources.searchsorted(sources, "right") - new_sources.searchsorted(sources)
        return (new_counts >= counts)[numbers]

    def _compare_metadata(self, indices: Indices, matches: Indices) -> NDArray[np.bool_]:
        """Return which rows have other metadata than their match, and record removed fields."""
        positions = np.flatnonzero(matches != NO_MATCH)
        new_hashes = self._rows.entries["digest"][indices[positions]]
        positions = positions[new_hashes != self._published.entries["digest"][matches[positions]]]
        is_changed = np.zeros(len(indices), np.bool_)
        rows = self._rows.read_rows(indices[positions])
        old_rows = self._published.read_rows(matches[positions])
        for position, row, old_row in zip(positions, rows, old_rows, strict=True):
            if not is_same_json(row.metadata, old_row.metadata):
                is_changed[position] = True
                old, new = map(msgspec.json.decode, (old_row.metadata, row.metadata))
                self._removals.add_replacement(row.source, old, new)
        return is_changed

    def _compare_moved_sources(self, indices: Indices, matches: Indices) -> None:
        """Record the fields that a source loses when other vectors replace its old ones."""
        order = self._rows.entries["source"][indices].argsort()
        is_published = matches[order] != NO_MATCH
        row_sources = self._rows.entries["source"][indices[order]]
        old_sources = self._published.entries["source"][self._deletions]
        positions = np.flatnonzero(np.isin(old_sources, row_sources))
        positions = positions[old_sources[positions].argsort()]
        sources = np.unique(old_sources[positions])
        starts = row_sources.searchsorted(sources)
        stops = row_sources.searchsorted(sources, "right")
        deleted_rows = self._published.read_rows(self._deletions[positions])
        groups = itertools.groupby(deleted_rows, lambda row: (row.publisher, row.source))
        for ((_, source), group), start, stop in zip(groups, starts, stops, strict=True):
            rows = map(self._rows.read_row, indices[order[start:stop]].tolist())
            new = [msgspec.json.decode(row.metadata) for row in rows]
            old = [msgspec.json.decode(row.metadata) for row in group]
            # `_compare_metadata` has counted what the retained descriptors lose.
            old += itertools.compress(new, is_published[start:stop])
            self._removals.add_replacements(source, old, new)

    def _build_writes(self, indices: Indices | None, matches: Indices | None) -> Entries:
        sides = (self._rows, indices, "row"), (self._published, matches, "published")
        writes = np.zeros(max(len(side) for _, side, _ in sides if side is not None), WRITE_ENTRY)
        for table, side, field in sides:
            if side is not None:
                writes["source"] = table.entries["source"][side]
                writes[field] = table.entries["location"][side]
        return writes

    def _assign_stages(self) -> None:
        """Also count the descriptors that are deleted without a new one for the same source."""
        writes = self.writes
        is_new, is_deleted = writes["published"] == 0, writes["row"] == 0
        self._sources, numbers = np.unique(writes["source"], return_inverse=True)
        new_counts = np.bincount(numbers[is_new], minlength=len(self._sources))
        deleted_counts = np.bincount(numbers[is_deleted], minlength=len(self._sources))
        self._omitted_counts = np.maximum(deleted_counts - new_counts, 0)
        stages = np.where(self._omitted_counts, Stage.SHRINKING_MOVE, Stage.MOVE)
        stages[new_counts == 0] = Stage.OMISSION
        writes["stage"] = np.where(is_new | is_deleted, stages[numbers], Stage.REPLACEMENT)
        # Additions are sent first. With the shortest rows among them, the fields of a source that
        # an interrupted run has left do not appear to be removed by its repetition.
        positions = np.flatnonzero(is_new)
        positions = positions[
            np.lexsort((get_lengths(writes["row"][positions]), numbers[positions]))
        ]
        ranks = np.arange(len(positions)) - (new_counts.cumsum() - new_counts)[numbers[positions]]
        is_unpaired = ranks < (new_counts - deleted_counts)[numbers[positions]]
        writes["stage"][positions[is_unpaired]] = Stage.ADDITION

    def _classify_sources(self, indices: Indices) -> None:
        new_rows = _find_source_rows(self._rows.entries[indices], self._sources)
        old_rows = _find_source_rows(self._published.entries, self._sources)
        is_added, is_withdrawn = old_rows == 0, new_rows == 0
        # The location of one row of each source.
        self.source_rows: dict[Change, Locations] = {
            "added": new_rows[is_added],
            "changed": new_rows[~is_added & ~is_withdrawn],
            "withdrawn": old_rows[is_withdrawn],
        }
        self.omitted_count = int(self._omitted_counts.sum())
        self.omitted_topic_count = int(self._omitted_counts[~is_withdrawn].sum())


def _find_source_rows(entries: Entries, sources: NDArray[np.uint64]) -> Locations:
    """Return for each of the ascending `sources` the location of one of its `entries`, or 0."""
    locations = np.zeros(len(sources), np.uint64)
    entries = entries[np.isin(entries["source"], sources)]
    locations[sources.searchsorted(entries["source"])] = entries["location"]
    return locations
