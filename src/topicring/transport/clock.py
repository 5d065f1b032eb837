"""The second clock: bounding elapsed time with another process's monotonic clock.

Take a frame that was sent at remote time `s` and received at local time `r`, before local time
`t`. For a request sent at remote time `S`, with `d` the largest drift:

    real time from the frame's sending to the request's   <= (S - s) / (1 - d)
    real time from the frame's sending to `t`             >= (t - r) / (1 + d)

Their difference bounds the real time from `t` to the request. Network delay and a stopped local
clock only loosen the bound. It assumes that the remote clock has not stopped since the sample.
"""

import math
import struct

from topicring.model.ring import MAX_CLOCK_DRIFT

# The kept samples span at least 7 s, so one of them precedes any lease that is still valid.
SAMPLE_INTERVAL = 1.0
SAMPLE_COUNT = 8
# Limits how far back the remote clock is assumed to have kept running.
MAX_SAMPLE_AGE = 40.0

_REMOTE_SCALE = 1 / (1 - MAX_CLOCK_DRIFT)
_LOCAL_SCALE = 1 / (1 + MAX_CLOCK_DRIFT)
_SAMPLE = struct.Struct("dd")  # (r, scaled r - scaled s)
_OLDER_SAMPLE_BYTES = (SAMPLE_COUNT - 1) * _SAMPLE.size


class RemoteClock:
    """Samples of the clock of one remote process."""

    __slots__ = ("_samples", "next_sample_time")

    def __init__(self) -> None:
        self.next_sample_time = -math.inf
        self._samples = b""  # Newest first. Packed, because on a quiet link every frame adds one.

    def add_sample(self, sent_at: float, received_at: float) -> None:
        offset = received_at * _LOCAL_SCALE - sent_at * _REMOTE_SCALE
        self._samples = _SAMPLE.pack(received_at, offset) + self._samples[:_OLDER_SAMPLE_BYTES]
        self.next_sample_time = received_at + SAMPLE_INTERVAL

    def bound_age(self, local_time: float, sent_at: float) -> float | None:
        """Bound the real seconds from `local_time` until remote time `sent_at`, from above."""
        # A later sample with a larger offset may mean that the remote clock stopped for a while.
        # Using the largest offset adds that time back.
        largest_offset = -math.inf
        for received_at, offset in _SAMPLE.iter_unpack(self._samples):
            if offset > largest_offset:
                largest_offset = offset
            # Strictly before: on a stopped local clock, an equal reading may be a later event.
            if received_at < local_time:
                if local_time - received_at > MAX_SAMPLE_AGE:
                    return None
                age = sent_at * _REMOTE_SCALE - local_time * _LOCAL_SCALE + largest_offset
                return max(age, 0.0)
        return None
