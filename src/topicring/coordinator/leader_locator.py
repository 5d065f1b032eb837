"""Finds the leader of a group for one write, from the map, redirects and failed attempts."""

import math

from topicring.coordinator.context import CoordinatorContext
from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.ring import PeerInfo, RangeRecord
from topicring.transport.method import NoReplyError, NotSentError

# Followers name a dead leader until they elect another, and each attempt at it costs a timeout.
SILENT_LEADER_DELAY = 1.0


class LeaderLocator:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._hint: PeerInfo | None = None
        self._tried_names: set[str] = set()
        self._unconnectable: set[PeerInfo] = set()
        self._silent_until: dict[str, float] = {}
        self._undialable_names: set[str] = set()
        self._relay_names: set[str] = set()

    def choose_peer(self, record: RangeRecord) -> PeerInfo | None:
        """Return the presumed leader, or else a member that can name it; None to back off."""
        now = self._context.runtime.get_time()
        hint, self._hint = self._hint, None
        if hint and not self._is_silent(hint, now):
            return hint
        leader, endpoint = record.get_leader(), self._context.endpoint
        if leader and leader.name not in self._tried_names and not endpoint.is_suspected(leader):
            return leader
        # Gossip also names a new leader, so a further member is never urgent.
        dial_budget = self._context.dial_budget
        refused_names = dial_budget.find_refused_names(record, now, is_urgent=False)
        excluded_names = self._tried_names.union(refused_names)
        if peer := self._context.selector.choose_peer(record, excluded_names, now):
            dial_budget.record_call(record, peer, now)
        else:
            self._tried_names = {name for name, until in self._silent_until.items() if now < until}
        return peer

    def record_redirect(self, peer: PeerInfo, leader: PeerInfo | None) -> None:
        self._hint = leader
        if leader and self._is_undialable(leader) and peer.name not in self._relay_names:
            # A firewall may admit no new link to the leader, while `peer` has an open one.
            self._hint = peer
            self._relay_names.add(peer.name)
        self._tried_names.add(peer.name)
        self._unconnectable.clear()

    def record_failure(self, peer: PeerInfo, error: TopicringError) -> None:
        self._tried_names.add(peer.name)
        if isinstance(error, NotSentError):
            self._unconnectable.add(peer)
            self._undialable_names.add(peer.name)
            return
        self._unconnectable.clear()
        if isinstance(error, NoReplyError):
            self._silent_until[peer.name] = self._context.runtime.get_time() + SILENT_LEADER_DELAY
        elif isinstance(error, OverloadedError):
            self._hint = peer

    def is_relay(self, peer: PeerInfo) -> bool:
        return peer.name in self._relay_names

    def is_last_attempt_unsent(self) -> bool:
        return bool(self._unconnectable)

    def is_group_down(self, record: RangeRecord) -> bool:
        """Return whether every member has refused a connection since the last one accepted one."""
        return bool(self._unconnectable) and all(
            member.peer in self._unconnectable for member in record.members
        )

    def _is_undialable(self, peer: PeerInfo) -> bool:
        endpoint = self._context.endpoint
        has_failed = peer.name in self._undialable_names or endpoint.is_suspected(peer)
        return has_failed and not endpoint.is_connected(peer)

    def _is_silent(self, peer: PeerInfo, now: float) -> bool:
        is_recent = now < self._silent_until.get(peer.name, -math.inf)
        return is_recent and self._context.endpoint.is_suspected(peer)
