"""A region of a segment's cold part: bytes in memory, or checksummed blocks of a file.

The checksums are in the hot part. Every read of a file verifies each block that it touches. A
read that may not block raises `BlockingIOError` unless all its bytes are in the page cache.
"""

from typing import cast

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from topicring.index.spans import Bytes, Offsets, Spans, compute_offsets, view_read_only
from topicring.storage.files import FileWriter, StoredFile

Checksums = NDArray[np.uint64]


class MemoryBlocks:
    """A region that no file holds yet."""

    __slots__ = ("data",)
    has_nonblocking_reads = True

    def __init__(self, data: bytes | Bytes) -> None:
        self.data = view_read_only(data)

    def read_span(self, start: int, stop: int, may_block: bool) -> memoryview:
        return self.data.data[start:stop]

    def prefetch_span(self, start: int, stop: int) -> None:
        pass

    def read_spans(self, starts: Offsets, lengths: Offsets, may_block: bool) -> Spans:
        return Spans(self.data, starts, lengths)

    def read_blocks(self, blocks: list[int], block_bytes: int) -> bytes:
        data = self.data.data
        return b"".join([data[block * block_bytes : (block + 1) * block_bytes] for block in blocks])


class FileBlocks:
    """Any thread may use it. A read raises `CorruptDataError` rather than return a wrong byte."""

    __slots__ = ("_block_bytes", "_checksums", "_file", "_offset", "has_nonblocking_reads")

    def __init__(
        self, file: StoredFile, offset: int, block_bytes: int, checksums: Checksums
    ) -> None:
        self._file = file
        self._offset = offset
        self._block_bytes = block_bytes
        self._checksums = checksums.data  # Its items are Python integers.
        # Whether one has succeeded. On some file systems and builds of Python, none ever does.
        self.has_nonblocking_reads = False

    def bind_file(self, file: StoredFile) -> "FileBlocks":
        """Return the same region of `file`, which has the same digest."""
        return FileBlocks(file, self._offset, self._block_bytes, np.asarray(self._checksums))

    def read_span(self, start: int, stop: int, may_block: bool) -> memoryview:
        block_bytes = self._block_bytes
        first_block, skipped_bytes = divmod(start, block_bytes)
        byte_count = skipped_bytes + stop - start
        read = self._file.read_at if may_block else self._file.try_read_at
        data = read(self._offset + start - skipped_bytes, byte_count + -byte_count % block_bytes)
        if data is None:
            raise BlockingIOError
        if not may_block:
            self.has_nonblocking_reads = True
        return self._verify_blocks(first_block, data)[skipped_bytes:byte_count]

    def prefetch_span(self, start: int, stop: int) -> None:
        self._file.prefetch(self._offset + start, stop - start)

    def read_spans(self, starts: Offsets, lengths: Offsets, may_block: bool) -> Spans:
        """Read one or more ascending spans. It requests all cache misses before it waits."""
        file, block_bytes = self._file, self._block_bytes
        lows, highs = starts // block_bytes, -(-(starts + lengths) // block_bytes)
        # A run is a maximal sequence of spans whose blocks are adjacent.
        is_boundary = np.ones(len(starts) + 1, np.bool_)
        is_boundary[1:-1] = lows[1:] > highs[:-1]
        first_blocks = lows[is_boundary[:-1]]
        run_starts = first_blocks * block_bytes
        run_lengths = highs[is_boundary[1:]] * block_bytes - run_starts
        runs = list(zip((run_starts + self._offset).tolist(), run_lengths.tolist(), strict=True))
        cached_parts: list[bytes | None] = [None]
        if len(runs) > 1 or not may_block:
            cached_parts = [file.try_read_at(*run) for run in runs]
            for run, part in zip(runs, cached_parts, strict=True):
                if part is None:
                    if not may_block:
                        raise BlockingIOError
                    file.prefetch(*run)
        parts = [part or file.read_at(*run) for run, part in zip(runs, cached_parts, strict=True)]
        for first_block, part in zip(first_blocks.tolist(), parts, strict=True):
            self._verify_blocks(first_block, part)
        shifts = compute_offsets(run_lengths)[:-1] - run_starts
        run_indices = is_boundary[:-1].cumsum() - 1
        return Spans(view_read_only(b"".join(parts)), starts + shifts[run_indices], lengths)

    def read_blocks(self, blocks: list[int], block_bytes: int) -> bytes:
        """Concatenate a few scattered blocks, without the fixed cost of `read_spans`."""
        file, first, checksums = self._file, self._offset, self._checksums
        parts = [file.try_read_at(first + block * block_bytes, block_bytes) for block in blocks]
        if None in parts:
            offsets = [first + block * block_bytes for block in blocks]
            for offset, part in zip(offsets, parts, strict=True):
                if part is None:
                    file.prefetch(offset, block_bytes)
            pairs = zip(offsets, parts, strict=True)
            parts = [part or file.read_at(offset, block_bytes) for offset, part in pairs]
        loaded = cast(list[bytes], parts)
        for block, part in zip(blocks, loaded, strict=True):
            if xxh3_64_intdigest(part) != checksums[block]:
                self._verify_blocks(block, part)
        return b"".join(loaded)

    def _verify_blocks(self, block: int, data: bytes) -> memoryview:
        view, block_bytes, checksums = memoryview(data), self._block_bytes, self._checksums
        for start in range(0, len(data), block_bytes):
            if xxh3_64_intdigest(view[start : start + block_bytes]) != checksums[block]:
                offset = self._offset + block * block_bytes
                raise self._file.report_damage(f"the block at offset {offset} fails its checksum")
            block += 1
        return view


Blocks = MemoryBlocks | FileBlocks


class BlockWriter:
    """Appends one region to a file, and computes the checksums of its blocks."""

    def __init__(self, file_writer: FileWriter, block_bytes: int) -> None:
        self.file_writer = file_writer
        self._block_bytes = block_bytes
        self._partial_block = b""
        self._checksums: list[int] = []

    def write(self, data: Bytes) -> None:
        view, block_bytes = data.data, self._block_bytes
        self.file_writer.write(view)
        if self._partial_block:
            missing_bytes = block_bytes - len(self._partial_block)
            self._partial_block += view[:missing_bytes]
            if len(self._partial_block) < block_bytes:
                return
            self._checksums.append(xxh3_64_intdigest(self._partial_block))
            view = view[missing_bytes:]
        stop = len(view) - len(view) % block_bytes
        starts = range(0, stop, block_bytes)
        self._checksums += [xxh3_64_intdigest(view[i : i + block_bytes]) for i in starts]
        self._partial_block = bytes(view[stop:])

    def finish(self) -> Checksums:
        """Pad the last block with zeros, and return the checksums."""
        self.write(np.zeros(-len(self._partial_block) % self._block_bytes, np.uint8))
        return np.array(self._checksums, np.uint64)
