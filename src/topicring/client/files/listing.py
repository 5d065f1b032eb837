"""The published descriptors, in batches for `export`."""

import itertools
import threading
from collections.abc import Iterator
from concurrent.futures import Future

from topicring.client.files.formats import BATCH_ROW_COUNT, ProgressCallback
from topicring.client.sync_client import Client
from topicring.model.api import Descriptor


def list_batches(
    client: Client, publisher: str | None, source: str | None, on_progress: ProgressCallback
) -> Iterator[list[Descriptor]]:
    """Yield non-empty batches in id order. The next is fetched while the caller processes one."""
    descriptors = client.list_descriptors(publisher=publisher, source=source)
    descriptor_count = 0
    next_batch = _prefetch_batch(descriptors)
    while batch := next_batch.result():
        next_batch = _prefetch_batch(descriptors)
        descriptor_count += len(batch)
        on_progress("Listing", descriptor_count, None)
        yield batch


def _prefetch_batch(descriptors: Iterator[Descriptor]) -> Future[list[Descriptor]]:
    future: Future[list[Descriptor]] = Future()

    def fetch_batch() -> None:
        try:
            future.set_result(list(itertools.islice(descriptors, BATCH_ROW_COUNT)))
        except BaseException as error:
            future.set_exception(error)

    # An executor's thread would delay the exit after Ctrl-C until the request's deadline.
    threading.Thread(target=fetch_batch, name="topicring-list", daemon=True).start()
    return future
