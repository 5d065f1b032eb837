"""Answers for the groups that list this peer, although it has no copy: its disk was lost.

Such a vote counts in no majority. It only tells a candidate, which needs the answer of every peer
with a slot, that this peer has no newer log. So it needs no stored term.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from topicring.model.ring import GroupId, MemberId, PeerInfo, generate_id
from topicring.protocol.raft_messages import Append, Stamp, VoteRequest
from topicring.protocol.raft_methods import SEND_MESSAGE, Envelope
from topicring.protocol.raft_state import WatermarkEvidence
from topicring.raft.core import rules
from topicring.raft.core.campaign import build_diskless_vote
from topicring.raft.core.silence import NewestCandidate
from topicring.raft.driver.tombstones import TombstoneStore
from topicring.raft.driver.watermark import decode_watermark
from topicring.replica.context import ReplicaContext
from topicring.storage.disk import Identity

# Longer than the pause between two campaigns of one candidate.
_VOTE_LIFETIME = 15.0


@dataclass(slots=True)
class _GroupState:
    member_id: MemberId  # Names one copy at most.
    newest_candidate: NewestCandidate
    leader_heard_at: float  # At first, the time of the group's first message.
    vote_time: float = -math.inf


class DisklessVoter:
    def __init__(
        self,
        context: ReplicaContext,
        tombstones: TombstoneStore,
        lacks_copy: Callable[[GroupId], bool],
        on_invitation: Callable[[], None],
    ) -> None:
        # Set once a leader has given this peer a slot, because no quorum exists without it.
        self.invitation: Identity | None = None
        self._context = context
        self._tombstones = tombstones
        self._lacks_copy = lacks_copy
        self._on_invitation = on_invitation
        self._groups: dict[GroupId, _GroupState] = {}
        context.router.handle_unrouted = self._handle_envelope

    def list_campaigning_groups(self) -> list[GroupId]:
        """Return the groups that have lately needed this peer's vote."""
        oldest_time = self._context.runtime.get_time() - _VOTE_LIFETIME
        return [key for key, group in self._groups.items() if group.vote_time > oldest_time]

    def read_watermarks(self) -> dict[GroupId, WatermarkEvidence]:
        """Return what the watermark says about a lost copy. One of a lost fork says nothing."""
        mark = decode_watermark(self._context.disk.read_watermark())
        if mark is None or self._tombstones.get_tombstone(mark.identity.group_id).winner:
            return {}
        position = max(mark.promised_position, mark.lost_position)
        return {mark.identity.group_id: WatermarkEvidence(mark.identity.member_id, position)}

    def withdraw_id(self, group_id: GroupId) -> None:
        """Call when this peer gets a copy of the group."""
        self._groups.pop(group_id, None)
        if self.invitation and self.invitation.group_id == group_id:
            self.invitation = None

    def _handle_envelope(self, envelope: Envelope, sender: PeerInfo) -> None:
        endpoint, group_id, message = self._context.endpoint, envelope.group_id, envelope.message
        if not self._lacks_copy(group_id):
            return
        endpoint.adopt_ring_id(sender)  # A founder has no --join address to learn it from.
        if endpoint.ring_id is None:
            return
        runtime = self._context.runtime
        if (group := self._groups.get(group_id)) is None:
            candidate = NewestCandidate(self._context.timing.recovery_delay)
            group = _GroupState(generate_id(runtime.rng), candidate, runtime.get_time())
            self._groups[group_id] = group
        if isinstance(message, VoteRequest):
            self._answer_candidate(group, envelope, message, sender)
        elif isinstance(message, Append):
            group.leader_heard_at = runtime.get_time()
            if envelope.receiver_id == group.member_id:
                self.invitation = Identity(endpoint.ring_id, group_id, group.member_id)
                self._on_invitation()

    def _answer_candidate(
        self, group: _GroupState, envelope: Envelope, request: VoteRequest, sender: PeerInfo
    ) -> None:
        context, group_id, now = self._context, envelope.group_id, self._context.runtime.get_time()
        tombstone, stamp = self._tombstones.get_tombstone(group_id), envelope.stamp
        if stamp is None or stamp.lineage is None:
            return
        if not rules.is_past_tombstone(request.position, stamp.lineage, tombstone):
            return
        group.vote_time = now
        # The newer log may give this candidate no slot, so that only the other electors hear both.
        newest = group.newest_candidate
        newest.record_request(request.position, now)
        silence = min(now - group.leader_heard_at, newest.get_silence(request.position, now))
        endpoint = context.endpoint
        watermark = self.read_watermarks().get(group_id, WatermarkEvidence())
        vote = build_diskless_vote(
            request, endpoint.local, tombstone, context.timing, silence, watermark
        )
        stamp = Stamp(stamp.recovery_id)  # Without a log, this peer has forked from no candidate.
        reply = Envelope(group_id, envelope.sender_id, group.member_id, vote, stamp)
        endpoint.send(sender, SEND_MESSAGE, reply)
