"""The published descriptors, in batches for `export` and `sync`."""

import itertools
from collections.abc import Iterator

from topicring.client.files.formats import BATCH_ROW_COUNT, ProgressCallback
from topicring.client.sync_client import Client
from topicring.model import api


def list_batches(
    client: Client, publisher: str | None, source: str | None, on_progress: ProgressCallback
) -> Iterator[list[api.Descriptor]]:
    """Yield non-empty batches in id order."""
    descriptors = client.list_descriptors(publisher=publisher, source=source)
    descriptor_count = 0
    while batch := list(itertools.islice(descriptors, BATCH_ROW_COUNT)):
        descriptor_count += len(batch)
        on_progress("Listing", descriptor_count, None)
        yield batch
