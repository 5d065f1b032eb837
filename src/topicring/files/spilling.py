"""Temporary files for what a command must not keep in memory."""

import itertools
import os
import tempfile
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from topicring.model.errors import TopicringError

Entries = NDArray[np.void]

PARTITION_SIZE = 250_000  # The entries that a command processes at a time.

_BUCKET_BITS = 12  # Enough for a billion entries.


class ScratchFile:
    def __init__(self) -> None:
        # Unbuffered, so that a full disk fails in `append_data` and not in a later flush.
        self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        self._byte_count = 0

    def close(self) -> None:
        self._file.close()

    def append_data(self, data: bytes) -> int:
        """Return the offset of `data`."""
        remainder = memoryview(data)
        try:
            while remainder:
                remainder = remainder[self._file.write(remainder) :]
        except OSError as error:
            raise TopicringError(
                f"cannot store the rows in {tempfile.gettempdir()}: {error.strerror}; "
                "nothing was written. Set TMPDIR to another directory"
            ) from error
        self._byte_count += len(data)
        return self._byte_count - len(data)

    def read_data(self, offset: int, byte_count: int) -> bytes:
        return os.pread(self._file.fileno(), byte_count, offset)


class SpilledArray:
    """A growing array in `file`, which is read in partitions by a field that holds a hash."""

    def __init__(self, file: ScratchFile, dtype: np.dtype[np.void], hash_field: str) -> None:
        self._file = file
        self._dtype = dtype
        self._hash_field = hash_field
        self._buffer = bytearray()
        self._bucket_offsets: list[NDArray[np.int64]] = []  # Of each chunk, and its end.
        self._entry_count = 0

    def __len__(self) -> int:
        return self._entry_count

    def append_entries(self, entries: Entries) -> None:
        self._buffer += entries.tobytes()
        self._entry_count += len(entries)
        if len(self._buffer) >= PARTITION_SIZE * self._dtype.itemsize // 2:
            self.flush_entries()

    def flush_entries(self) -> None:
        if not self._buffer:
            return
        entries, self._buffer = np.frombuffer(self._buffer, self._dtype), bytearray()
        buckets = (entries[self._hash_field] >> np.uint64(64 - _BUCKET_BITS)).astype(np.uint16)
        offset = self._file.append_data(entries.take(buckets.argsort(kind="stable")).tobytes())
        sizes = self._dtype.itemsize * np.bincount(buckets, minlength=1 << _BUCKET_BITS)
        self._bucket_offsets.append(offset + np.append(0, sizes.cumsum()))

    def read_partitions(self, partition_count: int | None = None) -> Iterator[Entries]:
        """Yield the entries in that many parts. Equal hashes are in the same part of any array."""
        self.flush_entries()
        partition_count = partition_count or count_partitions(self)
        bounds = (
            (index << _BUCKET_BITS) // partition_count for index in range(partition_count + 1)
        )
        for start, stop in itertools.pairwise(bounds):
            spans = (offsets[[start, stop]].tolist() for offsets in self._bucket_offsets)
            chunks = (self._file.read_data(first, end - first) for first, end in spans)
            yield np.frombuffer(bytearray().join(chunks), self._dtype)


def count_partitions(*arrays: SpilledArray) -> int:
    return 1 + max(map(len, arrays)) // PARTITION_SIZE
