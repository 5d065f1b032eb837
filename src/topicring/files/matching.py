"""Finds the sources in which a file and the published descriptors differ, in bounded memory.

The peers list an id and a digest for each descriptor. A row of the file that has both is unchanged.
Only the other descriptors are downloaded, and only their sources and those of the other rows are
compared. Each step reads one partition of its temporary arrays at a time.
"""

import itertools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.client.sync_client import Client
from topicring.curve.interval import CURVE_BYTES, KEY_BYTES
from topicring.files.coverage import Coverage
from topicring.files.formats import ProgressCallback
from topicring.files.rows import (
    ROW_ENTRY,
    EncodedRows,
    Indices,
    RowFile,
    RowTable,
    convert_published_row,
    encode_rows,
)
from topicring.files.spilling import Entries, SpilledArray, count_partitions
from topicring.model import api, error_texts
from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.model.keys import KEY_STRING

_BATCH_ROW_COUNT = 500

# `identity` is the end of `key`, and `prefix` its first bytes.
_LISTED_ENTRY = np.dtype(
    {
        "names": ["key", "identity", "prefix", "digest"],
        "formats": [KEY_STRING, "S16", "u8", "<u8"],
        "offsets": [0, CURVE_BYTES, CURVE_BYTES, KEY_BYTES],
    }
)
# An unchanged row is both in the file and published.
_SOURCE_ENTRY = np.dtype(
    [*ROW_ENTRY.descr, ("is_in_file", "?"), ("is_published", "?"), ("is_in_missing_range", "?")]
)


class SourceGroup(NamedTuple):
    """All rows and all descriptors of some sources. An unchanged descriptor may lack its id."""

    rows: RowTable  # In the file's order.
    published: RowTable
    split_sources: NDArray[np.uint64]  # As for `Coverage.find_covered_rows`.


class RowMatcher:
    def __init__(self) -> None:
        self.file = RowFile()
        self.last_location = -1
        # Of the published descriptors. Complete once `find_changed_sources` has ended.
        self.published_count = self.source_count = 0
        self._rows = SpilledArray(self.file, ROW_ENTRY, "digest")
        self._by_source = SpilledArray(self.file, _SOURCE_ENTRY, "source")

    def close(self) -> None:
        self.file.close()

    @property
    def row_count(self) -> int:
        return len(self._rows)

    def append_rows(self, rows: EncodedRows) -> None:
        if len(entries := self.file.append_rows(rows)):
            self._rows.append_entries(entries)
            self.last_location = int(entries["location"][-1])

    def has_repeated_rows(self) -> bool:
        """Return whether the file has two rows of one descriptor."""
        by_source = SpilledArray(self.file, ROW_ENTRY, "source")
        for entries in self._rows.read_partitions():
            by_source.append_entries(entries)
        identities = (np.sort(entries["identity"]) for entries in by_source.read_partitions())
        return any((ascending[:-1] == ascending[1:]).any() for ascending in identities)

    def find_changed_sources(
        self,
        client: Client,
        publisher: str | None,
        coverage: Coverage,
        on_progress: ProgressCallback,
    ) -> Iterator[SourceGroup]:
        """List `publisher`, or all if it is None. Call once, after the last `append_rows`."""
        listed = SpilledArray(self.file, _LISTED_ENTRY, "digest")
        has_digests = _list_digests(client, publisher, listed, on_progress)
        changed_ids = self._match_rows(listed, coverage, on_progress)
        if not has_digests:
            descriptors = client.list_descriptors(publisher=publisher, durable=True)
            self._add_descriptors(descriptors, coverage, "Listing", None, on_progress)
        else:
            descriptors = _fetch_descriptors(client, changed_ids)
            self._add_descriptors(descriptors, coverage, "Fetching", len(changed_ids), on_progress)
        partition_count = count_partitions(self._by_source)
        for index, entries in enumerate(self._by_source.read_partitions(partition_count)):
            on_progress("Comparing", index, partition_count)
            yield self._select_changed_sources(entries)

    def _match_rows(
        self, listed: SpilledArray, coverage: Coverage, on_progress: ProgressCallback
    ) -> SpilledArray:
        """Return the listed descriptors that no row equals."""
        changed_ids = SpilledArray(self.file, _LISTED_ENTRY, "digest")
        count = count_partitions(self._rows, listed)
        partitions = zip(
            self._rows.read_partitions(count), listed.read_partitions(count), strict=True
        )
        for index, (rows, descriptors) in enumerate(partitions):
            on_progress("Matching", index, count)
            entries = _build_source_entries(rows, "is_in_file")
            row_indices, matches = _find_equal_entries(rows, descriptors)
            entries["is_published"][row_indices] = True
            if coverage.has_missing_ranges:
                is_missing = coverage.find_missing_keys(descriptors["key"][matches])
                entries["is_in_missing_range"][row_indices] = is_missing
            self._by_source.append_entries(entries)
            changed_ids.append_entries(np.delete(descriptors, matches))
        return changed_ids

    def _add_descriptors(
        self,
        descriptors: Iterable[api.Descriptor],
        coverage: Coverage,
        phase: str,
        total_count: int | None,
        on_progress: ProgressCallback,
    ) -> None:
        rows, row_count = map(convert_published_row, descriptors), 0
        while batch := list(itertools.islice(rows, _BATCH_ROW_COUNT)):
            entries = _build_source_entries(
                self.file.append_rows(encode_rows(batch)), "is_published"
            )
            if coverage.has_missing_ranges:
                key_data = bytes.fromhex("".join(row.id or "" for row in batch))
                keys = np.frombuffer(key_data, KEY_STRING)
                entries["is_in_missing_range"] = coverage.find_missing_keys(keys)
            self._by_source.append_entries(entries)
            row_count += len(batch)
            on_progress(phase, row_count, total_count)

    def _select_changed_sources(self, entries: Entries) -> SourceGroup:
        """Also count the published descriptors and sources of the partition `entries`."""
        published_sources = entries["source"][entries["is_published"]]
        self.published_count += len(published_sources)
        self.source_count += len(np.unique_counts(published_sources).counts)
        changed_sources = entries["source"][entries["is_in_file"] != entries["is_published"]]
        entries = entries[np.isin(entries["source"], changed_sources, kind="sort")]
        entries = entries.take(entries["location"].argsort())
        rows, published = (
            RowTable(
                self.file, entries[entries[flag]][list(ROW_ENTRY.names or ())].astype(ROW_ENTRY)
            )
            for flag in ("is_in_file", "is_published")
        )
        return SourceGroup(rows, published, entries["source"][entries["is_in_missing_range"]])


def _list_digests(
    client: Client, publisher: str | None, listed: SpilledArray, on_progress: ProgressCallback
) -> bool:
    """Add the descriptors to `listed`. Return False if a peer of release 0.5.0 prevents that."""
    cursor = None
    while True:
        try:
            page = client.list_digests(cursor, publisher=publisher, durable=True)
        except InvalidRequestError as error:
            if error_texts.UNKNOWN_PATH not in str(error):
                raise
            page = api.DigestPage(None, b"", None)
        if page.ids is None:
            if len(listed):
                raise UnavailableError(
                    "a peer of release 0.5.0 has interrupted the listing; nothing was written"
                )
            return False
        entries = np.empty(len(page.ids) // KEY_BYTES, _LISTED_ENTRY)
        entries["key"] = np.frombuffer(page.ids, KEY_STRING)
        entries["digest"] = np.frombuffer(page.digests, "<u8")
        listed.append_entries(entries)
        on_progress("Listing", len(listed), None)
        if (cursor := page.next_cursor) is None:
            return True


def _fetch_descriptors(client: Client, listed: SpilledArray) -> Iterator[api.Descriptor]:
    for entries in listed.read_partitions():
        if len(entries):
            ids = entries["key"].tobytes().hex(" ", KEY_BYTES).split()
            yield from client.get_many(ids, durable=True)


def _build_source_entries(rows: Entries, flag: str) -> Entries:
    entries = np.zeros(len(rows), _SOURCE_ENTRY)
    for name in ROW_ENTRY.names or ():
        entries[name] = rows[name]
    entries[flag] = True
    return entries


def _find_equal_entries(rows: Entries, listed: Entries) -> tuple[Indices, Indices]:
    """Return the indices of rows and of listed descriptors with one identity and digest, in pairs.

    A descriptor is paired with one row at most. The first 8 bytes of the identities select the
    pairs, so a collision leaves a row unpaired, which only causes its comparison.
    """
    row_prefixes = np.ascontiguousarray(rows["identity"]).view(np.uint64)[::2]
    prefixes = np.concatenate([row_prefixes, listed["prefix"]])
    order = prefixes.argsort()
    positions = np.flatnonzero(np.diff(prefixes[order]) == 0)
    first, second = np.sort([order[positions], order[positions + 1]], axis=0)
    is_pair = (first < len(rows)) & (second >= len(rows))
    matches, positions = np.unique(second[is_pair] - len(rows), return_index=True)
    row_indices = first[is_pair][positions]
    is_equal = rows["identity"][row_indices] == listed["identity"][matches]
    is_equal &= rows["digest"][row_indices] == listed["digest"][matches]
    return row_indices[is_equal], matches[is_equal]
