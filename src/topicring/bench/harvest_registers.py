"""The oracle's registers for the rows of a re-harvest, each built when a check first needs it."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from topicring.bench import workload
from topicring.bench.catalogs import (
    ABSENT,
    Catalog,
    Indexes,
    derive_harvest_metadata,
    format_harvest_source,
    parse_harvest_source,
)
from topicring.bench.workload import Vectors
from topicring.model.api import Descriptor, Hit
from topicring.oracle import reads
from topicring.oracle.registers import Register, Write
from topicring.oracle.search import BoxTree


class HarvestRegisters:
    """A register's value is the row's revision."""

    def __init__(self, profile: str, catalogs: Sequence[Catalog]) -> None:
        self._profile = profile
        self._own = {catalog.stream_id: _CatalogRegisters(profile, catalog) for catalog in catalogs}

    def convert_row(self, item: Hit | Descriptor) -> reads.Row | None:
        """Return None unless `item` has a harvested source."""
        if (parsed := parse_harvest_source(item.source)) is None:
            return None
        stream_id, source_index = parsed
        row, revision = item.metadata.get("row"), item.metadata.get("revision")
        register = None
        if type(row) is int and type(revision) is int and row >= 0:
            is_intact = item.metadata == derive_harvest_metadata(item.source, row, revision)
            if is_intact and stream_id in self._own:
                register = self._own[stream_id].find_register(row, source_index)
            elif is_intact:  # Another instance may write any revision at any time.
                vector = workload.generate_stream_vector(self._profile, stream_id, row)
                register = Register(item.source, vector, writes=[Write(revision, [-math.inf])])
        if isinstance(item, Hit):
            return reads.Row(register, item.id, revision, item.distance)
        return reads.Row(register, item.id, revision, vector=item.vector)

    def find_neighbours(
        self, queries: Vectors, radii: list[float]
    ) -> list[list[tuple[float, Register]]]:
        """Return for each query every row that was ever within its radius, with the distance."""
        neighbours: list[list[tuple[float, Register]]] = [[] for _ in radii]
        for own in self._own.values():
            tree = BoxTree(own.vectors, workload.get_metric(self._profile))
            columns = (column.tolist() for column in tree.find_rows(queries, radii))
            for query_index, row, distance in zip(*columns, strict=True):
                neighbours[query_index].append((distance, own.get_register(row)))
        return neighbours

    def list_registers(self) -> Iterator[Register]:
        for own in self._own.values():
            yield from map(own.get_register, range(len(own.vectors)))


class _CatalogRegisters:
    def __init__(self, profile: str, catalog: Catalog) -> None:
        self.vectors = catalog.derive_vectors(profile, np.arange(len(catalog.row_sources)))
        self._catalog = catalog
        self._registers: dict[int, Register] = {}
        # One event for each row of each request, ordered by row and then by time.
        changes, empty = catalog.changes, np.empty(0, np.int64)
        rows: Indexes = np.concatenate([empty, *(request.rows for request in changes)])
        revisions = np.concatenate([empty, *(request.revisions for request in changes)])
        requests = np.arange(len(changes)).repeat([len(request.rows) for request in changes])
        order = rows.argsort(kind="stable")
        self._events = np.column_stack([requests, revisions])[order]
        self._first_events = rows[order].searchsorted(np.arange(len(self.vectors) + 1))

    def find_register(self, row: int, source_index: int) -> Register | None:
        is_known = self._catalog.row_sources[row : row + 1] == [source_index]
        return self.get_register(row) if is_known else None

    def get_register(self, row: int) -> Register:
        if row not in self._registers:
            catalog = self._catalog
            source = format_harvest_source(catalog.stream_id, catalog.row_sources[row])
            self._registers[row] = register = Register(f"{source} (row {row})", self.vectors[row])
            events = self._events[self._first_events[row] : self._first_events[row + 1]]
            for request_index, revision in events.tolist():
                request = catalog.changes[request_index]
                value = None if revision == ABSENT else revision
                register.writes.append(Write(value, [request.sent_at], request.acknowledged_at))
        return self._registers[row]
