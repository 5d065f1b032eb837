"""Quorum reads: proving that the local log is fresh, with no clock and no leader.

A poll asks voters for their last log positions. Once the local log is as recent as those of a
quorum, it holds every entry that was committed before the poll began. A read therefore shares only
a poll that begins after the read has arrived.
"""

import asyncio
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.ring import MemberId
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.method import Method
from topicring.protocol.raft_methods import POLL_VOTER, POLL_VOTER_WITH_DIGEST, PollReply
from topicring.protocol.raft_state import Configuration
from topicring.raft.core import rules
from topicring.raft.core.group_clock import MAX_TIME_GAP
from topicring.raft.core.local import LocalState
from topicring.raft.driver.messenger import Messenger
from topicring.runtime.environment import Runtime
from topicring.transport.calls import fail_future

POLL_TIMEOUT = 2.0
# While a poll is in flight, reads wait this long at most to share the next one.
SHARING_INTERVAL = 0.005
# For this long, polls go only to the voters that were first to answer a poll of all voters.
RANKING_LIFETIME = 10.0
# The other voters are asked too after this multiple of that poll's duration, plus the margin.
HEDGE_FACTOR = 1.25
HEDGE_MARGIN = 0.005
_NO_MAJORITY = "no majority of the group's voters answers the replica"

_Reply = PollReply | tuple[int, int, float | None]


@dataclass(slots=True, eq=False)
class _Poll:
    waiters: list[asyncio.Future[None]]
    started_at: float
    positions: dict[MemberId, tuple[int, int]] = field(default_factory=dict)
    digests: dict[MemberId, int] = field(default_factory=dict)  # Of the entries at `positions`.
    clock_offsets: dict[MemberId, float] = field(default_factory=dict)  # Of their group clocks.
    unasked_ids: list[MemberId] = field(default_factory=list)
    pending_count: int = 0
    is_ranking: bool = False
    timer: asyncio.TimerHandle | None = None

    def drop_voters_behind(self) -> None:
        """A member under a new id has no group clock, so it compares those of the voters."""
        min_offset = max(self.clock_offsets.values()) - MAX_TIME_GAP
        for voter_id, offset in self.clock_offsets.items():
            if offset < min_offset:
                self.positions.pop(voter_id, None)


@dataclass(frozen=True, slots=True)
class _Ranking:
    configuration: Configuration
    fastest_ids: list[MemberId]  # With the local member, a quorum.
    other_ids: list[MemberId]
    hedge_delay: float
    expiry: float


class VoterPoller:
    def __init__(self, runtime: Runtime, local: LocalState, messenger: Messenger) -> None:
        self.polls: list[_Poll] = []  # In flight, oldest first.
        self._runtime = runtime
        self._local = local
        self._messenger = messenger
        self._next_waiters: list[asyncio.Future[None]] = []
        self._start_timer: asyncio.TimerHandle | None = None
        self._ranking: _Ranking | None = None
        self._lacks_majority = False  # Suspected since a poll failed, until the links refute it.

    def request_poll(self) -> asyncio.Future[None]:
        """The future completes once the log holds every entry committed before this call."""
        if self._lacks_majority and not self._may_reach_majority():
            if not self.polls:  # One poll at a time goes on dialing the voters.
                self._add_waiter().cancel()
            raise UnavailableError(_NO_MAJORITY)
        self._lacks_majority = False
        return self._add_waiter()

    def _may_reach_majority(self) -> bool:
        endpoint, reachable_ids = self._messenger.endpoint, {self._local.id}
        for voter_id in self._get_other_voter_ids():
            peer = self._messenger.get_peer(voter_id)
            if peer is not None and (endpoint.is_connected(peer) or not endpoint.has_failed(peer)):
                reachable_ids.add(voter_id)
        return rules.has_quorum(self._local.log.configuration, reachable_ids)

    def _add_waiter(self) -> asyncio.Future[None]:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        self._next_waiters.append(future)
        if self._start_timer is None:
            started_at = self.polls[-1].started_at if self.polls else -math.inf
            delay = started_at + SHARING_INTERVAL - self._runtime.get_time()
            if delay > 0:
                self._start_timer = loop.call_later(delay, self._start_poll)
            else:
                self._start_poll()
        return future

    def check_polls(self) -> None:
        """Call when the log has grown, if there are `polls`."""
        for poll in reversed(self.polls):
            if self._try_finish_poll(poll):
                return

    def close(self) -> None:
        if self._start_timer is not None:
            self._start_timer.cancel()
        self.polls.append(_Poll(self._next_waiters, 0.0))
        for poll in self.polls.copy():
            self._fail_poll(poll, "the replica was closed")

    def _start_poll(self) -> None:
        if self._start_timer is not None:
            self._start_timer.cancel()
            self._start_timer = None
        local, ranking, now = self._local, self._ranking, self._runtime.get_time()
        poll = _Poll(self._next_waiters, now)
        self._next_waiters = []
        self.polls.append(poll)
        poll.positions[local.id] = local.discarded_position  # A log is as recent as itself.
        if ranking and ranking.configuration is local.log.configuration and now < ranking.expiry:
            poll.unasked_ids = ranking.other_ids
            self._ask_voters(poll, ranking.fastest_ids, ranking.hedge_delay)
        else:
            poll.is_ranking = True
            self._ask_voters(poll, self._get_other_voter_ids(), POLL_TIMEOUT)
        if not poll.pending_count:
            self._advance_poll(poll)

    def _get_other_voter_ids(self) -> list[MemberId]:
        return [voter_id for voter_id in self._local.get_voter_ids() if voter_id != self._local.id]

    def _ask_voters(self, poll: _Poll, voter_ids: Iterable[MemberId], timeout: float) -> None:
        messenger = self._messenger
        for voter_id in voter_ids:
            if (peer := messenger.get_peer(voter_id)) is not None:
                poll.pending_count += 1
                has_digest = peer.version >= PROTOCOL_VERSION_7
                method: Method[Any, Any] = POLL_VOTER_WITH_DIGEST if has_digest else POLL_VOTER
                messenger.endpoint.start_call(
                    peer,
                    method,
                    (messenger.identity.group_id, voter_id),
                    POLL_TIMEOUT,
                    self._handle_result,
                    (poll, voter_id),
                )
        if poll.timer is not None:
            poll.timer.cancel()
        poll.timer = asyncio.get_running_loop().call_later(timeout, self._handle_timeout, poll)

    def _ask_other_voters(self, poll: _Poll) -> None:
        self._ranking = None
        voter_ids, poll.unasked_ids = poll.unasked_ids, []
        self._ask_voters(poll, voter_ids, POLL_TIMEOUT)

    def _handle_timeout(self, poll: _Poll) -> None:
        if poll.unasked_ids:
            self._ask_other_voters(poll)
        else:
            self._fail_poll(poll, "the replica is behind its voters, or no majority answers it")

    def _handle_result(self, call: tuple[_Poll, MemberId], result: _Reply | TopicringError) -> None:
        poll, voter_id = call
        if not poll.waiters:
            return
        poll.pending_count -= 1
        # If the group clocks differ, one of the two members may be from a memory snapshot.
        if not isinstance(result, TopicringError) and (
            self._local.group_clock.matches_time(result[2], self._runtime.get_time())
        ):
            poll.positions[voter_id] = result[:2]
            if len(result) == 4:
                poll.digests[voter_id] = result[3]
            if result[2] is not None:
                poll.clock_offsets[voter_id] = result[2] - self._runtime.get_time()
                poll.drop_voters_behind()
        elif poll.unasked_ids:
            self._ask_other_voters(poll)
        self._advance_poll(poll)

    def _advance_poll(self, poll: _Poll) -> None:
        if poll.pending_count and not poll.is_ranking and poll.unasked_ids:
            return  # A quorum needs all of the fastest voters.
        if rules.has_quorum(self._local.log.configuration, poll.positions):
            if poll.is_ranking:
                self._rank_voters(poll)
            self._try_finish_poll(poll)
        elif not poll.pending_count and not poll.unasked_ids:
            self._fail_poll(poll, _NO_MAJORITY)

    def _rank_voters(self, poll: _Poll) -> None:
        poll.is_ranking = False
        now, voter_ids = self._runtime.get_time(), self._get_other_voter_ids()
        other_ids = [voter_id for voter_id in voter_ids if voter_id not in poll.positions]
        hedge_delay = HEDGE_FACTOR * (now - poll.started_at) + HEDGE_MARGIN
        self._ranking = _Ranking(
            self._local.log.configuration,
            [voter_id for voter_id in voter_ids if voter_id in poll.positions],
            other_ids,
            hedge_delay if other_ids else POLL_TIMEOUT,
            now + RANKING_LIFETIME,
        )

    def _try_finish_poll(self, poll: _Poll) -> bool:
        log = self._local.log
        # A leader that was rolled back may have filled the same position with another entry.
        positions = {
            voter_id: (term, index)
            for voter_id, (term, index) in poll.positions.items()
            if not log.has_other_digest(index, term, poll.digests.get(voter_id, 0))
        }
        if not rules.has_committed_entries(log, positions):
            return False
        # It also began after the reads of the earlier polls had arrived.
        for finished in self.polls[: self.polls.index(poll) + 1]:
            for future in self._remove_poll(finished):
                if not future.done():
                    future.set_result(None)
        if self._next_waiters and not self.polls:
            self._start_poll()
        return True

    def _fail_poll(self, poll: _Poll, reason: str) -> None:
        self._lacks_majority = True
        for future in self._remove_poll(poll):
            fail_future(future, UnavailableError(reason))

    def _remove_poll(self, poll: _Poll) -> list[asyncio.Future[None]]:
        self.polls.remove(poll)
        if poll.timer is not None:
            poll.timer.cancel()
        waiters, poll.waiters = poll.waiters, []
        return waiters
