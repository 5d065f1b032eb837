"""A peer's choices between latency, CPU and trust in clocks. Peers of one exchange may differ."""

from dataclasses import dataclass
from typing import Literal

RadiusPrediction = Literal["auto", "always", "never"]


@dataclass(frozen=True)
class ReadPolicy:
    # Prediction saves a peer round trip, and contacts about a sixth more peers. `auto` leaves it
    # off where that round trip is under 8 ms, as on a local network. Use `always` if CPU is
    # plentiful, and `never` if it is scarce.
    # See journal/predicted-radius.md.
    radius_prediction: RadiusPrediction = "auto"
    # Ignores leases, so that no clock affects the answers of this coordinator or this replica. Off,
    # because it adds a round trip to a voter majority to each read. Turn it on if the clocks of 3
    # or more institutions may fail together. See journal/three-clocks.md.
    uses_quorum_reads: bool = False


DEFAULT_READ_POLICY = ReadPolicy()
