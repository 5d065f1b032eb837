"""The calls that await a reply, with one timer for all of their deadlines."""

import asyncio
import math
from collections.abc import Callable
from typing import Any, Protocol

import msgspec

from topicring.model.errors import TopicringError
from topicring.protocol.method import Method, NotSentError
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import mark_critical

# Bounds how often the table is scanned while many calls expire; a timeout is late by at most this.
TIMER_RESOLUTION = 0.005
IDS_PER_LINK = 1 << 36
# While a call with `Method.ends_on_stall` has no reply, its link is probed at this interval.
LATE_CALL_INTERVAL = 0.5


class CallOwner(Protocol):
    def expire_call(self, call_id: int) -> None:
        """Remove the call from the table and fail it."""

    def start_probe(self) -> None: ...


class PendingCall(msgspec.Struct):
    """Ends with one call of `callback(argument, result)`; the result is a reply or an error."""

    method: Method[Any, Any]
    deadline: float
    callback: Callable[[Any, Any], None]
    argument: Any
    hold_duration: float = 0.0  # The handler may wait this long without being late.
    on_sent: Callable[[], None] | None = None  # Called as the request leaves the link's queue.
    owner: CallOwner | None = None  # The link that has queued or sent the request.
    has_failed: bool = False
    due_time: float = math.inf  # The deadline, or the time of the next probe if that is earlier.

    def is_abandoned(self) -> bool:
        """Return whether the caller has cancelled or failed the future of `Endpoint.call`."""
        return self.callback is resolve_future and self.argument.done()

    def fail(self, error: TopicringError) -> None:
        """The callback runs later, so that it never runs within `start_call` or a link's close."""
        if not self.has_failed:
            self.has_failed = True
            asyncio.get_running_loop().call_soon(self.callback, self.argument, error)


def resolve_future(future: asyncio.Future[Any], result: object) -> None:
    if isinstance(result, Exception):
        fail_future(future, result)
    elif not future.done():
        future.set_result(result)


def fail_future(future: asyncio.Future[Any], error: Exception) -> None:
    if not future.done():
        future.set_exception(error)
        future.exception()  # A caller may abandon a call; asyncio must not log that.


def refuse_request(call: PendingCall | None, reason: str) -> None:
    """Fail a call that was not sent. A one-way message, which has no `call`, is just dropped."""
    if call is not None:
        call.fail(NotSentError(reason))


class CallTable:
    """A completed call leaves the timer armed, so steady traffic rearms it once per timeout."""

    def __init__(self, runtime: Runtime) -> None:
        self.calls: dict[int, PendingCall] = {}
        self._runtime = runtime
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._id_block_count = 0
        self._last_queue_key = 0

    def reserve_call_ids(self) -> int:
        """Return a multiple of IDS_PER_LINK. The ids that follow it belong to one link."""
        self._id_block_count += 1
        return self._id_block_count * IDS_PER_LINK % (1 << 64)

    def reserve_queue_key(self) -> int:
        """Return a negative number, which stands for a call's id until its request is sent."""
        self._last_queue_key -= 1
        return self._last_queue_key

    def add_call(self, call_id: int, call: PendingCall, now: float) -> None:
        self.calls[call_id] = call
        due_time = call.deadline
        if call.method.ends_on_stall:
            due_time = min(due_time, now + call.hold_duration + LATE_CALL_INTERVAL)
        call.due_time = due_time
        if due_time < self._timer_deadline:
            self._arm_timer(due_time)

    def cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_deadline = None, math.inf

    def _arm_timer(self, deadline: float) -> None:
        self.cancel_timer()
        delay = max(deadline - self._runtime.get_time(), TIMER_RESOLUTION)
        self._timer = asyncio.get_running_loop().call_later(delay, self._expire_calls)
        self._timer_deadline = deadline

    @mark_critical
    def _expire_calls(self) -> None:
        self.cancel_timer()
        now = self._runtime.get_time()
        for call_id, call in list(self.calls.items()):
            if call.due_time > now or call.owner is None:
                continue
            if call.deadline <= now:
                call.owner.expire_call(call_id)
            else:
                call.due_time = min(call.deadline, now + LATE_CALL_INTERVAL)
                call.owner.start_probe()
        if self.calls:
            self._arm_timer(min(call.due_time for call in self.calls.values()))
