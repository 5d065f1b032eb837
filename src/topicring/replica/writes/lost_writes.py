"""Keeps a retry of a write that a recovery lost from undoing a later write.

The request floor refuses the ids from before the recovery. But a lost write from a fast clock has
a later id, and a `FloorCorrection` in an old log admits earlier ones. Such an id cannot be told
from a new one, so it may write only descriptors that have not been written otherwise since.
"""

from collections.abc import Iterable

from topicring.model.request_id import get_issue_time, get_issue_time_ms
from topicring.protocol.commands import DecodedCommand, Write
from topicring.protocol.replica_messages import may_delete
from topicring.replica.state.history import RETENTION_MS, list_fingerprints, pair_fingerprints
from topicring.replica.state.range_state import RangeState


def may_undo_later_write(
    state: RangeState,
    pending: Iterable[DecodedCommand],
    write: Write,
    voter_time: float,
    max_clock_lead: float,
) -> bool:
    history, retention = state.history, RETENTION_MS / 1000
    issue_time = get_issue_time(write.request_key)
    recovery_time = get_issue_time(history.recovery_floor)
    last_issue_time = recovery_time + max_clock_lead
    if issue_time > last_issue_time or history.is_expired(write.request_key):
        return False
    if max(issue_time, voter_time) < recovery_time - retention:
        return False  # The recovery had a fast clock, which must not restrict writes for that long.
    if not may_delete(write.publisher):
        return False  # A guard or a cancellation changes no descriptor.
    if not (new_keys := state.find_new_keys(write)):
        return False
    if issue_time <= recovery_time <= voter_time or voter_time > last_issue_time + retention:
        return True
    floor_ms = get_issue_time_ms(history.floor)
    is_corrected = history.floor != history.recovery_floor
    if not is_corrected and any(last > floor_ms for _, last in history.evicted_spans):
        return True
    own = dict(pair_fingerprints(write.keys, write.compute_digests()))
    own = {key: own[key] for key in list_fingerprints(new_keys)}
    written = history.index_digests()
    return any(written.get(key, digest) != digest for key, digest in own.items()) or any(
        own.get(key, digest) != digest
        for other in pending
        if isinstance(other, Write) and other.request_key != write.request_key
        if may_delete(other.publisher) and not history.is_expired(other.request_key)
        for key, digest in pair_fingerprints(other.keys, other.compute_digests())
    )
