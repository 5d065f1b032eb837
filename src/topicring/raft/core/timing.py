"""The timeouts of replication, in seconds."""

from dataclasses import dataclass
from typing import ClassVar

from topicring.model.clocks import LEASE_DURATION, MAX_GRANT_DURATION, MAX_LEASE_DURATION


@dataclass(frozen=True)
class Timing:
    """The defaults suit round trips up to 165 ms."""

    heartbeat_interval: float = 0.5
    # A voter campaigns after 1 to 4/3 times this much silence; later if it has observed delays.
    election_timeout: float = 1.2
    # A low-latency group (heartbeats.py) finishes an election so soon that it can start it later.
    low_latency_heartbeat_interval: float = 0.85
    low_latency_election_delay: float = 0.75
    lease_duration: float = LEASE_DURATION
    max_lease_duration: float = MAX_LEASE_DURATION
    # The silence after which a leader treats a member as unreachable.
    member_timeout: float = 2.5
    # How long a small group, or a mere majority, waits for a newer log before a recovery election.
    recovery_delay: float = 10.0
    # How long after a voter majority a lease holder may acknowledge a small entry.
    max_lag: float = 0.4
    # How long after a voter majority a member may sync a small entry, once it is asked to.
    max_sync_lag: float = 2.5
    # How long a voter waits for its fsync, so that one reply reports both append and sync.
    acknowledgement_delay: float = 0.005
    # How long, beyond a round trip, a leader waits for the selected voters (syncs.py).
    selected_sync_timeout: float = 0.01
    # How long a member defers its fsync, if no write waits for its disk.
    deferred_sync_delay: float = 5.0
    # Between the appends to a standby member (standby.py), up to one heartbeat interval more.
    # Its grant is one interval old when it arrives, and has to last for another one.
    standby_interval: ClassVar[float] = (MAX_GRANT_DURATION - MAX_LEASE_DURATION) / 2

    def __post_init__(self) -> None:
        if self.lease_duration > self.max_lease_duration:
            raise ValueError(
                f"lease_duration must be at most max_lease_duration ({self.max_lease_duration}), "
                f"got {self.lease_duration}"
            )
        shortest_timeout = min(self.election_timeout, self.lease_duration, self.member_timeout)
        if not 0 < self.heartbeat_interval < shortest_timeout:
            raise ValueError(
                f"heartbeat_interval must be positive and below the shortest timeout "
                f"({shortest_timeout}), got {self.heartbeat_interval}"
            )
