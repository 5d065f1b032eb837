"""Receives files from other members, and keeps what it has for the next attempt."""

import asyncio
import functools
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

import zstandard
from msgspec.structs import replace

from topicring.raft.driver.file_methods import FETCH_FILE_PART, FilePartRequest
from topicring.raft.driver.parts import PartFetcher
from topicring.storage.disk import Disk
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import FileRef, FileStore, FileWriter, StoredFile

_MAX_UNWRITTEN_BYTES = 12 << 20  # Parts go on arriving during a sync.

_Span = tuple[FileRef, int, int]  # With an offset and a byte count.


class FileReceiver:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        # Only the disk's thread changes these, during an attempt.
        self._files: dict[FileRef, StoredFile] = {}
        self._writers: dict[FileRef, tuple[FileWriter, int]] = {}  # With the bytes written.
        self._writes: deque[tuple[asyncio.Future[None], int]] = deque()  # With their sizes.

    def count_bytes(self) -> int:
        """Return what earlier attempts have received."""
        written_counts = (byte_count for _, byte_count in list(self._writers.values()))
        return sum(ref.byte_count for ref in list(self._files)) + sum(written_counts)

    def clear(self) -> None:
        self._files, self._writers = {}, {}

    async def find_missing_spans(
        self, refs: Iterable[FileRef], own_files: Iterable[StoredFile]
    ) -> deque[_Span]:
        """Drop what `refs` do not include, and adopt the intact `own_files` that they do."""
        await self._disk.write_files(
            lambda _: None
        )  # It follows the writes of an attempt that has failed.
        unique_refs = dict.fromkeys(refs)
        known = {**self._files, **{file.ref: file for file in own_files if not file.damage}}
        self._files = {ref: known[ref] for ref in unique_refs if ref in known}
        missing = [ref for ref in unique_refs if ref not in known]
        self._writers = {ref: self._writers[ref] for ref in missing if ref in self._writers}
        offsets = [self._writers[ref][1] if ref in self._writers else 0 for ref in missing]
        return deque(
            (ref, at, ref.byte_count - at) for ref, at in zip(missing, offsets, strict=True)
        )

    async def fetch_spans(
        self,
        fetcher: PartFetcher,
        request: FilePartRequest,
        spans: deque[_Span],
        on_part: Callable[[], None] = lambda: None,
    ) -> dict[FileRef, StoredFile]:
        """Return the files of the last `find_missing_spans`. Fetches and writes overlap."""
        fetches: deque[tuple[FilePartRequest, asyncio.Task[list[bytes]]]] = deque()
        try:
            while spans or fetches:
                while spans and len(fetches) < fetcher.max_concurrency:
                    part_request = replace(
                        request,
                        spans=_take_spans(spans, fetcher.max_bytes),
                        is_compressed=fetcher.is_slow,
                    )
                    fetch = asyncio.ensure_future(fetcher.fetch_part(FETCH_FILE_PART, part_request))
                    fetches.append((part_request, fetch))
                part_request, fetch = fetches.popleft()
                parts = await fetch
                get_size = _read_content_size if part_request.is_compressed else len
                byte_counts = [count for _, _, count in part_request.spans]
                if list(map(get_size, parts)) != byte_counts:
                    raise CorruptDataError(f"{fetcher.source.name} sent other spans than requested")
                fetcher.record_part(byte_count := sum(byte_counts))
                write = self._disk.write_files(
                    functools.partial(self._write_parts, part_request, parts)
                )
                self._writes.append((write, byte_count))
                await self._wait_for_writes(_MAX_UNWRITTEN_BYTES)
                on_part()
            await self._wait_for_writes(-1)
        finally:
            for _, fetch in fetches:
                _abandon_future(fetch)
            for write, _ in self._writes:
                _abandon_future(write)
            self._writes.clear()
        return self._files

    async def _wait_for_writes(self, max_bytes: int) -> None:
        while self._writes and (
            self._writes[0][0].done() or sum(count for _, count in self._writes) > max_bytes
        ):
            await self._writes.popleft()[0]

    def _write_parts(self, request: FilePartRequest, parts: list[bytes], store: FileStore) -> None:
        for (ref, offset, byte_count), part in zip(request.spans, parts, strict=True):
            if offset and ref not in self._writers:
                return  # An earlier write has failed.
            writer = self._writers.pop(ref)[0] if offset else store.create_file()
            writer.write(_decompress_part(part) if request.is_compressed else part)
            if offset + byte_count < ref.byte_count:
                self._writers[ref] = writer, offset + byte_count
            elif (file := writer.finish()).ref == ref:
                self._files[ref] = file
            else:
                raise CorruptDataError(f"the received file {ref.name} fails its checksum")


def _read_content_size(part: bytes) -> int:
    try:
        return zstandard.frame_content_size(part)
    except zstandard.ZstdError:
        return -1


def _decompress_part(part: bytes) -> bytes:
    try:
        return zstandard.decompress(part)
    except zstandard.ZstdError as error:
        raise CorruptDataError(f"a received part of a file is invalid: {error}") from None


def _abandon_future(future: asyncio.Future[Any]) -> None:
    if not future.cancel() and not future.cancelled():
        future.exception()  # Only the first error of an attempt is raised.


def _take_spans(spans: deque[_Span], max_bytes: int) -> tuple[_Span, ...]:
    """Remove the first `max_bytes` from `spans`, and return them."""
    taken = []
    while spans and max_bytes:
        ref, offset, byte_count = spans.popleft()
        if byte_count > max_bytes:
            spans.appendleft((ref, offset + max_bytes, byte_count - max_bytes))
        taken.append((ref, offset, min(byte_count, max_bytes)))
        max_bytes -= taken[-1][2]
    return tuple(taken)
