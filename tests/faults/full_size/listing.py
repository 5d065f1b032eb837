"""A full listing in parallel segments, with the loaded rows reduced to a digest."""

import functools
import gc
import math
import random
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor

import msgspec
import numpy as np

from tests.faults.full_size.checker import LoadedRows
from tests.faults.full_size.digest import CHECKSUM_MODULUS, compute_checksum, parse_prefix
from tests.support.faults.history import Digest, History, Listing
from tests.support.faults.recorder import parse_row
from topicring.bench.rows import parse_loaded_source
from topicring.server.http.cursor import encode_cursor

SEGMENT_COUNT = 192
ID_DIGITS = 96
ATTEMPTS = 50
TIMEOUT_MS = 10_000


def fetch_document(urls, path):
    for _ in range(ATTEMPTS):
        try:
            with urllib.request.urlopen(random.choice(urls) + path, timeout=15) as response:
                return msgspec.json.decode(response.read())
        except OSError as error:
            last_error = error
    raise last_error


def fetch_listing(urls, process_count, shard_index, shard_count):
    """List every `shard_count`-th segment. The boundaries are the same on every host."""
    listing = Listing(start=time.monotonic(), status=200, digest=Digest(0, 0))
    prefixes = LoadedRows(SEGMENT_COUNT * 500).prefixes[500::500]
    starts = [f"{prefix:016x}".ljust(ID_DIGITS, "0") for prefix in (0, *prefixes)]
    shard = slice(shard_index, None, shard_count)
    fetch = functools.partial(fetch_segment, urls)
    with ProcessPoolExecutor(process_count, initializer=gc.disable) as pool:
        for rows, digest in pool.map(fetch, starts[shard], [*starts[1:], None][shard]):
            listing.rows += rows
            add_digest(listing.digest, digest)
    listing.end = time.monotonic()
    return listing


def merge_shards(histories):
    """Return one history whose listing spans those of `histories`, on the clock of the first."""
    header = histories[0].header
    merged = Listing(start=math.inf, end=-math.inf, status=200, digest=Digest(0, 0))
    for history in histories:
        (listing,) = history.calls
        shift = history.header.wall_clock_offset - header.wall_clock_offset
        merged.start = min(merged.start, listing.start + shift)
        merged.end = max(merged.end, listing.end + shift)
        merged.rows += listing.rows
        add_digest(merged.digest, listing.digest)
    merged.rows.sort(key=lambda row: row.id)
    return History(header, [merged])


def add_digest(total, digest):
    total.row_count += digest.row_count
    total.checksum = (total.checksum + digest.checksum) % CHECKSUM_MODULUS
    total.is_ordered &= digest.is_ordered


def fetch_segment(urls, start, end):
    """Return the written rows with ids from `start` to `end`, and the digest of the others."""
    rows, total, previous_id = [], Digest(0, 0), start
    cursor = encode_cursor(bytes.fromhex(start), None, None)
    while cursor:
        path = f"/v1/descriptors?limit=10000&timeout_ms={TIMEOUT_MS}&cursor={cursor}"
        page = fetch_document(urls, path)
        documents = [
            descriptor
            for descriptor in page["descriptors"]
            if end is None or descriptor["id"] < end
        ]
        cursor = page["next_cursor"] if len(documents) == len(page["descriptors"]) else None
        written_rows, digest = reduce_page(documents, previous_id)
        rows += written_rows
        add_digest(total, digest)
        previous_id = documents[-1]["id"] if documents else previous_id
    return rows, total


def reduce_page(documents, previous_id):
    indexes, prefixes, vectors, written_rows = [], [], [], []
    for document in documents:
        index = parse_loaded_source(document["source"], "tiny")
        if index is None or document["metadata"]:
            written_rows.append(parse_row(document))
        else:
            indexes.append(index)
            prefixes.append(parse_prefix(document["id"]))
            vectors.append(document["vector"])
    ids = [previous_id, *(document["id"] for document in documents)]
    checksum = compute_checksum(indexes, prefixes, np.array(vectors, np.float32))
    return written_rows, Digest(len(indexes), checksum, ids == sorted(ids))
