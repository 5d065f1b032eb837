"""The rows of an export's listings, in temporary files."""

import contextlib
import heapq
import itertools
import tempfile
from collections.abc import Collection, Iterable, Iterator

import msgspec

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.files.formats import BATCH_ROW_COUNT, ProgressCallback, take_batch
from topicring.model.api import Descriptor
from topicring.model.errors import TopicringError

_MAX_BUFFERED_BYTES = 4 << 20  # A smaller export needs no writable directory.
_ID_START = len(b'{"id":"')


class _Owner(msgspec.Struct, gc=False):
    publisher: str


_DECODER = msgspec.json.Decoder(Descriptor)
_OWNER_DECODER = msgspec.json.Decoder(_Owner)


class ListedRows:
    """Keeps a publisher's proven listing alone, and until it has one, the union of its listings."""

    def __init__(self) -> None:
        self._proven_files: list[_LineFile] = []  # No two have the same publisher.
        self._unproven_file = _LineFile()
        self._last_file = _LineFile()

    @property
    def row_count(self) -> int:
        return sum(file.line_count for file in (*self._proven_files, self._unproven_file))

    def close(self) -> None:
        for file in (*self._proven_files, self._unproven_file, self._last_file):
            file.close()

    def add_listing(self, batches: Iterable[list[Descriptor]]) -> None:
        """Store rows of unproven publishers, in id order. Call `merge_listing` next."""
        for batch in batches:
            self._last_file.append_lines([msgspec.json.encode(row) + b"\n" for row in batch])

    def merge_listing(self, unproven: Collection[str] | None, missing: Iterable[Interval]) -> None:
        """The last listing proves all publishers but `unproven`, where None is every publisher.

        It replaces their earlier rows, except in the intervals that it has missed.
        """
        intervals = list(missing)

        def is_unproven(line: bytes) -> bool:
            return unproven is None or _OWNER_DECODER.decode(line).publisher in unproven

        def is_retained(line: bytes) -> bool:
            key = bytes.fromhex(_get_id(line).decode())
            return is_unproven(line) or any(key in interval for interval in intervals)

        last_file, self._last_file = self._last_file, _LineFile()
        if unproven is not None and not unproven and not self._unproven_file.line_count:
            self._proven_files.append(last_file)
            return
        earlier_file, self._unproven_file = self._unproven_file, _LineFile()
        self._proven_files.append(_LineFile())
        with contextlib.closing(last_file), contextlib.closing(earlier_file):
            earlier_lines = filter(is_retained, earlier_file.read_lines())
            # Of two rows with one id, the merge yields the last listing's first.
            lines = heapq.merge(last_file.read_lines(), earlier_lines, key=_get_id)
            distinct_lines = (next(group) for _, group in itertools.groupby(lines, _get_id))
            while batch := list(itertools.islice(distinct_lines, BATCH_ROW_COUNT)):
                parts: tuple[list[bytes], list[bytes]] = [], []
                for line in batch:
                    parts[is_unproven(line)].append(line)
                self._proven_files[-1].append_lines(parts[False])
                self._unproven_file.append_lines(parts[True])

    def read_batches(self, on_progress: ProgressCallback) -> Iterator[list[Descriptor]]:
        """Yield non-empty batches in id order."""
        files = *self._proven_files, self._unproven_file
        descriptors = map(_DECODER.decode, heapq.merge(*(file.read_lines() for file in files)))
        start = 0
        while batch := take_batch(descriptors, BATCH_ROW_COUNT):
            on_progress("Writing", start, self.row_count)
            start += len(batch)
            yield batch


class _LineFile:
    """Descriptors as JSON Lines. Append all, then read."""

    def __init__(self) -> None:
        self.line_count = 0
        self._file = tempfile.SpooledTemporaryFile(_MAX_BUFFERED_BYTES)  # noqa: SIM115

    def close(self) -> None:
        with contextlib.suppress(OSError):  # A failed flush fails again.
            self._file.close()

    def append_lines(self, lines: list[bytes]) -> None:
        try:
            self._file.write(b"".join(lines))
            self._file.flush()
        except OSError as error:
            raise TopicringError(
                f"cannot store the listed rows in a temporary file: {error.strerror}. "
                "Set TMPDIR to a directory with space for the uncompressed export"
            ) from error
        self.line_count += len(lines)

    def read_lines(self) -> Iterator[bytes]:
        self._file.seek(0)
        # An abandoned merge would close a file that it iterates directly.
        return iter(self._file.readline, b"")


def _get_id(line: bytes) -> bytes:
    return line[_ID_START : _ID_START + 2 * KEY_BYTES]
