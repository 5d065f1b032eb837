"""Validated rows, and a table that keeps them on disk and compares them by their hashes."""

import itertools
import os
import tempfile
from array import array
from collections.abc import Iterator, Sequence
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest

from topicring.files.formats import InvalidFileError
from topicring.files.metadata import is_same_json
from topicring.model.errors import TopicringError
from topicring.model.vectors import Vectors

Indices = NDArray[np.intp]
NO_MATCH = -1

# The identity is the hash of the publisher and the source, followed by that of the vector. These
# determine the id, so comparing descriptors needs no Hilbert encoding.
_HASHES = np.dtype(
    {
        "names": ["identity", "source", "metadata"],
        "formats": ["S16", "u8", "u8"],
        "offsets": [0, 0, 16],
    }
)
_INDEX_CHUNK_COUNT = 10_000


class Row(msgspec.Struct, array_like=True, gc=False):
    number: int  # In the file; 0 for a published descriptor.
    id: str | None  # Known for a published or exported descriptor.
    publisher: str
    source: str
    vector: bytes  # Canonical float32.
    metadata: bytes  # JSON.


def pack_vectors(vectors: Vectors) -> list[bytes]:
    packed: list[bytes] = vectors.reshape(-1).view(f"V{vectors[0].nbytes}").tolist()
    return packed


def unpack_vector(vector: bytes) -> Sequence[float]:
    return array("f", vector)


class RowTable:
    """Rows in a temporary file, with 32 bytes of memory for each. Append all, then read."""

    def __init__(self) -> None:
        # Unbuffered, so that a full disk fails in `append_rows` and not in a later flush.
        self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        self._offsets = array("Q", [0])
        self._hashes = bytearray()
        self._encoder = msgspec.msgpack.Encoder()
        self._decoder = msgspec.msgpack.Decoder(Row)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def close(self) -> None:
        self._file.close()

    @property
    def hashes(self) -> NDArray[np.void]:
        """The `identity`, `source` and `metadata` hash of each row."""
        return np.frombuffer(self._hashes, _HASHES)

    def append_rows(self, rows: Sequence[Row]) -> None:
        encoded_rows = list(map(self._encoder.encode, rows))
        data = memoryview(b"".join(encoded_rows))
        try:
            while data:
                data = data[self._file.write(data) :]
        except OSError as error:
            raise TopicringError(
                f"cannot store the rows in {tempfile.gettempdir()}: {error.strerror}; "
                "nothing was written. Set TMPDIR to another directory"
            ) from error
        sizes = map(len, encoded_rows)
        self._offsets.extend(itertools.accumulate(sizes, initial=self._offsets.pop()))
        for row in rows:
            self._hashes += (
                xxh3_64_digest(f"{row.publisher} {row.source}".encode())
                + xxh3_64_digest(row.vector)
                + xxh3_64_digest(row.metadata)
            )

    def read_row(self, index: int) -> Row:
        start, stop = self._offsets[index], self._offsets[index + 1]
        return self._decoder.decode(os.pread(self._file.fileno(), stop - start, start))

    def read_rows(self, indices: Indices) -> Iterator[Row]:
        for start in range(0, len(indices), _INDEX_CHUNK_COUNT):
            chunk = indices[start : start + _INDEX_CHUNK_COUNT]
            if (np.diff(chunk) == 1).all():
                yield from self._read_range(int(chunk[0]), int(chunk[-1]) + 1)
            else:
                yield from map(self.read_row, chunk.tolist())

    def find_distinct_rows(self) -> Indices:
        """Return the last row of each descriptor. Refuse two that differ in their metadata."""
        order = self.hashes["identity"].argsort(kind="stable")
        identities, metadata = self.hashes["identity"][order], self.hashes["metadata"][order]
        is_repeated = identities[:-1] == identities[1:]
        for position in np.flatnonzero(is_repeated & (metadata[:-1] != metadata[1:])):
            first, second = map(self.read_row, order[position : position + 2])
            if not is_same_json(first.metadata, second.metadata):
                raise InvalidFileError(
                    f"rows {first.number} and {second.number} have the same source and vector "
                    "but different metadata; remove one"
                )
        is_last = np.ones(len(self), np.bool_)
        is_last[order[:-1][is_repeated]] = False
        return np.flatnonzero(is_last)

    def find_identical_rows(self, other: "RowTable", other_indices: Indices) -> Indices:
        """Return the index here of the descriptor in each given row of `other`, or NO_MATCH."""
        if not len(self):
            return np.full(len(other_indices), NO_MATCH)
        order = self.hashes["identity"].argsort()
        identities = self.hashes["identity"][order]
        targets = other.hashes["identity"][other_indices]
        positions = np.minimum(identities.searchsorted(targets), len(self) - 1)
        return np.where(identities[positions] == targets, order[positions], NO_MATCH)

    def _read_range(self, start_index: int, stop_index: int) -> list[Row]:
        offsets = self._offsets[start_index : stop_index + 1]
        base = offsets[0]
        data = os.pread(self._file.fileno(), offsets[-1] - base, base)
        return [
            self._decoder.decode(data[start - base : stop - base])
            for start, stop in itertools.pairwise(offsets)
        ]
