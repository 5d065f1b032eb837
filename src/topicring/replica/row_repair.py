"""Repairs a damaged segment from other members' rows, so that no member needs an intact copy.

The hot part in memory has the key and the digest of each row. A fetched row with the same digest
replaces the unreadable one, which changes no replicated state, and so needs no log position. A
merge of the segment then reads no damaged block.
"""

import contextlib
import functools
from collections.abc import Callable

import numpy as np

from topicring.index.row_selection import RowSelection
from topicring.model.batch import DescriptorBatch, compute_payload_digests
from topicring.model.errors import TopicringError
from topicring.model.keys import split_keys
from topicring.model.ring import GroupId, PeerInfo
from topicring.protocol.method import Method
from topicring.raft.driver.log import ReplicatedLog
from topicring.replica.context import ReplicaContext
from topicring.replica.state.machine import RangeMachine
from topicring.replica.state.range_state import RangeState
from topicring.storage.errors import CorruptDataError
from topicring.storage.file_store import is_file_intact
from topicring.storage.files import FileRef, FileStore

# The reply is a batch of those of the concatenated keys whose rows the member can read.
FETCH_ROWS: Method[tuple[GroupId, bytes], bytes] = Method(
    230, tuple[GroupId, bytes], bytes, is_bulk=True
)
ROWS_PER_FETCH = 64
MAX_REPLY_BYTES = 2 << 20  # Above ROWS_PER_FETCH rows of the largest size.
# Fetched rows stay in memory until the next checkpoint, which waits for the attempt.
_MAX_BYTES_PER_ATTEMPT = 32 << 20
_FETCH_TIMEOUT = 10.0


class RowRepairer:
    def __init__(self, context: ReplicaContext, log: ReplicatedLog, machine: RangeMachine) -> None:
        self._context = context
        self._log = log
        self._machine = machine
        self._rewritten_refs: set[FileRef] = set()
        self._failed_names: set[str] = set()  # The peers that this attempt asks no more.

    async def repair_segments(self) -> bool:
        """Make one attempt. Return whether it has replaced a row, or made a new rewrite due."""
        table, byte_count, has_new_rewrite = self._machine.state.table, 0, False
        self._failed_names.clear()
        for span in table.capture().spans:
            if not (file := table.find_damaged_file(span.segment)):
                continue
            rows = RowSelection.from_rows(span.segment, span.list_live_rows())
            key_groups = await self._context.runtime.run_in_worker(
                functools.partial(_list_unreadable_keys, rows)
            )
            for keys in key_groups:
                if byte_count >= _MAX_BYTES_PER_ATTEMPT:
                    return True
                byte_count += await self._replace_rows(keys)
            table.request_rewrite(span.segment)
            has_new_rewrite |= file.ref not in self._rewritten_refs
            self._rewritten_refs.add(file.ref)
        return has_new_rewrite or byte_count > 0

    async def _replace_rows(self, keys: bytes) -> int:
        """Return the size of the rows that were replaced."""
        missing_keys, byte_count = set(split_keys(keys)), 0
        for peer in self._list_sources():
            request = self._log.identity.group_id, b"".join(sorted(missing_keys))
            try:
                reply = await self._context.endpoint.call(peer, FETCH_ROWS, request, _FETCH_TIMEOUT)
            except TopicringError:
                self._failed_names.add(peer.name)
                continue
            batch = DescriptorBatch.decode(reply, self._context.manifest.dimensions)
            batch = replace_identical_rows(self._machine.state, batch)
            byte_count += batch.byte_count if len(batch) else 0
            missing_keys.difference_update(split_keys(batch.key_data))
            if not missing_keys:
                break
        return byte_count

    def _list_sources(self) -> list[PeerInfo]:
        local = self._context.endpoint.local
        peers = [
            member.peer
            for member in self._log.latest_configuration.members
            if member.peer.name not in (local.name, *self._failed_names) and not member.is_absent
        ]
        return sorted(peers, key=lambda peer: peer.region != local.region)


def encode_readable_rows(rows: RowSelection) -> bytes:
    """Return the reply to FETCH_ROWS. This blocks."""
    return _read_intact_rows(rows).encode()


def export_readable_rows(state: RangeState, keys: bytes) -> Callable[[], bytes]:
    """Select the rows now. The result encodes the readable ones, blocks, and suits any thread."""
    return functools.partial(encode_readable_rows, state.table.select_keys(keys))


def remove_damage(state: RangeState, lost_keys: bytes, store: FileStore) -> None:
    """Delete `lost_keys`, the last unreadable rows, and drop every damaged file. This blocks."""
    state.table.delete(lost_keys, None)
    state.table.rewrite_damaged_segments(store)


def find_unreadable_keys(state: RangeState) -> list[bytes]:
    """Verify every file of the rows, and return the keys in damaged blocks, sorted. This blocks."""
    table = state.table
    for file in table.list_files():
        is_file_intact(file)  # The file records its damage.
    keys: set[bytes] = set()
    for span in table.capture().spans:
        if table.find_damaged_file(span.segment):
            rows = RowSelection.from_rows(span.segment, span.list_live_rows())
            for group in _list_unreadable_keys(rows):
                intact_keys = _read_intact_rows(table.select_keys(group)).key_data
                keys |= set(split_keys(group)).difference(split_keys(intact_keys))
    return sorted(keys)


def _read_intact_rows(rows: RowSelection) -> DescriptorBatch:
    with contextlib.suppress(CorruptDataError):
        return rows.read_batch()
    batches = []
    for index in range(len(rows)):
        with contextlib.suppress(CorruptDataError):
            batches.append(rows.slice(index, index + 1).read_batch())
    return DescriptorBatch.concatenate(batches, rows.dimensions)


def _list_unreadable_keys(rows: RowSelection) -> list[bytes]:
    """Return the keys of each ROWS_PER_FETCH consecutive rows that include an unreadable one."""
    key_groups = []
    for start in range(0, len(rows), ROWS_PER_FETCH):
        group = rows.slice(start, start + ROWS_PER_FETCH)
        try:
            group.read_batch()
        except CorruptDataError:
            key_groups.append(group.gather_key_data())
    return key_groups


def replace_identical_rows(state: RangeState, batch: DescriptorBatch) -> DescriptorBatch:
    """Store and return the rows of `batch` whose key and digest `state` already has.

    The source may be ahead of this log, or behind it. A key determines its vector.
    """
    own = state.table.select_keys(batch.key_data)
    own_rows = set(
        zip(split_keys(own.gather_key_data()), own.gather_digests().tolist(), strict=True)
    )
    digests = np.frombuffer(compute_payload_digests(batch), np.uint64).tolist()
    rows = enumerate(zip(split_keys(batch.key_data), digests, strict=True))
    batch = batch.take([index for index, row in rows if row in own_rows])
    state.table.upsert(batch, state.dictionary)
    return batch
