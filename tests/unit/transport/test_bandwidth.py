"""The arithmetic of `--max-bandwidth`."""

import math
from types import SimpleNamespace

import pytest

from topicring.model.ring import PeerInfo
from topicring.transport.bandwidth import BandwidthLimiter

PART_BYTES = 32_000


def measure_rates(own_limit, receiver_limits, log_rate=0):
    """Return the rate of each receiver, which asks for its next part when it has the last."""
    clock = SimpleNamespace(now=0.0)
    runtime = SimpleNamespace(get_time=lambda: clock.now)
    limiter = BandwidthLimiter(runtime, PeerInfo("a", "", "", "", max_bandwidth=own_limit))
    limiter.count_log_bytes = lambda: int(log_rate * clock.now)
    due_times, byte_counts = [0.0] * len(receiver_limits), [0] * len(receiver_limits)
    while min(due_times) < 200:
        clock.now = min(due_times)
        index = due_times.index(clock.now)
        delay = limiter.reserve_bytes(index, receiver_limits[index], PART_BYTES)
        due_times[index] += delay + 0.02
        byte_counts[index] += PART_BYTES
    return [byte_count / 200 for byte_count in byte_counts]


@pytest.mark.parametrize(
    ("own_limit", "receiver_limits", "log_rate", "expected"),
    [
        (600_000, [math.inf], 0, [600_000]),
        (600_000, [math.inf] * 3, 0, [200_000] * 3),
        (600_000, [100_000, math.inf], 0, [100_000, 500_000]),
        (0, [100_000, 300_000], 10_000, [100_000, 300_000]),
        (100_000, [math.inf] * 2, 200_000, [400_000] * 2),
        (32_000, [math.inf] * 8, 0, [16_000] * 8),
    ],
)
def test_copies_share_the_limit_but_outrun_the_log(own_limit, receiver_limits, log_rate, expected):
    assert measure_rates(own_limit, receiver_limits, log_rate) == pytest.approx(expected, rel=0.05)
