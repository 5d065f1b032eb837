"""Decides whether a member keeps its id after a stall or a step of its wall clock.

Either may be the resume of a memory snapshot, so the id expires unless the voters rule that out:

- After a step, a quorum confirms its group clock: 4 voters, or else all that answer or have an open
  link. That of a restored member is behind those of all voters that were not restored with it. Its
  restored links include those to voters that have since fallen silent, but not those to voters that
  have since returned. So it waits for every call.
- After a stall, every voter has just stalled too, and none has a later term or entry. The member
  knew the leader of its term, so it can have forgotten neither a vote nor an entry.
"""

import asyncio
import functools
from collections.abc import Callable
from typing import Any

from topicring.model.errors import TopicringError
from topicring.model.ring import VOTER_COUNT, MemberId, PeerInfo
from topicring.protocol.method import CallError, NotSentError
from topicring.protocol.raft_methods import GET_VOTER_REPORT, VoterReport
from topicring.raft.core import rules
from topicring.raft.core.local import LocalState
from topicring.raft.driver.messenger import Messenger
from topicring.runtime.environment import Runtime

CALL_TIMEOUT = 2.0
# A time server's step must not stop a group in which one voter has just fallen silent.
SUFFICIENT_VOTER_COUNT = VOTER_COUNT - 1


class IdCheck:
    def __init__(
        self,
        runtime: Runtime,
        local: LocalState,
        messenger: Messenger,
        is_stall: bool,
        on_result: Callable[["IdCheck", bool], None],
    ) -> None:
        """`on_result` gets whether the id is kept. Each later reply repeats that call."""
        self.is_stall = is_stall
        self._runtime = runtime
        self._local = local
        self._messenger = messenger
        self._on_result = on_result
        self._voter_ids = set(local.get_voter_ids())
        self._pending_ids: set[MemberId] = set()
        self._required_ids: set[MemberId] = set()
        self._confirming_ids = {local.id}
        self._is_refuted = local.group_clock.offset is None or (
            is_stall and local.leader_id is None
        )

    def start(self) -> None:
        messenger, local, endpoint = self._messenger, self._local, self._messenger.endpoint
        for voter_id in local.get_voter_ids():
            if self.is_stall:
                self._required_ids.add(voter_id)
            peer = messenger.get_peer(voter_id)
            if peer is None or peer.name == local.peer.name:
                continue
            if endpoint.is_connected(peer):
                self._required_ids.add(voter_id)
            self._pending_ids.add(voter_id)
            # A call would fail at once during a backoff, which may be as old as the snapshot.
            if endpoint.has_failed_dial(peer) and (dial := endpoint.start_dial(peer)):
                waiter = asyncio.ensure_future(asyncio.wait([dial], timeout=CALL_TIMEOUT))
                waiter.add_done_callback(functools.partial(self._finish_dial, voter_id, peer))
            else:
                self._call_voter(voter_id, peer)
        self._report_result()

    def _finish_dial(self, voter_id: MemberId, peer: PeerInfo, waiter: asyncio.Future[Any]) -> None:
        if self._messenger.endpoint.is_connected(peer):
            self._call_voter(voter_id, peer)
        elif not waiter.cancelled():
            self._handle_report(voter_id, NotSentError(f"no link to {peer.name} has opened"))

    def _call_voter(self, voter_id: MemberId, peer: PeerInfo) -> None:
        request = self._messenger.identity.group_id, voter_id
        self._messenger.endpoint.start_call(
            peer, GET_VOTER_REPORT, request, CALL_TIMEOUT, self._handle_report, voter_id
        )

    def _handle_report(self, voter_id: MemberId, report: VoterReport | TopicringError) -> None:
        local = self._local
        self._pending_ids.remove(voter_id)
        # A peer that has the voter's copy under a new id answers with an error.
        if not isinstance(report, CallError):
            self._required_ids.add(voter_id)
        if (
            isinstance(report, VoterReport)
            and report.group_time is not None
            and local.group_clock.matches_time(report.group_time, self._runtime.get_time())
            and (report.is_stalled or not self.is_stall)
        ):
            self._confirming_ids.add(voter_id)
            is_later = report.term > local.term or report.last_position > local.log.last_position
            self._is_refuted |= self.is_stall and is_later
        self._report_result()

    def _report_result(self) -> None:
        """A refuted member too awaits the replies: the other voters' checks need its own."""
        if self._is_sufficient(self._confirming_ids, self._required_ids | self._pending_ids):
            self._on_result(self, not self._is_refuted)
        elif not self._is_sufficient(self._confirming_ids | self._pending_ids, self._required_ids):
            self._on_result(self, False)

    def _is_sufficient(self, member_ids: set[MemberId], required_ids: set[MemberId]) -> bool:
        configuration = self._local.log.configuration
        is_enough = required_ids <= member_ids or (
            not self.is_stall and len(member_ids & self._voter_ids) >= SUFFICIENT_VOTER_COUNT
        )
        return is_enough and rules.has_quorum(configuration, member_ids)
