"""One phase of an election, from the candidate's side: the pre-vote or the vote."""

import math

from topicring.model.ring import MemberId, PeerInfo, generate_id
from topicring.protocol.raft_messages import Vote, VoteRequest
from topicring.protocol.raft_state import DiskTrust, ElectorEvidence, Tombstone, WatermarkEvidence
from topicring.raft.core import rules
from topicring.raft.core.local import LocalState
from topicring.raft.core.timing import Timing
from topicring.raft.core.voter_clocks import VoterClocks

_FIRST_RETRY_FRACTION = 0.1  # Of the heartbeat interval.
_RETRY_BACKOFF = 1.5


def build_vote(local: LocalState, request: VoteRequest, now: float) -> Vote:
    position = local.promised_position
    return Vote(
        term=local.term,
        campaign_id=request.campaign_id,
        peer=local.peer,
        has_copy=True,
        may_lack_entries=rules.may_lack_entries(position, local.lost_position, request.position),
        silence=local.get_silence(request.position, now),
        lease_horizon=local.get_lease_horizon(now),
        highest_deadline=rules.get_voted_deadline(
            local.highest_deadline, local.lease.confirmed_request > 0
        ),
        wall_time=local.get_wall_time(),
        watermark=WatermarkEvidence(local.id, local.lost_position),
        disk_trust=local.get_disk_trust(now),
        group_time=local.group_clock.read_time(now),
    )


def build_diskless_vote(
    request: VoteRequest,
    peer: PeerInfo,
    tombstone: Tombstone,
    timing: Timing,
    silence: float,
    watermark: WatermarkEvidence,
) -> Vote:
    """Return the vote of a peer without a copy, which may have confirmed any lease."""
    return Vote(
        term=0,
        campaign_id=request.campaign_id,
        peer=peer,
        has_copy=False,
        # A peer that has lost a fork has compared its copy with the candidate's log.
        may_lack_entries=tombstone.winner is None,
        silence=silence,
        lease_horizon=rules.add_drift(timing.max_lease_duration),
        highest_deadline=math.inf,
        wall_time=-math.inf,
        watermark=watermark,
        disk_trust=DiskTrust.DISPROVED,
    )


class Campaign:
    def __init__(self, local: LocalState, now: float, *, is_pre_vote: bool) -> None:
        self._local = local
        term = local.term + 1 if is_pre_vote else local.term
        group_time = local.group_clock.read_time(now)
        self._request = VoteRequest(
            term, generate_id(local.rng), is_pre_vote, *local.log.last_position, group_time
        )
        self._retry_interval = local.timing.heartbeat_interval * _FIRST_RETRY_FRACTION
        self._deferred_until = -math.inf
        self._started_at = now
        self.is_pre_vote = is_pre_vote
        # It ended the previous term without a lease, so only this term's leader can have given it
        # one. formal/release.pml checks this.
        self.released_id: MemberId | None = None
        self.retry_deadline = now
        self.votes: dict[MemberId, Vote] = {}
        self.lease_horizons: dict[MemberId, float] = {}  # On the local clock.
        self.clocks = VoterClocks(local)
        self.handle_vote(local.id, build_vote(local, self._request, now), now)

    def handle_vote(self, voter_id: MemberId, vote: Vote, now: float) -> None:
        if vote.campaign_id == self._request.campaign_id:
            self.votes[voter_id] = vote
            self.lease_horizons[voter_id] = now + rules.add_drift(vote.lease_horizon)
            if vote.group_time is not None:
                self.clocks.record_time(
                    voter_id, vote.peer.name, vote.group_time, self._started_at, now
                )
            if self.is_pre_vote and self.clocks.lacks_witness():
                names = {vote.peer.name for vote in self.votes.values()}
                if rules.has_slot_majority(self._local.log.configuration, names):
                    self.defer_requests(now)  # Another voter can show that one clock is only fast.

    def send_requests(self, now: float) -> None:
        if now < self.retry_deadline:
            return
        self.retry_deadline = now + self._retry_interval
        self._retry_interval *= _RETRY_BACKOFF
        local = self._local
        # The process that has a slot's peer now answers, under whichever id it has.
        names = {vote.peer.name for vote in self.votes.values()}
        for member in local.log.configuration.get_slots():
            if member.peer.name not in names:
                local.send_message(member.id, self._request)

    def defer_requests(self, now: float) -> None:
        """Let another candidate finish first. Only once, because that one may be unable to win."""
        if self._deferred_until == -math.inf:
            self._deferred_until = now + self._local.timing.heartbeat_interval
            self.retry_deadline = self._deferred_until

    def is_won(self, now: float) -> bool:
        if now < self._deferred_until or self._local.is_suspended:
            return False
        if not (self.is_pre_vote or self._local.is_hard_state_synced):
            return False  # The candidate's own vote is not on disk yet.
        if self._local.id not in self._get_counted_votes():
            return False
        return self._has_quorum() or self._can_recover(now)

    def get_electors(self) -> dict[MemberId, Vote]:
        """Return one vote of each peer with a slot; none if an ordinary quorum has voted."""
        if self._has_quorum():
            return {}
        names = {member.peer.name for member in self._local.log.configuration.get_slots()}
        votes = self._get_counted_votes()
        latest_ids = {vote.peer.name: member_id for member_id, vote in votes.items()}
        return {
            member_id: self.votes[member_id]
            for name, member_id in latest_ids.items()
            if name in names
        }

    def _get_counted_votes(self) -> dict[MemberId, Vote]:
        """Omit those that may be from memory snapshots, unless the vote will expire their ids."""
        ids = self.clocks.find_suspected_ids()
        if ids and self.is_pre_vote:
            ids -= self.clocks.find_expiring_ids({vote.peer.name for vote in self.votes.values()})
        return {voter_id: vote for voter_id, vote in self.votes.items() if voter_id not in ids}

    def _has_quorum(self) -> bool:
        """Only a voter leads after an ordinary election."""
        return self._local.get_own_voter() is not None and self._has_voted_quorum()

    def _has_voted_quorum(self) -> bool:
        votes = self._get_counted_votes()
        voter_ids = {voter_id for voter_id, vote in votes.items() if vote.has_copy}
        return rules.has_quorum(self._local.log.configuration, voter_ids)

    def _can_recover(self, now: float) -> bool:
        local, log, votes = self._local, self._local.log, self.get_electors().values()
        configuration, position = log.configuration, log.last_position
        electors = {
            vote.peer.name: ElectorEvidence(vote.may_lack_entries, vote.watermark, vote.disk_trust)
            for vote in votes
        }
        has_all_electors = rules.has_all_electors(configuration, electors)
        # A majority waits for the other votes, so that all peers get their slots in one step.
        if not has_all_electors and now < self._started_at + local.timing.heartbeat_interval:
            return False
        is_current = rules.has_published_configuration(log.last_index, local.get_published_index())
        if not (is_current and rules.can_win_recovery_election(configuration, position, electors)):
            can_confirm = rules.has_trusted_majority(configuration, electors, DiskTrust.UNCONFIRMED)
            if has_all_electors and not (is_current and can_confirm):
                local.lacked_evidence_at = now
            return False
        if not rules.have_one_host_leases_expired(log, local.peer, votes):
            return False
        # Voters that could hold an ordinary election get the time to do so. And unless the votes
        # are proof by themselves, a member with a newer log gets the time to contact the electors.
        is_delayed = self.is_pre_vote and (
            self._has_voted_quorum()
            or rules.list_small_sets(configuration)
            or not rules.can_elect_automatically(configuration, position, electors)
        )
        silence = min(vote.silence for vote in self.votes.values())
        return not is_delayed or silence >= local.timing.recovery_delay
