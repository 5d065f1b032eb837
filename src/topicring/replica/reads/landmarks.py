"""Computes the landmarks of this peer's range when a coordinator asks, and caches them."""

import asyncio
import math
from typing import NamedTuple

from topicring.curve.interval import KEY_SPACE
from topicring.index.landmarks import (
    LANDMARK_K,
    choose_landmarks,
    compute_radius_factor,
    encode_landmarks,
)
from topicring.index.table import DescriptorTable
from topicring.model.ring import RangeRecord
from topicring.model.vectors import Vectors
from topicring.protocol.replica_messages import Landmarks
from topicring.replica.context import ReplicaContext
from topicring.replica.reads.cold import load_from_disk

# Over all ranges. A coordinator holds about this many: 1.4 MB at 16 dimensions.
TOTAL_LANDMARK_COUNT = 20_000
MIN_LANDMARK_COUNT = 64
MAX_LANDMARK_COUNT = 1024
SAMPLE_ROWS_PER_LANDMARK = 16
CALIBRATION_ROW_COUNT = 200
# Landmarks are replaced after MAX_AGE, or after MIN_AGE if the range has changed.
MIN_AGE = 15.0
MAX_AGE = 3600.0
MAX_ROW_COUNT_CHANGE = 0.25


def compute_landmark_count(range_count: int) -> int:
    count = TOTAL_LANDMARK_COUNT // max(1, range_count)
    return min(max(count, MIN_LANDMARK_COUNT), MAX_LANDMARK_COUNT)


class CachedLandmarks(NamedTuple):
    landmarks: Landmarks
    store_time: float

    def is_current(self, record: RangeRecord, now: float) -> bool:
        landmarks = self.landmarks
        is_similar = landmarks.generation == record.generation and math.isclose(
            landmarks.row_count, record.load.descriptor_count, rel_tol=MAX_ROW_COUNT_CHANGE
        )
        max_age = MAX_AGE if is_similar else MIN_AGE
        return landmarks.group_id == record.group_id and now - self.store_time < max_age


class LandmarkBuilder:
    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._cached: CachedLandmarks | None = None
        self._lock = asyncio.Lock()

    async def load_landmarks(self, table: DescriptorTable, record: RangeRecord) -> Landmarks:
        """Return the landmarks of `table`, which holds the range of `record`."""
        get_time = self._context.runtime.get_time
        async with self._lock:
            if self._cached is None or not self._cached.is_current(record, get_time()):
                data, factor = await self._build_landmarks(table)
                row_count = record.load.descriptor_count
                landmarks = Landmarks(record.group_id, record.generation, row_count, data, factor)
                self._cached = CachedLandmarks(landmarks, get_time())
            return self._cached.landmarks

    async def _build_landmarks(self, table: DescriptorTable) -> tuple[bytes, float]:
        context = self._context
        count = compute_landmark_count(len(context.directory.range_map.get_records(KEY_SPACE)))
        sample = await self._sample_vectors(table, SAMPLE_ROWS_PER_LANDMARK * count)
        count = min(count, math.ceil(len(sample) / SAMPLE_ROWS_PER_LANDMARK))
        points = await context.runtime.run_in_worker(lambda: choose_landmarks(sample, count))
        is_cosine = context.manifest.metric == "cosine"
        data = encode_landmarks(points, await _measure_radii(table, points, LANDMARK_K), is_cosine)
        rows = await self._sample_vectors(table, CALIBRATION_ROW_COUNT)
        radii = await _measure_radii(table, rows, LANDMARK_K + 1)  # A row finds itself too.
        return data, compute_radius_factor(rows, radii, data, is_cosine)

    async def _sample_vectors(self, table: DescriptorTable, count: int) -> Vectors:
        rows = table.sample_rows(KEY_SPACE, count)
        return await load_from_disk(self._context.runtime, rows.read_vectors)


async def _measure_radii(table: DescriptorTable, vectors: Vectors, k: int) -> list[float]:
    radii = []
    for vector in vectors:
        radii.append(table.find_radius(vector.tobytes(), k, KEY_SPACE))
        await asyncio.sleep(0)  # Queries go on between the searches.
    return radii
