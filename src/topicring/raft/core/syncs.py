"""Which members sync an entry at once. The others append it in memory, and sync in batches.

A commit and its copies need 3 of 5 voters. So a routine entry is synced by 3 followers that were
timely when all were last asked, and by the others only if it is late. No safety rule depends on the
selection: the leader counts only the syncs that were reported.
"""

import math

from topicring.model.ring import COPY_COUNT, VOTER_COUNT
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import Progress
from topicring.raft.core.tracker import GroupTracker

# After a selected disk has delayed an entry, all voters sync this many. So the selection delays
# less than 1% of the entries, however often disks are slow.
_BACKOFF_ENTRY_COUNT = 128
# A selection expires, because a disk may become slow without reaching the timeout.
_MAX_SELECTIVE_ENTRIES = 128
# If all disks or cores are slow, the timeout is this multiple of the usual time to durability.
_TIMEOUT_FACTOR = 3
_MAX_USUAL_DURATION = 0.05
_DURATION_WEIGHT = 0.125


class SyncSelector:
    def __init__(self, local: LocalState, tracker: GroupTracker) -> None:
        self._local = local
        self._tracker = tracker
        self.deadline = math.inf  # When the selected voters are late.
        self._selected: list[Progress] = []
        self._round_trip = 0.0  # The longest of the selected voters.
        self._may_select = False  # The last entry is durable, and all voters were asked to sync it.
        self._entry_time: float | None = None  # Of the last entry, until it is durable.
        self._unselective_time = -math.inf
        self._usual_duration = 0.0
        self._unselective_index = 0  # The last entry that all voters were asked to sync.
        self._late_index = 0
        self._backoff_index = 0

    def record_entry(self, index: int, is_routine: bool, now: float) -> None:
        if self._may_select:
            self._select_voters()
        self._may_select, self._entry_time = False, now
        is_expired = index > self._unselective_index + _MAX_SELECTIVE_ENTRIES
        if is_routine and self._selected and not is_expired:
            self.deadline = now + self._round_trip + self._get_timeout()
            for voter in self._selected:
                voter.sync_index = voter.selected_index = index
        else:
            self.request_all_syncs(now)

    def request_all_syncs(self, now: float) -> None:
        self.deadline, self._unselective_time = math.inf, now
        self._unselective_index = self._tracker.own.sync_index = self._local.log.last_index
        for follower in self._tracker.followers.values():
            follower.sync_index, follower.selected_index = self._unselective_index, 0

    def handle_timeout(self, now: float) -> list[Progress]:
        """Return the voters that must be asked to sync the last entry, or to report its append."""
        tracker, index = self._tracker, self._local.log.last_index
        self.deadline = math.inf
        if min(tracker.get_majority_index(), tracker.get_copied_index()) == index:
            # The entry waits for a lease holder, and not for a disk.
            return [voter for voter in self._selected if voter.synced_index < index]
        self._late_index = index
        self.request_all_syncs(now)
        return [voter for voter in tracker.voters if voter.synced_index < index]

    def record_durable_log(self, now: float) -> None:
        """Call when the last entry has become durable."""
        self.deadline = math.inf
        tracker, index = self._tracker, self._local.log.last_index
        if self._entry_time is not None:
            duration = min(now - self._entry_time, _MAX_USUAL_DURATION)
            self._usual_duration += _DURATION_WEIGHT * (duration - self._usual_duration)
            self._entry_time = None
        if index > self._unselective_index:
            return
        if any(voter.synced_index < self._late_index for voter in self._selected):
            self._backoff_index = index + _BACKOFF_ENTRY_COUNT
        self._selected = []
        is_regular = (
            len(tracker.voters) == VOTER_COUNT and not self._local.log.configuration.is_joint
        )
        self._may_select = index >= self._backoff_index and is_regular

    def _select_voters(self) -> None:
        """Select at the next entry: one that the leader has synced too needs only 2 followers."""
        tracker, deadline = self._tracker, self._unselective_time + self._get_timeout()
        synced = [
            voter
            for voter in tracker.voters
            # The leader is the busiest member, and its disk thread would wait for the GIL.
            if voter is not tracker.own
            and voter.synced_index >= self._unselective_index
            and voter.synced_at < deadline + voter.monitor.round_trip
        ]
        if len(synced) >= COPY_COUNT:
            self._selected = sorted(synced, key=lambda voter: voter.synced_at)[:COPY_COUNT]
            self._round_trip = max(voter.monitor.round_trip for voter in self._selected)

    def _get_timeout(self) -> float:
        return max(self._local.timing.selected_sync_timeout, _TIMEOUT_FACTOR * self._usual_duration)
