"""One write in its group: check it, relay it to the leader, wait out a freeze, and commit it."""

import asyncio
import contextlib
import math

from topicring.curve.interval import KEY_BYTES
from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.descriptor import MAX_PUBLISHER_BYTES
from topicring.model.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
)
from topicring.model.keys import are_keys_ascending
from topicring.model.request_id import (
    REQUEST_ID_BYTES,
)
from topicring.model.ring import Member
from topicring.protocol.commands import Write, decode_write
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.protocol.replica_messages import (
    DeadlinePassed,
    Deletion,
    Redirect,
    Registration,
    WriteKind,
    WriteReply,
    WriteRequest,
    WriteResult,
    build_write_call,
    get_condition,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.state.range_state import WriteRejection
from topicring.replica.writes.checks import build_expiry_error, check_write
from topicring.replica.writes.pacing import compute_bulk_cost, compute_lag_batching_period
from topicring.transport.endpoint import Endpoint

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
        if _is_blocked(replica, write):
            await _wait_until_unblocked(replica, write, deadline - runtime.get_time())
            continue
        if replica.log.unapplied_bytes > MAX_UNAPPLIED_BYTES:
            raise OverloadedError(f"the range has {replica.log.unapplied_bytes} uncommitted bytes")
        timeout = deadline - runtime.get_time()
        wall_time = _get_wall_time(context, replica)
        if timeout <= 0 or wall_time > request.start_deadline:
            return DeadlinePassed(wall_time)  # The client may have sent a later write by now.
        checked = check_write(replica, request, write)
        result = await replica.propose(checked.command, timeout) if checked.command else b""
        if isinstance(result, bytes):
            # A publisher's markers are read from one range, so no split may spread their load.
            if write.kind is not WriteKind.MARKER:
                replica.write_meter.event_count += 1
                offset = runtime.rng.randrange(write.row_count) * KEY_BYTES
                replica.written_key_sample.append(write.keys[offset : offset + KEY_BYTES])
            outcomes = checked.merge_outcomes(result)
            return WriteReply(outcomes, wall_time + runtime.get_time() - (deadline - timeout))
        if result is WriteRejection.EXPIRED:
            raise build_expiry_error(replica, write)
        # Otherwise an entry just ahead of it changed a check.
    return None


def _get_wall_time(context: ReplicaContext, replica: Replica) -> float:
    """A slow clock would extend the deadline by its error."""
    own_time = context.runtime.get_wall_time() - min(replica.log.clock_error or 0.0, 0.0)
    return max(own_time, replica.log.get_voter_time())


def _is_deadline_too_far(request: WriteRequest, wall_time: float) -> bool:
    """Return whether the sender's clock is ahead of `wall_time`, which would hide a delay."""
    timeout = request.timeout / (1.0 if request.may_relay else RELAYED_TIMEOUT_FRACTION)
    return wall_time + timeout + 2 * MAX_CLOCK_OFFSET < request.start_deadline < math.inf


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


async def _pace_bulk_write(replica: Replica, request: WriteRequest, write: Write) -> None:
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
