"""The publishers' catalogs of a re-harvest, and the history of their rows.

A *row* is one vector of a source, and so one descriptor. An edit gives a row a new revision, and a
move replaces it with a new row. The metadata names both, so any benchmark instance can check a hit.
"""

import math
import re
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.bench.rows import derive_metadata, format_slug
from topicring.bench.workload import DIMENSIONS, Vectors, generate_stream_vector
from topicring.curve.interval import KEY_BYTES
from topicring.model.api import RegisterRequest

Indexes = NDArray[np.int64]

ABSENT = -1  # The row of a source that has no descriptor, and the revision of a deleted row.
_SOURCE = re.compile(r"https://harvest\.example/catalogs/([0-9a-f]{12})/[a-z-]+/([0-9]{11})")


class Changes(msgspec.Struct):
    """The rows that one request gave these revisions, at a time between the two others."""

    rows: Indexes
    revisions: Indexes
    sent_at: float
    acknowledged_at: float = math.inf


class Catalog:
    """One publisher's sources. The arrays are indexed by source."""

    def __init__(self, stream_id: int, source_count: int) -> None:
        self.stream_id = stream_id
        self.rows: Indexes = np.full(source_count, ABSENT, np.int64)
        self.revisions: Indexes = np.zeros(source_count, np.int64)
        self.ids = np.zeros((source_count, KEY_BYTES), np.uint8)
        self.row_sources: list[int] = []  # The source index of every row so far.
        self.changes: list[Changes] = []

    def assign_rows(self, sources: Indexes) -> None:
        self.rows[sources] = len(self.row_sources) + np.arange(len(sources))
        self.revisions[sources] = 0
        self.row_sources += sources.tolist()

    def list_ids(self, sources: Indexes) -> list[str]:
        return self.ids[sources].tobytes().hex(" ", KEY_BYTES).split()

    def record_ids(self, sources: Indexes, ids: list[str]) -> None:
        data = bytes.fromhex("".join(ids))
        self.ids[sources] = np.frombuffer(data, np.uint8).reshape(-1, KEY_BYTES)

    def build_descriptors(self, profile: str, sources: Indexes) -> list[RegisterRequest]:
        rows, revisions = self.rows[sources], self.revisions[sources].tolist()
        vectors = self.derive_vectors(profile, rows).tolist()
        urls = [format_harvest_source(self.stream_id, index) for index in sources.tolist()]
        metadata = map(derive_harvest_metadata, urls, rows.tolist(), revisions)
        return list(map(RegisterRequest, vectors, urls, metadata))

    def derive_vectors(self, profile: str, rows: Indexes) -> Vectors:
        vectors = [generate_stream_vector(profile, self.stream_id, row) for row in rows.tolist()]
        return np.array(vectors, np.float32).reshape(-1, DIMENSIONS)


def format_harvest_source(stream_id: int, index: int) -> str:
    """Return a source of 100 characters."""
    prefix = f"https://harvest.example/catalogs/{stream_id:012x}"
    return f"{prefix}/{format_slug(f'{prefix}{index}')}/{index:011d}"


def parse_harvest_source(source: str) -> tuple[int, int] | None:
    """Return the stream id and the index of a harvested source; None for any other."""
    match = _SOURCE.fullmatch(source)
    return match and (int(match[1], 16), int(match[2]))


def derive_harvest_metadata(source: str, row: int, revision: int) -> dict[str, Any]:
    metadata = derive_metadata(f"{source}#{row}.{revision}", "realistic") or {}
    return metadata | {"row": row, "revision": revision}
