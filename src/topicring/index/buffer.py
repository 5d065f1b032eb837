"""Upserted rows that are not in a segment yet."""

from topicring.model.batch import DescriptorBatch

# Every search reads the vectors of up to this many rows.
MAX_SINGLE_ROWS = 128
# A bulk load arrives in small batches. A segment of this size takes about 1 ms to build.
MAX_BATCH_BYTES = 240 << 10
# While nobody searches, as in a first load or a replay, larger segments save one or two merges.
MAX_UNSEARCHED_BATCH_BYTES = 2 << 20


class WriteBuffer:
    """Single rows by key, and the batches that were upserted after them.

    No segment has a live row with the key of a single row. Batches may repeat any key.
    """

    __slots__ = ("_batch_bytes", "batches", "is_full", "rows", "vector_data")

    def __init__(self) -> None:
        self.rows: dict[bytes, DescriptorBatch] = {}
        self.vector_data = b""  # Of `rows`, in any order.
        self.batches: list[DescriptorBatch] = []
        self.is_full = False
        self._batch_bytes = 0

    def add_row(self, row: DescriptorBatch) -> None:
        if row.key_data in self.rows:
            self.remove_row(row.key_data)
        self.rows[row.key_data] = row
        self.vector_data += row.vector_data
        self.is_full = len(self.rows) >= MAX_SINGLE_ROWS

    def remove_row(self, key: bytes) -> None:
        vector, data = self.rows.pop(key).vector_data, self.vector_data
        offset = data.index(vector)
        while offset % len(vector):  # This match spans two vectors.
            offset = data.index(vector, offset + 1)
        self.vector_data = data[:offset] + data[offset + len(vector) :]

    def add_batch(self, batch: DescriptorBatch, unsearched_bytes: int) -> None:
        """`unsearched_bytes` is the size of the batches since the last search."""
        self.batches.append(batch)
        self._batch_bytes += batch.byte_count
        limit = min(max(unsearched_bytes // 2, MAX_BATCH_BYTES), MAX_UNSEARCHED_BATCH_BYTES)
        self.is_full = self._batch_bytes >= limit

    def list_contents(self) -> list[DescriptorBatch]:
        """Return the rows and batches, oldest first."""
        return [*self.rows.values(), *self.batches]
