"""The recoveries that this peer knows of: a grow-only set, which gossip spreads and stores.

Each recovery leaves one owner for every key, so the results of two rivals, which ran without
knowledge of each other, cannot be combined. All owners of the keys that either has assigned are
fenced, until a recovery that knows both has chosen between their copies. So are all owners of
the keys in a dispute. A dispute travels inside its fence, and is stored in the same write.

Release 0.4 let the higher of two rivals win. Among its fences, the highest and its ancestors are
active. All others are void, and so is each group that has taken keys over under a void fence.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.dispute import build_disputes
from topicring.fencing.fence import Dispute, Fence, find_open_disputes, find_origin, find_sides
from topicring.gossip.gossip import Gossip
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.ring import COPY_COUNT, GroupId, Member, PeerInfo, RangeRecord
from topicring.protocol.method import Method, Sender
from topicring.protocol.replica_messages import IS_CURRENT
from topicring.protocol.steps import Handoff
from topicring.replica.ownership import predict_replica_ownership
from topicring.replica.replica import Replica
from topicring.runtime.tasks import Signal, TaskSet, gather_results
from topicring.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

# The suffix is the format version.
SET_NAME = "fences-v1"
DISPUTE_SET_NAME = "disputes-v1"  # A set of its own, so that a dispute resends no large fence.
# The longest delay of a restart. Covers a handshake and a call between distant regions.
FETCH_TIMEOUT = 1.0
FETCH_CONTACT_COUNT = 3
# The mean time between two calls to peers that a recovery could not reach, over the whole ring.
MISSING_PEER_CALL_INTERVAL = 10.0


EXCHANGE_FENCES: Method[list[Fence], list[Fence]] = Method(60, list[Fence], list[Fence])


class FenceSet:
    def __init__(self, endpoint: Endpoint, gossip: Gossip, on_change: Callable[[], None]) -> None:
        self.fences: list[Fence] = []  # By descending generation.
        self.promised_generations: set[int] = set()  # Of those that surveyed this process.
        self._active_fences: list[Fence] = []  # Those that no active fence overrides.
        self._rival_fences: list[Fence] = []  # Those that no recovery has settled yet.
        self._open_disputes: list[tuple[Fence, Dispute]] = []
        self._flushed_fences = self.fences
        self._endpoint = endpoint
        self._gossip = gossip
        self._on_change = on_change
        self._changed = Signal()
        endpoint.register(EXCHANGE_FENCES, self._handle_exchange)
        gossip.watch_set(SET_NAME, self._merge_items)
        gossip.watch_set(DISPUTE_SET_NAME, self._merge_dispute_items)

    @property
    def has_rivals(self) -> bool:
        return bool(self._rival_fences)

    @property
    def is_disputed(self) -> bool:
        """Whether a dispute or rival recoveries keep some keys stopped."""
        return bool(self._rival_fences or self._open_disputes)

    def list_disputed_intervals(self) -> list[Interval]:
        intervals = [interval for fence in self._rival_fences for interval in fence.intervals]
        return list(IntervalSet([*intervals, *(d.interval for _, d in self._open_disputes)]))

    def raise_disputes(self, replica: Replica) -> None:
        """Dispute each fence that has given up the group of `replica` although it was serving."""
        for fence in self.find_covering(replica):
            disputes = build_disputes(replica, fence, self.promised_generations)
            if not set(disputes) <= set(fence.disputes):
                self.add_fences([replace(fence, disputes=disputes)])
                logger.error(
                    "disputing recovery %d: it has given up group %x, which was still serving",
                    fence.generation,
                    replica.identity.group_id,
                )

    def covers(self, group_id: GroupId, generation: int, interval: Interval | None) -> bool:
        return any(self._match_fences(group_id, generation, interval))

    def find_covering(self, replica: Replica) -> list[Fence]:
        if not self.fences:
            return []
        group_id, state = replica.identity.group_id, replica.state
        if self.is_disputed:  # A restarted member's checkpoint may have keys that it gave away.
            state = predict_replica_ownership(replica)
        generation, interval = state.generation, state.interval
        if interval is None and state.incoming:
            # A group that a split formed, or that relocates: its Adopt may be unapplied.
            handoff = state.incoming.handoff
            generation, interval = max(generation, handoff.source.generation), handoff.interval
        return list(self._match_fences(group_id, generation, interval))

    def is_finished(self, fence: Fence) -> bool:
        """Whether the range map shows a new owner for every interval of `fence`."""
        recovered = IntervalSet(
            route.interval
            for route in self._gossip.range_map.routes
            if route.record.generation >= fence.generation
        )
        return not any(map(recovered.find_gaps, fence.intervals))

    def is_pending(self, fence: Fence) -> bool:
        """Whether another recovery may need the copies that `fence` has fenced."""
        is_disputed = any(fence is disputed_fence for disputed_fence, _ in self._open_disputes)
        return is_disputed or fence in self._rival_fences or not self.is_finished(fence)

    def find_restored_intervals(self, group_id: GroupId) -> list[Interval]:
        """Return the keys that recoveries have restored from a copy of the group."""
        restorations = (restoration for fence in self.fences for restoration in fence.restorations)
        return [
            restoration.interval for restoration in restorations if restoration.group_id == group_id
        ]

    def is_replaced(self, replica: Replica) -> bool:
        """Whether all keys of a fenced `replica` have other owners, so no recovery needs it."""
        fences = self.find_covering(replica)
        if self.is_void(replica) and any(replica.identity.group_id in f.live_ids for f in fences):
            # That recovery left the keys with this group, so only a later one reassigns them.
            return self.fences[0] not in fences and self.is_finished(self.fences[0])
        return not any(map(self.is_pending, fences))

    def is_void(self, replica: Replica) -> bool:
        """Whether the group of `replica` has taken keys over under a void fence."""
        return self._find_void_origin(replica.state.generation) is not None

    async def confirm_replacement(self, replica: Replica) -> bool:
        """Like `is_replaced`, but ask the owners of a void copy's keys: they may be void too."""
        if not self.is_replaced(replica):
            return False
        if not self.is_void(replica) or (interval := replica.state.interval) is None:
            return True
        range_map, winner = self._gossip.range_map, self.find_covering(replica)[0]
        if any(map(interval.overlaps, range_map.gaps)):
            return False
        for record in range_map.get_records(interval):
            if record.generation < winner.generation and not await self._probe_owner(record):
                return False
        return True

    async def flush_fences(self) -> None:
        """Return once all fences are on disk. Raises `UnavailableError`."""
        if (fences := self.fences) is not self._flushed_fences:
            await self._gossip.flush_state()
            self._flushed_fences = fences

    async def covers_handoff(self, handoff: Handoff) -> bool:
        """Whether either group is fenced. A handoff would pass a void generation to the other."""
        source, target = handoff.source, handoff.target
        if self.fences:  # Just after a partition, each side may know only its own recoveries.
            voters = [member.peer for member in source.members if member.is_voter]
            await gather_results(*(self.exchange_fences(peer, FETCH_TIMEOUT) for peer in voters))
        return self.covers(source.group_id, source.generation, handoff.interval) or self.covers(
            target.group_id, target.generation, None
        )

    def add_fences(self, fences: Iterable[Fence]) -> None:
        merged = {fence.generation: fence for fence in self.fences}
        for fence in fences:
            merged[fence.generation] = merged.get(fence.generation, fence).merge(fence)
        if list(merged.values()) == self.fences:
            return
        known_generations = {fence.generation for fence in self.fences}
        self.fences = sorted(merged.values(), key=lambda fence: -fence.generation)
        sides = find_sides(self.fences)
        self._rival_fences = [f for f in self.fences if any(f in side for side in sides)]
        self._active_fences = []
        for fence in self.fences:
            if not any(active.overrides(fence) for active in self._active_fences):
                self._active_fences.append(fence)
        # A void fence takes no keys, so its disputes end with it.
        self._open_disputes = find_open_disputes(self._active_fences)
        self._notify_given_up_groups(
            f for f in self.fences if f.generation not in known_generations
        )
        self._gossip.range_map.exclude_records(
            lambda record: self.covers(record.group_id, record.generation, record.interval)
        )
        self._gossip.store_ring_id()  # In any other ring, they would fence every group.
        self._gossip.share_set(SET_NAME, self._encode_items())
        # The owners of disputed keys are on no range map now, so only open links still reach them.
        is_broadcast = bool(self._open_disputes)
        self._gossip.share_set(DISPUTE_SET_NAME, self._encode_dispute_items(), is_broadcast)
        self._changed.notify()
        self._on_change()

    def receive_fences(self, fences: Sequence[Fence], sender: PeerInfo) -> None:
        """Like `add_fences`, for a request: it can reach a peer that has no ring id yet."""
        if fences:
            self._endpoint.adopt_ring_id(sender)
        self.add_fences(fences)

    async def exchange_fences(self, peer: PeerInfo, timeout: float) -> bool:
        """Return whether `peer` answered."""
        with contextlib.suppress(TopicringError):
            self.add_fences(await self._endpoint.call(peer, EXCHANGE_FENCES, self.fences, timeout))
            return True
        return False

    async def fetch_owner_fences(self, interval: Interval) -> None:
        """Learn of a recovery whose range records for `interval` have arrived before its fence."""
        leaders = (record.get_leader() for record in self._gossip.range_map.get_records(interval))
        await gather_results(*(self.exchange_fences(p, FETCH_TIMEOUT) for p in leaders if p))

    async def fetch_fences(self, members: Sequence[Member]) -> None:
        """Learn of the recoveries that ran while this peer, one of `members`, was down."""
        member_names = {member.peer.name for member in members}
        contacts = [peer for peer in self._gossip.contacts if peer.name not in member_names]
        pending = [m.peer for m in members if m.peer.name != self._endpoint.local.name]
        pending += contacts[:FETCH_CONTACT_COUNT]
        if self.fences and len(members) < COPY_COUNT:  # The others may have run a rival recovery.
            pending += (peer for peer in self.fences[0].peers if peer.name not in member_names)
        tasks, changed = TaskSet(), Signal()

        async def ask_peer(peer: PeerInfo) -> None:
            has_answered = await self.exchange_fences(peer, FETCH_TIMEOUT)
            # Another member may have missed the recovery too, so only a contact ends the wait.
            if has_answered and peer in contacts:
                pending.clear()
            elif peer in pending:
                pending.remove(peer)
            changed.notify()

        for peer in pending:
            tasks.spawn(ask_peer(peer))
        try:
            await changed.wait_for(lambda: not pending, FETCH_TIMEOUT)
        finally:
            await tasks.close()

    async def call_missing_peers(self, rng: random.Random) -> None:
        """Keep calling the peers that recoveries could not reach: they may only be partitioned.

        Gossip rarely finds them, because no range map on this side lists them any more.
        """
        await self._changed.wait_until(lambda: self.fences)
        while True:
            peer_count = max(len(self._get_member_names()), 1)
            await asyncio.sleep(rng.uniform(0, 2 * MISSING_PEER_CALL_INTERVAL * peer_count))
            names = self._get_member_names()
            if missing := [p for fence in self.fences for p in fence.peers if p.name not in names]:
                await self._gossip.dial_address(rng.choice(missing).address)

    def _notify_given_up_groups(self, new_fences: Iterable[Fence]) -> None:
        """This peer now routes to their successors. One that still serves replies with a dispute.

        Gossip could take seconds to reach it, since its record is about to leave the range map.
        """
        endpoint, records = self._endpoint, self._gossip.range_map.get_records
        for fence in new_fences:
            for record in records():
                if not fence.covers(record.group_id, record.generation, record.interval):
                    continue
                for member in record.members:
                    if member.peer.name != endpoint.local.name and (
                        member.id == record.leader_id or endpoint.is_connected(member.peer)
                    ):
                        endpoint.start_call(
                            member.peer,
                            EXCHANGE_FENCES,
                            self.fences,
                            FETCH_TIMEOUT,
                            self._handle_reply,
                            None,
                        )

    def _handle_reply(self, _: None, reply: list[Fence] | TopicringError) -> None:
        if not isinstance(reply, TopicringError):
            self.add_fences(reply)

    async def _probe_owner(self, record: RangeRecord) -> bool:
        """Return whether the group still serves, although it knows all fences."""
        for member in record.members:
            if await self.exchange_fences(member.peer, FETCH_TIMEOUT):
                with contextlib.suppress(TopicringError):
                    if await self._endpoint.call(
                        member.peer, IS_CURRENT, record.group_id, FETCH_TIMEOUT
                    ):
                        return True
        return False

    def _find_void_origin(self, generation: int) -> Fence | None:
        origin = find_origin(self.fences, generation)
        return None if origin in self._active_fences else origin

    def _get_member_names(self) -> set[str]:
        records = self._gossip.range_map.get_records()
        return {member.peer.name for record in records for member in record.members}

    def _match_fences(
        self, group_id: GroupId, generation: int, interval: Interval | None
    ) -> Iterator[Fence]:
        yield from (fence for fence in self._rival_fences if fence.overlaps(interval))
        if interval is not None:
            yield from (
                f for f, dispute in self._open_disputes if dispute.interval.overlaps(interval)
            )
        if origin := self._find_void_origin(generation):
            yield from (fence for fence in self._active_fences if fence.overrides(origin))
            return
        for fence in self._active_fences:
            if group_id in fence.live_ids:
                return  # No lower fence applies, even to a member whose snapshot predates it.
            if fence.covers(group_id, generation, interval):
                yield fence

    async def _handle_exchange(self, fences: list[Fence], sender: Sender) -> list[Fence]:
        self.receive_fences(fences, sender.peer)
        if len(fences) == len(self.fences):  # Otherwise the caller must not wait for this disk.
            with contextlib.suppress(UnavailableError):
                await self.flush_fences()
        return self.fences

    def _merge_items(self, items: list[bytes]) -> list[bytes]:
        fences = []
        for item in items:
            with contextlib.suppress(msgspec.DecodeError):
                fences += msgspec.msgpack.decode(item, type=list[Fence])
        self.add_fences(fences)
        return self._encode_items()

    def _encode_items(self) -> list[bytes]:
        """An item is a list, because format 1 of the gossip state has all fences in one."""
        return [msgspec.msgpack.encode([replace(fence, disputes=())]) for fence in self.fences]

    def _merge_dispute_items(self, items: list[bytes]) -> list[bytes]:
        """Drop a dispute whose fence is unknown: the next comparison of digests brings both."""
        fences, disputed_fences = {fence.generation: fence for fence in self.fences}, []
        for item in items:
            with contextlib.suppress(msgspec.DecodeError):
                generation, dispute = msgspec.msgpack.decode(item, type=tuple[int, Dispute])
                if generation in fences:
                    disputed_fences.append(replace(fences[generation], disputes=(dispute,)))
        self.add_fences(disputed_fences)
        return self._encode_dispute_items()

    def _encode_dispute_items(self) -> list[bytes]:
        return [msgspec.msgpack.encode((f.generation, d)) for f in self.fences for d in f.disputes]
