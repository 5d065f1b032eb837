"""A segment's field index: one immutable file with the postings of all its values and words.

The file has the blocks of `index.field_postings`, and then MessagePack of its `_Header`. It is
derived data, and takes no memory until a filter reads the header.
"""

import itertools
import sys
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from topicring.index.blocks import BlockWriter, FileBlocks
from topicring.index.columns import Rows
from topicring.index.field_postings import BLOCK_BYTES, encode_blocks
from topicring.index.field_terms import (
    MAX_SPLITTER_COUNT,
    PATH_BYTES,
    ROW_BITS,
    hash_entries,
    hash_words,
    parse_payloads,
)
from topicring.index.row_selection import RowSelection
from topicring.index.segment import Segment, allocate_array
from topicring.index.spans import Bytes, compute_offsets
from topicring.index.values import join_strings
from topicring.model.stepwise import Steps
from topicring.model.words import fold_text
from topicring.storage.errors import DiskFullError
from topicring.storage.files import FileStore, MemoryFileStore, StoredFile

# A stored index of another version is dropped. The rules for words and times are part of it.
INDEX_VERSION = "2"
# Testing every payload of a smaller segment takes about as long as a lookup and a search.
MIN_INDEXED_ROWS = 128
# From this encoded size on, a build takes tens of milliseconds, and its result is stored.
MIN_LARGE_BYTES = 8 << 20

_MAX_SAMPLE_ROWS = 1024
_MIN_ROWS_PER_SAMPLE = 32
_CHUNK_BYTES = 256 << 10  # Of payloads.
# A lookup reads every run, and a build holds 8 bytes for each posting of one.
_MIN_RUN_POSTINGS = 1 << 20
_PAYLOAD_BYTES_PER_RUN_POSTING = 64
_WRITTEN_BLOCKS = 64


class _Header(msgspec.Struct, array_like=True, gc=False):
    """The bytes of the arrays of a `Directory`, and of the blocks' checksums."""

    splitters: bytearray
    splitter_offsets: bytearray
    first_postings: bytearray
    run_starts: bytearray
    checksums: bytearray


class Directory(NamedTuple):
    splitters: Bytes
    splitter_offsets: Rows
    first_postings: Rows  # Of each block.
    run_starts: Rows  # The first block of each run, and the block count.
    blocks: FileBlocks


class IndexBudgetError(DiskFullError):
    """An index would take space that the range's rows or its reserve need."""


class IndexBudget:
    """The disk space that is left for the indexes of a table."""

    def __init__(self) -> None:
        self.byte_count = sys.maxsize

    def allows_build(self, segment: Segment) -> bool:
        return segment.encoded_bytes < MIN_LARGE_BYTES or segment.min_index_bytes <= self.byte_count

    def check_size(self, segment: Segment, byte_count: int) -> None:
        """Raise unless an index of `byte_count` fits. No build starts again until it would."""
        if byte_count > self.byte_count:
            segment.min_index_bytes = byte_count
            raise IndexBudgetError(f"a field index needs over {self.byte_count:,} spare bytes")


class FieldIndex:
    """It covers deleted rows too, so it never changes. Any thread may use it."""

    def __init__(
        self, file: StoredFile, header_offset: int, header_checksum: int, is_stored: bool
    ) -> None:
        self.file, file.is_optional = file, True
        self.header_offset = header_offset
        self.header_checksum = header_checksum
        self.is_stored = is_stored  # Otherwise `file` is in memory, and no checkpoint names it.
        self.is_persisted = False  # A `Content` has named it.
        self._directory: Directory | None = None

    def read_directory(self, may_block: bool) -> Directory:
        """Raises `CorruptDataError`, and unless it `may_block`, `BlockingIOError`."""
        if self._directory is None:
            file, offset = self.file, self.header_offset
            read = file.read_at if may_block else file.try_read_at
            if (data := read(offset, file.ref.byte_count - offset)) is None:
                raise BlockingIOError
            if xxh3_64_intdigest(data) != self.header_checksum:
                raise file.report_damage("its header fails its checksum")
            header = msgspec.msgpack.decode(data, type=_Header)
            self._directory = Directory(
                np.frombuffer(header.splitters, np.uint8),
                np.frombuffer(header.splitter_offsets, np.int64),
                np.frombuffer(header.first_postings, np.int64),
                np.frombuffer(header.run_starts, np.int64),
                FileBlocks(file, 0, BLOCK_BYTES, np.frombuffer(header.checksums, np.uint64)),
            )
        return self._directory


def get_stored_index(segment: Segment) -> FieldIndex | None:
    index: FieldIndex | None = segment.field_index
    return index if index and index.is_stored else None


def lacks_index(segment: Segment, must_be_large: bool = False) -> bool:
    if segment.field_index is not None or len(segment.states) < MIN_INDEXED_ROWS:
        return False
    return not must_be_large or segment.encoded_bytes >= MIN_LARGE_BYTES


def ensure_index(
    segment: Segment,
    store: FileStore | None,
    check_cancelled: Callable[[], None] = lambda: None,
    budget: IndexBudget | None = None,
) -> None:
    """Run `iterate_index_build`, and pass on what `check_cancelled` raises after a step."""
    for _ in iterate_index_build(segment, store, budget):
        check_cancelled()


def iterate_index_build(
    segment: Segment, store: FileStore | None = None, budget: IndexBudget | None = None
) -> Steps[None]:
    """Build the index if it is missing. The steps block, and read every payload.

    Two threads may build a small index at once, with equal results. Only one may build large ones.
    """
    if segment.field_index is None:
        store = store if segment.encoded_bytes >= MIN_LARGE_BYTES else None
        budget = budget if budget and store else IndexBudget()
        budget.check_size(segment, segment.min_index_bytes)
        segment.field_index = index = yield from _build_index(segment, store, budget)
        budget.byte_count -= index.file.ref.byte_count


def _build_index(
    segment: Segment, store: FileStore | None, budget: IndexBudget
) -> Steps[FieldIndex]:
    if len(segment.states) >= 1 << ROW_BITS:
        raise ValueError(f"a segment must have under 2^{ROW_BITS} rows, got {len(segment.states)}")
    splitters = join_strings(_choose_splitters(segment))
    writer = BlockWriter((store or MemoryFileStore()).create_file(), BLOCK_BYTES)
    first_postings, run_starts, block_count = [], [0], 0
    for postings in _sort_runs(segment, *splitters):
        if postings is None:
            yield
            continue
        index = 0
        while index < len(postings):
            blocks = np.zeros(_WRITTEN_BLOCKS * BLOCK_BYTES, np.uint8)
            firsts, index = encode_blocks(postings, index, blocks)
            budget.check_size(segment, (block_count + len(firsts)) * BLOCK_BYTES)
            writer.write(blocks[: len(firsts) * BLOCK_BYTES])
            first_postings.append(firsts)
            block_count += len(firsts)
        run_starts.append(block_count)
    arrays = *splitters, np.concatenate(first_postings), np.array(run_starts), writer.finish()
    header = msgspec.msgpack.encode(_Header(*(bytearray(array.data) for array in arrays)))
    budget.check_size(segment, block_count * BLOCK_BYTES + len(header))
    writer.file_writer.write(header)
    file, checksum = writer.file_writer.finish(), xxh3_64_intdigest(header)
    return FieldIndex(file, block_count * BLOCK_BYTES, checksum, store is not None)


def _split_chunks(segment: Segment, rows: Rows) -> Iterator[Rows]:
    offsets = compute_offsets(segment.arrays.payload_lengths[rows])
    cuts = np.unique(offsets.searchsorted([*range(0, offsets[-1], _CHUNK_BYTES), offsets[-1]]))
    return (rows[start:stop] for start, stop in itertools.pairwise(cuts.tolist()))


def _choose_splitters(segment: Segment) -> list[bytes]:
    row_count, samples = len(segment.states), list[bytes]()
    sample_count = min(-(-row_count // _MIN_ROWS_PER_SAMPLE), _MAX_SAMPLE_ROWS)
    for rows in _split_chunks(segment, np.arange(sample_count) * row_count // sample_count):
        payloads = RowSelection.from_rows(segment, rows).read_payloads()
        entries, offsets, *_ = parse_payloads(*payloads, 0)
        # An odd step does not alternate with pairs, such as coordinates.
        step = len(offsets) * sample_count // (len(rows) * MAX_SPLITTER_COUNT) | 1
        spans = zip(offsets[:-1:step].tolist(), offsets[1::step].tolist(), strict=True)
        data = entries[: offsets[-1]].tobytes()
        samples += (data[start:stop] for start, stop in spans)
    splitters: set[bytes] = set()
    for entry, equal_entries in itertools.groupby(sorted(samples)):
        # A sampled path, and a frequent value, share no bucket with another.
        splitters.update((entry[:PATH_BYTES], entry[:PATH_BYTES] + b"\xff"))
        splitters.update([entry, entry + b"\0"][: len(list(equal_entries))])
    return sorted(splitters)[:: 1 + len(splitters) // MAX_SPLITTER_COUNT]


def _sort_runs(segment: Segment, splitters: Bytes, splitter_offsets: Rows) -> Iterator[Rows | None]:
    """Yield all postings in ascending arrays, each of which overwrites the previous one.

    Also yield None before each chunk of payloads.
    """
    capacity = max(_MIN_RUN_POSTINGS, segment.payload_bytes // _PAYLOAD_BYTES_PER_RUN_POSTING)
    run, count = allocate_array(min(capacity, 2 * segment.payload_bytes), np.int64), 0
    for rows in _split_chunks(segment, np.arange(len(segment.states))):
        yield None
        payloads = RowSelection.from_rows(segment, rows).read_payloads()
        entries, offsets, entry_rows, words, lines, owners = parse_payloads(*payloads, rows.item(0))
        for postings in (
            hash_entries(entries, offsets, entry_rows, splitters, splitter_offsets),
            words,
            hash_words(fold_text(lines), owners),
        ):
            if count + len(postings) > len(run):
                run[:count].sort()
                yield run[:count]
                count = 0
            run[count : count + len(postings)] = postings
            count += len(postings)
    run[:count].sort()
    yield run[:count]
