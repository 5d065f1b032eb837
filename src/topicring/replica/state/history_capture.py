"""The deduplication records at one log index, for a checkpoint, a handoff or a snapshot stream."""

import itertools
import threading
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.model.keys import KEY_STRING
from topicring.protocol.request_records import RECORD_ROW_BYTES, RECORD_VERSION
from topicring.replica.state.record_run import BlockLocation, RecordBlock, compute_fingerprint
from topicring.storage.files import Content, FileStore, write_file

# Two captures share blocks, and must not both write one.
_PERSIST_LOCK = threading.Lock()


class CapturedRun(NamedTuple):
    block: RecordBlock
    oldest_key: bytes  # The block's parts with a lower request key are evicted.
    is_sealed: bool


class _StoredRun(msgspec.Struct, array_like=True):
    oldest_key: bytes
    # The block of the open run, or the index of a file and the other fields of a `BlockLocation`.
    source: bytes | tuple[int, int, int, int, bytes]


class HistoryCapture:
    """Its methods may wait for the disk, so only a worker thread calls them."""

    def __init__(self, runs: list[CapturedRun], request_count: int) -> None:
        self.request_count = request_count
        self._runs = runs

    def persist(self, store: FileStore) -> Content:
        """Move the blocks of newly sealed runs from memory to one file. Return one chunk."""
        with _PERSIST_LOCK:
            _write_blocks([run.block for run in self._runs if run.is_sealed], store)
        files, stored_runs = [], []
        for block, oldest_key, _ in self._runs:
            if isinstance(source := block.source, bytes):
                stored_runs.append(_StoredRun(oldest_key, source))
                continue
            if source.file not in files:
                files.append(source.file)
            stored_runs.append(_StoredRun(oldest_key, (files.index(source.file), *source[1:])))
        return Content([msgspec.msgpack.encode(stored_runs)], files)

    def export_records(
        self,
        interval: Interval = KEY_SPACE,
        request_keys: Collection[bytes] | None = None,
        max_row_count: int | None = None,
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yield each request key, of `request_keys` or all, with its record's rows in `interval`.

        A request occurs once, unless its record has more rows than `max_row_count`.
        """
        part_counts: Counter[bytes] = Counter()
        for run in self._runs:
            part_counts.update(run.block.read_content().request_keys)
        earlier_parts: defaultdict[bytes, list[bytes]] = defaultdict(list)
        for run in self._runs:
            for request_key, rows in _read_parts(run.block, interval):
                part_counts[request_key] -= 1
                if request_key >= run.oldest_key and (
                    request_keys is None or request_key in request_keys
                ):
                    earlier_parts[request_key].append(rows)
                if not part_counts[request_key]:
                    rows = _merge_parts(earlier_parts.pop(request_key, []))
                    step = RECORD_ROW_BYTES * max_row_count if max_row_count else len(rows) + 1
                    for start in range(0, len(rows), step):
                        yield request_key, RECORD_VERSION + rows[start : start + step]


def decode_runs(content: Content) -> Iterator[CapturedRun]:
    """Yield the runs of a result of `HistoryCapture.persist`."""
    (chunk,) = content.chunks
    for run in msgspec.msgpack.decode(chunk, type=list[_StoredRun]):
        if isinstance(run.source, bytes):
            yield CapturedRun(RecordBlock(run.source), run.oldest_key, is_sealed=False)
        else:
            location = BlockLocation(content.files[run.source[0]], *run.source[1:])
            yield CapturedRun(RecordBlock(location), run.oldest_key, is_sealed=True)


def _write_blocks(blocks: list[RecordBlock], store: FileStore) -> None:
    unwritten = {block: block.source for block in blocks if isinstance(block.source, bytes)}
    if unwritten:
        file, offset = write_file(store, unwritten.values()), 0
        for block, data in unwritten.items():
            request_keys = filter(None, block.read_content().request_keys)
            fingerprints = b"".join(map(compute_fingerprint, request_keys))
            checksum = xxh3_64_intdigest(data)
            block.source = BlockLocation(file, offset, len(data), checksum, fingerprints)
            offset += len(data)


def _read_parts(block: RecordBlock, interval: Interval) -> Iterator[tuple[bytes, bytes]]:
    """Yield the request key of each part, and its encoded rows in `interval`."""
    content = block.read_content()
    keys = np.frombuffer(content.rows.keys, KEY_STRING)
    is_inside = (keys >= interval.start) & (keys < interval.end)
    data = content.rows.select(is_inside).encode()
    offsets = RECORD_ROW_BYTES * np.append(0, is_inside.cumsum())[[0, *content.stops]]
    spans = itertools.pairwise(offsets.tolist())
    for request_key, (start, stop) in zip(content.request_keys, spans, strict=True):
        yield request_key, data[start:stop]


def _merge_parts(parts: list[bytes]) -> bytes:
    """Return the encoded rows in key order. No two parts of one request share a key."""
    rows = b"".join(parts)
    if len(parts) <= 1:
        return rows
    return np.sort(np.frombuffer(rows, f"S{RECORD_ROW_BYTES}"), kind="stable").tobytes()
