"""Sends the writes of a `sync` or a `restore`, in an order that is safe and cheap for the ring."""

import itertools
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from topicring.client.bulk import DEFAULT_BATCH_SIZE
from topicring.client.sync_client import Client
from topicring.curve.interval import KEY_BYTES
from topicring.files.difference import Stage
from topicring.files.limits import WriteLimits
from topicring.files.rows import Indices, Row, RowFile, unpack_vector
from topicring.files.spilling import Entries, SpilledArray
from topicring.files.writing import RowWriter
from topicring.model.keys import KEY_STRING

# In a smaller ring, a batch wakes all peers for less CPU than its keys cost.
# See journal/sync-digests.md.
MIN_SORTED_PEER_COUNT = 128

_MOVES = Stage.SHRINKING_MOVE, Stage.MOVE


class WriteScheduler:
    """`writes` has entries of `difference.WRITE_ENTRY`, whose rows are in `file`."""

    def __init__(
        self,
        client: Client,
        writer: RowWriter,
        file: RowFile,
        writes: SpilledArray,
        limits: WriteLimits,
    ) -> None:
        self._client = client
        self._writer = writer
        self._file = file
        self._writes = writes
        self._batch_size = limits.batch_size
        ring = client.get_ring() if len(writes) > self._batch_size else None
        peer_count = sum(ring.protocol_versions.values()) if ring else 0
        self._sorts_by_key = peer_count >= MIN_SORTED_PEER_COUNT

    def send_writes(self, max_omitted_count: int) -> None:
        """Leave at most `max_omitted_count` descriptors more than the file has, source by source.

        A single source may exceed that. If all deletions fit, they follow all registrations.
        """
        deletion_counts = np.zeros(len(Stage), np.intp)
        pair_counts = np.zeros(len(Stage), np.intp)
        for writes in self._writes.read_partitions():
            deletion_counts += np.bincount(
                writes["stage"][writes["row"] == 0], minlength=len(Stage)
            )
            pair_counts += np.bincount(writes["stage"][writes["row"] != 0], minlength=len(Stage))
        for writes in self._read_stages(Stage.REPLACEMENT):
            self._register_rows(writes, is_replacement=True)
        for writes in self._read_stages(Stage.ADDITION):
            self._register_rows(writes)
        if deletion_counts.sum() <= max_omitted_count:
            for writes in self._read_stages(*_MOVES):
                self._register_rows(writes)
            for writes in self._read_stages(Stage.OMISSION, *_MOVES):
                self._delete_rows(writes)
            return
        for writes in self._read_stages(Stage.OMISSION):
            self._delete_rows(writes)
        omitted_count = int((deletion_counts - pair_counts)[Stage.SHRINKING_MOVE])
        for writes in itertools.chain(*map(self._read_stages, _MOVES)):
            omitted_count = self._move_sources(writes, omitted_count, max_omitted_count)

    def _read_stages(self, *stages: Stage) -> Iterator[Entries]:
        """Yield the writes of whole sources, in the order of their rows in the file."""
        for partition in self._writes.read_partitions():
            if len(writes := partition[np.isin(partition["stage"], stages)]):
                yield writes.take(np.lexsort((writes["published"], writes["row"])))

    def _move_sources(self, writes: Entries, omitted_count: int, max_omitted_count: int) -> int:
        """Register and delete in rounds of whole sources. Return the remaining `omitted_count`."""
        is_new = writes["row"] != 0
        new_writes = writes[is_new].take(self._sort_by_key(writes[is_new]))
        sources, first_positions = np.unique(new_writes["source"], return_index=True)
        ranks = first_positions.argsort().argsort()[sources.searchsorted(writes["source"])]
        writes = writes.take(ranks.argsort(kind="stable"))
        stops = np.append(0, np.bincount(ranks).cumsum())
        new_counts = np.append(0, np.bincount(ranks[is_new]).cumsum())
        start = 0
        while start < len(sources):
            max_count = new_counts[start] + max_omitted_count - omitted_count
            stop = max(start + 1, int(new_counts.searchsorted(max_count, "right")) - 1)
            current = writes[stops[start] : stops[stop]]
            self._send_rows(current[current["row"] != 0])
            self._delete_rows(current)
            omitted_count -= len(current) - 2 * int(new_counts[stop] - new_counts[start])
            start = stop
        return omitted_count

    def _register_rows(self, writes: Entries, is_replacement: bool = False) -> None:
        writes = writes[writes["row"] != 0]
        order = _shuffle_batches(self._sort_by_key(writes), self._batch_size, self._sorts_by_key)
        self._send_rows(writes.take(order), is_replacement)

    def _send_rows(self, writes: Entries, is_replacement: bool = False) -> None:
        def keep_vector(row: Row, published: Row) -> Row:
            row.vector = published.vector  # The file's may differ by rounding.
            return row

        rows = self._file.read_rows(writes["row"])
        if is_replacement:
            rows = map(keep_vector, rows, self._file.read_rows(writes["published"]))
        self._writer.register_rows(rows, len(writes), is_replacement)

    def _delete_rows(self, writes: Entries) -> None:
        keys = np.sort(self._read_keys(writes[writes["row"] == 0]))
        order = _shuffle_batches(np.arange(len(keys)), DEFAULT_BATCH_SIZE, self._sorts_by_key)
        ids = keys[order].tobytes().hex(" ", KEY_BYTES).split()
        self._writer.delete_ids(ids, len(ids))

    def _sort_by_key(self, writes: Entries) -> Indices:
        """Return the order of `writes` in which a batch has rows of the fewest ranges."""
        if not self._sorts_by_key or len(writes) <= self._batch_size:
            return np.arange(len(writes))
        return self._read_keys(writes).argsort()

    def _read_keys(self, writes: Entries) -> NDArray[np.bytes_]:
        """Return the keys of `writes`, which must be all of published rows or all of new ones."""
        key_data = bytearray()
        for start in range(0, len(writes), DEFAULT_BATCH_SIZE):
            batch = writes[start : start + DEFAULT_BATCH_SIZE]
            if batch["published"][0]:
                ids = [row.id or "" for row in self._file.read_rows(batch["published"])]
            else:
                rows = list(self._file.read_rows(batch["row"]))
                ids = self._client.compute_ids(
                    (unpack_vector(row.vector) for row in rows),
                    (row.source for row in rows),
                    publishers=(row.publisher for row in rows),
                )
            key_data += bytes.fromhex("".join(ids))
        return np.frombuffer(key_data, KEY_STRING)


def _shuffle_batches(order: Indices, batch_size: int, is_enabled: bool) -> Indices:
    """Reorder the whole batches of `order`, so that concurrent ones go to different ranges."""
    whole_count = len(order) - len(order) % batch_size if is_enabled else 0
    batches = np.random.default_rng(0).permutation(order[:whole_count].reshape(-1, batch_size))
    return np.append(batches, order[whole_count:])
