"""Builds a segment: from a batch, from a stream of batches, or by a merge of other segments."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.curve.rotation import Rotation
from topicring.index.blocks import BlockWriter, MemoryBlocks
from topicring.index.columns import (
    INSIDE_BOUNDS,
    MAX_INLINE_BYTES,
    OUTSIDE_BOUNDS,
    HotArrays,
    KeyWords,
)
from topicring.index.compression import (
    HOLDOUT_STEP,
    MIN_COMPRESSED_BYTES,
    SAMPLE_BYTES,
    Dictionary,
    train_dictionary,
)
from topicring.index.memory import allocate_memory
from topicring.index.records import (
    RECORD_HEADER_BYTES,
    RecordColumns,
    choose_templates,
    encode_records,
    find_publisher_end,
    find_source_field,
    find_template_rows,
    hash_bytes,
    transcode_records,
)
from topicring.index.row_selection import Part, RowSelection, compute_digests
from topicring.index.rows import BLOOM_ROWS_PER_WORD, fill_bloom_filter
from topicring.index.sealing import compute_checksums, find_frame, read_trailer, seal_batch
from topicring.index.search.structure import build_structure
from topicring.index.segment import (
    ColdPart,
    Segment,
    allocate_array,
    allocate_search_arrays,
    are_vectors_cold,
)
from topicring.index.segment_file import PAYLOAD_BLOCK_BYTES, finish_segment_file
from topicring.index.spans import (
    Bytes,
    Spans,
    compute_offsets,
    copy_bytes,
    to_int64,
    view_read_only,
)
from topicring.model.batch import DescriptorBatch
from topicring.model.vectors import Vectors
from topicring.storage.files import FileStore

# A segment with a larger cold part is written to a file as it is built, if there is a store.
MAX_RESIDENT_BYTES = 8 << 20
_CHUNK_BYTES = 6 << 20  # Of payloads that a merge holds at a time, before compression.


class _RowData(NamedTuple):
    """What a build needs of the rows, apart from their cold payloads. Each array concatenates."""

    keys: KeyWords
    vectors: Vectors
    states: Bytes
    checksums: NDArray[np.uint32]
    source_hashes: NDArray[np.uint32]
    payload_lengths: NDArray[np.uint16]
    cold_digests: NDArray[np.uint64]


# `_RowData`, and then the length and the bytes of each row's head: see `index.records`.
_BatchData = tuple[NDArray[Any], ...]


class _RecordWriter:
    """Collects the records of a segment's cold payloads: in memory, or in a file once many."""

    def __init__(self, store: FileStore | None, dictionary: Dictionary | None) -> None:
        self.dictionary = dictionary
        self.block_writer: BlockWriter | None = None
        self.parts: list[Bytes] = []  # Until there is a `block_writer`.
        self.lengths = [np.empty(0, np.int64)]
        self._store = store
        self._byte_count = 0

    def write_records(self, records: Spans) -> None:
        self.parts.append(data := records.concatenate())
        self.lengths.append(records.lengths)
        self.count_bytes(len(data))

    def count_bytes(self, byte_count: int) -> None:
        """Count `byte_count` toward the cold part, and write the records if it is large."""
        self._byte_count += byte_count
        if self._store is not None and self._byte_count > MAX_RESIDENT_BYTES:
            if self.block_writer is None:
                self.block_writer = BlockWriter(self._store.create_file(), PAYLOAD_BLOCK_BYTES)
            while self.parts:
                self.block_writer.write(self.parts.pop(0))


def build_segment(
    batches: Iterable[DescriptorBatch],
    bounds: tuple[float, float],
    rotation: Rotation | None,
    store: FileStore | None = None,
    dictionary: Dictionary | None = None,
) -> Segment:
    """Return the segment of non-empty `batches`, whose keys ascend. It blocks on `store`.

    Their sealed payloads, if any, use `dictionary`.
    """
    if store is not None and dictionary is None:
        dictionary, batches = _choose_stream_dictionary(iter(batches))
    writer, parts = _RecordWriter(store, dictionary), []
    for batch in batches:
        part, cold_records = _describe_batch(batch, bounds, dictionary)
        parts.append(part)
        if len(cold_records.lengths):
            writer.write_records(cold_records)
    row_count, dimensions = sum(len(part[0]) for part in parts), parts[0][1].shape[1]
    structure, keys, vectors = _allocate_rows(row_count, dimensions)
    columns = list(zip(*parts, strict=True))
    parts.clear()
    arrays: list[Any] = [np.concatenate(columns.pop(0), out=output) for output in (keys, vectors)]
    arrays += map(_concatenate_arrays, columns)
    columns.clear()
    rows = _RowData(*arrays[:-2])
    records = _encode_heads(view_read_only(arrays.pop()), arrays.pop(), rows.payload_lengths)
    return _finish_segment(rows, records, structure, rotation, writer)


def merge_segments(
    selection: RowSelection, store: FileStore | None, dictionaries: Sequence[Dictionary]
) -> Segment:
    """Return a segment of the selected rows, all marked as deleted. This may block.

    It uses the first of `dictionaries`. Without one, it trains one if it is large.
    """
    payload_lengths = selection.gather_column("payload_lengths")
    cold = selection.take(np.flatnonzero(payload_lengths > MAX_INLINE_BYTES))
    offsets = compute_offsets(payload_lengths[payload_lengths > MAX_INLINE_BYTES])
    dictionary = dictionaries[0] if dictionaries and len(cold) else None
    if dictionary is None and store is not None and offsets[-1] >= MIN_COMPRESSED_BYTES:
        dictionary = choose_dictionary(cold, ())
    writer = _RecordWriter(store, dictionary)
    cuts = np.unique(offsets.searchsorted([*range(0, offsets[-1], _CHUNK_BYTES), offsets[-1]]))
    for start, stop in itertools.pairwise(cuts.tolist()):
        writer.write_records(_read_records(cold.slice(start, stop), dictionary))
    records = _merge_records(selection, payload_lengths)
    structure, keys, vectors = _allocate_rows(len(selection), selection.dimensions)
    rows = _RowData(
        selection.gather_keys(keys),
        selection.read_vectors(target=vectors),
        allocate_array(len(selection), np.uint8),
        selection.gather_column("checksums"),
        selection.gather_column("source_hashes"),
        payload_lengths,
        cold.gather_cold_digests(),
    )
    return _finish_segment(rows, records, structure, selection.parts[0][0].rotation, writer)


def choose_dictionary(rows: RowSelection, candidates: Sequence[Dictionary]) -> Dictionary | None:
    """Return the first candidate that suits the cold payloads of `rows`, or else a new dictionary.

    Return None if they are too few to train one. This blocks.
    """
    lengths = rows.gather_column("payload_lengths")
    indices = np.flatnonzero(lengths > MAX_INLINE_BYTES)
    sample = rows.take(indices[:: 1 + int(lengths[indices].sum()) // SAMPLE_BYTES])
    if candidates and len(sample):
        holdout = sample.take(np.arange(0, len(sample), HOLDOUT_STEP)).read_payloads()
        if suitable := next(
            (candidate for candidate in candidates if candidate.suits_payloads(holdout)), None
        ):
            return suitable
    return train_dictionary(sample.read_payloads())


def _encode_heads(
    heads: Bytes, head_lengths: Bytes, payload_lengths: NDArray[np.uint16]
) -> RecordColumns:
    publisher_ids = allocate_array(len(head_lengths), np.uint32)
    templates = choose_templates(heads, head_lengths, publisher_ids)
    target = _allocate_records(payload_lengths, publisher_ids, *templates)
    return _trim_records(target, encode_records(heads, head_lengths, payload_lengths, target))


def _merge_records(selection: RowSelection, payload_lengths: NDArray[np.uint16]) -> RecordColumns:
    """It decodes one inline payload at a time: together they take more memory than the segment."""
    parts, candidate_count = [], 0
    for segment, rows, _ in selection.parts:
        rows = find_template_rows(segment.columns, rows)
        parts.append(Part(segment, rows, candidate_count + np.arange(len(rows))))
        candidate_count += len(rows)
    heads = RowSelection(selection.dimensions, parts).gather_heads()
    candidate_ids = np.empty(candidate_count, np.uint32)
    templates = choose_templates(heads.data, heads.lengths.astype(np.uint8), candidate_ids)
    publisher_ids, byte_count = allocate_array(len(selection), np.uint32), 0
    target = _allocate_records(payload_lengths, publisher_ids, *templates)
    for (segment, rows, positions), candidates in zip(selection.parts, parts, strict=True):
        new_ids = np.empty(len(segment.arrays.template_offsets), np.uint32)
        new_ids[segment.arrays.publisher_ids[candidates.rows]] = candidate_ids[candidates.positions]
        byte_count = transcode_records(
            segment.columns, rows, positions, new_ids, target, byte_count
        )
    return _trim_records(target, byte_count)


def _allocate_records(
    payload_lengths: NDArray[np.uint16],
    publisher_ids: NDArray[np.uint32],
    template_offsets: NDArray[np.uint32],
    templates: Bytes,
) -> RecordColumns:
    """Return the locations of the cold rows, and space for the longest possible records."""
    locations = allocate_array(len(payload_lengths), np.uint32)
    is_cold = payload_lengths > MAX_INLINE_BYTES
    locations[is_cold] = np.arange(cold_count := np.count_nonzero(is_cold), dtype=np.uint32)
    byte_count = (RECORD_HEADER_BYTES + MAX_INLINE_BYTES) * int(len(locations) - cold_count)
    records = allocate_memory(byte_count, is_temporary=True)  # Unwritten pages cost nothing.
    return RecordColumns(publisher_ids, template_offsets, templates, locations, records)


def _trim_records(columns: RecordColumns, byte_count: int) -> RecordColumns:
    records = allocate_array(byte_count, np.uint8)
    records[:] = columns.records[:byte_count]
    return columns._replace(records=records)


def _read_records(rows: RowSelection, dictionary: Dictionary | None) -> Spans:
    """Return the records of the cold `rows` for `dictionary`. It copies those that use it."""
    lengths, sources = np.empty(len(rows), np.int64), []
    for segment, segment_rows, positions in rows.parts:
        if segment.dictionary is dictionary:
            records = segment.read_cold_records(segment_rows)
        else:
            records = segment.read_cold_payloads(segment_rows)
            records = dictionary.compress_payloads(records) if dictionary else records
        lengths[positions] = records.lengths
        sources.append((records, positions))
    if len(sources) == 1:
        return sources[0][0]
    offsets = compute_offsets(lengths)
    data = np.empty(offsets[-1], np.uint8)
    for records, positions in sources:
        records.copy_to(data, offsets[positions])
    return Spans.from_lengths(data, lengths)


def _choose_stream_dictionary(
    batches: Iterator[DescriptorBatch],
) -> tuple[Dictionary | None, Iterator[DescriptorBatch]]:
    """Read ahead until compression is due. Also return an iterator over all of `batches`."""
    head, byte_count, dictionary = [], 0, None
    for batch in batches:
        starts, lengths = batch.offsets[:-1].astype(np.int64), np.diff(batch.offsets)
        is_cold = lengths > MAX_INLINE_BYTES
        cold_lengths = lengths[is_cold].astype(np.int64)
        head.append((batch, Spans(view_read_only(batch.payloads), starts[is_cold], cold_lengths)))
        byte_count += int(cold_lengths.sum())
        if byte_count >= MIN_COMPRESSED_BYTES:
            step = 1 + byte_count // SAMPLE_BYTES
            samples = [payloads.slice(step) for _, payloads in head]
            data = np.concatenate([sample.concatenate() for sample in samples])
            lengths = np.concatenate([sample.lengths for sample in samples])
            dictionary = train_dictionary(Spans.from_lengths(data, lengths))
            break
    head.reverse()
    return dictionary, itertools.chain((head.pop()[0] for _ in range(len(head))), batches)


def _allocate_rows(row_count: int, dimensions: int) -> tuple[Bytes, KeyWords, Vectors]:
    """Like `allocate_search_arrays`, with space for cold vectors too."""
    structure, keys, vectors = allocate_search_arrays(row_count, dimensions)
    if not vectors.size:
        vectors = allocate_array(row_count * dimensions, np.float32).reshape(-1, dimensions)
    return structure, keys, vectors


def _concatenate_arrays(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    if len(arrays) == 1:
        return arrays[0]
    return np.concatenate(arrays, out=allocate_array(sum(map(len, arrays)), arrays[0].dtype))


def _finish_segment(
    rows: _RowData,
    records: RecordColumns,
    structure: Bytes,
    rotation: Rotation | None,
    writer: _RecordWriter,
) -> Segment:
    row_count, dimensions = rows.vectors.shape
    build_structure(rows.vectors, structure, rotation)
    bloom_filter = allocate_array(-(-row_count // BLOOM_ROWS_PER_WORD), np.uint64)
    fill_bloom_filter(rows.keys, bloom_filter)
    is_wide = are_vectors_cold(dimensions)
    arrays = HotArrays(
        rows.keys,
        np.empty((row_count, 0), np.float32) if is_wide else rows.vectors,
        rows.checksums,
        bloom_filter,
        rows.source_hashes,
        _order_by_source(rows.source_hashes),
        rows.payload_lengths,
        *records,
        compute_offsets(np.concatenate(writer.lengths)).astype(np.uint32),
        rows.cold_digests,
    )
    writer.count_bytes(rows.vectors.nbytes if is_wide else 0)
    cold = ColdPart(
        MemoryBlocks(_concatenate_arrays(writer.parts or [np.empty(0, np.uint8)])),
        MemoryBlocks(rows.vectors.reshape(-1).view(np.uint8)) if is_wide else None,
        None,
    )
    segment = Segment(dimensions, arrays, structure, rows.states, cold, writer.dictionary, rotation)
    if writer.block_writer is not None:
        finish_segment_file(segment, writer.block_writer)
    return segment


def _order_by_source(source_hashes: NDArray[np.uint32]) -> NDArray[np.uint32]:
    entries = allocate_array(len(source_hashes), np.uint64)
    halves = entries.view(np.uint32).reshape(-1, 2)
    halves[:, 0], halves[:, 1] = np.arange(len(entries), dtype=np.uint32), source_hashes
    entries.sort()
    order = allocate_array(len(entries), np.uint32)
    order[:] = halves[:, 0]
    return order


def _describe_batch(
    batch: DescriptorBatch, bounds: tuple[float, float], dictionary: Dictionary | None
) -> tuple[_BatchData, Spans]:
    """Return the rows of `batch`, and the records of their cold payloads."""
    if dictionary is not None:
        batch = seal_batch(batch, dictionary)
    keys, vectors = batch.keys.view(np.uint64), batch.vectors
    payloads, is_sealed = np.frombuffer(batch.payloads, np.uint8), dictionary is not None
    columns = _describe_rows(keys, vectors, batch.offsets, payloads, bounds, is_sealed)
    records = Spans(payloads, *columns[7:])
    if not is_sealed and len(records.starts):
        columns[4][:] = compute_digests(records)
    return (keys, vectors, *columns[:7]), records


@compile_kernel(nogil=True)
def _describe_rows(
    keys: KeyWords,
    vectors: Vectors,
    offsets: NDArray[np.uint32],
    payloads: Bytes,
    bounds: tuple[float, float],
    is_sealed: bool,
) -> tuple[NDArray[Any], ...]:
    """Return `_BatchData` from `states` on, and the starts and lengths of the cold records.

    The cold digests are set only if the batch `is_sealed`.
    """
    row_count = len(keys)
    states, head_lengths = np.empty(row_count, np.uint8), np.empty(row_count, np.uint8)
    source_hashes, lengths = np.empty(row_count, np.uint32), np.empty(row_count, np.uint16)
    checksums, digests = np.empty(row_count, np.uint32), np.empty(row_count, np.uint64)
    cold_starts, cold_lengths = np.empty(row_count, np.int64), np.empty(row_count, np.int64)
    plain_rows, plain_starts = np.empty(row_count, np.int64), np.empty(row_count, np.int64)
    plain_lengths = np.empty(row_count, np.int64)
    head_bytes = cold_count = plain_count = 0
    for row in range(row_count):
        is_inside = True
        for axis in range(vectors.shape[1]):
            is_inside &= (bounds[0] <= vectors[row, axis]) & (vectors[row, axis] <= bounds[1])
        states[row] = INSIDE_BOUNDS if is_inside else OUTSIDE_BOUNDS
        start, stop = to_int64(offsets[row]), to_int64(offsets[row + 1])
        record_start, record_length = find_frame(payloads, start, stop) if is_sealed else (0, 0)
        if record_length:
            trailer = read_trailer(payloads, stop)
            source_hashes[row], checksums[row], lengths[row], digests[cold_count] = trailer
        else:
            source_start, source_stop = find_source_field(payloads, start, stop)
            source_hashes[row] = hash_bytes(payloads, source_start, source_stop)
            record_start, record_length = start, stop - start
            plain_rows[plain_count], plain_starts[plain_count] = row, start
            lengths[row] = plain_lengths[plain_count] = record_length
            plain_count += 1
        if lengths[row] > MAX_INLINE_BYTES:
            cold_starts[cold_count], cold_lengths[cold_count] = record_start, record_length
            cold_count += 1
            stop = find_publisher_end(payloads, start, stop)
        head_lengths[row] = stop - start
        head_bytes += stop - start
    heads, head_bytes = np.empty(head_bytes, np.uint8), 0
    for row in range(row_count):
        start = to_int64(offsets[row])
        head_bytes = copy_bytes(payloads, start, start + head_lengths[row], heads, head_bytes)
    plain_rows = plain_rows[:plain_count]
    plain_checksums = compute_checksums(keys, plain_rows, payloads, plain_starts, plain_lengths)
    for index in range(plain_count):
        checksums[plain_rows[index]] = plain_checksums[index]
    columns = states, checksums, source_hashes, lengths, digests[:cold_count], head_lengths, heads
    return *columns, cold_starts[:cold_count], cold_lengths[:cold_count]
