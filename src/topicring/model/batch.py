"""Descriptors in columns: the form in which they are routed, logged and stored.

The encoding is little-endian: a header (u16 format version, u16 dimensions, u32 row count), the
keys, the float32 vectors, row count + 1 u32 payload offsets, and the payloads.
"""

import bisect
import itertools
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from topicring.curve.hilbert import encode_vector_data
from topicring.curve.interval import CURVE_BYTES, KEY_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.model import error_texts
from topicring.model.descriptor import (
    MAX_PAYLOAD_BYTES,
    compute_digests,
    encode_metadata,
    encode_payload,
    validate_publisher,
    validate_source,
)
from topicring.model.errors import InvalidRequestError
from topicring.model.grid import build_grid
from topicring.model.keys import Indices, Keys, decode_keys
from topicring.model.manifest import Manifest
from topicring.model.vectors import (
    MAX_MAGNITUDE,
    Vectors,
    canonicalize_vectors,
    encode_vector,
)

FORMAT_VERSION = 1
PAYLOAD_DIGEST_BYTES = 8
# It ends a sealed payload, after the digest of the original one: see `index.sealing`.
SEALED_SUFFIX = b"\0SL\0"

_SUFFIX_BYTES = np.frombuffer(SEALED_SUFFIX, np.uint8)
_HEADER = struct.Struct("<HHI")
_UINT32 = struct.Struct("<I")
_SPAN = struct.Struct("<II")
_EMPTY_BATCH_BYTES = _HEADER.size + _UINT32.size


class DescriptorBatch(msgspec.Struct, frozen=True, gc=False):
    """Immutable rows. Row i's payload is `payloads[offsets[i] : offsets[i + 1]]`.

    The columns are bytes, and become read-only arrays only on request: most batches have one row,
    and with cold caches one NumPy call costs more than decoding it.
    """

    dimensions: int
    key_data: bytes
    vector_data: bytes
    offset_data: bytes
    payloads: bytes

    @classmethod
    def from_arrays(
        cls, keys: Keys, vectors: Vectors, offsets: NDArray[np.uint32], payloads: bytes
    ) -> "DescriptorBatch":
        return cls(vectors.shape[1], keys.tobytes(), vectors.tobytes(), offsets.tobytes(), payloads)

    @classmethod
    def from_digests(cls, key_data: bytes, digests: bytes) -> "DescriptorBatch":
        """Return rows without a vector, whose payloads are those of `compute_payload_digests`."""
        offsets = np.arange(0, len(digests) + 1, PAYLOAD_DIGEST_BYTES, dtype=np.uint32)
        return cls(0, key_data, b"", offsets.tobytes(), digests)

    @classmethod
    def create_empty(cls, dimensions: int) -> "DescriptorBatch":
        return cls(dimensions, b"", b"", _UINT32.pack(0), b"")

    @classmethod
    def concatenate(
        cls, batches: Iterable["DescriptorBatch"], dimensions: int
    ) -> "DescriptorBatch":
        parts = [batch for batch in batches if len(batch)]
        if len(parts) <= 1:
            return parts[0] if parts else cls.create_empty(dimensions)
        starts = b"".join(part.offset_data[: -_UINT32.size] for part in parts)
        stops = b"".join(part.offset_data[_UINT32.size :] for part in parts)
        lengths = np.frombuffer(stops, np.uint32) - np.frombuffer(starts, np.uint32)
        return cls(
            dimensions,
            b"".join(part.key_data for part in parts),
            b"".join(part.vector_data for part in parts),
            _UINT32.pack(0) + lengths.cumsum(dtype=np.uint32).tobytes(),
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
            dimensions,
            data[_HEADER.size : vectors_start],
            data[vectors_start:offsets_start],
            data[offsets_start:payloads_start],
            data[payloads_start:],
        )
        if not _are_columns_valid(batch.vector_data, batch.offset_data, len(batch.payloads)):
            raise ValueError(f"batch of {row_count} rows has an invalid offset or coordinate")
        return batch

    def encode(self) -> bytes:
        header = _HEADER.pack(FORMAT_VERSION, self.dimensions, len(self))
        return b"".join((header, self.key_data, self.vector_data, self.offset_data, self.payloads))

    def __len__(self) -> int:
        return len(self.key_data) // KEY_BYTES

    @property
    def keys(self) -> Keys:
        return decode_keys(self.key_data)

    @property
    def vectors(self) -> Vectors:
        return np.frombuffer(self.vector_data, np.float32).reshape(-1, self.dimensions)

    @property
    def offsets(self) -> NDArray[np.uint32]:
        return np.frombuffer(self.offset_data, np.uint32)

    @property
    def byte_count(self) -> int:
        """The length of `encode()`."""
        fixed_bytes = len(self.key_data) + len(self.vector_data) + len(self.offset_data)
        return _HEADER.size + fixed_bytes + len(self.payloads)

    @property
    def _fixed_row_bytes(self) -> int:
        return KEY_BYTES + self.dimensions * 4 + _UINT32.size

    def get_key(self, index: int) -> bytes:
        start = range(0, len(self.key_data), KEY_BYTES)[index]
        return self.key_data[start : start + KEY_BYTES]

    def get_payload_span(self, index: int) -> tuple[int, int]:
        return _SPAN.unpack_from(self.offset_data, index * _UINT32.size)

    def take(self, indices: Sequence[int] | NDArray[np.integer[Any]]) -> "DescriptorBatch":
        rows = np.asarray(indices, np.intp)
        starts, stops = self.offsets[:-1][rows], self.offsets[1:][rows]
        offsets, payloads = _gather_spans(np.frombuffer(self.payloads, np.uint8), starts, stops)
        keys, vectors = self.keys.take(rows, 0), self.vectors.take(rows, 0)
        return DescriptorBatch.from_arrays(keys, vectors, offsets, payloads.tobytes())

    def slice(self, start: int, stop: int) -> "DescriptorBatch":
        rows = range(len(self))[start:stop]
        if len(rows) == len(self):
            return self
        start, stop = rows.start, rows.start + len(rows)
        offsets = self.offsets[start : stop + 1]
        vector_bytes = self.dimensions * 4
        return DescriptorBatch(
            self.dimensions,
            self.key_data[start * KEY_BYTES : stop * KEY_BYTES],
            self.vector_data[start * vector_bytes : stop * vector_bytes],
            (offsets - offsets[0]).tobytes(),
            self.payloads[offsets[0] : offsets[-1]],
        )

    def split(self, max_bytes: int) -> Iterator["DescriptorBatch"]:
        """Yield consecutive non-empty parts, each a single row or at most `max_bytes` encoded."""
        return itertools.starmap(self.slice, itertools.pairwise(self.find_cuts(max_bytes)))

    def find_cuts(
        self, max_bytes: int, order: Indices | None = None, preferred_cuts: Sequence[int] = ()
    ) -> list[int]:
        """Return the first row of each part of `split`, and then the row count.

        With `order`, the result is that of `take(order)`. A part that contains any of the ascending
        `preferred_cuts` ends at the last one, unless it can hold all remaining rows.
        """
        row_count = len(self if order is None else order)
        if row_count and self.byte_count <= max_bytes:
            return [0, row_count]
        row_bytes = np.diff(self.offsets).astype(np.int64) + self._fixed_row_bytes
        bytes_before = np.append(0, (row_bytes if order is None else row_bytes[order]).cumsum())
        cuts = [0]
        while (start := cuts[-1]) < row_count:
            limit = bytes_before[start] + max_bytes - _EMPTY_BATCH_BYTES
            stop = max(start + 1, int(bytes_before.searchsorted(limit, "right")) - 1)
            index = bisect.bisect_right(preferred_cuts, stop) - 1
            if stop < row_count and index >= 0 and preferred_cuts[index] > start:
                stop = preferred_cuts[index]
            cuts.append(stop)
        return cuts


@bind_on_first_call
@compile_kernel()
def _are_columns_valid(vector_data: bytes, offset_data: bytes, payload_bytes: int) -> bool:
    coordinates = np.frombuffer(vector_data, np.float32)
    offsets = np.frombuffer(offset_data, np.uint32)
    is_valid = offsets[0] == 0 and offsets[-1] == payload_bytes
    for row in range(len(offsets) - 1):
        is_valid &= offsets[row] <= offsets[row + 1] <= offsets[row] + MAX_PAYLOAD_BYTES
    for index in range(len(coordinates)):
        is_valid &= abs(coordinates[index]) <= MAX_MAGNITUDE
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


def compute_payload_digests(rows: DescriptorBatch) -> bytes:
    """Return the little-endian XXH3-64 of each payload. A key already determines its vector."""
    payloads, spans = rows.payloads, itertools.pairwise(memoryview(rows.offset_data).cast("I"))
    if 0 not in payloads:  # No JSON has this byte of `SEALED_SUFFIX`.
        return b"".join([xxh3_64_digest(payloads[start:stop])[::-1] for start, stop in spans])
    digests, unsealed_rows = _read_sealed_digests(payloads, rows.offset_data)
    for row in unsealed_rows.tolist():
        start, stop = _SPAN.unpack_from(rows.offset_data, row * _UINT32.size)
        digests[row] = xxh3_64_intdigest(payloads[start:stop])
    return digests.tobytes()


@bind_on_first_call
@compile_kernel()
def _read_sealed_digests(payloads: bytes, offset_data: bytes) -> tuple[NDArray[np.uint64], Indices]:
    """Return the digest of each sealed payload, and the rows of the other ones."""
    data, offsets = np.frombuffer(payloads, np.uint8), np.frombuffer(offset_data, np.uint32)
    digests, is_unsealed = (
        np.zeros(len(offsets) - 1, np.uint64),
        np.ones(len(offsets) - 1, np.bool_),
    )
    for row in range(len(digests)):
        suffix_start = np.int64(offsets[row + 1]) - len(_SUFFIX_BYTES)
        start = suffix_start - PAYLOAD_DIGEST_BYTES
        if start >= offsets[row]:
            is_unsealed[row] = False
            for index in range(len(_SUFFIX_BYTES)):
                is_unsealed[row] |= data[suffix_start + index] != _SUFFIX_BYTES[index]
            for index in range(PAYLOAD_DIGEST_BYTES):
                digests[row] |= np.uint64(data[start + index]) << np.uint64(8 * index)
    return digests, np.flatnonzero(is_unsealed)


def build_batch(
    manifest: Manifest,
    publisher: str | Sequence[str],
    vectors: object,
    sources: Sequence[str],
    metadata: Sequence[dict[str, Any] | None] | None = None,
) -> DescriptorBatch:
    """Validate and canonicalise descriptors and compute their keys. Rows keep their order.

    `publisher` is one name for all rows, or one for each row.
    """
    publishers = [publisher] * len(sources) if isinstance(publisher, str) else publisher
    for name in set(publishers):
        validate_publisher(name)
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
        for name, source, row_metadata in zip(publishers, sources, metadata, strict=True):
            encoded_sources.append(validate_source(source))
            payloads.append(encode_payload(name, source, encode_metadata(row_metadata)))
    except InvalidRequestError as error:
        raise error_texts.build_row_error(len(payloads), error) from None
    vector_data = stored.tobytes()
    keys = _compute_keys(manifest, publishers, encoded_sources, vector_data)
    offsets = np.fromiter(itertools.accumulate(map(len, payloads), initial=0), np.uint32).tobytes()
    return DescriptorBatch(manifest.dimensions, keys, vector_data, offsets, b"".join(payloads))


def build_row(
    manifest: Manifest, publisher: str, vector: object, source: str, metadata: dict[str, Any] | None
) -> DescriptorBatch:
    """Like `build_batch` for one descriptor. An error names only the field."""
    validate_publisher(publisher)
    vector_data = encode_vector(vector, manifest.dimensions, manifest.metric)
    key = _compute_keys(manifest, [publisher], [validate_source(source)], vector_data)
    payload = encode_payload(publisher, source, encode_metadata(metadata))
    offsets = _SPAN.pack(0, len(payload))
    return DescriptorBatch(manifest.dimensions, key, vector_data, offsets, payload)


def _compute_keys(
    manifest: Manifest, publishers: Sequence[str], sources: list[bytes], vector_data: bytes
) -> bytes:
    """Return each row's curve index and digest."""
    curve_indices = encode_vector_data(build_grid(manifest), vector_data)
    parts: list[bytes] = []
    for row, digest in enumerate(compute_digests(publishers, sources, vector_data)):
        parts += curve_indices[row * CURVE_BYTES : (row + 1) * CURVE_BYTES], digest
    return b"".join(parts)
