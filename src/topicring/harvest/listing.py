"""A catalog's records, and the decision whether they prove that a source is absent.

They prove it only if the listing is complete, has no part that was not understood, and mentions the
source nowhere. Which entries are records therefore decides what is published, but never what is
withdrawn.

Pages are no snapshot: a deletion shifts a record onto a page that was already read, and an addition
can hide that in the total. So pages that do not overlap are complete only if a second listing has
the same sources.
"""

import hashlib
import itertools
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import IO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.files.coverage import Coverage
from topicring.files.formats import ProgressCallback, ignore_progress
from topicring.files.rows import Indices, Row, RowTable
from topicring.harvest.catalogs import Catalog
from topicring.harvest.datasets import AMBIGUITY_ERROR, Page, Record, hash_text

MAX_RESUME_AGE = 6 * 3600.0  # Since the first page, in seconds.

_CHANGE_DEFECT = "the catalog changed while it was listed"
_SCHEMA = f"""
DROP TABLE IF EXISTS records;
DROP TABLE IF EXISTS progress;
CREATE TABLE IF NOT EXISTS entries ({", ".join(Record._fields)});
CREATE INDEX IF NOT EXISTS entries_by_source ON entries (source);
CREATE TABLE IF NOT EXISTS pages (mentions BLOB, progress BLOB);
"""  # `records` and `progress` are the tables of release 0.6.0.
_INSERTION = f"INSERT INTO entries VALUES ({', '.join('?' * len(Record._fields))})"

_Hashes = NDArray[np.int64]


class InvalidRecord(NamedTuple):
    source: str | None
    error: str


@dataclass
class Omissions:
    """The records that lack one kind of value, or are not published."""

    count: int = 0
    example: str = ""

    def add_example(self, example: str) -> None:
        self.count += 1
        self.example = example


class _Progress(msgspec.Struct):
    next_url: str | None
    version: str = ""
    start_time: float = 0.0
    page_count: int = 0
    totals: set[int] = set()
    unidentified_count: int = 0  # The records without a source.
    defect: str | None = None  # Of any page.
    is_continuous: bool = True


class _Pass:
    """One reading of a catalog's pages."""

    def __init__(self, progress: _Progress) -> None:
        self.progress = progress
        self.listed_sources: set[str] = set()
        self.listed_hashes: set[int] = set()  # Datasets with one source may differ in their alias.
        self.mentions: list[_Hashes] = []  # Of each page.
        self._entry_hashes: set[int] = set()

    def add_records(self, records: Iterable[Record]) -> None:
        for record in records:
            self._entry_hashes.add(
                hash((record.source or record.error, record.alias, record.is_reference))
            )
            if record.source and record.is_listed:
                self.listed_sources.add(record.source)
                self.listed_hashes.add(hash((record.source, record.alias)))

    def fetch_pages(self, catalog: Catalog) -> Iterator[Page]:
        """Add each page, and yield it. End at one with nothing new, as a loop of links has."""
        progress = self.progress
        while progress.next_url is not None:
            page = catalog.fetch_page(progress.next_url)
            previous_count = len(self._entry_hashes)
            self.add_records(records := list(page.records))
            self._entry_hashes.update(map(hash, page.services))
            self.mentions.append(np.fromiter(map(hash_text, set(page.mentions)), np.int64))
            progress.unidentified_count += sum(record.source is None for record in records)
            progress.totals.update(() if page.total is None else [page.total])
            progress.defect = progress.defect or page.defect
            progress.is_continuous &= page.is_continuous
            if page.previous_link and not progress.page_count:
                progress.defect = (
                    f"the first page has a link to a previous one ({page.previous_link})"
                )
            progress.next_url = page.next_url
            progress.page_count += 1
            yield page._replace(records=records)
            if len(self._entry_hashes) == previous_count:
                return

    def find_defect(self) -> str | None:
        progress = self.progress
        total = min(progress.totals, default=0)
        record_count = len(self.listed_hashes) + progress.unidentified_count
        if len(progress.totals) > 1 and not progress.is_continuous:
            return _CHANGE_DEFECT
        if record_count < total:
            return f"the catalog has listed only {record_count:,} of its {total:,} records"
        if progress.next_url and (not total or len(progress.totals) > 1):
            return "a page of the catalog links to another, but has no new record"
        if progress.unidentified_count:
            return "a record has no identifier, so it may be any published source"
        return progress.defect


class Listing:
    def __init__(self, catalog: Catalog, database: sqlite3.Connection) -> None:
        self.defect: str | None = None  # Why an absent source may still be in the catalog.
        self.invalid_records: list[InvalidRecord] = []
        self.mentioned_sources: set[str] = set()  # They are published, and have no record.
        self.truncated_count = self.resumed_count = 0
        self.omitted_dates, self.omitted_geometries = Omissions(), Omissions()
        self.cited_datasets = Omissions()
        self._catalog = catalog
        self._database = database
        self._valid_sources: set[str] = set()
        self._invalid_sources: set[str] = set()
        self._invalid_title_hashes: set[int | None] = set()
        self._mentions: _Hashes = np.empty(0, np.int64)  # Ascending.
        self._unconfirmed_pass: _Pass | None = None
        database.executescript(_SCHEMA)

    def fetch_records(self, settings: str, on_progress: ProgressCallback) -> None:
        """Resume an earlier call if the catalog and the `settings` of its records are the same."""
        identity = settings, self._catalog.first_url, self._catalog.get_version()
        first = self._load_pass(hashlib.sha256(ascii(identity).encode()).hexdigest())
        for page in first.fetch_pages(self._catalog):
            on_progress("Harvesting", len(first.listed_sources), page.total)
            with self._database:
                self._database.executemany(_INSERTION, page.records)
                values = first.mentions[-1].tobytes(), msgspec.msgpack.encode(first.progress)
                self._database.execute("INSERT INTO pages VALUES (?, ?)", values)
        self._add_mentions(first)
        self.defect = first.find_defect()
        if not self.defect and first.progress.page_count > 1:
            self._unconfirmed_pass = first
        # Other listings miss no record unnoticed, so only a withdrawal needs their second pass.
        if first.progress.page_count > 1 and not first.progress.is_continuous:
            self._confirm_listing(on_progress)
        with self._database:  # The next harvest lists the catalog anew.
            self._database.execute("DELETE FROM pages")

    def write_rows(self, stream: IO[bytes], list_sources: Callable[[], set[str]]) -> None:
        """Write the valid records as JSON Lines, and collect the others.

        `list_sources` returns the published sources, which only a record with an alias needs.
        """
        self._remove_nested_duplicates()
        self._apply_aliases(list_sources)
        rows = self._database.execute("SELECT * FROM entries ORDER BY source, rowid")
        for source, group in itertools.groupby(map(Record._make, rows), lambda row: row.source):
            records = list(group)
            if source is None:
                self.invalid_records += [InvalidRecord(None, str(item.error)) for item in records]
            elif (record := _select_record(records)).line:
                self._write_row(stream, record, source)
            elif record.error:
                self.invalid_records.append(InvalidRecord(source, record.error))
                self._invalid_sources.add(source)
                self._invalid_title_hashes.update(item.title_hash for item in records)
            else:
                self.cited_datasets.add_example(source)

    def may_delete(self, row: Row) -> bool:
        """Return whether a published descriptor that no written row equals is outdated."""
        if row.source in self._valid_sources:
            return True
        if row.source in self._invalid_sources:
            return False
        if not self._is_mentioned(row):
            self._confirm_listing(ignore_progress)
        if self._is_mentioned(row):
            self.mentioned_sources.add(row.source)
            return False
        return not self.defect

    def _is_mentioned(self, row: Row) -> bool:
        """A record that is invalid may have lost its own identifier, so its title counts too."""
        index = self._mentions.searchsorted(source_hash := hash_text(row.source))
        if source_hash in self._mentions[index : index + 1]:
            return True
        if not self._invalid_title_hashes:
            return False
        title = msgspec.json.decode(row.metadata).get("title")
        return isinstance(title, str) and hash_text(title) in self._invalid_title_hashes

    def _add_mentions(self, completed: _Pass) -> None:
        sources = np.fromiter(map(hash_text, completed.listed_sources), np.int64)
        self._mentions = np.concatenate([self._mentions, sources, *completed.mentions])
        self._mentions.sort()
        completed.mentions.clear()

    def _confirm_listing(self, on_progress: ProgressCallback) -> None:
        first, self._unconfirmed_pass = self._unconfirmed_pass, None
        if first is None:
            return
        second = _Pass(_Progress(self._catalog.first_url))
        for page in second.fetch_pages(self._catalog):
            on_progress("Confirming", len(second.listed_sources), page.total)
        self._add_mentions(second)
        is_continuous = first.progress.is_continuous and second.progress.is_continuous
        is_same = second.listed_hashes == first.listed_hashes
        self.defect = second.find_defect() if is_same or is_continuous else _CHANGE_DEFECT

    def _remove_nested_duplicates(self) -> None:
        """Remove each nested entry whose dataset another entry describes under another source.

        The two share an `@id`, which only one has as its source. That of a listed entry prevails,
        and otherwise the identifier.
        """
        with self._database:
            self._database.execute(
                "DELETE FROM entries WHERE NOT is_listed AND CASE WHEN is_named_by_iri "
                "THEN iri_hash IN (SELECT iri_hash FROM entries "
                "WHERE NOT is_named_by_iri AND NOT is_reference) "
                "ELSE iri_hash IN (SELECT iri_hash FROM entries "
                "WHERE is_named_by_iri AND is_listed) END"
            )

    def _apply_aliases(self, list_sources: Callable[[], set[str]]) -> None:
        """Rename each record that shares its source, or is published only under its alias.

        A record that shares its alias keeps its source.
        """
        pairs = self._database.execute(
            "SELECT min(source), alias FROM entries WHERE alias NOT IN "
            "(SELECT source FROM entries WHERE source NOT NULL) "
            "GROUP BY alias HAVING min(source) = max(source)"
        ).fetchall()
        rows = self._database.execute(
            "SELECT source FROM entries WHERE is_listed AND alias NOT NULL "
            "GROUP BY source HAVING min(alias) < max(alias)"
        )
        shared_sources = {source for (source,) in rows}
        published = list_sources() if pairs else set()
        renamings = [
            (name, alias)
            for name, alias in pairs
            if name in shared_sources or (alias in published and name not in published)
        ]
        with self._database:
            self._database.executemany(
                "UPDATE entries SET source = alias WHERE source = ? AND alias = ?", renamings
            )

    def _write_row(self, stream: IO[bytes], record: Record, source: str) -> None:
        line = record.line or b""
        if source == record.alias:
            line = msgspec.json.encode(msgspec.json.decode(line) | {"source": source}) + b"\n"
        stream.write(line)
        self._valid_sources.add(source)
        self.truncated_count += record.is_truncated
        if record.omitted_date:
            self.omitted_dates.add_example(f"{record.omitted_date} in {source}")
        if record.omitted_geometry:
            self.omitted_geometries.add_example(f"{record.omitted_geometry} in {source}")

    def _load_pass(self, version: str) -> _Pass:
        pages = self._database.execute(
            "SELECT mentions, progress FROM pages ORDER BY rowid"
        ).fetchall()
        if pages:
            progress = msgspec.msgpack.decode(pages[-1][1], type=_Progress)
            age = time.time() - progress.start_time
            is_paged = progress.next_url or progress.page_count > 1
            # Only CKAN's pages overlap, and only if it obeys `sort`, on which its version relies.
            is_current = progress.version == version and progress.is_continuous
            if is_paged and is_current and 0 <= age < MAX_RESUME_AGE:
                resumed = _Pass(progress)
                resumed.add_records(
                    map(Record._make, self._database.execute("SELECT * FROM entries"))
                )
                resumed.mentions = [np.frombuffer(mentions, np.int64) for mentions, _ in pages]
                self.resumed_count = len(resumed.listed_sources)
                return resumed
        with self._database:
            self._database.execute("DELETE FROM pages")
            self._database.execute("DELETE FROM entries")
        return _Pass(_Progress(self._catalog.first_url, version, time.time()))


@dataclass(frozen=True)
class CatalogCoverage(Coverage):
    listing: Listing = field(kw_only=True)

    def describe_kept_rows(self) -> str:
        reason = self.listing.defect or "their records are invalid, or only mentioned"
        return f"no harvested record equals them, because {reason}"

    def find_covered_rows(
        self, published: RowTable, indices: Indices, split_sources: NDArray[np.uint64]
    ) -> NDArray[np.bool_]:
        return np.array(list(map(self.listing.may_delete, published.read_rows(indices))), np.bool_)


def _select_record(records: list[Record]) -> Record:
    """Return the one of a source's records that includes the others, or else an invalid one.

    A reference yields to a description, and a description inside another entry to a listed one.
    """
    if len(records) == 1:
        return records[0]
    described = [record for record in records if not record.is_reference]
    if not described:
        return max(records, key=lambda record: bool(record.error))
    described = [record for record in described if record.is_listed] or described
    fullest = max(described, key=lambda record: len(record.line or b""))
    if not fullest.line:
        return fullest
    fields = _decode_metadata(fullest.line).items()
    if all(item.line and _decode_metadata(item.line).items() <= fields for item in described):
        return fullest
    return Record(fullest.source, error=AMBIGUITY_ERROR)


def _decode_metadata(line: bytes) -> dict[str, object]:
    metadata: dict[str, object] = msgspec.json.decode(line)["metadata"]
    return metadata
