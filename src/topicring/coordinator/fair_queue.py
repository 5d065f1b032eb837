"""Starts the admitted requests of one class at the pace at which the event loop finishes them.

Only a small window of cost runs at once, so that one class cannot lengthen the loop's iterations
for the others. The rest waits, and its clients take turns in proportion to cost (start-time fair
queueing). A cost is an estimate of this peer's CPU time, in microseconds.
"""

import asyncio
import heapq
import itertools
import math
from collections.abc import Callable

import msgspec
import xxhash

from topicring.model.errors import OverloadedError
from topicring.runtime.environment import Runtime
from topicring.runtime.memory_budget import Reservation

WINDOW_COST = 8_000
# A request that waits for other peers needs no CPU, so it leaves the window after this multiple of
# WINDOW_COST or of its own cost, plus the time of the loop iterations that a request takes. It runs
# in slices, so it delays the next request for no longer than that one's cost would.
HOLD_FACTOR = 1.5
MIN_HOLD_TIME = HOLD_FACTOR * WINDOW_COST / 1e6
TIMER_RESOLUTION = 0.001
DRAIN_RATE_TIME_CONSTANT = 0.25
# A search that keeps widening may read every row of the ring, and a replica runs one such scan at a
# time. More of them only queue there until they time out. See journal/query-options.md.
MAX_WIDE_SEARCHES_PER_FLOW = 4
# Other institutions' peers get a client's id, so each id stands for a million IPv4 addresses. A
# secret hash would differ between entry peers, and give a client one share for each that it uses.
CLIENT_ID_COUNT = 4096


class WideSearchSlots:
    """A FIFO semaphore whose waiters keep running. Each is identified, and woken, by a callback."""

    def __init__(self) -> None:
        self._callbacks: list[Callable[[], None]] = []

    def has_waiters(self) -> bool:
        return len(self._callbacks) > MAX_WIDE_SEARCHES_PER_FLOW

    def try_acquire_slot(self, callback: Callable[[], None]) -> bool:
        """Keep a position in the queue until `release_slot`, even if this returns False."""
        if callback not in self._callbacks:
            self._callbacks.append(callback)
        return callback in self._callbacks[:MAX_WIDE_SEARCHES_PER_FLOW]

    def release_slot(self, callback: Callable[[], None]) -> None:
        if callback in self._callbacks:
            was_held = self._callbacks.index(callback) < MAX_WIDE_SEARCHES_PER_FLOW
            self._callbacks.remove(callback)
            if was_held and len(self._callbacks) >= MAX_WIDE_SEARCHES_PER_FLOW:
                self._callbacks[MAX_WIDE_SEARCHES_PER_FLOW - 1]()


class Flow:
    """The requests of one client in one class."""

    __slots__ = (
        "admitted_share",
        "client_id",
        "cost",
        "credit",
        "finish_tag",
        "offered_cost",
        "queued_cost",
        "refusal",
        "refusal_expiry",
        "wide_search_slots",
    )

    def __init__(self, client: str = "") -> None:
        self.client_id = (
            1 + xxhash.xxh3_64_intdigest(client.encode(errors="replace")) % CLIENT_ID_COUNT
        )
        self.cost = 0  # Queued or running.
        self.queued_cost = 0
        self.offered_cost = 0  # Of recent requests, refused ones included.
        self.finish_tag = 0
        # While it is shed, each request adds `admitted_share`, and is admitted at a credit of 1.
        self.credit: float | None = None
        self.admitted_share = 1.0
        self.refusal = ""  # The reason of the last one, which holds until `refusal_expiry`.
        self.refusal_expiry = -math.inf
        self.wide_search_slots = WideSearchSlots()


class Ticket(msgspec.Struct, eq=False):
    """An admitted request. It may run once it is not queued."""

    queue: "FairQueue"
    flow: Flow
    cost: int
    arrival_time: float
    memory: Reservation  # Released with the ticket.
    is_queued: bool = False
    waiter: asyncio.Future[None] | None = None

    async def wait_for_turn(self, request_timeout: float) -> None:
        """Raise OverloadedError if the request is still queued after half of its timeout."""
        if self.is_queued:
            self.waiter = asyncio.get_running_loop().create_future()
            try:
                async with asyncio.timeout(request_timeout / 2):
                    await self.waiter
            except TimeoutError:
                raise OverloadedError("the request was queued for half of its timeout") from None


class FairQueue:
    def __init__(self, runtime: Runtime, get_hold_allowance: Callable[[], float]) -> None:
        """`get_hold_allowance` gives the seconds for which the loop's lag delays a request."""
        self.flows: dict[str, Flow] = {}
        self.cost = 0  # Queued or running.
        self.queued_cost = 0
        self.backlog_start = math.inf  # Since when requests have been queued without a break.
        self.overloaded_until = -math.inf
        self._runtime = runtime
        self._get_hold_allowance = get_hold_allowance
        # The cost that has started from the queue, with exponential decay until `_drain_time`.
        self._drained_cost = self._drain_time = 0.0
        self._window: dict[Ticket, float] = {}  # With their start times, ascending.
        self._window_cost = 0
        self._heap: list[tuple[int, int, Ticket]] = []  # By start tag. May hold released tickets.
        self._virtual_time = 0
        self._sequence = itertools.count()
        self._timer: asyncio.TimerHandle | None = None

    def add_request(self, flow: Flow, cost: int, now: float, memory: Reservation) -> Ticket:
        ticket = Ticket(self, flow, cost, now, memory)
        self.cost += cost
        flow.cost += cost
        if not self.queued_cost and self._window_cost < WINDOW_COST:
            self._window[ticket] = now
            self._window_cost += cost
            return ticket
        start_tag = max(flow.finish_tag, self._virtual_time)
        flow.finish_tag = start_tag + cost
        heapq.heappush(self._heap, (start_tag, next(self._sequence), ticket))
        if not self.queued_cost:
            self.backlog_start = now
        ticket.is_queued = True
        self.queued_cost += cost
        flow.queued_cost += cost
        if self._timer is None:
            self._expire_window()
        return ticket

    def estimate_drain_rate(self, now: float) -> float:
        """Return the cost that has lately left the queue to run, per second."""
        decay = math.exp((self._drain_time - now) / DRAIN_RATE_TIME_CONSTANT)
        return self._drained_cost * decay / DRAIN_RATE_TIME_CONSTANT

    def evict_oldest(self, flow: Flow, min_arrival_time: float, reason: str) -> None:
        """Refuse the next request in turn, if it is of `flow` and has waited for too long."""
        ticket = self._find_next_ticket() if self.queued_cost else None
        if ticket and ticket.flow is flow and ticket.arrival_time < min_arrival_time:
            waiter = ticket.waiter
            if waiter is not None and not waiter.done():
                self._dequeue_ticket(ticket)
                waiter.set_exception(OverloadedError(reason))

    def release_ticket(self, ticket: Ticket) -> None:
        ticket.memory.release()
        self.cost -= ticket.cost
        ticket.flow.cost -= ticket.cost
        if ticket.is_queued:
            self._dequeue_ticket(ticket)
        elif self._window.pop(ticket, None) is not None:
            self._window_cost -= ticket.cost
            if self.queued_cost:
                self._fill_window(self._runtime.get_time())

    def _find_next_ticket(self) -> Ticket:
        """One must be queued."""
        while not self._heap[0][2].is_queued:
            heapq.heappop(self._heap)
        return self._heap[0][2]

    def _dequeue_ticket(self, ticket: Ticket) -> None:
        ticket.is_queued = False
        ticket.flow.queued_cost -= ticket.cost
        self.queued_cost -= ticket.cost
        if not self.queued_cost:
            self.backlog_start = math.inf
            self._heap.clear()

    def _fill_window(self, now: float) -> None:
        self._drained_cost = self.estimate_drain_rate(now) * DRAIN_RATE_TIME_CONSTANT
        self._drain_time = now
        while self.queued_cost and self._window_cost < WINDOW_COST:
            self._virtual_time, _, ticket = heapq.heappop(self._heap)
            if ticket.is_queued:
                self._dequeue_ticket(ticket)
                self._drained_cost += ticket.cost
                self._window[ticket] = now
                self._window_cost += ticket.cost
                if ticket.waiter is not None and not ticket.waiter.done():
                    ticket.waiter.set_result(None)

    def _expire_window(self) -> None:
        """Run again when the oldest request may leave the window, for as long as any is queued."""
        self._timer, now = None, self._runtime.get_time()
        lag_allowance = self._get_hold_allowance()
        while self.queued_cost:
            ticket, start_time = next(iter(self._window.items()))
            cost = min(ticket.cost, self._find_next_ticket().cost)
            hold_time = max(HOLD_FACTOR * cost / 1e6, MIN_HOLD_TIME)
            if (delay := start_time + hold_time + lag_allowance - now) > TIMER_RESOLUTION:
                loop = asyncio.get_running_loop()
                self._timer = loop.call_later(min(delay, MIN_HOLD_TIME), self._expire_window)
                return
            del self._window[ticket]
            self._window_cost -= ticket.cost
            self._fill_window(now)
