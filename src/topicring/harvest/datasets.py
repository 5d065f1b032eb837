"""A dataset in the terms that all catalog formats share, and its row for `sync`."""

import functools
import itertools
import re
import reprlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from topicring.files.metadata import truncate_fields
from topicring.files.spreadsheet import is_error_value, is_missing_value
from topicring.harvest.dates import Period, enclose_periods, normalize_times
from topicring.harvest.geometry import compute_bounding_box
from topicring.model.descriptor import validate_source
from topicring.model.encoder import TEXT_DIGEST_FIELD, compute_text_digest
from topicring.model.errors import InvalidRequestError

TEXT_COLUMN = "text"
AMBIGUITY_ERROR = "several different records have this identifier"

_MAX_TEXT_LENGTH = 32_768  # No encoder reads more.
_DIGEST_PLACEHOLDER = compute_text_digest(b"", "")  # The reader puts in one of the same length.
# The media types whose subtype is not the usual name of their format.
_FORMAT_NAMES = {
    "GEO+JSON": "GEOJSON",
    "LD+JSON": "JSON-LD",
    "JSON_LD": "JSON-LD",
    "PLAIN": "TXT",
    "RDF+XML": "RDF",
    "RDF_XML": "RDF",
    "TAB-SEPARATED-VALUES": "TSV",
    "VND.APACHE.PARQUET": "PARQUET",
    "VND.GEO+JSON": "GEOJSON",
    "VND.GOOGLE-EARTH.KML+XML": "KML",
    "VND.MS-EXCEL": "XLS",
    "VND.OASIS.OPENDOCUMENT.SPREADSHEET": "ODS",
    "VND.OPENXMLFORMATS-OFFICEDOCUMENT.SPREADSHEETML.SHEET": "XLSX",
}


class Dataset(NamedTuple):
    """The values of each property, as the catalog spells them."""

    titles: list[str]
    descriptions: list[str]
    keywords: list[str]
    urls: list[str]
    organizations: list[str]
    licences: list[str]
    formats: list[str]
    issued: list[str]
    modified: list[str]
    periods: list[Period]
    geometries: list[object]  # As for `compute_bounding_box`.


class Record(NamedTuple):
    """A catalog's entry. Unless it is only cited, it has a `line` for `sync` or an `error`."""

    source: str | None  # None if the entry has no valid one.
    line: bytes | None = None
    error: str | None = None
    is_truncated: bool = False
    omitted_date: str | None = None  # One that is not in ISO 8601.
    omitted_geometry: str | None = None
    is_listed: bool = True  # It counts toward the catalog's total, as a series or a part may not.
    is_reference: bool = False  # It only names a dataset, which another entry may describe.
    alias: str | None = None  # Replaces a source that is shared, or if only it is published.
    title_hash: int | None = None
    iri_hash: int | None = None  # Of the `@id` in data.json, which need not be the source.
    is_named_by_iri: bool = False

    def add_alias(self, alias: str) -> "Record":
        """Ignore an `alias` that cannot be a source."""
        try:
            validate_source(alias)
        except InvalidRequestError:
            return self
        return self if is_placeholder(alias) else self._replace(alias=alias)


class Page(NamedTuple):
    records: Iterable[Record]  # Read once.
    total: int | None = None  # The number of records that the whole catalog claims to have.
    next_url: str | None = None
    mentions: Iterable[str] = ()  # Every value that may be a source, in any position. Read once.
    defect: str | None = None  # What may hide a dataset from `records` and `mentions`.
    previous_link: str | None = None  # The name of its link to an earlier page.
    services: Iterable[str] = ()  # They show that a page without datasets is not past the end.
    is_continuous: bool = False  # No record can lie between the previous page and this one.
    is_delimited: bool = True  # Its syntax shows whether its end is lost.


@dataclass(frozen=True)
class RecordBuilder:
    language: str
    max_metadata_bytes: int

    def select_language(self, texts: Iterable[tuple[str | None, str]]) -> list[str]:
        """Return the texts of the tag closest to `language`, and then the untagged ones.

        If no tag is close, the untagged ones come first, and then those of the first tag.
        """
        by_tag: dict[str, list[str]] = {}
        for tag, text in texts:
            if text := text.strip():
                by_tag.setdefault(tag.lower() if tag else "", []).append(text)
        untagged = by_tag.pop("", [])
        if not by_tag:
            return untagged
        (negative_length, _), tag = min((_rank_tag(tag, self.language), tag) for tag in by_tag)
        return by_tag[tag] + untagged if negative_length else untagged + by_tag[tag]

    def is_requested_language(self, tag: str) -> bool:
        return bool(_rank_tag(tag, self.language)[0])

    def build_record(
        self,
        identifiers: Iterable[str],
        position: str,
        title: object,
        dataset: Dataset | Exception,
    ) -> Record:
        """The source is the first of `identifiers` that is no placeholder, such as "N/A".

        `position` and `title` name a record without one. An exception says why it is invalid.
        """
        source = next((text for text in identifiers if not is_placeholder(text)), None)
        try:
            if source is None:
                raise InvalidRequestError("it has no identifier")
            validate_source(source)
        except InvalidRequestError as error:
            label = f"{position} {reprlib.repr(title)}" if title else position
            return Record(None, error=f"{label}: {error}")
        if not isinstance(dataset, Exception):
            title = next(iter(dataset.titles), None)
        title_hash = hash_text(title.strip()) if isinstance(title, str) else None
        return self._encode_dataset(source, dataset)._replace(title_hash=title_hash)

    def _encode_dataset(self, source: str, dataset: Dataset | Exception) -> Record:
        if isinstance(dataset, Exception):
            return Record(source, error=str(dataset))
        if not dataset.titles:
            return Record(source, error="it has no title")
        omitted_dates: list[str] = []
        omitted_geometries: list[object] = []
        metadata = _build_metadata(dataset, omitted_dates, omitted_geometries)
        parts = metadata["title"], metadata.get("description", ""), *metadata.get("keywords", ())
        text = "\n".join(filter(None, parts))[:_MAX_TEXT_LENGTH]
        try:
            encoded = msgspec.json.encode(metadata)
        except UnicodeEncodeError as error:
            return Record(source, error=f"it has a surrogate code point: {error}")
        is_truncated = len(encoded) > self.max_metadata_bytes
        if is_truncated and not (encoded := self._truncate_metadata(metadata)):
            limit = self.max_metadata_bytes
            return Record(source, error=f"its metadata exceeds {limit:,} bytes, even if truncated")
        row = {"source": source, TEXT_COLUMN: text, "metadata": msgspec.Raw(encoded)}
        line = msgspec.json.encode(row) + b"\n"
        omissions = _format_example(omitted_dates), _format_example(omitted_geometries)
        return Record(source, line, None, is_truncated, *omissions)

    def _truncate_metadata(self, metadata: dict[str, Any]) -> bytes:
        """Cut the keywords to a quarter of the limit, and then the texts. Return b"" on failure."""
        keywords, free_bytes = [], self.max_metadata_bytes // 4
        for keyword in metadata.pop("keywords", ()):
            if (size := len(msgspec.json.encode(keyword)) + 1) <= free_bytes:
                keywords.append(keyword)
                free_bytes -= size
        if keywords:
            metadata["keywords"] = keywords
        keys = [key for key in ("title", "description") if key in metadata]
        return truncate_fields(metadata, keys, self.max_metadata_bytes) or b""


def is_placeholder(identifier: str) -> bool:
    """`sync` refuses a whole file that has such a source."""
    return is_missing_value(identifier) or is_error_value(identifier)


def hash_text(text: str) -> int:
    """Return 63 bits, which SQLite and `int64` hold."""
    return xxh3_64_intdigest(text.encode("utf-8", "surrogatepass")) >> 1


@functools.lru_cache(maxsize=1024)
def _rank_tag(tag: str, language: str) -> tuple[int, int]:
    """The lowest rank shares the most subtags, and adds the fewest. CKAN writes `en_GB`."""
    subtags, expected = (re.split("[-_@]", text.lower()) for text in (tag, language))
    pairs = zip(subtags, expected, strict=False)
    length = len(list(itertools.takewhile(lambda pair: pair[0] == pair[1], pairs)))
    return (-length, len(subtags) - length) if length else (0, 0)


def _format_example(values: Sequence[object]) -> str | None:
    return f"{values[0]!r:.80}" if values else None


def _build_metadata(
    dataset: Dataset, omitted_dates: list[str], omitted_geometries: list[object]
) -> dict[str, Any]:
    """Lists are sorted, because RDF has no order and a second harvest must find no change."""
    licences = sorted(set(dataset.licences))
    period = enclose_periods(dataset.periods, omitted_dates)
    metadata = {
        "title": dataset.titles[0],
        "description": next(iter(dataset.descriptions), None),
        "keywords": sorted(set(dataset.keywords)),
        "url": min(dataset.urls, default=None),
        "organization": next(iter(dataset.organizations), None),
        "licence": licences[0] if len(licences) == 1 else licences,
        "formats": sorted(set(filter(None, map(_normalize_format, dataset.formats)))),
        "issued": min(normalize_times(dataset.issued, omitted_dates), default=None),
        "modified": max(normalize_times(dataset.modified, omitted_dates), default=None),
        "temporal_start": period.start,
        "temporal_end": period.end,
        "bbox": compute_bounding_box(dataset.geometries, omitted_geometries),
        TEXT_DIGEST_FIELD: _DIGEST_PLACEHOLDER,
    }
    return {key: value for key, value in metadata.items() if value}


def _normalize_format(text: str) -> str:
    """Reduce a name, a media type or a vocabulary's IRI to a name such as CSV."""
    name = text.partition(";")[0].strip(" /.").upper()
    if re.match(r"(HTTPS?:|APPLICATION|TEXT|IMAGE|AUDIO|VIDEO)/", name):
        name = re.split("[/#]", name)[-1].removeprefix("X-")
    return _FORMAT_NAMES.get(name, name)
