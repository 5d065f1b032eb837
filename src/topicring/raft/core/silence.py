"""The newest log that an elector has heard campaign. A small group's recovery waits for it."""

import math
from dataclasses import dataclass

from topicring.protocol.raft_state import Position


@dataclass(slots=True)
class NewestCandidate:
    lifetime: float  # After this many silent seconds, an older log takes its place.
    position: Position = (0, 0)
    heard_at: float = -math.inf

    def record_request(self, position: Position, now: float) -> None:
        if position >= self.position or now - self.heard_at > self.lifetime:
            self.position, self.heard_at = position, now

    def get_silence(self, position: Position, now: float) -> float:
        """Return the seconds since a candidate with a log after `position` was heard."""
        return now - self.heard_at if self.position > position else math.inf
