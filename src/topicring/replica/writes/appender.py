"""Appends the checked writes of a leader. Those of one hold share an entry for each kind.

Every member decodes, tracks and applies each entry, which costs more than a few rows do.
A write that waits here is in no entry yet, so the checks of later ones cannot see it. Therefore it
is appended before any write with one of its keys is checked, or any write that may not merge.
"""

import asyncio
import functools
from collections.abc import Callable, Sequence
from typing import NamedTuple, cast

from msgspec.structs import replace

from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.model.keys import decode_keys, sort_unique_keys, split_keys
from topicring.protocol.commands import (
    AttributedWrite,
    Command,
    MergedRequest,
    MergedWrite,
    TimedWrite,
    Write,
)
from topicring.protocol.replica_messages import MAX_WRITE_BYTES, Deletion, Registration, WriteKind
from topicring.raft.driver.log import ReplicatedLog
from topicring.replica.state.machine import RangeMachine
from topicring.transport.calls import fail_future, resolve_future

MIN_MERGED_COUNT = 2


class _WaitingWrite(NamedTuple):
    command: AttributedWrite
    write: Write
    result: asyncio.Future[object]


class WriteAppender:
    def __init__(
        self, log: ReplicatedLog, machine: RangeMachine, encode: Callable[[Command], bytes]
    ) -> None:
        self._log = log
        self._machine = machine
        self._encode = encode
        # The registrations, the deletions of administrators, and those of publishers.
        self._waiting: dict[tuple[WriteKind, bool], list[_WaitingWrite]] = {}
        self._keys: set[bytes] = set()
        self._cost = 0

    def prepare_merge(self, write: Write, cost: int) -> None:
        """Call before the checks of a `write` that `merge_write` may get."""
        keys = split_keys(write.keys)
        if self._cost + cost > MAX_WRITE_BYTES or not self._keys.isdisjoint(keys):
            self.flush_writes()
        self._keys.update(keys)
        self._cost += cost

    def merge_write(self, command: AttributedWrite, write: Write) -> asyncio.Future[object]:
        """Like `append_write`, after the other callbacks of this loop iteration."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_soon(self.flush_writes)
        waiting = _WaitingWrite(command, write, loop.create_future())
        self._waiting.setdefault((write.kind, write.publisher is None), []).append(waiting)
        return waiting.result

    def append_write(self, command: TimedWrite, write: Write | None) -> asyncio.Future[object]:
        """Submit `command`, whose decoded form is `write` if that is given."""
        encoded = self._encode(command)
        if write is not None and self._machine.state.dictionary is None:  # It is not sealed.
            decoded = replace(write, last_issue_time_ms=command.last_issue_time_ms)
            self._machine.reuse_decoded_write(encoded, decoded)
        return self._log.submit_command(encoded, is_routine=True)

    def flush_writes(self) -> None:
        """Call before the checks of any write without `prepare_merge`."""
        waiting, self._waiting, self._keys, self._cost = self._waiting, {}, set(), 0
        for writes in waiting.values():
            if len(writes) >= MIN_MERGED_COUNT:
                self._append_waiting(writes, *merge_writes([queued[:2] for queued in writes]))
            else:
                for queued in writes:
                    self._append_waiting([queued], queued.command, queued.write)

    def _append_waiting(
        self, writes: Sequence[_WaitingWrite], command: TimedWrite, write: Write
    ) -> None:
        try:
            result = self.append_write(command, write)
        except TopicringError as error:  # Nothing was appended.
            for queued in writes:
                fail_future(queued.result, error)
        else:
            result.add_done_callback(functools.partial(_distribute_result, writes))


def _distribute_result(writes: Sequence[_WaitingWrite], future: asyncio.Future[object]) -> None:
    result = future.exception() or future.result()
    results = result if isinstance(result, list) else [result] * len(writes)
    for queued, own_result in zip(writes, results, strict=True):
        resolve_future(queued.result, own_result)


def merge_writes(pairs: Sequence[tuple[AttributedWrite, Write]]) -> tuple[MergedWrite, Write]:
    """Merge commands of one kind, with no common key. Each comes with its decoded form."""
    keys = decode_keys(b"".join([write.keys for _, write in pairs]))
    order, ranks = sort_unique_keys(keys)
    positions, start, requests = ranks.tolist(), 0, []
    for command, write in pairs:
        own_positions = positions[start : (start := start + write.row_count)]
        fields = own_positions, write.get_digests(), write.publisher, command.entry_peer
        requests.append(MergedRequest(write.request_key, *fields))
    newest_command, newest = max(pairs, key=lambda pair: pair[1].request_key)
    request_id, key_data = newest_command.write.request_id, keys[order].tobytes()
    message: Registration | Deletion = Deletion(request_id, key_data, None)
    if rows := newest.rows:
        batches = [cast(DescriptorBatch, write.rows) for _, write in pairs]
        rows = DescriptorBatch.concatenate(batches, rows.dimensions).take(order)
        message = Registration(request_id, rows.encode())
    time_ms = min(command.last_issue_time_ms for command, _ in pairs)
    merged = Write(newest.request_key, key_data, len(order), newest.kind, rows, requests=requests)
    return MergedWrite(message, time_ms, requests), merged
