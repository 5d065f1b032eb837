"""A dict and brute force with the interface of DescriptorTable, and data generators."""

import json

import numpy as np

from tests.support.batches import get_payload
from topicring.curve.interval import KEY_SPACE, KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.index.merge_policy import IDLE_POLICY
from topicring.model.batch import build_batch
from topicring.model.keys import decode_keys, sort_unique_keys
from topicring.oracle.distances import compute_squared_distances, convert_to_distances


def list_rows(batch):
    return [
        (batch.get_key(index), batch.vectors[index].tobytes(), get_payload(batch, index))
        for index in range(len(batch))
    ]


def compute_distances(vector, vectors, metric):
    squared = compute_squared_distances(vectors, np.frombuffer(vector, np.float32))
    return convert_to_distances(squared, metric)


class ReferenceTable:
    def __init__(self, manifest):
        self.manifest = manifest
        self.rows = {}

    def upsert(self, batch):
        self.rows.update((row[0], row) for row in list_rows(batch))

    def delete(self, keys, publisher):
        outcomes = []
        for key in map(bytes, decode_keys(keys)):
            if key not in self.rows:
                outcomes.append(1)
            elif publisher in (None, json.loads(self.rows[key][2])["publisher"]):
                del self.rows[key]
                outcomes.append(0)
            else:
                outcomes.append(2)
        return bytes(outcomes)

    def delete_interval(self, interval):
        self.rows = {key: row for key, row in self.rows.items() if key not in interval}

    def scan(self, interval=KEY_SPACE, publisher=None, source=None):
        rows = sorted(row for key, row in self.rows.items() if key in interval)
        for field, expected in (("publisher", publisher), ("source", source)):
            if expected is not None:
                rows = [row for row in rows if json.loads(row[2])[field] == expected]
        return rows

    def search(self, vector, interval=KEY_SPACE):
        """Return every row of `interval` as a hit, in the order of a search."""
        rows = [row for key, row in self.rows.items() if key in interval]
        vectors = np.frombuffer(b"".join(row[1] for row in rows), np.float32)
        vectors = vectors.reshape(-1, self.manifest.dimensions)
        distances = compute_distances(vector, vectors, self.manifest.metric).tolist()
        return sorted(
            (distance, key, payload)
            for distance, (key, _, payload) in zip(distances, rows, strict=True)
        )


def generate_outliers(rng, shape):
    return np.where(rng.random(shape) < 0.002, rng.choice([-1e15, 1e15], shape), rng.random(shape))


DISTRIBUTIONS = {
    "normal": lambda rng, shape: rng.normal(size=shape),
    "identical": lambda rng, shape: np.full(shape, 0.3),
    "integers": lambda rng, shape: rng.integers(1, 4, shape),
    "denormal": lambda rng, shape: rng.integers(1, 200, shape) * 2.0**-149,
    "huge": lambda rng, shape: rng.uniform(-1e15, 1e15, shape),
    "mixed_magnitudes": lambda rng, shape: (
        rng.choice([-1, 1], shape) * 10 ** (rng.uniform(-44, 14, (shape[0], 1)) + rng.random(shape))
    ),
    "adjacent_floats": lambda rng, shape: 1024 + rng.integers(0, 16, shape) * 2.0**-13,
    "near_duplicates": lambda rng, shape: rng.random(shape[1]) + rng.normal(0, 2e-7, shape),
    "outliers": generate_outliers,
}


def build_sorted_batch(manifest, vectors, sources=None, publisher="alice", metadata=None):
    if sources is None:
        sources = [f"https://data.example/{index}" for index in range(len(vectors))]
    batch = build_batch(manifest, publisher, vectors, sources, metadata)
    return batch.take(sort_unique_keys(batch.keys)[0])


def choose_interval(rng, keys):
    """Return the key space, or an interval whose boundaries are often stored keys."""
    if rng.random() < 0.4:
        return KEY_SPACE
    boundaries = {KEY_SPACE_START, KEY_SPACE_END, rng.bytes(48)}
    if keys:
        boundaries.update(keys[index] for index in rng.integers(len(keys), size=4))
    start, end = sorted(rng.choice(len(boundaries), 2, replace=False))
    return Interval(sorted(boundaries)[start], sorted(boundaries)[end])


def compact_table(table, policy=IDLE_POLICY, store=None):
    while compaction := table.plan_compaction(policy):
        compaction.run(store)
        table.finish_compaction(compaction)
