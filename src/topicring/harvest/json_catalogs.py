"""The catalogs in plain JSON: data.json (DCAT-US 1.0 to 3.0), and CKAN's `package_search`."""

import contextlib
import json
import re
import reprlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any
from urllib.parse import quote

from topicring.harvest.datasets import Dataset, Page, Record, RecordBuilder, hash_text
from topicring.harvest.dates import Period, split_interval
from topicring.harvest.vocabulary import (
    describe_page_link,
    describe_sub_catalog,
    is_page_link,
    is_relation_key,
)

CATALOG_KEYS = "dataset", "datasetSeries", "service", "catalog"  # Each can lead to datasets.

_NESTING_KEYS = "seriesMember", "first", "last", "servesDataset", "hasPart", "primaryTopic"
_TEXT_KEYS = frozenset(("title", "description", "keyword", "notes", "tags", "issued", "modified"))
_IDENTIFIER_KEYS = frozenset(("identifier", "@id", "id"))
_LICENCE_KEYS = "@id", "url", "accessURL", "title", "name"
_LANGUAGE_TAG_PATTERN = re.compile(r"@none|[A-Za-z]{2,3}([-_@][A-Za-z0-9]{1,8})*")
# As a key of an organization, `id` is hardly ever Indonesian, and `url` is no language.
_NAME_TAG_PATTERN = re.compile(r"@value|@none|(?!id\Z)[A-Za-z]{2}([-_@].+)?")
_TOTAL_PATTERN = re.compile(r"(\w+:)?(count|total_?(items|count|results|records)?)", re.IGNORECASE)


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
            pairs = [pair for item in list_values(value) for pair in _list_tagged_values(item)]
            if not all(isinstance(text, str) for _, text in pairs):
                raise _InvalidValueError(f"{key!r} must be text, got {reprlib.repr(value)}")
            if texts := self._builder.select_language(pairs):
                return texts
        return []

    def read_translations(self, key: str, plain_texts: list[str]) -> list[str]:
        """Return the texts at `key` in the requested language, else `plain_texts`, else any."""
        value = _decode_translations(self.fields.get(key))
        pairs = [
            (tag, text) for tag, text in _list_tagged_values(value) if tag and isinstance(text, str)
        ]
        requested = [pair for pair in pairs if self._builder.is_requested_language(pair[0])]
        select_language = self._builder.select_language
        return select_language(requested) or plain_texts or select_language(pairs)

    def read_member_texts(self, key: str, *member_keys: str) -> list[str]:
        """Return `read_texts` of each object at `key`."""
        return self.read_members(key, lambda member: member.read_texts(*member_keys))

    def read_names(self, key: str, *member_keys: str) -> list[str]:
        """Each value at `key` is an object with some of `member_keys`, or only its name."""
        names, texts = [], []
        for value in list_values(self.fields.get(key)):
            is_object = isinstance(value, dict) and not (
                value.keys().isdisjoint(member_keys)
                and _is_text_object(value)
                and any(map(_NAME_TAG_PATTERN.fullmatch, value))
            )
            if is_object:
                names += _Entry({key: value}, self._builder).read_member_texts(key, *member_keys)
            else:
                texts.append(value)
        return names + (_Entry({key: texts}, self._builder).read_texts(key) if texts else [])

    def read_member_names(self, key: str, member_key: str, *name_keys: str) -> list[str]:
        """Return `read_names` of each object at `key`."""
        return self.read_members(key, lambda member: member.read_names(member_key, *name_keys))

    def read_times(self, *keys: str) -> list[str]:
        """Return the first value as text, because a year may be a number."""
        return [_format_time(self.fields[key]) for key in keys if self.fields.get(key)][:1]

    def read_members(self, key: str, read_member: Callable[["_Entry"], list[str]]) -> list[str]:
        members = (_Entry(value, self._builder) for value in list_values(self.fields.get(key)))
        try:
            return [text for member in members for text in read_member(member)]
        except _InvalidValueError as error:
            raise _InvalidValueError(f"in {key!r}: {error}") from None


def read_data_json(document: dict[str, Any], builder: RecordBuilder) -> Page:
    catalogs, defect = [document], None
    for catalog in catalogs:  # It grows by the sub-catalogs.
        for child in (*list_values(catalog.get("catalog")), *_list_catalog_parts(catalog)):
            if isinstance(child, dict) and not child.keys().isdisjoint(CATALOG_KEYS):
                catalogs.append(child)
            else:
                defect = describe_sub_catalog(reprlib.repr(child))
    defect = find_page_link(catalogs) or defect
    records = (record for catalog in catalogs for record in _read_catalog(catalog, builder))
    return Page(records, find_total(catalogs), None, _list_mentions(document), defect)


def find_total(catalogs: list[dict[str, Any]]) -> int | None:
    """Return the largest number of records that a field outside the entries claims."""
    totals = (
        int(value)
        for key, value in _list_catalog_fields(catalogs)
        if _TOTAL_PATTERN.fullmatch(key) and re.fullmatch("[0-9]{1,18}", str(value))
    )
    return max(totals, default=None)


def find_page_link(catalogs: list[dict[str, Any]]) -> str | None:
    """Describe a link to an adjacent page that belongs to no entry."""
    for key, value in _list_catalog_fields(catalogs):
        names = [key] if value else []
        if is_relation_key(key):
            names += " ".join(item for item in list_values(value) if isinstance(item, str)).split()
        if name := next(filter(is_page_link, names), None):
            return describe_page_link(name)
    return None


def read_packages(packages: list[Any], total: int, site_url: str, builder: RecordBuilder) -> Page:
    """A package's source is its page under `site_url`, by its id, which survives a renaming."""

    def format_source(package_id: str) -> str:
        path = quote(package_id, safe="", errors="backslashreplace")
        return f"{site_url}/dataset/{path}" if site_url else package_id

    def read_package(number: int, fields: object) -> Record:
        sources = map(format_source, _read_identifiers(fields, "id", "name"))
        return _read_entry(fields, sources, f"record {number}", builder, _convert_package)

    records = [read_package(number, fields) for number, fields in enumerate(packages, 1)]
    # A package without its `id` has another source, but its resources still name the id.
    resources = (
        resource
        for package in packages
        if isinstance(package, dict) and not package.get("id")
        for resource in list_values(package.get("resources"))
    )
    ids = [text for resource in resources for text in _read_identifiers(resource, "package_id")]
    return Page(records, total, None, [*map(format_source, ids), *_list_mentions(packages)])


def list_values(value: object) -> list[Any]:
    values = value if isinstance(value, list) else [value]
    return [item for item in values if item is not None and item != ""]


def _list_catalog_parts(catalog: dict[str, Any]) -> Iterator[object]:
    """Yield each part of `catalog` that is not known to be something other than a catalog."""
    keys = (key for key in catalog if re.search("(^|[:/#])hasPart$", key))
    if not (parts := [part for key in keys for part in list_values(catalog[key])]):
        return
    entries = (item for key in CATALOG_KEYS for item in _list_objects(catalog, key))
    names = {name for item in entries for name in _read_identifiers(item, *_IDENTIFIER_KEYS)}
    for part in parts:
        fields = part if isinstance(part, dict) else {"@id": part}
        is_entry = not names.isdisjoint(_read_identifiers(fields, *_IDENTIFIER_KEYS))
        if not is_entry and "Catalog" in str(fields.get("@type", "Catalog")):
            yield part


def _read_catalog(catalog: dict[str, Any], builder: RecordBuilder) -> Iterator[Record]:
    """Yield the datasets, the series, and the datasets that any entry describes inside itself."""
    entries = catalog.get("dataset")
    for number, fields in enumerate(entries if isinstance(entries, list) else list_values(entries)):
        yield _read_dataset(fields, f"record {number + 1}", builder)
    parents = [
        item for key in ("dataset", "service", "record") for item in _list_objects(catalog, key)
    ]
    children = _list_objects(catalog, "datasetSeries")
    while parents or children:
        for fields in children:
            if (record := _read_dataset(fields, "", builder)).source:
                is_reference = not fields.get("title")
                error = None if is_reference else record.error
                yield record._replace(error=error, is_listed=False, is_reference=is_reference)
        parents, children = (
            [],
            [
                child
                for parent in (*parents, *children)
                for key in _NESTING_KEYS
                if key in parent
                for child in _list_objects(parent, key)
                if "Service" not in str(child.get("@type"))
            ],
        )


def _read_dataset(fields: object, position: str, builder: RecordBuilder) -> Record:
    """In version 3.0, `identifier` may be an object. The dataset may be published by its `@id`."""
    identifier = fields.get("identifier") if isinstance(fields, dict) else None
    notations = _read_identifiers(identifier, "notation", "@value")
    sources = _read_identifiers(fields, "identifier", "@id")
    record = _read_entry(fields, notations + sources, position, builder, _convert_data_json)
    for iri in _read_identifiers(fields, "@id") if record.source else ():
        record = record._replace(iri_hash=hash_text(iri), is_named_by_iri=record.source == iri)
    return record.add_alias(sources[0]) if notations and sources else record


def _read_identifiers(fields: object, *keys: str) -> list[str]:
    if not isinstance(fields, dict):
        return []
    texts = (str(fields[key]).strip() for key in keys if type(fields.get(key)) in (str, int))
    return list(filter(None, texts))


def _read_entry(
    fields: object,
    sources: Iterable[str],
    position: str,
    builder: RecordBuilder,
    convert_entry: Callable[[_Entry], Dataset],
) -> Record:
    dataset: Dataset | Exception
    try:
        dataset = convert_entry(_Entry(fields, builder))
    except _InvalidValueError as error:
        dataset = error
    title = fields.get("title") if isinstance(fields, dict) else None
    return builder.build_record(sources, position, title, dataset)


def _convert_data_json(entry: _Entry) -> Dataset:
    periods = [
        _read_period(period, "startDate", "endDate")
        for period in list_values(entry.fields.get("temporal"))
    ]
    return Dataset(
        titles=entry.read_texts("title"),
        descriptions=entry.read_texts("description"),
        keywords=entry.read_texts("keyword"),
        urls=entry.read_names("landingPage", "accessURL", "downloadURL", "url", "@id"),
        organizations=entry.read_names("publisher", "name", "prefLabel"),
        licences=entry.read_names("license", *_LICENCE_KEYS)
        or entry.read_member_names("distribution", "license", *_LICENCE_KEYS),
        formats=entry.read_member_texts("distribution", "format", "mediaType"),
        issued=entry.read_times("issued"),
        modified=entry.read_times("modified"),
        periods=periods,
        geometries=_read_geometries(entry.fields.get("spatial")),
    )


def _convert_package(entry: _Entry) -> Dataset:
    """A site's extensions store the properties of DCAT as extras, or as top-level fields."""
    for extra in _list_objects(entry.fields, "extras"):
        if isinstance(extra.get("key"), str):
            entry.fields.setdefault(extra["key"], extra.get("value"))
    for key in ("title_translated", "notes_translated"):
        entry.fields[key] = _decode_translations(entry.fields.get(key))
    periods = [_read_period(entry.fields, "temporal_start", "temporal_end")]
    if not any(periods[0]):
        coverage = list_values(entry.fields.get("temporal_coverage"))
        periods = [_read_period(item, "start", "end") for item in coverage]
    return Dataset(
        titles=entry.read_texts("title_translated", "title"),
        descriptions=entry.read_texts("notes_translated", "notes"),
        keywords=entry.read_translations(
            "tags_translated", entry.read_names("tags", "display_name", "name")
        ),
        urls=entry.read_texts("url"),
        organizations=entry.read_members("organization", _read_organization)
        if isinstance(entry.fields.get("organization"), dict)
        else entry.read_names("organization", "title", "name"),
        licences=entry.read_texts("license_id", "license_url", "license_title"),
        formats=entry.read_member_texts("resources", "format", "mimetype"),
        issued=entry.read_times("issued", "metadata_created"),
        modified=entry.read_times("modified", "metadata_modified"),
        periods=periods,
        geometries=_read_geometries(entry.fields.get("spatial"))
        or _read_geometries(entry.fields.get("spatial_coverage")),
    )


def _read_organization(entry: _Entry) -> list[str]:
    titles = entry.read_translations("title_translated", entry.read_texts("title"))
    return titles or entry.read_texts("name")


def _decode_translations(value: object) -> object:
    """An extra of CKAN holds its object as JSON text."""
    if isinstance(value, str) and value.lstrip().startswith("{"):
        with contextlib.suppress(ValueError, RecursionError):
            return json.loads(value)
    return value


def _read_period(value: object, start_key: str, end_key: str) -> Period:
    if not isinstance(value, dict) or "@value" in value:
        return split_interval(_format_time(value))
    return Period(*(_format_time(value.get(key) or "") for key in (start_key, end_key)))


def _format_time(value: object) -> str:
    return str(value.get("@value", value) if isinstance(value, dict) else value)


def _read_geometries(value: object) -> list[object]:
    """Each value is a geometry, or a location that has one or only a name."""
    geometries = []
    for item in list_values(value):
        if not isinstance(item, dict) or item.keys() & {"coordinates", "geometries", "features"}:
            geometries.append(item)
        elif key := next(filter(item.get, ("bbox", "geometry", "geom", "centroid")), None):
            is_geojson_box = key == "bbox" and isinstance(item[key], list)
            geometries.append(item if is_geojson_box else item[key])
    return geometries


def _is_text_object(value: dict[str, Any]) -> bool:
    """Return whether `value` is a value object of JSON-LD, or has texts by language."""
    return "@value" in value or all(map(_LANGUAGE_TAG_PATTERN.fullmatch, value))


def _list_tagged_values(value: object) -> list[tuple[str | None, Any]]:
    if not (isinstance(value, dict) and _is_text_object(value)):
        return [(None, value)]
    if "@value" in value:
        return [(str(value.get("@language") or ""), text) for text in list_values(value["@value"])]
    return [(tag.removeprefix("@none"), text) for tag in value for text in list_values(value[tag])]


def _list_objects(fields: dict[str, Any], key: str) -> list[dict[str, Any]]:
    return [value for value in list_values(fields.get(key)) if isinstance(value, dict)]


def _list_catalog_fields(catalogs: list[dict[str, Any]]) -> Iterator[tuple[str, Any]]:
    """Yield the keys and the values, at any depth, that belong to no entry."""
    objects = list(catalogs)
    while objects:
        fields = objects.pop()
        for key in fields.keys() - {*CATALOG_KEYS, "record", "@context"}:
            yield key, fields[key]
            objects += _list_objects(fields, key)


def _list_mentions(document: object) -> Iterator[str]:
    """Yield every text, except those that are known to be no identifier."""
    stack: list[Any] = [document]
    while stack:
        value = stack.pop()
        if isinstance(value, str):
            yield value.strip()
        elif isinstance(value, list):
            stack += value
        elif isinstance(value, dict):
            for key, item in value.items():
                if key in _IDENTIFIER_KEYS and isinstance(item, int):
                    yield str(item)
                elif item and key not in _TEXT_KEYS:
                    stack.append(item)
