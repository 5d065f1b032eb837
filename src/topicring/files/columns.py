"""The mapping from a file's column names to the fields of a descriptor."""

import re
import reprlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from topicring.files.formats import InvalidFileError, ReadOptions
from topicring.model import api

_FIELD_NAMES = ("source", "vector", "title", "metadata")
EXPORT_NAMES = ("id", "publisher")
_AXIS_PATTERN = re.compile(r"v(0|[1-9][0-9]{0,3})")


@dataclass(frozen=True, slots=True)
class Layout:
    """The role of each column, as indices into `names`."""

    names: Sequence[str]
    source: int
    vector: Sequence[int]  # One column of lists, one for each of at least two axes, or none.
    text_fields: dict[str, int]  # The columns that are embedded instead, by name.
    metadata: int | None
    metadata_fields: dict[str, int]  # By the published key.
    number_indices: frozenset[int]  # The metadata fields that are published as numbers.
    id_and_publisher: tuple[int, int] | None
    ignored_names: Sequence[str]
    missing_columns: Sequence[str]

    def uses_column(self, index: int) -> bool:
        fields = *self.text_fields.values(), *self.metadata_fields.values()
        return index in (self.source, self.metadata, *self.vector, *fields)


# A row's number, its layout and its cells; or its number and why it has no usable cells.
Record = tuple[int, Layout, Sequence[Any]] | tuple[int, None, str]


def get_axis_names(dimensions: int) -> list[str]:
    return [f"v{axis}" for axis in range(dimensions)]


def normalize_name(name: str) -> str:
    return name.strip().casefold()


def resolve_layout(names: Sequence[str], exchange: api.Exchange, options: ReadOptions) -> Layout:
    """Match `names` without regard to case or surrounding whitespace."""
    keys = [normalize_name(name) for name in names]
    vector, title, metadata = (_find_column(keys, name) for name in _FIELD_NAMES[1:])
    if (source := _find_column(keys, options.key_column)) is None:
        raise InvalidFileError(
            f"column {options.key_column!r} is missing from {reprlib.repr(list(names))}"
        )
    found_texts = {name: _find_column(keys, name) for name in options.text_columns}
    texts = {name: index for name, index in found_texts.items() if index is not None}
    # A line of JSON may omit a key.
    if found_texts and len(texts) < (1 if options.file_format == "jsonl" else len(found_texts)):
        name = next(name for name in found_texts if name not in texts)
        raise InvalidFileError(
            f"--text-column {name!r} is missing from {reprlib.repr(list(names))}"
        )
    vector_columns = [] if texts else _find_vector_columns(keys, vector, exchange)
    fields = {} if title is None else {"title": title}
    metadata_columns = (*options.metadata_columns, *options.number_columns)
    for name in metadata_columns:
        index = _find_column(keys, name)
        if index is not None and index not in (metadata, *fields.values()):
            fields[name] = index
    number_keys = set(map(normalize_name, options.number_columns))
    numbers = frozenset(index for index in fields.values() if keys[index] in number_keys)
    used = {source, metadata, *vector_columns, *texts.values(), *fields.values()}
    ignored = [
        name.strip() or f"(unnamed column {index + 1})"
        for index, name in enumerate(names)
        if index not in used
    ]
    is_export = all(name in keys for name in EXPORT_NAMES)
    id_and_publisher = (keys.index("id"), keys.index("publisher")) if is_export else None
    named_columns = (*metadata_columns, *options.text_columns)
    missing = [name for name in named_columns if normalize_name(name) not in keys]
    return Layout(
        names,
        source,
        vector_columns,
        texts,
        metadata,
        fields,
        numbers,
        id_and_publisher,
        ignored,
        missing,
    )


def _find_column(keys: list[str], *names: str) -> int | None:
    """Return the index of the only column that has one of `names`."""
    aliases = [normalize_name(name) for name in names]
    indices = [index for index, key in enumerate(keys) if key in aliases]
    if len(indices) > 1:
        raise InvalidFileError(
            f"columns {indices[0] + 1} and {indices[1] + 1} both hold {names[-1]!r}; remove one"
        )
    return indices[0] if indices else None


def _find_vector_columns(keys: list[str], vector: int | None, exchange: api.Exchange) -> list[int]:
    axis_names = get_axis_names(exchange.dimensions)
    label_keys = list(map(normalize_name, exchange.axis_labels or axis_names))
    if set(keys).issuperset(label_keys) and not set(keys).issuperset(axis_names):
        # With labels such as V1 to Vn, which `init` once accepted, "v1" is then the label.
        axis_names = [
            label if name in label_keys or label in axis_names else name
            for name, label in zip(axis_names, label_keys, strict=True)
        ]
    reserved = (*_FIELD_NAMES, *EXPORT_NAMES, *axis_names)
    labels = [
        name if normalize_name(label) in reserved else label
        for name, label in zip(axis_names, exchange.axis_labels or axis_names, strict=True)
    ]
    axes = [_find_column(keys, *aliases) for aliases in zip(axis_names, labels, strict=True)]
    missing = [label for label, index in zip(labels, axes, strict=True) if index is None]
    if vector is not None:
        if not missing:
            raise InvalidFileError("both 'vector' and the axis columns are present; remove one")
        return [vector]
    if exchange.encoder and len(missing) == exchange.dimensions:
        raise InvalidFileError("expected a 'vector' column; to embed a text, pass --text-column")
    if missing:
        raise InvalidFileError(
            f"expected a 'vector' column or one column for each of {exchange.dimensions} axes; "
            f"missing: {', '.join(missing)}"
        )
    for index, key in enumerate(keys):
        if index not in axes and _AXIS_PATTERN.fullmatch(key):
            raise InvalidFileError(
                f"column {key!r} is not an axis: the exchange has {exchange.dimensions} "
                f"dimensions, v0 to v{exchange.dimensions - 1}"
            )
    return [index for index in axes if index is not None]
