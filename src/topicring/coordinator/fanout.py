"""Runs the calls of one read, in rounds, until it is complete or reaches its deadline.

A `ReadPlan` says which intervals it still needs; this module gets one reply for each. It is the hot
path of a query, so it uses callbacks rather than tasks, and one timer for all of its calls. A read
whose preferred replicas are idle and answer in time never creates its `Failover`.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Container, Sequence
from typing import Any, Generic, Protocol, Self, TypeVar

import msgspec

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.failover import Failover, Subrequest
from topicring.coordinator.leases import LeaseVerifier
from topicring.coordinator.reply_sizes import count_reply_bytes
from topicring.coordinator.trace import TracedCall, trace_calls
from topicring.curve.interval import Interval
from topicring.model.clocks import LeaseMode
from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.ring import PeerInfo, RangeRecord
from topicring.protocol.method import Method
from topicring.protocol.replica_messages import (
    CountReply,
    CountRequest,
    DeletionCheckReply,
    DeletionCheckRequest,
    Redirect,
    ScanReply,
    ScanRequest,
    SearchReply,
    SearchRequest,
    SelectReply,
    SelectRequest,
)
from topicring.routing.hedging import MIN_BUSY_HEDGE_DELAY, HedgeDelay
from topicring.runtime.memory_budget import BUDGET_ERRORS, Reservation
from topicring.runtime.overload import TARGET_LAG_LEVEL
from topicring.runtime.range_lag import TARGET_WAIT
from topicring.transport.calls import PendingCall, resolve_future
from topicring.transport.dispatch import encode_body
from topicring.transport.link import Link

MAX_STALL_DELAY = 0.25
# A peer that reaches none of this many ranges is probably cut off, and asks no further ones.
MAX_UNANSWERED_RANGES = 8
# A call outlives a shorter deadline, because its expiry makes the endpoint suspect the replica.
MIN_CALL_TIMEOUT = 1.0
REFUSAL_MEMORY = 3.0  # Seconds for which a range's refusal explains its silence.
# Of a read's remaining time. With less, a range whose members are all slow gets futile hedges.
MAX_HEDGE_DELAY_SHARE = 7 / 8
# Likewise, between two hedges of a large call. If two members are late, the cause is probably its
# size, and neither a member's work nor a relay's receipt of the reply is visible here.
LARGE_REPEAT_DELAY_SHARE = 1 / 4
TIMER_RESOLUTION = 0.001
_THREE_CLOCK = LeaseMode.THREE_CLOCK  # An enum's attributes are slow.

Request = TypeVar(
    "Request",
    bound=SearchRequest | SelectRequest | ScanRequest | CountRequest | DeletionCheckRequest,
)
Reply = TypeVar(
    "Reply", bound=SearchReply | SelectReply | ScanReply | CountReply | DeletionCheckReply
)
Result = TypeVar("Result")
# The intervals that the plan still needed at the deadline; normally none.
Outcome = list[Interval] | Exception


class ReadPlan(Protocol[Request, Reply]):
    method: Method[Request, Reply | Redirect]

    def find_needed(self) -> list[Interval]:
        """Return the disjoint intervals that need a reply next. An empty list ends the read."""

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        """Return the intervals of `unasked` to request now."""

    def build_request(self, interval: Interval, record: RangeRecord, timeout: float) -> Request: ...

    def accept_reply(self, interval: Interval, reply: Reply) -> None:
        """Apply the reply to a request for `interval`, or raise ValueError and change nothing.

        An error of the memory budget ends the read.
        """


class RunningRead(Protocol):
    @property
    def attempts(self) -> Sequence[TracedCall]:
        """The calls so far. Later ones are appended to the same sequence."""

    def close(self) -> None:
        """End the read without a call of its callback."""


class Attempt(msgspec.Struct, gc=False):
    """One call to one member."""

    subrequest: Subrequest
    interval: Interval
    round_number: int
    peer: PeerInfo
    record: RangeRecord
    send_time: float
    duration: float | None = None  # None until its result arrives.
    failure: str | None = None
    withheld_bytes: int = 0  # Of its reply, while that waits for the check of its lease.


class Fanout(Generic[Request, Reply]):
    __slots__ = (
        "_callback",
        "_context",
        "_deadline",
        "_failover",
        "_get_time",
        "_has_reply",
        "_hedge_delay",
        "_is_quorum_read",
        "_memory",
        "_plan",
        "_stall_delay",
        "_start_time",
        "_subrequests",
        "_timer",
        "_timer_time",
        "_verifier",
        "attempts",
        "contacted_names",
        "on_close",
        "on_refusal",
        "round_count",
    )

    def __init__(
        self,
        context: CoordinatorContext,
        plan: ReadPlan[Request, Reply],
        hedge_delay: HedgeDelay,
        timeout: float,
        memory: Reservation | None = None,
    ) -> None:
        # An overloaded range ends the read, unless this removes it from the plan.
        self.on_refusal: Callable[[Interval, OverloadedError], None] | None = None
        self.on_close: Callable[[], None] | None = None
        self.attempts: list[Attempt] = []
        self.contacted_names: set[str] = set()
        self.round_count = 0  # The longest chain of sequential batches that has a result.
        self._context = context
        self._plan = plan
        self._memory = memory
        self._hedge_delay = hedge_delay
        self._get_time = get_time = context.get_time
        self._start_time = get_time()
        self._deadline = self._start_time + timeout
        self._stall_delay = MAX_STALL_DELAY if timeout > 8 * MAX_STALL_DELAY else timeout / 8
        self._subrequests: dict[Interval, Subrequest] = {}
        self._has_reply = False
        self._failover: Failover | None = None
        self._is_quorum_read = context.read_policy.uses_quorum_reads
        self._verifier: LeaseVerifier[tuple[Attempt, Reply]] | None = None
        self._callback: Callable[[Outcome], None] | None = None  # Set while the read runs.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    @property
    def last_failure(self) -> str:
        return self._ensure_failover().last_failure

    def start(self, callback: Callable[[Outcome], None]) -> Self:
        """`callback` runs once, possibly before this method returns, unless `close` comes first."""
        self._callback = callback
        try:
            self._advance_plan(self._start_time)
        except Exception as error:
            self._finish_read(error)
        return self

    async def run(self) -> list[Interval]:
        return await run_read(self.start)

    def classify_unanswered(self, late_time: float | None) -> tuple[list[Interval], list[Interval]]:
        """Return the intervals whose last result is an `overloaded` refusal, and the failed ones.

        Silence is no failure if the call began after `late_time`, by default half of the timeout.
        It counts as a refusal in a congested network, and if the range has just refused another
        read: a member without CPU sends its refusals late.
        """
        if late_time is None:
            late_time = (self._start_time + self._deadline) / 2
        is_outage = self._failover is not None and self._failover.is_outage
        is_congested = self._context.overload.is_network_congested()
        refused, failed = [], []
        for interval, subrequest in self._subrequests.items():
            is_overloaded = not is_outage and (is_congested or self._has_just_refused(interval))
            if subrequest.refusal_count or (is_overloaded and subrequest.pending_names):
                refused.append(interval)
            elif is_outage or subrequest.start_time < late_time:
                failed.append(interval)
        return refused, failed

    def _has_just_refused(self, interval: Interval) -> bool:
        refusal_time = self._context.refusal_times.get(interval, -math.inf)
        return self._get_time() < refusal_time + REFUSAL_MEMORY

    def count_open_ranges(self) -> int:
        return len(self._subrequests)

    def end_round(self) -> None:
        """Let the next round start without the replies that are still due."""
        for subrequest in self._subrequests.values():
            subrequest.stall_time = -math.inf

    def resume_plan(self) -> None:
        """Ask the plan for a batch again, because it has withheld one."""
        if self._callback is not None:
            now = self._get_time()
            self._arm_timer(now, now)

    def close(self) -> None:
        if self._callback is not None:
            self._callback = lambda _: None
            self._finish_read([])

    def _finish_read(self, outcome: Outcome) -> None:
        callback, self._callback = self._callback, None
        if callback is None:
            if isinstance(outcome, Exception):
                raise outcome  # The callback itself has failed.
            return
        if self._timer is not None:
            self._timer.cancel()
        if self._verifier is not None:
            self._verifier.close()
        if self._failover is not None:
            self._failover.close()
        if (on_close := self.on_close) is not None:
            self.on_close = None
            on_close()
        callback(outcome)

    def _ensure_failover(self) -> Failover:
        if self._failover is None:
            self._failover = Failover(
                self._context,
                self._start_time,
                self._deadline,
                self._hedge_delay,
                self._resume_subrequests,
            )
        return self._failover

    def _advance_plan(self, now: float) -> None:
        """Make the subrequests match what the plan needs, and send the calls that are due."""
        needed = self._plan.find_needed()
        if not needed or now >= self._deadline:
            if needed and self._reaches_no_range() and self._ensure_failover().is_outage:
                self._context.breakers.isolated_revision = self._context.range_map.member_revision
            self._finish_read(needed)
            return
        if has_earlier_calls := bool(self._subrequests):
            unasked = self._update_subrequests(needed, now)
            batch = self._plan.select_batch(unasked, self._may_start_round(now))
        else:
            batch = self._plan.select_batch(needed, True)
        context, round_number = self._context, self.round_count + 1
        stall_time, retry_time = now + self._stall_delay, now + self._get_hedge_delay(now)
        failed_groups = context.breakers.entries
        shedding_names: Container[str] = ()
        if context.overload.reports and batch:
            shedding_names = self._ensure_failover().find_shedding_names(now)
            if shedding_names and self.on_refusal is None:
                self._ensure_failover().admit_batch(batch, shedding_names)
        for interval in batch:
            partner = context.replicas.find_partner(interval)
            if (
                partner is None
                or (failed_groups and partner.record.group_id in failed_groups)
                or partner.peer.name in shedding_names
            ):
                subrequest = Subrequest(interval, round_number, now, stall_time)
                self._subrequests[interval] = subrequest
                self._start_attempt(subrequest, now, is_first=True)
            else:
                names = partner.names
                subrequest = self._subrequests[interval] = Subrequest(
                    interval, round_number, now, stall_time, retry_time, names, names, 1
                )
                self._send_call(subrequest, partner.record, partner.peer, partner.link, now)
        if self._verifier is not None and not self._is_quorum_read:
            self._verifier.request_readings()
        if has_earlier_calls or self._failover is not None:
            self._arm_timer(now, self._find_wake_time(now))
        else:
            self._arm_timer(now, retry_time if retry_time < stall_time else stall_time)

    def _get_hedge_delay(self, now: float) -> float:
        """Other clients' calls may have had longer timeouts, and this read must still hedge."""
        delay, max_delay = self._hedge_delay.seconds, MAX_HEDGE_DELAY_SHARE * (self._deadline - now)
        if delay > max_delay:
            delay = max_delay
        lag_level = self._context.overload.lag_level
        return max(delay, lag_level * MIN_BUSY_HEDGE_DELAY) if lag_level else delay

    def _update_subrequests(self, needed: list[Interval], now: float) -> list[Interval]:
        """Drop those that are not `needed`, and retry the due ones. Return the other intervals."""
        previous = self._subrequests
        self._subrequests = {key: previous[key] for key in needed if key in previous}
        for subrequest in list(self._subrequests.values()):
            if now >= subrequest.retry_time:
                self._start_attempt(subrequest, now)
        return [interval for interval in needed if interval not in previous]

    def _may_start_round(self, now: float) -> bool:
        if not self._subrequests:
            return True
        if self._reaches_no_range():
            return False
        # A wider search would only add to an overload that makes the replies late.
        is_postponed = self._context.overload.is_congested() and (
            now < (self._start_time + self._deadline) / 2
        )
        return not is_postponed and self._is_round_over(now)

    def _reaches_no_range(self) -> bool:
        return not self._has_reply and (
            len(self._subrequests) >= MAX_UNANSWERED_RANGES or self._context.breakers.is_isolated()
        )

    def _is_round_over(self, now: float) -> bool:
        for subrequest in self._subrequests.values():  # noqa: SIM110 (a generator is slower)
            if now < subrequest.stall_time:
                return False
        return True

    def _start_attempt(self, subrequest: Subrequest, now: float, is_first: bool = False) -> None:
        failover = self._ensure_failover()
        try:
            if is_first and self.on_refusal is not None:
                failover.admit_batch([subrequest.interval], failover.find_shedding_names(now))
            choice = failover.choose_replica(subrequest, now)
        except OverloadedError as error:
            if self.on_refusal is None:
                raise
            del self._subrequests[subrequest.interval]
            self.on_refusal(subrequest.interval, error)
            return
        if choice:
            record, peer = choice
            for name in subrequest.pending_names:
                self._context.endpoint.report_late_call(name)
            delay = self._get_hedge_delay(now)
            if not self._context.replicas.is_direct(peer):
                delay += self._context.endpoint.get_round_trip(peer) or delay
            delay *= 2 ** len(subrequest.pending_names)
            if subrequest.pending_names and self._hedge_delay.is_large:
                delay = max(delay, LARGE_REPEAT_DELAY_SHARE * (self._deadline - now))
            subrequest.retry_time = now + delay
            subrequest.call_count += 1
            subrequest.tried_names += (peer.name,)
            subrequest.pending_names += (peer.name,)
            self._send_call(subrequest, record, peer, None, now)

    def _resume_subrequests(self) -> None:
        """Reconsider those that have no pending call, because a circuit breaker has closed."""
        now = self._get_time()
        for subrequest in self._subrequests.values():
            if not subrequest.pending_names:
                subrequest.retry_time, subrequest.call_count = now, 0
        self._arm_timer(now, self._find_wake_time(now))

    def _send_call(
        self,
        subrequest: Subrequest,
        record: RangeRecord,
        peer: PeerInfo,
        link: Link | None,
        now: float,
    ) -> None:
        """Without a `link`, the endpoint finds a path to `peer`."""
        self.contacted_names.add(peer.name)
        plan, interval, timeout = self._plan, subrequest.interval, self._deadline - now
        request: Any = plan.build_request(interval, record, timeout)
        if self._is_quorum_read:
            request.is_quorum_read = True
        elif record.lease_mode is _THREE_CLOCK:
            expected_at = now + self._hedge_delay.seconds - self._hedge_delay.margin
            self._ensure_verifier().expect_reading(peer, record.members, expected_at)
        attempt = Attempt(subrequest, interval, subrequest.round_number, peer, record, now)
        self.attempts.append(attempt)
        method, callback = plan.method, self._handle_result
        if timeout < MIN_CALL_TIMEOUT:
            timeout = MIN_CALL_TIMEOUT
        if link is None:
            self._context.endpoint.start_call(peer, method, request, timeout, callback, attempt)
        else:
            call = PendingCall(method, now + timeout, callback, attempt)
            link.send_request(method, encode_body(request), call)

    def _ensure_verifier(self) -> LeaseVerifier[tuple[Attempt, Reply]]:
        if self._verifier is None:
            self._verifier = LeaseVerifier(
                self._context.clock_sources,
                self._hedge_delay.margin,
                self.contacted_names,
                self._handle_validity,
            )
        return self._verifier

    def _handle_result(self, attempt: Attempt, result: Any) -> None:
        context, get_time = self._context, self._get_time
        now = get_time()
        attempt.duration = duration = now - attempt.send_time
        if duration > TARGET_WAIT or context.overload.range_lag.waits:
            self._record_wait(attempt, duration, now)
        is_search_reply = type(result) is SearchReply  # A failing `isinstance` is slow.
        if not is_search_reply and isinstance(result, (TopicringError, Redirect)):
            attempt.failure = "redirect" if isinstance(result, Redirect) else result.code
            if isinstance(result, OverloadedError):
                context.refusal_times[attempt.record.interval] = now
            else:
                context.breakers.record_failure(attempt.record)
            self._handle_failure(attempt, result, now)
            return
        # Calls that lost to a hedge count too, or the median would miss the slow ones.
        self._hedge_delay.record_call(duration)
        context.retry_budget.reply_count += 1
        breakers = context.breakers
        if breakers.entries or breakers.isolated_revision is not None:
            breakers.record_reply(attempt.record.group_id)
        if result.lease is None:
            self._use_reply(attempt, result, now)
        elif self._callback is not None:
            attempt.subrequest.retry_time = math.inf  # The verifier hedges its own calls.
            self._ensure_verifier().submit_reply(attempt.peer, result.lease, (attempt, result))
            if self._verifier is not None and self._verifier.has_withheld_replies():
                self._reserve_withheld_reply(attempt, result)

    def _record_wait(self, attempt: Attempt, duration: float, now: float) -> None:
        """Only plain searches count, because other calls take long by themselves."""
        context = self._context
        if self._hedge_delay is not context.search_hedge_delay:
            return
        link = context.endpoint.get_link(attempt.peer.name)
        if link is not None and link.health.suspected_until is None:
            # This link's own round trip may be that of a handshake on a busy host.
            wait = duration - context.landmarks.round_trip
            has_lag = link.reported_level >= TARGET_LAG_LEVEL
            context.overload.range_lag.record_call(
                attempt.record.group_id, wait, has_lag, len(context.range_map.routes), now
            )

    def _reserve_withheld_reply(self, attempt: Attempt, reply: Reply) -> None:
        if self._memory is not None:
            try:
                self._memory.add_bytes(byte_count := count_reply_bytes(reply))
            except BUDGET_ERRORS as error:
                self._finish_read(error)
            else:
                attempt.withheld_bytes = byte_count

    def _handle_validity(self, leased: tuple[Attempt, Reply], is_valid: bool) -> None:
        attempt, reply = leased
        if attempt.withheld_bytes and self._memory is not None:
            self._memory.add_bytes(-attempt.withheld_bytes)
        if is_valid:
            self._use_reply(attempt, reply, self._get_time())
        else:
            self._handle_failure(attempt, None, self._get_time())

    def _use_reply(self, attempt: Attempt, reply: Reply, now: float) -> None:
        interval, subrequests = attempt.interval, self._subrequests
        # Only the first reply to a current subrequest is used, so answers never overlap.
        if self._callback is None or subrequests.get(interval) is not attempt.subrequest:
            return
        try:
            try:
                self._plan.accept_reply(interval, reply)
            except BUDGET_ERRORS:
                raise  # No other member's reply would fit either.
            except (TopicringError, ValueError) as error:
                attempt.failure = TopicringError.code
                self._handle_failure(attempt, error, now)
                return
            if attempt.round_number > self.round_count:
                self.round_count = attempt.round_number
            del subrequests[interval]
            self._has_reply = True
            if not subrequests or self._is_round_over(now):
                self._advance_plan(now)
        except Exception as error:
            self._finish_read(error)

    def _handle_failure(
        self, attempt: Attempt, failure: Redirect | Exception | None, now: float
    ) -> None:
        """`failure` is None for a leased reply that could not be verified."""
        subrequest, peer = attempt.subrequest, attempt.peer
        if self._callback is None or self._subrequests.get(attempt.interval) is not subrequest:
            return
        self.round_count = max(self.round_count, attempt.round_number)
        try:
            if failure is None:
                self._is_quorum_read = True
                self._ensure_failover().record_unverified_lease(subrequest, peer, now)
            elif isinstance(failure, Redirect):
                self._ensure_failover().record_redirect(subrequest, peer, failure, now)
            elif not (now >= self._deadline and self._has_just_refused(attempt.interval)):
                # Otherwise the call has expired with the read, and counts as silent.
                self._ensure_failover().record_error(subrequest, peer, failure, now)
            self._advance_plan(now)
        except Exception as error:
            self._finish_read(error)

    def _find_wake_time(self, now: float) -> float:
        """Without a subrequest, the plan has withheld its batch, and is asked again."""
        wake_time = math.inf if self._subrequests else now + self._stall_delay
        for subrequest in self._subrequests.values():
            wake_time = min(wake_time, subrequest.retry_time)
            if now < subrequest.stall_time < wake_time:
                wake_time = subrequest.stall_time
        return wake_time

    def _arm_timer(self, now: float, wake_time: float) -> None:
        """An earlier timer stays armed, unless it is due so soon that it would probably fire."""
        if wake_time > self._deadline:
            wake_time = self._deadline
        if wake_time < self._timer_time or wake_time - now > 2 * (self._timer_time - now):
            if self._timer is not None:
                self._timer.cancel()
            delay = wake_time - now if wake_time > now + TIMER_RESOLUTION else TIMER_RESOLUTION
            self._timer = self._context.loop.call_later(delay, self._handle_timer)
            self._timer_time = wake_time

    def _handle_timer(self) -> None:
        self._timer, self._timer_time = None, math.inf
        try:
            self._advance_plan(self._get_time())
        except Exception as error:
            self._finish_read(error)


async def run_read(
    start_read: Callable[[Callable[[Result | Exception], None]], RunningRead],
) -> Result:
    """Wait for the read that `start_read(callback)` starts. Cancellation closes it."""
    future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
    with contextlib.closing(start_read(lambda outcome: resolve_future(future, outcome))) as read:
        trace_calls(read.attempts)
        return await future
