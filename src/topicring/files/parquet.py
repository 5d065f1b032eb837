"""The reader of Parquet. It decodes only the columns that the layout uses."""

import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from topicring.files.arrow_values import convert_column, is_text
from topicring.files.columns import Layout, Record
from topicring.files.export_record import RECORD_NAME
from topicring.files.field_removal import ANY_FIELD
from topicring.files.formats import BATCH_ROW_COUNT, InvalidFileError, limit_batch_rows
from topicring.files.records import RecordReader

_NAT_COUNT = -(2**63)


class ParquetReader(RecordReader):
    _completed_count = 0
    _row_count: int | None = None

    def read_records(self) -> Iterator[Record]:
        if not self._stream.seekable():
            raise InvalidFileError("Parquet must be read from a file, not from a pipe")
        self._check_signature(self._stream)
        try:
            yield from self._read_batches()
        except (pa.ArrowException, OSError, ValueError, KeyError, OverflowError) as error:
            raise InvalidFileError(f"the file is not readable as Parquet: {error}") from None

    def get_progress(self) -> tuple[int, int | None]:
        return self._completed_count, self._row_count

    def _read_batches(self) -> Iterator[Record]:
        file = pq.ParquetFile(
            self._stream,
            buffer_size=1 << 20,
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit="us",  # In nanoseconds, the year 9999 overflows silently.
        )
        self._row_count = file.metadata.num_rows
        self._add_export_record((file.schema_arrow.metadata or {}).get(RECORD_NAME.encode()))
        layout = self._resolve_layout(file.schema_arrow.names)
        fields = _get_used_fields(layout, file.schema_arrow)
        self.struct_fields = _find_struct_fields(layout, file.schema_arrow)
        names = [field.name for field in fields.values()]
        duration_names = _find_duration_columns(file, fields.values())
        _check_logical_types(file, set(names) - duration_names)
        batch_rows = limit_batch_rows(BATCH_ROW_COUNT, self._exchange.dimensions)
        for batch in file.iter_batches(batch_rows, columns=names, use_threads=False):
            columns: list[Iterable[Any]] = [itertools.repeat(None)] * len(layout.names)
            for index, field in fields.items():
                array = batch[field.name]
                if field.name in duration_names:
                    array = _decode_durations(array)
                columns[index] = convert_column(field, array, index in layout.vector)
            first_row_number = self._completed_count + 1
            self._completed_count += len(batch)
            for row_number, cells in enumerate(zip(*columns, strict=False), first_row_number):
                if cells[layout.source] or any(cell is not None for cell in cells):
                    yield row_number, layout, cells


def _check_logical_types(file: Any, names: set[str]) -> None:
    """Refuse the types in the columns `names` whose meaning pyarrow drops."""
    for (name, *_), column in zip(file.reader.column_paths, file.schema, strict=True):
        logical_type = str(column.logical_type)
        # DuckDB sets the flag for TIMETZ and drops the offset. pyarrow 20 sets it for local times.
        if logical_type.startswith("Time(isAdjustedToUTC=true") and name in names:
            raise InvalidFileError(
                f"column {name!r} cannot be published: its times of day are flagged as UTC, which "
                "writers also do for local times and for other offsets; convert the column to "
                "strings"
            )
        if logical_type == "Interval" and name in names:
            raise InvalidFileError(
                f"column {name!r} cannot be published: Parquet's INTERVAL is not supported; "
                "convert the column to strings or to seconds"
            )


def _decode_durations(times: Any) -> Any:
    """In a column without nulls, fastparquet stores NaT as its int64 representation."""
    counts = [
        None if count == _NAT_COUNT else count for count in times.view(pa.int64()).to_pylist()
    ]
    return pa.array(counts, pa.duration(times.type.unit))


def _find_duration_columns(file: Any, fields: Iterable[Any]) -> set[str]:
    """fastparquet stores durations, and nothing else, as times of day.

    If another library has rewritten the file, only the pandas metadata has their real type.
    """
    schema = file.schema_arrow
    time_names = {field.name for field in fields if pa.types.is_time64(field.type)}
    if time_names and file.metadata.created_by.startswith("fastparquet"):
        return time_names
    if not time_names or not schema.pandas_metadata:
        return set()
    return time_names.intersection(
        column["name"]
        for column in schema.pandas_metadata["columns"]
        if str(column["numpy_type"]).startswith("timedelta64")
    )


def _find_struct_fields(layout: Layout, schema: Any) -> frozenset[str]:
    fields = [(name, schema[index]) for name, index in layout.metadata_fields.items()]
    if layout.metadata is not None:
        data_type = schema[layout.metadata].type
        if pa.types.is_struct(data_type):
            fields += [(field.name, field) for field in data_type]
        elif pa.types.is_map(data_type):
            fields.append((ANY_FIELD, data_type.item_field))
    return frozenset(name for name, field in fields if _holds_structs(field.type))


def _holds_structs(data_type: Any) -> bool:
    if pa.types.is_map(data_type):
        return _holds_structs(data_type.item_type)
    if hasattr(data_type, "value_type"):
        return _holds_structs(data_type.value_type)
    return bool(pa.types.is_struct(data_type))


def _get_used_fields(layout: Layout, schema: Any) -> dict[int, Any]:
    indices = {layout.source, layout.metadata, *layout.vector, *layout.metadata_fields.values()}
    indices.update(layout.text_fields.values())
    # A catalog's own `id` can have any type. Only text can be that of an export.
    indices.update(index for index in layout.id_and_publisher or () if is_text(schema[index].type))
    return {index: field for index, field in enumerate(schema) if index in indices}
