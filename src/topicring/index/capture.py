"""A table's rows at one time, and the forms in which they are stored and sent.

A table's `Content` has one file and one chunk for each segment. The chunk has its deletion marks.
The files of the stored field indexes follow all others.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from topicring.curve.interval import Interval
from topicring.curve.jit import compile_kernel
from topicring.curve.rotation import Rotation
from topicring.index.columns import DELETED, OUTSIDE_BOUNDS, Rows
from topicring.index.field_index import INDEX_VERSION, FieldIndex, get_stored_index
from topicring.index.row_selection import RowSelection
from topicring.index.segment import Segment
from topicring.index.segment_file import open_segment, persist_segment, share_segment
from topicring.index.spans import Bytes
from topicring.model.descriptor import read_publisher
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import Content, FileRef, FileStore

EXPORT_BATCH_BYTES = 1 << 20
_EXPORT_ROWS = 4096
_MAX_MARK_BYTES = 1 << 24
_IndexRef = tuple[str, FileRef, int, int]  # Its version, and the arguments of `FieldIndex`.
# Open segments by their files. A table that has the same file shares the immutable hot part.
SharedSegments = Mapping[FileRef, Segment]


class _Marks(msgspec.Struct, array_like=True, gc=False):
    file: FileRef
    row_count: int
    bits: bytes  # zstd of two bit sets: the live rows, and those outside the manifest's bounds.
    index: _IndexRef | None = None


class Span(NamedTuple):
    """Consecutive rows of a segment, as they were at one time."""

    segment: Segment
    first_row: int
    states: Bytes  # A copy, because a replacement, a merge or a handoff marks a row as deleted.

    @classmethod
    def capture(cls, segment: Segment, interval: Interval) -> "Span":
        rows = segment.find_span(interval)
        return cls(segment, rows.start, segment.states[rows].copy())

    def list_live_rows(self) -> Rows:
        rows = np.flatnonzero(self.states)
        rows += self.first_row
        return rows


class TableCapture:
    """Any thread may use it, any number of times. Every method but `count_publishers` blocks."""

    def __init__(self, spans: list[Span]) -> None:
        self.spans = [span for span in spans if span.states.any()]

    def persist(self, store: FileStore) -> Content:
        """Write the segments that have no file yet. They then drop their cold parts from memory."""
        files = [persist_segment(span.segment, store) for span in self.spans]
        indexes = [get_stored_index(span.segment) for span in self.spans]
        for index in filter(None, indexes):
            index.is_persisted = True
        chunks = list(map(_encode_marks, self.spans, (file.ref for file in files), indexes))
        return Content(chunks, files + [index.file for index in indexes if index])

    def export_batches(self) -> Iterator[bytes]:
        """Yield the rows as encoded batches, for a copy without files."""
        for segment, first_row, states in self.spans:
            mean_row_bytes = segment.encoded_bytes // len(segment.states)
            step = max(1, min(_EXPORT_ROWS, EXPORT_BATCH_BYTES * 7 // 8 // mean_row_bytes))
            for start in range(0, len(states), step):
                rows = first_row + start + np.flatnonzero(states[start : start + step])
                batch = RowSelection.from_rows(segment, rows).read_batch()
                yield from (part.encode() for part in batch.split(EXPORT_BATCH_BYTES))

    def count_publishers(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        for segment, first_row, states in self.spans:
            arrays = segment.arrays
            row_counts = np.zeros(len(arrays.template_offsets) - 1, np.int64)
            _count_live_rows(states, arrays.publisher_ids[first_row:], row_counts)
            templates = arrays.templates.tobytes()
            offsets = arrays.template_offsets[:-1].tolist()
            for offset, row_count in zip(offsets, row_counts.tolist(), strict=True):
                if row_count:
                    counts[read_publisher(templates, offset)] += row_count
        return counts


def map_segment_files(segments: Iterable[Segment]) -> SharedSegments:
    return {file.ref: segment for segment in segments if (file := segment.cold.file)}


def open_segments(
    content: Content, dimensions: int, rotation: Rotation | None, shared: SharedSegments
) -> list[Segment]:
    """Return the segments that `TableCapture.persist` stored. This blocks."""
    chunks, segments = list(content.chunks), []
    if not len(chunks) <= len(content.files) <= 2 * len(chunks):
        raise CorruptDataError(f"a table has {len(content.files)} files, and {len(chunks)} chunks")
    index_files = {file.ref: file for file in content.files[len(chunks) :]}
    for chunk, file in zip(chunks, content.files, strict=False):
        states, index = _decode_marks(chunk, file.ref)
        if file.ref in shared:
            segment = share_segment(shared[file.ref], file, states)
        else:
            segment = open_segment(file, dimensions, rotation, states)
        segments.append(segment)
        if index and index[0] == INDEX_VERSION and index[1] in index_files:
            field_index = FieldIndex(index_files[index[1]], *index[2:], is_stored=True)
            segment.field_index, field_index.is_persisted = field_index, True
    return segments


def _encode_marks(span: Span, file: FileRef, index: FieldIndex | None) -> bytes:
    states = np.zeros(len(span.segment.states), np.uint8)
    states[span.first_row : span.first_row + len(span.states)] = span.states
    bits = np.packbits(states).tobytes() + np.packbits(states == OUTSIDE_BOUNDS).tobytes()
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    marks = _Marks(file, len(states), compressor.compress(bits))
    if index:
        marks.index = INDEX_VERSION, index.file.ref, index.header_offset, index.header_checksum
    return msgspec.msgpack.encode(marks)


def _decode_marks(chunk: bytes, file: FileRef) -> tuple[Bytes, _IndexRef | None]:
    try:
        marks = msgspec.msgpack.decode(chunk, type=_Marks)
        byte_count = 2 * -(-marks.row_count // 8)
        if marks.file != file or not 0 < byte_count <= _MAX_MARK_BYTES:
            raise ValueError(f"they are for {marks.row_count} rows of {marks.file.name}")
        if (content_bytes := zstandard.frame_content_size(marks.bits)) != byte_count:
            raise ValueError(f"they have {content_bytes} bytes, expected {byte_count}")
        bits = np.frombuffer(zstandard.decompress(marks.bits), np.uint8).reshape(2, -1)
    except (ValueError, msgspec.DecodeError, zstandard.ZstdError) as error:
        raise CorruptDataError(f"the deletion marks of {file.name} are invalid: {error}") from None
    is_live, is_outside = np.unpackbits(bits, axis=1, count=marks.row_count)
    return is_live + is_outside, marks.index


@compile_kernel(nogil=True)
def _count_live_rows(states: Bytes, publisher_ids: NDArray[np.uint32], row_counts: Rows) -> None:
    for row in range(len(states)):
        row_counts[publisher_ids[row]] += states[row] != DELETED
