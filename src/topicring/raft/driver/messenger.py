"""Sends a member's messages, and tracks the peer at which each other member runs."""

from collections.abc import Iterable

from topicring.model.ring import Member, MemberId, PeerInfo
from topicring.protocol.raft_messages import Stamp, TermAnnouncement
from topicring.protocol.raft_methods import SEND_BULK_MESSAGE, SEND_MESSAGE, Envelope
from topicring.protocol.raft_state import Configuration, Lineage
from topicring.raft.core.forks import ForkGuard
from topicring.raft.core.local import OutgoingMessage
from topicring.raft.core.log import EntryLog
from topicring.storage.disk import Identity
from topicring.transport.endpoint import Endpoint

# A leader or candidate may be missing from the configurations that this member has received.
_MAX_UNLISTED_SENDERS = 32


class Messenger:
    def __init__(
        self, endpoint: Endpoint, identity: Identity, log: EntryLog, forks: ForkGuard
    ) -> None:
        self._forks = forks
        self.endpoint = endpoint
        self.identity = identity
        self._log = log
        self._configuration: Configuration | None = None
        self._listed_peers: dict[MemberId, PeerInfo] = {}
        self._moved_peers: dict[MemberId, PeerInfo] = {}
        self._unlisted_peers: dict[MemberId, PeerInfo] = {}
        self._accepted_peers: dict[MemberId, PeerInfo] = {}  # Each is the object of one link.
        self._downgraded_ids: set[MemberId] = set()  # Listed, but refused for their version.
        self.refresh_members()

    def refresh_members(self) -> None:
        if self._log.configuration is self._configuration:
            return
        self._configuration = self._log.configuration
        peers = self._listed_peers = {
            member.id: member.peer
            for configuration in self._log.get_active_configurations()
            for member in configuration.members
        }
        self._moved_peers = {key: peer for key, peer in self._moved_peers.items() if key in peers}
        self._accepted_peers.clear()
        self._downgraded_ids.intersection_update(peers)

    def get_peer(self, member_id: MemberId) -> PeerInfo | None:
        """Return the peer as last seen on the wire, or else as configured."""
        if member_id == self.identity.member_id:
            return self.endpoint.local
        return (
            self._moved_peers.get(member_id)
            or self._listed_peers.get(member_id)
            or self._unlisted_peers.get(member_id)
        )

    def accept_sender(self, member_id: MemberId, peer: PeerInfo) -> bool:
        """Record where `member_id` runs. Return False if `peer` has a wrong name or version."""
        if self._accepted_peers.get(member_id) is peer:
            return True
        listed = self._listed_peers.get(member_id)
        if not self._admits_version(member_id, peer):
            if listed is not None:
                self._downgraded_ids.add(member_id)
            return False
        if listed is None:
            self._unlisted_peers[member_id] = peer
            if len(self._unlisted_peers) > _MAX_UNLISTED_SENDERS:
                del self._unlisted_peers[next(iter(self._unlisted_peers))]
            return True
        if listed.name != peer.name:
            return False
        self._accepted_peers[member_id] = peer
        if peer != self._moved_peers.get(member_id, listed):
            self._moved_peers[member_id] = peer
        return True

    def check_refused_lineage(self, envelope: Envelope, peer: PeerInfo) -> None:
        """A release that this log refuses may run a fork of it. Raises like `accept_lineage`."""
        own, stamp = self._forks.build_lineage(), envelope.stamp or Stamp(0)
        if stamp.recovery_id == own.recovery_id or self._admits_version(envelope.sender_id, peer):
            return
        sender = Member(envelope.sender_id, peer, is_voter=True)
        if stamp.lineage is None:
            self._send_stamp(Stamp(own.recovery_id), sender)  # It replies with its lineage.
        elif not self._forks.accept_lineage(stamp.lineage) and not isinstance(
            envelope.message, TermAnnouncement
        ):
            # Two members that refuse each other must not answer each announcement.
            self.spread_lineage(own, [sender])

    def _admits_version(self, member_id: MemberId, peer: PeerInfo) -> bool:
        """A member whose upgrade or removal is uncommitted may still become the leader."""
        return self._log.configuration.admits_version(peer) or any(
            configuration.admits_version(peer) and configuration.get_member(member_id)
            for configuration in self._log.get_active_configurations()
        )

    def _is_still_downgraded(self, member_id: MemberId, name: str) -> bool:
        link = self.endpoint.get_link(name)
        return link is not None and not self._admits_version(member_id, link.peer)

    def send_messages(self, messages: Iterable[OutgoingMessage]) -> None:
        identity, own_name = self.identity, self.endpoint.local.name
        for receiver_id, message, is_bulk in messages:
            peer = self._accepted_peers.get(receiver_id) or self.get_peer(receiver_id)
            if peer is not None and peer.name != own_name:  # Or else an earlier id of this peer.
                if receiver_id in self._downgraded_ids and self._is_still_downgraded(
                    receiver_id, peer.name
                ):
                    continue  # It asks for its status only while it hears no leader.
                stamp = self._forks.build_stamp(receiver_id, message)
                envelope = Envelope(
                    identity.group_id, receiver_id, identity.member_id, message, stamp
                )
                self.endpoint.send(peer, SEND_BULK_MESSAGE if is_bulk else SEND_MESSAGE, envelope)

    def spread_lineage(self, lineage: Lineage, members: Iterable[Member] | None = None) -> None:
        """Have `members`, by default those of the log, check whether they have forked from it."""
        for member in self._log.configuration.members if members is None else members:
            self._send_stamp(Stamp(lineage.recovery_id, lineage), member)

    def _send_stamp(self, stamp: Stamp, member: Member) -> None:
        if member.peer.name != self.endpoint.local.name:
            identity, message = self.identity, TermAnnouncement(0)
            envelope = Envelope(identity.group_id, member.id, identity.member_id, message, stamp)
            self.endpoint.send(member.peer, SEND_MESSAGE, envelope)
