"""The published descriptors for `export`, and the proof that none is absent.

A listing is no snapshot. It misses both versions of a source if the new id is registered behind its
cursor and the old one is deleted ahead of it. So a publisher's listing is *proven* only if the
peers report no deletion of that publisher during it. The other publishers are listed again.
"""

import heapq
import itertools
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future

from topicring.client.sync_client import Client
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.files.formats import BATCH_ROW_COUNT, ProgressCallback, take_batch
from topicring.files.listed_rows import ListedRows
from topicring.model import api
from topicring.model.errors import UnavailableError

# A listing misses a source that moves at random with a probability of at most 1/e.
MAX_LISTING_COUNT = 12
_MAX_FILTER_COUNT = 16  # Each filter scans every range, so more publishers share one full listing.
# The delay before a repetition doubles between these, so that a short run of deletions can end.
_FIRST_DELAY = 0.05
_MAX_DELAY = 1.0


class ProvenListing:
    """Lists the descriptors that `publisher` and `source` select."""

    def __init__(
        self, client: Client, publisher: str | None, source: str | None, allows_partial: bool
    ) -> None:
        # None stands for every publisher.
        self.unproven_publishers = None if publisher is None else {publisher}
        self._missing = IntervalSet()
        self._client = client
        self._source = source
        self._allows_partial = allows_partial

    @property
    def missing_ranges(self) -> list[api.KeyRange]:
        return list(map(api.describe_interval, self._missing))

    def fill_rows(self, rows: ListedRows, on_progress: ProgressCallback) -> None:
        """List until every publisher is proven, or up to the limit."""
        for number in range(1, MAX_LISTING_COUNT + 1):
            positions = self._check_deletions(None).positions
            batches = _fetch_batches(self._list_unproven(), f"Listing, pass {number}", on_progress)
            rows.add_listing(batches)
            names = self._check_deletions(positions).publishers
            if names is not None:
                unproven = self.unproven_publishers
                self.unproven_publishers = set(names) if unproven is None else unproven & set(names)
            rows.merge_listing(self.unproven_publishers, self._missing)
            if self.unproven_publishers == set() or number == MAX_LISTING_COUNT:
                return
            time.sleep(min(_FIRST_DELAY * 2 ** (number - 1), _MAX_DELAY))

    def _check_deletions(self, since: dict[str, int] | None) -> api.DeletionCheck:
        check = self._client.check_deletions(
            since, skipped_ranges=self.missing_ranges, allow_partial=self._allows_partial
        )
        for key_range in check.missing_ranges:
            self._missing.add(api.parse_key_range(key_range))
        return check

    def _list_unproven(self) -> Iterator[api.Descriptor]:
        names = self.unproven_publishers
        if names is None:
            return self._list_publisher(None)
        if len(names) > _MAX_FILTER_COUNT:
            return (row for row in self._list_publisher(None) if row.publisher in names)
        return iter(heapq.merge(*map(self._list_publisher, names), key=lambda row: row.id))

    def _list_publisher(self, publisher: str | None) -> Iterator[api.Descriptor]:
        client, source = self._client, self._source
        if not self._allows_partial:
            yield from client.list_descriptors(publisher=publisher, source=source)
            return
        for interval in self._split_key_space():
            for part in self._missing.find_gaps(interval):
                try:
                    yield from client.list_descriptors(
                        publisher=publisher, source=source, key_range=api.describe_interval(part)
                    )
                except UnavailableError:
                    client.get_exchange()  # It raises if the contacted peers have failed instead.
                    self._missing.add(part)
                    if not self._missing.find_gaps(KEY_SPACE):
                        raise

    def _split_key_space(self) -> list[Interval]:
        """Return the ring's ranges and any gaps between them, in id order."""
        starts = (bytes.fromhex(ring_range.start) for ring_range in self._client.get_ring().ranges)
        boundaries = sorted({KEY_SPACE.start, *starts, KEY_SPACE.end})
        return list(itertools.starmap(Interval, itertools.pairwise(boundaries)))


def _fetch_batches(
    descriptors: Iterator[api.Descriptor], phase: str, on_progress: ProgressCallback
) -> Iterator[list[api.Descriptor]]:
    """The next batch is fetched while the caller processes one."""
    descriptor_count = 0
    next_batch = _prefetch_batch(descriptors)
    while batch := next_batch.result():
        next_batch = _prefetch_batch(descriptors)
        descriptor_count += len(batch)
        on_progress(phase, descriptor_count, None)
        yield batch


def _prefetch_batch(descriptors: Iterator[api.Descriptor]) -> Future[list[api.Descriptor]]:
    future: Future[list[api.Descriptor]] = Future()

    def fetch_batch() -> None:
        try:
            future.set_result(take_batch(descriptors, BATCH_ROW_COUNT))
        except BaseException as error:
            future.set_exception(error)

    # An executor's thread would delay the exit after Ctrl-C until the request's deadline.
    threading.Thread(target=fetch_batch, name="topicring-list", daemon=True).start()
    return future
