"""The vectors of a file's texts: the published one while a text is unchanged, or else a new one."""

import sqlite3
from collections.abc import Iterable, Sequence

import msgspec

from topicring.client.sync_client import Client
from topicring.encoder.encoder import load_encoder
from topicring.files.formats import ProgressCallback
from topicring.files.rows import Row, convert_published_row, pack_vectors
from topicring.model import api
from topicring.model.encoder import TEXT_DIGEST_FIELD, EncoderSpec
from topicring.model.errors import TopicringError
from topicring.model.vectors import canonicalize_vectors

# A file of at most this many rows looks up each source, and does not list its whole publisher.
_MAX_LOOKUP_COUNT = 20
_PROGRESS_ROW_COUNT = 1_000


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

    def add_vectors(self, rows: Sequence[Row]) -> None:
        """Replace each row's text with its vector. Load the model only if a text is new."""
        keys = [_format_key(row.publisher, row.source, row.text_digest) for row in rows]
        pairs = zip(keys, rows, strict=True)
        if new_texts := {key: row.text for key, row in pairs if not self._read_vector(key)}:
            vectors = load_encoder(self._spec).embed_texts(list(new_texts.values()))
            vectors = canonicalize_vectors(vectors, vectors.shape[1], "cosine")
            self._save_vectors(zip(new_texts, pack_vectors(vectors), strict=True))
            self.embedded_count += len(new_texts)
        for key, row in zip(keys, rows, strict=True):
            row.vector, row.text, row.identity = self._read_vector(key), "", b""

    def keep_vectors(self, published_rows: Iterable[Row]) -> None:
        """Have `add_vectors` reuse the vectors of these descriptors for their texts."""
        for row in published_rows:
            if digest := msgspec.json.decode(row.metadata).get(TEXT_DIGEST_FIELD):
                self._save_vectors([(_format_key(row.publisher, row.source, digest), row.vector)])

    def fetch_published_vectors(self, rows: list[Row], on_progress: ProgressCallback) -> None:
        """Call `keep_vectors` for at least the descriptors of the sources of `rows`."""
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
            self.keep_vectors([convert_published_row(item)])
            if count % _PROGRESS_ROW_COUNT == 0:
                on_progress("Listing", count, None)

    def _save_vectors(self, pairs: Iterable[tuple[str, bytes]]) -> None:
        try:
            self._database.executemany("INSERT OR IGNORE INTO vectors VALUES (?, ?)", pairs)
        except sqlite3.OperationalError as error:
            raise TopicringError(
                f"cannot store the vectors in a temporary file: {error}; nothing was written. "
                "Set TMPDIR to another directory"
            ) from error

    def _read_vector(self, key: str) -> bytes:
        found = self._database.execute("SELECT vector FROM vectors WHERE key = ?", [key]).fetchone()
        return found[0] if found else b""


def _format_key(publisher: str, source: str, digest: object) -> str:
    return f"{publisher} {digest} {source}"
