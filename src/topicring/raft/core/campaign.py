"""One phase of an election, from the candidate's side: the pre-vote or the vote."""

import math

from topicring.model.ring import MemberId, generate_id
from topicring.raft.core import rules
from topicring.raft.core.local import LocalState
from topicring.raft.core.messages import Vote, VoteRequest

_FIRST_RETRY_FRACTION = 0.1  # Of the heartbeat interval.
_RETRY_BACKOFF = 1.5


def build_vote(local: LocalState, campaign_id: int, now: float) -> Vote:
    return Vote(
        local.term,
        campaign_id,
        local.incarnation,
        local.is_recovering,
        local.get_lease_horizon(now),
        rules.get_voted_deadline(local.highest_deadline, local.lease.confirmed_request > 0),
        local.get_wall_time(),
    )


class Campaign:
    def __init__(
        self, local: LocalState, pre_votes: dict[MemberId, Vote] | None, now: float
    ) -> None:
        """Start a pre-vote if `pre_votes` is None, and otherwise the vote that follows it."""
        self._local = local
        self._id = generate_id(local.rng)
        self._pre_votes = pre_votes
        self._retry_interval = local.timing.heartbeat_interval * _FIRST_RETRY_FRACTION
        self._deferred_until = -math.inf
        self.is_pre_vote = pre_votes is None
        self.retry_deadline = now
        self.votes: dict[MemberId, Vote] = {}
        self.lease_horizons: dict[MemberId, float] = {}  # On the local clock.
        self.handle_vote(local.id, build_vote(local, self._id, now), now)

    def handle_vote(self, voter_id: MemberId, vote: Vote, now: float) -> None:
        if vote.campaign_id == self._id:
            self.votes[voter_id] = vote
            self.lease_horizons[voter_id] = now + rules.add_drift(vote.lease_horizon)

    def send_requests(self, now: float) -> None:
        if now < self.retry_deadline:
            return
        self.retry_deadline = now + self._retry_interval
        self._retry_interval *= _RETRY_BACKOFF
        local = self._local
        term = local.term + 1 if self.is_pre_vote else local.term
        request = VoteRequest(term, self._id, self.is_pre_vote, *local.log.last_position)
        for voter_id in local.get_voter_ids():
            if voter_id not in self.votes:
                local.send_message(voter_id, request)

    def defer_requests(self, now: float) -> None:
        """Let another candidate finish first. Only once, because that one may be unable to win."""
        if self._deferred_until == -math.inf:
            self._deferred_until = now + self._local.timing.heartbeat_interval
            self.retry_deadline = self._deferred_until

    def is_won(self, now: float) -> bool:
        if now < self._deferred_until:
            return False
        if not (self.is_pre_vote or self._local.is_hard_state_synced):
            return False  # The candidate's own vote is not on disk yet.
        return self._has_majority() or self.is_unanimous()

    def is_unanimous(self) -> bool:
        voter_ids = self._local.get_voter_ids()
        if any(voter_id not in self.votes for voter_id in voter_ids):
            return False
        return self._pre_votes is None or all(
            rules.is_vote_stable(self.votes[voter_id], self._pre_votes.get(voter_id))
            for voter_id in voter_ids
        )

    def _has_majority(self) -> bool:
        # A leader counts itself in later quorums, so a recovering candidate needs all voters.
        if not rules.is_counted_in_quorum(self._local.is_recovering):
            return False
        voter_ids = {
            voter_id
            for voter_id, vote in self.votes.items()
            if rules.is_counted_in_quorum(vote.is_recovering)
        }
        return rules.has_quorum(self._local.log.configuration, voter_ids)
