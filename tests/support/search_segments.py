"""Segments for a searcher, built from bare vectors, and brute force over the same rows."""

import math

import numpy as np

from topicring.curve.interval import KEY_BYTES, KEY_SPACE
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, SearchSegment
from topicring.index.search.structure import build_structure, compute_structure_bytes
from topicring.oracle.distances import compute_squared_distances, convert_to_distances


def encode_key(index):
    return int(index + 1).to_bytes(8).ljust(KEY_BYTES, b"\0")


class SegmentedRows:
    """Row i has the key `encode_key(i)`, and is in the segment `owners[i]`."""

    def __init__(self, vectors, metric="l2", owners=None, rotation=None):
        self.rotation, self.read_count = rotation, 0
        self.vectors, self.metric = np.array(vectors, np.float32), metric
        owners = np.zeros(len(vectors), np.int64) if owners is None else owners
        self.indices = [np.flatnonzero(owners == owner) for owner in np.unique(owners)]
        self.segments = list(map(self._build_segment, self.indices))

    def _build_segment(self, indices):
        vectors, keys = self.vectors[indices], np.zeros((len(indices), KEY_BYTES // 8), ">u8")
        keys[:, 0] = indices + 1
        structure = np.zeros(compute_structure_bytes(*vectors.shape), np.uint8)
        build_structure(vectors, structure, self.rotation)

        def read_vectors(rows):
            self.read_count += len(rows)
            return vectors[rows].tobytes()

        states = np.ones(len(keys), np.uint8)
        return SearchSegment(structure, keys.view(np.uint64), vectors, states, None, read_vectors)

    def rank_rows(self, vector, interval=KEY_SPACE):
        """Return the (distance, key) of the nearest 2,000 live rows in `interval`, ascending."""
        squares = compute_squared_distances(self.vectors, np.frombuffer(vector, np.float32))
        distances = convert_to_distances(squares, self.metric)
        pairs = zip(self.indices, self.segments, strict=True)
        live = np.sort(np.concatenate([indices[segment.states != 0] for indices, segment in pairs]))
        start, end = (int.from_bytes(key[:8]) for key in (interval.start, interval.end))
        live = live[(start <= live + 1) & (live + 1 < end)]
        nearest = live[distances[live].argsort(kind="stable")[:2000]]
        return [(distances.item(index), encode_key(index)) for index in nearest]

    def decode_hits(self, data):
        hits = np.frombuffer(data or b"", HIT_DTYPE).tolist()
        return [
            (distance, self.segments[segment_index].keys[row].tobytes())
            for distance, segment_index, row in hits
        ]

    def check_searches(self, searcher, vector, interval=KEY_SPACE, ks=(1, 20, 300)):
        """Search without a radius, at and just below a row's distance, and after a cursor."""
        ranking = self.rank_rows(vector, interval)
        tenth = ranking[:10][-1] if ranking else (1.0, encode_key(0))
        radii = math.inf, tenth[0], math.nextafter(tenth[0], 0), 0.0
        for radius, after in [*((radius, BEFORE_ALL_ROWS) for radius in radii), (math.inf, tenth)]:
            expected = [hit for hit in ranking if hit[0] <= radius and hit > after]
            for k in ks:
                data = searcher.find_nearest_rows(vector, k, radius, interval, after)
                assert self.decode_hits(data) == expected[:k], (radius, after, k)
