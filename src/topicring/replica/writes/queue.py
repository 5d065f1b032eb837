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
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from topicring.model.errors import OverloadedError
from topicring.protocol.replica_messages import CONGESTION_MESSAGE
from topicring.raft.core.window import SendWindow
from topicring.replica.writes.batching import FULL_BATCH_BYTES
from topicring.replica.writes.congestion import CongestionMeter
from topicring.transport.calls import fail_future

QUEUE_DURATION = 1.0
MIN_WINDOW_BYTES = 64 << 10
# A lane may always use this share of the window, whatever the other one has in flight.
GUARANTEED_WINDOW_SHARE = 0.25
# A backlog is released in steps of this share of the window. One by one, its writes would not share
# compressed entries, and each commit would again release only one.
RELEASED_WINDOW_SHARE = 1 / 8
# A write is released only with this multiple of its expected commit latency left. An error here
# gives an unknown outcome.
LATENCY_MARGIN = 1.5
# Paced writes are released in bursts of a full batch, or of this long, and so share an append.
MAX_BURST_DURATION = 1.0
# A member that is behind gets the same share of a full link as any other, and would stay behind.
# So a congested lane pauses until it has caught up: at most a little longer than the window drains.
CATCH_UP_PAUSE = QUEUE_DURATION + 0.5
CATCH_UP_PERIOD = 5.0
CATCH_UP_POLL_INTERVAL = 0.05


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
    """Start-time fair queueing among publishers."""

    def __init__(self) -> None:
        self.in_flight_cost = 0
        self.paced_until = -math.inf  # The released writes have used the lane's rate until then.
        self.resume_time = -math.inf
        self.catch_up_end = -math.inf  # Of its last pause for a member.
        self.queued_costs: Counter[bytes] = Counter()
        self.meter = CongestionMeter()
        self._heap: list[tuple[int, int, Ticket]] = []
        self._sequence = itertools.count()
        self._virtual_time = 0
        self._finish_tags: dict[bytes, int] = {}

    def count_cost_ahead(self, ticket: Ticket) -> int:
        """Return the queued cost that would be released up to and including `ticket`."""
        own_cost = self.queued_costs[ticket.publisher] + ticket.cost
        return ticket.cost + sum(min(cost, own_cost) for cost in self.queued_costs.values())

    def add_ticket(self, ticket: Ticket) -> None:
        tag = max(self._virtual_time, self._finish_tags.get(ticket.publisher, 0))
        self._finish_tags[ticket.publisher] = tag + ticket.cost
        self.queued_costs[ticket.publisher] += ticket.cost
        heapq.heappush(self._heap, (tag, next(self._sequence), ticket))

    def get_next_ticket(self) -> Ticket:
        while self._heap[0][2].expiry_timer is None:  # It has been removed.
            heapq.heappop(self._heap)
        self._virtual_time, _, ticket = self._heap[0]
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


class WriteQueue:
    def __init__(
        self,
        get_time: Callable[[], float],
        has_lagging_member: Callable[[], bool],
        pace_bulk_write: Callable[[int], float] = lambda _: 0.0,
        window: SendWindow | None = None,
    ) -> None:
        """`pace_bulk_write` gets the cost of each released one, and returns its least pacing."""
        self._pace_bulk_write = pace_bulk_write
        self._get_time = get_time
        self._has_lagging_member = has_lagging_member
        self._window = window or SendWindow(QUEUE_DURATION, MIN_WINDOW_BYTES)
        self._lanes = _Lane(), _Lane()  # By `Ticket.is_bulk`.
        self._in_flight_cost = 0
        self._pacing_timer: asyncio.TimerHandle | None = None

    def is_idle(self) -> bool:
        return not (self._in_flight_cost or any(lane.queued_costs for lane in self._lanes))

    def add_ticket(self, ticket: Ticket) -> None:
        """Release `ticket`, set its `turn`, or raise `OverloadedError`.

        Unless this raises, `finish_ticket` must follow.
        """
        lane, now = self._lanes[ticket.is_bulk], self._get_time()
        self._window.record_use(self._in_flight_cost, now)
        if (
            not lane.queued_costs
            and self._has_capacity(lane, ticket.cost)
            and max(lane.resume_time, lane.catch_up_end) <= now
        ):
            lane.meter.end_backlog()
            self._release_ticket(ticket, lane, now)
            return
        wait = (lane.count_cost_ahead(ticket) - ticket.cost / 2) / lane.meter.get_rate(now)
        if now + wait > ticket.start_deadline or self._is_late(ticket, wait, now):
            raise OverloadedError(CONGESTION_MESSAGE)
        loop = asyncio.get_running_loop()
        ticket.turn = loop.create_future()
        ticket.expiry_timer = loop.call_later(
            ticket.start_deadline - now, self._expire_ticket, ticket
        )
        lane.add_ticket(ticket)
        self._release_tickets(now)

    def finish_ticket(self, ticket: Ticket, is_committed: bool) -> None:
        """Call once the write's entry is no longer in flight, or if it will have none."""
        lane, now = self._lanes[ticket.is_bulk], self._get_time()
        if ticket.release_time is None:
            lane.remove_ticket(ticket)
            return
        self._window.record_use(self._in_flight_cost, now)
        lane.in_flight_cost -= ticket.cost
        self._in_flight_cost -= ticket.cost
        if is_committed:
            latency = now - ticket.release_time
            self._window.record_delivery(ticket.cost, ticket.in_flight_cost, latency)
            if lane.queued_costs:
                lane.meter.record_commit(ticket.cost, latency, now)
                self._pause_for_catch_up(lane, now)
        else:
            lane.paced_until -= ticket.pacing_duration
            lane.resume_time -= ticket.pacing_duration
        self._release_tickets(now)

    def _pause_for_catch_up(self, lane: _Lane, now: float) -> None:
        resume_time = max(lane.resume_time, lane.catch_up_end)
        is_due = resume_time + CATCH_UP_PERIOD < now and lane.meter.get_rate(now) < math.inf
        if is_due and self._has_lagging_member():
            lane.catch_up_end = now + CATCH_UP_PAUSE

    def _has_capacity(self, lane: _Lane, cost: float) -> bool:
        lane_cost, max_bytes = lane.in_flight_cost, self._window.max_bytes
        return (
            not lane_cost
            or self._in_flight_cost + cost <= max_bytes
            or lane_cost + cost <= GUARANTEED_WINDOW_SHARE * max_bytes
        )

    def _is_late(self, ticket: Ticket, wait: float, now: float) -> bool:
        latency = self._lanes[ticket.is_bulk].meter.estimate_latency(ticket.cost, now)
        # Once a member that catches up shares the link, a window can take twice as long.
        shared_latency = latency + min(latency, QUEUE_DURATION)
        return now + wait + max(LATENCY_MARGIN * latency, shared_latency) > ticket.deadline

    def _release_tickets(self, now: float) -> None:
        for lane in self._lanes:
            if not lane.queued_costs:
                continue
            if lane.catch_up_end > now:
                if self._has_lagging_member():
                    self._arm_pacing_timer(CATCH_UP_POLL_INTERVAL)
                    continue
                lane.catch_up_end = now
            step_cost = RELEASED_WINDOW_SHARE * self._window.max_bytes
            if not self._has_capacity(lane, min(lane.queued_costs.total(), step_cost)):
                continue
            while lane.queued_costs:
                if not self._has_capacity(lane, (ticket := lane.get_next_ticket()).cost):
                    break
                if lane.resume_time > now:
                    self._arm_pacing_timer(lane.resume_time - now)
                    break
                lane.remove_ticket(ticket)
                if ticket.turn is None or ticket.turn.done():
                    continue
                if self._is_late(ticket, 0.0, now):
                    fail_future(ticket.turn, OverloadedError(CONGESTION_MESSAGE))
                else:
                    self._release_ticket(ticket, lane, now)
                    ticket.turn.set_result(None)

    def _release_ticket(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        lane.in_flight_cost += ticket.cost
        self._in_flight_cost += ticket.cost
        ticket.release_time, ticket.in_flight_cost = now, self._in_flight_cost
        if ticket.is_bulk:
            ticket.pacing_duration = max(ticket.pacing_duration, self._pace_bulk_write(ticket.cost))
        if duration := ticket.pacing_duration:
            burst_duration = min(duration * FULL_BATCH_BYTES / ticket.cost, MAX_BURST_DURATION)
            lane.paced_until = max(lane.paced_until, now - burst_duration) + duration
            lane.resume_time = lane.paced_until + burst_duration if lane.paced_until > now else now

    def _expire_ticket(self, ticket: Ticket) -> None:
        """Without a measured rate, the cause is a stall, which another attempt may outlast."""
        lane = self._lanes[ticket.is_bulk]
        lane.remove_ticket(ticket)
        if ticket.turn is None or ticket.turn.done():
            return
        if lane.meter.get_rate(self._get_time()) < math.inf:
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
