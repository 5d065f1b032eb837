"""Limits the reads in flight to what this peer's network carries, as TCP does for packets.

A read's replies and its response wait in the network, where no queue of this process shows them,
and where heartbeats wait behind them. So a read counts until its client has acknowledged the
response. The window shrinks while the paths to most other hosts are congested. No client's own path
affects it, nor one slow peer's. See journal/full-links.md.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from typing import Protocol

from topicring.runtime.overload import OverloadMonitor
from topicring.runtime.tasks import mark_critical
from topicring.server.http.responses import RETRY_AFTER_SECONDS, BackoffError

CHECK_PERIOD = 0.05
MIN_WINDOW = 4  # So few concurrent reads never wait, however slow the link is.
# Congestion takes a few periods to show, so even without any, a burst enters gradually.
INITIAL_WINDOW = 16
BURST_FACTOR = 1.5
DECREASE_FACTOR = 0.7
INCREASE_FACTOR = 1.03  # Until CONGESTION_MEMORY after the last decrease.
CONGESTION_MEMORY = 3.0
UNUSED_DECAY_FACTOR = 0.98
CLIENT_SHARE_FACTOR = 4  # As in admission: one client takes 80% of the window, and two 44% each.
POLL_INTERVAL = 0.004  # Of the clients' sockets, while reads wait.
# A refusal takes about 350 bytes of the link, and its client repeats the read. So `Retry-After`
# rises by a second for each refusal to an admitted read.
MAX_RETRY_AFTER_SECONDS = 5
ADMITTED_SHARE_WEIGHT = 0.01


class ClientConnection(Protocol):
    def has_unacknowledged_bytes(self) -> bool: ...


class ReadWindow:
    def __init__(
        self,
        monitor: OverloadMonitor,
        get_time: Callable[[], float],
        probe_congestion: Callable[[], bool],
    ) -> None:
        self._monitor = monitor
        self._get_time = get_time
        self._probe_congestion = probe_congestion
        self._size: float = INITIAL_WINDOW
        self._check_time = self._decrease_time = -math.inf
        self._clients: dict[ClientConnection, str] = {}  # Of the reads that count.
        self._answered: dict[ClientConnection, None] = {}  # Those whose response has been sent.
        self._waiters: dict[str, dict[ClientConnection, asyncio.Future[None]]] = {}  # By client.
        self._was_full = False  # Since the last check.
        self._admitted_share = 1.0  # Of the last few hundred reads.
        self._timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def try_admit_read(self, connection: ClientConnection, client: str, now: float) -> bool:
        """Count a read until its response has arrived, unless it must `wait_for_slot`."""
        if not self._monitor.has_remote_peers:
            return True
        self.discard_read(connection)  # Its client has read the last response.
        if now >= self._check_time + CHECK_PERIOD and len(self._clients) > MIN_WINDOW:
            self._adapt_size(now)
        if len(self._clients) >= CLIENT_SHARE_FACTOR * (self._size - len(self._clients)):
            if not self._waiters:  # Otherwise the timer polls.
                self._discard_delivered_reads()
            if not self._has_capacity(sum(other == client for other in self._clients.values())):
                return False
        self._add_read(connection, client)
        return True

    async def wait_for_slot(
        self, connection: ClientConnection, client: str, timeout: float
    ) -> None:
        """Like `try_admit_read`, or raise OverloadedError after `timeout`."""
        loop, waiters = asyncio.get_running_loop(), self._waiters.setdefault(client, {})
        slot = waiters[connection] = loop.create_future()
        self._was_full = True
        if self._timer is None:
            self._timer = loop.call_later(POLL_INTERVAL, self._poll_connections)
        try:
            await asyncio.wait([slot], timeout=timeout)
        finally:
            if not slot.done():
                self._remove_waiter(client, connection)
        if not slot.done():
            raise self._build_refusal()

    def record_response(self, connection: ClientConnection) -> None:
        if connection in self._clients:
            self._answered[connection] = None

    def discard_read(self, connection: ClientConnection) -> None:
        if self._clients.pop(connection, None) is not None:
            self._answered.pop(connection, None)

    def _add_read(self, connection: ClientConnection, client: str) -> None:
        self._clients[connection] = client
        self._admitted_share += ADMITTED_SHARE_WEIGHT * (1 - self._admitted_share)

    def _remove_waiter(self, client: str, connection: ClientConnection) -> asyncio.Future[None]:
        slot = self._waiters[client].pop(connection)
        if not self._waiters[client]:
            del self._waiters[client]
        return slot

    def _build_refusal(self) -> BackoffError:
        self._admitted_share *= 1 - ADMITTED_SHARE_WEIGHT
        refusals_per_read = int(1 / max(self._admitted_share, ADMITTED_SHARE_WEIGHT)) - 1
        error = BackoffError("the network of this peer is full")
        error.retry_after_seconds = min(
            RETRY_AFTER_SECONDS + refusals_per_read, MAX_RETRY_AFTER_SECONDS
        )
        return error

    def _has_capacity(self, own_count: int) -> bool:
        return own_count < CLIENT_SHARE_FACTOR * (self._size - len(self._clients))

    def _discard_delivered_reads(self) -> None:
        for connection in list(self._answered):
            if not connection.has_unacknowledged_bytes():
                self.discard_read(connection)

    @mark_critical
    def _poll_connections(self) -> None:
        """A client's newest read starts first, so that the answers in an overload stay fast."""
        self._was_full |= bool(self._waiters)
        self._discard_delivered_reads()
        if (now := self._get_time()) >= self._check_time + CHECK_PERIOD:
            self._adapt_size(now)
        counts = Counter(self._clients.values())
        while self._waiters:
            client = min(reversed(self._waiters), key=counts.__getitem__)
            if not self._has_capacity(counts[client]):
                break
            connection = next(reversed(self._waiters[client]))
            self._remove_waiter(client, connection).set_result(None)
            self._add_read(connection, client)
            counts[client] += 1
        self._timer = None
        if self._waiters:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(POLL_INTERVAL, self._poll_connections)

    def _adapt_size(self, now: float) -> None:
        self._discard_delivered_reads()
        read_count = len(self._clients)
        if read_count >= MIN_WINDOW and self._probe_congestion():
            self._size = max(DECREASE_FACTOR * min(self._size, read_count), MIN_WINDOW)
            self._decrease_time = now
            self._monitor.record_congestion(now)
        elif now < self._decrease_time + CONGESTION_MEMORY:
            self._size *= INCREASE_FACTOR if self._was_full else 1.0
        else:
            decay = UNUSED_DECAY_FACTOR ** ((now - self._check_time) / CHECK_PERIOD)
            # Fast reads fill the window between two polls, and are over at its check.
            factor = BURST_FACTOR if self._was_full else decay
            self._size = max(2 * read_count, factor * self._size, INITIAL_WINDOW)
        self._check_time, self._was_full = now, False
