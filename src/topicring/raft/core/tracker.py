"""The leader's view of the whole group: quorums, reachability and log retention."""

from collections.abc import Callable
from operator import attrgetter

from topicring.model.ring import COPY_COUNT, Member, MemberId
from topicring.raft.core import rules
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import LeaseBound, Progress

# Entries kept in memory for a member that is behind, which saves it a fetch from the disk after a
# short outage. A reachable one gets `retention_bytes`, which follows from the memory budget.
_UNREACHABLE_RETENTION_BYTES = 8 << 20

_get_synced_index = attrgetter("synced_index")
_get_round = attrgetter("round")


class GroupTracker:
    def __init__(self, local: LocalState, now: float) -> None:
        self._local = local
        member = local.get_own_voter() or Member(local.id, local.peer, is_voter=False)
        self.own = Progress(member, 0, LeaseBound(), now)
        self.followers: dict[MemberId, Progress] = {}
        # A partition of `followers`, by `is_deferred`.
        self.active: dict[MemberId, Progress] = {}
        self.deferred: dict[MemberId, Progress] = {}
        self.voters: list[Progress] = []  # Those that count in any set of the latest configuration.
        self._voter_sets: list[tuple[list[Progress], int]] = []  # Each with its number of slots.
        # Until a recovery entry has committed, all of these form the only quorum.
        self.electors: list[Progress] = []

    def get_progress(self, member_id: MemberId) -> Progress | None:
        return self.own if member_id == self._local.id else self.followers.get(member_id)

    def update_members(self, lease: LeaseBound, now: float) -> list[Progress]:
        """Track each member until its removal commits. Return those that are no longer tracked.

        `lease` applies to members that were not tracked before.
        """
        log = self._local.log
        tracked: dict[MemberId, Progress] = {}
        for configuration in log.get_active_configurations():
            for member in configuration.members:
                progress = tracked.get(member.id) or self.get_progress(member.id)
                progress = progress or Progress(member, log.last_index, lease, now)
                progress.member = member
                tracked[member.id] = progress
        holder_ids = rules.get_lease_holder_ids(log)
        for member_id, progress in tracked.items():
            progress.can_hold_lease = member_id in holder_ids
        removed = [item for item in self.followers.values() if item.member.id not in tracked]
        voters = {voter_id: tracked[voter_id] for voter_id in log.configuration.get_voter_ids()}
        self.voters = list(voters.values())
        self._voter_sets = [
            ([voters[slot_id] for slot_id in slot_ids if slot_id in voters], len(slot_ids))
            for slot_ids in log.configuration.get_voter_sets()
        ]
        tracked.pop(self._local.id, None)
        self.followers = tracked
        self.partition_followers()
        return removed

    def partition_followers(self) -> None:
        self.active, self.deferred = {}, {}
        for member_id, follower in self.followers.items():
            (self.deferred if follower.is_deferred else self.active)[member_id] = follower

    def get_majority_index(self) -> int:
        if self.electors:
            return rules.get_recovered_index(self.electors)
        return self._get_quorum_value(_get_synced_index)

    def get_appended_index(self) -> int:
        """Return the highest index that a majority has in memory."""
        self.own.appended_index = self._local.log.last_index
        return self._get_quorum_value(attrgetter("appended_index"))

    def get_confirmed_round(self) -> int:
        return self._get_quorum_value(_get_round)

    def get_copied_index(self) -> int:
        return rules.get_copied_index(self.voters)

    def is_reachable(self, progress: Progress, now: float) -> bool:
        excess = now - progress.heard_at - self._local.timing.member_timeout
        return progress is self.own or (
            not progress.is_closed and (excess < 0 or excess < self._local.get_delay_allowance(now))
        )

    def has_reachable_majority(self, now: float) -> bool:
        if self.electors:
            return all(self.is_reachable(elector, now) for elector in self.electors)
        for voters, slot_count in self._voter_sets:
            if 2 * sum(self.is_reachable(voter, now) for voter in voters) <= slot_count:
                return False
        return True

    def has_reachable_copies(self, now: float) -> bool:
        names = set()
        for progress in self.voters:
            if self.is_reachable(progress, now):
                names.add(progress.member.peer.credential_name)
                if len(names) == COPY_COUNT:
                    return True
        return False

    def discount_silence(self, duration: float, now: float) -> None:
        """Exclude a stall of the leader's own event loop from the silence of the members."""
        for follower in self.followers.values():
            follower.heard_at = min(follower.heard_at + duration, now)

    def compute_trim_index(self, now: float) -> int:
        log, max_bytes = self._local.log, self._local.retention_bytes
        reachable_floor = log.find_suffix(max_bytes)
        unreachable_floor = log.find_suffix(min(max_bytes, _UNREACHABLE_RETENTION_BYTES))
        index = log.commit_index
        for follower in self.followers.values():
            if follower.synced_index < index:
                floor = reachable_floor if self.is_reachable(follower, now) else unreachable_floor
                index = min(index, max(follower.synced_index, floor))
        return index

    def _get_quorum_value(self, get_value: Callable[[Progress], int]) -> int:
        return min(
            [
                rules.get_majority_value(list(map(get_value, voters)), slot_count)
                for voters, slot_count in self._voter_sets
            ]
        )
