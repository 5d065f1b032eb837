"""One write in its group: check it, relay it to the leader, wait out a freeze, and commit it."""

import asyncio
import contextlib
import math

import msgspec
import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.descriptor import MAX_PUBLISHER_BYTES
from topicring.model.errors import (
    ClockSkewError,
    InsufficientStorageError,
    InvalidRequestError,
    OutcomeUnknownError,
    OverloadedError,
    RequestExpiredError,
    TooLargeError,
    UnavailableError,
)
from topicring.model.keys import KEY_STRING, are_keys_ascending, decode_keys
from topicring.model.request_id import (
    REQUEST_ID_BYTES,
    get_issue_time,
    get_issue_time_ms,
)
from topicring.model.ring import Member
from topicring.protocol.commands import Command, TimedWrite, Write, decode_write
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.protocol.replica_messages import (
    GUARD_PREFIX,
    MARKER_PUBLISHER,
    DeadlinePassed,
    Deletion,
    Redirect,
    Registration,
    RowOutcome,
    WriteCondition,
    WriteReply,
    WriteRequest,
    WriteResult,
    build_write_call,
    get_condition,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.state.conditions import Mask, find_overtaken_rows
from topicring.replica.state.history import MAX_RECORD_ROWS, RETENTION_MS
from topicring.replica.state.range_state import WriteRejection
from topicring.replica.writes.eviction import compute_eviction_time_ms, propose_eviction
from topicring.replica.writes.lost_writes import may_undo_later_write
from topicring.replica.writes.pacing import compute_bulk_cost, compute_lag_batching_period
from topicring.replica.writes.record_limits import (
    compute_early_margin,
    count_matched_keys,
    exceeds_share,
)
from topicring.transport.endpoint import Endpoint

# A record is kept this much longer than the retention if its key came from a fast clock.
MAX_CLOCK_LEAD = 60.0
MAX_UNAPPLIED_BYTES = 16 << 20
# Large entries wait while the leader has this much to send, over all members: about a second at
# 200 Mbit/s. The entries of a handoff or a membership change would queue behind it.
BULK_SEND_WINDOW = 24 << 20
# The leader times out before the relayed call expires, so that its refusal can still arrive.
RELAYED_TIMEOUT_FRACTION = 0.85
# A larger write is relayed on the bulk link, so that it delays no reply to a heartbeat.
MAX_INLINE_BYTES = 32 << 10
LEADER_CHECK_DELAY = 0.5
# A member without a leader holds a write this long. Another member may know one.
ELECTION_TIMEOUT = 1.0
# Batches wait while a handoff has this many changed rows left to copy. Otherwise a bulk load can
# outpace the copy, and the range that most needs to split never does.
MAX_UNCOPIED_ROWS = 65_536
# With a higher cost, an entry's fixed cost is too small a part of the whole to be worth a wait.
MAX_BATCHED_ENTRY_COST = 128 << 10


async def commit_write(
    context: ReplicaContext, replica: Replica, request: WriteRequest, write: Write
) -> WriteReply | DeadlinePassed | None:
    """Return None, with nothing written, unless this member leads the owner of every key."""
    runtime, overload = context.runtime, context.endpoint.overload
    deadline = runtime.get_time() + request.timeout
    if not replica.log.is_leader:
        await _wait_for_election(replica, request.timeout / 2)
    if _is_responsible(replica, write):
        wall_time = _get_wall_time(context, replica)
        if _is_deadline_too_far(request, wall_time):
            return DeadlinePassed(wall_time)  # A coordinator that still waits corrects its offset.
    if request.batching_period:
        await _pace_bulk_write(replica, request, write)
    elif period := compute_lag_batching_period(overload.sustained_lag):
        overload.request_sample()  # Otherwise the batching could outlast the lag.
        await replica.write_batcher.wait_for_release(min(period, request.timeout / 4))
    while _is_responsible(replica, write):
        is_overtaken = await _scan_records(replica, request, write, deadline - runtime.get_time())
        if not _is_responsible(replica, write):
            break
        if _is_blocked(replica, write):
            await _wait_until_unblocked(replica, write, deadline - runtime.get_time())
            continue
        request_id = request.write.request_id[:REQUEST_ID_BYTES]
        _check_admission(replica, request_id)
        await _check_record_limits(replica, write, deadline - runtime.get_time())
        _check_capacity(replica, write)
        if replica.state.history.floor:
            _check_lost_write(replica, write)
        timeout = deadline - runtime.get_time()
        wall_time = _get_wall_time(context, replica)
        if timeout <= 0 or wall_time > request.start_deadline:
            return DeadlinePassed(wall_time)  # The client may have sent a later write by now.
        result = await _propose_write(replica, request, write, is_overtaken, timeout)
        if isinstance(result, bytes):
            # A publisher's markers are read from one range, so no split may spread their load.
            if write.publisher != MARKER_PUBLISHER:
                replica.write_meter.event_count += 1
                offset = runtime.rng.randrange(write.row_count) * KEY_BYTES
                replica.written_key_sample.append(write.keys[offset : offset + KEY_BYTES])
            return WriteReply(result, wall_time + runtime.get_time() - (deadline - timeout))
        if result is WriteRejection.EXPIRED:
            raise _build_expiry_error(replica, request_id)
        # Otherwise an entry just ahead of it changed a check.
    return None


def compute_max_issue_time(replica: Replica) -> float:
    """Return the latest issue time that the leader now admits."""
    return replica.log.get_voter_time() + MAX_CLOCK_LEAD


def _get_wall_time(context: ReplicaContext, replica: Replica) -> float:
    """A slow clock would extend the deadline by its error."""
    own_time = context.runtime.get_wall_time() - min(replica.log.clock_error or 0.0, 0.0)
    return max(own_time, replica.log.get_voter_time())


def _is_deadline_too_far(request: WriteRequest, wall_time: float) -> bool:
    """Return whether the sender's clock is ahead of `wall_time`, which would hide a delay."""
    timeout = request.timeout / (1.0 if request.may_relay else RELAYED_TIMEOUT_FRACTION)
    return wall_time + timeout + 2 * MAX_CLOCK_OFFSET < request.start_deadline < math.inf


async def _scan_records(
    replica: Replica, request: WriteRequest, write: Write, timeout: float
) -> list[bool]:
    """Return which rows would undo a later request that the index lacks; empty if it lacks none."""
    if not ((condition := get_condition(request)) and condition.is_ordered_by_issue_time):
        return []
    index, history, is_overtaken = replica.machine.issue_times, replica.state.history, []
    max_time = compute_max_issue_time(replica)
    if index.needs_scan(write, history, max_time) and replica.state.find_new_keys(write):
        try:
            async with asyncio.timeout(timeout):
                is_overtaken = await index.scan_records(write, history, max_time)
        except TimeoutError:
            raise OverloadedError(
                "the range had no time to compare an old Idempotency-Key with its later requests"
            ) from None
    # An evicted record may have had any key. A span in the future is from fast clocks.
    issue_time_ms, now_ms = (
        get_issue_time_ms(write.request_key),
        1000 * replica.log.get_voter_time(),
    )
    if any(issue_time_ms < first <= now_ms - RETENTION_MS for first, _ in history.evicted_spans):
        return [True] * write.row_count
    return is_overtaken


async def _propose_write(
    replica: Replica, request: WriteRequest, write: Write, is_overtaken: list[bool], timeout: float
) -> object:
    """Append the rows that meet the request's condition, with no suspension after the check."""
    message, condition = request.write, get_condition(request)
    if condition is not None:
        is_omitted = _check_condition(replica, write, condition, is_overtaken)
    if condition is None or not is_omitted.any():
        return await replica.propose(_build_command(replica, message), timeout)
    outcomes = np.full(write.row_count, RowOutcome.SUPERSEDED, np.uint8)
    if len(rows := np.flatnonzero(~is_omitted)):
        if write.rows is None:
            message = msgspec.structs.replace(message, keys=decode_keys(write.keys)[rows].tobytes())
        else:
            message = Registration(message.request_id, write.rows.take(rows).encode())
        result = await replica.propose(_build_command(replica, message), timeout)
        if not isinstance(result, bytes):
            return result
        outcomes[rows] = np.frombuffer(result, np.uint8)
    return outcomes.tobytes()


def _check_condition(
    replica: Replica, write: Write, condition: WriteCondition, is_overtaken: list[bool]
) -> Mask:
    """Return which rows to omit. One that has a record changes nothing, and gets its outcome."""
    machine, is_omitted = replica.machine, np.zeros(write.row_count, np.bool_)
    if position := condition.unchanged_since:
        is_omitted |= position.group_id != replica.identity.group_id
        is_omitted |= machine.recent_changes.find_changed_rows(
            write, position.index, machine.pending
        )
    if condition.is_ordered_by_issue_time:
        history, max_time = replica.state.history, compute_max_issue_time(replica)
        is_omitted |= find_overtaken_rows(
            write, machine.issue_times, history, machine.pending, max_time
        )
    if withdrawn_keys := condition.withdrawn_keys:
        stored_keys = replica.state.table.get_rows(withdrawn_keys).key_data
        is_omitted |= _match_keys(write, withdrawn_keys) & ~_match_keys(write, stored_keys)
    if is_overtaken:
        is_omitted |= is_overtaken
    if is_omitted.any():
        is_omitted &= _match_keys(write, replica.state.find_new_keys(write))
    return is_omitted


def _match_keys(write: Write, keys: bytes) -> Mask:
    return np.isin(np.frombuffer(write.keys, KEY_STRING), np.frombuffer(keys, KEY_STRING))


async def relay_write(
    endpoint: Endpoint, replica: Replica, leader: Member, request: WriteRequest
) -> WriteResult:
    """Pass `request` to `leader` unchecked. If it cannot be sent, redirect to `leader`."""
    write, log = request.write, replica.log
    is_bulk = len(write.rows if isinstance(write, Registration) else write.keys) > MAX_INLINE_BYTES
    timeout = RELAYED_TIMEOUT_FRACTION * request.timeout
    relayed = WriteRequest(write, timeout, False, request.batching_period, request.start_deadline)
    method, relayed = build_write_call(relayed, get_condition(request), is_bulk)
    call = endpoint.call(leader.peer, method, relayed, request.timeout)
    if not (await asyncio.wait([call], timeout=LEADER_CHECK_DELAY))[0]:
        # This member hears of an election long before the coordinator does.
        call.add_done_callback(lambda _: log.control_changed.notify_satisfied())
        await log.control_changed.wait_until(
            lambda: call.done() or (log.leader or leader).id != leader.id
        )
    if not call.done():
        raise OutcomeUnknownError(f"{leader.peer.name} is no longer the leader")
    try:
        return call.result()
    except NotSentError:
        return Redirect((), leader.peer)
    except NoReplyError as error:
        raise OutcomeUnknownError(str(error)) from None


def validate_write(message: Registration | Deletion, dimensions: int) -> Write:
    """Refuse a malformed write here: once in the log, it would stop every member."""
    try:
        write = decode_write(message, dimensions)
    except ValueError as error:
        raise InvalidRequestError(f"malformed write: {error}") from error
    has_valid_keys = write.row_count > 0 and are_keys_ascending(write.keys)
    scope_bytes = len(message.request_id) - REQUEST_ID_BYTES
    if not 0 <= scope_bytes <= MAX_PUBLISHER_BYTES or not has_valid_keys:
        raise InvalidRequestError("a write needs a 16-byte request_id and strictly ascending keys")
    return write


async def _wait_for_election(replica: Replica, timeout: float) -> None:
    """Otherwise the coordinator would poll with a backoff, and send its rows each time."""
    log, own_id = replica.log, replica.identity.member_id
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            await log.control_changed.wait_for(lambda: log.leader, ELECTION_TIMEOUT)
            # A new leader serves once the leases of failed members have expired.
            await replica.wait_until(
                lambda: log.is_leader or log.leader is None or log.leader.id != own_id
            )


def _build_expiry_error(replica: Replica, request_id: bytes) -> RequestExpiredError:
    """The request floor is never lowered, since that would admit the retry of a lost write."""
    floor_lead = get_issue_time(replica.state.history.floor) - replica.log.get_voter_time()
    remedy = (
        f"the last recovery is {floor_lead:.0f} s ahead of the voters' clocks; correct those, or "
        "wait that long"
        if floor_lead > 0
        else "check the clock that issued it"
    )
    return RequestExpiredError(
        f"Idempotency-Key {request_id.hex()} is older than the range's deduplication records; "
        f"{remedy}, and use a new key"
    )


def _check_admission(replica: Replica, request_id: bytes) -> None:
    clock_lead = get_issue_time(request_id) - replica.log.get_voter_time()
    if clock_lead > MAX_CLOCK_LEAD:
        raise ClockSkewError(
            f"Idempotency-Key {request_id.hex()} is {clock_lead:.0f} s ahead of the median "
            f"clock of the range's voters; the limit is {MAX_CLOCK_LEAD:.0f} s"
        )
    if replica.log.unapplied_bytes > MAX_UNAPPLIED_BYTES:
        raise OverloadedError(f"the range has {replica.log.unapplied_bytes} uncommitted bytes")


async def _check_record_limits(replica: Replica, write: Write, timeout: float) -> None:
    """Raise if `write` would add too much to the records. It suspends only before it raises."""
    state = replica.state
    if state.overflows_record(write):
        raise TooLargeError(
            f"one Idempotency-Key can write at most {MAX_RECORD_ROWS:,} descriptors of a range; "
            "send a new key with each request"
        )
    if exceeds_share(state.history, write.scope) and state.find_new_keys(write):
        with contextlib.suppress(OutcomeUnknownError):  # Makes room for the retry.
            await propose_eviction(replica, compute_eviction_time_ms(replica), timeout)
        raise OverloadedError(
            "the publisher has used its share of the range's deduplication records, which are "
            f"kept for {RETENTION_MS // 1000} s"
        )


def _check_lost_write(replica: Replica, write: Write) -> None:
    pending, voter_time = replica.machine.pending.values(), replica.log.get_voter_time()
    if may_undo_later_write(replica.state, pending, write, voter_time, MAX_CLOCK_LEAD):
        raise RequestExpiredError(
            f"Idempotency-Key {write.request_key[:REQUEST_ID_BYTES].hex()} may be that of a write "
            "which a recovery lost, and could undo a later one; use a key that is issued over "
            f"{MAX_CLOCK_LEAD:.0f} s after the recovery"
        )


def _check_capacity(replica: Replica, write: Write) -> None:
    """A full range accepts deletions that free space, and an allowance of other deleted keys.

    The allowance also applies once the publisher's records take more than the room that is left.
    """
    spare_bytes = None
    try:
        replica.space.check_capacity()
    except InsufficientStorageError:
        if write.rows is not None:
            raise
    else:
        if write.rows is not None:
            return
        if (spare_bytes := replica.space.find_exceeded_spare_bytes(write.scope)) is None:
            return
    new_keys, pending = replica.state.find_new_keys(write), replica.machine.pending.values()
    matched_count = count_matched_keys(replica.state, pending, write, new_keys)
    key_count = len(new_keys) // KEY_BYTES - matched_count
    limiter, margin_bytes = replica.record_limiter, replica.space.margin_bytes
    if spare_bytes is not None:
        margin_bytes = min(margin_bytes, compute_early_margin(spare_bytes, key_count))
    limiter.admit_repeated_keys(write.row_count - key_count - matched_count)
    if not limiter.acquire_unmatched_keys(write.scope, key_count, matched_count, margin_bytes):
        if write.publisher and write.publisher.startswith(GUARD_PREFIX):
            # The descriptors of this deletion by source may be in other ranges.
            raise OverloadedError(
                "the range is nearly full, and records deletions by source slowly"
            )
        raise InsufficientStorageError(
            f"the range is nearly full, and {key_count} of these ids would delete nothing, which "
            "also takes space; send only ids of your stored descriptors, or retry later"
        )


def _build_command(replica: Replica, write: Registration | Deletion) -> Command:
    # The key's time can only delay evictions, which protects the records from fast voters' clocks.
    key_time_ms = get_issue_time_ms(write.request_id) - RETENTION_MS
    return TimedWrite(write, min(key_time_ms, compute_eviction_time_ms(replica)))


async def _pace_bulk_write(replica: Replica, request: WriteRequest, write: Write) -> None:
    history = replica.state.history
    if delay := replica.record_limiter.reserve_rows(history, write, request.timeout / 4):
        await asyncio.sleep(delay)
    row_count = write.row_count
    cost = compute_bulk_cost(row_count, write.rows.byte_count if write.rows else 0)
    if cost > MAX_BATCHED_ENTRY_COST:
        await _wait_for_send_window(replica, request.timeout / 2)
    if replica.growth_limiter.is_enabled:
        stored_count = replica.state.table.row_count
        delay = replica.growth_limiter.reserve_rows(row_count, stored_count, request.timeout / 2)
        await asyncio.sleep(delay)
    elif cost <= MAX_BATCHED_ENTRY_COST:
        period = min(request.batching_period, request.timeout / 4)
        await replica.write_batcher.wait_for_release(period)
    elif replica.is_serving_queries:
        await asyncio.sleep(replica.bulk_pacer.reserve_turn(cost, request.timeout / 2))


async def _wait_for_send_window(replica: Replica, timeout: float) -> None:
    def has_capacity() -> bool:
        byte_count = replica.log.unapplied_bytes * len(replica.log.configuration.members)
        return byte_count < BULK_SEND_WINDOW or not replica.log.is_leader

    if not await replica.changed.wait_for(has_capacity, timeout):
        raise OverloadedError("the range's leader is still sending earlier batches")


def _is_responsible(replica: Replica, write: Write) -> bool:
    return replica.log.is_leader and write.is_within(replica.state.interval)


def _is_blocked(replica: Replica, write: Write) -> bool:
    """Return whether a handoff blocks `write`, whose keys the group owns."""
    if write.row_count > 1 and _count_uncopied_rows(replica) >= MAX_UNCOPIED_ROWS:
        return True
    return not write.is_within(replica.state.writable_interval)


async def _wait_until_unblocked(replica: Replica, write: Write, timeout: float) -> None:
    try:
        async with asyncio.timeout(timeout):
            await replica.wait_until(
                lambda: not (_is_responsible(replica, write) and _is_blocked(replica, write))
            )
    except TimeoutError:
        raise UnavailableError(f"range {replica.state.interval} is frozen by a handoff") from None


def _count_uncopied_rows(replica: Replica) -> int:
    return sum(write.row_count for write in replica.machine.captured_writes or ())
