"""One membership, from opening its replica until the member is removed or the replica fails."""

import asyncio
import contextlib
import logging

from topicring.fencing.fence_check import FenceCheck
from topicring.fencing.fences import FenceSet
from topicring.fencing.retention import confirm_owners
from topicring.gossip.gossip import Gossip
from topicring.health.liveness import LivenessMonitor
from topicring.health.member_health import HealthMonitor
from topicring.health.member_status import (
    CALL_TIMEOUT,
    build_status_request,
    describe_removal_obstacle,
    fetch_member_status,
    is_group_dissolved,
)
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.membership.leadership.tasks import LeaderTasks
from topicring.membership.leadership.transfer import LeadershipTransfer
from topicring.membership.locator import MemberLocator
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId
from topicring.protocol.commands import Takeover
from topicring.protocol.membership_messages import (
    GET_MEMBER_STATUS,
    NOTIFY_REMOVAL,
    MemberStatus,
    MemberStatusReply,
    RemovalNotice,
)
from topicring.protocol.raft_state import Position
from topicring.replica.context import ReplicaContext
from topicring.replica.ownership import predict_replica_ownership
from topicring.replica.replica import Replica
from topicring.runtime.tasks import TaskSet
from topicring.storage.disk import StoredReplica
from topicring.storage.errors import DiskFailedError

logger = logging.getLogger(__name__)

SILENCE_CHECK_PERIOD = 3.0
MAX_SILENCE_CHECK_PERIOD = 8.0
LEAVE_REQUEST_PERIOD = 0.5
# The members of a group that has just merged away need a moment to join the remaining one.
MAX_LEAVE_REFUSALS = 10
# Covers several attempts to delete a quarantined copy, and the download's retry after each.
SPACE_RELEASE_TIMEOUT = 30.0
# A group that has not replaced a member by then may need it for its majority.
REPLACEMENT_TIMEOUT = 10.0


class CopySupersededError(Exception):
    """The log that ends at `position` is to be discarded, to make room for a snapshot."""

    def __init__(self, position: Position) -> None:
        super().__init__(f"3 other voters have synced entries after index {position[1]}")
        self.position = position


class Membership:
    def __init__(
        self,
        context: ReplicaContext,
        gossip: Gossip,
        locator: MemberLocator,
        fences: FenceSet,
        stored: StoredReplica,
    ) -> None:
        self.replica = Replica(context, stored, self.end_membership)
        self.liveness = LivenessMonitor(context, gossip.range_map, self.replica)
        self.fence_check = FenceCheck(context, gossip, fences, self.replica)
        self._health = HealthMonitor(context, self.replica)
        self.leader: LeaderTasks | None = None  # Set while this member leads.
        self.is_copy_redundant = True  # False if the membership ended without proof of that.
        self.removal_obstacle: str | None = None  # Why the last request to leave had no effect.
        self._context = context
        self._fences = fences
        self._gossip = gossip
        self._locator = locator
        self._tasks = TaskSet()
        self._outcome: RemovalNotice | Exception | None = None
        group_id = stored.identity.group_id

        def get_published_index() -> int:
            record = gossip.range_map.get_record(group_id)
            return record.configuration_index if record else 0

        self.replica.log.watch_published_index(get_published_index)
        if context.trusts_disk:
            self.replica.log.trust_disk()

    @property
    def is_fenced(self) -> bool:
        return bool(self._fences.find_covering(self.replica))

    async def run(self) -> RemovalNotice:
        """Follow the started replica until the membership ends. Raises if the replica fails."""
        self._tasks.spawn(self._watch_leader_silence())
        self._tasks.spawn(self._request_admission())
        self._tasks.spawn(self.fence_check.run())
        self._tasks.spawn(self.liveness.run())
        self._tasks.spawn(self._health.check_links_periodically())
        self._tasks.spawn(self._health.log_impairments())
        self._tasks.spawn(self._health.report_lag())
        self._tasks.spawn(self._resign_if_starved())
        self._tasks.spawn(self._leave_when_over_limit())
        self._tasks.spawn(self._leave_if_copy_does_not_fit())
        while self._outcome is None:
            await self._follow_replica()
        if isinstance(self._outcome, Exception):
            raise self._outcome
        return self._outcome

    async def close(self) -> None:
        await self._stop_leading()
        await self._tasks.close()
        await self.replica.close()
        self._gossip.set_local_group(None, ())

    def handle_removal_notice(self, notice: RemovalNotice) -> None:
        identity, log = self.replica.identity, self.replica.log
        if notice.group_id != identity.group_id or notice.member_id not in (
            None,
            identity.member_id,
        ):
            return
        if notice.lineage is not None:
            if not log.accept_lineage(notice.lineage):
                return
            self.is_copy_redundant &= not log.has_forked(notice.lineage)
        self.end_membership(notice)

    async def request_removal(self) -> bool:
        """Ask to be replaced until the membership ends. Return False if no peer can replace it."""
        refusal_count = 0
        while self._outcome is None and refusal_count < MAX_LEAVE_REFUSALS:
            status = await self._check_member_status(is_leaving=True)
            refusal_count = refusal_count + 1 if status is MemberStatus.IRREPLACEABLE else 0
            await asyncio.sleep(LEAVE_REQUEST_PERIOD)
        return self._outcome is not None

    async def _resign_if_starved(self) -> None:
        """`LeaderTasks` start only after the first commit of a term."""
        context, replica = self._context, self.replica
        reconfigurator = Reconfigurator(context, self._gossip.range_map, replica)
        await LeadershipTransfer(context, replica, reconfigurator, self._health).watch_elections()

    async def _leave_when_over_limit(self) -> None:
        """Afterwards, the peer joins a range that fits."""
        space = self.replica.space
        while True:
            await space.limit_reached.wait_until(lambda: space.is_over_limit)
            await self._check_member_status(is_leaving=True)
            await asyncio.sleep(LEAVE_REQUEST_PERIOD)

    async def _leave_if_copy_does_not_fit(self) -> None:
        """The record by which this peer chose its range may have been outdated."""
        log, timeout = self.replica.log, 0.0
        with contextlib.suppress(DiskFailedError):
            if await self._context.disk.list_quarantined():
                timeout = SPACE_RELEASE_TIMEOUT
        while True:
            await log.control_changed.wait_until(lambda: log.cannot_hold_copy)
            self.replica.space.limit_reached.notify_satisfied()  # Wakes the `QuarantineCleaner`.
            await log.control_changed.wait_for(lambda: not log.cannot_hold_copy, timeout)
            deadline = self._context.runtime.get_time() + REPLACEMENT_TIMEOUT
            while log.cannot_hold_copy:
                await self._check_member_status(is_leaving=True)
                if self._context.runtime.get_time() >= deadline:
                    await self._discard_superseded_copy()
                await asyncio.sleep(LEAVE_REQUEST_PERIOD)

    async def _discard_superseded_copy(self) -> None:
        """The copy stays while it has keys that the group has given to an owner that is lost."""
        log, gossip = self.replica.log, self._gossip
        position, leader = log.last_position, log.leader
        if not (log.can_discard_copy and leader and await gossip.reconcile_with(leader.peer)):
            return
        interval = predict_replica_ownership(self.replica).interval
        dropped_intervals = [interval] if interval else []
        if interval and (record := gossip.range_map.get_record(self.replica.identity.group_id)):
            dropped_intervals = interval.subtract(record.interval)
        has_owners = await confirm_owners(self._context, gossip, dropped_intervals)
        if has_owners and log.can_discard_copy and log.last_position == position:
            self.end_membership(CopySupersededError(position))

    def end_membership(self, outcome: RemovalNotice | Exception) -> None:
        if self._outcome is None:
            self._outcome = outcome
            self.replica.log.control_changed.notify()

    async def _follow_replica(self) -> None:
        """Act on the replica's state, then wait until it changes."""
        replica, log = self.replica, self.replica.log
        if self.is_fenced:
            self.end_membership(
                RemovalNotice(replica.identity.group_id, replica.identity.member_id)
            )
            return
        observed = self._observe_replica()
        self._gossip.set_local_group(replica.identity.group_id, log.configuration.members)
        if replica.is_dissolved:
            self._dissolve_group(replica.identity.group_id)
            return
        if self.leader and not (log.is_leader and log.term == self.leader.term):
            await self._stop_leading()
        if log.is_leader:
            self.leader = self.leader or LeaderTasks(
                self._context, self._gossip, replica, self.liveness, self._health
            )
            self.leader.publisher.publish_record()
        elif record := replica.build_record():
            self._gossip.merge_records([record])
        await log.control_changed.wait_until(lambda: self._observe_replica() != observed)

    def _observe_replica(self) -> tuple[object, ...]:
        state, log = self.replica.state, self.replica.log
        return (
            self._outcome,
            self.is_fenced,
            log.term,
            log.is_leader,
            log.configuration.index,
            self.replica.is_dissolved,
            state.generation,
            state.handoff,
        )

    async def _stop_leading(self) -> None:
        leader, self.leader = self.leader, None
        if leader:
            await leader.close()

    def _dissolve_group(self, group_id: GroupId) -> None:
        notice = RemovalNotice(group_id, None, lineage=self.replica.log.build_lineage())
        if self.replica.log.is_leader:
            for member in self.replica.log.configuration.members:
                self._context.endpoint.send(member.peer, NOTIFY_REMOVAL, notice)
        self.end_membership(notice)

    async def _watch_leader_silence(self) -> None:
        while True:
            await self.replica.log.wait_while_following()
            # Each check opens links, and every member of a region that is cut off makes them.
            period = min(self.replica.log.get_leader_silence() / 2, MAX_SILENCE_CHECK_PERIOD)
            period = max(period, SILENCE_CHECK_PERIOD)
            await asyncio.sleep(period * self._context.runtime.rng.uniform(1, 1.5))
            if self.replica.log.get_leader_silence() >= SILENCE_CHECK_PERIOD:
                await self._locator.connect_members(self.replica)
                await self._check_member_status(is_leaving=False)
            elif self.leader:
                await self._check_own_record()
                await self._check_own_keys()

    async def _request_admission(self) -> None:
        """A new id counts only once a leader has admitted it, which a status request asks for.

        A leader that still lists an earlier id sends it heartbeats. Asking only that leader saves
        the links to all other members, which after a power cut every member would open at once.
        """
        while leader := await self.replica.log.wait_for_admitting_leader():
            with contextlib.suppress(TopicringError):
                request = build_status_request(self.replica, is_leaving=False)
                reply = await self._context.endpoint.call(
                    leader, GET_MEMBER_STATUS, request, CALL_TIMEOUT
                )
                if isinstance(reply, MemberStatusReply):
                    self._handle_status(reply)

    async def _check_own_record(self) -> None:
        """A record of this group that is newer than its leader's comes from a fork of its log."""
        replica = self.replica
        own = replica.build_record()
        record = self._gossip.range_map.get_record(replica.identity.group_id)
        if own is None or record is None or record.version[:-1] <= own.version[:-1]:
            return
        replica.log.announce_lineage(member for member in record.members if member.is_voter)
        names = {member.peer.name for member in own.members}
        if all(member.peer.name in names for member in record.members if member.is_voter):
            # That fork has ended. Only a higher generation takes the routes from its record.
            takeover = Takeover(own.generation, record.generation + 1, own.interval, (), b"")
            with contextlib.suppress(TopicringError):
                await replica.propose(takeover, CALL_TIMEOUT)

    async def _check_own_keys(self) -> None:
        """If other groups own this leader's keys, it leads a fork of a group that merged away."""
        replica, state = self.replica, self.replica.state
        if state.interval is None or state.handoff is not None:
            return
        generation, group_id = state.generation, replica.identity.group_id
        is_dissolved = await is_group_dissolved(self._context, self._gossip.range_map, group_id)
        is_dissolved = is_dissolved and not await self._is_recovered()
        if is_dissolved and (replica.state.generation, replica.state.handoff) == (generation, None):
            logger.error(
                "quarantining the replica of group %x: other groups own its keys, so old disks "
                "have formed it again",
                group_id,
            )
            self._handle_status(MemberStatusReply(MemberStatus.GROUP_DISSOLVED, None))

    async def _check_member_status(self, is_leaving: bool) -> MemberStatus | None:
        replica = self.replica
        reply = await fetch_member_status(
            self._context, self._gossip.range_map, replica, is_leaving
        )
        if is_leaving:
            self.removal_obstacle = describe_removal_obstacle(reply)
        if reply is None or (
            reply.status is MemberStatus.GROUP_DISSOLVED and await self._is_recovered()
        ):
            return None
        self._handle_status(reply)
        return reply.status

    async def _is_recovered(self) -> bool:
        """Whether the other owners of this group's keys have them from a recovery."""
        if interval := self.replica.state.interval:
            await self._fences.fetch_owner_fences(interval)
        return self.is_fenced

    def _handle_status(self, reply: MemberStatusReply) -> None:
        if reply.status not in (MemberStatus.MEMBER, MemberStatus.IRREPLACEABLE):
            self.is_copy_redundant &= reply.status is MemberStatus.REMOVED
            identity = self.replica.identity
            self.handle_removal_notice(
                RemovalNotice(
                    identity.group_id, identity.member_id, None, reply.lineage, reply.position
                )
            )
