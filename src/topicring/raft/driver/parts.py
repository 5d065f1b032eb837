"""Fetches a long sequence of bytes from one member, in parts.

A part is sized to take a fraction of a second on the receiver's link. Its request is repeated after
a broken connection, so a transfer ends only when no part has arrived for a while.
"""

import asyncio
import math
from typing import TypeVar

from topicring.model.errors import UnavailableError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import CallError, Method
from topicring.runtime.environment import Runtime
from topicring.transport import bandwidth
from topicring.transport.endpoint import Endpoint

Request = TypeVar("Request")
Reply = TypeVar("Reply")

MIN_PART_BYTES = 32 << 10
MAX_PART_BYTES = 4 << 20
_PART_DURATION = 0.5
# Sending a part holds the source's event loop. So one exceeds this size only as far as the round
# trip requires for this rate.
_SMALL_PART_BYTES = 512 << 10
_TARGET_BYTES_PER_SECOND = 50 << 20
_MAX_PART_GROWTH = 8
_MAX_CONCURRENCY = 4
_MAX_COMPRESSED_BYTES_PER_SECOND = 20 << 20
_RECONNECT_DELAY = 0.2
# A transfer waits for its next part for as long as it has run, within these bounds.
MIN_STALL_TIMEOUT = 2.0
MAX_FIRST_STALL_TIMEOUT = 20.0  # After failed transfers, the minimum rises to this.
_MAX_STALL_TIMEOUT = 120.0


def compute_stall_timeout(elapsed: float, min_timeout: float) -> float:
    return min(max(elapsed, min_timeout), _MAX_STALL_TIMEOUT)


class PartFetcher:
    def __init__(
        self, runtime: Runtime, endpoint: Endpoint, source: PeerInfo, min_stall_timeout: float
    ) -> None:
        self.source = source
        self.max_bytes = MIN_PART_BYTES  # To request in the next part.
        self.byte_count = 0
        self.is_limited = bool(source.max_bandwidth or endpoint.local.max_bandwidth)
        self._runtime = runtime
        self._endpoint = endpoint
        self._min_stall_timeout = min_stall_timeout
        self._started_at = runtime.get_time()
        self._duration = self._round_trip = self._bytes_per_second = math.inf

    @property
    def elapsed(self) -> float:
        return self._runtime.get_time() - self._started_at

    @property
    def max_concurrency(self) -> int:
        """On a fast link, the threads and the encryption of both peers then work at once."""
        is_fast = self.max_bytes >= _SMALL_PART_BYTES and self._duration < _PART_DURATION / 2
        return _MAX_CONCURRENCY if is_fast else 1

    @property
    def is_slow(self) -> bool:
        """Whether the link, and not a core, limits the rate, so that compression gains time."""
        return self._bytes_per_second < _MAX_COMPRESSED_BYTES_PER_SECOND

    async def fetch_part(self, method: Method[Request, Reply], request: Request) -> Reply:
        """Ask again only after a connection has failed, so that no part is in flight twice."""
        timeout = compute_stall_timeout(self.elapsed, self._min_stall_timeout)
        sent_at, reason = self._runtime.get_time(), "the link is open, but a chunk does not pass"
        try:
            async with asyncio.timeout(timeout):
                while True:
                    try:
                        reply = await self._endpoint.call(self.source, method, request, 2 * timeout)
                        break
                    except CallError as error:
                        reason = str(error)
                    await asyncio.sleep(_RECONNECT_DELAY)
        except TimeoutError:
            raise UnavailableError(f"no data arrived for {timeout:.0f} s: {reason}") from None
        self._duration = max(self._runtime.get_time() - sent_at, 1e-6)
        self._round_trip = min(self._round_trip, self._duration)
        return reply

    def record_part(self, byte_count: int) -> None:
        """Size the next part from the last one, which had `byte_count` bytes."""
        self.byte_count += byte_count
        self._bytes_per_second = self.byte_count / max(self.elapsed, 1e-6)
        duration = _PART_DURATION
        if self.is_limited:
            round_trip = self._endpoint.get_round_trip(self.source) or 0.0
            duration = min(duration, max(bandwidth.PART_DURATION, 3 * round_trip))
        max_bytes = min(
            int(byte_count * min(duration / self._duration, _MAX_PART_GROWTH)),
            max(int(self._round_trip * _TARGET_BYTES_PER_SECOND), _SMALL_PART_BYTES),
        )
        self.max_bytes = min(max(max_bytes, MIN_PART_BYTES), MAX_PART_BYTES)
