"""Measures how much time this host's clock has lost, against a reference peer on another host.

Each comparison reads the local clock between two readings of the reference's clock. From the
first reading of one comparison to the last of the next, the reference therefore measures the
whole local interval, however long any frame was delayed or queued. The excess is at least the
lost time, and about one round trip if there was none. The interval is shorter than MIN_STOP_GAP,
so at most one of the two clocks stopped in it.

These readings are uncorrected, or two peers would add each other's corrections without end.
Only if the reference fails is one interval bounded with another peer's corrected clock.
"""

import asyncio
import math
from collections.abc import Callable

from topicring.runtime.environment import Runtime
from topicring.transport.clock import MAX_UNVERIFIED_DURATION, CorrectedClock
from topicring.transport.link import Link, Pong

# The other half is for pauses of this process, and for references that do not answer.
COMPARISON_INTERVAL = MAX_UNVERIFIED_DURATION / 2
PING_TIMEOUT = 0.6
# A reference within this round trip is kept, which saves a scan of all links.
NEAR_ROUND_TRIP = 0.01


class ClockVerifier:
    def __init__(
        self, runtime: Runtime, clock: CorrectedClock, get_links: Callable[[], list[Link]]
    ) -> None:
        self._runtime = runtime
        self._clock = clock
        self._get_links = get_links
        self._reference: Link | None = None
        self._reference_time = 0.0  # Its monotonic time before `clock.verified_at`.

    async def run(self) -> None:
        while True:
            try:
                if link := self._choose_reference():
                    await self._compare_clocks(link)
            except TimeoutError:
                continue
            await asyncio.sleep(COMPARISON_INTERVAL)

    def _choose_reference(self) -> Link | None:
        if self._reference and self._reference.is_closed:
            self._reference = None
        if self._reference and _get_round_trip(self._reference) <= NEAR_ROUND_TRIP:
            return self._reference
        return min(self._get_links(), key=self._rank_link, default=None)

    def _rank_link(self, link: Link) -> tuple[float, float]:
        """Links with an unanswered ping come last, and are tried in rotation."""
        ping_time = -math.inf if link.ping_sent_at is None else link.ping_sent_at
        if self._reference:
            return ping_time, _get_round_trip(link)
        # The newest sample gives the tightest bound for the interval of the lost reference.
        return ping_time, -link.health.clock.find_sample_time(before=self._clock.verified_at)

    async def _compare_clocks(self, next_reference: Link) -> None:
        """End the current interval, and start one that `next_reference` measures."""
        start = await self._read_clock(next_reference)
        now = self._runtime.get_time()
        end = await self._read_clock(self._reference or next_reference)
        elapsed = (
            end.monotonic_time - self._reference_time
            if self._reference
            else next_reference.health.clock.bound_age(self._clock.verified_at, end.corrected_time)
        )
        self._clock.record_elapsed(now, elapsed)
        self._reference, self._reference_time = next_reference, start.monotonic_time

    async def _read_clock(self, link: Link) -> Pong:
        try:
            async with asyncio.timeout(PING_TIMEOUT):
                return await link.read_remote_clock()
        except TimeoutError:
            if link is self._reference:
                self._reference = None
            raise


def _get_round_trip(link: Link) -> float:
    return math.inf if link.health.round_trip is None else link.health.round_trip
