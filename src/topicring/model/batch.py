"""Descriptors in columns: the form in which they are routed, logged and stored.

The encoding is little-endian: a header (u16 format version, u16 dimensions, u32 row count), the
keys, the float32 vectors, row count + 1 u32 payload offsets, and the payloads.
"""

import hashlib
import itertools
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.hilbert import encode_vectors
from topicring.curve.interval import DIGEST_BYTES, KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.model.descriptor import (
    MAX_PAYLOAD_BYTES,
    encode_metadata,
    encode_payload,
    validate_publisher,
    validate_source,
)
from topicring.model.errors import InvalidRequestError
from topicring.model.grid import build_grid
from topicring.model.keys import Keys, decode_keys
from topicring.model.manifest import Manifest
from topicring.model.vectors import MAX_MAGNITUDE, Vectors, canonicalize_vectors

FORMAT_VERSION = 1

_HEADER = struct.Struct("<HHI")
_UINT32 = struct.Struct("<I")
_EMPTY_BATCH_BYTES = _HEADER.size + _UINT32.size


class DescriptorBatch:
    """Immutable rows. Row i's payload is `payloads[offsets[i] : offsets[i + 1]]`.

    The constructor takes over C-contiguous arrays and makes them read-only, so that a kernel
    needs one signature for all batches.
    """

    __slots__ = ("keys", "offsets", "payloads", "vectors")

    def __init__(
        self, keys: Keys, vectors: Vectors, offsets: NDArray[np.uint32], payloads: bytes
    ) -> None:
        for column in (keys, vectors, offsets):
            column.setflags(write=False)
        self.keys = keys
        self.vectors = vectors
        self.offsets = offsets
        self.payloads = payloads

    @classmethod
    def from_payloads(
        cls, keys: Keys, vectors: Vectors, payloads: Sequence[bytes]
    ) -> "DescriptorBatch":
        offsets = np.fromiter(itertools.accumulate(map(len, payloads), initial=0), np.uint32)
        return cls(keys, vectors, offsets, b"".join(payloads))

    @classmethod
    def create_empty(cls, dimensions: int) -> "DescriptorBatch":
        return cls.from_payloads(decode_keys(b""), np.empty((0, dimensions), np.float32), ())

    @classmethod
    def concatenate(
        cls, batches: Iterable["DescriptorBatch"], dimensions: int
    ) -> "DescriptorBatch":
        parts = [batch for batch in batches if len(batch)]
        if len(parts) <= 1:
            return parts[0] if parts else cls.create_empty(dimensions)
        lengths = np.concatenate([[0], *(np.diff(part.offsets) for part in parts)])
        return cls(
            np.concatenate([part.keys for part in parts]),
            np.concatenate([part.vectors for part in parts]),
            lengths.cumsum().astype(np.uint32),
            b"".join(part.payloads for part in parts),
        )

    @classmethod
    def decode(cls, data: bytes, dimensions: int) -> "DescriptorBatch":
        """Return the batch that `data` encodes, safe to pass to a kernel, or raise ValueError."""
        if len(data) < _EMPTY_BATCH_BYTES:
            raise ValueError(f"batch of {len(data)} bytes is shorter than its header")
        version, encoded_dimensions, row_count = _HEADER.unpack_from(data)
        if version != FORMAT_VERSION or encoded_dimensions != dimensions:
            raise ValueError(
                f"batch has version={version}, dimensions={encoded_dimensions}; "
                f"expected version={FORMAT_VERSION}, dimensions={dimensions}"
            )
        vectors_start = _HEADER.size + row_count * KEY_BYTES
        offsets_start = vectors_start + row_count * dimensions * 4
        payloads_start = offsets_start + (row_count + 1) * _UINT32.size
        if payloads_start > len(data):
            raise ValueError(f"batch of {len(data)} bytes is too short for {row_count} rows")
        batch = cls(
            np.ndarray((row_count, KEY_BYTES), np.uint8, data, _HEADER.size),
            np.ndarray((row_count, dimensions), np.float32, data, vectors_start),
            np.ndarray(row_count + 1, np.uint32, data, offsets_start),
            bytes(data[payloads_start:]),
        )
        if not _are_columns_valid(batch.vectors, batch.offsets, len(batch.payloads)):
            raise ValueError(f"batch of {row_count} rows has an invalid offset or coordinate")
        return batch

    def encode(self) -> bytes:
        header = _HEADER.pack(FORMAT_VERSION, self.vectors.shape[1], len(self))
        return b"".join(
            (header, self.keys.data, self.vectors.data, self.offsets.data, self.payloads)
        )

    def __len__(self) -> int:
        return len(self.keys)

    @property
    def byte_count(self) -> int:
        """The length of `encode()`."""
        return _EMPTY_BATCH_BYTES + len(self) * self._fixed_row_bytes + len(self.payloads)

    @property
    def _fixed_row_bytes(self) -> int:
        return KEY_BYTES + int(self.vectors.shape[1]) * 4 + _UINT32.size

    def get_key(self, index: int) -> bytes:
        return bytes(self.keys[index].data)

    def get_payload(self, index: int) -> bytes:
        index = range(len(self))[index]
        return self.payloads[self.offsets[index] : self.offsets[index + 1]]

    def take(self, indices: Sequence[int] | NDArray[np.integer[Any]]) -> "DescriptorBatch":
        rows = np.asarray(indices, np.intp)
        starts, stops = self.offsets[:-1][rows], self.offsets[1:][rows]
        offsets, payloads = _gather_spans(np.frombuffer(self.payloads, np.uint8), starts, stops)
        keys, vectors = self.keys.take(rows, 0), self.vectors.take(rows, 0)
        return DescriptorBatch(keys, vectors, offsets, payloads.tobytes())

    def slice(self, start: int, stop: int) -> "DescriptorBatch":
        rows = range(len(self))[start:stop]
        if len(rows) == len(self):
            return self
        start, stop = rows.start, rows.start + len(rows)
        offsets = self.offsets[start : stop + 1]
        return DescriptorBatch(
            self.keys[start:stop],
            self.vectors[start:stop],
            offsets - offsets[0],
            self.payloads[offsets[0] : offsets[-1]],
        )

    def split(self, max_bytes: int) -> Iterator["DescriptorBatch"]:
        """Yield consecutive non-empty parts, each a single row or at most `max_bytes` encoded."""
        if len(self) and self.byte_count <= max_bytes:
            yield self
            return
        bytes_before = self.offsets + np.arange(len(self) + 1) * self._fixed_row_bytes
        start = 0
        while start < len(self):
            limit = bytes_before[start] + max_bytes - _EMPTY_BATCH_BYTES
            stop = max(start + 1, int(bytes_before.searchsorted(limit, "right")) - 1)
            yield self.slice(start, stop)
            start = stop


@compile_kernel()
def _are_columns_valid(vectors: Vectors, offsets: NDArray[np.uint32], payload_bytes: int) -> bool:
    is_valid = offsets[0] == 0 and offsets[-1] == payload_bytes
    for row in range(len(vectors)):
        is_valid &= offsets[row] <= offsets[row + 1] <= offsets[row] + MAX_PAYLOAD_BYTES
        for axis in range(vectors.shape[1]):
            is_valid &= abs(vectors[row, axis]) <= MAX_MAGNITUDE
    return bool(is_valid)


@compile_kernel()
def _gather_spans(
    data: NDArray[np.uint8], starts: NDArray[np.uint32], stops: NDArray[np.uint32]
) -> tuple[NDArray[np.uint32], NDArray[np.uint8]]:
    """Return the offsets of the spans in their concatenation, and that concatenation."""
    offsets = np.zeros(len(starts) + 1, np.uint32)
    for index in range(len(starts)):
        offsets[index + 1] = offsets[index] + stops[index] - starts[index]
    gathered = np.empty(offsets[-1], np.uint8)
    for index in range(len(starts)):
        source, target = data[starts[index] :], gathered[offsets[index] : offsets[index + 1]]
        for position in range(len(target)):
            target[position] = source[position]
    return offsets, gathered


def build_batch(
    manifest: Manifest,
    publisher: str,
    vectors: object,
    sources: Sequence[str],
    metadata: Sequence[dict[str, Any] | None] | None = None,
) -> DescriptorBatch:
    """Validate and canonicalise descriptors and compute their keys. Rows keep their order."""
    validate_publisher(publisher)
    stored = canonicalize_vectors(vectors, manifest.dimensions, manifest.metric)
    if metadata is None:
        metadata = [None] * len(stored)
    if not len(stored) == len(sources) == len(metadata):
        raise InvalidRequestError(
            "vectors, sources and metadata must have equal lengths, "
            f"got {len(stored)}, {len(sources)} and {len(metadata)}"
        )
    encoded_sources: list[bytes] = []
    payloads: list[bytes] = []
    try:
        for source, row_metadata in zip(sources, metadata, strict=True):
            encoded_sources.append(validate_source(source))
            payloads.append(encode_payload(publisher, source, encode_metadata(row_metadata)))
    except InvalidRequestError as error:
        raise InvalidRequestError(f"row {len(payloads)}: {error}") from None
    curve_indices = encode_vectors(build_grid(manifest), stored)
    digests = _compute_digests(publisher.encode(), encoded_sources, stored)
    keys = np.concatenate((curve_indices, digests), axis=1)
    return DescriptorBatch.from_payloads(keys, stored, payloads)


def _compute_digests(publisher: bytes, sources: list[bytes], vectors: Vectors) -> NDArray[np.uint8]:
    """Hash each row's publisher, source and vector, each prefixed with its u32 length in bytes."""
    pack_length = _UINT32.pack
    vector_bytes = vectors.shape[1] * vectors.itemsize
    vector_prefix = pack_length(vector_bytes)
    encoded_vectors = vectors.reshape(-1).view(f"V{vector_bytes}").tolist()
    initial = hashlib.blake2b(pack_length(len(publisher)) + publisher, digest_size=DIGEST_BYTES)
    digests = []
    for source, vector in zip(sources, encoded_vectors, strict=True):
        state = initial.copy()
        state.update(b"".join((pack_length(len(source)), source, vector_prefix, vector)))
        digests.append(state.digest())
    return np.frombuffer(b"".join(digests), np.uint8).reshape(-1, DIGEST_BYTES)
