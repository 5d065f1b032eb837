"""The links of one kind to one peer, the requests that wait for a link, and the dial backoff."""

import asyncio
import math
import random
from dataclasses import dataclass
from typing import Any

from topicring.protocol.method import Method
from topicring.transport.calls import PendingCall, refuse_request
from topicring.transport.link import MAX_PENDING_CALLS, MAX_QUEUED_BYTES, STALLED_AFTER, Link

MIN_BACKOFF = 0.05
MAX_BACKOFF = 1.0
# Links that open within this many seconds of each other were dialed from both sides at once.
SIMULTANEOUS_DIAL_WINDOW = 2.0


@dataclass(slots=True)
class _QueuedRequest:
    method: Method[Any, Any]
    body: bytes
    call: PendingCall | None
    timer: asyncio.TimerHandle | None


class Channel:
    def __init__(self, name: str) -> None:
        self.link: Link | None = None  # Carries new requests. The other links become idle.
        self.links: list[Link] = []
        # A peer that has moved is dialed at once, while a dial to its old address still hangs.
        self.dialed_addresses: list[str] = []
        self.queue: list[_QueuedRequest] = []
        self.failure = ""  # Why the last dial failed.
        self.is_diverted = False  # Until a link opens, requests take one of another channel.
        self._name = name
        self._queued_bytes = 0
        self._pinned_until = -math.inf
        self._failed_address = ""
        self._backoff = 0.0
        self._retry_at = -math.inf

    def add_link(self, link: Link, now: float, *, wins_tie: bool) -> None:
        """Prefer the newest link, since its dialer had no other; both sides break a tie alike."""
        self.links.append(link)
        self.is_diverted = False
        if self.link is None or wins_tie or now > self._pinned_until:
            self.link = link
            self._pinned_until = now + SIMULTANEOUS_DIAL_WINDOW if wins_tie else -math.inf
        self.flush_queue(self.link)

    def flush_queue(self, link: Link) -> None:
        for request in self._take_queue():
            if request.call is None or not request.call.has_failed:
                link.send_request(request.method, request.body, request.call)

    def withdraw_link(self, link: Link) -> None:
        if link.is_closed:
            self.links.remove(link)
        if self.link is link:
            self.link = next((other for other in self.links if not other.is_finishing), None)

    def enqueue_request(
        self, method: Method[Any, Any], body: bytes, call: PendingCall | None, now: float
    ) -> None:
        if len(self.queue) >= MAX_PENDING_CALLS or self._queued_bytes > MAX_QUEUED_BYTES:
            refuse_request(call, f"the queue for {self._name} is full")
            return
        timer = None
        if call is not None:
            timeout = min(
                call.deadline - now, STALLED_AFTER if call.method.ends_on_stall else math.inf
            )
            reason = f"no link to {self._name} within {timeout:.3g} s"
            timer = asyncio.get_running_loop().call_later(timeout, refuse_request, call, reason)
        self.queue.append(_QueuedRequest(method, body, call, timer))
        self._queued_bytes += len(body)

    def refuse_queue(self, reason: str) -> None:
        for request in self._take_queue():
            refuse_request(request.call, reason)

    def is_backing_off(self, address: str, now: float) -> bool:
        return now < self._retry_at and address == self._failed_address

    def extend_backoff(self, address: str, failure: str, now: float, rng: random.Random) -> None:
        self.failure, self._failed_address = failure, address
        self._backoff = min(max(2 * self._backoff, MIN_BACKOFF), MAX_BACKOFF)
        self._retry_at = now + self._backoff * rng.uniform(0.5, 1.0)

    def reset_backoff(self) -> None:
        self.failure, self._backoff, self._retry_at = "", 0.0, -math.inf

    def _take_queue(self) -> list[_QueuedRequest]:
        queue, self.queue, self._queued_bytes = self.queue, [], 0
        for request in queue:
            if request.timer is not None:
                request.timer.cancel()
        return queue
