"""The second clock: bounding elapsed time with another process's monotonic clock.

Take a frame that was sent at remote time `s` and received at local time `r`, before local time
`t`. For a request sent at remote time `S`, with `d` the largest drift:

    real time from the frame's sending to the request's   <= (S - s) / (1 - d)
    real time from the frame's sending to `t`             >= (t - r) / (1 + d)

Their difference bounds the real time from `t` to the request. Network delay and a stopped local
clock only loosen the bound. A stop of the remote clock would make it too low, so frames carry a
`CorrectedClock`, which includes all stops but those of its last MIN_STOP_GAP seconds. If the
sender had such a stop, the local clock had none in that time, and is right by itself.
"""

import math
import struct

from topicring.model.ring import MAX_CLOCK_DRIFT

# The kept samples span at least 7 s, so one of them precedes any lease that is still valid.
SAMPLE_INTERVAL = 1.0
SAMPLE_COUNT = 8
MAX_SAMPLE_AGE = 40.0
# The fault model: the seconds from the end of one host's clock stop to the start of another's.
# It must exceed the lease duration.
MIN_STOP_GAP = 5.0
MAX_UNVERIFIED_DURATION = MIN_STOP_GAP * (1 - MAX_CLOCK_DRIFT)
# After this step, each earlier sample gives a bound that is too large for any use.
_INVALIDATION_STEP = MAX_SAMPLE_AGE + 4 * MIN_STOP_GAP

_REMOTE_SCALE = 1 / (1 - MAX_CLOCK_DRIFT)
_LOCAL_SCALE = 1 / (1 + MAX_CLOCK_DRIFT)
_SAMPLE = struct.Struct("dd")  # (r, scaled r - scaled s)
_OLDER_SAMPLE_BYTES = (SAMPLE_COUNT - 1) * _SAMPLE.size


class CorrectedClock:
    """The time that this process sends: its monotonic time, plus all that it may have lost."""

    __slots__ = ("correction", "expiry", "verified_at")

    def __init__(self) -> None:
        self.correction = 0.0  # Covers every stop before `verified_at`.
        self.verified_at = -math.inf
        # From this time on, `invalidate_samples` must precede any request or PONG. Infinite until
        # the first link to another host, because no peer takes samples before that.
        self.expiry = math.inf

    def record_elapsed(self, now: float, elapsed: float | None) -> None:
        """Account for at most `elapsed` seconds from `verified_at` until `now`; None if unknown."""
        lost = math.inf if elapsed is None else elapsed - (now - self.verified_at)
        # After `expiry`, the host that measured `elapsed` may have stopped too. A large value
        # may come from an invalidated sample, and is then no bound.
        if not self.verified_at <= now < self.expiry or lost > MIN_STOP_GAP:
            self.invalidate_samples(max(now, self.verified_at))
        else:
            self.correction += max(lost, 0.0)
            self._set_verified_time(now)

    def invalidate_samples(self, now: float) -> None:
        """Account for stops of any length before `now`."""
        self.correction += _INVALIDATION_STEP
        self._set_verified_time(now)

    def _set_verified_time(self, now: float) -> None:
        self.verified_at, self.expiry = now, now + MAX_UNVERIFIED_DURATION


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

    def find_sample_time(self, before: float) -> float:
        """Return the local time of the newest sample that precedes `before`, or -inf."""
        times = (received_at for received_at, _ in _SAMPLE.iter_unpack(self._samples))
        return next((time for time in times if time < before), -math.inf)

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
