"""Receives files from other members, and keeps what it has for the next attempt."""

import asyncio
import functools
from collections import deque
from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from topicring.raft.driver.file_methods import FETCH_FILE_PART, FilePartRequest
from topicring.raft.driver.parts import PartFetcher
from topicring.storage.disk import Disk
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import FileRef, FileStore, FileWriter, StoredFile

_Span = tuple[FileRef, int, int]  # With an offset and a byte count.


class FileReceiver:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        # Only the disk's thread changes these, while `_write` is pending.
        self._files: dict[FileRef, StoredFile] = {}
        self._writers: dict[FileRef, tuple[FileWriter, int]] = {}  # With the bytes written.
        self._write: asyncio.Future[None] | None = None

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
        await self._finish_write()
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
        """Return the files of the last `find_missing_spans`. A part is written beside the next."""
        try:
            while spans:
                part_spans = _take_spans(spans, fetcher.max_bytes)
                parts = await fetcher.fetch_part(
                    FETCH_FILE_PART, replace(request, spans=part_spans)
                )
                if [len(part) for part in parts] != [count for _, _, count in part_spans]:
                    raise CorruptDataError(f"{fetcher.source.name} sent other spans than requested")
                fetcher.record_part(sum(map(len, parts)))
                await self._finish_write()
                write_parts = functools.partial(self._write_parts, part_spans, parts)
                self._write = self._disk.write_files(write_parts)
                on_part()
            await self._finish_write()
        except asyncio.CancelledError:
            if self._write is not None:
                self._write.cancel()  # Nothing would retrieve its error.
            raise
        except Exception:
            await self._finish_write()
            raise
        return self._files

    async def _finish_write(self) -> None:
        write, self._write = self._write, None
        if write is not None:
            await write

    def _write_parts(self, spans: Sequence[_Span], parts: list[bytes], store: FileStore) -> None:
        for (ref, offset, byte_count), part in zip(spans, parts, strict=True):
            writer = self._writers.pop(ref)[0] if offset else store.create_file()
            writer.write(part)
            if offset + byte_count < ref.byte_count:
                self._writers[ref] = writer, offset + byte_count
            elif (file := writer.finish()).ref == ref:
                self._files[ref] = file
            else:
                raise CorruptDataError(f"the received file {ref.name} fails its checksum")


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
