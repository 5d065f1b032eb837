"""A peer that lacks CPU lets a partner on a less loaded host coordinate its queries.

That takes one call instead of one for each range, and adds one round trip. The answer is fresh,
because the *delegate* starts after the request has arrived. See journal/delegation.md.
"""

import asyncio
from collections.abc import Awaitable
from typing import Any, Self

import msgspec

from topicring.coordinator.admission import estimate_read
from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.fanout import Fanout
from topicring.coordinator.search import MAX_SMALL_K, AnswerCallback, QueryAnswer, create_plan
from topicring.coordinator.trace import TracedCall, WriteCall
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.model.errors import InvalidRequestError, OverloadedError, TopicringError
from topicring.model.query import ClientQuery
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method, Sender
from topicring.protocol.replica_messages import RawHit
from topicring.runtime.memory_budget import Reservation
from topicring.transport.calls import resolve_future

# With fewer calls, a query costs its coordinator little more than a delegated one.
MIN_MEAN_PEER_COUNT = 6.0
CANDIDATE_COUNT = 3
# The entry peer then coordinates the query too, and uses the first complete answer. A shorter
# delay would double the work of many queries just when the ring is overloaded.
FALLBACK_DELAY = 0.5
MIN_TIMEOUT = 3 * FALLBACK_DELAY
# The call outlives the delegate's deadline, because its expiry makes the endpoint suspect the peer.
CALL_TIMEOUT_FACTOR = 2


class DelegationRequest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    vector: bytes  # Canonical little-endian float32.
    k: int
    radius: float
    fields: tuple[str, ...] | None
    timeout: float


class DelegationReply(msgspec.Struct, array_like=True, gc=False):
    """A complete answer."""

    hits: list[RawHit]
    peers_contacted: int
    rounds: int
    searched: list[Interval]


# None if the delegate does not admit the query, or has no complete
# answer. OverloadedError if a range has shed it.
DELEGATE_QUERY: Method[DelegationRequest, DelegationReply | None] = Method(
    111, DelegationRequest, DelegationReply | None
)


def choose_delegate(
    context: CoordinatorContext, query: ClientQuery, timeout: float
) -> PeerInfo | None:
    """Return None if this peer should coordinate `query`, for which every row qualifies.

    Hosts that have not replied lately count as idle, so the last delegate, which has, comes first.
    If all are loaded, their replies soon leave no candidate, and each query that this peer then
    coordinates renews many of their levels.
    """
    overload, routes = context.overload, context.range_map.routes
    if (
        not overload.has_remote_peers
        or context.mean_peer_count < MIN_MEAN_PEER_COUNT
        or query.k > MAX_SMALL_K
        or query.max_ranges is not None
        or query.is_explained
        or timeout < MIN_TIMEOUT
        or context.read_policy.uses_quorum_reads
        or not (routes and overload.is_lag_level_current())
    ):
        return None
    max_level, local_host = (overload.lag_level - 1) / 2, context.endpoint.local.host
    sampled_routes = context.runtime.rng.choices(routes, k=CANDIDATE_COUNT)
    intervals = [context.delegate_interval, *(route.interval for route in sampled_routes)]
    for interval in filter(None, intervals):
        partner = context.replicas.find_partner(interval)
        if partner is None or partner.link.pending_count:
            continue
        host = partner.link.peer.host
        if host != local_host and overload.estimate_lag_level(host) <= max_level:
            context.delegate_interval = interval
            return partner.peer
    return None


class DelegatedQuery:
    """The entry peer's side. A delegate that fails or is late never makes the answer worse."""

    def __init__(
        self,
        context: CoordinatorContext,
        query: ClientQuery,
        delegate: PeerInfo,
        timeout: float,
        memory: Reservation | None = None,
    ) -> None:
        now = context.get_time()
        self._call = WriteCall(KEY_SPACE, 1, delegate, now)
        self.attempts: list[TracedCall] = [self._call]
        self._context = context
        self._query = query
        self._memory = memory
        self._deadline = now + timeout
        self._callback: AnswerCallback | None = None  # Set while the query runs.
        self._fallback: Fanout[Any, Any] | None = None

    def start(self, callback: AnswerCallback) -> Self:
        """`callback` runs once, unless `close` comes first."""
        context, query, timeout = self._context, self._query, self._deadline - self._call.send_time
        self._callback = callback
        self._timer = context.loop.call_later(FALLBACK_DELAY, self._handle_timer)
        request = DelegationRequest(query.vector, query.k, query.radius, query.fields, timeout)
        call_timeout, delegate = CALL_TIMEOUT_FACTOR * timeout, self._call.peer
        context.endpoint.start_call(
            delegate, DELEGATE_QUERY, request, call_timeout, self._handle_result, self._call
        )
        return self

    def close(self) -> None:
        self._callback = None
        self._timer.cancel()
        if (fallback := self._fallback) is not None:
            self._fallback = None
            self.attempts += fallback.attempts
            fallback.close()

    def _handle_timer(self) -> None:
        self._context.endpoint.report_late_call(self._call.peer.name)
        self._start_fallback()

    def _handle_result(
        self, call: WriteCall, result: DelegationReply | TopicringError | None
    ) -> None:
        call.duration = self._context.get_time() - call.send_time
        if isinstance(result, DelegationReply):
            self._context.record_peer_count(result.peers_contacted)
            peer_count, round_count = result.peers_contacted + 1, result.rounds + 1
            self._finish_query(
                QueryAnswer(result.hits, [], peer_count, round_count, result.searched)
            )
            return
        call.failure = "declined" if result is None else result.code
        if self._callback is not None and self._fallback is None:
            if isinstance(result, OverloadedError):  # A second search would add to that overload.
                self._finish_query(result)
            else:
                self._timer.cancel()
                self._start_fallback()

    def _start_fallback(self) -> None:
        context = self._context
        try:
            plan, timeout = create_plan(context, self._query), self._deadline - context.get_time()
        except Exception as error:
            self._finish_query(error)
            return
        plan.memory = self._memory
        fallback = plan.start(timeout, self._finish_query)
        self._fallback = None if self._callback is None else fallback

    def _finish_query(self, outcome: QueryAnswer | Exception) -> None:
        if (callback := self._callback) is not None:
            self.close()
            callback(outcome)


def serve_delegated_query(
    context: CoordinatorContext, request: DelegationRequest, sender: Sender
) -> Awaitable[DelegationReply | None] | None:
    """Coordinate the query here, so that it is never delegated twice. `sender` is its client."""
    if len(request.vector) != 4 * context.manifest.dimensions or not 0 < request.k <= MAX_SMALL_K:
        raise InvalidRequestError(
            f"a delegated query has k={request.k} and a vector of {len(request.vector)} bytes"
        )
    query = ClientQuery(request.vector, request.k, request.radius, fields=request.fields)
    admission, plan = context.admission, create_plan(context, query)
    try:
        ticket = admission.admit_request(
            sender.peer.name, estimate_read(query.k), context.get_time()
        )
    except TopicringError:
        return None
    if ticket.is_queued:
        admission.release_request(ticket)
        return None
    future: asyncio.Future[DelegationReply | None] = context.loop.create_future()

    def set_reply(answer: QueryAnswer | Exception) -> None:
        reply = None
        if isinstance(answer, QueryAnswer) and not answer.missing:
            counts = answer.peers_contacted, answer.rounds
            reply = DelegationReply(answer.hits, *counts, answer.searched)
        resolve_future(future, answer if isinstance(answer, OverloadedError) else reply)

    def release_query(_: object) -> None:
        fanout.close()
        admission.release_request(ticket)

    plan.memory = ticket.memory
    fanout = plan.start(request.timeout, set_reply)
    future.add_done_callback(release_query)
    return future
