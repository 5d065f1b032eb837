"""`--max-bandwidth`: the sender of a copy keeps to its own limit and to the receiver's.

Each peer publishes its limit in its `PeerInfo`. Only the sender knows how fast the range is being
written, and a copy that is slower than that would never end.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

import msgspec

from topicring.model.ring import PeerInfo
from topicring.runtime.environment import Runtime
from topicring.transport.dispatch import encode_body

# A limited copy's parts last about this long, so that they build no queue ahead of a heartbeat.
# The time since the last part counts toward the next one, up to the same duration.
PART_DURATION = 0.1
# Whatever the limits, a copy runs at this rate, and at this multiple of the log's.
MIN_BYTES_PER_SECOND = 16_000
MIN_LOG_RATE_RATIO = 2.0
LOG_RATE_WINDOW = 2.0
MAX_LOG_RATE_WINDOW = 60.0  # An older sample is of an earlier copy.


def get_limit(peer: PeerInfo) -> float:
    return peer.max_bandwidth or math.inf


class BandwidthLimiter:
    def __init__(self, runtime: Runtime, local: PeerInfo) -> None:
        self.count_log_bytes: Callable[[], int] = lambda: 0  # All that the replica has appended.
        self.limit = get_limit(local)
        self._get_time = runtime.get_time
        self._busy_until = -math.inf
        self._finish_times: dict[object, float] = {}  # Of each copy's last part.
        self._log_sample = -math.inf, 0
        self._log_rate = 0.0

    def reserve_bytes(self, copy_id: object, receiver_limit: float, byte_count: int) -> float:
        """Return the seconds until the limits have allowed `byte_count` more bytes of a copy."""
        now = self._get_time()
        earliest = now - PART_DURATION
        self._finish_times = {key: at for key, at in self._finish_times.items() if at > earliest}
        start = self._finish_times.get(copy_id, earliest)
        busy_until = max(self._busy_until, earliest) + byte_count / self.limit
        min_rate = max(MIN_BYTES_PER_SECOND, MIN_LOG_RATE_RATIO * self._measure_log_rate(now))
        finish = max(busy_until, start + byte_count / receiver_limit)
        finish = self._finish_times[copy_id] = min(finish, start + byte_count / min_rate)
        self._busy_until = max(self._busy_until, min(busy_until, finish))
        return max(finish - now, 0.0)

    def delay_reply(self, reply: Awaitable[object], receiver: PeerInfo) -> Awaitable[object]:
        if self.limit == math.inf and not receiver.max_bandwidth:
            return reply
        return self._wait_for_turn(reply, receiver)

    async def _wait_for_turn(self, reply: Awaitable[object], receiver: PeerInfo) -> msgspec.Raw:
        body = encode_body(await reply)
        await asyncio.sleep(self.reserve_bytes(receiver.name, get_limit(receiver), len(body)))
        return msgspec.Raw(body)

    def _measure_log_rate(self, now: float) -> float:
        sample_time, sampled_count = self._log_sample
        if (duration := now - sample_time) >= LOG_RATE_WINDOW:
            self._log_sample = now, self.count_log_bytes()
            byte_count = self._log_sample[1] - sampled_count
            self._log_rate = byte_count / duration if duration < MAX_LOG_RATE_WINDOW else 0.0
        return self._log_rate
