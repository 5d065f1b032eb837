"""The format of a segment file. It is written once from start to end, so its header comes last.

    cold payloads   Their records in key order, padded to whole blocks of PAYLOAD_BLOCK_BYTES.
    cold vectors    Only above MAX_HOT_DIMENSIONS. Each float32 vector is one block.
    sections        The hot part: the `HotArrays`, the search structure, the checksums of the blocks
                    and the compression dictionary.
    header          MessagePack of `_Header`, with the checksum of each section.
    trailer         `_TRAILER`: the header's length and checksum, and MAGIC.

Every checksum is XXH3-64, and every number little-endian. A file has no deletion marks.
"""

import struct
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from topicring.curve.rotation import Rotation
from topicring.index.blocks import BlockWriter, FileBlocks, MemoryBlocks
from topicring.index.columns import HOT_DTYPES, HotArrays
from topicring.index.compression import load_dictionary
from topicring.index.search.structure import (
    STRUCTURE_VERSION,
    build_structure,
)
from topicring.index.segment import (
    ColdPart,
    Segment,
    allocate_array,
    allocate_search_arrays,
    are_vectors_cold,
)
from topicring.index.spans import Bytes
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import FileStore, StoredFile

MAGIC = b"TRSEGMNT"
FORMAT_VERSION = 1
PAYLOAD_BLOCK_BYTES = 4096  # A page of the cache, so verification reads no other page.

_TRAILER = struct.Struct("<IQ8s")
_PIECE_BYTES = 1 << 20  # It is hashed while it is in the processor's cache.


class _Section(msgspec.Struct, array_like=True, gc=False):
    offset: int
    byte_count: int
    checksum: int


class _Header(msgspec.Struct):
    version: int
    dimensions: int
    row_count: int
    structure_version: int
    dictionary_ratio: float
    sections: dict[str, _Section]


def persist_segment(segment: Segment, store: FileStore) -> StoredFile:
    """Return the segment's file, and write it first if there is none. This blocks."""
    with segment.file_lock:
        payloads, _, file = segment.cold
        if file is not None:
            return file
        if not isinstance(payloads, MemoryBlocks):
            raise RuntimeError("a segment without a file has no payloads in memory")
        payload_writer = BlockWriter(store.create_file(), PAYLOAD_BLOCK_BYTES)
        payload_writer.write(payloads.data)
        return finish_segment_file(segment, payload_writer)


def finish_segment_file(segment: Segment, payload_writer: BlockWriter) -> StoredFile:
    """Write all that follows the payloads. The segment then reads its cold part from the file."""
    writer, dictionary = payload_writer.file_writer, segment.dictionary
    payload_checksums, vector_bytes = payload_writer.finish(), 4 * segment.dimensions
    vector_writer = BlockWriter(writer, vector_bytes)
    if isinstance(segment.cold.vectors, MemoryBlocks):
        vector_writer.write(segment.cold.vectors.data)
    vector_checksums = vector_writer.finish()
    arrays: dict[str, NDArray[Any]] = {
        **segment.arrays._asdict(),
        "structure": segment.search_segment.structure,
        "payload_checksums": payload_checksums,
        "vector_checksums": vector_checksums,
        "dictionary": np.frombuffer(dictionary.data if dictionary else b"", np.uint8),
    }
    offset = len(payload_checksums) * PAYLOAD_BLOCK_BYTES + len(vector_checksums) * vector_bytes
    sections, unwritten = {}, bytearray()  # Small sections share one write.
    for name, array in arrays.items():
        checksum = xxhash.xxh3_64()
        for piece in _split_pieces(array):
            checksum.update(piece)
            unwritten += piece
            if len(unwritten) >= _PIECE_BYTES:
                writer.write(memoryview(unwritten))
                unwritten = bytearray()
        sections[name] = _Section(offset, array.nbytes, checksum.intdigest())
        offset += array.nbytes
    header = msgspec.msgpack.encode(
        _Header(
            FORMAT_VERSION,
            segment.dimensions,
            len(segment.states),
            STRUCTURE_VERSION,
            dictionary.ratio if dictionary else 1.0,
            sections,
        )
    )
    unwritten += header + _TRAILER.pack(len(header), xxhash.xxh3_64_intdigest(header), MAGIC)
    writer.write(memoryview(unwritten))
    file = writer.finish()
    segment.cold = _open_cold_part(file, segment.dimensions, payload_checksums, vector_checksums)
    return file


def open_segment(
    file: StoredFile, dimensions: int, rotation: Rotation | None, states: Bytes
) -> Segment:
    """Read and verify the hot part of `file`. This blocks, and may raise `CorruptDataError`."""
    header = _read_header(file)
    found = header.version, header.dimensions, header.row_count
    if found != (expected := (FORMAT_VERSION, dimensions, len(states))):
        raise CorruptDataError(
            f"the segment file {file.ref.name} has (version, dimensions, row count) {found}, "
            f"expected {expected}"
        )

    def read_section(name: str, dtype: Any, array: NDArray[Any] | None = None) -> NDArray[Any]:
        section = header.sections[name]
        if array is None:
            array = allocate_array(section.byte_count // np.dtype(dtype).itemsize, dtype)
        offset, checksum = section.offset, xxhash.xxh3_64()
        for piece in _split_pieces(array):
            file.read_into(offset, piece)
            checksum.update(piece)
            offset += len(piece)
        if checksum.intdigest() != section.checksum:
            raise file.report_damage(f"its section {name} fails its checksum")
        return array

    structure, keys, vectors = allocate_search_arrays(len(states), dimensions)
    targets: dict[str, NDArray[Any]] = {"keys": keys, "vectors": vectors}
    arrays = HotArrays(
        *(read_section(name, dtype, targets.get(name)) for name, dtype in HOT_DTYPES.items())
    )
    cold = _open_cold_part(
        file,
        dimensions,
        read_section("payload_checksums", np.uint64),
        read_section("vector_checksums", np.uint64),
    )
    dictionary_data = read_section("dictionary", np.uint8).tobytes()
    dictionary = (
        load_dictionary(dictionary_data, header.dictionary_ratio) if dictionary_data else None
    )
    segment = Segment(dimensions, arrays, structure, states, cold, dictionary, rotation)
    if header.structure_version == STRUCTURE_VERSION:
        read_section("structure", np.uint8, structure)
    else:
        build_structure(segment.read_vectors(np.arange(len(states))), structure, rotation)
    return segment


def share_segment(segment: Segment, file: StoredFile, states: Bytes) -> Segment:
    """Like `open_segment`, with the hot part of `segment`, whose file has the same digest."""
    payloads, vectors, _ = segment.cold
    if not isinstance(payloads, FileBlocks) or len(states) != len(segment.states):
        raise CorruptDataError(f"the segment file {file.ref.name} has no {len(states)} rows")
    vectors = vectors.bind_file(file) if isinstance(vectors, FileBlocks) else None
    return Segment(
        segment.dimensions,
        segment.arrays,
        segment.search_segment.structure,
        states,
        ColdPart(payloads.bind_file(file), vectors, file),
        segment.dictionary,
        segment.rotation,
    )


def verify_hot_part(file: StoredFile) -> None:
    """Raise `CorruptDataError` if `open_segment` would. It blocks, and needs little memory."""
    for name, section in _read_header(file).sections.items():
        checksum, stop = xxhash.xxh3_64(), section.offset + section.byte_count
        for offset in range(section.offset, stop, _PIECE_BYTES):
            checksum.update(file.read_at(offset, min(_PIECE_BYTES, stop - offset)))
        if checksum.intdigest() != section.checksum:
            raise file.report_damage(f"its section {name} fails its checksum")


def read_hot_bytes(file: StoredFile) -> int:
    """Return the memory that `open_segment` needs. This blocks."""
    return sum(section.byte_count for section in _read_header(file).sections.values())


def _read_header(file: StoredFile) -> _Header:
    stop = file.ref.byte_count - _TRAILER.size
    if stop < 0:
        raise file.report_damage(f"its {file.ref.byte_count} bytes hold no trailer")
    byte_count, checksum, magic = _TRAILER.unpack(file.read_at(stop, _TRAILER.size))
    if magic != MAGIC or byte_count > min(stop, _PIECE_BYTES):
        raise file.report_damage("its trailer is invalid")
    data = file.read_at(stop - byte_count, byte_count)
    if xxhash.xxh3_64_intdigest(data) != checksum:
        raise file.report_damage("its header fails its checksum")
    return msgspec.msgpack.decode(data, type=_Header)


def _open_cold_part(
    file: StoredFile,
    dimensions: int,
    payload_checksums: NDArray[np.uint64],
    vector_checksums: NDArray[np.uint64],
) -> ColdPart:
    payloads, vectors = FileBlocks(file, 0, PAYLOAD_BLOCK_BYTES, payload_checksums), None
    if are_vectors_cold(dimensions):
        offset = len(payload_checksums) * PAYLOAD_BLOCK_BYTES
        vectors = FileBlocks(file, offset, 4 * dimensions, vector_checksums)
    return ColdPart(payloads, vectors, file)


def _split_pieces(array: NDArray[Any]) -> list[memoryview]:
    data = array.reshape(-1).view(np.uint8).data
    return [data[start : start + _PIECE_BYTES] for start in range(0, len(data), _PIECE_BYTES)]
