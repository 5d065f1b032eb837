"""One write on its leader: validate it, hold it, wait out a freeze and the queue, and commit it."""

import asyncio
import contextlib
import math

from topicring.curve.interval import KEY_BYTES
from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.descriptor import MAX_PUBLISHER_BYTES
from topicring.model.errors import (
    InvalidRequestError,
    UnavailableError,
)
from topicring.model.keys import are_keys_ascending
from topicring.model.request_id import (
    REQUEST_ID_BYTES,
)
from topicring.protocol.commands import AttributedWrite, Write, decode_write
from topicring.protocol.replica_messages import (
    DeadlinePassed,
    Deletion,
    Registration,
    WriteKind,
    WriteReply,
    WriteRequest,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import AppendedWrite, Replica, wait_for_commit
from topicring.replica.state.range_state import WriteRejection
from topicring.replica.writes.batching import FULL_BATCH_BYTES
from topicring.replica.writes.checks import (
    build_expiry_error,
    can_merge_write,
    check_issue_time,
    check_write,
    measure_stored_rows,
)
from topicring.replica.writes.pacing import RowLoad, compute_shortage, compute_write_cost
from topicring.replica.writes.queue import Ticket
from topicring.replica.writes.relay import RELAYED_TIMEOUT_FRACTION

# A member without a leader holds a write this long. Another member may know one.
ELECTION_TIMEOUT = 1.0
# The hold of a small write ends at the latest when the previous append is this old.
SMALL_BATCHING_PERIOD = 0.025
# Between these busy shares of the leader's host, its hold grows to this period, unless it has this
# many writes. An append wakes every reader, and a busy range has nearly all members as readers.
SHORTAGE_BUSY_SHARES = 0.7, 0.85
SHORTAGE_PERIOD_PER_MEMBER = 0.03
MIN_SHORTAGE_PERIOD, MAX_SHORTAGE_PERIOD = 0.15, 0.6
MIN_EFFICIENT_WRITES = 4
# A range's share of a batch is small below this many rows, unless the range is being loaded.
MIN_EFFICIENT_ROWS = 32
# An append of small writes takes along the bulk writes that have been held for this share.
MIN_PIGGYBACK_SHARE = 0.5


async def commit_write(
    context: ReplicaContext, replica: Replica, request: WriteRequest, write: Write
) -> WriteReply | DeadlinePassed | None:
    """Return None, with nothing written, unless this member leads the owner of every key."""
    runtime = context.runtime
    deadline = runtime.get_time() + request.timeout
    if not replica.log.is_leader:
        await _wait_for_election(replica, request.timeout / 2)
    if not _is_responsible(replica, write):
        return None
    wall_time = _get_wall_time(context, replica)
    clock_offset = wall_time - runtime.get_time()
    if _is_deadline_too_far(request, wall_time):
        # A coordinator that still waits corrects its offset.
        return _refuse_deadline(replica, write, wall_time)
    cost, is_bulk = compute_write_cost(write), request.batching_period > 0
    batcher = replica.bulk_batcher if is_bulk else replica.small_batcher
    period, is_deferrable = _get_hold_limits(context, replica, request, write)
    hold = batcher.hold_write(cost, min(period, request.timeout / 4), is_deferrable)
    try:
        if hold:
            await hold
        if cost >= FULL_BATCH_BYTES:  # Each takes about 3 ms, and a request's 16 arrive together.
            async with replica.large_write_lock:
                await asyncio.sleep(0)
        while _is_responsible(replica, write):
            if _is_blocked(replica, write):
                await _wait_until_unblocked(replica, write, deadline - runtime.get_time())
                continue
            start_deadline = min(deadline, request.start_deadline - clock_offset)
            ticket = Ticket(write.scope, is_bulk, cost, start_deadline, deadline)
            if is_bulk and write.rows is not None:
                added = RowLoad(write.row_count, write.rows.byte_count)
                stored = measure_stored_rows(replica)
                ticket.pacing_duration = replica.growth_limit.compute_delay(stored, added)
            result = await _append_in_turn(context, replica, request, write, ticket, bool(hold))
            if isinstance(result, bytes):
                # A publisher's markers are read from one range, so no split may spread their load.
                if write.kind is not WriteKind.MARKER:
                    offset = runtime.rng.randrange(write.row_count) * KEY_BYTES
                    replica.write_meter.count_write(write.keys[offset : offset + KEY_BYTES])
                return WriteReply(result, runtime.get_time() + clock_offset)
            if isinstance(result, DeadlinePassed):
                return result
            if result is WriteRejection.EXPIRED:
                raise build_expiry_error(replica, write)
            # Otherwise its wait, or an entry just ahead of it, has changed a check.
    finally:
        batcher.finish_write()
    return None


async def _append_in_turn(
    context: ReplicaContext,
    replica: Replica,
    request: WriteRequest,
    write: Write,
    ticket: Ticket,
    was_held: bool,
) -> object:
    """Return the outcomes, a `WriteRejection` or `DeadlinePassed`; None to start again."""
    queue, get_time = replica.write_queue, context.runtime.get_time
    appended = replica.appended_writes.get((write.request_key, write.keys))
    if appended and appended.message == request.write:  # A retry must not be refused, or sent.
        return await wait_for_commit(appended.result, ticket.deadline - get_time())
    result = None
    queue.add_ticket(ticket)
    try:
        if ticket.turn is not None:
            await ticket.turn
            if not _is_responsible(replica, write) or _is_blocked(replica, write):
                return None
        wall_time, timeout = _get_wall_time(context, replica), ticket.deadline - get_time()
        if ticket.release_time is None or timeout <= 0 or wall_time > request.start_deadline:
            # The client may have sent a later write by now.
            return _refuse_deadline(replica, write, wall_time)
        context.authorizer.check_request(
            request, write, replica.state, replica.log.get_voter_time()
        )
        appender = replica.write_appender
        has_piggyback = not ticket.is_bulk and replica.bulk_batcher.release_if_due(
            MIN_PIGGYBACK_SHARE
        )
        may_have_others = was_held or has_piggyback or ticket.turn is not None
        if may_merge := may_have_others and can_merge_write(replica, request, write):
            appender.prepare_merge(write, ticket.cost)
        else:
            appender.flush_writes()
        checked = check_write(replica, request, write)
        if checked.command is None:
            return checked.merge_outcomes(b"")
        is_whole = checked.kept_rows is None
        if may_merge and is_whole and isinstance(checked.command, AttributedWrite):
            result = appender.merge_write(checked.command, write)
        else:
            result = appender.append_write(checked.command, write if is_whole else None)
    finally:
        if result is None:
            queue.finish_ticket(ticket, is_committed=False)
    key = write.request_key, write.keys
    if checked.kept_rows is None:
        replica.appended_writes[key] = AppendedWrite(request.write, result)

    def finish_entry(result: asyncio.Future[object]) -> None:
        replica.appended_writes.pop(key, None)
        queue.finish_ticket(ticket, is_committed=result.exception() is None)

    result.add_done_callback(finish_entry)
    outcomes = await wait_for_commit(result, timeout)
    return checked.merge_outcomes(outcomes) if isinstance(outcomes, bytes) else outcomes


def _get_hold_limits(
    context: ReplicaContext, replica: Replica, request: WriteRequest, write: Write
) -> tuple[float, bool]:
    """Return the `period` and `is_deferrable` of a write's hold."""
    if request.batching_period <= 0:
        busy_share = context.endpoint.overload.host_load.get_busy_share(context.runtime.get_time())
        if not (shortage := compute_shortage(busy_share, *SHORTAGE_BUSY_SHARES)):
            return SMALL_BATCHING_PERIOD, False
        period = SHORTAGE_PERIOD_PER_MEMBER * len(replica.log.configuration.members)
        period = shortage * min(max(period, MIN_SHORTAGE_PERIOD), MAX_SHORTAGE_PERIOD)
        is_efficient = replica.small_batcher.held_count + 1 >= MIN_EFFICIENT_WRITES
        if period > SMALL_BATCHING_PERIOD and not is_efficient:
            return period, True
        return SMALL_BATCHING_PERIOD, False
    is_small_share = write.row_count < MIN_EFFICIENT_ROWS and not replica.is_loading
    return request.hold_duration, is_small_share


def _get_wall_time(context: ReplicaContext, replica: Replica) -> float:
    """A slow clock would extend the deadline, and a fast one would pass for a lapse of time."""
    own_time = context.runtime.get_wall_time() - max(replica.log.clock_error or 0.0, 0.0)
    return max(own_time, replica.log.get_voter_time())


def _refuse_deadline(replica: Replica, write: Write, wall_time: float) -> DeadlinePassed:
    """Prefer `clock_skew`: after a clock jump, `DeadlinePassed` can end as `outcome_unknown`."""
    check_issue_time(replica, write)
    return DeadlinePassed(wall_time)


def _is_deadline_too_far(request: WriteRequest, wall_time: float) -> bool:
    """Return whether the sender's clock is ahead of `wall_time`, which would hide a delay."""
    timeout = request.timeout / (1.0 if request.may_relay else RELAYED_TIMEOUT_FRACTION)
    return wall_time + timeout + 2 * MAX_CLOCK_OFFSET < request.start_deadline < math.inf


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


def _is_responsible(replica: Replica, write: Write) -> bool:
    return replica.log.is_leader and write.is_within(replica.state.interval)


def _is_blocked(replica: Replica, write: Write) -> bool:
    """Return whether a handoff blocks `write`, whose keys the group owns."""
    captured = replica.machine.captured_writes
    if (
        captured is not None
        and write.row_count > 1
        and captured.is_full()
        and write.get_span().overlaps(captured.interval)
    ):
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
