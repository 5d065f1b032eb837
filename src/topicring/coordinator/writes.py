"""Routes the rows of one write request to the leaders of their ranges.

Every attempt carries the same request id, so the groups apply each row at most once. A row fails
with a "nothing was written" error only if that holds for every attempt that contained the row.

No attempt starts once the deadline has passed or the client has gone, because the client may have
sent a later write by then. The leader checks the deadline again. For a peer that resumes from a
memory snapshot, see write_clock.py.

A request id that is older than the request's timeout belongs to a retry, or to a request that a
proxy has held. Its rows do not undo a request with a later id. That limit is `full_timeout`, of
which `timeout` remains after the request has waited in this peer.
"""

import asyncio
import math
from bisect import bisect_left
from collections.abc import Callable, Iterator, Mapping, Sequence

from topicring.coordinator.context import IMMEDIATE_RETRY_COUNT, CoordinatorContext
from topicring.coordinator.leader_locator import LeaderLocator
from topicring.coordinator.source_markers import find_withdrawn_keys
from topicring.coordinator.trace import WriteCall, trace_calls
from topicring.coordinator.write_clock import MAX_KEY_LEAD, MAX_START_TIMEOUT
from topicring.curve.interval import KEY_BYTES, Interval, increment_key
from topicring.gossip.range_map import Route
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import (
    ClockSkewError,
    ForbiddenError,
    InsufficientStorageError,
    InvalidRequestError,
    OutcomeUnknownError,
    OverloadedError,
    RequestExpiredError,
    TooLargeError,
    TopicringError,
    UnauthenticatedError,
    UnavailableError,
)
from topicring.model.keys import sort_unique_keys, split_keys
from topicring.model.request_id import REQUEST_ID_BYTES, get_issue_time
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    CONGESTION_MESSAGE,
    MAX_DELETED_KEYS,
    MAX_WRITE_BYTES,
    NO_PUBLISHER,
    DeadlinePassed,
    Deletion,
    LogPosition,
    Registration,
    RowOutcome,
    WriteCondition,
    WriteKind,
    WriteReply,
    WriteRequest,
    WriteResult,
)
from topicring.replica.writes.admission import Flow, Turn, compute_max_wait
from topicring.transport.calls import fail_future

RowResult = RowOutcome | TopicringError
# None if the cancelled write has had no effect on the key, and CONFLICT if it may have had one.
CancellationResult = RowResult | None
# Returns whether the client has stopped waiting. None if that cannot be observed.
AbandonmentCheck = Callable[[], bool] | None

MAX_CONCURRENT_CHUNKS = 16
CHUNK_SPACING = 0.002  # Sending the first chunks in one loop iteration would delay queries.
# A request with fewer rows and fewer bytes is interactive, and is treated like a single write. No
# attempt of a bulk request is repeated, which would multiply an overload, unless a link stalls or
# the leader changes.
MIN_BULK_ROWS = 10
MIN_BULK_BYTES = 32 << 10
# For this many bytes, a link to the leader is dialed: a relay's link may be slow, and the handshake
# costs less than the second transfer.
MIN_DIRECT_BYTES = 128 << 10
DIAL_TIMEOUT = 1.0
# It is also dialed once this many writes have been relayed at shorter intervals than this: by then
# the relays have cost as much as a handshake.
MAX_RELAYED_WRITES = 5
RELAYED_WRITE_INTERVAL = 15.0
LEADER_CHECK_INTERVAL = 0.5
DIAL_POLL_INTERVAL = 0.005
# A small write outlasts an election or a failed member's lease, and a repeat would add load.
FIRST_ATTEMPT_TIMEOUT = 6.0
SMALL_START_TIMEOUT = 2.0  # Its leader appends it within this time, or not at all.
ATTEMPT_TIMEOUT_GROWTH = 1.5
# A retry with less time than this would probably only turn a refusal into an unknown outcome.
MIN_RETRY_TIMEOUT = 0.5
# For a range that reads have found unavailable.
OUTAGE_BACKOFF = 1.2
# At most. Each retry sends the rows again, to a leader that has just refused them.
OVERLOAD_BACKOFF_PER_ROW = 0.003
# The leader times out before the call expires, so that its refusal can still arrive.
LEADER_TIMEOUT_FRACTION = 0.8
# A bulk request reaches every range, so the leaders of a larger ring hold it for longer.
BATCHING_PERIOD_PER_PEER = 0.001
MIN_BATCHING_PERIOD = 0.025

_FINAL_REFUSALS = (
    RequestExpiredError,
    ClockSkewError,
    InsufficientStorageError,
    TooLargeError,
    UnauthenticatedError,
    ForbiddenError,
)
_NOTHING_WRITTEN = (NotSentError, UnavailableError, OverloadedError, *_FINAL_REFUSALS)
_OUTCOMES = tuple(RowOutcome)
_CONFLICT_MESSAGE = (
    "the Idempotency-Key was already used for this descriptor with other metadata or another "
    "token, or was cancelled; nothing was written. Send a new key with each new write"
)
_UNSENT_MESSAGE = "timeout_ms left this peer no time to send the rows; raise it, or send fewer rows"
_CLOCK_JUMP_MESSAGE = (
    "this peer's clock or the leader's has jumped forward since the request arrived, as when a "
    "memory snapshot resumes, and its key is not recent; if this repeats, synchronize the clocks"
)
_SUPERSEDED_MESSAGE = (
    "a later request may have written this descriptor or deleted its source, so nothing was "
    "written. Send a new Idempotency-Key; if that fails too, check the clock that issues it"
)
_UNCHECKED_MESSAGE = (
    "nothing was written: the Idempotency-Key is older than timeout_ms, and the range that records "
    "the publisher's later deletions by source does not answer"
)


class SupersededError(RequestExpiredError):
    """The row failed its `WriteCondition`. Nothing was written."""


async def register_rows(
    context: CoordinatorContext,
    batch: DescriptorBatch,
    request_id: bytes,
    timeout: float,
    is_abandoned: AbandonmentCheck = None,
    full_timeout: float | None = None,
    token: str = "",
) -> list[RowResult]:
    if len(batch) == 1:  # With cold caches, each NumPy call would cost as much as its routing.
        registration = Registration(request_id, batch.encode())
        write = _RoutedWrite(
            context,
            request_id,
            [batch.key_data],
            batch.byte_count,
            lambda _: registration,
            timeout,
            is_abandoned,
            full_timeout,
            token,
        )
        await write.run_registration(batch, request_id, [0, 1])
        return [write.results[batch.key_data]]
    order, ranks = sort_unique_keys(batch.keys)
    ascending = split_keys(batch.keys[order].tobytes())

    def encode_rows(rows: range) -> Registration:
        """Sorting all payloads at once would hold the event loop for up to 50 ms."""
        return Registration(request_id, batch.take(order[rows.start : rows.stop]).encode())

    write = _RoutedWrite(
        context,
        request_id,
        ascending,
        batch.byte_count // max(len(batch), 1),
        encode_rows,
        timeout,
        is_abandoned,
        full_timeout,
        token,
    )
    # Members apply a merged entry request by request if one request has two parts in their range.
    route_cuts = [bisect_left(ascending, route.interval.end) for route in context.range_map.routes]
    cuts = batch.find_cuts(MAX_WRITE_BYTES, order, route_cuts)
    await write.run_registration(batch, request_id, cuts)
    return [write.results[ascending[rank]] for rank in ranks.tolist()]


async def delete_keys(
    context: CoordinatorContext,
    keys: Sequence[bytes],
    publisher: str | None,
    request_id: bytes,
    timeout: float,
    is_abandoned: AbandonmentCheck = None,
    cancels_registration: bool = False,
    read_positions: Mapping[bytes, LogPosition] | None = None,
    is_ordered_by_issue_time: bool = False,
    full_timeout: float | None = None,
    token: str = "",
    arrival_time: float | None = None,
) -> list[RowResult]:
    """A key of `read_positions` is deleted only if it is unchanged since that position.

    `arrival_time` is that of the request of which this deletion is a later step.
    """
    ascending = sorted(set(keys))

    def encode_rows(rows: range) -> Deletion:
        key_data = b"".join(ascending[rows.start : rows.stop])
        return Deletion(request_id, key_data, publisher, cancels_registration)

    write = _RoutedWrite(
        context,
        request_id,
        ascending,
        KEY_BYTES,
        encode_rows,
        timeout,
        is_abandoned,
        full_timeout,
        token,
    )
    if arrival_time is not None:
        write.arrival_time = arrival_time
    write.read_positions = read_positions
    write.is_ordered_by_issue_time = is_ordered_by_issue_time
    await write.run([*range(0, len(ascending), MAX_DELETED_KEYS), len(ascending)])
    return [write.results[key] for key in keys]


async def cancel_request(
    context: CoordinatorContext,
    keys: Sequence[bytes],
    request_id: bytes,
    timeout: float,
    token: str,
) -> list[CancellationResult]:
    """Without an error, no write with `request_id` can change the key any more."""

    def merge_results(*results: RowResult) -> CancellationResult:
        # A conflict or an expired id also proves that a late copy would be refused.
        errors = [result for result in results if isinstance(result, TopicringError)]
        proofs = InvalidRequestError, RequestExpiredError
        failures = (error for error in errors if not isinstance(error, proofs))
        return next(failures, RowOutcome.CONFLICT) if errors else None

    deletions, registrations = await asyncio.gather(
        delete_keys(context, keys, NO_PUBLISHER, request_id, timeout, token=token),
        delete_keys(
            context, keys, NO_PUBLISHER, request_id, timeout, cancels_registration=True, token=token
        ),
    )
    return list(map(merge_results, deletions, registrations))


class _RoutedWrite:
    """One request. `encode_rows` builds the message for a span of strictly ascending `keys`."""

    def __init__(
        self,
        context: CoordinatorContext,
        request_id: bytes,
        keys: list[bytes],
        mean_row_bytes: int,
        encode_rows: Callable[[range], Registration | Deletion],
        timeout: float,
        is_abandoned: AbandonmentCheck,
        full_timeout: float | None,
        token: str,
    ) -> None:
        self.context = context
        self.token = token
        self.is_abandoned = is_abandoned
        self.keys = keys
        self.encode_rows = encode_rows
        self.results: dict[bytes, RowResult] = {}
        self.read_positions: Mapping[bytes, LogPosition] | None = None
        self.mean_row_bytes = mean_row_bytes
        self.issue_time = get_issue_time(request_id)
        self.publisher = request_id[REQUEST_ID_BYTES:]
        self.is_ordered_by_issue_time = False
        self.withdrawn_keys: set[bytes] = set()
        self.full_timeout = full_timeout or timeout
        self.wall_deadline = context.write_clock.read_wall_time() + timeout
        self.deadline = context.runtime.get_time() + timeout
        self.arrival_time = self.deadline - self.full_timeout
        self.last_attempt_time = self.deadline - min(MIN_RETRY_TIMEOUT, max(timeout, 0) / 4)
        is_large = len(keys) > 1 and len(keys) * mean_row_bytes >= MIN_BULK_BYTES
        self.is_bulk = is_large or len(keys) >= MIN_BULK_ROWS
        self.batching_period = _compute_batching_period(context) if self.is_bulk else 0.0

    async def run_registration(
        self, batch: DescriptorBatch, request_id: bytes, cuts: Sequence[int]
    ) -> None:
        timeout = self.deadline - self.context.runtime.get_time()
        if not self._is_overdue(request_id, timeout):
            await self.run(cuts)
            return
        withdrawn_keys, unchecked_keys = await find_withdrawn_keys(
            self.context, batch, request_id, timeout
        )
        self.withdrawn_keys = withdrawn_keys | unchecked_keys
        await self.run(cuts)
        error = UnavailableError(_UNCHECKED_MESSAGE)  # A retry with the same id may succeed.
        for key in unchecked_keys:
            if isinstance(self.results[key], SupersededError):
                self.results[key] = error

    def _is_overdue(self, request_id: bytes, remaining_time: float) -> bool:
        wall_time = self.wall_deadline - remaining_time  # Ignores steps of the clock.
        return wall_time > get_issue_time(request_id) + self.full_timeout

    def build_condition(
        self, message: Registration | Deletion, rows: range, remaining_time: float
    ) -> WriteCondition | None:
        if isinstance(message, Deletion) and message.kind is not WriteKind.DELETION:
            return None
        position = None
        if positions := self.read_positions:
            keys = self.keys[rows.start : rows.stop]
            position = _find_earliest_position({positions[key] for key in keys if key in positions})
        if self.withdrawn_keys:
            withdrawn_keys = self.withdrawn_keys.intersection(self.keys[rows.start : rows.stop])
            return WriteCondition(position, True, b"".join(sorted(withdrawn_keys)))
        is_overdue = self._is_overdue(message.request_id, remaining_time)
        is_ordered = is_overdue or self.is_ordered_by_issue_time
        return WriteCondition(position, is_ordered) if position or is_ordered else None

    async def run(self, cuts: Sequence[int]) -> None:
        """Set the result of each key. The rows between consecutive `cuts` fit one message."""
        if len(cuts) == 2:
            await _SpanWrite(self, range(*cuts)).run()
            return

        async def drain_queue(queue: Iterator[range], start_delay: float) -> None:
            await asyncio.sleep(start_delay)
            for rows in queue:
                await _SpanWrite(self, rows).run()

        queue = map(range, cuts, cuts[1:])
        delays = [CHUNK_SPACING * index for index in range(len(cuts) - 1)][:MAX_CONCURRENT_CHUNKS]
        await asyncio.gather(*(drain_queue(queue, delay) for delay in delays))


class _SpanWrite:
    """The attempts to write consecutive rows. It splits whenever they span several routes."""

    _leader_timer: asyncio.TimerHandle

    def __init__(self, write: _RoutedWrite, rows: range, may_be_written: bool = False) -> None:
        self._write = write
        self._context = write.context
        self._rows = rows
        self._may_be_written = may_be_written
        self._locator = LeaderLocator(write.context)
        self._attempt_timeout = FIRST_ATTEMPT_TIMEOUT
        self._retry_count = 0
        self._dial_deadline: float | None = None
        self._has_missed_deadline = False
        self._error_type: type[TopicringError] = UnavailableError
        self._failure = _UNSENT_MESSAGE
        self._calls: list[WriteCall] = []

    async def run(self) -> None:
        context = self._context
        trace_calls(self._calls)
        backoff = 0.0
        while context.runtime.get_time() < self._write.last_attempt_time:
            if len(self._rows) > 1 and len(spans := self._split_by_route()) > 1:
                await self._write_spans(spans)
                return
            if self._write.is_abandoned and self._write.is_abandoned():
                self._failure = "the client has disconnected"
                break
            route = self._find_route()
            if route is None:
                self._failure = "no owner is known"
            elif self._locator.is_group_down(route.record):
                self._failure = "no member of its group accepts a connection"
                break
            elif self._awaits_dial(route.record.get_leader()):
                await asyncio.sleep(DIAL_POLL_INTERVAL)
                continue
            elif peer := self._locator.choose_peer(route.record):
                if await self._attempt_in_turn(peer, route.record):
                    return
                if self._locator.is_group_down(route.record):
                    await self._wait_for_refresh()
                self._retry_count += 1
                if self._can_retry_immediately():
                    continue
            backoff = context.compute_backoff(backoff)
            is_open = route and context.breakers.find_open_breaker(route.record)
            if is_open or context.breakers.is_isolated():
                backoff = OUTAGE_BACKOFF * context.runtime.rng.uniform(0.5, 1.0)
            elif self._error_type is not OverloadedError:
                context.request_refresh(self._get_range())
            else:
                backoff += OVERLOAD_BACKOFF_PER_ROW * len(self._rows) * context.runtime.rng.random()
            await asyncio.sleep(min(backoff, self._get_remaining_time()))
        self._fail_rows()

    def _awaits_dial(self, leader: PeerInfo | None) -> bool:
        """Dial `leader` if the rows are too large for a relay. Return whether to wait for that."""
        endpoint = self._context.endpoint
        is_large = self._estimate_bytes() >= MIN_DIRECT_BYTES
        if not (is_large and leader) or endpoint.is_connected(leader):
            return False
        now = self._context.runtime.get_time()
        if self._dial_deadline is None:
            self._dial_deadline = now + min(DIAL_TIMEOUT, self._get_remaining_time() / 4)
        has_failed = endpoint.is_suspected(leader) or endpoint.has_failed_dial(leader)
        if has_failed or now >= self._dial_deadline:
            return False
        endpoint.start_dial(leader)
        return True

    def _can_retry_immediately(self) -> bool:
        if self._context.breakers.is_isolated():
            return False
        # Unsent attempts cost the group nothing, and end once every member has had one.
        return self._locator.is_last_attempt_unsent() or (
            self._retry_count <= IMMEDIATE_RETRY_COUNT and self._error_type is not OverloadedError
        )

    def _estimate_bytes(self) -> int:
        return len(self._rows) * self._write.mean_row_bytes

    async def _attempt_in_turn(self, peer: PeerInfo, record: RangeRecord) -> bool:
        """Set the final result of each row, or return False if another attempt may succeed."""
        write, admission = self._write, self._context.write_admission
        flow = Flow(record.group_id, write.publisher, write.is_bulk)
        max_wait = compute_max_wait(self._get_remaining_time(), write.is_bulk)
        try:
            turn = await admission.acquire_turn(
                peer, flow, self._estimate_bytes(), max_wait, self._may_be_written
            )
        except OverloadedError as error:
            return self._handle_error(peer, error)
        try:
            if turn.wait_duration and not self._may_still_send(record):
                self._failure = f"earlier writes filled the link to {peer.name}"
                return False
            return await self._send_attempt(peer, record, flow, turn)
        finally:
            turn.release()

    def _may_still_send(self, record: RangeRecord) -> bool:
        """Return whether what `run` checked before it chose a member of `record` still holds."""
        write, route = self._write, self._find_route()
        return (
            self._context.get_time() < write.last_attempt_time
            and not (write.is_abandoned and write.is_abandoned())
            and route is not None
            and route.record.get_leader() == record.get_leader()
        )

    async def _send_attempt(
        self, peer: PeerInfo, record: RangeRecord, flow: Flow, turn: Turn
    ) -> bool:
        group_id, leader = record.group_id, record.get_leader()
        if leader and peer.name != leader.name:
            self._count_relayed_write(group_id, leader)
        clock = self._context.write_clock
        # Read first, so that a pause between the two readings cannot extend the deadline.
        leader_time = clock.read_wall_time() + clock.get_offset(group_id)
        start_limit = latest_start = math.inf
        if clock.has_jumped_since(self._write.arrival_time, group_id):
            issue_time = min(
                self._write.issue_time, clock.get_latest_time(self._write.arrival_time)
            )
            start_limit = latest_start = issue_time + MAX_START_TIMEOUT
            if self._write.issue_time > leader_time + MAX_KEY_LEAD:
                if self._has_missed_deadline:  # A key from the future proves nothing.
                    return self._end_after_clock_jump()
                start_limit = 0.0  # `leader_time` may be outdated, and the refusal corrects it.
        timeout = self._get_remaining_time()
        start_timeout = min(LEADER_TIMEOUT_FRACTION * timeout, MAX_START_TIMEOUT)
        if not self._write.is_bulk:
            timeout = min(timeout, self._attempt_timeout)
            start_timeout = min(start_timeout, SMALL_START_TIMEOUT)
        message = self._write.encode_rows(self._rows)
        request = WriteRequest(
            message,
            LEADER_TIMEOUT_FRACTION * timeout,
            may_relay=True,
            batching_period=self._write.batching_period,
            start_deadline=min(leader_time + start_timeout, start_limit),
            condition=self._write.build_condition(message, self._rows, self._get_remaining_time()),
            token=self._write.token,
            entry_peer=self._context.endpoint.local.name,
        )
        get_time = self._context.get_time
        traced = WriteCall(record.interval, len(self._calls) + 1, peer, get_time())
        self._calls.append(traced)
        try:
            call = self._context.endpoint.call(
                peer, AUTHORIZED_WRITE, request, timeout, request.hold_duration, turn.mark_sent
            )
            reply = await (self._wait_while_leading(peer, call) if peer == leader else call)
            if isinstance(reply, WriteReply):
                round_trip = get_time() - traced.send_time
                clock.record_leader_time(group_id, reply.wall_time, round_trip, False)
                self._set_results(
                    _decode_outcomes(reply.outcomes, len(self._rows), self._may_be_written)
                )
                return True
        except TopicringError as error:
            error.__traceback__ = None  # It refers to this frame, which refers to it by `call`.
            traced.failure = error.code
            if str(error) == CONGESTION_MESSAGE:
                self._context.write_admission.record_congestion(
                    flow, self._estimate_bytes(), start_timeout
                )
            return self._handle_error(peer, error)
        finally:
            traced.duration = get_time() - traced.send_time
        traced.failure = "deadline" if isinstance(reply, DeadlinePassed) else "redirect"
        if isinstance(reply, DeadlinePassed):
            clock.record_leader_time(group_id, reply.wall_time, get_time() - traced.send_time, True)
            if reply.wall_time > latest_start:
                return self._end_after_clock_jump()
            if not self._has_missed_deadline:
                self._retry_count = 0  # It may have waited for an election, which has now ended.
            self._has_missed_deadline = True
            self._locator.record_redirect(peer, peer)
            if self._error_type is OverloadedError:
                return False  # That refusal has used up the time, and remains the cause.
            self._failure = f"{peer.name}: the write reached the leader after its deadline"
        else:
            if self._failure == _UNSENT_MESSAGE:
                self._failure = "no leader was reached before the deadline"
            self._context.gossip.merge_records(reply.records)
            self._locator.record_redirect(peer, reply.leader)
        self._error_type = UnavailableError
        return False

    def _count_relayed_write(self, group_id: GroupId, leader: PeerInfo) -> None:
        context, now = self._context, self._context.runtime.get_time()
        horizon = max(context.relay_horizons.pop(group_id, now), now) + RELAYED_WRITE_INTERVAL
        if horizon < now + MAX_RELAYED_WRITES * RELAYED_WRITE_INTERVAL:
            context.relay_horizons[group_id] = horizon
        elif not (context.endpoint.is_connected(leader) or context.endpoint.is_suspected(leader)):
            context.endpoint.start_dial(leader)

    def _end_after_clock_jump(self) -> bool:
        """The outcome is unknown: attempts that this process no longer remembers may have won."""
        self._may_be_written, self._failure = True, _CLOCK_JUMP_MESSAGE
        self._fail_rows()
        return True

    async def _wait_while_leading(
        self, peer: PeerInfo, call: asyncio.Future[WriteResult]
    ) -> WriteResult:
        """Abandon `call` once `peer` has a successor: a slow link never counts as stalled."""
        self._schedule_leader_check(peer, call)
        try:
            return await call
        finally:
            self._leader_timer.cancel()

    def _schedule_leader_check(self, peer: PeerInfo, call: asyncio.Future[WriteResult]) -> None:
        # A closure that rescheduled itself would be a reference cycle, which retains the batch.
        call_later = self._context.loop.call_later
        self._leader_timer = call_later(LEADER_CHECK_INTERVAL, self._check_leader, peer, call)

    def _check_leader(self, peer: PeerInfo, call: asyncio.Future[WriteResult]) -> None:
        route = self._find_route()
        if route and route.record.get_leader() not in (None, peer):
            fail_future(call, NoReplyError("the range has another leader now"))
        else:
            self._schedule_leader_check(peer, call)

    def _handle_error(self, peer: PeerInfo, error: TopicringError) -> bool:
        """Return whether `error` is final, and has become the result of each row."""
        self._record_failure(peer, error)
        # A retry would have less time, and would send the rows again to a congested leader.
        is_refused = str(error) == CONGESTION_MESSAGE and not self._may_be_written
        if is_final := is_refused or isinstance(error, _FINAL_REFUSALS):
            self._fail_rows()
        return is_final

    def _record_failure(self, peer: PeerInfo, error: TopicringError) -> None:
        self._locator.record_failure(peer, error)
        self._failure = f"{peer.name}: {error}"
        is_specific = isinstance(error, (OverloadedError, *_FINAL_REFUSALS))
        self._error_type = type(error) if is_specific else UnavailableError
        if not isinstance(error, _NOTHING_WRITTEN):
            self._may_be_written = True
            self._attempt_timeout *= ATTEMPT_TIMEOUT_GROWTH

    def _fail_rows(self) -> None:
        if self._may_be_written:
            error: TopicringError = OutcomeUnknownError(
                f"the write to range {self._get_range()} may or may not take effect; retry it "
                f"with the same Idempotency-Key. Last failure: {self._failure}"
            )
        else:
            error = self._error_type(
                f"nothing was written to range {self._get_range()}: {self._failure}"
            )
        self._set_results([error] * len(self._rows))

    def _set_results(self, results: Sequence[RowResult]) -> None:
        keys = self._write.keys[self._rows.start : self._rows.stop]
        self._write.results.update(zip(keys, results, strict=True))

    async def _write_spans(self, spans: list[range]) -> None:
        writes = (_SpanWrite(self._write, rows, self._may_be_written).run() for rows in spans)
        await asyncio.gather(*writes)

    async def _wait_for_refresh(self) -> None:
        """The record may be so stale that none of its members is in the group any more."""
        refresh = self._context.start_refresh(self._get_range())
        await asyncio.wait([refresh], timeout=self._get_remaining_time())

    def _split_by_route(self) -> list[range]:
        start, stop = self._rows.start, self._rows.stop
        cuts = {start, stop}
        for route in self._context.range_map.get_routes(self._get_key_span()):
            cuts.add(bisect_left(self._write.keys, route.interval.start, start, stop))
            cuts.add(bisect_left(self._write.keys, route.interval.end, start, stop))
        ascending = sorted(cuts)
        return list(map(range, ascending, ascending[1:]))

    def _find_route(self) -> Route | None:
        return self._context.range_map.find_route(self._write.keys[self._rows[0]])

    def _get_key_span(self) -> Interval:
        first, last = self._write.keys[self._rows[0]], self._write.keys[self._rows[-1]]
        return Interval(first, increment_key(last))

    def _get_range(self) -> Interval:
        route = self._find_route()
        return route.interval if route else self._get_key_span()

    def _get_remaining_time(self) -> float:
        return max(0.0, self._write.deadline - self._context.runtime.get_time())


def _compute_batching_period(context: CoordinatorContext) -> float:
    peer_count = sum(len(route.record.members) for route in context.range_map.routes)
    return max(BATCHING_PERIOD_PER_PEER * peer_count, MIN_BATCHING_PERIOD)


def _find_earliest_position(positions: set[LogPosition]) -> LogPosition | None:
    """After a handoff they may be of several groups. Then return one that precedes every log."""
    group_ids = {position.group_id for position in positions}
    if len(group_ids) > 1:
        return LogPosition(min(group_ids), -1)
    return min(positions, key=lambda position: position.index, default=None)


def _decode_outcomes(outcomes: bytes, row_count: int, may_be_written: bool) -> list[RowResult]:
    if len(outcomes) != row_count or max(outcomes) >= len(_OUTCOMES):
        raise OutcomeUnknownError(f"malformed reply: {len(outcomes)} outcomes for {row_count} rows")
    results: list[RowResult] = list(_OUTCOMES)
    if RowOutcome.CONFLICT in outcomes:
        results[RowOutcome.CONFLICT] = InvalidRequestError(_CONFLICT_MESSAGE)
    if RowOutcome.SUPERSEDED in outcomes:
        results[RowOutcome.SUPERSEDED] = (
            OutcomeUnknownError(
                "an attempt got no reply, and the descriptor may have changed since"
            )
            if may_be_written
            else SupersededError(_SUPERSEDED_MESSAGE)
        )
    return [results[outcome] for outcome in outcomes]
