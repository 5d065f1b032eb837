"""The fault model's bounds on wall clocks, and what peers tell each other about theirs."""

import enum

import msgspec

# A correct wall clock is within this many seconds of UTC.
MAX_CLOCK_OFFSET = 0.25
# The clocks of any 2 institutions may be faulty, so those of 3 include a correct one.
CLOCK_QUORUM = 3
# Covers the age of a piggybacked grant (2 heartbeats), an election and a new grant. It is also the
# longest time for which a crashed member blocks commits.
LEASE_DURATION = 3.5
# The longest lease of any leader that this release waits for. Peers link only if each waits for
# the other's leases, so a change of both values takes two releases.
MAX_LEASE_DURATION = 3.5
# After a longer pause, a member checks for a recovery before it serves. Each release's recovery
# waits longer than this for an unreachable peer, so it cannot be raised.
MAX_UNCHECKED_PAUSE = 15.0
# The longest grant, which is a standby member's. A valid grant ends that check, so one from before
# such a pause must have expired.
MAX_GRANT_DURATION = MAX_UNCHECKED_PAUSE - MAX_LEASE_DURATION


class LeaseMode(enum.IntEnum):
    """How a group proves that a read is fresh. A higher mode has all checks of a lower one."""

    QUORUM = 0  # No leases: each read polls the voters.
    ONE_HOST = 1  # All members share one monotonic clock, which times their leases.
    THREE_CLOCK = 2  # Leases also have wall-clock deadlines, which 3 institutions check.


class ClockReading(msgspec.Struct, array_like=True, gc=False):
    institution: str
    wall_time: float
    host: str = ""  # The caller's record of the peer may be outdated.
