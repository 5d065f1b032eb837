"""Detects logs that have forked, and decides which one continues, before terms are compared.

A recovery election among old disks can start a second history of a group. Its terms and indices
prove nothing about the first one, so each configuration lists the recoveries in its log. Two logs
*fork* at the first index that both reach, and at which those lists differ.
"""

import math

import msgspec

from topicring.model.ring import MemberId
from topicring.protocol.raft_messages import (
    Append,
    Message,
    Stamp,
    Status,
    TermAnnouncement,
    Vote,
    VoteRequest,
)
from topicring.protocol.raft_state import Configuration, Lineage
from topicring.raft.core import rules
from topicring.raft.core.local import LocalState
from topicring.raft.core.log import EntryLog

_MAX_KNOWN_SENDERS = 256


class ForkLostError(Exception):
    """This member has applied entries that the group's log lacks. It must give up its copy."""

    def __init__(self, index: int, winner: Lineage) -> None:
        super().__init__(f"its log differs from the group's log at index {index}")
        self.winner = winner


class RivalForkError(Exception):
    """This log and `rival` may each have writes that the other lacks. Both stop, and are kept."""

    def __init__(self, index: int, rival: Lineage) -> None:
        super().__init__(f"two histories of the group differ from index {index} on")
        self.rival = rival


def build_lineage(log: EntryLog, acknowledged_index: int, member_id: MemberId = 0) -> Lineage:
    return Lineage(
        log.configuration.settings.recoveries,
        log.last_index,
        acknowledged_index,
        log.command_position,
        member_id,
        tuple(member.peer.name for member in log.configuration.get_slots()),
    )


class ForkGuard:
    def __init__(self, local: LocalState) -> None:
        self._local = local
        self._known_ids: dict[MemberId, int] = {}  # The last `recovery_id` of each sender.

    def build_lineage(self) -> Lineage:
        return build_lineage(self._local.log, self._local.acknowledged_index, self._local.id)

    def build_stamp(self, receiver_id: MemberId, message: Message) -> Stamp | None:
        """Return None for `Stamp(0)`, which is the usual case."""
        recoveries = self._local.log.configuration.settings.recoveries
        recovery_id = recoveries[-1].id if recoveries else 0
        # A vote request may reach another id of the receiver's peer.
        if self._known_ids.get(receiver_id) != recovery_id or type(message) is VoteRequest:
            return Stamp(recovery_id, self.build_lineage())
        return Stamp(recovery_id) if recovery_id else None

    def has_recoveries(self, sender_id: MemberId, configuration: Configuration) -> bool:
        """Return whether the sender's log last had exactly the recoveries of `configuration`."""
        recoveries = configuration.settings.recoveries
        return self._known_ids.get(sender_id) == (recoveries[-1].id if recoveries else 0)

    def accept_message(self, sender_id: MemberId, message: Message, stamp: Stamp | None) -> bool:
        """Return whether `message` may be handled. If not, the outbox may have a reply.

        Raises `ForkLostError` or `RivalForkError`.
        """
        local = self._local
        recovery_id = stamp.recovery_id if stamp else 0
        if self._known_ids.get(sender_id) != recovery_id:
            if len(self._known_ids) >= _MAX_KNOWN_SENDERS:
                self._known_ids.clear()
            self._known_ids[sender_id] = recovery_id
        recoveries = local.log.configuration.settings.recoveries
        if recovery_id == (recoveries[-1].id if recoveries else 0):
            return True
        if stamp is None or stamp.lineage is None:
            self._announce_lineage(sender_id)  # The sender then includes its own.
            return False
        other = stamp.lineage
        index = rules.find_fork_index(self.build_lineage(), other)
        if not self.accept_lineage(other):
            self._announce_lineage(sender_id)
            # A member that can still follow this log may have to pass on its higher term.
            is_follower = index is not None and other.acknowledged_index < index
            return is_follower and isinstance(message, Status | Vote | TermAnnouncement)
        if isinstance(message, Append) and message.term >= local.term:
            return self._accept_append(message, other, index)
        # A leader answers an announcement with an append, which the sender would refuse again.
        return (
            index is None or not isinstance(message, TermAnnouncement) or message.term > local.term
        )

    def accept_lineage(self, other: Lineage) -> bool:
        """Return False if this log has forked from `other`, and is the newer one.

        Raises `ForkLostError` if `other` is the newer one, and a truncation cannot undo the fork.
        Raises `RivalForkError` if neither may give way.
        """
        own = self.build_lineage()
        index = rules.find_fork_index(own, other)
        if index is None:
            return True
        if rules.is_fork_newer(own, other, index):
            return False
        if rules.are_forks_rivals(own, other):
            raise RivalForkError(index, other)
        if other.acknowledged_index >= index and self._get_committed_index() >= index:
            if (recovery := own.find_recovery(index)) and rules.is_fork_stale(own, other, index):
                # Only an elector has the proof, which the other members of this fork need too.
                other = msgspec.structs.replace(other, stale_id=recovery.id)
            raise ForkLostError(index, other)
        return True

    def _accept_append(self, append: Append, other: Lineage, fork_index: int | None) -> bool:
        """Raft takes committed entries, and equal terms, for a match. After a recovery, check."""
        local, log = self._local, self._local.log
        if fork_index is not None and fork_index <= self._get_committed_index():
            raise ForkLostError(fork_index, other)
        positions = [(entry.index, entry.term) for entry in append.entries]
        for index, term in [(append.previous_index, append.previous_term), *positions]:
            if not log.base_index <= index <= log.last_index:
                continue
            if log.get_term(index) == term:
                if index >= (fork_index or math.inf):
                    raise ForkLostError(index, other)
            elif index <= local.acknowledged_index:
                return True  # The follower takes nothing from it, and its status ends that leader.
            elif index <= log.commit_index:
                raise ForkLostError(index, other)
        return True

    def _get_committed_index(self) -> int:
        """A restart lowers `commit_index`, but these other indices are known to be committed."""
        local, log = self._local, self._local.log
        configuration_index = log.get_active_configurations()[0].index
        return max(log.commit_index, local.acknowledged_index, configuration_index)

    def _announce_lineage(self, receiver_id: MemberId) -> None:
        self._local.send_message(receiver_id, TermAnnouncement(self._local.term))
