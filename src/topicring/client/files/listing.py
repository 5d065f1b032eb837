"""The published descriptors, in batches for `export`.

A listing is no snapshot. It misses both versions of a source if the new id is registered behind its
cursor and the old one is deleted ahead of it. One update can hide a source from only one listing,
so an export is the union of several.
"""

import contextlib
import heapq
import itertools
import tempfile
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import IO

import msgspec

from topicring.client.files.formats import BATCH_ROW_COUNT, ProgressCallback
from topicring.client.sync_client import Client
from topicring.model.api import Descriptor
from topicring.model.errors import TopicringError

# A listing misses a source that moves at random with a probability of at most 1/e.
_MAX_LISTING_COUNT = 12
_UNCOUNTED_LISTING_COUNT = 4  # The minimum where no published count can confirm a listing.
_MIN_EXCESS_COUNT = 6  # Fewer counts could each have included a short-lived descriptor.
_MAX_FILTER_COUNT = 16  # Each filter scans every range, so more publishers share one full listing.
_MAX_BUFFERED_BYTES = 4 << 20  # A smaller export needs no writable directory.
_COUNT_TIMEOUT = 5.0

_DECODER = msgspec.json.Decoder(Descriptor)


def list_batches(
    client: Client,
    publisher: str | None,
    source: str | None,
    on_progress: ProgressCallback,
    on_listing_limit: Callable[[list[str]], None] | None = None,
) -> Iterator[list[Descriptor]]:
    """Yield non-empty batches in id order, once the last listing has ended.

    A publisher is listed until a listing adds none of its ids and equals its published counts
    before and after it. `on_listing_limit` receives the publishers for which none did. Raise
    TopicringError if their counts show a descriptor that no listing had.
    """
    with contextlib.closing(_ListingUnion()) as union:
        pending: set[str] | None = None  # None stands for all selected publishers.
        count_history: list[dict[str, int]] = []
        for number in range(1, _MAX_LISTING_COUNT + 1):
            filters = pending if pending and len(pending) <= _MAX_FILTER_COUNT else [publisher]
            listings = [client.list_descriptors(publisher=name, source=source) for name in filters]
            rows = iter(heapq.merge(*listings, key=lambda descriptor: descriptor.id))
            batches = _fetch_batches(rows, f"Listing, pass {number}", on_progress)
            listed_counts, changed = union.add_listing(batches)
            if source is None and (counts := _fetch_counts(client, publisher)) is not None:
                count_history.append(counts)
                # A withdrawal can offset a hidden source in the later count, but not in both.
                for counts in count_history[-2:]:
                    changed.update(name for name, _ in counts.items() ^ listed_counts.items())
            elif count_history or number < _UNCOUNTED_LISTING_COUNT or not union.row_count:
                continue
            if number == 1:
                continue
            pending = changed if pending is None else pending & changed
            if not pending:
                break
        for name in sorted(pending or ()):
            _check_union_count(client, name, union.publisher_counts[name], count_history)
        if pending and on_listing_limit:
            on_listing_limit(sorted(pending))
        descriptors = map(_DECODER.decode, union.read_lines())
        for start in range(0, union.row_count, BATCH_ROW_COUNT):
            on_progress("Writing", start, union.row_count)
            yield list(itertools.islice(descriptors, BATCH_ROW_COUNT))


class _ListingUnion:
    """One temporary JSON Lines file for each listing, with the ids that no earlier one had."""

    def __init__(self) -> None:
        self.row_count = 0
        self.publisher_counts = Counter[str]()
        self._files: list[IO[bytes]] = []

    def close(self) -> None:
        for file in self._files:
            with contextlib.suppress(OSError):  # A failed flush fails again.
                file.close()

    def add_listing(self, batches: Iterable[list[Descriptor]]) -> tuple[Counter[str], set[str]]:
        """Return each publisher's count, and those with a new id. `batches` are in id order."""
        known_lines = iter(self.read_lines())
        known_line = next(known_lines, b"")
        listed_counts, changed_publishers = Counter[str](), set[str]()
        self._files.append(tempfile.SpooledTemporaryFile(_MAX_BUFFERED_BYTES))  # noqa: SIM115
        for batch in batches:
            new_lines = []
            for descriptor in batch:
                prefix = f'{{"id":"{descriptor.id}"'.encode()
                while known_line and known_line < prefix:
                    known_line = next(known_lines, b"")
                if not known_line.startswith(prefix):
                    new_lines.append(msgspec.json.encode(descriptor) + b"\n")
                    changed_publishers.add(descriptor.publisher)
                    self.publisher_counts[descriptor.publisher] += 1
            self._append_lines(new_lines)
            listed_counts.update(descriptor.publisher for descriptor in batch)
        return listed_counts, changed_publishers

    def read_lines(self) -> Iterable[bytes]:
        for file in self._files:
            file.seek(0)
        # An abandoned merge would close a file that it iterates directly.
        return heapq.merge(*(iter(file.readline, b"") for file in self._files))

    def _append_lines(self, lines: list[bytes]) -> None:
        try:
            self._files[-1].write(b"".join(lines))
            self._files[-1].flush()
        except OSError as error:
            raise TopicringError(
                f"cannot store the listed rows in a temporary file: {error.strerror}. "
                "Set TMPDIR to a directory with space for the uncompressed export"
            ) from error
        self.row_count += len(lines)


def _check_union_count(
    client: Client, publisher: str, union_count: int, count_history: list[dict[str, int]]
) -> None:
    """Raise if `publisher` had more descriptors at every count than all listings together."""
    lowest_count = min((counts.get(publisher, 0) for counts in count_history), default=0)
    if len(count_history) < _MIN_EXCESS_COUNT or lowest_count <= union_count:
        return
    # On a peer of 0.4.0, only the count of a single publisher is fresh.
    counts = _fetch_counts(client, publisher)
    if counts is None or counts.get(publisher, 0) > union_count:
        raise TopicringError(
            f"the export would be incomplete: publisher {publisher!r} has at least "
            f"{lowest_count:,} descriptors, but {_MAX_LISTING_COUNT} listings found "
            f"{union_count:,}, because vectors changed during each. Repeat the export"
        )


def _fetch_counts(client: Client, publisher: str | None) -> dict[str, int] | None:
    """A count reads all ranges concurrently, so it includes a source that keeps moving."""
    try:
        return client.count_descriptors(publisher=publisher, timeout=_COUNT_TIMEOUT)
    except TopicringError:  # If the cause lasts, the next listing reports it.
        return None


def _fetch_batches(
    descriptors: Iterator[Descriptor], phase: str, on_progress: ProgressCallback
) -> Iterator[list[Descriptor]]:
    """The next batch is fetched while the caller processes one."""
    descriptor_count = 0
    next_batch = _prefetch_batch(descriptors)
    while batch := next_batch.result():
        next_batch = _prefetch_batch(descriptors)
        descriptor_count += len(batch)
        on_progress(phase, descriptor_count, None)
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
