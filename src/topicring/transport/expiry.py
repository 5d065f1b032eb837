"""Closes connections when their certificates expire. TLS checks that only in the handshake."""

import asyncio
import math
from collections.abc import Callable

from topicring.runtime.tasks import mark_critical


class ExpiryTimer:
    """One timer for all connections.

    The event loop keeps its timers in a heap. With one for each link, starting and cancelling any
    other timer would take up to a fifth longer (journal/cold-calls.md).
    """

    def __init__(self) -> None:
        self._deadlines: dict[Callable[[], None], float] = {}  # By the loop's clock.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf

    def add_callback(self, callback: Callable[[], None], delay: float) -> None:
        """Call `callback` after `delay` seconds, unless `remove_callback` comes first."""
        deadline = self._deadlines[callback] = asyncio.get_running_loop().time() + delay
        if deadline < self._timer_deadline:
            self._arm_timer(deadline)

    def remove_callback(self, callback: Callable[[], None]) -> None:
        self._deadlines.pop(callback, None)

    def _arm_timer(self, deadline: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = deadline
        self._timer = asyncio.get_running_loop().call_at(deadline, self._run_due_callbacks)

    @mark_critical
    def _run_due_callbacks(self) -> None:
        loop = asyncio.get_running_loop()
        due_time = max(self._timer_deadline, loop.time())
        self._timer, self._timer_deadline = None, math.inf
        for callback, deadline in list(self._deadlines.items()):
            if deadline <= due_time:
                del self._deadlines[callback]
                loop.call_soon(callback)
        if self._deadlines:
            self._arm_timer(min(self._deadlines.values()))
