"""The published descriptors, listed into a table while the caller validates its file."""

import itertools
import sys
import threading
from concurrent.futures import Future, wait
from typing import Self

from topicring.client.sync_client import Client
from topicring.files.formats import ProgressCallback
from topicring.files.rows import RowTable, convert_published_row, encode_rows

_BATCH_ROW_COUNT = 500
_PROGRESS_INTERVAL = 0.1


class BackgroundListing:
    """Lists the descriptors of `publisher`, or of all publishers if it is None.

    A command may skip the writes that the listing shows as done only with `is_durable`.
    """

    def __init__(self, client: Client, publisher: str | None, is_durable: bool = True) -> None:
        self.publisher = publisher
        self.is_durable = is_durable
        self.field_names: set[str] = set()  # Of all listed metadata. Complete with the table.
        self._table = RowTable()
        # Without it, a write could reach another file that reuses the closed file descriptor.
        self._close_lock = threading.Lock()
        self._completion: Future[None] = Future()
        # An executor's thread would delay the exit after Ctrl-C until the request's deadline.
        threading.Thread(target=self._fill_table, args=[client], daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the table. An unfinished listing then ends with an error that nobody reads."""
        with self._close_lock:
            self._table.close()

    def wait_for_table(self, on_progress: ProgressCallback) -> RowTable:
        self.exceeds_row_count(sys.maxsize, on_progress)
        self._completion.result()
        return self._table

    def exceeds_row_count(self, max_row_count: int, on_progress: ProgressCallback) -> bool:
        """Wait until the listing ends, or until it has more rows than `max_row_count`."""
        while not wait([self._completion], _PROGRESS_INTERVAL).done:
            if len(self._table) > max_row_count:
                return True
            on_progress("Listing", len(self._table), None)
        return False

    def _fill_table(self, client: Client) -> None:
        try:
            descriptors = client.list_descriptors(publisher=self.publisher, durable=self.is_durable)
            while batch := list(itertools.islice(descriptors, _BATCH_ROW_COUNT)):
                self.field_names.update(*[item.metadata for item in batch])
                rows = encode_rows(list(map(convert_published_row, batch)))
                with self._close_lock:
                    self._table.append_rows(rows)
        except Exception as error:
            self._completion.set_exception(error)
        else:
            self._completion.set_result(None)
