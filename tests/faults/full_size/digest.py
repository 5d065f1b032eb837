"""Reduces the bulk-loaded rows of a response to a checksum. No write ever changes those rows."""

import numpy as np

from tests.support.faults.history import Digest
from tests.support.faults.recorder import parse_version
from topicring.bench.rows import parse_loaded_source

LOADED_VERSION = parse_version({})
PREFIX_DIGITS = 16
CHECKSUM_MODULUS = 1 << 40


def parse_prefix(descriptor_id):
    return int(descriptor_id[:PREFIX_DIGITS], 16)


def compute_checksum(indexes, prefixes, values):
    """Sum a hash of each row: its index in the profile, id prefix, and distance or vector."""
    hashes = np.zeros(len(indexes), np.uint64)
    value_columns = np.atleast_2d(np.asarray(values, np.float64).T).view(np.uint64)
    for column in (indexes, prefixes, *value_columns):
        hashes = (hashes ^ np.asarray(column, np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        hashes ^= hashes >> np.uint64(32)
    return int(hashes.sum()) % CHECKSUM_MODULUS


def reduce_answer(query):
    """Move the loaded rows of `query` into its digest. All other rows stay."""
    ranks = [(row.distance, row.id) for row in query.rows]
    indexes, prefixes, distances, other_rows = [], [], [], []
    for row in query.rows:
        index = parse_loaded_source(row.source, "tiny")
        if index is None or row.version != LOADED_VERSION:
            other_rows.append(row)
        else:
            indexes.append(index)
            prefixes.append(parse_prefix(row.id))
            distances.append(row.distance)
    query.rows = other_rows
    query.digest = Digest(
        len(indexes),
        compute_checksum(indexes, prefixes, distances),
        is_ordered=ranks == sorted(ranks),
        radius=ranks[-1][0] if ranks else None,
        indexes=indexes if query.partial else [],
    )
