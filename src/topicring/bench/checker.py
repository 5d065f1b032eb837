"""Checks answers and listings against the loaded profile and the history of writes.

A write acknowledged before a read was sent must be reflected in it. A write that overlaps the
read, has an unknown outcome or belongs to another benchmark instance may be reflected or not.
"""

import math
from collections.abc import Iterator
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.bench import workload
from topicring.bench.brute_force import compute_squared_distances, find_nearest_rows
from topicring.bench.history import (
    Answer,
    History,
    Write,
    derive_write_vector,
    is_write_source,
    parse_loaded_source,
)
from topicring.bench.settings import Settings
from topicring.bench.workload import DIMENSIONS, Vectors, format_source
from topicring.model.api import Descriptor, Hit, QueryResponse

# Relative. Allows for another order of summation in float64, and for nothing more.
TOLERANCE = 1e-12
# Ids break ties, and brute force does not know them, so it keeps a few rows past the k-th.
TIE_ROWS = 4


class Violation(NamedTuple):
    kind: Literal["wrong", "stale", "lost", "duplicated"]
    detail: str


def check_answers(settings: Settings, history: History) -> Iterator[Violation]:
    if not history.answers:
        return
    queries = np.array([answer.vector for answer in history.answers], np.float32)
    nearest_rows = find_nearest_rows(
        _generate_loaded_chunks(settings), queries, settings.k + TIE_ROWS, settings.process_count
    )
    checker = _AnswerChecker(settings, history.writes)
    for answer, query, rows in zip(history.answers, queries, nearest_rows, strict=True):
        for kind, detail in checker.check_answer(answer, query, rows):
            yield Violation(kind, f"{detail}, for the query {answer.vector}")


class _AnswerChecker:
    def __init__(self, settings: Settings, writes: list[Write]) -> None:
        self._settings = settings
        self._writes = writes
        self._writes_by_source = {write.source: write for write in writes}
        vectors = [derive_write_vector(settings.profile, write.source) for write in writes]
        self._write_vectors = np.array(vectors, np.float32).reshape(-1, DIMENSIONS)
        self._registered_at = np.array([write.registered_at for write in writes])
        self._deletion_sent_at = np.array([write.deletion_sent_at for write in writes])

    def check_answer(
        self, answer: Answer, query: Vectors, nearest_rows: dict[int, float]
    ) -> Iterator[Violation]:
        try:
            hits = msgspec.json.decode(answer.body, type=QueryResponse).results
        except msgspec.DecodeError as error:
            yield Violation("wrong", f"the response is malformed: {error}")
            return
        sources = {hit.source for hit in hits}
        if len(sources) < len(hits) or len({hit.id for hit in hits}) < len(hits):
            yield Violation("duplicated", "a descriptor appears twice")
        order = [(hit.distance, hit.id) for hit in hits]
        if order != sorted(order) or len(hits) > self._settings.k:
            yield Violation("wrong", f"the {len(hits)} results are out of order, or more than k")

        required = {format_source(row): squared for row, squared in nearest_rows.items()}
        required.update(self._find_required_writes(answer, query))
        for hit in hits:
            yield from self._check_hit(hit, answer, query, required.get(hit.source))
        radius = hits[-1].distance if len(hits) >= self._settings.k else math.inf
        for source, squared in required.items():
            if source not in sources and self._convert_distance(squared) < radius * (1 - TOLERANCE):
                yield Violation(
                    "stale" if source in self._writes_by_source else "lost", f"{source} is missing"
                )

    def _find_required_writes(self, answer: Answer, query: Vectors) -> dict[str, float]:
        """Return the nearest written descriptors that existed throughout the query."""
        indices = np.flatnonzero(
            (self._registered_at < answer.sent_at) & (answer.answered_at < self._deletion_sent_at)
        )
        squared = compute_squared_distances(self._write_vectors[indices], query)
        nearest = np.argsort(squared)[: self._settings.k]
        return {self._writes[indices[i]].source: float(squared[i]) for i in nearest}

    def _check_hit(
        self, hit: Hit, answer: Answer, query: Vectors, squared: float | None
    ) -> Iterator[Violation]:
        if is_write_source(hit.source):
            vector = derive_write_vector(self._settings.profile, hit.source)
            squared = float(compute_squared_distances(vector, query))
        if squared is None:
            yield Violation("wrong", f"{hit.source!r} is not among the nearest descriptors")
            return
        expected = self._convert_distance(squared)
        if not math.isclose(hit.distance, expected, rel_tol=TOLERANCE):
            yield Violation("wrong", f"{hit.source} has distance {hit.distance}, not {expected}")
        if (write := self._writes_by_source.get(hit.source)) is None:
            return
        if write.deleted_at < answer.sent_at:
            yield Violation("stale", f"{hit.source} appears after its deletion")
        if answer.answered_at < write.registration_sent_at or write.id not in (None, hit.id):
            yield Violation("wrong", f"{hit.source} was not registered with id {hit.id!r}")

    def _convert_distance(self, squared: float) -> float:
        is_cosine = workload.get_metric(self._settings.profile) == "cosine"
        return squared / 2 if is_cosine else math.sqrt(squared)


class ListingChecker:
    """Checks a full listing that starts after all of `writes` have ended."""

    def __init__(self, settings: Settings, writes: list[Write]) -> None:
        self._writes = writes
        fingerprints = map(_compute_fingerprints, _generate_loaded_chunks(settings))
        self._fingerprints = np.concatenate([np.empty(0, np.uint32), *fingerprints])
        self._is_listed = bytearray(settings.descriptor_count)
        self._write_sources: set[str] = set()
        self._last_id = ""

    def check_page(self, descriptors: list[Descriptor]) -> Iterator[Violation]:
        rows, vectors = [], []
        for descriptor in descriptors:
            source = descriptor.source
            if descriptor.id < self._last_id:
                yield Violation("wrong", f"{source!r} is listed out of order")
            self._last_id = descriptor.id
            row = parse_loaded_source(source)
            if row is not None and row < len(self._is_listed):
                is_repeated, self._is_listed[row] = bool(self._is_listed[row]), True
                rows.append(row)
                vectors.append(descriptor.vector)
            elif is_write_source(source):
                is_repeated = source in self._write_sources
                self._write_sources.add(source)
            else:
                yield Violation("wrong", f"{source!r} is listed, but was never registered")
                continue
            if is_repeated:
                yield Violation("duplicated", f"{source} is listed twice")
        fingerprints = _compute_fingerprints(np.array(vectors, np.float32).reshape(-1, DIMENSIONS))
        for index in np.flatnonzero(fingerprints != self._fingerprints[rows]):
            yield Violation("wrong", f"{format_source(rows[index])} is listed with another vector")

    def check_completeness(self) -> Iterator[Violation]:
        for row in np.flatnonzero(np.array(self._is_listed) == 0).tolist():
            yield Violation("lost", f"{format_source(row)} is not listed")
        for write in self._writes:
            if write.source in self._write_sources:
                if write.deleted_at < math.inf:
                    yield Violation("stale", f"{write.source} is listed after its deletion")
            elif write.registered_at < write.deletion_sent_at == math.inf:
                yield Violation("lost", f"{write.source} is not listed")


def _generate_loaded_chunks(settings: Settings) -> Iterator[Vectors]:
    return workload.generate_vector_chunks(
        settings.profile, settings.descriptor_count, settings.data_seed
    )


def _compute_fingerprints(vectors: Vectors) -> NDArray[np.uint32]:
    """Odd weights make any change of a single coordinate change the fingerprint."""
    weights = np.arange(1, 2 * DIMENSIONS, 2, dtype=np.uint32)
    return np.asarray(vectors.view(np.uint32) @ weights, np.uint32)
