"""The interface of a format's reader, and the line reading that the text formats share."""

import gzip
import io
import itertools
import os
import zlib
from abc import ABC, abstractmethod
from array import array
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, BinaryIO

from xxhash import xxh3_64

from topicring.files.columns import Layout, Record, resolve_layout
from topicring.files.completeness import is_truncated_export
from topicring.files.export_record import IGNORE_HINT, ExportRecord, decode_record
from topicring.files.formats import InvalidFileError, ReadOptions
from topicring.files.signatures import GZIP_SIGNATURE, HEAD_BYTES, describe_mismatch
from topicring.files.streams import BlockingReader
from topicring.files.text_cells import TextCellDecoder
from topicring.model import api

MAX_LINE_LENGTH = 4 << 20

_HASH_CHUNK_BYTES = 1 << 20
_READ_LENGTH = 8192
_MAX_ROW_LINE_COUNT = 1_000  # A block that ends inside a longer row is read again.


class RecordReader(ABC):
    """Splits a file into rows of cells, without interpreting the cells."""

    text_cells: TextCellDecoder | None = None  # If every cell is a string. Set by `read_records`.
    # The file holds rows of an export, but no end mark. Valid once every record has been read.
    is_completeness_unverified = False
    may_be_failed_export = False  # Not even a header. Valid once every record has been read.
    has_decimal_points = True  # The format implies that, so 1.234 is no grouped integer.
    title_row_count = 0
    struct_fields: frozenset[str] = frozenset()  # The metadata fields that hold Parquet structs.
    may_end_mid_row = False  # Valid once every record has been read.

    def __init__(self, stream: BinaryIO, exchange: api.Exchange, options: ReadOptions) -> None:
        raw_stream: Any = stream if stream.seekable() else BlockingReader(stream)
        self._stream: io.BufferedReader = io.BufferedReader(raw_stream)  # For `peek`.
        self._byte_count = _measure_stream(self._stream)
        self._version = _read_version(self._stream)
        self._exchange = exchange
        self._options = options
        # Of the cells that would be sources, if title rows and quoted lines were rows of data.
        self.skipped_source_hashes = array("Q")
        self.export_records: list[ExportRecord] = []  # Concatenated exports have several.

    @abstractmethod
    def read_records(self) -> Iterator[Record]:
        """Yield the rows that are not empty."""

    @abstractmethod
    def get_progress(self) -> tuple[int, int | None]:
        """Return the completed amount and, if it is known, the total."""

    def check_file(self) -> None:
        """Call after the last record."""
        if _read_version(self._stream) != self._version:
            raise InvalidFileError(
                "the file's content, modification time or size changed while it was read; "
                "wait for its writer"
            )

    def _add_export_record(self, value: object) -> None:
        if not value or self._options.ignores_export_record or self._options.is_sample:
            return
        record, topic_space = decode_record(value), self._exchange.topic_space
        if record.topic_space != topic_space:
            raise InvalidFileError(
                f"the export has the topic space {record.topic_space!r:.80}, and the exchange has "
                f"{topic_space!r}; vectors of different models are not comparable. If both names "
                f"mean the same model, {IGNORE_HINT}"
            )
        self.export_records.append(record)

    def _check_signature(self, stream: io.BufferedReader | gzip.GzipFile) -> None:
        if reason := describe_mismatch(stream.peek(HEAD_BYTES), self._options):
            raise InvalidFileError(reason)

    def _resolve_layout(self, names: Sequence[str]) -> Layout:
        return resolve_layout(names, self._exchange, self._options)


class TextRecordReader(RecordReader):
    """Between two records, a caller may take *blocks* of lines, for a copy of this reader."""

    can_take_blocks = True  # Valid once a record has been read.

    def __init__(self, stream: BinaryIO, exchange: api.Exchange, options: ReadOptions) -> None:
        super().__init__(stream, exchange, options)
        head = self._stream.peek(HEAD_BYTES)
        is_gzip = head.startswith(GZIP_SIGNATURE)
        self._is_signature_truncated = head == GZIP_SIGNATURE[:1] or (
            options.has_gzip_suffix and not head
        )
        self._content = gzip.GzipFile(fileobj=self._stream) if is_gzip else self._stream
        self._text = io.TextIOWrapper(self._content, options.encoding, newline="")
        self._has_final_line_break, self.may_end_mid_row = True, False
        self._file_lines = self._decode_lines()
        self._lines: deque[str] = deque()  # Decoded or returned, and not read yet.
        self.row_number = self.line_number = 0  # Of the last record. Only CSV counts lines.

    def __getstate__(self) -> dict[str, object]:
        """Return all that `read_block` depends on, without the file and the position in it."""
        omitted_names = "_stream", "_content", "_text", "_file_lines", "_lines"
        state = {name: value for name, value in vars(self).items() if name not in omitted_names}
        return state | {"row_number": 0, "line_number": 0, "skipped_source_hashes": array("Q")}

    @abstractmethod
    def read_block(self, lines: Iterable[str]) -> Iterator[Record]:
        """Yield the records of `lines`, which start at a row of the body."""

    def take_block(self, min_length: int) -> list[str]:
        """Remove lines of at least `min_length` characters, up to what seems the end of a row.

        Return none if fewer are left.
        """
        block, length = list[str](), 0
        while length < min_length:
            if not self._has_lines():
                self.return_block(block)
                return []
            while self._lines and length < min_length:
                block.append(line := self._lines.popleft())
                length += len(line)
        if self._has_open_cell("".join(block)):
            for line in itertools.islice(self._read_lines(), _MAX_ROW_LINE_COUNT):
                block.append(line)
                if self._has_open_cell(line):
                    break
        return block

    def return_block(self, block: list[str]) -> None:
        """Undo the last `take_block` that has not been undone."""
        self._lines.extendleft(reversed(block))

    def get_progress(self) -> tuple[int, int | None]:
        return (0 if self._byte_count is None else self._stream.tell()), self._byte_count

    def _accept_unmarked_export(self) -> None:
        """Require `--dialect` for an export that shows neither its release nor its end."""
        self.is_completeness_unverified = True
        options = self._options
        is_json = options.file_format == "jsonl"
        if options.dialect or options.is_sample or (is_json and options.is_partial_export):
            return
        lines = [
            "the file has the columns of an export but no end mark, so it may be truncated. "
            "To read it without that check, name the program that wrote it:",
            "  --dialect export-0.3 for an export by 0.3.0",
            "  --dialect export-0.4 for an export by 0.4.0",
            "  --dialect export for a later export, also if another program has saved it again",
        ]
        if not is_json:
            lines.append(
                "  --dialect csv, or another, for a program that converted JSON Lines or Parquet; "
                "these keep the apostrophes that an export to CSV or TSV adds"
            )
        raise InvalidFileError("\n".join(lines))

    def _has_open_cell(self, text: str) -> bool:
        """Return whether the line break at the end of `text` would be inside a cell."""
        return False

    def _read_lines(self) -> Iterator[str]:
        lines = self._lines
        while lines or self._has_lines():
            yield lines.popleft()

    def _has_lines(self) -> bool:
        if not self._lines:
            self._lines.extend(next(self._file_lines, ()))
        return bool(self._lines)

    def _read_text(self) -> str:
        """Return some whole lines. Only the last can be longer than MAX_LINE_LENGTH."""
        return self._text.read(_READ_LENGTH) + self._text.readline(MAX_LINE_LENGTH + 1)

    def _decode_lines(self) -> Iterator[list[str]]:
        if self._is_signature_truncated:
            raise InvalidFileError("the gzip data is truncated: it has less than 2 bytes")
        line_number, first_line, last_line, last_text_line = 1, "", "\n", ""
        try:
            self._check_signature(self._content)
            text = self._read_text().removeprefix("\ufeff")
            while lines := io.StringIO(text, newline="").readlines():
                line_number += len(lines)
                first_line, last_line = first_line or lines[0], lines[-1]
                if len(last_line) > MAX_LINE_LENGTH:
                    raise InvalidFileError(
                        f"line {line_number - 1} is longer than {MAX_LINE_LENGTH:,} characters"
                    )
                yield lines
                text_lines = itertools.filterfalse(str.isspace, reversed(lines))
                last_text_line = next(text_lines, last_text_line)
                text = self._read_text()
        except (EOFError, gzip.BadGzipFile, zlib.error) as error:
            raise InvalidFileError(f"the gzip data is truncated or damaged: {error}") from None
        except UnicodeError as error:
            remedy = self._options.format_remedy(
                "save the file as UTF-8", "its --encoding, such as cp1252 or utf-16"
            )
            raise InvalidFileError(
                f"the text encoding is not {self._options.encoding.removesuffix('-sig')} at or "
                f"after line {line_number} ({error}); {remedy}"
                + ("; or the file is truncated" if "end of data" in str(error) else "")
            ) from None
        is_truncated = is_truncated_export(first_line, last_text_line)
        self.is_completeness_unverified |= is_truncated
        if is_truncated and not self._options.is_partial_export:
            raise InvalidFileError(
                f"the file is a truncated export: it ends in line {line_number - 1}, before the "
                "end of the export's last row. If rows were removed or reordered on purpose, "
                "pass --partial-export"
            )
        self.may_be_failed_export = not (last_text_line or self._options.is_partial_export)
        if last_line.endswith("\0"):
            raise InvalidFileError("the file ends in zero bytes, so it was not written completely")
        self._has_final_line_break = last_line.endswith(("\n", "\r"))


def _read_version(stream: io.BufferedReader) -> tuple[int | None, int] | None:
    """`cp -p` and a write to a memory map can change the content and keep the modification time."""
    if (byte_count := _measure_stream(stream)) is None:
        return None
    position, digest = stream.tell(), xxh3_64()
    stream.seek(0)
    for _ in range(0, byte_count, _HASH_CHUNK_BYTES):
        digest.update(stream.read(_HASH_CHUNK_BYTES))
    stream.seek(position)
    return _get_modification_time(stream), digest.intdigest()


def _get_modification_time(stream: io.BufferedReader) -> int | None:
    try:
        return os.fstat(stream.fileno()).st_mtime_ns
    except io.UnsupportedOperation:  # Bytes in memory.
        return None


def _measure_stream(stream: io.BufferedReader) -> int | None:
    if not stream.seekable():
        return None
    position = stream.tell()
    byte_count = stream.seek(0, io.SEEK_END)
    stream.seek(position)
    return byte_count
