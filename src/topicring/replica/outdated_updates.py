"""Keeps the overlapping updates of 0.4.0 coordinators from emptying a source within one range.

Such a coordinator deletes without a condition. But it first records a guard beside its kept key,
with the same request id. A leader that holds both can require that the kept descriptor remains.
"""

from collections.abc import Iterable

from topicring.curve.interval import CURVE_BYTES, DIGEST_BYTES, KEY_BYTES, Interval, increment_key
from topicring.model.keys import split_keys
from topicring.model.request_id import compute_guard_key
from topicring.model.source_markers import decode_origin
from topicring.replica.commands import DecodedCommand, Write
from topicring.replica.history import split_record
from topicring.replica.messages import may_delete
from topicring.replica.state import RangeState


def is_outdated_update(state: RangeState, pending: Iterable[DecodedCommand], write: Write) -> bool:
    """Return whether `write` deletes for an update whose kept descriptor would then be absent."""
    if not (write.is_scope_unknown and _is_deletion(write)):
        return False
    interval = _find_kept_interval(state, write.request_key)
    if interval is None or state.interval is None or not state.interval.covers(interval):
        return False
    rows = state.table.get_rows(state.find_new_keys(write))
    if not len(rows):
        return False
    publisher, source = decode_origin(rows.payloads[: rows.offsets[1]])
    kept_rows = state.table.scan(interval, write.row_count + 1, publisher, source)
    deletions = [write, *(each for each in pending if type(each) is Write and _is_deletion(each))]
    kept_keys = split_keys(kept_rows.key_data)
    return all(any(key in each.keys for each in deletions) for key in kept_keys)


def _is_deletion(write: Write) -> bool:
    return write.rows is None and may_delete(write.publisher)


def _find_kept_interval(state: RangeState, request_key: bytes) -> Interval | None:
    """Return the keys at the curve position of the request's guard, if an update has one here."""
    if record := state.history.records.get(request_key):
        digest = compute_guard_key(request_key, bytes(KEY_BYTES))[CURVE_BYTES:]
        for key, _, _ in split_record(record) if digest in record else ():
            if key.endswith(digest):
                prefix = key[:CURVE_BYTES]
                last_key = prefix + b"\xff" * DIGEST_BYTES
                return Interval(prefix + bytes(DIGEST_BYTES), increment_key(last_key))
    return None
