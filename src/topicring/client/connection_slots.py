"""Decides when a request of `AsyncClient` takes an idle connection, opens one, or waits.

A handshake costs a peer more than a request. If every waiting request opened a connection, a slow
peer would get ever more handshakes. So few open at a time, and the others take the next idle one.
"""

import asyncio
import enum
import time
from collections import deque

MAX_OPENING_CONNECTIONS = 16
KEEPALIVE_TIMEOUT = 15.0  # Of an idle connection.


class Slot(enum.Enum):
    OPENING = enum.auto()
    CONNECTED = enum.auto()


class ConnectionSlots:
    """Mirrors aiohttp's pool for one peer. If that has lost a connection, it opens one unasked."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._slot_counts = dict.fromkeys(Slot, 0)
        self._idle_expiries: deque[float] = deque()
        self._waiters: deque[asyncio.Future[Slot]] = deque()  # A free slot goes to these at once.

    def try_acquire_slot(self) -> Slot | None:
        counts, expiries = self._slot_counts, self._idle_expiries
        while expiries and expiries[0] < time.monotonic():
            expiries.popleft()
        if expiries:
            expiries.popleft()
            slot = Slot.CONNECTED
        elif (
            counts[Slot.OPENING] < MAX_OPENING_CONNECTIONS
            and sum(counts.values()) < self._max_count
        ):
            slot = Slot.OPENING
        else:
            return None
        counts[slot] += 1
        return slot

    async def wait_for_slot(self, timeout: float) -> Slot:
        """Call after `try_acquire_slot` has failed. Raise TimeoutError after `timeout`."""
        waiter: asyncio.Future[Slot] = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        try:
            async with asyncio.timeout(timeout):
                return await waiter
        except (TimeoutError, asyncio.CancelledError):
            if not waiter.cancelled():  # The slot was granted first.
                self.release_slot(waiter.result(), is_reusable=True)
            raise

    def finish_opening(self) -> None:
        """Turn an OPENING slot into a CONNECTED one."""
        self._slot_counts[Slot.CONNECTED] += 1
        self.release_slot(Slot.OPENING, is_reusable=False)

    def release_slot(self, slot: Slot, is_reusable: bool) -> None:
        self._slot_counts[slot] -= 1
        if is_reusable and slot is Slot.CONNECTED:
            self._idle_expiries.append(time.monotonic() + KEEPALIVE_TIMEOUT)
        waiters = self._waiters
        while waiters:
            if not waiters[0].done():
                if (granted := self.try_acquire_slot()) is None:
                    return
                waiters[0].set_result(granted)
            waiters.popleft()
