"""A peer's choices between latency, CPU and trust in clocks. Peers of one exchange may differ."""

from dataclasses import dataclass
from typing import Literal

RadiusPrediction = Literal["auto", "always", "never"]


@dataclass(frozen=True)
class ReadPolicy:
    # Prediction saves a peer round trip, and contacts about a sixth more peers. `auto` leaves it
    # off where that round trip is shorter than the replicas' service time: on a local network, and
    # under load. Use `always` if CPU is plentiful, and `never` if it is scarce.
    # See journal/predicted-radius.md.
    radius_prediction: RadiusPrediction = "auto"
    # Confirms every read with the leader and a voter majority, so that no clock affects freshness.
    # Off, because it adds two round trips within the group to each read, and reads stop while the
    # group has no leader. Turn it on, on all peers, if monotonic clocks may drift by over 1% or
    # stop on several hosts at once. See journal/quorum-reads.md.
    uses_quorum_reads: bool = False


DEFAULT_READ_POLICY = ReadPolicy()
