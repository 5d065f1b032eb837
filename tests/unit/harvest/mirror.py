"""`harvest` without peers: a dictionary holds the published rows."""

import contextlib
import io
import json
import sqlite3

from topicring.files.formats import ignore_progress
from topicring.files.rows import Row
from topicring.harvest.catalogs import FileCatalog, open_url
from topicring.harvest.datasets import RecordBuilder
from topicring.harvest.download import Downloader
from topicring.harvest.listing import Listing

BUILDER = RecordBuilder("en", 16_384)


def encode_document(document):
    return (document if isinstance(document, str) else json.dumps(document)).encode()


class Mirror:
    def __init__(self):
        self.metadata = {}  # By source.

    def harvest_url(self, url, database=None, downloader=None):
        catalog = open_url(url, downloader or Downloader(print), BUILDER)
        return self._harvest_catalog(catalog, database)

    def harvest_file(self, document, database=None):
        catalog = FileCatalog(io.BytesIO(encode_document(document)), BUILDER)
        return self._harvest_catalog(catalog, database)

    def _harvest_catalog(self, catalog, database):
        with contextlib.closing(sqlite3.connect(":memory:")) as default_database:
            listing, stream = Listing(catalog, database or default_database), io.BytesIO()
            listing.fetch_records("", ignore_progress)
            listing.write_rows(stream, lambda: set(self.metadata))
        rows = {
            row["source"]: row["metadata"]
            for row in map(json.loads, stream.getvalue().splitlines())
        }
        for source in sorted(self.metadata.keys() - rows.keys()):
            metadata = json.dumps(self.metadata[source]).encode()
            if listing.may_delete(Row(0, "", "portal", source, b"", metadata)):
                del self.metadata[source]
        self.metadata |= rows
        return listing
