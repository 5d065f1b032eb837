"""The catalogs in plain JSON: data.json (DCAT-US 1.0 and 1.1), and CKAN's `package_search`."""

import reprlib
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import quote

from topicring.harvest.datasets import Dataset, Record, RecordBuilder, format_label, split_interval


class _InvalidValueError(Exception):
    """A property of a record has the wrong type."""


class _Entry:
    """A JSON object of a catalog. A missing, null or blank value is no value."""

    def __init__(self, fields: object, builder: RecordBuilder) -> None:
        if not isinstance(fields, dict):
            raise _InvalidValueError(f"expected an object, got {reprlib.repr(fields)}")
        self.fields: dict[str, Any] = fields
        self._builder = builder

    def read_texts(self, *keys: str) -> list[str]:
        """Return the texts of the first key that has some. An object has them by language."""
        for key in keys:
            value = self.fields.get(key)
            by_language = value if isinstance(value, dict) else {None: value}
            pairs = [(tag, text) for tag in by_language for text in list_values(by_language[tag])]
            if not all(isinstance(text, str) for _, text in pairs):
                raise _InvalidValueError(f"{key!r} must be text, got {reprlib.repr(value)}")
            if texts := self._builder.select_language(pairs):
                return texts
        return []

    def read_member_texts(self, key: str, *member_keys: str) -> list[str]:
        """Return `read_texts` of each object at `key`."""
        members = (_Entry(value, self._builder) for value in list_values(self.fields.get(key)))
        try:
            return [text for member in members for text in member.read_texts(*member_keys)]
        except _InvalidValueError as error:
            raise _InvalidValueError(f"in {key!r}: {error}") from None

    def read_names(self, key: str, *member_keys: str) -> list[str]:
        """The value at `key` may be objects, or only their names."""
        if any(isinstance(value, dict) for value in list_values(self.fields.get(key))):
            return self.read_member_texts(key, *member_keys)
        return self.read_texts(key)

    def read_times(self, *keys: str) -> list[str]:
        """Return the first value as text, because a year may be a number."""
        return [str(self.fields[key]) for key in keys if self.fields.get(key)][:1]


def read_data_json(entries: list[Any], builder: RecordBuilder) -> Iterator[Record]:
    return _read_entries(entries, builder, ("identifier", "@id"), str, _convert_data_json)


def read_packages(packages: list[Any], site_url: str, builder: RecordBuilder) -> Iterator[Record]:
    """A package's source is its page under `site_url`, by its id, which survives a renaming."""

    def format_source(package_id: str) -> str:
        path = quote(package_id, safe="", errors="backslashreplace")
        return f"{site_url}/dataset/{path}" if site_url else package_id

    return _read_entries(packages, builder, ("id", "name"), format_source, _convert_package)


def _read_entries(
    entries: list[Any],
    builder: RecordBuilder,
    id_keys: tuple[str, ...],
    format_source: Callable[[str], str],
    convert_entry: Callable[[_Entry], Dataset],
) -> Iterator[Record]:
    for number, fields in enumerate(entries, 1):
        source, label = None, f"record {number}"
        dataset: Dataset | Exception
        if isinstance(fields, dict):
            ids = (
                str(fields[key]).strip() for key in id_keys if type(fields.get(key)) in (str, int)
            )
            source = next(map(format_source, filter(None, ids)), None)
            label = format_label(label, fields.get("title"))
        try:
            dataset = convert_entry(_Entry(fields, builder))
        except _InvalidValueError as error:
            dataset = error
        yield builder.build_record(source, label, dataset)


def _convert_data_json(entry: _Entry) -> Dataset:
    start, end = split_interval("".join(entry.read_times("temporal")))
    return Dataset(
        titles=entry.read_texts("title"),
        descriptions=entry.read_texts("description"),
        keywords=entry.read_texts("keyword"),
        urls=entry.read_texts("landingPage"),
        organizations=entry.read_names("publisher", "name"),
        licences=entry.read_texts("license") or entry.read_member_texts("distribution", "license"),
        formats=entry.read_member_texts("distribution", "format", "mediaType"),
        issued=entry.read_times("issued"),
        modified=entry.read_times("modified"),
        temporal_start=[start],
        temporal_end=[end],
        geometries=list_values(entry.fields.get("spatial")),
    )


def _convert_package(entry: _Entry) -> Dataset:
    """A site's extensions store the properties of DCAT as extras, or as top-level fields."""
    for extra in list_values(entry.fields.get("extras")):
        if isinstance(extra, dict) and isinstance(extra.get("key"), str):
            entry.fields.setdefault(extra["key"], extra.get("value"))
    places = list_values(entry.fields.get("spatial_coverage"))
    places = [place.get("bbox") or place.get("geom") for place in places if isinstance(place, dict)]
    periods = list_values(entry.fields.get("temporal_coverage"))
    periods = [period for period in periods if isinstance(period, dict)]
    return Dataset(
        titles=entry.read_texts("title_translated", "title"),
        descriptions=entry.read_texts("notes_translated", "notes"),
        keywords=entry.read_names("tags", "display_name", "name"),
        urls=entry.read_texts("url"),
        organizations=entry.read_names("organization", "title", "name"),
        licences=entry.read_texts("license_id", "license_url", "license_title"),
        formats=entry.read_member_texts("resources", "format", "mimetype"),
        issued=entry.read_times("issued", "metadata_created"),
        modified=entry.read_times("modified", "metadata_modified"),
        temporal_start=entry.read_times("temporal_start") or _read_member_times(periods, "start"),
        temporal_end=entry.read_times("temporal_end") or _read_member_times(periods, "end"),
        geometries=list_values(entry.fields.get("spatial")) or places,
    )


def _read_member_times(members: list[dict[str, Any]], key: str) -> list[str]:
    return [str(member[key]) for member in members if member.get(key)]


def list_values(value: object) -> list[Any]:
    values = value if isinstance(value, list) else [value]
    return [item for item in values if item is not None and item != ""]
