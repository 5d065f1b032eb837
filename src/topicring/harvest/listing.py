"""A catalog's records, in a database from which an interrupted harvest resumes.

Pages are no snapshot: a deletion shifts a record onto a page that was already read, and an addition
can hide that in the total. So a listing of several pages proves an absence only if a second one has
the same sources.
"""

import contextlib
import hashlib
import os
import sqlite3
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.files.coverage import Coverage
from topicring.files.formats import ProgressCallback
from topicring.files.rows import Indices, RowTable
from topicring.harvest.catalogs import Catalog
from topicring.harvest.datasets import Page
from topicring.model.errors import TopicringError

MAX_RESUME_AGE = 6 * 3600.0  # Since the first page, in seconds.

_CHANGE_DEFECT = "the catalog changed while it was listed"
_SCHEMA = """
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS records (source TEXT, line, error, is_truncated, omitted_date);
CREATE INDEX IF NOT EXISTS records_by_source ON records (source);
CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, value BLOB);
"""


class InvalidRecord(NamedTuple):
    source: str | None
    error: str


class _Progress(msgspec.Struct):
    next_url: str | None
    version: str = ""
    start_time: float = 0.0
    page_count: int = 0
    totals: set[int] = set()
    unidentified_count: int = 0  # The records without a source.


class Listing:
    def __init__(self, catalog: Catalog, database: sqlite3.Connection) -> None:
        self.defect: str | None = None  # Why an absent source may still be in the catalog.
        self.invalid_records: list[InvalidRecord] = []
        self.truncated_count = self.resumed_count = 0
        self.omitted_date_count = 0  # Of records.
        self.omitted_date_example = ""
        self._catalog = catalog
        self._database = database
        self._sources: set[str] = set()
        self._invalid_sources: set[str] = set()
        self._needs_confirmation = False
        database.executescript(_SCHEMA)

    def fetch_records(self, settings: str, on_progress: ProgressCallback) -> None:
        """Resume an earlier call if the catalog and the `settings` of its records are the same."""
        identity = settings, self._catalog.first_url, self._catalog.get_version()
        progress = self._load_progress(hashlib.sha256(ascii(identity).encode()).hexdigest())
        for page in self._fetch_pages(progress, self._sources):
            on_progress("Harvesting", len(self._sources), page.total)
            with self._database:
                self._database.executemany(
                    "INSERT INTO records VALUES (?, ?, ?, ?, ?)", page.records
                )
                value = msgspec.msgpack.encode(progress)
                self._database.execute("REPLACE INTO progress VALUES (0, ?)", [value])
        with self._database:  # The next harvest lists the catalog anew.
            self._database.execute("DELETE FROM progress")
        self.defect = _find_defect(progress, len(self._sources))
        self._needs_confirmation = progress.page_count > 1

    def write_rows(self, stream: IO[bytes]) -> None:
        """Write the valid records as JSON Lines, and collect the others."""
        query = "SELECT source, error FROM records WHERE source IS NULL"
        self.invalid_records = [InvalidRecord(*row) for row in self._database.execute(query)]
        # One page may describe a dataset that another only mentions.
        for source, line, is_ambiguous, error, is_truncated, omitted_date in self._database.execute(
            "SELECT source, min(line), min(line) != max(line), min(error), max(is_truncated), "
            "min(omitted_date) FROM records WHERE source NOT NULL GROUP BY source"
        ):
            if line and not is_ambiguous:
                stream.write(line)
                self.truncated_count += is_truncated
                if omitted_date:
                    self.omitted_date_count += 1
                    self.omitted_date_example = f"{omitted_date} in {source}"
            else:
                reason = "several different records have this identifier" if line else error
                self.invalid_records.append(InvalidRecord(source, reason))
                self._invalid_sources.add(source)

    def may_delete(self, source: str) -> bool:
        """Return whether a descriptor of `source` that no row equals is outdated."""
        if source in self._sources:
            return source not in self._invalid_sources
        if self._needs_confirmation and not self.defect:
            progress, sources = _Progress(self._catalog.first_url), set[str]()
            for _ in self._fetch_pages(progress, sources):
                pass
            is_same = sources == self._sources
            self.defect = _find_defect(progress, len(sources)) if is_same else _CHANGE_DEFECT
            self._needs_confirmation = False
        return not self.defect

    def _load_progress(self, version: str) -> _Progress:
        for (value,) in self._database.execute("SELECT value FROM progress").fetchall():
            progress = msgspec.msgpack.decode(value, type=_Progress)
            age = time.time() - progress.start_time
            if progress.next_url and progress.version == version and 0 <= age < MAX_RESUME_AGE:
                rows = self._database.execute("SELECT source FROM records WHERE source NOT NULL")
                self._sources.update(source for (source,) in rows)
                self.resumed_count = len(self._sources)
                return progress
        with self._database:
            self._database.execute("DELETE FROM progress")
            self._database.execute("DELETE FROM records")
        return _Progress(self._catalog.first_url, version, time.time())

    def _fetch_pages(self, progress: _Progress, sources: set[str]) -> Iterator[Page]:
        """Add each page to `progress` and `sources`, and yield it. End at one with nothing new."""
        while progress.next_url is not None:
            page = self._catalog.fetch_page(progress.next_url)
            records, previous_count = list(page.records), len(sources)
            sources.update(record.source for record in records if record.source)
            progress.unidentified_count += sum(record.source is None for record in records)
            progress.totals.update(() if page.total is None else [page.total])
            progress.next_url = page.next_url
            progress.page_count += 1
            yield page._replace(records=records)
            if len(sources) == previous_count:
                return


@dataclass(frozen=True)
class CatalogCoverage(Coverage):
    listing: Listing = field(kw_only=True)

    def describe_kept_rows(self) -> str:
        reason = self.listing.defect or "their records are invalid"
        return f"no harvested record equals them, because {reason}"

    def find_covered_rows(
        self, published: RowTable, indices: Indices, split_sources: NDArray[np.uint64]
    ) -> NDArray[np.bool_]:
        rows = published.read_rows(indices)
        return np.array([self.listing.may_delete(row.source) for row in rows], np.bool_)


@contextlib.contextmanager
def open_state(key: str, keeps_state: bool) -> Iterator[sqlite3.Connection]:
    """Open the database of the harvest `key`, exclusively. Delete it if the block succeeds."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))  # noqa: PTH111
    name = hashlib.sha256(os.fsencode(key)).hexdigest()[:32]
    path = cache_directory / "topicring" / f"harvest-{name}.sqlite"
    try:
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise TopicringError(f"{error}; set XDG_CACHE_HOME to a writable directory") from None
    try:
        with contextlib.closing(sqlite3.connect(path, timeout=0)) as database:
            database.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT")
            yield database
            if not keeps_state:
                path.unlink()
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
            raise TopicringError("another harvest of this publisher is running") from None
        raise TopicringError(
            f"cannot use {path}: {error}; nothing was written. Delete that file, or set "
            "XDG_CACHE_HOME to another directory"
        ) from None


def _find_defect(progress: _Progress, source_count: int) -> str | None:
    total, record_count = (
        max(progress.totals, default=0),
        source_count + progress.unidentified_count,
    )
    if len(progress.totals) > 1:
        return _CHANGE_DEFECT
    if record_count < total:
        return f"the catalog has listed only {record_count:,} of its {total:,} records"
    if progress.next_url and not total:
        return "a page of the catalog links to another, but has no new record"
    if progress.unidentified_count:
        return "a record has no identifier, so it may be any published source"
    return None
