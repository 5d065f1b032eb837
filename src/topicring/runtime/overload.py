"""The shed level: the share of reads that a peer asks not to receive.

A peer derives its level from the lag of its own event loop, and reports it in every reply. Lag
rises when the process is saturated and when it waits for a core, but not with network latency or
with the failure of another peer. A peer that lags without shedding reports a *lag level* instead,
by which coordinators steer their calls to other hosts. A busy host has one too, because Linux may
wake a process on time and then give it only a small share of a core. An entry peer also sheds by
the lag of the ranges that it calls (`range_lag.py`). See coordinator/README.md.
"""

import asyncio
import bisect
import math

from topicring.model.errors import OverloadedError
from topicring.runtime.environment import Runtime
from topicring.runtime.lag import HostLoadMeter
from topicring.runtime.range_lag import RangeLagController

# Levels fit the byte that a reply's header has for them. No peer reaches this one.
LEVEL_COUNT = 256

# Requests trigger the samples, so an idle peer never wakes for them.
REQUESTS_PER_SAMPLE = 16
SAMPLE_INTERVAL = 0.025
# While the lag lasts, a sample follows about this many requests, within these intervals. A fixed
# rate would double the wake-ups of many small peers just when their host has no CPU for them.
REQUESTS_PER_REPEATED_SAMPLE = 4
MAX_SAMPLE_INTERVAL = 0.3
TARGET_LAG = 0.012
# Shedding starts once the loop has been late for this much longer than it has been on time.
ONSET_DURATION = 0.55
# One stall counts for at most this duration and this lag, however long it lasts.
MAX_SAMPLE_DURATION = 0.1
MAX_SAMPLE_LAG = 6 * TARGET_LAG
PERSISTENT_WEIGHT = 0.05
# The recent lag reacts before the persistent lag, which damps oscillation.
RECENT_LAG_LIMIT = 2 * TARGET_LAG
RECENT_WEIGHT = 0.4
SEVERE_LAG = 4 * TARGET_LAG
MAX_READ_LAG = 0.25
# A peer reports this multiple of its admitted share. Peers that are about equally overloaded then
# refuse a read only at its entry, where no work has been spent on it.
REPORTED_SHARE_FACTOR = 8
# A saturated peer may not reply for seconds, so its report decays instead of expiring at once.
REPORT_DOUBLING_TIME = 1.0
# Reported levels up to MAX_LAG_LEVEL are lag levels: 1 at this lag, and 1 more for each doubling.
# Release 0.5 takes them for shed levels, of at most 2%.
MIN_REPORTED_LAG = 0.003
MAX_LAG_LEVEL = 5
TARGET_LAG_LEVEL = 3  # Of TARGET_LAG.
# The lag level is at least 1, and then 2, from these busy shares of the host.
LAG_LEVEL_BUSY_SHARES = 0.75, 0.875
HOST_LOAD_PERIOD = 2.0
# A coordinator hears from one host only every few seconds, so it forgets one level in this time.
LAG_LEVEL_LIFETIME = 15.0
# For this long after the network was congested, late replies are blamed on that. A connection that
# has lost packets can take a second to recover.
CONGESTION_LIFETIME = 2.0


class OverloadMonitor:
    def __init__(self, runtime: Runtime) -> None:
        self.shed_level = 0  # From this peer's own lag.
        self.range_lag = RangeLagController()
        self.reported_level = 0  # For the reads that other peers send to it.
        self.lag_level = 0  # As of the last sample.
        self.has_remote_peers = False  # Whether any link has led to another host.
        self.client_bytes = 0  # To and from HTTP clients on other hosts, since the start.
        self.host_load = HostLoadMeter(runtime, HOST_LOAD_PERIOD)
        # The nonzero levels of other peers by name, each with its time of receipt.
        self.reports: dict[str, tuple[int, float]] = {}
        # By remote host, the time at which the last lag level is forgotten.
        self.lag_expiries: dict[str, float] = {}
        self._prune_time = self._congestion_expiry = -math.inf
        self._runtime = runtime
        self._request_count = 0  # Since the timer was last armed.
        self._due_time: float | None = None  # Of the sampling timer, if it is armed.
        self._interval = SAMPLE_INTERVAL  # Of that timer.
        self._sample_time = -math.inf
        self.recent_lag = 0.0  # Like `loop_lag`, but it stays after the last sample.
        self._persistent_lag = 0.0
        self._sustained_lag = 0.0
        self._late_duration = 0.0

    @property
    def loop_lag(self) -> float:
        """The mean of the last few samples, in seconds; 0 after a second without a sample."""
        return self.recent_lag if self._runtime.get_time() < self._sample_time + 1 else 0.0

    @property
    def sustained_lag(self) -> float:
        """Like `loop_lag`, but of about 20 samples, of which none counts above TARGET_LAG."""
        return self._sustained_lag if self.loop_lag else 0.0

    def has_spare_capacity(self) -> bool:
        """Optional work waits for this, so that it stops before any read is shed."""
        return self.loop_lag <= TARGET_LAG / 2

    def is_lagging(self) -> bool:
        return self.loop_lag > TARGET_LAG

    def record_congestion(self, now: float) -> None:
        self._congestion_expiry = now + CONGESTION_LIFETIME

    def is_network_congested(self) -> bool:
        return self._runtime.get_time() < self._congestion_expiry

    def is_congested(self) -> bool:
        """Return whether an overload makes replies late, so that further calls would add to it."""
        return self.is_network_congested() or self.is_lagging() or self.compute_range_level() > 0

    def compute_range_level(self) -> int:
        """Return the shed level that the lag of the called ranges calls for."""
        if not self.range_lag.waits:
            return 0
        return compute_level(self.range_lag.compute_admitted_share(self._runtime.get_time()))

    def compute_entry_level(self) -> int:
        """Return the shed level for the requests that enter at this peer."""
        return max(self.shed_level, self.compute_range_level())

    def is_lag_severe(self) -> bool:
        """One stall is not enough, however long it lasts."""
        return self._late_duration > MAX_SAMPLE_DURATION and self.loop_lag > SEVERE_LAG

    def is_lag_level_current(self) -> bool:
        return self._runtime.get_time() < self._sample_time + LAG_LEVEL_LIFETIME

    def count_request(self) -> None:
        self._request_count += 1
        if self._due_time is not None:
            # Under overload each loop iteration is longer than the last, so its end is too late.
            if self._runtime.get_time() > self._due_time + SAMPLE_INTERVAL:
                self._take_sample(self._due_time)
        elif self._request_count >= REQUESTS_PER_SAMPLE:
            self._arm_timer()

    def request_sample(self) -> None:
        if self._due_time is None:
            self._arm_timer()

    def admit_remote_read(self) -> None:
        """Refuse the backlog that was sent before the reports arrived, so that leases survive."""
        if self._due_time is None and self._request_count < REQUESTS_PER_SAMPLE:
            self._request_count += 1
            return
        self.count_request()
        if self._persistent_lag > TARGET_LAG and self._due_time is not None:
            lag = self._runtime.get_time() - self._due_time
            if lag > MAX_READ_LAG:
                raise OverloadedError(f"the event loop lags by {1000 * lag:.0f} ms")

    def record_report(self, name: str, host: str | None, level: int, now: float) -> None:
        """`host` is None for this one, whose peers all wait for the same cores."""
        if level > MAX_LAG_LEVEL:
            self.reports[name] = level, now
        elif self.reports:
            self.reports.pop(name, None)
        if host is None:
            return
        if level:
            self.lag_expiries[host] = now + min(level, MAX_LAG_LEVEL) * LAG_LEVEL_LIFETIME
        else:
            self.lag_expiries.pop(host, None)
        if now > self._prune_time:
            self._prune_time = now + LAG_LEVEL_LIFETIME
            self.lag_expiries = {key: time for key, time in self.lag_expiries.items() if time > now}

    def estimate_lag_level(self, host: str) -> float:
        if (expiry := self.lag_expiries.get(host)) is None:
            return 0.0
        return max(expiry - self._runtime.get_time(), 0.0) / LAG_LEVEL_LIFETIME

    def record_late_call(self, name: str, now: float) -> None:
        """A shedding peer that stops replying gets no more reads until its next report."""
        if name in self.reports:
            self.reports[name] = LEVEL_COUNT - 1, now

    def find_shedding_names(self, priority: int, now: float) -> list[str]:
        """Return the peers that have asked not to receive a read of `priority`."""
        names = []
        for name, (level, report_time) in list(self.reports.items()):
            growth = math.exp2(min((now - report_time) / REPORT_DOUBLING_TIME, LEVEL_COUNT))
            decayed_level = LEVEL_COUNT - (LEVEL_COUNT - level) * growth
            if decayed_level <= 0:
                del self.reports[name]
            elif priority < decayed_level:
                names.append(name)
        return names

    def _arm_timer(self, interval: float = SAMPLE_INTERVAL) -> None:
        self._request_count, self._interval = 0, interval
        self._due_time = due_time = self._runtime.get_time() + interval
        asyncio.get_running_loop().call_later(interval, self._handle_timer, due_time)

    def _handle_timer(self, due_time: float) -> None:
        self._due_time = None
        self._take_sample(due_time)
        if self._late_duration or self._persistent_lag > TARGET_LAG / 2:
            interval = self._interval * REQUESTS_PER_REPEATED_SAMPLE / max(self._request_count, 1)
            self._arm_timer(min(max(interval, SAMPLE_INTERVAL), MAX_SAMPLE_INTERVAL))

    def _take_sample(self, due_time: float) -> None:
        now = self._runtime.get_time()
        if self._sample_time > max(due_time, now - SAMPLE_INTERVAL):
            return  # A request has just sampled this delay.
        lag = max(0.0, now - due_time)
        duration = min(now - self._sample_time, self._interval + lag, MAX_SAMPLE_DURATION)
        late_duration = self._late_duration + (duration if lag > TARGET_LAG else -duration)
        self._late_duration = min(max(late_duration, 0.0), 2 * ONSET_DURATION)
        self._sample_time = now
        self.recent_lag += RECENT_WEIGHT * (lag - self.recent_lag)
        capped_lag = min(lag, MAX_SAMPLE_LAG)
        weight = PERSISTENT_WEIGHT * math.sqrt(self._interval / SAMPLE_INTERVAL)
        self._persistent_lag += weight * (capped_lag - self._persistent_lag)
        self._sustained_lag += weight * (min(lag, TARGET_LAG) - self._sustained_lag)
        share = 1.0
        if self._late_duration > ONSET_DURATION:
            share = compute_admitted_share(self._persistent_lag, self.recent_lag)
        self.shed_level = compute_level(share)
        lag_level = int(self._persistent_lag / MIN_REPORTED_LAG).bit_length()
        # Many peers may share one host, so they read its counters only once it seems to be busy.
        if self.has_remote_peers or self.lag_level or lag > MIN_REPORTED_LAG:
            busy_share = self.host_load.get_busy_share(now)
            lag_level = max(lag_level, bisect.bisect(LAG_LEVEL_BUSY_SHARES, busy_share))
        self.lag_level = lag_level
        self.reported_level = max(compute_level(REPORTED_SHARE_FACTOR * share), lag_level)


def compute_level(admitted_share: float) -> int:
    return max(0, LEVEL_COUNT - math.ceil(LEVEL_COUNT * admitted_share))


def compute_admitted_share(persistent_lag: float, recent_lag: float) -> float:
    """No term accumulates, so peers that share a CPU agree, and shedding ends with the lag."""
    if persistent_lag <= TARGET_LAG:
        return 1.0
    return (TARGET_LAG / persistent_lag) ** 2 / max(1.0, recent_lag / RECENT_LAG_LIMIT)
