"""Delays the stop of two rival forks, because only an elector can prove that its side is stale."""

import math

from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import Lineage
from topicring.raft.core.forks import ForkGuard
from topicring.raft.driver.messenger import Messenger

_PROOF_TIMEOUT = 3.0
_ANNOUNCEMENT_INTERVAL = 0.5
_MAX_CONTACT_GAP = 60.0  # Two sides that can reach each other meet far more often.


class RivalryCheck:
    def __init__(self, forks: ForkGuard, messenger: Messenger) -> None:
        self._forks = forks
        self._messenger = messenger
        self._first_contact_at = self._announced_at = -math.inf

    def confirm_rival(self, rival: Lineage, sender: PeerInfo | None, now: float) -> bool:
        """Show each side's lineage to the other. Return whether `rival` has outlasted that."""
        if now - self._announced_at > _MAX_CONTACT_GAP:
            self._first_contact_at = now
        if now - self._announced_at >= _ANNOUNCEMENT_INTERVAL:
            self._announced_at = now
            self._messenger.spread_lineage(rival)
            if sender is not None:
                receiver = Member(0, sender, is_voter=True)
                self._messenger.spread_lineage(self._forks.build_lineage(), [receiver])
        return now - self._first_contact_at >= _PROOF_TIMEOUT
