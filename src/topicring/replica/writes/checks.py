"""What a leader checks just before it appends a write: its request id, its size and its rows.

A leader's log holds every entry that will precede its next one, so a check stays valid until the
append. The caller must not suspend between the two.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.model.errors import (
    ClockSkewError,
    InsufficientStorageError,
    OverloadedError,
    RequestExpiredError,
    TooLargeError,
)
from topicring.model.keys import Indices, decode_keys
from topicring.model.request_id import REQUEST_ID_BYTES, get_issue_time, get_issue_time_ms
from topicring.protocol.commands import AttributedWrite, TimedWrite, Write
from topicring.protocol.replica_messages import (
    Deletion,
    Registration,
    RowOutcome,
    WriteKind,
    WriteRequest,
)
from topicring.replica.replica import Replica
from topicring.replica.state.history import MAX_RECORD_ROWS, RETENTION_MS
from topicring.replica.writes.eviction import compute_eviction_time_ms, start_eviction
from topicring.replica.writes.late_writes import (
    MAX_CLOCK_LEAD_MS,
    find_superseded_rows,
    may_precede_recovery,
)
from topicring.replica.writes.pacing import RowLoad
from topicring.replica.writes.record_limits import (
    compute_early_margin,
    count_matched_keys,
)


class CheckedWrite(NamedTuple):
    command: TimedWrite | None  # None if a later write has superseded every row.
    row_count: int
    kept_rows: Indices | None = None  # The rows that `command` has, unless it has all.

    def merge_outcomes(self, outcomes: bytes) -> bytes:
        """Return the outcome of each row, given those of `command`, or none without one."""
        if self.kept_rows is None:
            return outcomes
        merged = np.full(self.row_count, RowOutcome.SUPERSEDED, np.uint8)
        merged[self.kept_rows] = np.frombuffer(outcomes, np.uint8)
        return merged.tobytes()


def check_issue_time(replica: Replica, write: Write) -> None:
    now_ms = 1000 * replica.log.get_voter_time()
    if (lead_ms := get_issue_time_ms(write.request_key) - now_ms) > MAX_CLOCK_LEAD_MS:
        raise ClockSkewError(
            f"Idempotency-Key {_format_request_id(write)} is {lead_ms / 1000:.0f} s ahead of the "
            f"median clock of the range's voters; the limit is {MAX_CLOCK_LEAD_MS / 1000:.0f} s"
        )


def check_write(replica: Replica, request: WriteRequest, write: Write) -> CheckedWrite:
    """Return the command for the rows that meet the request's condition, or raise a refusal."""
    check_issue_time(replica, write)
    if replica.state.overflows_record(write):
        raise TooLargeError(
            f"one Idempotency-Key can write at most {MAX_RECORD_ROWS:,} descriptors of a range; "
            "send a new key with each request"
        )
    _check_capacity(replica, write)
    _check_record_share(replica, write)
    now_ms = 1000 * replica.log.get_voter_time()
    is_superseded = find_superseded_rows(
        replica.machine, replica.identity.group_id, write, request.condition, now_ms
    )
    if is_superseded is None:
        return CheckedWrite(_build_command(replica, request, request.write), write.row_count)
    if not len(kept_rows := np.flatnonzero(~is_superseded)):
        return CheckedWrite(None, write.row_count, kept_rows)
    message, kept = request.write, write.take(kept_rows)
    if kept.rows is None:
        message = msgspec.structs.replace(message, keys=kept.keys)
    else:
        message = Registration(message.request_id, kept.rows.encode())
    return CheckedWrite(_build_command(replica, request, message), write.row_count, kept_rows)


def can_merge_write(replica: Replica, request: WriteRequest, write: Write) -> bool:
    """Return whether `write` may share an entry: `check_write` needs no other keys' writes.

    That holds for an overdue write too. An overload makes many, and unmerged ones cost the most.
    """
    return (
        (request.condition is None or request.condition.unchanged_since is None)
        and write.kind in (WriteKind.REGISTRATION, WriteKind.DELETION)
        and not write.is_scope_unknown
        and not may_precede_recovery(
            replica.state.history, write, 1000 * replica.log.get_voter_time()
        )
    )


def compute_max_issue_time_ms(replica: Replica) -> float:
    """Return the latest issue time that the leader now admits."""
    return 1000 * replica.log.get_voter_time() + MAX_CLOCK_LEAD_MS


def build_expiry_error(replica: Replica, write: Write) -> RequestExpiredError:
    """Explain `WriteRejection.EXPIRED`."""
    floor_lead = get_issue_time(replica.state.history.floor) - replica.log.get_voter_time()
    remedy = (
        f"the last recovery is {floor_lead:.0f} s ahead of the voters' clocks; correct those, or "
        "wait that long"
        if floor_lead > 0
        else "check the clock that issued it"
    )
    return RequestExpiredError(
        f"Idempotency-Key {_format_request_id(write)} is older than the range's deduplication "
        f"records; {remedy}, and use a new key"
    )


def _format_request_id(write: Write) -> str:
    return write.request_key[:REQUEST_ID_BYTES].hex()


def _check_record_share(replica: Replica, write: Write) -> None:
    """Raise if the publisher's records take too much of the voters' memory. A repeat adds none."""
    history, free_bytes = replica.state.history, replica.space.find_free_record_bytes()
    if free_bytes == math.inf or replica.record_limiter.acquire_share(history, write, free_bytes):
        return
    if replica.state.find_new_rows(write).any():
        start_eviction(replica)  # Makes room for the retry.
        raise OverloadedError(
            "the publisher has used its share of the memory for the range's deduplication "
            f"records, which are kept for {RETENTION_MS // 1000} s"
        )


def measure_stored_rows(replica: Replica) -> RowLoad:
    """The bytes take a pass over the segments, so they are 0 unless the growth limit needs them."""
    table = replica.state.table
    byte_count = table.estimate_sizes().encoded_bytes if replica.growth_limit.byte_use else 0
    return RowLoad(table.row_count, byte_count)


def _check_capacity(replica: Replica, write: Write) -> None:
    """A full range accepts deletions that free space, and an allowance of other deleted keys.

    The allowance also applies once the publisher's records take more than the room that is left.
    """
    spare_bytes = None
    try:
        replica.space.check_capacity()
    except InsufficientStorageError as error:
        if write.rows is not None:
            if replica.growth_limit.expects_free_space(measure_stored_rows(replica)):
                raise OverloadedError("the range is full until rows have moved; retry") from error
            raise
    else:
        if write.rows is not None:
            return
        if (spare_bytes := replica.space.find_exceeded_spare_bytes(write.scope)) is None:
            return
    new_keys = decode_keys(write.keys)[replica.state.find_new_rows(write)].tobytes()
    pending = replica.machine.pending.values()
    matched_count = count_matched_keys(replica.state, pending, write, new_keys)
    key_count = len(new_keys) // KEY_BYTES - matched_count
    limiter, margin_bytes = replica.record_limiter, replica.space.margin_bytes
    if spare_bytes is not None:
        margin_bytes = min(margin_bytes, compute_early_margin(spare_bytes, key_count))
    limiter.admit_repeated_keys(write.row_count - key_count - matched_count)
    if not limiter.acquire_unmatched_keys(write.scope, key_count, matched_count, margin_bytes):
        if write.kind in (WriteKind.GUARD, WriteKind.MARKER):
            # The descriptors of this deletion by source may be in other ranges.
            raise OverloadedError(
                "the range is nearly full, and records deletions by source slowly"
            )
        raise InsufficientStorageError(
            f"the range is nearly full, and {key_count} of these ids would delete nothing, which "
            "also takes space; send only ids of your stored descriptors, or retry later"
        )


def _build_command(
    replica: Replica, request: WriteRequest, write: Registration | Deletion
) -> TimedWrite:
    # The key's time can only delay evictions, which protects the records from fast voters' clocks.
    key_time_ms = get_issue_time_ms(write.request_id) - RETENTION_MS
    time_ms = min(key_time_ms, compute_eviction_time_ms(replica))
    time_ms -= time_ms % 1000  # Members evict a second's records together.
    return AttributedWrite(write, time_ms, request.entry_peer)
