"""Keeps what a connection has accepted, but not yet transmitted, to about TARGET_DURATION.

The kernel exceeds its own limit, TCP_NOTSENT_LOWAT, by up to 64 KiB, which a share of a slow uplink
takes a second to send. So the connection reads its unsent bytes, and polls while it has too many.
"""

TARGET_DURATION = 0.05
MIN_UNSENT_BYTES = 16 << 10
INITIAL_UNSENT_BYTES = 32 << 10
MAX_UNSENT_BYTES = 512 << 10
_MIN_POLL_INTERVAL = 0.001
_MAX_POLL_INTERVAL = 0.02
_POLL_INTERVAL_SHARE = 0.25


def compute_poll_interval(backlog_duration: float) -> float:
    return min(max(_POLL_INTERVAL_SHARE * backlog_duration, _MIN_POLL_INTERVAL), _MAX_POLL_INTERVAL)


def adapt_unsent_limit(limit: int, drained_bytes: int, duration: float, is_empty: bool) -> int:
    """Return the limit after a backlog, of which `drained_bytes` were sent in `duration`.

    An empty socket shows that the limit, or a late poll, has held the connection back. Otherwise
    the limit follows the rate. It at most doubles, since a shaper lets a first burst pass at once.
    """
    estimate = 2 * limit
    if not is_empty and duration > 0:
        estimate = min(estimate, int(drained_bytes * TARGET_DURATION / duration))
    return min(max(estimate, MIN_UNSENT_BYTES), MAX_UNSENT_BYTES)
