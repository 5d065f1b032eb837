"""Assembles one peer from an injected runtime, network and disk."""

import math
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from topicring.coordinator.coordinator import Coordinator
from topicring.gossip.gossip import Gossip
from topicring.health.liveness import GrouplessLivenessMonitor, find_leaderless_ids
from topicring.health.member_status import describe_election_obstacle
from topicring.health.survey import Surveyor
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.membership.reservation import FounderReservation
from topicring.membership.service import MembershipService
from topicring.membership.stop_request import StopRequester
from topicring.model.api import StopDecision
from topicring.model.errors import TopicringError
from topicring.model.manifest import Manifest
from topicring.model.read_policy import DEFAULT_READ_POLICY, ReadPolicy
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.model.status import PeerStatus, QuorumReadCause, Role
from topicring.raft.core.timing import Timing
from topicring.raft.driver.router import LogRouter
from topicring.recovery.copies import CopyReader
from topicring.recovery.election import ConfirmedElection
from topicring.recovery.grant_check import GrantChecker
from topicring.recovery.lost_copies import LostCopyMonitor
from topicring.recovery.procedure import RecoveryProcedure
from topicring.recovery.quarantine import QuarantineCleaner
from topicring.recovery.reach import may_be_cut_off
from topicring.recovery.service import RecoveryService
from topicring.replica.context import Counters, ReplicaContext
from topicring.replica.handoff.service import HandoffService
from topicring.replica.service import ReplicaService
from topicring.replica.writes.authorization import WriteAuthorizer
from topicring.routing.links import LinkMaintainer
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet
from topicring.server.doctor import Doctor
from topicring.server.read_mode import find_quorum_read_cause, report_read_problems
from topicring.storage.disk import Disk
from topicring.transport.endpoint import Endpoint
from topicring.transport.hello import describe_revocation
from topicring.transport.network import Network, Traffic
from topicring.trust.tokens import TokenVerifier


class Peer:
    def __init__(
        self,
        runtime: Runtime,
        network: Network,
        disk: Disk,
        manifest: Manifest,
        local: PeerInfo,
        seeds: Sequence[str],
        verifier: TokenVerifier,
        timing: Timing | None = None,
        read_policy: ReadPolicy = DEFAULT_READ_POLICY,
        trusts_disk: bool = False,
    ) -> None:
        self.runtime = runtime
        self.manifest = manifest
        self.process_warnings: dict[str, Callable[[], str | None]] = {}  # By cause.
        self._tasks = TaskSet()
        self.certificate_expiries: dict[str, int] = {}  # Unix seconds, by "peer" or "https".
        # Set by a process that has certificates. Otherwise only `verifier` has limits.
        self.limit_fetcher: Callable[[PeerInfo], Awaitable[None]] | None = None
        self.traffic = Traffic()
        self.endpoint = endpoint = Endpoint(runtime, network, local, manifest)
        self.gossip = Gossip(runtime, endpoint, disk, seeds)
        self._context = ReplicaContext(
            runtime=runtime,
            manifest=manifest,
            timing=timing or Timing(),
            disk=disk,
            endpoint=endpoint,
            router=LogRouter(endpoint),
            directory=self.gossip,
            counters=Counters(),
            read_policy=read_policy,
            authorizer=WriteAuthorizer(verifier.verify_token, runtime.get_time),
            get_limits=verifier.get_limits,
            fetch_limits=self._fetch_limits,
            trusts_disk=trusts_disk,
        )
        replicas = ReplicaService(self._context)
        self.coordinator = Coordinator(
            runtime,
            endpoint,
            manifest,
            self.gossip,
            read_policy,
            replicas.read_clock,
            replicas.get_clock_error,
            replicas.get_voter_offset,
        )
        endpoint.bandwidth.count_log_bytes = lambda: (
            replicas.replica.log.appended_bytes if replicas.replica else 0
        )
        endpoint.set_router(self.coordinator.topology.find_relay)
        self._liveness = GrouplessLivenessMonitor(self._context, self.gossip)
        topology, has_failed_probe = self.coordinator.topology, self._liveness.has_failed_probe
        self._link_maintainer = LinkMaintainer(
            runtime, endpoint, manifest, self.gossip, topology, has_failed_probe
        )
        self.membership = MembershipLifecycle(self._context, self.gossip, replicas)
        self.recovery = RecoveryProcedure(self._context, self.gossip, self.membership.fences)
        self.election = ConfirmedElection(endpoint, self.membership)
        self._cleaner = QuarantineCleaner(self._context, self.gossip, self.membership)
        copies = CopyReader(self._context, self.membership)
        self._lost_copies = LostCopyMonitor(self._context, self.gossip, self.membership, copies)
        self._stop_requester = StopRequester(self._context, lambda: self.membership.replica)
        self.doctor = Doctor(self._context, self.membership, self.get_status)
        self.gossip.roster.find_leaderless_ids = self.find_leaderless_ids
        self.surveyor = Surveyor(runtime, endpoint, self.gossip)
        HandoffService(self._context, replicas, self.membership.fences.covers_handoff)
        grant_checker = GrantChecker(endpoint, verifier)
        RecoveryService(
            self._context, self.gossip.range_map, self.membership, copies, grant_checker
        )
        FounderReservation(runtime, endpoint, seeds)
        MembershipService(self._context, self.gossip, self.membership, replicas)

    async def start(self) -> None:
        """Load the disk and listen. Joining continues in the background."""
        await self.endpoint.announce_startup()  # Otherwise a recovery would give up its copy.
        await self.gossip.announce_new_address()
        # The stored replica fixes the ring id before any seed can offer another.
        stored = await self.membership.load_stored_replica()
        await self.gossip.start()
        self.gossip.on_own_replacement = self.membership.stop_serving
        await self.membership.start(stored)
        await self.endpoint.start()
        self.coordinator.start()
        self._tasks.spawn(self._link_maintainer.run())
        self._tasks.spawn(self._liveness.run())
        self._tasks.spawn(self._stop_requester.run())
        self._tasks.spawn(self._cleaner.run())
        self._tasks.spawn(self._lost_copies.run())
        self._tasks.spawn(report_read_problems(self.get_status))

    async def stop(self) -> None:
        """Stop for a restart: the peer keeps its membership and its data."""
        await self._tasks.close()
        await self.coordinator.close()
        await self.membership.close()
        await self.gossip.close()
        await self.endpoint.close()
        await self._context.disk.close()

    async def leave(self) -> None:
        """Leave the exchange permanently. Call `stop` afterwards."""
        await self.membership.leave(self._lost_copies.check_departure)
        self.gossip.roster.report_departure()

    async def request_stop(self) -> StopDecision:
        """Ask the group for this peer's turn to `stop`."""
        return await self._stop_requester.request_stop()

    async def wait_for_fatal_error(self) -> TopicringError:
        return await self.membership.wait_for_fatal_error()

    def find_leaderless_ids(self) -> set[GroupId]:
        if self._find_exclusion_reason():
            return set()  # Every probe is refused, which says nothing about the groups.
        current = self.membership.current
        local_reports = (current.liveness if current else self._liveness).leaderless_groups
        group_ids = find_leaderless_ids(self.gossip.range_map, local_reports)
        if fenced := self.membership.fenced_replica:  # Its group may have no member that probes.
            group_ids.add(fenced.identity.group_id)
        return group_ids

    def may_be_cut_off(self) -> bool:
        """Return whether this peer reaches at most half of the ranges, and no fence explains it."""
        endpoint, membership = self.endpoint, self.membership
        if endpoint.ring_id is None or membership.fenced_replica or membership.fences.is_disputed:
            return False
        peers = (peer for peer in endpoint.get_connected_peers() if not endpoint.is_suspected(peer))
        names = {endpoint.local.name, *(peer.name for peer in peers)}
        return may_be_cut_off(self.gossip.range_map, self.find_leaderless_ids(), names)

    def apply_logged_members(self, record: RangeRecord) -> RangeRecord:
        """For display only. Without a leader, a restarted member has applied only a checkpoint."""
        replica = self.membership.replica
        if not replica or replica.identity.group_id != record.group_id or replica.log.leader:
            return record
        if (configuration := replica.log.latest_configuration).index <= record.configuration_index:
            return record
        members = tuple(member for member in configuration.members if not member.is_absent)
        return msgspec.structs.replace(record, members=members)

    def get_closed_replica_count(self) -> int:
        return self._context.router.closed_log_count

    def get_status(self) -> PeerStatus:
        counters, replica = self._context.counters, self.membership.replica
        warnings, held_replica = self._find_warnings(), replica or self.membership.fenced_replica
        status = PeerStatus(
            peer=self.endpoint.local,
            role=self._get_role(),
            unready_reason=self._find_unready_reason(),
            quorum_read_cause=self._find_quorum_read_cause(),
            ring_id=self.endpoint.ring_id,
            group_id=held_replica.identity.group_id if held_replica else None,
            is_revoked=self.endpoint.is_revoked,
            refusals=self.endpoint.get_refusals(),
            certificate_expiries=self.certificate_expiries,
            warnings=tuple(warnings.values()),
            faults=(*warnings, *self._list_other_faults()),
            watermark_path=self._context.disk.watermark_path,
            search_count=counters.search_count,
            handoff_count=counters.handoff_count,
            handoff_row_count=counters.handoff_row_count,
        )
        if replica is None:
            return status
        state, log = replica.state, replica.log
        return msgspec.structs.replace(
            status,
            interval=state.interval,
            generation=state.generation,
            descriptor_count=state.rows.count_rows(state.interval) if state.interval else 0,
            stored_bytes=replica.space.stored_bytes,
            clock_error=log.clock_error,
            term=log.term,
            applied_index=log.applied_index,
            leader_name=log.leader.peer.name if log.leader else None,
        )

    def _find_quorum_read_cause(self) -> QuorumReadCause | None:
        replica, policy = self.membership.replica, self._context.read_policy
        if self.gossip.is_gateway and not policy.uses_quorum_reads:
            return None  # It uses the leases that the groups have, and their members report.
        return find_quorum_read_cause(policy, replica.log.latest_configuration if replica else None)

    def _find_warnings(self) -> dict[str, str]:
        """Return the messages by the label of their cause."""
        messages = {cause: get_message() for cause, get_message in self.process_warnings.items()}
        messages["no_fitting_range"] = self.membership.get_capacity_warning()
        messages["quarantined_copy"] = self._cleaner.get_warning()
        messages["row_mismatch"] = self.membership.get_mismatch_warning()
        messages["lost_writes"] = self._lost_copies.get_warning()
        if duplicate := self.membership.get_duplicate_error():
            messages["duplicate_name"] = str(duplicate)
        if replica := self.membership.replica:
            messages["slow_disk"] = replica.log.hang_warning.message
            if impairment := replica.log.impairment or replica.log.reported_impairment:
                messages[impairment.label] = f"this peer is impaired: {impairment.describe()}"
            messages["damaged_copy"] = (
                replica.log.rewrite_warning.message or replica.log.repair_warning.message
            )
            messages["low_disk"] = replica.space.warning.message
            messages["low_memory"] = replica.space.memory_warning.message
            messages["slow_snapshot"] = replica.log.download_warning.message
        return {cause: message for cause, message in messages.items() if message}

    def _list_other_faults(self) -> list[str]:
        """Return the causes that have fields of their own in the status, and no warning."""
        replica = self.membership.replica
        conditions = {
            "disk_failed": self.membership.disk_error,
            "invalid_credentials": self._find_credential_problem(),
            "replaced_ring": self.endpoint.find_replacement_problem(),
            "disputed_range": self.membership.describe_dispute(),
            "clock_error": replica and replica.log.clock_error,
        }
        return [cause for cause, condition in conditions.items() if condition]

    def _get_role(self) -> Role:
        if (replica := self.membership.replica) is None:
            if self.gossip.is_gateway:
                return "gateway"
            return "failed" if self.membership.disk_error else "joining"
        if not replica.log.is_admitted:
            return "recovering"
        if replica.log.is_leader:
            return "leader"
        member = replica.log.configuration.get_member(replica.identity.member_id)
        return "voter" if member and member.is_voter else "learner"

    def _find_exclusion_reason(self) -> str | None:
        """Return why all other peers refuse this one, or None."""
        return self._find_credential_problem() or self.endpoint.find_replacement_problem()

    def _find_credential_problem(self) -> str | None:
        if self.endpoint.is_revoked:
            return describe_revocation(self.endpoint.local.name)
        if self.runtime.get_wall_time() >= self.certificate_expiries.get("peer", math.inf):
            return (
                "the peer certificate has expired, so other peers refuse it; install new "
                "credentials from `topicring issue-peer`, and send SIGHUP"
            )
        return None

    def _find_unready_reason(self) -> str | None:
        if reason := self._find_exclusion_reason():
            return reason
        replica = self.membership.replica
        if (duplicate := self.membership.get_duplicate_error()) and not (
            replica and replica.log.is_current()
        ):
            return str(duplicate)
        if self.membership.disk_error:
            return f"the disk failed: {self.membership.disk_error}"
        if self.gossip.is_gateway:
            return self._find_gateway_problem()
        if self.endpoint.ring_id is None:
            return "no ring is known: waiting for bootstrap, or for a --join address to answer"
        if dispute := self.membership.describe_dispute():
            return dispute
        if self.membership.fenced_replica:
            return "fenced by a recovery: if this persists, run `topicring recover` again"
        if replica is None:
            return self.membership.get_join_refusal() or "joining a group"
        if obstacle := describe_election_obstacle(self.endpoint, replica.log):
            return obstacle
        if replica.state.interval is None and replica.log.leader:
            return "receiving a range"
        if impairment := replica.log.impairment:
            return impairment.describe()
        if replica.state.interval is None or not replica.log.is_current():
            return "catching up, or the group has no leader"
        return self._find_routing_problem()

    async def _fetch_limits(self, peer: PeerInfo) -> None:
        if self.limit_fetcher is not None:
            await self.limit_fetcher(peer)

    def _find_gateway_problem(self) -> str | None:
        endpoint = self.endpoint
        if all(map(endpoint.is_suspected, endpoint.get_connected_peers())):
            return f"no peer is reachable: {self.gossip.seed_failure or 'check --join'}"
        if endpoint.ring_id is None:
            return "no ring is known: waiting for bootstrap"
        if dispute := self.membership.describe_dispute():
            return dispute
        if self._liveness.is_ring_unreachable():
            return (
                "no range with a leader is reachable: the ring is down, or the relays are cut off"
            )
        return self._find_routing_problem()

    def _find_routing_problem(self) -> str | None:
        if not self.gossip.range_map.is_complete:
            return "the range map has gaps"
        if self.coordinator.landmarks.delays_readiness:
            return "fetching the landmarks that predict a query's ranges"
        return None
