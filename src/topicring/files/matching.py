"""Finds the sources in which a file and the published descriptors differ, in bounded memory.

The peers list an id and a digest for each descriptor. A row of the file that has both is unchanged.
Only the other descriptors are downloaded, and only their sources and those of the other rows are
compared. Each step reads one partition of its temporary arrays at a time.

A row with a text has no id until it is embedded. Its payload includes the text's digest, so it is
unchanged if a descriptor has its digest. Only the rows of the changed sources get a vector.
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
from topicring.files.text_vectors import TextVectors
from topicring.model import api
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
# An unchanged row is both in the file and published. Only a published one has a key.
_SOURCE_ENTRY = np.dtype(
    [*ROW_ENTRY.descr, ("key", KEY_STRING), ("is_in_file", "?"), ("is_published", "?")]
)


class SourceGroup(NamedTuple):
    """All rows and all descriptors of some sources. An unchanged descriptor may lack its id."""

    rows: RowTable  # In the file's order.
    published: RowTable
    split_sources: NDArray[np.uint64]  # As for `Coverage.find_covered_rows`.


class RowMatcher:
    def __init__(self, text_vectors: TextVectors | None = None) -> None:
        """With `text_vectors`, the appended rows have texts in place of vectors."""
        self._text_vectors = text_vectors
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
        _list_digests(client, publisher, listed, on_progress)
        changed = self._match_rows(listed, on_progress)
        parts = (_fetch_descriptors(client, entries) for entries in changed.read_partitions())
        descriptors = itertools.chain.from_iterable(parts)
        fetched_count = 0
        for entries in self._store_descriptors(descriptors):
            self._by_source.append_entries(entries)
            fetched_count += len(entries)
            on_progress("Downloading", fetched_count, len(changed))
        count = count_partitions(self._by_source)
        for index, partition in enumerate(self._by_source.read_partitions(count)):
            on_progress("Comparing", index, count)
            entries = self._select_changed_sources(partition)
            rows, published = entries[entries["is_in_file"]], entries[entries["is_published"]]
            if self._text_vectors:
                rows, published = self._add_vectors(
                    client, self._text_vectors, rows, published, on_progress
                )
            split_sources = published["source"][coverage.find_missing_keys(published["key"])]
            yield SourceGroup(self._build_table(rows), self._build_table(published), split_sources)

    def _match_rows(self, listed: SpilledArray, on_progress: ProgressCallback) -> SpilledArray:
        """Return the listed descriptors that no row equals."""
        changed = SpilledArray(self.file, _LISTED_ENTRY, "digest")
        count = count_partitions(self._rows, listed)
        parts = zip(self._rows.read_partitions(count), listed.read_partitions(count), strict=True)
        for index, (rows, descriptors) in enumerate(parts):
            on_progress("Matching", index, count)
            entries = _build_source_entries(rows, "is_in_file")
            row_indices, matches = _find_equal_entries(rows, descriptors, not self._text_vectors)
            entries["is_published"][row_indices] = True
            entries["key"][row_indices] = descriptors["key"][matches]
            self._by_source.append_entries(entries)
            changed.append_entries(np.delete(descriptors, matches))
        return changed

    def _store_descriptors(self, descriptors: Iterable[api.Descriptor]) -> Iterator[Entries]:
        rows = map(convert_published_row, descriptors)
        while batch := list(itertools.islice(rows, _BATCH_ROW_COUNT)):
            entries = _build_source_entries(
                self.file.append_rows(encode_rows(batch)), "is_published"
            )
            key_data = bytes.fromhex("".join(row.id or "" for row in batch))
            entries["key"] = np.frombuffer(key_data, KEY_STRING)
            yield entries

    def _select_changed_sources(self, entries: Entries) -> Entries:
        """Also count the published descriptors and sources of the partition `entries`."""
        published_sources = entries["source"][entries["is_published"]]
        self.published_count += len(published_sources)
        self.source_count += len(np.unique_counts(published_sources).counts)
        changed_sources = entries["source"][entries["is_in_file"] != entries["is_published"]]
        entries = entries[np.isin(entries["source"], changed_sources, kind="sort")]
        return entries.take(entries["location"].argsort())

    def _add_vectors(
        self,
        client: Client,
        text_vectors: TextVectors,
        rows: Entries,
        published: Entries,
        on_progress: ProgressCallback,
    ) -> tuple[Entries, Entries]:
        """Return the entries of copies of `rows` and `published` that all have their vectors."""
        descriptors = _fetch_descriptors(client, published[published["is_in_file"]])
        parts = published[~published["is_in_file"]], *self._store_descriptors(descriptors)
        published = np.concatenate(parts)
        text_vectors.keep_vectors(self.file.read_rows(published["location"]))
        text_rows = self.file.read_rows(rows["location"])
        batches = text_vectors.embed_rows(text_rows, len(rows), on_progress)
        copies = np.concatenate([np.empty(0, ROW_ENTRY), *map(self.file.append_rows, batches)])
        for location in copies["location"][rows["location"] == self.last_location].tolist():
            self.last_location = location
        return copies, published

    def _build_table(self, entries: Entries) -> RowTable:
        return RowTable(self.file, entries[list(ROW_ENTRY.names or ())].astype(ROW_ENTRY))


def _list_digests(
    client: Client, publisher: str | None, listed: SpilledArray, on_progress: ProgressCallback
) -> None:
    cursor = None
    while True:
        page = client.list_digests(cursor, publisher=publisher, durable=True)
        entries = np.empty(len(page.ids) // KEY_BYTES, _LISTED_ENTRY)
        entries["key"] = np.frombuffer(page.ids, KEY_STRING)
        entries["digest"] = np.frombuffer(page.digests, "<u8")
        listed.append_entries(entries)
        on_progress("Listing", len(listed), None)
        if (cursor := page.next_cursor) is None:
            return


def _fetch_descriptors(client: Client, entries: Entries) -> Iterable[api.Descriptor]:
    ids = entries["key"].tobytes().hex(" ", KEY_BYTES).split()
    return client.get_many(ids, durable=True) if ids else ()


def _build_source_entries(rows: Entries, flag: str) -> Entries:
    entries = np.zeros(len(rows), _SOURCE_ENTRY)
    for name in ROW_ENTRY.names or ():
        entries[name] = rows[name]
    entries[flag] = True
    return entries


def _find_equal_entries(
    rows: Entries, listed: Entries, has_identities: bool
) -> tuple[Indices, Indices]:
    """Return the indices of rows and of listed descriptors that are equal, in pairs.

    Two entries are a pair only if no third has their hash. The others are compared in full.
    """
    hashes = np.concatenate([rows["digest"], listed["digest"]])
    if has_identities:
        row_prefixes = np.ascontiguousarray(rows["identity"]).view(np.uint64)[::2]
        hashes ^= np.concatenate([row_prefixes, listed["prefix"]])
    order = hashes.argsort()
    is_repeat = np.concatenate([[False], np.diff(hashes[order]) == 0, [False]])
    positions = np.flatnonzero(~is_repeat[:-2] & is_repeat[1:-1] & ~is_repeat[2:])
    first, second = order[positions], order[positions + 1]
    row_indices, matches = np.minimum(first, second), np.maximum(first, second) - len(rows)
    is_pair = (row_indices < len(rows)) & (matches >= 0)
    row_indices, matches = row_indices[is_pair], matches[is_pair]
    if not has_identities:
        return row_indices, matches
    is_equal = rows["identity"][row_indices] == listed["identity"][matches]  # So are the digests.
    return row_indices[is_equal], matches[is_equal]
