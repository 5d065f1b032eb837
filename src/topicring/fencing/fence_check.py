"""Keeps a majority that was down together from serving a range that was recovered meanwhile.

A recovery tells every running peer of its fence. So a member that was stopped or paused neither
wins an election nor answers a quorum read, until it has the fences of

- an *informed* peer: a member of any group that has passed this check, and has run since; or
- all peers with a slot in its group, of which any survivor took part in the recovery. As there
  may have been no survivor, the member then also asks other peers, for a limited time.

A leader that confirms the member has passed the check itself. A voter on a suspended host has taken
part in nothing meanwhile, so the other members on that host need no reply from it.

After an outage of the whole ring, a missing voter would block this check forever. So a majority of
the slots suffices once an operator has confirmed it. `--trust-disk` does that only for a group that
owns all keys: any other may just be cut off from the peers that have recovered its range.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import Iterable, Iterator

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import Fence
from topicring.fencing.fences import FenceSet
from topicring.gossip.gossip import Gossip
from topicring.model.clocks import MAX_UNCHECKED_PAUSE
from topicring.model.errors import TopicringError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method
from topicring.protocol.steps import Step
from topicring.raft.core import rules
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.tasks import TaskSet, gather_results

# The receiver's fences if it is informed, and otherwise None.
GET_CHECKED_FENCES: Method[None, list[Fence] | None] = Method(82, None, list[Fence] | None)
# Pauses count as one if the gap between them may be too short for a recovery's call.
MIN_CUMULATIVE_PAUSE = 2.0
MAX_PAUSE_GAP = 3.0
CALL_TIMEOUT = 5.0
OTHER_PEER_COUNT = 8
OTHER_PEER_TIMEOUT = 2.0
OTHER_PEER_RETRY_DELAY = 0.2
FIRST_RETRY_DELAY = 0.1
MAX_RETRY_DELAY = 1.0


class FenceCheck:
    def __init__(
        self, context: ReplicaContext, gossip: Gossip, fences: FenceSet, replica: Replica
    ) -> None:
        self._endpoint = context.endpoint
        self._runtime = context.runtime
        self._rng = context.runtime.rng
        self._gossip = gossip
        self._fences = fences
        self._replica = replica
        self._log = replica.log
        self._heard_names: set[str] = set()  # A new set for each check.
        self._optional_names: set[str] = set()  # Voters whose failed call counts as a reply.
        self._is_majority_confirmed = False  # By an operator, for the current check.
        # How long a check waits for all voters before `--trust-disk` confirms a majority.
        self._trust_delay = context.timing.recovery_delay if context.trusts_disk else math.inf
        self._started_at = context.runtime.get_time()
        self._pause_end = -math.inf
        self._earlier_pause = self._last_pause = 0.0  # Their sum is the cumulative pause.
        self._log.on_stall = self._handle_stall

    def list_unheard_voters(self) -> list[PeerInfo]:
        return self._list_unheard_peers(m.peer for m in self._log.latest_configuration.get_slots())

    def confirm_majority(self) -> None:
        """Let the current check end without the missing voters."""
        self._is_majority_confirmed = True

    async def run(self) -> None:
        log = self._log
        while True:
            await log.control_changed.wait_until(lambda: log.is_suspended)
            tasks = TaskSet()
            try:
                await self._ask_until_resumed(tasks)
            finally:
                await tasks.close()

    def _handle_stall(self, duration: float, suspend_duration: float) -> None:
        if duration < MIN_CUMULATIVE_PAUSE:
            return
        self._record_pause(duration)
        if not self._may_miss_recovery(duration):
            return
        local, names = self._endpoint.local, set[str]()
        if local.boot_id and not self._may_miss_recovery(duration - suspend_duration):
            peers = (member.peer for member in self._log.latest_configuration.get_slots())
            names = {p.name for p in peers if (p.host, p.boot_id) == (local.host, local.boot_id)}
        if self._log.is_suspended:  # An earlier check is unfinished.
            names &= self._heard_names | self._optional_names
        self._heard_names, self._optional_names = set(), names
        self._is_majority_confirmed, self._started_at = False, self._runtime.get_time()
        self._log.suspend_service()

    def _record_pause(self, duration: float) -> None:
        now = self._runtime.get_time()
        gap = now - duration - self._pause_end
        if gap > -MIN_CUMULATIVE_PAUSE / 2:  # Otherwise this is the last pause, reported again.
            total = self._earlier_pause + self._last_pause
            self._earlier_pause = total if gap < MAX_PAUSE_GAP else 0.0
        self._last_pause, self._pause_end = duration, now

    def _may_miss_recovery(self, pause: float) -> bool:
        return self._earlier_pause + pause > MAX_UNCHECKED_PAUSE

    def _list_members(self) -> list[PeerInfo]:
        groups = [record.members for record in self._gossip.range_map.get_records()]
        return [
            m.peer for members in (self._log.latest_configuration.members, *groups) for m in members
        ]

    async def _ask_until_resumed(self, tasks: TaskSet) -> None:
        log, delay, pending = self._log, FIRST_RETRY_DELAY, dict[PeerInfo, None]()
        while log.is_suspended:
            if log.is_current():
                self._resume_unless_fenced()
            elif self._has_heard_all_voters() or self._has_heard_confirmed_majority():
                await self._ask_other_peers()
            if not log.is_suspended:
                return
            for peer in self._choose_peers() if log.leader is None else [log.leader.peer]:
                if peer not in pending:
                    pending[peer] = None
                    task = tasks.spawn(self._ask_peer(peer))
                    task.add_done_callback(functools.partial(pending.pop, peer))
            await log.control_changed.wait_for(lambda: not log.is_suspended, delay)
            delay = min(2 * delay, MAX_RETRY_DELAY)

    def _choose_peers(self) -> Iterator[PeerInfo]:
        yield from self.list_unheard_voters()
        known_peers = [*self._gossip.contacts, *self._list_members()]
        for peers in filter(None, (self._endpoint.get_connected_peers(), known_peers)):
            yield self._rng.choice(peers)

    async def _ask_peer(self, peer: PeerInfo) -> None:
        heard_names, fences = self._heard_names, None
        if not await self._fences.exchange_fences(peer, CALL_TIMEOUT):
            heard_names.update(self._optional_names & {peer.name})
            return
        heard_names.add(peer.name)
        if not self._has_heard_all_voters():
            with contextlib.suppress(TopicringError):
                fences = await self._endpoint.call(peer, GET_CHECKED_FENCES, None, CALL_TIMEOUT)
                self._fences.add_fences(fences or ())
        has_heard_all = self._has_heard_all_voters() and not self._list_other_peers()
        if (fences is not None or has_heard_all) and heard_names is self._heard_names:
            self._resume_unless_fenced()

    def _list_other_peers(self) -> list[PeerInfo]:
        peers = dict.fromkeys([*self._gossip.contacts, *self._list_members()])
        return self._list_unheard_peers(peers)

    def _list_unheard_peers(self, peers: Iterable[PeerInfo]) -> list[PeerInfo]:
        heard_names = {self._endpoint.local.name, *self._heard_names}
        return [peer for peer in peers if peer.name not in heard_names]

    async def _ask_other_peers(self) -> None:
        """Finish a check that has heard enough voters, unless another peer knows a fence."""
        heard_names, peers = self._heard_names, self._list_other_peers()
        self._rng.shuffle(peers)
        # Those on this host have probably been down too.
        peers.sort(key=lambda peer: peer.host == self._endpoint.local.host)

        async def ask_until_answered(peer: PeerInfo) -> None:
            # After a pause, the first call may use a link that the other end has closed.
            while not await self._fences.exchange_fences(peer, CALL_TIMEOUT):
                await asyncio.sleep(OTHER_PEER_RETRY_DELAY)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(OTHER_PEER_TIMEOUT):
                await gather_results(*map(ask_until_answered, peers[:OTHER_PEER_COUNT]))
        self._log.detect_stall()  # Another pause may have caused the timeout.
        if heard_names is self._heard_names:
            self._resume_unless_fenced()

    def _has_heard_all_voters(self) -> bool:
        return self._log.last_index > 0 and not self.list_unheard_voters()

    def _has_heard_confirmed_majority(self) -> bool:
        is_trusted = self._runtime.get_time() >= self._started_at + self._trust_delay
        if not (self._is_majority_confirmed or (is_trusted and self._is_only_group())):
            return False
        names = {self._endpoint.local.name, *self._heard_names}
        return self._log.last_index > 0 and rules.has_slot_majority(
            self._log.latest_configuration, names
        )

    def _is_only_group(self) -> bool:
        """Return whether the group owns all keys, also after its unapplied entries."""
        state, pending = self._replica.state, self._replica.machine.pending.values()
        has_handoff = state.handoff is not None or any(
            isinstance(command, Step) for command in pending
        )
        return state.interval == KEY_SPACE and not has_handoff

    def _resume_unless_fenced(self) -> None:
        is_replaced = self._endpoint.find_replacement_problem() is not None
        if not (is_replaced or self._fences.find_covering(self._replica)):
            self._earlier_pause = self._last_pause = 0.0
            self._log.resume_service()
