"""Checks answers and listings with `topicring.oracle`, against the loaded profile and the writes.

A write of another benchmark instance may be reflected in a read or not.
"""

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.bench import workload
from topicring.bench.catalogs import Catalog, parse_harvest_source
from topicring.bench.harvest_registers import HarvestRegisters
from topicring.bench.history import (
    Answer,
    History,
    Write,
    derive_write_vector,
    is_write_source,
)
from topicring.bench.rows import (
    RowSize,
    derive_metadata,
    format_loaded_source,
    parse_loaded_source,
)
from topicring.bench.settings import Settings
from topicring.bench.workload import DIMENSIONS, Vectors
from topicring.model.api import Descriptor, Hit, QueryResponse
from topicring.oracle import reads, registers
from topicring.oracle.distances import compute_distances, convert_to_stored
from topicring.oracle.registers import Register, Span
from topicring.oracle.search import find_nearest_rows

# Ids break ties, and brute force does not know them, so it keeps a few rows past the k-th.
TIE_ROWS = 4
_PRESENT = "present"  # The value of a descriptor whose metadata never changes.
_AFTER_ALL_WRITES = Span(math.inf, math.inf)


class Violation(NamedTuple):
    kind: Literal["wrong", "stale", "lost", "duplicated"]
    detail: str


def check_answers(settings: Settings, history: History) -> Iterator[Violation]:
    metric = workload.get_metric(settings.profile)
    answers: list[tuple[Answer, list[Hit]]] = []
    for answer in history.answers:
        try:
            answers.append((answer, msgspec.json.decode(answer.body, type=QueryResponse).results))
        except msgspec.DecodeError as error:
            yield Violation("wrong", f"the response to {answer.vector} is malformed: {error}")
    if not answers:
        return
    queries = convert_to_stored([answer.vector for answer, _ in answers], metric)
    written = _WrittenRegisters(settings, history.writes, history.catalogs)
    radii = [hits[-1].distance if len(hits) >= settings.k else math.inf for _, hits in answers]
    all_harvested = written.harvest.find_neighbours(queries, radii)
    for (answer, hits), vector, loaded, harvested in zip(
        answers, queries, _find_nearest_loaded(settings, queries), all_harvested, strict=True
    ):
        query = reads.Query(vector, settings.k, metric)
        for kind, detail in _check_answer(answer, hits, query, loaded, harvested, written):
            yield Violation(kind, f"{detail}, for the query {answer.vector}")


class _WrittenRegisters:
    def __init__(
        self, settings: Settings, writes: list[Write], catalogs: Sequence[Catalog]
    ) -> None:
        self.harvest = HarvestRegisters(settings.profile, catalogs)
        self._profile = settings.profile
        self.row_size = settings.row_size
        self._by_source = {write.source: self._create_register(write) for write in writes}
        self.own = list(self._by_source.values())
        self.vectors = np.array([register.vector for register in self.own], np.float32).reshape(
            -1, DIMENSIONS
        )

    def find_register(self, source: str) -> Register | None:
        if source not in self._by_source and is_write_source(source):
            self._by_source[source] = self._create_register(Write(source, "", -math.inf))
        return self._by_source.get(source)

    def _create_register(self, write: Write) -> Register:
        vector = derive_write_vector(self._profile, write.source)
        register = Register(write.source, vector, write.id)
        register.writes.append(
            registers.Write(_PRESENT, [write.registration_sent_at], write.registered_at)
        )
        if write.deletion_sent_at < math.inf:
            register.writes.append(
                registers.Write(None, [write.deletion_sent_at], write.deleted_at)
            )
        return register


def _find_nearest_loaded(settings: Settings, queries: Vectors) -> list[dict[str, Register]]:
    """Return, for each query, the nearest loaded rows of every part."""
    parts = workload.list_parts(settings.descriptor_count, settings.data_seed)
    thread_count = max(settings.process_count // max(len(parts), 1), 1)
    search_part = functools.partial(_find_nearest_in_part, settings, queries, thread_count)
    if len(parts) > 1:
        with ProcessPoolExecutor(settings.process_count, get_context("spawn")) as processes:
            results = list(processes.map(search_part, parts))
    else:
        results = list(map(search_part, parts))
    return [
        {name: register for result in results for name, register in result[index].items()}
        for index in range(len(queries))
    ]


def _find_nearest_in_part(
    settings: Settings, queries: Vectors, thread_count: int, part: workload.Part
) -> list[dict[str, Register]]:
    """Generate the rows twice, so that only one chunk is in memory."""
    chunks = workload.generate_part_chunks(settings.profile, [part])
    all_rows = find_nearest_rows(chunks, queries, settings.k + TIE_ROWS, thread_count)
    indexes = np.unique(np.array([row for rows in all_rows for row in rows], np.int64))
    loaded, start = {}, 0
    for chunk in workload.generate_part_chunks(settings.profile, [part]):
        for row in indexes[(start <= indexes) & (indexes < start + len(chunk))].tolist():
            source = format_loaded_source(part.first_row + row, settings.row_size)
            loaded[row] = Register(source, chunk[row - start].copy(), None, _PRESENT)
        start += len(chunk)
    return [{loaded[row].name: loaded[row] for row in rows} for rows in all_rows]


def _check_answer(
    answer: Answer,
    results: list[Hit],
    query: reads.Query,
    loaded: dict[str, Register],
    harvested: list[tuple[float, Register]],
    written: _WrittenRegisters,
) -> Iterator[Violation]:
    hits = [
        written.harvest.convert_row(hit)
        or reads.Row(
            loaded.get(hit.source) or written.find_register(hit.source),
            hit.id,
            _PRESENT,
            hit.distance,
        )
        for hit in results
    ]
    yield from _check_metadata(results, written.row_size)
    span = Span(answer.sent_at, answer.answered_at)
    yield from _classify_violations(reads.check_hits(query, hits, span))
    near = list(loaded.values())
    vectors = np.array([register.vector for register in near], np.float32).reshape(-1, DIMENSIONS)
    distances = compute_distances(np.vstack([vectors, written.vectors]), query.vector, query.metric)
    near += written.own
    indexes = np.flatnonzero(distances <= reads.get_last_rank(query, hits)[0]).tolist()
    neighbours = [(float(distances[index]), near[index]) for index in indexes] + harvested
    for violation in reads.check_omitted_neighbours(query, hits, neighbours, span):
        is_written = violation.register is not None and violation.register.writes
        yield Violation("stale" if is_written else "lost", violation.message)


def _check_metadata(rows: Iterable[Hit | Descriptor], row_size: RowSize) -> Iterator[Violation]:
    for row in rows:
        if parse_harvest_source(row.source):
            continue  # Its metadata selects its register.
        if row.metadata != (derive_metadata(row.source, row_size) or {}):
            yield Violation("wrong", f"{row.source!r} has other metadata than was registered")


def _classify_violations(violations: Iterable[registers.Violation]) -> Iterator[Violation]:
    for kind, message, _ in violations:
        if kind == "stale" or kind == "duplicated":
            yield Violation(kind, message)
        else:
            yield Violation("lost" if kind == "missing" else "wrong", message)


class ListingChecker:
    """Checks a full listing that starts after all of `writes` have ended."""

    def __init__(
        self, settings: Settings, writes: list[Write], catalogs: Sequence[Catalog] = ()
    ) -> None:
        self._written = _WrittenRegisters(settings, writes, catalogs)
        parts = workload.list_parts(settings.descriptor_count, settings.data_seed)
        fingerprints = map(
            _compute_fingerprints, workload.generate_part_chunks(settings.profile, parts)
        )
        self._fingerprints = np.concatenate([np.empty(0, np.uint32), *fingerprints])
        self._is_listed = bytearray(settings.descriptor_count)
        self._written_rows: dict[Register | str, reads.Row] = {}
        self._last_id = ""
        self._row_size = settings.row_size

    def check_page(self, descriptors: list[Descriptor]) -> Iterator[Violation]:
        rows, vectors = [], []
        yield from _check_metadata(descriptors, self._row_size)
        for descriptor in descriptors:
            source = descriptor.source
            if descriptor.id < self._last_id:
                yield Violation("wrong", f"{source!r} is listed out of order")
            self._last_id = descriptor.id
            row = parse_loaded_source(source, self._row_size)
            if row is not None and row < len(self._is_listed):
                is_repeated, self._is_listed[row] = bool(self._is_listed[row]), True
                rows.append(row)
                vectors.append(descriptor.vector)
            elif listed := self._convert_written_row(descriptor):
                identity = listed.register or descriptor.id
                is_repeated = identity in self._written_rows
                self._written_rows[identity] = listed._replace(vector=None)
                yield from _classify_violations(
                    reads.check_listed_rows([listed], _AFTER_ALL_WRITES)
                )
            else:
                yield Violation("wrong", f"{source!r} is listed, but was never registered")
                continue
            if is_repeated:
                yield Violation("duplicated", f"{source} is listed twice")
        fingerprints = _compute_fingerprints(np.array(vectors, np.float32).reshape(-1, DIMENSIONS))
        for index in np.flatnonzero(fingerprints != self._fingerprints[rows]):
            source = format_loaded_source(rows[index], self._row_size)
            yield Violation("wrong", f"{source} is listed with another vector")

    def check_completeness(self) -> Iterator[Violation]:
        for row in np.flatnonzero(np.array(self._is_listed) == 0).tolist():
            yield Violation("lost", f"{format_loaded_source(row, self._row_size)} is not listed")
        rows = list(self._written_rows.values())
        written = itertools.chain(self._written.own, self._written.harvest.list_registers())
        yield from _classify_violations(reads.check_omissions(rows, written, _AFTER_ALL_WRITES))

    def _convert_written_row(self, descriptor: Descriptor) -> reads.Row | None:
        if register := self._written.find_register(descriptor.source):
            return reads.Row(register, descriptor.id, _PRESENT, vector=descriptor.vector)
        return self._written.harvest.convert_row(descriptor)


def _compute_fingerprints(vectors: Vectors) -> NDArray[np.uint32]:
    """Odd weights make any change of a single coordinate change the fingerprint."""
    weights = np.arange(1, 2 * DIMENSIONS, 2, dtype=np.uint32)
    return np.asarray(vectors.view(np.uint32) @ weights, np.uint32)
