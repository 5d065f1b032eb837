"""The vectors of a file's texts: the published one while a text is unchanged, or else a new one."""

import itertools
import sqlite3
from collections.abc import Iterable, Iterator, Sequence

from topicring.encoder.encoder import load_encoder, unload_encoder
from topicring.files.formats import ProgressCallback
from topicring.files.rows import EncodedRows, Row, encode_rows, pack_vectors
from topicring.model.encoder import EncoderSpec
from topicring.model.errors import TopicringError
from topicring.model.vectors import canonicalize_vectors

_BATCH_ROW_COUNT = 500
_SAVE_EMBEDDED = "INSERT OR IGNORE INTO vectors VALUES (?, ?)"
# A program may copy a descriptor's metadata to another vector. Then neither is known as the text's.
_SAVE_PUBLISHED = (
    "INSERT INTO published VALUES (?, ?) "
    "ON CONFLICT DO UPDATE SET vector = x'' WHERE vector != excluded.vector"
)
_READ_VECTOR = (
    "SELECT coalesce((SELECT vector FROM vectors WHERE key = :key), "
    "(SELECT vector FROM published WHERE key = :key), x'')"
)


class TextVectors:
    def __init__(self, spec: EncoderSpec, database: sqlite3.Connection | None = None) -> None:
        """A later command that passes the same `database` does not embed the texts again."""
        self.embedded_count = 0
        self._spec = spec
        # By default a temporary file, with a bounded cache. It also gives repeated rows one vector.
        self._database = database or sqlite3.connect("")
        self._database.executescript(
            "CREATE TABLE IF NOT EXISTS vectors (key TEXT PRIMARY KEY, vector BLOB);"
            "CREATE TEMP TABLE IF NOT EXISTS published (key TEXT PRIMARY KEY, vector BLOB)"
        )

    def close(self) -> None:
        self._database.close()

    def keep_vectors(self, published_rows: Iterable[Row]) -> None:
        """Have `embed_rows` reuse the vectors of these descriptors for their texts."""
        rows = (row for row in published_rows if row.text_digest)
        self._save_vectors(_SAVE_PUBLISHED, ((_format_key(row), row.vector) for row in rows))

    def embed_rows(
        self, rows: Iterator[Row], row_count: int, on_progress: ProgressCallback
    ) -> Iterator[EncodedRows]:
        """Yield the rows with vectors in place of texts. Load the model only if a text is new."""
        for start in range(0, row_count, _BATCH_ROW_COUNT):
            on_progress("Embedding", start, row_count)
            self._add_vectors(batch := list(itertools.islice(rows, _BATCH_ROW_COUNT)))
            yield encode_rows(batch)
        unload_encoder(self._spec)  # The comparison and the writes need its memory.

    def _add_vectors(self, rows: Sequence[Row]) -> None:
        keys = list(map(_format_key, rows))
        pairs = zip(keys, rows, strict=True)
        if new_texts := {key: row.text for key, row in pairs if not self._read_vector(key)}:
            vectors = load_encoder(self._spec).embed_texts(list(new_texts.values()))
            vectors = canonicalize_vectors(vectors, vectors.shape[1], "cosine")
            self._save_vectors(_SAVE_EMBEDDED, zip(new_texts, pack_vectors(vectors), strict=True))
            self.embedded_count += len(new_texts)
        for key, row in zip(keys, rows, strict=True):
            row.vector, row.text, row.identity = self._read_vector(key), "", b""

    def _save_vectors(self, statement: str, pairs: Iterable[tuple[str, bytes]]) -> None:
        try:
            with self._database:
                self._database.executemany(statement, pairs)
        except sqlite3.OperationalError as error:
            raise TopicringError(
                f"cannot store the vectors: {error}; nothing was written. "
                "Set TMPDIR, or for `harvest` XDG_CACHE_HOME, to another directory"
            ) from error

    def _read_vector(self, key: str) -> bytes:
        vector: bytes = self._database.execute(_READ_VECTOR, {"key": key}).fetchone()[0]
        return vector


def _format_key(row: Row) -> str:
    return f"{row.publisher} {row.text_digest} {row.source}"
