"""The vectors of a file's texts: the published one while a text is unchanged, or else a new one."""

import sqlite3
import struct
from collections.abc import Iterable, Sequence

import numpy as np

from topicring.client.sync_client import Client
from topicring.encoder.encoder import load_encoder
from topicring.files.formats import ProgressCallback
from topicring.files.rows import Row, pack_vectors
from topicring.model import api
from topicring.model.encoder import TEXT_DIGEST_FIELD, EncoderSpec
from topicring.model.errors import TopicringError
from topicring.model.vectors import Vectors

# A file of at most this many rows looks up each source, and does not list its whole publisher.
_MAX_LOOKUP_COUNT = 20
_PROGRESS_ROW_COUNT = 1_000

RowText = tuple[Row, str, str]  # With its text, and that text's digest.


class TextVectors:
    def __init__(self, client: Client, spec: EncoderSpec) -> None:
        self.embedded_count = 0
        self._client = client
        self._spec = spec
        self._listed_publishers: set[str] = set()
        # A temporary file, with a bounded cache. It also gives repeated rows one vector.
        self._database = sqlite3.connect("")
        self._database.execute("CREATE TABLE vectors (key TEXT PRIMARY KEY, vector BLOB)")

    def close(self) -> None:
        self._database.close()

    def find_vectors(self, items: Sequence[RowText], on_progress: ProgressCallback) -> Vectors:
        """Return a vector for each item. Load the model only if a text is new."""
        keys = [_format_key(row.publisher, row.source, digest) for row, _, digest in items]
        try:
            self._fetch_published([row for row, _, _ in items], on_progress)
            new_texts = {
                key: text
                for key, (_, text, _) in zip(keys, items, strict=True)
                if not self._read_vector(key)
            }
            if new_texts:
                vectors = load_encoder(self._spec).embed_texts(list(new_texts.values()))
                self._save_vectors(zip(new_texts, pack_vectors(vectors), strict=True))
                self.embedded_count += len(new_texts)
            data = b"".join(map(self._read_vector, keys))
        except sqlite3.OperationalError as error:
            raise TopicringError(
                f"cannot store the vectors in a temporary file: {error}; nothing was written. "
                "Set TMPDIR to another directory"
            ) from error
        return np.frombuffer(data, np.float32).reshape(len(items), -1)

    def _fetch_published(self, rows: list[Row], on_progress: ProgressCallback) -> None:
        unlisted = [row for row in rows if row.publisher not in self._listed_publishers]
        if len(rows) <= _MAX_LOOKUP_COUNT:
            for row in unlisted:
                self._save_descriptors(
                    self._client.list_descriptors(publisher=row.publisher, source=row.source),
                    on_progress,
                )
            return
        for publisher in {row.publisher for row in unlisted}:
            self._save_descriptors(self._client.list_descriptors(publisher=publisher), on_progress)
            self._listed_publishers.add(publisher)

    def _save_descriptors(
        self, descriptors: Iterable[api.Descriptor], on_progress: ProgressCallback
    ) -> None:
        for count, item in enumerate(descriptors, 1):
            if digest := item.metadata.get(TEXT_DIGEST_FIELD):
                vector = struct.pack(f"{len(item.vector)}f", *item.vector)
                self._save_vectors([(_format_key(item.publisher, item.source, digest), vector)])
            if count % _PROGRESS_ROW_COUNT == 0:
                on_progress("Listing", count, None)

    def _save_vectors(self, pairs: Iterable[tuple[str, bytes]]) -> None:
        self._database.executemany("INSERT OR IGNORE INTO vectors VALUES (?, ?)", pairs)

    def _read_vector(self, key: str) -> bytes:
        found = self._database.execute("SELECT vector FROM vectors WHERE key = ?", [key]).fetchone()
        return found[0] if found else b""


def _format_key(publisher: str, source: str, digest: object) -> str:
    return f"{publisher} {digest} {source}"
