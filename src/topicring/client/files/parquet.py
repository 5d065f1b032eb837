"""The reader of Parquet. It decodes only the columns that the layout uses."""

import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from topicring.client.files.columns import Layout, Record
from topicring.client.files.formats import BATCH_ROW_COUNT, InvalidFileError
from topicring.client.files.records import RecordReader


class ParquetReader(RecordReader):
    _completed_count = 0
    _row_count: int | None = None

    def read_records(self) -> Iterator[Record]:
        if not self._stream.seekable():
            raise InvalidFileError("Parquet must be read from a file, not from a pipe")
        try:
            yield from self._read_batches()
        except (pa.ArrowException, OSError, ValueError, KeyError, OverflowError) as error:
            raise InvalidFileError(f"the file is not readable as Parquet: {error}") from None

    def get_progress(self) -> tuple[int, int | None]:
        return self._completed_count, self._row_count

    def _read_batches(self) -> Iterator[Record]:
        file = pq.ParquetFile(
            self._stream, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
        )
        self._row_count = file.metadata.num_rows
        layout = self._resolve_layout(file.schema_arrow.names)
        used_names = _get_used_names(layout)
        for batch in file.iter_batches(BATCH_ROW_COUNT, columns=used_names, use_threads=False):
            columns: list[Iterable[Any]] = [
                _convert_column(batch[name]) if name in used_names else itertools.repeat(None)
                for name in layout.names
            ]
            first_row_number = self._completed_count + 1
            self._completed_count += len(batch)
            for row_number, cells in enumerate(zip(*columns, strict=False), first_row_number):
                if cells[layout.source] or any(cell is not None for cell in cells):
                    yield row_number, layout, cells


def _get_used_names(layout: Layout) -> list[str]:
    indices = {layout.source, layout.metadata, *layout.vector, *layout.metadata_fields.values()}
    indices.update(layout.id_and_publisher or ())
    return [name for index, name in enumerate(layout.names) if index in indices]


def _convert_column(column: Any) -> Any:
    # The option disables the fast conversion, so only columns that can contain a map get it.
    if pa.types.is_map(column.type) or pa.types.is_struct(column.type):
        return column.to_pylist(maps_as_pydicts="strict")
    return column.to_pylist()
