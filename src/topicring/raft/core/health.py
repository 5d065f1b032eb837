"""The one definition of health, which leases, placement, routing and `status` all use.

A member is healthy while it appends and syncs about as fast as its group, and links to it can be
opened. Every write waits for every lease holder, so only a healthy member gets a lease.

The judgement is relative. Each delay is measured from the moment at which a voter majority had
synced the entry, and while half of the members are impaired, the cause is taken to be general: a
member that delays writes is then not renewed, but none is blamed, revoked or replaced. For late
entries, the same holds while the leader's own host has no spare CPU. A member may take longer
by as much as it is farther from the leader than that majority.
"""

import math
import statistics
from collections import defaultdict

from topicring.model.impairment import Impairment
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import Progress
from topicring.raft.core.tracker import GroupTracker

# A member gets additional time for large entries: what they take at this share of the median rate
# of its region's followers, and at most what they take at MIN_BYTES_PER_SECOND.
MIN_BYTES_PER_SECOND = 1 << 20
_MIN_RATE_SHARE = 1 / 4
_MAX_APPEND_TIME = 2.0
_MAX_SYNC_TIME = 20.0  # A checkpoint may be ahead of the entries.
_HUNG_WRITE_AGE = 10.0


class HealthEvaluator:
    def __init__(self, local: LocalState, tracker: GroupTracker, now: float) -> None:
        self._local = local
        self._tracker = tracker
        self.general_overload_end = -math.inf
        self._election_time = now
        self._majority_index = 0
        self._majority_time = now  # When a voter majority had synced `_majority_index`.
        self._allowances: dict[Progress, float] = {}  # For the members' distances.
        self._min_rates: dict[str, float] = {}  # In bytes a second, by region.

    def get_impairment(self, progress: Progress, now: float) -> Impairment | None:
        """Return None if the member is healthy."""
        if self._is_catching_up(progress):
            return Impairment.CATCHING_UP
        monitor = progress.monitor
        return monitor.impairment or (
            Impairment.SLOW_APPENDS if monitor.is_append_late(now) else None
        )

    def may_share_black_hole(self, progress: Progress, now: float) -> bool:
        """Return whether a new leader should withhold a lease because of the member's host.

        Only a large entry would show that the member shares a reported black hole. That entry waits
        for the inherited leases, and would then wait for this member's too.
        """
        if now > self._election_time + 2 * self._local.timing.lease_duration:
            return False
        host = progress.member.peer.host
        return host != self._tracker.own.member.peer.host and any(
            other.member.peer.host == host and other.monitor.link_fault is Impairment.MTU_BLACK_HOLE
            for other in self._tracker.followers.values()
        )

    def record_majority(self, index: int, now: float) -> None:
        if index > self._majority_index:
            self._majority_index, self._majority_time = index, now
            for follower in self._tracker.active.values():
                self.monitor_append(follower, now)

    def monitor_append(self, follower: Progress, now: float) -> None:
        majority_index, stream = self._majority_index, follower.stream
        if follower.is_deferred:
            majority_index = min(majority_index, stream.due_index)
        if follower.monitor.append_index or follower.appended_index >= majority_index:
            return
        local = self._local
        missing_bytes = local.log.count_bytes(follower.appended_index, majority_index)
        min_rate = self._min_rates.get(follower.member.peer.region, MIN_BYTES_PER_SECOND)
        transfer_time = min(missing_bytes / min_rate, _MAX_APPEND_TIME)
        start_time = max(self._majority_time, stream.due_time)
        start_time += transfer_time + local.get_delay_allowance(now)
        allowance = self._allowances.get(follower, follower.monitor.distance)
        follower.monitor.expect_append(majority_index, start_time, allowance, local.timing.max_lag)

    def get_own_delay(self) -> float:
        """Return the delay that most round trips have gained, which points to the leader."""
        delays = [
            follower.monitor.get_added_delay() for follower in self._tracker.followers.values()
        ]
        return statistics.median_low(delays) if delays else 0.0

    def update_impairments(self, now: float) -> None:
        """Call before each heartbeat, which tells each member its impairment."""
        local, tracker = self._local, self._tracker
        tracker.own.monitor.reported_impairment = local.reported_impairment
        tracker.own.monitor.write_age = local.observe_write_age(now)
        members = [tracker.own, *tracker.followers.values()]
        self._update_allowances()
        self._update_min_rates()
        faults = {}
        for progress in members:
            self._monitor_sync(progress, now)
            faults[progress] = self._find_fault(progress, now)
        reachable = [progress for progress in members if tracker.is_reachable(progress, now)]
        is_minority = 2 * sum(faults[progress] is not None for progress in reachable) < len(
            reachable
        )
        # Probe peers have confirmed a link fault, which can also make all other members seem late.
        hosts = {progress.member.peer.host for progress in reachable}
        faulty_hosts = {
            progress.member.peer.host for progress in reachable if progress.monitor.link_fault
        }
        for progress in members:
            impairment = faults[progress] if is_minority else None
            if 2 * len(faulty_hosts) < len(hosts) or len(faulty_hosts) == 1 < len(hosts):
                impairment = impairment or progress.monitor.link_fault
            if now < self.general_overload_end and _may_be_load(impairment, progress):
                impairment = None
            is_impaired = impairment is not None or self._is_catching_up(progress)
            progress.monitor.record_impairment(impairment, is_impaired, now)
        local.impairment = tracker.own.monitor.impairment

    def _update_allowances(self) -> None:
        own, followers = self._tracker.own, self._tracker.followers.values()
        distances = {follower: self._get_distance(follower) for follower in followers}
        voter_distances = [
            0.0 if voter is own else distances[voter] for voter in self._tracker.voters
        ]
        majority_distance = statistics.median_high(voter_distances or [0.0])
        self._allowances = {
            follower: max(0.0, distance - majority_distance)
            for follower, distance in distances.items()
        }

    def _update_min_rates(self) -> None:
        """Only a region's members are comparable, since distance also lowers the rate of TCP."""
        rates = defaultdict(list)
        for follower in self._tracker.active.values():
            rates[follower.member.peer.region].append(follower.monitor.delivery_rate)
        self._min_rates = {
            region: max(_MIN_RATE_SHARE * statistics.median_low(values), MIN_BYTES_PER_SECOND)
            for region, values in rates.items()
        }

    def _get_distance(self, follower: Progress) -> float:
        """A throttled process can delay every reply alike, so its region's distance applies."""
        monitor = follower.monitor
        if not monitor.is_lagging and monitor.reported_impairment is not Impairment.CPU_STARVED:
            return monitor.distance
        region = follower.member.peer.region
        distances = [
            other.monitor.distance
            for other in self._tracker.followers.values()
            if other.member.peer.region == region
        ]
        return min(distances)

    def _is_catching_up(self, progress: Progress) -> bool:
        return progress is not self._tracker.own and (
            progress.is_closed
            or progress.monitor.is_catching_up
            or progress.stream.next_index <= self._local.log.base_index  # It needs a snapshot.
        )

    def _find_fault(self, progress: Progress, now: float) -> Impairment | None:
        if link_fault := progress.monitor.link_fault:
            return link_fault
        if self._is_catching_up(progress):
            return None
        # First, because a slow disk delays appends too, once the memory for entries is full.
        if progress.monitor.is_disk_slow(now):
            return Impairment.SLOW_DISK
        return Impairment.SLOW_APPENDS if progress.monitor.is_append_late(now) else None

    def _monitor_sync(self, progress: Progress, now: float) -> None:
        local, timing, index = self._local, self._local.timing, self._majority_index
        if not self._tracker.is_reachable(progress, now):
            progress.monitor.cancel_sync()  # Silence says nothing about its disk.
            return
        if progress is self._tracker.own:
            progress.monitor.check_sync(progress.synced_index, now, is_disk_busy=True)
        else:
            # A slow leader or link also delays a sync. A slow disk takes at most two writes for it.
            is_disk_busy = 2 * progress.monitor.write_age >= timing.max_sync_lag
            progress.monitor.check_sync(progress.synced_index, progress.heard_at, is_disk_busy)
            index = min(index, progress.appended_index)
        if progress.member.is_voter and progress.synced_index < progress.sync_index:
            index, delay = min(index, progress.sync_index), 0.0
        else:  # The next message starts a deferred sync, and the one after it reports it.
            delay = timing.deferred_sync_delay + 2 * local.heartbeat_interval
        if progress.synced_index < index:
            byte_count = local.log.count_bytes(progress.synced_index, index)
            delay += min(byte_count / MIN_BYTES_PER_SECOND, _MAX_SYNC_TIME)
            deadline = now + delay + timing.max_sync_lag + local.get_delay_allowance(now)
            progress.monitor.expect_sync(index, deadline)


def _may_be_load(impairment: Impairment | None, progress: Progress) -> bool:
    if impairment is Impairment.SLOW_DISK:
        return progress.monitor.write_age < _HUNG_WRITE_AGE
    return impairment is Impairment.SLOW_APPENDS
