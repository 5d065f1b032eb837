"""The reader of JSON Lines. Each line is an object, whose keys are that row's columns."""

import functools
import re
from collections.abc import Iterable, Iterator

import msgspec

from topicring.files.columns import Record
from topicring.files.completeness import is_marked_export
from topicring.files.export_record import RECORD_NAME
from topicring.files.formats import InvalidFileError
from topicring.files.publishers import get_exported_id
from topicring.files.records import TextRecordReader
from topicring.model.json_text import decode_object


class JsonLinesReader(TextRecordReader):
    _is_marked: bool | None = None

    def read_records(self) -> Iterator[Record]:
        return self.read_block(self._read_lines())

    def read_block(self, lines: Iterable[str]) -> Iterator[Record]:
        resolve_layout = functools.lru_cache(maxsize=256)(self._resolve_layout)
        for line in lines:
            row_number = self.row_number = self.row_number + 1
            if line.isspace():
                continue
            if self._is_marked is None:
                self._is_marked = is_marked_export(line)
            try:
                fields = decode_object(line)
                if RECORD_NAME in fields:
                    self._add_export_record(fields.pop(RECORD_NAME))
                    if not fields:
                        continue
                layout, cells = resolve_layout(tuple(fields)), tuple(fields.values())
            except (msgspec.DecodeError, RecursionError) as error:
                yield row_number, None, _describe_error(line, error)
            except InvalidFileError as error:
                yield row_number, None, str(error)
            else:
                if (
                    layout.id_and_publisher
                    and not self._is_marked
                    and get_exported_id(layout, cells)
                ):
                    self._accept_unmarked_export()
                yield row_number, layout, cells


def _describe_error(line: str, error: Exception) -> str:
    requirement = "expected one JSON object on each line"
    if line.strip() == "{":
        return f"{requirement}, got an indented one; convert the file with `jq -c .`"
    match = re.search(r"\(byte (\d+)\)", str(error))
    encoded = line.rstrip().encode()
    offset = int(match[1]) if match else len(encoded)
    excerpt = encoded[max(0, offset - 20) : offset + 12].decode(errors="ignore")
    if encoded[offset:].removeprefix(b"-").startswith((b"NaN", b"Infinity")):
        return f"JSON has no NaN or Infinity, near {excerpt!r}; write null for a missing value"
    return f"{requirement}: {error} near {excerpt!r}"
