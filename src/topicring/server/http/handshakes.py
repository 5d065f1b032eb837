"""Shares the event loop between TLS handshakes and the requests of open connections.

Clients open more connections the slower their requests are. Without a limit, handshakes would
cause the very lag for which those requests are refused.
"""

import asyncio
from collections import deque
from collections.abc import Callable

# Of the elapsed time. A loop that does not lag also runs at least one in each iteration.
TIME_SHARE = 1 / 4
MAX_CREDIT = 0.02
MAX_HANDSHAKES_PER_ITERATION = 16
_STEPS_PER_HANDSHAKE = 2
_STEP_WEIGHT = 0.05


class HandshakeQueue:
    def __init__(self, get_time: Callable[[], float], is_lagging: Callable[[], bool]) -> None:
        self._get_time = get_time
        self._is_lagging = is_lagging
        self._starts: deque[Callable[[], bool]] = deque()
        self._takes_newest = False
        self._duration = 0.001  # The mean of a handshake.
        self._credit, self._credit_time = 0.0, get_time()

    def add_handshake(self, start: Callable[[], bool]) -> None:
        """`start` returns False if its client has gone, and then takes no turn."""
        if not self._starts:
            asyncio.get_running_loop().call_soon(self._start_handshakes)
        self._starts.append(start)

    def record_step(self, duration: float) -> None:
        self._duration += _STEP_WEIGHT * (_STEPS_PER_HANDSHAKE * duration - self._duration)

    def _start_handshakes(self) -> None:
        now, duration, is_lagging = self._get_time(), self._duration, self._is_lagging()
        credit = self._credit + TIME_SHARE * (now - self._credit_time)
        credit = min(credit, MAX_CREDIT, MAX_HANDSHAKES_PER_ITERATION * duration)
        if not is_lagging or credit >= MAX_CREDIT:
            credit = max(credit, duration)
        while self._starts and credit >= duration:
            # The oldest alone would all be about to time out, and the newest alone would starve it.
            if (self._starts.pop() if self._takes_newest else self._starts.popleft())():
                credit -= duration
                self._takes_newest = not self._takes_newest
        self._credit, self._credit_time = credit, now
        if self._starts:
            delay = (duration - credit) / TIME_SHARE if is_lagging else 0.0
            asyncio.get_running_loop().call_later(delay, self._start_handshakes)
