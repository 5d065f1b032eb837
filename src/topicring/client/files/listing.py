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
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from typing import IO

import msgspec

from topicring.client.files.formats import BATCH_ROW_COUNT, ProgressCallback
from topicring.client.sync_client import Client
from topicring.model.api import Descriptor
from topicring.model.errors import TopicringError

# While publishers keep registering, every listing has new ids. The number of listings then follows
# the longest gap: the most consecutive listings that lacked a source between two that had it.
_BUSY_LISTING_COUNT = 4
_LISTINGS_PER_GAP = 3
_MAX_LISTING_COUNT = 12
_MAX_BUFFERED_BYTES = 4 << 20  # A smaller export needs no writable directory.
_COUNT_TIMEOUT = 5.0

_DECODER = msgspec.json.Decoder(Descriptor)


def list_batches(
    client: Client, publisher: str | None, source: str | None, on_progress: ProgressCallback
) -> Iterator[list[Descriptor]]:
    """Yield non-empty batches in id order, once the last listing has ended."""
    with contextlib.closing(_ListingUnion()) as union:
        for number in range(1, _MAX_LISTING_COUNT + 1):
            previous_count = union.row_count
            descriptors = client.list_descriptors(publisher=publisher, source=source)
            phase = f"Listing, pass {number}"
            listed_count = union.add_listing(_fetch_batches(descriptors, phase, on_progress))
            if number >= max(_BUSY_LISTING_COUNT, _LISTINGS_PER_GAP * union.longest_gap):
                break
            if (
                number > 1
                and union.row_count == previous_count
                and source is None  # A source has no count.
                and _matches_published_count(client, publisher, listed_count)
            ):
                break
        descriptors = map(_DECODER.decode, union.read_lines())
        for start in range(0, union.row_count, BATCH_ROW_COUNT):
            on_progress("Writing", start, union.row_count)
            yield list(itertools.islice(descriptors, BATCH_ROW_COUNT))


class _ListingUnion:
    """One temporary JSON Lines file for each listing, with the ids that no earlier one had."""

    def __init__(self) -> None:
        self.row_count = 0
        self.longest_gap = 0
        self._files: list[IO[bytes]] = []
        self._gaps: dict[str, int] = {}  # The current gap of each source whose ids have changed.

    def close(self) -> None:
        for file in self._files:
            with contextlib.suppress(OSError):  # A failed flush fails again.
                file.close()

    def add_listing(self, batches: Iterable[list[Descriptor]]) -> int:
        """Return the number of descriptors in `batches`, which are in id order."""
        is_first = not self._files
        known_lines = iter(self.read_lines())
        known_line, listed_count = next(known_lines, b""), 0
        listed_sources = set[str]()
        self._files.append(tempfile.SpooledTemporaryFile(_MAX_BUFFERED_BYTES))  # noqa: SIM115
        for batch in batches:
            new_lines = []
            for descriptor in batch:
                prefix = f'{{"id":"{descriptor.id}"'.encode()
                while known_line and known_line < prefix:
                    self._record_deletion(known_line)
                    known_line = next(known_lines, b"")
                if known_line.startswith(prefix):
                    known_line = next(known_lines, b"")
                else:
                    new_lines.append(msgspec.json.encode(descriptor) + b"\n")
                    if not is_first:
                        self._gaps.setdefault(descriptor.source, 0)
                if descriptor.source in self._gaps:
                    listed_sources.add(descriptor.source)
            self._append_lines(new_lines)
            listed_count += len(batch)
        for line in filter(None, itertools.chain([known_line], known_lines)):
            self._record_deletion(line)
        self.longest_gap = max([self.longest_gap, *(self._gaps[each] for each in listed_sources)])
        for source, gap in self._gaps.items():
            self._gaps[source] = 0 if source in listed_sources else gap + 1
        return listed_count

    def read_lines(self) -> Iterable[bytes]:
        for file in self._files:
            file.seek(0)
        # An abandoned merge would close a file that it iterates directly.
        return heapq.merge(*(iter(file.readline, b"") for file in self._files))

    def _record_deletion(self, line: bytes) -> None:
        self._gaps.setdefault(_DECODER.decode(line).source, 0)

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


def _matches_published_count(client: Client, publisher: str | None, listed_count: int) -> bool:
    """A count reads all ranges concurrently, so it includes a source that keeps moving."""
    try:
        counts = client.count_descriptors(publisher=publisher, timeout=_COUNT_TIMEOUT)
    except TopicringError:  # If the cause lasts, the next listing reports it.
        return False
    return sum(counts.values()) == listed_count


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
