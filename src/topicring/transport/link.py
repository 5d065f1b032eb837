"""An open link: calls in both directions, pings and the orderly close of an unused link.

So that no call fails, the side that retires a link stops calling and sends FINISH. The other side
then stops calling too, and closes the connection once its own pending calls have ended.

Control frames and those of methods with priority go straight to the connection. The others wait in
a `SendQueue` while it has a backlog, and are dropped there if their call expires.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from typing import Any, Protocol

from topicring.model.errors import TopicringError
from topicring.model.ring import PeerInfo, RingId
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.method import Method, NoReplyError, NotSentError
from topicring.runtime.environment import Runtime
from topicring.runtime.overload import MAX_LAG_LEVEL, OverloadMonitor
from topicring.transport import frames
from topicring.transport.calls import (
    IDS_PER_LINK,
    CallTable,
    PendingCall,
    refuse_request,
    resolve_future,
)
from topicring.transport.dispatch import Body, Dispatcher
from topicring.transport.fragments import FragmentAssembler
from topicring.transport.frames import (
    ERROR,
    FRAGMENT,
    HEADER,
    HEADER_BYTES,
    LAST_FRAGMENT,
    MAX_BODY_BYTES,
    MESSAGE,
    REPLY,
    REQUEST,
    ProtocolError,
    UndecodableBodyError,
)
from topicring.transport.health import PeerHealth
from topicring.transport.network import Connection
from topicring.transport.send_queue import MAX_SMALL_BYTES, QueuedFrame, SendQueue

logger = logging.getLogger(__name__)

MAX_QUEUED_BYTES = 32 << 20
MAX_PENDING_CALLS = 4096
# A link is probed for a late call, or once this many frames and seconds have drawn no frame.
PROBE_AFTER_FRAMES = 4
PROBE_AFTER_SECONDS = 2.0
PROBE_INTERVAL = 0.5
# The limits for a probe's seconds without progress.
SUSPECTED_AFTER = 1.0
STALLED_AFTER = 1.5
FAILED_AFTER = 5.0
BULK_FAILED_AFTER = 30.0  # A reset discards megabytes.
OVERDUE_AFTER = 0.25  # Longer than a round trip to another region.

_REPLAY_WINDOW = 256
_REPLAY_MASK = (1 << _REPLAY_WINDOW) - 1
_pack_header, _unpack_header = HEADER.pack, HEADER.unpack_from


class LinkOwner(Protocol):
    runtime: Runtime
    local: PeerInfo
    call_table: CallTable
    dispatcher: Dispatcher
    overload: OverloadMonitor
    on_link_blocked: Callable[[PeerInfo], None]
    backlogged_links: dict["Link", None]

    def check_ring_id(self, link: "Link") -> None: ...

    def withdraw_link(self, link: "Link") -> None:
        """Start no more calls on `link`, which is finishing or closed."""


class Link:
    """Also the `Sender` of the request that it is dispatching."""

    # Each link is cold when it is used, and slots keep its state in one allocation.
    __slots__ = (
        "_assembler",
        "_call_table",
        "_connection",
        "_dispatcher",
        "_get_time",
        "_has_remote_finished",
        "_highest_request_id",
        "_last_call_id",
        "_late_since",
        "_missing_requests",
        "_overload",
        "_owner",
        "_partial_frame",
        "_ping_sent_at",
        "_ping_sequence",
        "_ping_waiters",
        "_probe_timer",
        "_queue",
        "_remote_host",
        "_silence",
        "_unanswered_count",
        "_unanswered_since",
        "health",
        "is_bulk",
        "is_closed",
        "is_finishing",
        "is_withdrawn",
        "peer",
        "pending_count",
        "reported_level",
        "ring_id",
        "unpinned_at",
        "used_at",
    )

    def __init__(
        self,
        owner: LinkOwner,
        connection: Connection,
        peer: PeerInfo,
        health: PeerHealth,
        *,
        is_bulk: bool = False,
    ) -> None:
        self.peer = peer
        self.is_bulk = is_bulk
        self.ring_id: RingId | None = None  # The remote peer's.
        self.pending_count = 0
        self.reported_level = 0  # In the last reply.
        self.is_finishing = False
        self.is_closed = False
        self.is_withdrawn = False  # Finishing or closed, so no call may start on it.
        self._owner = owner
        self._call_table = owner.call_table
        self._dispatcher = owner.dispatcher
        self._overload = owner.overload
        self._remote_host = None if peer.host == owner.local.host else peer.host
        self._overload.has_remote_peers |= self._remote_host is not None
        self._connection = connection
        self._queue: SendQueue | None = None  # Only while the connection has a backlog.
        self._assembler: FragmentAssembler | None = None
        self.health = health
        self._get_time = owner.runtime.get_time
        self._last_call_id = owner.call_table.reserve_call_ids()
        self._highest_request_id = 0
        self._missing_requests = 0  # Bit i: request `_highest_request_id - i` has not arrived.
        self.used_at = self.unpinned_at = self._get_time()
        self._has_remote_finished = False
        self._unanswered_count = 0  # Frames that expect traffic, since the last received frame.
        self._unanswered_since = 0.0
        self._late_since = -math.inf  # The value of `_unanswered_since` at the last `mark_late`.
        self._partial_frame = (0, 0), 0.0  # The last state that `is_receiving` saw, and since when.
        self._ping_sequence = 0
        self._ping_sent_at: float | None = None  # Of the last ping, while it is unanswered.
        self._probe_timer: asyncio.TimerHandle | None = None
        self._silence = 0.0  # The seconds for which the current probe has seen no progress.
        self._ping_waiters: tuple[tuple[int, asyncio.Future[bool]], ...] = ()

    def mark_late(self) -> None:
        """Record that a caller has stopped waiting. The next received frame ends `is_late`."""
        self._late_since = self._unanswered_since

    def is_late(self) -> bool:
        is_silent = self._unanswered_count > 0 and not self.is_closed
        return is_silent and self._late_since == self._unanswered_since

    def is_overdue(self) -> bool:
        """Return whether it has been late for so long that any other path is better."""
        return self.is_late() and self._get_time() > self._late_since + OVERDUE_AFTER

    def is_receiving(self) -> bool:
        """Return whether a frame has arrived in part, and is not known to have stalled."""
        assembled_bytes, now = (
            self._assembler.byte_count if self._assembler else 0,
            self._get_time(),
        )
        state = self._connection.get_missing_bytes(), assembled_bytes
        if state != self._partial_frame[0]:
            self._partial_frame = state, now
        return any(state) and now < self._partial_frame[1] + OVERDUE_AFTER

    def get_queued_bytes(self) -> int:
        return self._connection.get_queued_bytes() + (self._queue.byte_count if self._queue else 0)

    def get_send_delay(self, byte_count: int = 0) -> float:
        """Return how long the frames ahead of a body of `byte_count` have waited in the queue."""
        return self._queue.get_delay(byte_count, self._get_time()) if self._queue else 0.0

    def probe_congestion(self) -> bool | None:
        return self._connection.probe_congestion()

    def count_delivered_bytes(self) -> int:
        """Return the bytes that the remote host has acknowledged."""
        return self._connection.get_stream_offsets()[0]

    def get_received_bytes(self) -> int:
        return self._connection.get_received_bytes()

    def send_request(self, method: Method[Any, Any], body: bytes, call: PendingCall | None) -> None:
        """Start `call`, or send a one-way message if it is None."""
        connection, get_time = self._connection, self._get_time
        must_queue = connection.has_backlog or self._queue is not None
        may_refuse = must_queue or self._silence or self.pending_count
        if may_refuse and (reason := self._find_refusal(method, call)):
            refuse_request(call, reason)
            return
        now = self.used_at = get_time()
        is_large = len(body) > MAX_SMALL_BYTES and len(body) > connection.max_unsent_bytes
        if (must_queue or is_large) and not method.has_priority:
            key, kind = self._call_table.reserve_queue_key(), MESSAGE if call is None else REQUEST
            if call is not None:
                self.pending_count += 1
                call.owner = self
                self._call_table.add_call(key, call, now)
            self._enqueue_frame(QueuedFrame(key, kind, method.number, body, call, now))
        elif call is None:
            connection.send_frame(_pack_header(MESSAGE, method.number, 0) + body)
        else:
            call_id = self._last_call_id = self._last_call_id + 1
            self.pending_count += 1
            call.owner = self
            self._call_table.add_call(call_id, call, now)
            connection.send_frame(_pack_header(REQUEST, method.number, call_id) + body)
            if call.on_sent is not None:
                call.on_sent()
        if method.has_priority and self._queue is not None:
            self._queue.record_overtaking(len(body))
        if not self._unanswered_count:
            self._unanswered_count, self._unanswered_since = 1, now
            return
        self._unanswered_count += 1
        if (
            self._unanswered_count >= PROBE_AFTER_FRAMES
            and now - self._unanswered_since > PROBE_AFTER_SECONDS
        ):
            self.start_probe()

    def send_reply(self, kind: int, call_id: int, body: bytes, has_priority: bool = False) -> None:
        if len(body) > MAX_BODY_BYTES:
            message = f"the reply has {len(body)} bytes; the limit is {MAX_BODY_BYTES}"
            kind, body = ERROR, self._dispatcher.encode_error(TopicringError(message))
        connection = self._connection
        must_queue = connection.has_backlog or self._queue is not None
        # The receiver of a copy bounds its bytes, and a queue would leave gaps between its parts.
        may_queue = not (has_priority or self.is_bulk)
        if must_queue:
            queued_bytes = self.get_queued_bytes() if may_queue else connection.get_queued_bytes()
            if queued_bytes > 2 * MAX_QUEUED_BYTES:  # Requests stop at half, so replies go on.
                return
        is_large = len(body) > MAX_SMALL_BYTES and len(body) > connection.max_unsent_bytes
        if may_queue and (must_queue or is_large):
            self._enqueue_frame(QueuedFrame(call_id, kind, 0, body, None, self._get_time()))
        else:
            connection.send_frame(_pack_header(kind, self._overload.reported_level, call_id) + body)

    def send_control(self, kind: int, argument: int = 0) -> None:
        self.send_reply(kind, argument, b"", has_priority=True)

    def handle_frame(self, frame: Body) -> None:
        if self.is_closed:
            return
        try:
            if len(frame) < HEADER_BYTES:
                raise ProtocolError(f"a frame of {len(frame)} bytes has no header")
            kind, number, argument = _unpack_header(frame)
            get_time, self._unanswered_count = self._get_time, 0
            if not self._silence:  # Otherwise only the outbound direction may be blocked.
                self.health.suspected_until = None
            if kind == REQUEST:
                if argument == self._highest_request_id + 1 and not self._missing_requests:
                    self._highest_request_id = argument
                elif not self._accept_unordered_id(argument):
                    return
                self.used_at = get_time()
                self._dispatcher.handle_request(self, number, argument, frame[HEADER_BYTES:])
            elif kind == REPLY or kind == ERROR:  # noqa: SIM109 (a tuple would be built each time)
                overload, self.reported_level = self._overload, number
                host = self._remote_host
                has_lag = host is not None and (number or overload.lag_expiries)
                if has_lag or number > MAX_LAG_LEVEL or overload.reports:
                    overload.record_report(self.peer.name, host, number, get_time())
                self._handle_reply(kind, argument, frame[HEADER_BYTES:])
            elif kind == MESSAGE:
                self.used_at = get_time()
                self._dispatcher.handle_request(self, number, None, frame[HEADER_BYTES:])
            elif kind in (FRAGMENT, LAST_FRAGMENT):
                assembler = self._assembler = self._assembler or FragmentAssembler()
                if whole_frame := assembler.add_fragment(
                    kind, argument, memoryview(frame)[HEADER_BYTES:]
                ):
                    self.handle_frame(memoryview(whole_frame))
            elif kind == frames.PONG:
                self._handle_pong(argument, get_time())
            else:
                self._handle_control(kind, argument, get_time())
        except ProtocolError as error:
            logger.warning("closing the link to %s: %s", self.peer.name, error)
            self.fail(str(error))

    def handle_close(self, rejection: str | None = None) -> None:
        if self.is_finishing:
            self.close("the link was idle")
        else:
            self.fail("the connection closed")

    def expire_call(self, call_id: int) -> None:
        self.health.record_failure(self._get_time())
        self.start_probe()
        if call_id > 0 and not self.is_bulk and self.peer.version >= PROTOCOL_VERSION_7:
            self.send_control(frames.EXPIRE, call_id)
        self._fail_call(call_id, "the call timed out")

    def start_probe(self) -> None:
        """Ping until a pong arrives, and close the link if it makes no progress meanwhile."""
        if self._probe_timer is None and not self.is_closed:
            self.measure_round_trip()
            self._schedule_probe(*self._connection.get_stream_offsets())

    def send_ping(self) -> asyncio.Future[bool]:
        """The future is True once the remote process answers, and False if the link closes."""
        future = asyncio.get_running_loop().create_future()
        self.measure_round_trip()
        self._ping_waiters += ((self._ping_sequence, future),)
        return future

    def measure_round_trip(self) -> None:
        self._ping_sent_at = self._get_time()
        self._ping_sequence += 1
        self.send_control(frames.PING, self._ping_sequence)

    def finish(self) -> None:
        """Start the orderly close. Only for a link without pending calls."""
        self._stop_calling(self._get_time())
        self.send_control(frames.FINISH)

    def fail(self, reason: str) -> None:
        if not self.is_closed:
            self.health.record_failure(self._get_time())
            self.close(reason)

    def reset(self) -> None:
        self._connection.reset()
        self.close("its queue was discarded")

    def close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed = self.is_withdrawn = True
        self._stop_probe()
        if self._queue is not None:
            self._queue.close()
        self._assembler = None
        self._connection.close()
        self._owner.withdraw_link(self)
        self._resolve_pings(self._ping_sequence, is_answered=False)
        for call_id in self._get_pending_calls():
            self._fail_call(call_id, reason)

    def _enqueue_frame(self, frame: QueuedFrame) -> None:
        if self.is_closed:
            return
        if self._queue is not None:
            self._queue.add_frame(frame)
            return
        may_split = not self.is_bulk and self.peer.version >= PROTOCOL_VERSION_7
        queue = self._queue = SendQueue(
            self._connection, may_split, self._issue_header, self._fail_call, self._discard_queue
        )
        self._owner.backlogged_links[self] = None
        queue.add_frame(frame)
        queue.send_frames()

    def _issue_header(self, frame: QueuedFrame) -> bytes:
        """Return the header of a frame that leaves the queue now. A request gets its call id."""
        if frame.key >= 0:
            return _pack_header(frame.kind, self._overload.reported_level, frame.key)
        if frame.call is None:
            return _pack_header(frame.kind, frame.method_number, 0)
        # Ids follow the order on the wire, or the receiver would take a late one for a replay.
        call_id = self._last_call_id = self._last_call_id + 1
        self._call_table.calls[call_id] = self._call_table.calls.pop(frame.key)
        return _pack_header(frame.kind, frame.method_number, call_id)

    def _discard_queue(self) -> None:
        self._queue = None
        self._owner.backlogged_links.pop(self, None)

    def _find_refusal(self, method: Method[Any, Any], call: PendingCall | None) -> str | None:
        holder = self._connection if method.has_priority else self
        is_full = self._connection.has_backlog and holder.get_queued_bytes() > MAX_QUEUED_BYTES
        if is_full or (call is not None and self.pending_count >= MAX_PENDING_CALLS):
            return f"the queue for {self.peer.name} is full"
        if self._silence >= STALLED_AFTER and call is not None and call.method.ends_on_stall:
            return f"the link to {self.peer.name} is stalled"
        return None

    def _get_pending_calls(self) -> dict[int, PendingCall]:
        calls = self._call_table.calls if self.pending_count else {}
        return {call_id: call for call_id, call in calls.items() if call.owner is self}

    def _accept_unordered_id(self, call_id: int) -> bool:
        """Admit each id once: a duplicate's refusal would hide that the original took effect."""
        gap = call_id - self._highest_request_id
        if gap > 0:
            self._highest_request_id = call_id
            # No id before the link's first is missing.
            sent_count = (call_id - 1) % IDS_PER_LINK + 1
            shifted = (self._missing_requests + 1) << min(gap, sent_count, _REPLAY_WINDOW)
            self._missing_requests = (shifted - 2) & _REPLAY_MASK
            return True
        if not self._missing_requests >> -gap & 1:
            return False
        self._missing_requests ^= 1 << -gap
        return True

    def _handle_reply(self, kind: int, call_id: int, body: Body) -> None:
        call = self._call_table.calls.get(call_id)
        if call is None or call.owner is not self:
            return
        decode = self._dispatcher.decode_error if kind == ERROR else call.method.decode_reply
        try:
            result = decode(body)
        except Exception as error:
            raise UndecodableBodyError(error) from error
        if self._has_remote_finished:
            self._remove_call(call_id)
        else:
            del self._call_table.calls[call_id]
            self.pending_count -= 1
        callback = call.callback
        try:
            callback(call.argument, result)
        except Exception as error:  # The link's other calls are unaffected.
            asyncio.get_running_loop().call_exception_handler(
                {"message": "reply callback failed", "exception": error}
            )

    def _handle_pong(self, sequence: int, now: float) -> None:
        self._stop_probe()
        self.health.suspected_until = None
        if self._ping_waiters:
            self._resolve_pings(sequence, is_answered=True)
        if sequence != self._ping_sequence or self._ping_sent_at is None:
            return
        if not self.is_bulk:
            self.health.record_round_trip(now - self._ping_sent_at)
        self._ping_sent_at = None

    def _resolve_pings(self, last_sequence: int, is_answered: bool) -> None:
        for sequence, future in self._ping_waiters:
            if sequence <= last_sequence:
                resolve_future(future, is_answered)
        self._ping_waiters = tuple(waiter for waiter in self._ping_waiters if not waiter[1].done())

    def _handle_control(self, kind: int, argument: int, now: float) -> None:
        if kind == frames.PING:
            self.send_control(frames.PONG, argument)
        elif kind == frames.RING:
            self.ring_id = argument
            self._owner.check_ring_id(self)
        elif kind == frames.FINISH:
            self._stop_calling(now)
            self._has_remote_finished = True
            if not self.pending_count:
                self.close("the link was idle")
        elif kind == frames.EXPIRE:
            if self._queue is not None:
                self._queue.expire_reply(argument)
        elif kind != frames.HELLO:
            raise ProtocolError(f"unknown frame kind {kind}")

    def _fail_call(self, call_id: int, reason: str) -> None:
        error: TopicringError = NoReplyError(f"no reply from {self.peer.name}: {reason}")
        if call_id < 0:
            error = NotSentError(
                f"the request did not leave the queue for {self.peer.name}: {reason}"
            )
            if self._queue is not None:
                self._queue.drop_frame(call_id)
        self._call_table.calls[call_id].fail(error)
        self._remove_call(call_id)

    def _remove_call(self, call_id: int) -> None:
        del self._call_table.calls[call_id]
        self.pending_count -= 1
        if self._has_remote_finished and not self.pending_count:
            self.close("the link was idle")

    def _stop_calling(self, now: float) -> None:
        self.is_finishing = self.is_withdrawn = True
        self.used_at = now  # The other side gets an idle timeout to close the connection.
        self._owner.withdraw_link(self)

    def _schedule_probe(self, acknowledged_offset: int, ping_offset: int) -> None:
        missing_bytes = self._connection.get_missing_bytes()
        self._probe_timer = asyncio.get_running_loop().call_later(
            PROBE_INTERVAL, self._continue_probe, acknowledged_offset, ping_offset, missing_bytes
        )

    def _continue_probe(self, previous_offset: int, ping_offset: int, missing_bytes: int) -> None:
        """A slow transfer ahead of the first ping, or ahead of its pong, counts as progress."""
        connection = self._connection
        offset = min(connection.get_stream_offsets()[0], ping_offset)
        is_receiving = connection.get_missing_bytes() not in (0, missing_bytes)
        self._schedule_probe(offset, ping_offset)
        if offset > previous_offset or (offset == ping_offset and is_receiving):
            self._silence = 0.0
            return
        silence = self._silence = self._silence + PROBE_INTERVAL
        if silence >= (BULK_FAILED_AFTER if self.is_bulk else FAILED_AFTER):
            # Or the kernel would deliver every expired request when a partition heals.
            connection.reset()
            self.fail(f"no ping got a reply for {silence:g} s")
            return
        if silence % SUSPECTED_AFTER == 0:
            self.measure_round_trip()
            if not self.is_bulk:
                self.health.record_failure(self._get_time())
        calls = self._get_pending_calls()
        call_ids = [call_id for call_id, call in calls.items() if call.method.ends_on_stall]
        if call_ids and offset < ping_offset:
            self._owner.on_link_blocked(self.peer)
        for call_id in call_ids if silence >= STALLED_AFTER else ():
            self._fail_call(call_id, f"its link made no progress for {silence:g} s")

    def _stop_probe(self) -> None:
        if self._probe_timer is not None:
            self._probe_timer.cancel()
            self._probe_timer, self._silence = None, 0.0
