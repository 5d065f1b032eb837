"""What an export says about itself: its origin, its selection, and what it does not prove.

In Parquet it is an entry of the schema's metadata. In text it is one more field of the first row,
so that other programs still read one descriptor from each row.
"""

from typing import Annotated

import msgspec

from topicring.files.formats import InvalidFileError
from topicring.model import api
from topicring.model.errors import InvalidRequestError

RECORD_NAME = "topicring_export"
# A field of every row of an export that is incomplete, or of one source. Unlike the record, it
# survives a selection of rows and a program that drops a Parquet file's metadata.
PARTIAL_MARK_NAME = "topicring_partial"
IGNORE_HINT = "--ignore-export-record reads the file like any other"
ANY_PUBLISHER = "*"  # No publisher can have this name.


class ExportRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An unknown field is refused, because it could narrow what the export proves."""

    exchange_id: str
    topic_space: str
    time: str  # RFC 3339, before the first listing.
    publisher: str | None  # With `source`, the selection.
    source: str | None
    row_count: Annotated[int, msgspec.Meta(ge=0)]
    missing_ranges: list[api.KeyRange]
    unproven_publishers: list[str]

    @property
    def is_complete(self) -> bool:
        return not (self.missing_ranges or self.unproven_publishers)

    def may_lack_rows(self, publisher: str | None) -> bool:
        """Return whether the export may be incomplete for `publisher`, or for any if it is None."""
        if publisher is None or self.missing_ranges:
            return not self.is_complete
        return not {publisher, ANY_PUBLISHER}.isdisjoint(self.unproven_publishers)

    def selects_rows(self, publisher: str, source: str) -> bool:
        return self.publisher in (None, publisher) and self.source in (None, source)

    def proves_rows(self, publisher: str, source: str) -> bool:
        """Return whether the export has all rows of that source, outside its missing ranges."""
        is_proven = {publisher, ANY_PUBLISHER}.isdisjoint(self.unproven_publishers)
        return is_proven and self.selects_rows(publisher, source)


def decode_record(value: object) -> ExportRecord:
    """Return the record in `value`, which is JSON text or a decoded object."""
    try:
        if isinstance(value, str | bytes):
            value = msgspec.json.decode(value)
        record = msgspec.convert(value, ExportRecord)
        for key_range in record.missing_ranges:
            api.parse_key_range(key_range)
    except (msgspec.DecodeError, InvalidRequestError, UnicodeError, RecursionError) as error:
        raise InvalidFileError(
            f"{RECORD_NAME} is damaged, or is from a later release ({error}); {IGNORE_HINT}"
        ) from None
    return record
