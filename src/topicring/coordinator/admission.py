"""Admission control: refuses a request at the entry, before any work is spent on it.

Each class of request has its own limits on cost, of which no client can take all. They protect a
peer that is saturated by its own clients. When its host or other peers' calls saturate it, the shed
level refuses a share of the offered cost, from the flows that offer the most. See README.md.
"""

import asyncio
import enum
import functools
import math
from collections.abc import Callable

from topicring.coordinator.fair_queue import FairQueue, Flow, Ticket
from topicring.model.errors import OverloadedError, UnavailableError
from topicring.runtime.environment import Runtime
from topicring.runtime.memory_budget import Reservation
from topicring.runtime.overload import LEVEL_COUNT, OverloadMonitor


class RequestClass(enum.IntEnum):
    SMALL_READ = 0
    LARGE_READ = 1
    SINGLE_WRITE = 2
    BATCH_WRITE = 3


# A request's class, and an estimate of its CPU time at this peer in microseconds.
Demand = tuple[RequestClass, int]

BASE_COST = 300
COST_PER_RESULT_ROW = 4
BODY_BYTES_PER_COST = 100
MAX_SMALL_READ_COST = BASE_COST + 100 * COST_PER_RESULT_ROW

# Queued or running, for each class.
MAX_COST = 800_000
# A burst may queue up to MAX_COST. A queue that has not emptied for this long is an overload, in
# which a long queue would only make every answer late.
MAX_BURST_DURATION = 0.25
# It lasts this long after a refusal, so that a queue which empties gets no new burst.
OVERLOAD_MEMORY = 1.0
# Such a queue holds only what it drains in this many seconds.
MAX_SMALL_READ_WAIT = 0.06
MAX_WAIT = 0.4
# A request stays in its window for this many loop iterations. While small reads are queued, the
# others stay longer: they take more iterations, and starting further ones would starve the reads.
HELD_ITERATIONS = 8
YIELDING_HELD_ITERATIONS = 48
# A single write occupies every member of a group, which its cost at this peer does not show.
SINGLE_WRITE_SHED_WEIGHT = 6
# A client may hold this multiple of what is left of a limit, so one takes 80% and two 44% each.
CLIENT_SHARE_FACTOR = 4

# The shed level applies once a read has arrived during a slow one, until SHEDDING_WINDOW passes
# without a refusal after a read that was not fast. That spares clients that limit their own
# concurrency, and a sequential one.
SLOW_READ_DURATION = 0.3
SHEDDING_WINDOW = 10.0
# Nor does a peer that lags itself shed small reads while they take less than this. Lag alone, which
# refusals cause too, would leave the CPU idle for part of the time.
FAST_READ_DURATION = 0.12
# Peers that share a CPU take few lag samples, so their shed levels can take seconds to rise. The
# backlog of that time would outlast the leases.
MAX_BACKLOG_DURATION = 0.4
OFFERED_COST_HALF_LIFE = 4.0
FAIR_SHARE_LIFETIME = 0.1
# For this long after a refusal, the client's further small reads are refused unread.
REFUSAL_LIFETIME = 0.005
# A query takes several loop iterations. For this long after one, a large request pauses between
# its slices, so that those iterations do not each wait for a slice.
QUERY_PRIORITY_DURATION = 0.25
SLICE_PAUSE = 0.002
MIN_PAUSE_INTERVAL = 0.001

_SMALL_READ, _LARGE_READ = RequestClass.SMALL_READ, RequestClass.LARGE_READ
_SHED_WEIGHTS = 1, 1, SINGLE_WRITE_SHED_WEIGHT, 1  # By class.


def estimate_read(row_count: int, additional_cost: int = 0) -> Demand:
    """`additional_cost` is for work that the number of result rows does not show."""
    cost = BASE_COST + COST_PER_RESULT_ROW * row_count + additional_cost
    if cost <= MAX_SMALL_READ_COST:
        return _SMALL_READ, cost
    return _LARGE_READ, min(cost, MAX_COST // 2)


def estimate_write(body_bytes: int, *, is_batch: bool) -> Demand:
    request_class = RequestClass.BATCH_WRITE if is_batch else RequestClass.SINGLE_WRITE
    return request_class, BASE_COST + body_bytes // BODY_BYTES_PER_COST


class Admission:
    def __init__(
        self,
        runtime: Runtime,
        monitor: OverloadMonitor,
        is_isolated: Callable[[], bool] = lambda: False,
    ) -> None:
        self.monitor = monitor
        self.refusal_expiry = -math.inf  # The latest of any flow.
        self._is_isolated = is_isolated
        self._runtime = runtime
        self._queues = [
            FairQueue(runtime, functools.partial(self._get_hold_allowance, request_class))
            for request_class in RequestClass
        ]
        # Of the reads in flight, ascending.
        self._small_read_start_times: dict[Ticket, float] = {}
        self._large_read_start_times: dict[Ticket, float] = {}
        self._shedding_until = -math.inf
        self._was_read_fast = False  # The last small read that ended.
        self._small_read_time = self._resume_time = -math.inf
        self._small_read_end_time = self._decay_time = -math.inf
        self._fair_share = math.inf  # Of offered cost, for one flow.
        self._fair_share_key = 0, -math.inf  # The shed level and the time that it was computed for.

    @property
    def cost(self) -> int:
        """Of all requests that are queued or running."""
        return sum(queue.cost for queue in self._queues)

    def admit_request(self, client: str, demand: Demand, now: float) -> Ticket:
        """Count a request until `release_request`, or raise OverloadedError."""
        request_class, cost = demand
        self.monitor.count_request()
        if now >= self._decay_time:
            self._decay_flows(now)
        queue, is_read = self._queues[request_class], request_class <= _LARGE_READ
        if (flow := queue.flows.get(client)) is None:
            flow = queue.flows[client] = Flow(client)
        flow.offered_cost += cost * _SHED_WEIGHTS[request_class]
        if queue.cost:
            self._check_limits(request_class, flow, cost, now)
        if is_read and self._small_read_start_times:
            self._check_backlog(self._small_read_start_times, flow, now)
        # A large read can be slow by itself, so its age is no reason to refuse a small one.
        if request_class is _LARGE_READ and self._large_read_start_times:
            self._check_backlog(self._large_read_start_times, flow, now)
        if self._may_shed_request(request_class, now):
            self._check_shed_level(flow, now)
        memory = Reservation(self._runtime.memory_budget, (client, request_class))
        ticket = queue.add_request(flow, cost, now, memory)
        if request_class is _SMALL_READ:
            self._small_read_start_times[ticket] = self._small_read_time = now
        elif is_read:
            self._large_read_start_times[ticket] = now
        return ticket

    def repeat_refusal(self, client: str, now: float) -> str | None:
        """Return why a small read is refused like the client's last one; None if it may not be."""
        flow = self._queues[_SMALL_READ].flows.get(client)
        if flow is None or now >= flow.refusal_expiry:
            return None
        if flow.credit is not None:
            if flow.credit + flow.admitted_share >= 1:
                return None
            flow.credit += flow.admitted_share
        flow.offered_cost += BASE_COST
        return flow.refusal

    async def yield_to_queries(self) -> None:
        """Call between two slices of a large request."""
        now = self._runtime.get_time()
        has_queries = now < self._small_read_time + QUERY_PRIORITY_DURATION
        if has_queries and now > self._resume_time + MIN_PAUSE_INTERVAL:
            await asyncio.sleep(SLICE_PAUSE)
            self._resume_time = self._runtime.get_time()
        else:
            await asyncio.sleep(0)

    def release_request(self, ticket: Ticket) -> None:
        if (start_time := self._small_read_start_times.pop(ticket, None)) is None:
            self._large_read_start_times.pop(ticket, None)
        else:
            self._small_read_end_time = now = self._runtime.get_time()
            self._was_read_fast = now < start_time + FAST_READ_DURATION
        ticket.queue.release_ticket(ticket)

    def check_limits(self, client: str, demand: Demand, now: float) -> None:
        """Raise OverloadedError if the request would exceed a limit now. It is not counted."""
        request_class, cost = demand
        flow = self._queues[request_class].flows.get(client) or Flow()
        self._check_limits(request_class, flow, cost, now)

    def draw_priority(self, minimum: int) -> int:
        """Return a priority to compare with the levels that replicas report."""
        may_shed = self._runtime.get_time() < self._shedding_until
        return self._runtime.rng.randrange(minimum, LEVEL_COUNT) if may_shed else LEVEL_COUNT

    def _get_hold_allowance(self, request_class: RequestClass) -> float:
        must_yield = request_class is not _SMALL_READ and self._queues[_SMALL_READ].queued_cost
        return self.monitor.loop_lag * (YIELDING_HELD_ITERATIONS if must_yield else HELD_ITERATIONS)

    def _check_limits(self, request_class: RequestClass, flow: Flow, cost: int, now: float) -> None:
        queue = self._queues[request_class]
        if now > queue.backlog_start + MAX_BURST_DURATION or now < queue.overloaded_until:
            max_wait = MAX_SMALL_READ_WAIT if request_class is _SMALL_READ else MAX_WAIT
            limit = max_wait * queue.estimate_drain_rate(now)
            if flow.queued_cost > max(CLIENT_SHARE_FACTOR * (limit - queue.queued_cost), 0):
                queue.overloaded_until = now + OVERLOAD_MEMORY
                reason = "this client's share of the queue for such requests is full"
                # What has queued since the overload began would only be answered late.
                queue.evict_oldest(flow, now - max(MAX_BURST_DURATION, 2 * max_wait), reason)
                self._shed_request(flow, reason, now)
        if flow.cost > CLIENT_SHARE_FACTOR * (MAX_COST - queue.cost - cost):
            self._shed_request(flow, "this client has its share of such requests in flight", now)

    def _check_backlog(self, start_times: dict[Ticket, float], flow: Flow, now: float) -> None:
        age = now - next(iter(start_times.values()))
        if age > SLOW_READ_DURATION:
            self._shedding_until = now + SHEDDING_WINDOW
            self.monitor.request_sample()
            if age > MAX_BACKLOG_DURATION and self.monitor.is_lag_severe():
                reason = "this peer has a backlog of reads, and its event loop lags"
                self._shed_request(flow, reason, now)
            is_stalled = now > self._small_read_end_time + SLOW_READ_DURATION
            if is_stalled and self.monitor.compute_range_level():
                reason = "this peer has a backlog of reads, and most ranges lack CPU"
                self._shed_request(flow, reason, now)

    def _may_shed_request(self, request_class: RequestClass, now: float) -> bool:
        if now >= self._shedding_until:
            return False
        if request_class is _SMALL_READ and self._was_read_fast and self.monitor.shed_level:
            oldest_time = next(iter(self._small_read_start_times.values()), now)
            if now < oldest_time + FAST_READ_DURATION and not self._queues[_SMALL_READ].queued_cost:
                return False
        return True

    def _check_shed_level(self, flow: Flow, now: float) -> None:
        if not (level := self.monitor.compute_entry_level()):
            return
        computed_level, compute_time = self._fair_share_key
        if level != computed_level or now > compute_time + FAIR_SHARE_LIFETIME:
            self._fair_share_key = level, now
            self._fair_share = compute_fair_share(
                [flow.offered_cost for queue in self._queues for flow in queue.flows.values()],
                1 - level / LEVEL_COUNT,
            )
        share = min(self._fair_share / flow.offered_cost, 1.0)
        credit = self._runtime.rng.random() if flow.credit is None else flow.credit
        flow.credit = (credit + share) % 1
        if credit + share < 1:
            # Hosts that are slow for another reason lag however much is refused.
            if not self._was_read_fast:
                self._shedding_until = now + SHEDDING_WINDOW
            reason = "this peer sheds load, because it or most ranges lack CPU"
            self._shed_request(flow, reason, now, share)

    def _shed_request(self, flow: Flow, reason: str, now: float, share: float = 0.0) -> None:
        """`share` is that of the flow's requests which are still admitted."""
        if self._is_isolated():  # The client needs another peer, and not a lower rate.
            raise UnavailableError("this peer reaches no range; its network may be cut off")
        flow.refusal, flow.admitted_share = reason, share
        flow.refusal_expiry = self.refusal_expiry = now + REFUSAL_LIFETIME
        raise OverloadedError(reason)

    def _decay_flows(self, now: float) -> None:
        halving_count = 1 + int(min((now - self._decay_time) / OFFERED_COST_HALF_LIFE, 64))
        self._decay_time = now + OFFERED_COST_HALF_LIFE
        self._fair_share_key = 0, now
        for queue in self._queues:
            for client, flow in list(queue.flows.items()):
                flow.offered_cost >>= halving_count
                if flow.offered_cost < BASE_COST and not flow.cost:
                    del queue.flows[client]


def compute_fair_share(offered_costs: list[int], admitted_share: float) -> float:
    """Return the cap on each flow that leaves `admitted_share` of the total (max-min fairness)."""
    remaining_cost = admitted_share * sum(offered_costs)
    for index, cost in enumerate(sorted(offered_costs)):
        if cost > (fair_share := remaining_cost / (len(offered_costs) - index)):
            return fair_share
        remaining_cost -= cost
    return math.inf
