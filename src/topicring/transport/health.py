"""What this process has observed about one remote peer, over all links to it."""

import math

SUSPICION_DURATION = 15.0
# A relay that has failed for two targets in a row may have lost its routes, and is avoided.
RELAY_AVOIDANCE_DURATION = 30.0


class PeerHealth:
    __slots__ = (
        "_failed_target",
        "_last_round_trip",
        "avoided_as_relay_until",
        "round_trip",
        "suspected_until",
    )

    def __init__(self) -> None:
        self.round_trip: float | None = None
        self.suspected_until: float | None = None  # Reset by every received frame.
        self.avoided_as_relay_until = -math.inf
        self._failed_target: str | None = None
        self._last_round_trip = math.inf

    def record_failure(self, now: float) -> None:
        self.suspected_until = now + SUSPICION_DURATION

    def is_suspected(self, now: float) -> bool:
        return self.suspected_until is not None and now < self.suspected_until

    def record_relayed_call(self, target_name: str, is_delivered: bool, now: float) -> None:
        if not is_delivered and self._failed_target not in (None, target_name):
            self.avoided_as_relay_until = now + RELAY_AVOIDANCE_DURATION
        self._failed_target = None if is_delivered else target_name

    def record_round_trip(self, seconds: float) -> None:
        # Queueing only adds delay, so the smaller of two samples is the better estimate.
        self.round_trip = min(seconds, self._last_round_trip)
        self._last_round_trip = seconds
