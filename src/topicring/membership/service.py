"""Routes membership calls to the lifecycle, to the current membership or to its leader."""

import itertools

from topicring.fencing.fence import Fence
from topicring.fencing.fence_check import GET_CHECKED_FENCES
from topicring.fencing.forgotten_writes import LACKS_REQUESTS, RequestSample, lacks_requests
from topicring.gossip.gossip import Gossip
from topicring.health.member_health import measure_cpu, probe_peer
from topicring.health.member_status import CALL_TIMEOUT
from topicring.membership.leadership.tasks import LeaderTasks
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.membership.peer_limit import PeerSlotReservations
from topicring.model.errors import ForbiddenError, UnavailableError
from topicring.model.ring import GroupId, Member, MemberId, PeerInfo
from topicring.protocol import membership_messages
from topicring.protocol.handoff_messages import KEEP_SPLIT_ROWS, SPLIT_ROWS_TIMEOUT, PhaseRequest
from topicring.protocol.membership_messages import (
    ClaimReply,
    JoinReply,
    MemberStatus,
    MemberStatusReply,
    RecordReply,
    StopReply,
)
from topicring.protocol.method import Sender
from topicring.protocol.raft_state import Lineage
from topicring.protocol.replica_messages import IS_CURRENT, Redirect
from topicring.replica.context import ReplicaContext
from topicring.replica.handoff.split_rows import SplitRows
from topicring.replica.service import ReplicaService


class MembershipService:
    def __init__(
        self,
        context: ReplicaContext,
        gossip: Gossip,
        membership: MembershipLifecycle,
        replicas: ReplicaService,
    ) -> None:
        endpoint = context.endpoint
        self._endpoint = endpoint
        self._gossip = gossip
        self._membership = membership
        self._replicas = replicas
        self._disk = context.disk
        self._runtime = context.runtime
        self._split_rows = SplitRows()
        PeerSlotReservations(context, gossip.range_map)
        endpoint.register(membership_messages.OFFER_MEMBERSHIP, self._handle_offer)
        endpoint.register(membership_messages.OFFER_TIMED_MEMBERSHIP, self._handle_timed_offer)
        endpoint.register(
            membership_messages.CREATE_GROUP, lambda request, _: self._create_group(request, False)
        )
        endpoint.register(KEEP_SPLIT_ROWS, self._handle_split_rows)
        endpoint.register(
            membership_messages.CREATE_FILLED_GROUP,
            lambda request, _: self._create_group(request, True),
        )
        endpoint.register(
            membership_messages.CREATE_TIMED_GROUP, lambda fields, _: self._create_group(*fields)
        )
        endpoint.register(membership_messages.JOIN_GROUP, self._handle_join)
        endpoint.register(membership_messages.GET_MEMBER_STATUS, self._handle_member_status)
        endpoint.register(membership_messages.NOTIFY_REMOVAL, self._handle_removal_notice)
        endpoint.register(membership_messages.GET_FRESH_RECORD, self._handle_record)
        endpoint.register(membership_messages.CLAIM_EDGE, self._handle_claim)
        endpoint.register(membership_messages.REQUEST_STOP, self._handle_stop_request)
        endpoint.register(membership_messages.TRANSFER_STOP_GRANT, self._handle_stop_notice)
        endpoint.register(GET_CHECKED_FENCES, self._handle_fence_check)
        endpoint.register(LACKS_REQUESTS, lambda fields, _: self._compare_requests(*fields))
        endpoint.register(IS_CURRENT, self._handle_liveness_probe)
        endpoint.register(
            membership_messages.DIAL_BACK, lambda _, sender: probe_peer(endpoint, sender.peer)
        )
        endpoint.register(membership_messages.CHECK_LINKS, self._handle_link_check)
        endpoint.register(membership_messages.MEASURE_CPU, lambda *_: measure_cpu(context.runtime))

    def _get_leader(self, group_id: GroupId) -> LeaderTasks | None:
        membership = self._membership.current
        return (
            membership.leader
            if membership and membership.replica.identity.group_id == group_id
            else None
        )

    def _handle_offer(self, request: membership_messages.OfferRequest, sender: Sender) -> MemberId:
        if request.current_member_id is None and sender.peer.institution:
            raise ForbiddenError("only the exchange's administrator can found its ring")
        return self._membership.offer_member_id(request.current_member_id)

    def _handle_timed_offer(
        self, request: membership_messages.OfferRequest, sender: Sender
    ) -> membership_messages.TimedOffer:
        member_id, runtime = self._handle_offer(request, sender), self._runtime
        return membership_messages.TimedOffer(
            member_id, runtime.get_wall_time(), runtime.get_time()
        )

    async def _create_group(
        self,
        request: membership_messages.FoundRequest,
        has_rows: bool,
        clock_offset: float | None = None,
    ) -> bool:
        content = (
            self._split_rows.take_content(request.incoming.handoff.id) if request.incoming else None
        )
        await self._membership.create_group(
            request,
            content if has_rows else None,
            needs_content=has_rows,
            clock_offset=clock_offset,
        )
        return True

    async def _handle_split_rows(self, request: PhaseRequest, _: Sender) -> bool:
        if (replica := self._replicas.get_replica(request.group_id)) is None:
            return False
        replica.log.request_commit_index()
        await replica.changed.wait_for(
            lambda: replica.log.applied_index >= request.begin_index, SPLIT_ROWS_TIMEOUT
        )
        if (split := replica.split_capture) is None or split.handoff_id != request.handoff_id:
            return False
        await self._split_rows.keep_capture(self._disk, split)
        return True

    async def _handle_join(
        self, request: membership_messages.JoinRequest, sender: Sender
    ) -> JoinReply | Redirect:
        group_id = request.group_id
        if request.verify_address and "@" in sender.peer.name and self._get_leader(group_id):
            await self._fetch_limits(sender.peer)
        leader, replica = self._get_leader(group_id), self._replicas.get_replica(group_id)
        if leader is None or replica is None:
            return self._replicas.redirect_to_leader(group_id)
        configuration = await leader.reconfigurator.admit_member(request)
        return JoinReply(configuration, replica.log.configuration_position)

    async def _fetch_limits(self, joiner: PeerInfo) -> None:
        """Only `joiner` may have its institution's certificate, with the limit on peers."""
        if not await self._gossip.reconcile_with(joiner):
            raise UnavailableError(f"{joiner.name} has not sent its institution's certificate")

    def _handle_claim(
        self, request: membership_messages.ClaimRequest, _: Sender
    ) -> ClaimReply | Redirect:
        if leader := self._get_leader(request.group_id):
            return leader.rebalancer.handle_claim(request)
        return self._replicas.redirect_to_leader(request.group_id)

    async def _handle_stop_request(
        self, request: membership_messages.StopRequest, sender: Sender
    ) -> StopReply | Redirect:
        if leader := self._get_leader(request.group_id):
            granter = leader.stop_granter
            return StopReply(await granter.grant_stop(sender.peer.name, request.incarnation))
        return self._replicas.redirect_to_leader(request.group_id)

    async def _handle_stop_notice(
        self, notice: membership_messages.StopNotice, sender: Sender
    ) -> StopReply | Redirect:
        if leader := self._get_leader(notice.group_id):
            granter = leader.stop_granter
            await granter.record_grant(sender.peer.name, notice.incarnation, notice.duration)
            return StopReply(None)
        return self._replicas.redirect_to_leader(notice.group_id)

    async def _handle_member_status(
        self, request: membership_messages.MemberStatusRequest, sender: Sender
    ) -> MemberStatusReply | Redirect:
        group_id, dissolved_groups = request.group_id, self._membership.tombstones.dissolved_groups
        if group_id in dissolved_groups:
            return MemberStatusReply(MemberStatus.REMOVED, dissolved_groups[group_id])
        leader, replica = self._get_leader(group_id), self._replicas.get_replica(group_id)
        if leader is None or replica is None:
            return self._replicas.redirect_to_leader(group_id)
        log = replica.log
        log.accept_lineage(request.lineage, sender.peer)  # Ends this log, if it has lost a fork.
        if any(member.peer.name == sender.peer.name for member in log.configuration.members):
            if not log.configuration.admits_version(sender.peer):
                # A downgraded peer exits only once a join is refused. With this status, it
                # quarantines its copy and tries to join.
                await log.confirm_read()
                status = MemberStatus.REMOVED_WITH_FEW_COPIES
                return MemberStatusReply(status, log.build_lineage(), log.configuration_position)
            # The peer has a new id, and keeps its log.
            member = Member(request.member_id, sender.peer, is_voter=False)
            await leader.reconfigurator.admit_member(
                membership_messages.JoinRequest(group_id, member, verify_address=False)
            )
        status = await leader.reconfigurator.check_member_status(request)
        failure = leader.rebalancer.handoff_failure
        return MemberStatusReply(status, log.build_lineage(), log.configuration_position, failure)

    async def _compare_requests(
        self, group_id: GroupId, lineage: Lineage, sample: RequestSample
    ) -> bool | Redirect:
        if self._get_leader(group_id) is None or (replica := self._replicas.replica) is None:
            return self._replicas.redirect_to_leader(group_id)
        index = await replica.log.confirm_read()
        await replica.wait_until(lambda: replica.log.applied_index >= index)
        return not replica.log.has_forked(lineage) and lacks_requests(replica.state.history, sample)

    def _handle_removal_notice(self, notice: membership_messages.RemovalNotice, _: Sender) -> None:
        if self._membership.current:
            self._membership.current.handle_removal_notice(notice)

    def _handle_link_check(self, peer: PeerInfo, sender: Sender) -> None:
        endpoint, replica = self._endpoint, self._replicas.replica
        if peer.name == endpoint.local.name:
            endpoint.has_diverted.set()
            return
        receivers = [peer]
        members = [member.peer for member in replica.log.configuration.members] if replica else []
        if all(member.name != sender.peer.name for member in members):
            # The write that this member relayed for the sender may have blocked its own link.
            others = (
                member for member in members if member.name not in (peer.name, endpoint.local.name)
            )
            receivers += itertools.islice(filter(endpoint.is_connected, others), 1)
        for receiver in filter(endpoint.is_connected, receivers):
            endpoint.send(receiver, membership_messages.CHECK_LINKS, peer)

    def _handle_fence_check(self, _request: None, _: Sender) -> list[Fence] | None:
        if (replica := self._replicas.replica) is None:
            return None
        replica.log.detect_stall()
        return None if replica.log.is_suspended else self._membership.fences.fences

    def _handle_liveness_probe(self, group_id: GroupId, _: Sender) -> bool:
        replica = self._replicas.get_replica(group_id)
        return replica is not None and replica.log.is_current()

    async def _handle_record(self, group_id: GroupId, _: Sender) -> RecordReply | Redirect:
        replica = self._replicas.get_replica(group_id)
        if replica is None or not replica.log.is_leader:
            return self._replicas.redirect_to_leader(group_id)
        await replica.propose(None, CALL_TIMEOUT)
        return RecordReply(replica.build_record())
