"""A dataset in the terms that all catalog formats share, and its row for `sync`."""

import datetime
import re
import reprlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from topicring.files.metadata import truncate_fields
from topicring.harvest.geometry import compute_bounding_box
from topicring.model.descriptor import validate_source
from topicring.model.encoder import TEXT_DIGEST_FIELD, compute_text_digest
from topicring.model.errors import InvalidRequestError

TEXT_COLUMN = "text"

_MAX_TEXT_LENGTH = 32_768  # No encoder reads more.
_DIGEST_PLACEHOLDER = compute_text_digest(b"", "")  # The reader puts in one of the same length.
_DATE_PATTERN = re.compile(r"(\d{4}(?:-\d\d){0,2})(?:Z|[+-]\d\d:\d\d)?", re.ASCII)
_TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\d[T ]\d", re.ASCII)
# An open end, or a duration, which data.json allows as `modified`.
_NO_TIME_PATTERN = re.compile(r"|\.\.|(R.*/)?PT?\d[\w.]*")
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
    temporal_start: list[str]
    temporal_end: list[str]
    geometries: list[object]  # As for `compute_bounding_box`.


class Record(NamedTuple):
    """A catalog's entry. It has either a `line` of JSON for `sync`, or an `error`."""

    source: str | None  # None if the entry has no valid one.
    line: bytes | None = None
    error: str | None = None
    is_truncated: bool = False
    omitted_date: str | None = None  # One that is not in ISO 8601.


class Page(NamedTuple):
    records: Iterable[Record]  # Read once.
    total: int | None = None  # The number of records that the whole catalog claims to have.
    next_url: str | None = None


@dataclass(frozen=True)
class RecordBuilder:
    language: str
    max_metadata_bytes: int

    def select_language(self, texts: Iterable[tuple[str | None, str]]) -> list[str]:
        """Return the untagged texts, after those in `language` or else in the first tag."""
        by_tag: dict[str, list[str]] = {}
        for tag, text in texts:
            if text := text.strip():
                by_tag.setdefault((tag or "").lower(), []).append(text)
        untagged, language = by_tag.pop("", []), self.language.lower()
        matching_tags = [tag for tag in by_tag if f"{tag}-".startswith(f"{language}-")]
        tag = min(matching_tags or by_tag, default="")
        return by_tag.get(tag, []) + untagged

    def build_record(self, source: str | None, label: str, dataset: Dataset | Exception) -> Record:
        """`label` names a record without a valid source. An exception says why it is invalid."""
        try:
            if source is None:
                raise InvalidRequestError("it has no identifier")
            validate_source(source)
        except InvalidRequestError as error:
            return Record(None, error=f"{label}: {error}")
        if isinstance(dataset, Exception):
            return Record(source, error=str(dataset))
        if not dataset.titles:
            return Record(source, error="it has no title")
        omitted_dates: list[str] = []
        metadata = _build_metadata(dataset, omitted_dates)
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
        omitted_date = f"{omitted_dates[0]!r:.80}" if omitted_dates else None
        return Record(source, msgspec.json.encode(row) + b"\n", None, is_truncated, omitted_date)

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


def format_label(position: str, titles: object) -> str:
    return f"{position} {reprlib.repr(titles)}" if titles else position


def split_interval(text: str) -> tuple[str, str]:
    """Return the start and the end of an ISO 8601 interval. Any other text is both."""
    parts = re.sub(r"^R\d*/", "", text).split("/")
    return (parts[0], parts[1]) if len(parts) == 2 else (text, text)


def _build_metadata(dataset: Dataset, omitted_dates: list[str]) -> dict[str, Any]:
    """Lists are sorted, because RDF has no order and a second harvest must find no change."""
    licences = sorted(set(dataset.licences))
    metadata = {
        "title": dataset.titles[0],
        "description": next(iter(dataset.descriptions), None),
        "keywords": sorted(set(dataset.keywords)),
        "url": min(dataset.urls, default=None),
        "organization": next(iter(dataset.organizations), None),
        "licence": licences[0] if len(licences) == 1 else licences,
        "formats": sorted(set(filter(None, map(_normalize_format, dataset.formats)))),
        "issued": min(_normalize_times(dataset.issued, omitted_dates), default=None),
        "modified": max(_normalize_times(dataset.modified, omitted_dates), default=None),
        "temporal_start": min(
            _normalize_times(dataset.temporal_start, omitted_dates), default=None
        ),
        "temporal_end": max(_normalize_times(dataset.temporal_end, omitted_dates), default=None),
        "bbox": compute_bounding_box(dataset.geometries),
        TEXT_DIGEST_FIELD: _DIGEST_PLACEHOLDER,
    }
    return {key: value for key, value in metadata.items() if value}


def _normalize_format(text: str) -> str:
    """Reduce a name, a media type or a vocabulary's IRI to a name such as CSV."""
    name = text.partition(";")[0].strip(" /.").upper()
    if re.match(r"(HTTPS?:|APPLICATION|TEXT|IMAGE|AUDIO|VIDEO)/", name):
        name = re.split("[/#]", name)[-1].removeprefix("X-")
    return _FORMAT_NAMES.get(name, name)


def _normalize_times(texts: list[str], omitted_dates: list[str]) -> list[str]:
    """Return the ISO 8601 dates, and the times in UTC. A time without an offset is in UTC."""
    times = []
    for text in map(str.strip, texts):
        try:
            if match := _DATE_PATTERN.fullmatch(text):
                datetime.date.fromisoformat(f"{match[1]}-01-01"[:10])
                times.append(match[1])
            elif _TIME_PATTERN.match(text):
                time = datetime.datetime.fromisoformat(text.upper())
                time -= time.utcoffset() or datetime.timedelta()
                times.append(f"{time.replace(tzinfo=None).isoformat()}Z")
            elif not _NO_TIME_PATTERN.fullmatch(text):
                omitted_dates.append(text)
        except (ValueError, OverflowError):
            omitted_dates.append(text)
    return times
