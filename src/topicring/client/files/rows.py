"""Validated rows, and the check that a file gives each descriptor only one metadata value."""

from array import array
from collections.abc import Sequence

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from topicring.client.files.formats import InvalidFileError
from topicring.model.vectors import Vectors

# A source, the bytes of its canonical float32 vector, and its metadata as JSON. For one publisher,
# the first two determine the id, so comparing descriptors needs no Hilbert encoding.
Row = tuple[str, bytes, bytes]


def pack_vectors(vectors: Vectors) -> list[bytes]:
    packed: list[bytes] = vectors.reshape(-1).view(f"V{vectors[0].nbytes}").tolist()
    return packed


def unpack_vector(vector: bytes) -> Sequence[float]:
    return array("f", vector)


def is_same_metadata(first: bytes, second: bytes) -> bool:
    """Ignore key order. Unlike a comparison of dicts, distinguish 1, 1.0 and true."""
    return first == second or _sort_keys(first) == _sort_keys(second)


def _sort_keys(metadata: bytes) -> bytes:
    return msgspec.json.encode(msgspec.json.decode(metadata), order="sorted")


class ConflictDetector:
    """Batches are written concurrently, so either of two conflicting rows could take effect.

    It keeps hashes instead of rows: 32 bytes for each row.
    """

    def __init__(self) -> None:
        self._identities = bytearray()
        self._metadata_hashes = array("Q")
        self._row_numbers = array("Q")

    def add_rows(self, row_numbers: Sequence[int], rows: Sequence[Row]) -> None:
        self._row_numbers.extend(row_numbers)
        for source, vector, metadata in rows:
            self._identities += xxh3_128_digest(vector + source.encode())
            self._metadata_hashes.append(xxh3_64_intdigest(metadata))

    def check_conflicts(self) -> None:
        identities = np.frombuffer(self._identities, "S16")
        order = identities.argsort(kind="stable")
        identities, hashes = identities[order], np.asarray(self._metadata_hashes)[order]
        is_conflict = (identities[1:] == identities[:-1]) & (hashes[1:] != hashes[:-1])
        if is_conflict.any():
            start = int(is_conflict.argmax())
            first, second = (self._row_numbers[index] for index in order[start : start + 2])
            raise InvalidFileError(
                f"rows {first} and {second} have the same source and vector "
                "but different metadata; remove one"
            )
