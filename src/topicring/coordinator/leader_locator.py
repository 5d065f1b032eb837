"""Chooses the member for each attempt of one write. A follower relays it to its leader."""

from topicring.coordinator.context import CoordinatorContext
from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.ring import Member, PeerInfo, RangeRecord
from topicring.protocol.method import NoReplyError, NotSentError


class LeaderLocator:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._hint: PeerInfo | None = None
        self._tried_names: set[str] = set()
        self._unconnectable: set[PeerInfo] = set()
        self._leader: PeerInfo | None = None
        self._failed_host: str | None = None  # Its other peers may share the fault.

    def choose_peer(self, record: RangeRecord) -> PeerInfo | None:
        """Return the leader if it has a link, or else the nearest member; None to back off."""
        endpoint = self._context.endpoint
        hint, self._hint = self._hint, None
        if hint:
            return hint
        leader = record.get_leader()
        if leader and self._leader and leader.name != self._leader.name:
            self._tried_names.clear()  # Relays may work now.
        self._leader = leader or self._leader
        if leader and leader.name not in self._tried_names and self._is_usable(leader):
            return leader
        paths, members = self._context.topology.get_paths(record), []
        host = self._failed_host
        if host is not None and all(member.peer.host == host for member in record.members):
            host = None
        for member in paths.linked + paths.relayed:
            if member.peer.name not in self._tried_names:
                is_fit = member.peer.host != host and record.load.is_healthy(member.id)
                if is_fit and self._is_usable(member.peer):
                    return member.peer
                members.append(member)

        def rank_member(member: Member) -> tuple[bool, bool, bool]:
            is_impaired = not record.load.is_healthy(member.id)
            return endpoint.is_suspected(member.peer), is_impaired, member.peer.host == host

        if members:
            return min(members, key=rank_member).peer
        self._tried_names.clear()
        return None

    def record_redirect(self, peer: PeerInfo, leader: PeerInfo | None) -> None:
        """A relay names the leader that it cannot reach, or the successor that its leader named."""
        is_new = leader is not None and (leader == peer or leader.name not in self._tried_names)
        self._hint = leader if is_new else None
        self._tried_names.add(peer.name)
        self._unconnectable.clear()

    def record_failure(self, peer: PeerInfo, error: TopicringError) -> None:
        self._tried_names.add(peer.name)
        if isinstance(error, NotSentError):
            self._unconnectable.add(peer)
            return
        self._unconnectable.clear()
        # A relay that replies reports the failure of its leader.
        suspect = peer if isinstance(error, NoReplyError) else self._leader
        if suspect and not isinstance(error, OverloadedError):
            self._failed_host = self._failed_host or suspect.host
        if isinstance(error, NoReplyError):
            self._tried_names = {peer.name}  # The others' replies are outdated by now.
        elif isinstance(error, OverloadedError):
            self._hint = peer

    def is_last_attempt_unsent(self) -> bool:
        return bool(self._unconnectable)

    def is_group_down(self, record: RangeRecord) -> bool:
        """Return whether every member has refused a connection since the last one accepted one."""
        return bool(self._unconnectable) and all(
            member.peer in self._unconnectable for member in record.members
        )

    def _is_usable(self, peer: PeerInfo) -> bool:
        endpoint = self._context.endpoint
        return endpoint.is_connected(peer) and not endpoint.is_suspected(peer)
