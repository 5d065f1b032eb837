"""Standby members: learners that no read needs, and that receive writes in batches.

The leader grants a standby member no lease. Once its last lease has expired, no commit waits for
it, and it is *deferred*: it gets one heartbeat in each `standby_interval`, with all new entries.
No safety rule depends on this: the commit rule still checks the lease of every member.

| A deferred member is served earlier | With |
|---|---|
| For an entry that is neither a write nor deferrable | The entries, and later their commit |
| Once it lacks `_MAX_BACKLOG_BYTES`, or half of its send window | The entries |
| While it is impaired, owes a reply or a sync, or needs a grant | Every heartbeat |
| While its status reports a read | Every append and commit: it is not deferred |
"""

import math
from collections.abc import Iterable

from topicring.model.ring import MemberId
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.raft.core.health import HealthEvaluator
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import Progress
from topicring.raft.core.tracker import GroupTracker

# Bounds the entries that all members keep in memory for a deferred one, and its delay on leaving.
_MAX_BACKLOG_BYTES = 1 << 20
_BACKLOG_CHECK_BYTES = 32 << 10


class StandbySchedule:
    def __init__(self, local: LocalState, tracker: GroupTracker, health: HealthEvaluator) -> None:
        self._local = local
        self._tracker = tracker
        self._health = health
        self.requested_ids: frozenset[MemberId] = frozenset()
        self._next_check_bytes = 0  # A value of `EntryLog.appended_bytes`.

    def update_members(self, now: float) -> list[Progress]:
        """Return the members that have entered or left deferral. Each needs a heartbeat."""
        tracker = self._tracker
        if not self.requested_ids and not any(f.is_standby for f in tracker.followers.values()):
            return []
        # A new id of a voting peer is about to take over its slot.
        voter_names = {
            slot.peer.name
            for configuration in self._local.log.get_active_configurations()
            for slot in configuration.get_slots()
        }
        changed = []
        for member_id, follower in tracker.followers.items():
            peer, lease = follower.member.peer, follower.lease
            follower.is_standby = (
                member_id in self.requested_ids
                and peer.version >= PROTOCOL_VERSION_7
                and peer.name not in voter_names
            )
            has_lease = now < lease.expiry or lease.deadline > -math.inf
            is_deferred = follower.is_standby and not (has_lease or follower.has_readers)
            if is_deferred is not follower.is_deferred:
                follower.is_deferred, follower.standby_deadline = is_deferred, math.inf
                changed.append(follower)
        if changed:
            tracker.partition_followers()
        return changed

    def take_due_heartbeats(self, now: float) -> list[Progress]:
        """Call at the start of each heartbeat interval."""
        due, interval, deferred = [], self._local.timing.standby_interval, self._tracker.deferred
        for position, follower in enumerate(deferred.values()):
            is_idle = (
                follower.round >= follower.heartbeat_round
                and not follower.is_urgent
                and follower.synced_index >= follower.stream.due_index
                and self._health.get_impairment(follower, now) is None
            )
            follower.has_been_idle = is_idle or (
                follower.has_been_idle and self._tracker.is_reachable(follower, now)
            )
            if is_idle:
                follower.heard_at = now  # It owes no reply, so it is not silent.
                follower.clock.wall_time = -math.inf  # An old reading would shorten the deadlines.
            if now >= follower.standby_deadline or not is_idle:
                due.append(follower)
            if not now < follower.standby_deadline < math.inf:
                # Each has its own phase, so that they neither apply nor merge together.
                phase = interval * position / len(deferred)
                follower.standby_deadline = now + interval - (now - phase) % interval
        return due

    def take_due_backlogs(self) -> Iterable[Progress]:
        """Call when the log has grown."""
        log = self._local.log
        if log.appended_bytes < self._next_check_bytes:
            return ()
        self._next_check_bytes = log.appended_bytes + _BACKLOG_CHECK_BYTES
        max_bytes = min(_MAX_BACKLOG_BYTES, self._local.retention_bytes // 4)
        return [
            follower
            for follower in self._tracker.deferred.values()
            # On a full link, a larger batch would arrive after the member's grant has expired.
            if log.count_bytes(follower.stream.due_index, log.last_index)
            >= min(max_bytes, follower.window.max_bytes // 2)
        ]
