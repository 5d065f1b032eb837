"""The publisher under which each row of a file is registered."""

import re
from collections.abc import Sequence
from typing import Any

from topicring.curve.interval import KEY_BYTES
from topicring.files.columns import Layout
from topicring.files.formats import CellError, InvalidFileError
from topicring.model.descriptor import validate_publisher
from topicring.model.errors import InvalidRequestError

_ID_PATTERN = re.compile(f"[0-9a-fA-F]{{{2 * KEY_BYTES}}}")


def get_exported_id(layout: Layout, cells: Sequence[Any]) -> str | None:
    """Many catalogs have their own `id` and `publisher`. Only a descriptor's id marks an export."""
    if layout.id_and_publisher is None:
        return None
    cell: str = cells[layout.id_and_publisher[0]]
    return cell if isinstance(cell, str) and _ID_PATTERN.fullmatch(cell) else None


class PublisherResolver:
    """An administrator restores exported rows under their own publishers.

    With any other token, every row belongs to the token's publisher.
    """

    def __init__(self, token_publisher: str, is_administrator: bool = False) -> None:
        self.token_publisher = token_publisher
        self.exported_publishers: set[str] = set()
        self.is_restore = False  # Some row keeps a publisher other than the token's.
        self.is_administrator = is_administrator
        self.keeps_publishers = is_administrator  # `restore` sets it for any token.
        self._unexported_row_number: int | None = None

    def resolve_publisher(
        self, row_number: int, layout: Layout, cells: Sequence[Any], is_exported: bool
    ) -> str:
        if not (is_exported and layout.id_and_publisher):
            self._unexported_row_number = self._unexported_row_number or row_number
            return self.token_publisher
        index = layout.id_and_publisher[1]
        publisher: str = cells[index]
        if not (isinstance(publisher, str) and publisher in self.exported_publishers):
            self._add_publisher(row_number, layout.names[index], publisher)
        return publisher if self.keeps_publishers else self.token_publisher

    def get_exported_publisher(self, publisher: str) -> str:
        """Return the file's name for a result of `resolve_publisher`."""
        if self.keeps_publishers:
            return publisher
        return min(self.exported_publishers, default=publisher)

    def get_only_publisher(self) -> str | None:
        """Return the publisher of all rows so far, or None if they have several."""
        if not self.is_restore:
            return self.token_publisher
        return min(self.exported_publishers) if len(self.exported_publishers) == 1 else None

    def check_file(self) -> None:
        """Call after the last row."""
        if self.is_restore and self._unexported_row_number:
            raise InvalidFileError(
                f"row {self._unexported_row_number} has no descriptor id, but the other rows are "
                "an export of other publishers; import it from a separate file"
            )

    def _add_publisher(self, row_number: int, column: str, publisher: str) -> None:
        try:
            validate_publisher(publisher)
        except InvalidRequestError as error:
            raise CellError(column, error) from None
        self.exported_publishers.add(publisher)
        if self.keeps_publishers:
            self.is_restore |= publisher != self.token_publisher
        elif len(self.exported_publishers) > 1:
            raise InvalidFileError(
                f"row {row_number}, column {column!r}: the file is an export of several publishers "
                f"({', '.join(sorted(self.exported_publishers))}); pass it to `restore`, or "
                "create it with `topicring export --publisher NAME`"
            )
