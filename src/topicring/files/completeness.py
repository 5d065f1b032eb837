"""The evidence that a text export is whole: each line but the last is marked as continued.

The marks change no value, so other programs read the same table, and drop them when they save it.
In JSON Lines, the mark is a space before the closing brace. In CSV and TSV, it is an unquoted `id`
cell before a quoted `publisher` cell, which no rule of quoting produces in a header.
"""

import re
from collections.abc import Iterable, Iterator

from topicring.curve.interval import KEY_BYTES
from topicring.files.export_record import RECORD_NAME
from topicring.files.formats import FileFormat

_ID = f"[0-9a-f]{{{2 * KEY_BYTES}}}"
_HEADER = r'id[,\t]"?publisher"?[,\t]source[,\t]title[,\t]metadata[,\t]v0'
# Other programs quote a cell for its delimiter, space or quotation mark, which no publisher has.
_CONTINUED_ROW = rf'{_ID}[,\t]"[\w.@-]+"[,\t]"'
_CONTINUED_OBJECT = rf'{{"id":"{_ID}".*\d\] }}\s*\Z'
_CONTINUED_PATTERN = re.compile(rf'id[,\t]"publisher"|{_CONTINUED_ROW}|{_CONTINUED_OBJECT}')
_EXPORTED_LINE_PATTERN = re.compile(rf'{_HEADER}|"?{_ID}"?[,\t]"[^"]+"[,\t]"')
# The only line of an export has no mark, but its record says so.
_ONLY_OBJECT = rf'{{("id":"{_ID}",)?"{RECORD_NAME}":{{.*,"row_count":[01],"missing_ranges":'
_MARKED_START_PATTERN = re.compile(
    rf'(?=id[,\t]"publisher"){_HEADER}|{_CONTINUED_OBJECT}|{_ONLY_OBJECT}'
)
_UNMARKED_HEADER_PATTERN = re.compile(r'id[,\t]publisher|"id"[,\t]"publisher"')
_QUOTED_ID_PATTERN = re.compile(rf'^"({_ID})"'.encode(), re.MULTILINE)
_HEADER_START_PATTERN = re.compile(rb"\Aid(.)publisher")


def mark_continued_lines(chunks: Iterable[bytes], file_format: FileFormat) -> Iterator[bytes]:
    """Each chunk holds whole lines. The last line is yielded only once `chunks` has ended."""
    last_line = b""
    for chunk in chunks:
        last_start = chunk.rfind(b"\n", 0, -1) + 1
        yield _mark_lines(last_line + chunk[:last_start], file_format)
        last_line = chunk[last_start:]
    yield last_line


def is_marked_export(first_line: str) -> bool:
    """Return whether a header or a first JSON line starts an export whose end can be verified."""
    return _MARKED_START_PATTERN.match(first_line) is not None


def is_exported_line(line: str) -> bool:
    """Return whether a header or row of CSV or TSV is quoted as `export` quotes it."""
    return _EXPORTED_LINE_PATTERN.match(line) is not None


def is_truncated_export(first_line: str, last_line: str) -> bool:
    """Rows below an unmarked header are by another program, which may quote selected columns."""
    if _CONTINUED_PATTERN.match(last_line) and not _UNMARKED_HEADER_PATTERN.match(first_line):
        return True
    # The row of an export without descriptors starts with empty cells.
    is_exported = is_exported_line(last_line) or (
        last_line[:1] == "," and is_marked_export(first_line)
    )
    return is_exported and not last_line.endswith(("\n", "\r"))


def _mark_lines(lines: bytes, file_format: FileFormat) -> bytes:
    if file_format == "jsonl":
        return lines.replace(b"}\n", b" }\n")
    lines = _HEADER_START_PATTERN.sub(rb'id\1"publisher"', lines, count=1)
    return _QUOTED_ID_PATTERN.sub(rb"\1", lines)
