"""Finds the rows of a write that would undo a later write, so that the leader omits them.

The history gives, for each key, the issue time, log index and digest of the writes that it has had.
A pending entry counts as if it were applied. A row is compared with them in three cases:

- The write is overdue: it must not undo a request with a later issue time. Other writes are not
  ordered by time, because concurrent ones arrive in any order.
- A deletion by source has listed the key: no later entry may have registered or guarded it.
- A recovery may have lost an earlier copy of the request. The request floor refuses the ids from
  before the recovery, but one from a fast clock is later, and cannot be told from a new one. It
  may write only keys that have not been written otherwise since.

A row that its request has written already is never omitted: it changes nothing, and gets its
outcome. The log and the replicated state know nothing of these rules.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from topicring.index.key_index import hash_keys
from topicring.model.descriptor import read_publisher
from topicring.model.errors import RequestExpiredError
from topicring.model.keys import KEY_STRING
from topicring.model.request_id import REQUEST_ID_BYTES, get_issue_time_ms
from topicring.model.ring import GroupId
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import (
    MARKER_PUBLISHER,
    NO_PUBLISHER,
    RowOutcome,
    WriteCondition,
    WriteKind,
)
from topicring.protocol.request_records import RecordRows, compute_deletion_digest, decode_digests
from topicring.replica.state.history import RETENTION_MS, RequestHistory
from topicring.replica.state.machine import RangeMachine
from topicring.replica.state.record_run import KeyRecords, RecordRun, hash_scope

# The leader refuses a later issue time. A record with one is from clocks that have since been
# corrected, and supersedes nothing.
MAX_CLOCK_LEAD_MS = 60_000

Mask = NDArray[np.bool_]

_CANCELLATION_DIGEST, _MARKER_DIGEST = decode_digests(
    compute_deletion_digest(NO_PUBLISHER) + compute_deletion_digest(MARKER_PUBLISHER), np.arange(2)
)
# What a pending write is assumed to do. A deletion of an absent key counts in its own scope, which
# has every row that it could remove. The other kinds change no descriptor.
_ASSUMED_OUTCOMES = {
    WriteKind.REGISTRATION: RowOutcome.APPLIED,
    WriteKind.DELETION: RowOutcome.ABSENT,
}
_NO_CONDITION = WriteCondition(None, False)


def find_superseded_rows(
    machine: RangeMachine,
    group_id: GroupId,
    write: Write,
    condition: WriteCondition | None,
    now_ms: float,
) -> Mask | None:
    """Return which rows fail `condition`, or None if none does. `now_ms` is the voters' time.

    Raise `RequestExpiredError` if the write may be one that a recovery has lost.
    """
    state, history = machine.state, machine.state.history
    may_be_lost = may_precede_recovery(history, write, now_ms)
    if condition is None and not may_be_lost:
        return None
    condition = condition or _NO_CONDITION
    position, floor_ms = condition.unchanged_since, get_issue_time_ms(history.floor)
    read_index = position.index if position else math.inf
    issue_time_ms = get_issue_time_ms(write.request_key)
    is_ordered = condition.is_ordered_by_issue_time
    is_superseded, is_overwritten = np.zeros((2, write.row_count), np.bool_)

    # Without the records that would show a later write, every row counts as having had one.
    if position and not (position.group_id == group_id and machine.knows_changes_after(read_index)):
        is_superseded[:] = True
    # A span in the future is from fast clocks.
    spans = history.evicted_spans if is_ordered else ()
    if any(issue_time_ms < first <= now_ms - RETENTION_MS for first, _ in spans):
        is_superseded[:] = True
    is_overwritten[:] = may_be_lost and _lacks_writes_since_recovery(history, write, now_ms)

    after_time_ms = floor_ms if may_be_lost else issue_time_ms if is_ordered else math.inf
    for records in _find_records(machine, write, after_time_ms, read_index):
        rows, times_ms = records.key_indices, records.parts["issue_time_ms"]
        differs = records.digests != decode_digests(write.get_digests(), rows)
        is_superseded[rows[records.parts["change_index"] > read_index]] = True
        if is_ordered:
            is_later = (issue_time_ms < times_ms) & (times_ms <= now_ms + MAX_CLOCK_LEAD_MS)
            is_superseded[rows[is_later & differs & _find_opposing_records(write, records)]] = True
        if may_be_lost:
            is_written = (records.outcomes != RowOutcome.FORBIDDEN) & (times_ms > floor_ms)
            is_overwritten[rows[is_written & differs]] = True

    if withdrawn_keys := condition.withdrawn_keys:
        stored_keys = state.table.select_keys(withdrawn_keys).gather_key_data()
        is_superseded |= _match_keys(write, withdrawn_keys) & ~_match_keys(write, stored_keys)
    if not (is_superseded.any() or is_overwritten.any()):
        return None
    is_new = state.find_new_rows(write)
    if (is_overwritten & is_new).any():
        raise RequestExpiredError(
            f"Idempotency-Key {write.request_key[:REQUEST_ID_BYTES].hex()} may be that of a write "
            "which a recovery lost, and could undo a later one; use a key that is issued over "
            f"{MAX_CLOCK_LEAD_MS // 1000} s after the recovery"
        )
    is_superseded &= is_new
    return is_superseded if is_superseded.any() else None


def find_marked_keys(
    history: RequestHistory, keys: list[bytes], issue_time_ms: int, max_time_ms: float
) -> list[bytes]:
    """Return the `keys` that may have a marker after `issue_time_ms`, up to `max_time_ms`."""
    if history.may_lack_records(issue_time_ms + 1, max_time_ms):
        return keys
    indices: set[int] = set()
    for records in history.find_records(b"".join(keys), issue_time_ms):
        times_ms = records.parts["issue_time_ms"]
        is_later = (issue_time_ms < times_ms) & (times_ms <= max_time_ms)
        indices.update(records.key_indices[is_later & (records.digests == _MARKER_DIGEST)].tolist())
    return [keys[index] for index in sorted(indices)]


def _find_records(
    machine: RangeMachine, write: Write, after_time_ms: float, after_index: float
) -> Iterator[KeyRecords]:
    """Like `RequestHistory.find_records`, with the records that the pending writes will add."""
    yield from machine.state.history.find_records(write.keys, after_time_ms, after_index)
    overlapping = (
        (index, other)
        for index, command in machine.pending_keys.find_writes(write.keys)
        for other in command.split_requests()
    )
    runs = [RecordRun()]
    for index, other in overlapping:
        if other.request_key != write.request_key:
            if runs[-1].is_full:
                runs.append(RecordRun())
            outcomes = bytes([_ASSUMED_OUTCOMES.get(other.kind, RowOutcome.FORBIDDEN)])
            rows = RecordRows(other.keys, outcomes * other.row_count, other.get_digests())
            runs[-1].add_part(other.request_key, rows, index if other.changes_keys else 0)
    hashes = hash_keys(write.keys)
    yield from filter(None, (run.find_records(hashes) for run in runs))


def _find_opposing_records(write: Write, records: KeyRecords) -> Mask:
    """Return which records are of a registration, or of a deletion that `write` would undo."""
    is_applied: Mask = records.outcomes == RowOutcome.APPLIED
    is_deletion: Mask = records.parts["is_deletion"]
    if (rows := write.rows) is None:
        return is_applied & ~is_deletion
    scope_hashes: int | list[int] = hash_scope(write.scope)
    if not write.scope:  # An administrator writes in the name of each row's publisher.
        offsets = rows.offsets[records.key_indices].tolist()
        publishers = (read_publisher(rows.payloads, offset) for offset in offsets)
        scope_hashes = [hash_scope(publisher.encode()) for publisher in publishers]
    # Anyone may delete an absent key, so that counts only for its publisher.
    is_own = (records.parts["scope_hash"] == scope_hashes) | (records.parts["scope_hash"] == 0)
    is_absent = (records.outcomes == RowOutcome.ABSENT) & (records.digests != _CANCELLATION_DIGEST)
    is_opposing: Mask = is_applied | (is_deletion & is_absent & is_own)
    return is_opposing


def may_precede_recovery(history: RequestHistory, write: Write, now_ms: float) -> bool:
    """Return whether the request floor admits `write`, which may precede the last recovery."""
    if not history.floor:
        return False
    issue_time_ms = get_issue_time_ms(write.request_key)
    recovery_time_ms = get_issue_time_ms(history.recovery_floor)
    return (
        issue_time_ms <= recovery_time_ms + MAX_CLOCK_LEAD_MS
        and write.kind in (WriteKind.REGISTRATION, WriteKind.DELETION)
        and not history.is_expired(write.request_key)
        # A recovery with a fast clock must not restrict writes for that long.
        and max(issue_time_ms, now_ms) >= recovery_time_ms - RETENTION_MS
    )


def _lacks_writes_since_recovery(history: RequestHistory, write: Write, now_ms: float) -> bool:
    recovery_time_ms = get_issue_time_ms(history.recovery_floor)
    if now_ms > recovery_time_ms + MAX_CLOCK_LEAD_MS + RETENTION_MS:
        return True
    if history.floor != history.recovery_floor:  # A `FloorCorrection` in an old log lowered it.
        return get_issue_time_ms(write.request_key) <= recovery_time_ms <= now_ms
    return any(last > recovery_time_ms for _, last in history.evicted_spans)


def _match_keys(write: Write, keys: bytes) -> Mask:
    return np.isin(np.frombuffer(write.keys, KEY_STRING), np.frombuffer(keys, KEY_STRING))
