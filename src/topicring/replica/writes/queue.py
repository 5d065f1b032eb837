"""Where writes wait before their append, so that a refusal has a known outcome.

The log holds only what commits in about QUEUE_DURATION. The rest waits here, and publishers take
turns. A write that is not expected to commit by its deadline is refused, if possible on arrival.
Small writes and bulk writes have a lane each, so that neither kind can starve the other.
See journal/write-congestion.md.
"""

import asyncio
import heapq
import itertools
import math
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass

from topicring.model.errors import OverloadedError
from topicring.protocol.replica_messages import CONGESTION_MESSAGE
from topicring.raft.core.window import SendWindow
from topicring.transport.calls import fail_future

QUEUE_DURATION = 1.0
MIN_WINDOW_BYTES = 64 << 10
# A lane may always use this share of the window, whatever the other one has in flight.
GUARANTEED_WINDOW_SHARE = 0.25
# A write is queued, and later released, if it should commit within this share of its remaining
# time. The second leaves more margin, because only an error there gives an unknown outcome.
ADMITTED_TIME_SHARE = 0.95
RELEASED_TIME_SHARE = 0.75
# A lane's rate is measured over periods in which writes wait. The higher of the last two counts,
# so one stall, as for the lease of a failed member, causes no refusal.
RATE_SAMPLE_DURATION = 0.5
RATE_LIFETIME = 10.0
# Paced writes that take this long together are released at once, and so share an append.
PACING_BURST_DURATION = 0.03
# A member that is behind gets the same share of a full link as any other, and would stay behind.
# So a congested lane pauses for it: until the window has drained, and a little longer.
CATCH_UP_PAUSE = QUEUE_DURATION + 0.5
CATCH_UP_PERIOD = 5.0


@dataclass(slots=True, eq=False)
class Ticket:
    """One write's claim on the window."""

    publisher: bytes
    is_bulk: bool
    cost: int  # In bytes.
    start_deadline: float  # Of its append.
    deadline: float  # Of its commit.
    pacing_duration: float = 0.0  # The next write of its lane is released this much later.
    # Set if it has to wait. It completes at the release or `start_deadline`, or is refused.
    turn: asyncio.Future[None] | None = None
    expiry_timer: asyncio.TimerHandle | None = None
    release_time: float | None = None
    in_flight_cost: int = 0  # Of both lanes just after its release.


class _Lane:
    """Start-time fair queueing among publishers, and the measured rate at which it drains."""

    def __init__(self) -> None:
        self.in_flight_cost = 0
        self.paced_until = -math.inf
        self.queued_costs: Counter[bytes] = Counter()
        self._heap: list[tuple[int, int, Ticket]] = []
        self._sequence = itertools.count()
        self._virtual_time = 0
        self._finish_tags: dict[bytes, int] = {}
        self._rates = deque([math.inf], maxlen=2)
        self.sample_start: float | None = None  # None unless writes have waited since then.
        self._sample_cost = 0
        self._backlog_time = -math.inf  # When a write last waited.

    def estimate_commit_time(self, cost: float, now: float) -> float:
        """Return the seconds in which `cost` commits; 0 unless writes have recently waited."""
        return cost / max(self._rates) if now < self._backlog_time + RATE_LIFETIME else 0.0

    def count_cost_ahead(self, ticket: Ticket) -> int:
        """Return the queued cost that would be released up to and including `ticket`."""
        own_cost = self.queued_costs[ticket.publisher] + ticket.cost
        return ticket.cost + sum(min(cost, own_cost) for cost in self.queued_costs.values())

    def add_ticket(self, ticket: Ticket, now: float) -> None:
        if now >= self._backlog_time + RATE_LIFETIME and not self.queued_costs:
            self._rates.append(math.inf)
        self._backlog_time = now
        tag = max(self._virtual_time, self._finish_tags.get(ticket.publisher, 0))
        self._finish_tags[ticket.publisher] = tag + ticket.cost
        self.queued_costs[ticket.publisher] += ticket.cost
        heapq.heappush(self._heap, (tag, next(self._sequence), ticket))

    def pop_ticket(self) -> Ticket:
        """Return the next waiting ticket, which the caller must remove."""
        while True:
            self._virtual_time, _, ticket = heapq.heappop(self._heap)
            if ticket.expiry_timer is not None:
                return ticket

    def remove_ticket(self, ticket: Ticket) -> None:
        if ticket.expiry_timer is None:
            return
        ticket.expiry_timer.cancel()
        ticket.expiry_timer = None
        self.queued_costs[ticket.publisher] -= ticket.cost
        if not self.queued_costs[ticket.publisher]:
            del self.queued_costs[ticket.publisher]
        if not self.queued_costs:
            self._heap.clear()
            self._finish_tags.clear()

    def record_commit(self, cost: int, release_time: float, now: float) -> None:
        if not self.queued_costs:
            return
        if self.sample_start is None:
            self.sample_start, self._sample_cost = release_time, 0
        self._backlog_time = now
        self._sample_cost += cost
        if (duration := now - self.sample_start) >= RATE_SAMPLE_DURATION:
            self._rates.append(self._sample_cost / duration)
            self.sample_start, self._sample_cost = now, 0


class WriteQueue:
    def __init__(
        self, get_time: Callable[[], float], has_lagging_member: Callable[[], bool]
    ) -> None:
        self._get_time = get_time
        self._has_lagging_member = has_lagging_member
        self._window = SendWindow(QUEUE_DURATION, MIN_WINDOW_BYTES)
        self._lanes = _Lane(), _Lane()  # By `Ticket.is_bulk`.
        self._in_flight_cost = 0
        self._pacing_timer: asyncio.TimerHandle | None = None

    def add_ticket(self, ticket: Ticket) -> None:
        """Release `ticket`, set its `turn`, or raise `OverloadedError`.

        Unless this raises, `finish_ticket` must follow.
        """
        lane, now = self._lanes[ticket.is_bulk], self._get_time()
        if not lane.queued_costs and self._has_capacity(lane) and lane.paced_until <= now:
            lane.sample_start = None
            self._release_ticket(ticket, lane, now)
            return
        cost = lane.count_cost_ahead(ticket)
        start_time = now + lane.estimate_commit_time(cost - ticket.cost, now)
        if start_time > ticket.start_deadline or self._is_late(
            ticket, cost, ADMITTED_TIME_SHARE, now
        ):
            raise OverloadedError(CONGESTION_MESSAGE)
        loop = asyncio.get_running_loop()
        ticket.turn = loop.create_future()
        ticket.expiry_timer = loop.call_later(
            ticket.start_deadline - now, self._expire_ticket, ticket
        )
        lane.add_ticket(ticket, now)
        self._release_tickets(now)

    def finish_ticket(self, ticket: Ticket, is_committed: bool) -> None:
        """Call once the write's entry is no longer in flight, or if it will have none."""
        lane, now = self._lanes[ticket.is_bulk], self._get_time()
        if ticket.release_time is None:
            lane.remove_ticket(ticket)
            return
        lane.in_flight_cost -= ticket.cost
        self._in_flight_cost -= ticket.cost
        if is_committed:
            latency = now - ticket.release_time
            self._window.record_delivery(ticket.cost, ticket.in_flight_cost, latency)
            lane.record_commit(ticket.cost, ticket.release_time, now)
            if lane.queued_costs and lane.paced_until + CATCH_UP_PERIOD < now:
                self._pause_for_catch_up(lane, now)
        else:
            lane.paced_until -= ticket.pacing_duration
        self._release_tickets(now)

    def _pause_for_catch_up(self, lane: _Lane, now: float) -> None:
        if lane.estimate_commit_time(1, now) and self._has_lagging_member():
            lane.paced_until = now + CATCH_UP_PAUSE

    def _has_capacity(self, lane: _Lane) -> bool:
        max_bytes = self._window.max_bytes
        return (
            self._in_flight_cost < max_bytes
            or lane.in_flight_cost < GUARANTEED_WINDOW_SHARE * max_bytes
        )

    def _is_late(self, ticket: Ticket, queued_cost: int, time_share: float, now: float) -> bool:
        lane = self._lanes[ticket.is_bulk]
        duration = lane.estimate_commit_time(lane.in_flight_cost + queued_cost, now)
        return duration > time_share * (ticket.deadline - now)

    def _release_tickets(self, now: float) -> None:
        for lane in self._lanes:
            while lane.queued_costs and self._has_capacity(lane):
                if lane.paced_until > now:
                    self._arm_pacing_timer(lane.paced_until - now)
                    break
                ticket = lane.pop_ticket()
                lane.remove_ticket(ticket)
                if ticket.turn is None or ticket.turn.done():
                    continue
                if self._is_late(ticket, ticket.cost, RELEASED_TIME_SHARE, now):
                    fail_future(ticket.turn, OverloadedError(CONGESTION_MESSAGE))
                else:
                    self._release_ticket(ticket, lane, now)
                    ticket.turn.set_result(None)

    def _release_ticket(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        lane.in_flight_cost += ticket.cost
        self._in_flight_cost += ticket.cost
        ticket.release_time, ticket.in_flight_cost = now, self._in_flight_cost
        if ticket.pacing_duration:
            start_time = max(lane.paced_until, now - PACING_BURST_DURATION)
            lane.paced_until = start_time + ticket.pacing_duration

    def _expire_ticket(self, ticket: Ticket) -> None:
        """Without a measured rate, the cause is a stall, which another attempt may outlast."""
        lane = self._lanes[ticket.is_bulk]
        lane.remove_ticket(ticket)
        if ticket.turn is None or ticket.turn.done():
            return
        if lane.estimate_commit_time(ticket.cost, self._get_time()):
            fail_future(ticket.turn, OverloadedError(CONGESTION_MESSAGE))
        else:
            ticket.turn.set_result(None)

    def _arm_pacing_timer(self, delay: float) -> None:
        if self._pacing_timer is None:
            loop = asyncio.get_running_loop()
            self._pacing_timer = loop.call_later(max(delay, 0.001), self._handle_pacing_timer)

    def _handle_pacing_timer(self) -> None:
        self._pacing_timer = None
        self._release_tickets(self._get_time())
