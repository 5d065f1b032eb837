"""Keeps a group's configuration: admits, promotes, replaces and removes members."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Sequence

import msgspec

from topicring.balancing.counts import compute_group_size, compute_member_limit, has_sibling_limit
from topicring.balancing.placement import (
    PROBATION_DURATION,
    UNREACHABLE_AFTER,
    MemberState,
    find_demotion_cause,
    is_leader_blocking_spread,
    list_successors,
    needs_split_preparation,
    plan_members,
    tolerate_saturated_voter,
)
from topicring.balancing.readers import SEARCH_DURATION
from topicring.balancing.spread import count_voter_slots
from topicring.curve.interval import KEY_SPACE
from topicring.gossip.range_map import RangeMap
from topicring.membership.peer_limit import check_peer_limit, list_counted_peers, reserve_peer_slot
from topicring.membership.stop_grants import count_remaining_voters, list_active_grants
from topicring.model.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    OverloadedError,
    TopicringError,
    UnavailableError,
)
from topicring.model.ring import COPY_COUNT, VOTER_COUNT, GroupId, Member, MemberId, PeerInfo
from topicring.model.slots import assign_slots
from topicring.protocol.membership_messages import (
    NOTIFY_REMOVAL,
    JoinRequest,
    MemberStatus,
    MemberStatusRequest,
    RemovalNotice,
)
from topicring.protocol.method import CallError
from topicring.protocol.raft_state import Configuration
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.tasks import Signal

logger = logging.getLogger(__name__)

CHECK_PERIOD = 1.0
# After an admission, a learner is soon caught up and may be promoted.
FIRST_CHECK_DELAY = 0.1
CHANGE_TIMEOUT = 7.0
ADDRESS_CHECK_TIMEOUT = 4.0
# Each new peer costs its leader three handshakes and a snapshot. With more at once, all time out.
MAX_CONCURRENT_ADMISSIONS = 8
MAX_ADMISSION_DURATION = 15.0
# A member that does not confirm its health counts as impaired well before this timeout.
CONFIRMATION_TIMEOUT = 7.0
FIRST_CONFIRMATION_DELAY = 0.005
# Without writes, a member could not show that it has stopped making progress.
IDLE_PROBE_PERIOD = 30.0
# A member repeats its leave request, which therefore expires if its operator cancels.
LEAVE_REQUEST_LIFETIME = 8.0
# How often a leader checks whether the voters' spread needs its own demotion.
SPREAD_CHECK_PERIOD = 15.0
# A new leader that is leaving, or has `--no-vote`, waits this long for leave requests. Otherwise it
# would transfer back to a predecessor that is leaving.
INELIGIBLE_TRANSFER_DELAY = 2.0


class Reconfigurator:
    def __init__(self, context: ReplicaContext, range_map: RangeMap, replica: Replica) -> None:
        self._context = context
        self._suitable_names: frozenset[str] | None = frozenset(  # Until the first plan.
            member.peer.name for member in replica.log.configuration.members if member.is_voter
        )
        self._range_map = range_map
        self._replica = replica
        self._log = replica.log
        self._joiners: dict[MemberId, Member] = {}  # While `admit_member` waits for them.
        self._admission_expiries: dict[MemberId, float] = {}  # Of new peers, until they catch up.
        self._leave_expiries: dict[MemberId, float] = {}
        self._next_spread_check = context.runtime.get_time() + SPREAD_CHECK_PERIOD
        self._ineligible_transfer_time = context.runtime.get_time() + INELIGIBLE_TRANSFER_DELAY
        self._is_splitting = False
        self._has_requests = Signal()
        # Held from reading the configuration until its successor is applied.
        self._change_lock = asyncio.Lock()

    async def run(self) -> None:
        delay = FIRST_CHECK_DELAY
        while True:
            try:
                if await self._reconcile_configuration():
                    delay = FIRST_CHECK_DELAY
                    continue
            except TopicringError as error:
                logger.info("could not change the members: %s", error)
                await asyncio.sleep(FIRST_CHECK_DELAY + delay)
            else:
                await self._wait_for_next_check(delay)
            delay = min(2 * delay, CHECK_PERIOD)

    def get_states(self) -> list[MemberState]:
        now = self._context.runtime.get_time()
        self._leave_expiries = {
            member_id: expiry for member_id, expiry in self._leave_expiries.items() if expiry > now
        }
        states, stopping_names = [], self._list_stopping_names()
        suitable_names = self._suitable_names
        for member in self._log.configuration.members:
            health = self._log.get_member_health(member.id)
            reported = health.reported_impairment
            state = MemberState(
                member,
                health.silence,
                is_leaving=member.id in self._leave_expiries,
                needs_snapshot=health.needs_snapshot,
                impairment=health.impairment,
                impaired_duration=health.impaired_duration,
                is_on_probation=health.probation_duration < PROBATION_DURATION,
                avoids_leading=member.peer.name in stopping_names
                or (reported is not None and reported.affects_only_leaders),
                is_lagging=health.is_lagging,
                is_unsuitable=suitable_names is not None and member.peer.name not in suitable_names,
                is_standby=health.is_standby,
                is_ready_for_reads=health.is_ready_for_reads,
                search_rate=health.read_rate + health.read_busy_share / SEARCH_DURATION,
            )
            states.append(state)
        return tolerate_saturated_voter(states)

    def set_suitable_names(self, names: frozenset[str] | None) -> None:
        """Other members vote only if none of `names` can, within the limits of the spread."""
        self._suitable_names = names

    async def admit_member(self, request: JoinRequest) -> Configuration:
        member = request.member
        self._check_version(member)
        if self._log.configuration.get_member(member.id) is None:
            self._check_peer_limit(member)
            if request.verify_address:
                self._check_capacity(member.peer)
                self._begin_admission(member.id)
                await self._verify_address(member)
                # The request can arrive before gossip brings the limits of a new institution.
                await self._context.fetch_limits(member.peer)
            if max_peers := self._check_peer_limit(member):
                await reserve_peer_slot(self._context, self._range_map, member.peer, max_peers)
                self._check_peer_limit(member)
            self._check_capacity(member.peer)
            self._joiners[member.id] = member
            self._has_requests.notify()
        try:
            is_admitted = await self._replica.changed.wait_for(
                lambda: self._log.configuration.get_member(member.id), CHANGE_TIMEOUT
            )
        finally:
            self._joiners.pop(member.id, None)
        if not is_admitted:
            raise OutcomeUnknownError(f"the admission was not committed in {CHANGE_TIMEOUT} s")
        return self._log.configuration

    async def check_member_status(self, request: MemberStatusRequest) -> MemberStatus:
        member_id = request.member_id
        if self._log.configuration.get_member(member_id) is None:
            has_copies = await self._confirm_leadership()
            if self._log.configuration.get_member(member_id) is None:
                return MemberStatus.REMOVED if has_copies else MemberStatus.REMOVED_WITH_FEW_COPIES
        if not request.is_leaving:
            return MemberStatus.MEMBER
        now = self._context.runtime.get_time()
        self._leave_expiries[member_id] = now + LEAVE_REQUEST_LIFETIME
        self._has_requests.notify()
        others = [state for state in self.get_states() if state.member.id != member_id]
        names = {state.member.peer.credential_name for state in others if not state.is_faulty}
        is_irreplaceable = self._is_only_group() and len(names) < COPY_COUNT
        return MemberStatus.IRREPLACEABLE if is_irreplaceable else MemberStatus.MEMBER

    @contextlib.asynccontextmanager
    async def prepare_split(self) -> AsyncIterator[None]:
        """Exchange voters and learners, so that each half could lose any failure domain."""
        self._is_splitting = True  # Otherwise `run` could undo an exchange.
        try:
            for _ in range(VOTER_COUNT):
                if not needs_split_preparation(self.get_states(), self._replica.identity.member_id):
                    break
                await self._reconcile_configuration()
            yield
        finally:
            self._is_splitting = False

    async def remove_learners(self, learners: Sequence[Member]) -> None:
        removed_ids = {learner.id for learner in learners}
        async with self._change_lock:
            members = self._log.configuration.members
            if any(member.is_voter and member.id in removed_ids for member in members):
                raise UnavailableError("a learner was promoted before its removal")
            await self._change_members([m for m in members if m.id not in removed_ids])

    async def commit_on_majority(self, command: bytes) -> object:
        """Return the result of `command` once it is applied, even on fewer than 3 disks."""
        async with self._change_lock:
            return await self._log.change_members(self._log.configuration.members, command)

    def send_removal_notices(
        self, removed: Sequence[Member], next_group_id: GroupId | None = None
    ) -> None:
        """Tell `removed` members to delete their copies."""
        group_id, lineage = self._replica.identity.group_id, self._log.build_lineage()
        position = self._log.configuration_position
        names = {member.peer.name for member in self._log.configuration.members}
        for member in removed:
            if member.peer.name not in names:  # Otherwise only its id was replaced.
                notice = RemovalNotice(group_id, member.id, next_group_id, lineage, position)
                self._context.endpoint.send(member.peer, NOTIFY_REMOVAL, notice)

    async def transfer_leadership(self) -> None:
        """Avoid an election timeout, if another voter is caught up."""
        if successor_ids := list_successors(self.get_states(), self._replica.identity.member_id):
            await self._log.transfer_leadership(successor_ids[0])

    async def probe_while_idle(self) -> None:
        while True:
            index = self._log.last_index
            await asyncio.sleep(IDLE_PROBE_PERIOD)
            if self._log.last_index == index:
                with contextlib.suppress(UnavailableError):
                    self._log.probe_members()

    async def _wait_for_next_check(self, delay: float) -> None:
        """A healthy group needs no check until a request, or until a member may be unreachable."""
        states = self.get_states()
        is_healthy = all(state.impairment is None for state in states) and not self._leave_expiries
        if is_healthy and delay == CHECK_PERIOD:
            delay = max(delay, UNREACHABLE_AFTER - max(state.silence for state in states))
        await self._has_requests.wait_for(
            lambda: self._list_pending_joiners() or (is_healthy and self._leave_expiries), delay
        )

    async def _confirm_leadership(self) -> bool:
        """Raise unless this leader is current. Return whether all its data is on 3 disks."""
        with contextlib.suppress(UnavailableError):
            await self._replica.propose(None, CHANGE_TIMEOUT)
            return True
        # A read confirmation needs only a voter majority.
        await self._log.confirm_read()
        if not self._log.is_leader:
            raise UnavailableError("leadership ended during its confirmation")
        return False

    async def _reconcile_configuration(self) -> bool:
        """Take one step toward a healthy configuration. Return whether there was one to take."""
        own_id = self._replica.identity.member_id
        async with self._change_lock:
            is_due = self._context.runtime.get_time() >= self._ineligible_transfer_time
            is_ineligible = own_id in self._leave_expiries or self._has_more_eligible_voter()
            if (is_due and is_ineligible) or self._is_blocking_spread():
                await self.transfer_leadership()
            members = self._log.configuration.members
            planned = self._add_requested_changes(await self._plan_confirmed_members() or members)
            if planned == members:
                return False
            await self._change_members(planned)
        if removed := [m for m in members if self._log.configuration.get_member(m.id) is None]:
            self.send_removal_notices(removed)
        return True

    def _has_more_eligible_voter(self) -> bool:
        return self._context.endpoint.local.avoids_voting and any(
            state.member.is_voter and state.is_healthy and not state.member.peer.avoids_voting
            for state in self.get_states()
            if not state.is_leaving and state.member.id != self._replica.identity.member_id
        )

    def _is_blocking_spread(self) -> bool:
        """Only a successor can demote this leader. It would also abort a handoff."""
        now, replica = self._context.runtime.get_time(), self._replica
        if now < self._next_spread_check or replica.state.handoff:
            return False
        self._next_spread_check = now + SPREAD_CHECK_PERIOD
        return is_leader_blocking_spread(self.get_states(), replica.identity.member_id)

    def _list_pending_joiners(self) -> list[Member]:
        """Return the admissible joiners that the applied configuration lacks."""
        configuration = self._log.configuration
        return [
            m
            for m in self._joiners.values()
            if configuration.get_member(m.id) is None and configuration.admits_version(m.peer)
        ]

    def _add_requested_changes(self, members: tuple[Member, ...]) -> tuple[Member, ...]:
        return assign_slots([*map(self._update_address, members), *self._list_pending_joiners()])

    def _update_address(self, member: Member) -> Member:
        peer = self._log.get_member_health(member.id).peer
        if peer is None or not self._log.configuration.admits_version(peer):
            return member
        if len(self._log.configuration.members) < COPY_COUNT:
            # A recovered group may need its older survivors, which a higher version would refuse.
            peer = msgspec.structs.replace(peer, version=min(peer.version, member.peer.version))
        return msgspec.structs.replace(member, peer=peer)

    async def _change_members(self, members: Sequence[Member]) -> None:
        """Return once `members` is applied, and any removed member's copy is redundant."""
        removed_ids = {m.id for m in self._log.configuration.members} - {m.id for m in members}
        states, voter_ids = self.get_states(), _get_voter_ids(members)
        for state in states:  # Before the change, which a later leader may commit.
            if state.member.is_voter and state.member.id not in voter_ids:
                cause = find_demotion_cause(state, states)
                logger.info("demoting %s: %s", state.member.peer.name, cause)
        await self._log.change_members(tuple(members), b"")
        voters = [member.peer.name for member in members if member.is_voter]
        logger.info("voters are %s, with %d learners", ",".join(voters), len(members) - len(voters))
        if removed_ids:
            # A removed voter may have held the third copy of a write.
            await self._replica.propose(None, CHANGE_TIMEOUT)

    async def _plan_confirmed_members(self) -> tuple[Member, ...] | None:
        """Plan a change of voters only with members that have just proven their health.

        A configuration takes effect when it is appended. If it relies on a member whose failure
        is undetected, it may have no live majority, and could then never be undone.
        """
        planned = self._plan_members(self.get_states())
        if planned is None or _get_voter_ids(planned) == _get_voter_ids(
            self._log.configuration.members
        ):
            return planned
        voter_ids = _get_voter_ids(planned)
        if (states := await self.confirm_states(voter_ids)) is None:
            return None
        planned = self._plan_members(states)
        return planned if planned and _get_voter_ids(planned) == voter_ids else None

    def _plan_members(self, states: Sequence[MemberState]) -> tuple[Member, ...] | None:
        own_id = self._replica.identity.member_id
        names = self._list_stopping_names()
        can_shrink = not names or count_remaining_voters(states, names) >= COPY_COUNT
        can_shrink &= self._is_only_group()
        return plan_members(states, own_id, can_shrink, self._is_splitting)

    def _list_stopping_names(self) -> list[str]:
        return [grant.name for grant in list_active_grants(self._context, self._replica)]

    async def confirm_states(self, voter_ids: set[MemberId]) -> list[MemberState] | None:
        """Return the states once each of `voter_ids` has synced a new entry, or is unhealthy."""
        runtime, index = self._context.runtime, self._log.probe_members()
        deadline, delay = runtime.get_time() + CONFIRMATION_TIMEOUT, FIRST_CONFIRMATION_DELAY
        while runtime.get_time() < deadline:
            await asyncio.sleep(delay)
            delay = min(2 * delay, FIRST_CHECK_DELAY)
            states = self.get_states()
            if all(
                self._log.get_member_health(state.member.id).synced_index >= index
                for state in states
                if state.member.id in voter_ids and state.is_healthy
            ):
                return states
        return None

    def _is_only_group(self) -> bool:
        state = self._replica.state
        return state.interval == KEY_SPACE and state.handoff is None

    def _check_version(self, member: Member) -> None:
        configuration, peer = self._log.configuration, member.peer
        if not configuration.admits_version(peer):
            # The peer reports an invalid request and exits, but otherwise tries another group.
            versions = (record.protocol_version for record in self._range_map.get_records())
            is_final = self._range_map.is_complete and all(
                version > peer.version for version in versions
            )
            raise (InvalidRequestError if is_final else UnavailableError)(
                f"all members have protocol version {configuration.version}, and {peer.name} has "
                f"{peer.version}: upgrade topicring"
            )

    def _check_capacity(self, peer: PeerInfo) -> None:
        """Refuse more members than a leader can replicate to; the group splits, and they retry."""
        peer_count = sum(len(record.members) for record in self._range_map.get_records())
        group_size = compute_group_size(self._context.manifest, peer_count)
        members = [member for member in self._log.configuration.members if not member.is_absent]
        members += self._list_pending_joiners()
        peers = {member.peer for member in members}
        if count_voter_slots(peers, 2) < count_voter_slots({*peers, peer}, 2) <= 2 * VOTER_COUNT:
            return  # Even a group that is full of a few credentials' workers needs it to split.
        if len(members) >= (capacity := compute_member_limit(group_size)):
            raise OverloadedError(f"the group has its limit of {capacity} members")
        if has_sibling_limit(members, peer, group_size):
            raise OverloadedError(f"the group has its limit of workers of {peer.credential_name}")

    def _check_peer_limit(self, member: Member) -> int:
        """Return the limit of the institution of `member`, or 0."""
        if max_peers := self._context.get_limits(member.peer.institution).max_peers:
            own_members = [*self._log.latest_configuration.members, *self._joiners.values()]
            others = list_counted_peers(self._range_map, own_members)
            check_peer_limit(self._context, member.peer, max_peers, others)
        return max_peers

    def _begin_admission(self, member_id: MemberId) -> None:
        now, log = self._context.runtime.get_time(), self._log
        expiries = self._admission_expiries = {
            key: expiry
            for key, expiry in self._admission_expiries.items()
            if expiry > now
            and not (log.configuration.get_member(key) and log.get_member_health(key).synced_index)
        }
        if len(expiries) >= MAX_CONCURRENT_ADMISSIONS and member_id not in expiries:
            raise OverloadedError(f"the group is admitting {len(expiries)} other peers")
        expiries[member_id] = now + MAX_ADMISSION_DURATION

    async def _verify_address(self, member: Member) -> None:
        endpoint, peer = self._context.endpoint, member.peer
        try:
            await endpoint.probe_address(peer, ADDRESS_CHECK_TIMEOUT)
        except CallError as error:
            self._admission_expiries.pop(member.id, None)
            raise InvalidRequestError(
                f"peer {endpoint.local.name} cannot reach the advertised address {peer.address}: "
                f"{error}; check --advertise, --peer-listen, the firewall and the path's MTU"
            ) from None


def _get_voter_ids(members: Sequence[Member]) -> set[MemberId]:
    return {member.id for member in members if member.is_voter}
