"""What this process has observed about one remote peer, over all links to it."""

import math

SUSPICION_DURATION = 15.0


class PeerHealth:
    __slots__ = ("_last_round_trip", "round_trip", "suspected_until")

    def __init__(self) -> None:
        self.round_trip: float | None = None
        self.suspected_until: float | None = None  # Reset by every received frame.
        self._last_round_trip = math.inf

    def record_failure(self, now: float) -> None:
        self.suspected_until = now + SUSPICION_DURATION

    def is_suspected(self, now: float) -> bool:
        return self.suspected_until is not None and now < self.suspected_until

    def record_round_trip(self, seconds: float) -> None:
        # Queueing only adds delay, so the smaller of two samples is the better estimate.
        self.round_trip = min(seconds, self._last_round_trip)
        self._last_round_trip = seconds
