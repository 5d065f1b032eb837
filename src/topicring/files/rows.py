"""Validated rows, a temporary file that holds them, and a table that compares them by hashes."""

import bisect
import struct
from array import array
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from topicring.curve.interval import CURVE_BYTES
from topicring.files.formats import InvalidFileError
from topicring.files.metadata import is_same_json
from topicring.files.spilling import Entries, ScratchFile
from topicring.model import api
from topicring.model.descriptor import compute_digests, encode_payload
from topicring.model.encoder import TEXT_DIGEST_FIELD
from topicring.model.vectors import Vectors

Indices = NDArray[np.intp]
Locations = NDArray[np.uint64]  # Each is the offset of a row in its file, and then its length.
NO_MATCH = -1

ROW_ENTRY = np.dtype(
    [
        ("identity", "S16"),  # The end of the id, which needs no grid.
        ("source", "u8"),  # A hash of the publisher and the source.
        ("digest", "u8"),  # Of the payload, as the peers list it.
        ("location", "u8"),
    ]
)
_LENGTH_BITS = 24
_CHUNK_ROW_COUNT = 10_000


class Row(msgspec.Struct, array_like=True, gc=False):
    number: int  # In the file; 0 for a published descriptor.
    id: str | None  # Known for a published or exported descriptor.
    publisher: str
    source: str
    vector: bytes  # Canonical float32.
    metadata: bytes  # JSON.
    identity: bytes = b""  # As in ROW_ENTRY, if it has been computed.
    text: str = ""  # Of the text columns, until the row has its vector.
    text_digest: str = ""


_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(Row)


def pack_vectors(vectors: Vectors) -> list[bytes]:
    packed: list[bytes] = vectors.reshape(-1).view(f"V{vectors[0].nbytes}").tolist()
    return packed


def unpack_vector(vector: bytes) -> Sequence[float]:
    return array("f", vector)


def convert_published_row(item: api.Descriptor) -> Row:
    vector = struct.pack(f"{len(item.vector)}f", *item.vector)
    metadata, identity = msgspec.json.encode(item.metadata), bytes.fromhex(item.id)[CURVE_BYTES:]
    digest = str(item.metadata.get(TEXT_DIGEST_FIELD, ""))
    return Row(0, item.id, item.publisher, item.source, vector, metadata, identity, "", digest)


def hash_source(source: str) -> int:
    return xxh3_64_intdigest(source.encode("utf-8", "surrogatepass"))


def _remove_text_digest(row: Row) -> bytes:
    return row.metadata.replace(row.text_digest.encode(), b"") if row.text_digest else row.metadata


def compute_identities(rows: Sequence[Row], publishers: list[str]) -> list[bytes]:
    sources = [row.source.encode() for row in rows]
    return compute_digests(publishers, sources, b"".join([row.vector for row in rows]))


class EncodedRows(NamedTuple):
    data: bytes
    entries: Entries  # The ROW_ENTRY of each row, with its location in `data`.
    number_offset: int = 0  # Is added to each `Row.number`.


def encode_rows(rows: Sequence[Row]) -> EncodedRows:
    encoded_rows = list(map(_ENCODER.encode, rows))
    identities = [row.identity for row in rows]
    if not all(identities):
        identities = compute_identities(rows, [row.publisher for row in rows])
    lengths = np.fromiter(map(len, encoded_rows), np.uint64, len(rows))
    for index in np.flatnonzero(lengths >> np.uint64(_LENGTH_BITS)).tolist():
        raise InvalidFileError(f"row {rows[index].number} has over 16 MiB of text; shorten it")
    entries = np.empty(len(rows), ROW_ENTRY)
    entries["identity"] = np.frombuffer(b"".join(identities), "S16")
    entries["source"] = [
        xxh3_64_intdigest(f"{row.publisher} {row.source}".encode()) for row in rows
    ]
    entries["digest"] = [
        xxh3_64_intdigest(encode_payload(row.publisher, row.source, row.metadata)) for row in rows
    ]
    entries["location"] = (lengths.cumsum() - lengths) << np.uint64(_LENGTH_BITS) | lengths
    return EncodedRows(b"".join(encoded_rows), entries)


def get_lengths(locations: Locations) -> Locations:
    return locations & np.uint64((1 << _LENGTH_BITS) - 1)


class RowFile(ScratchFile):
    def __init__(self) -> None:
        super().__init__()
        self._starts: list[int] = []  # Of the results of `encode_rows`.
        self._number_offsets: list[int] = []

    def append_rows(self, rows: EncodedRows) -> Entries:
        """Return the ROW_ENTRY of each row."""
        start, entries = self.append_data(rows.data), rows.entries.copy()
        if self._number_offsets[-1:] != [rows.number_offset]:
            self._starts.append(start)
            self._number_offsets.append(rows.number_offset)
        entries["location"] += np.uint64(start << _LENGTH_BITS)
        return entries

    def read_row(self, location: int) -> Row:
        offset, length = divmod(location, 1 << _LENGTH_BITS)
        row = _DECODER.decode(self.read_data(offset, length))
        row.number += self._number_offsets[bisect.bisect(self._starts, offset) - 1]
        return row

    def read_rows(self, locations: Locations) -> Iterator[Row]:
        for start in range(0, len(locations), _CHUNK_ROW_COUNT):
            yield from map(self.read_row, locations[start : start + _CHUNK_ROW_COUNT].tolist())


class RowTable:
    """Some rows of a `RowFile`, or those of its own, with 40 bytes of memory for each."""

    def __init__(self, file: RowFile | None = None, entries: Entries | None = None) -> None:
        self._file = file or RowFile()
        self._entry_data = bytearray(b"" if entries is None else entries.tobytes())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __len__(self) -> int:
        return len(self._entry_data) // ROW_ENTRY.itemsize

    def close(self) -> None:
        self._file.close()

    @property
    def entries(self) -> Entries:
        """The ROW_ENTRY of each row. No row can be appended while the result exists."""
        return np.frombuffer(self._entry_data, ROW_ENTRY)

    def append_rows(self, rows: EncodedRows) -> None:
        self._entry_data += self._file.append_rows(rows).tobytes()

    def read_row(self, index: int) -> Row:
        return self._file.read_row(int(self.entries["location"][index]))

    def read_rows(self, indices: Indices) -> Iterator[Row]:
        return self._file.read_rows(self.entries["location"][indices])

    def find_distinct_rows(self) -> Indices:
        """Return the last row of each descriptor. Refuse two that differ in their metadata.

        Texts that the model does not distinguish differ only in their digests. Of their rows, the
        one with the smallest is returned, so the order of the file does not matter.
        """
        order = self.entries["identity"].argsort(kind="stable")
        identities, digests = self.entries["identity"][order], self.entries["digest"][order]
        is_repeated = identities[:-1] == identities[1:]
        equivalent_identities = set()
        for position in np.flatnonzero(is_repeated & (digests[:-1] != digests[1:])):
            first, second = map(self.read_row, order[position : position + 2])
            if not is_same_json(*map(_remove_text_digest, (first, second))):
                raise InvalidFileError(
                    f"rows {first.number} and {second.number} have the same source and vector "
                    "but different metadata; remove one"
                )
            if first.text_digest != second.text_digest:
                equivalent_identities.add(identities[position])
        is_last = np.ones(len(self), np.bool_)
        is_last[order[:-1][is_repeated]] = False
        for identity in equivalent_identities:
            indices = order[
                identities.searchsorted(identity) : identities.searchsorted(identity, "right")
            ]
            is_last[indices] = False
            is_last[min(indices, key=lambda index: self.read_row(index).text_digest)] = True
        return np.flatnonzero(is_last)

    def find_identical_rows(self, other: "RowTable", other_indices: Indices) -> Indices:
        """Return the index here of the descriptor in each given row of `other`, or NO_MATCH."""
        if not len(self):
            return np.full(len(other_indices), NO_MATCH)
        order = self.entries["identity"].argsort()
        identities = self.entries["identity"][order]
        targets = other.entries["identity"][other_indices]
        positions = np.minimum(identities.searchsorted(targets), len(self) - 1)
        return np.where(identities[positions] == targets, order[positions], NO_MATCH)
