"""A peer's main loop: hold one membership after another, until the peer leaves or stops."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fences import FenceSet
from topicring.fencing.quarantine_store import CopyOrigin
from topicring.fencing.retention import CopyRetention, RetentionSpaceError
from topicring.gossip.gossip import Gossip
from topicring.membership.copy_warnings import MismatchWarning, describe_dispute
from topicring.membership.departure import Departure
from topicring.membership.duplicates import DuplicateMonitor
from topicring.membership.elector import DisklessVoter
from topicring.membership.group_search import GroupSearch
from topicring.membership.joiner import Joiner
from topicring.membership.lifecycle_state import (
    Active,
    DiskFailed,
    Fenced,
    Gateway,
    Left,
    LifecycleState,
    Reloading,
    Unassigned,
    check_transition,
)
from topicring.membership.locator import MemberLocator
from topicring.membership.membership import CopySupersededError, Membership
from topicring.membership.new_groups import FoundedGroup, FounderOffer, RecoveredGroup
from topicring.membership.rejoining import plan_rejoining
from topicring.membership.stored_copy import StoredCopy
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.ring import GroupId, MemberId
from topicring.protocol.membership_messages import FoundRequest, JoinReply, RemovalNotice
from topicring.protocol.raft_state import Configuration, Position, WatermarkEvidence
from topicring.raft.core.errors import IdExpiredError, StateRollbackError
from topicring.raft.core.forks import ForkLostError, RivalForkError
from topicring.raft.driver.snapshots import ReloadRequiredError
from topicring.raft.driver.startup import (
    clear_replica,
    create_learner,
    load_replica,
    quarantine_replica,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.service import ReplicaService
from topicring.replica.state.range_state import RangeState
from topicring.replica.verification import RowMismatchError
from topicring.runtime.tasks import Signal, TaskSet
from topicring.storage.disk import Identity, StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.files import Content

logger = logging.getLogger(__name__)

FIRST_JOIN_DELAY = 0.1
MAX_JOIN_DELAY = 3.0
DISK_RETRY_DELAY = 20.0
# A read error counts as damage at this attempt. Each retry first loads the log and probes the disk,
# so the attempts during an outage of the whole volume do not count.
MAX_READ_ATTEMPTS = 3
RECOVERY_CHECK_PERIOD = 0.5
RIVAL_ANNOUNCEMENT_PERIOD = 2.0
# A disk that cannot take this much more would fail again at the next write.
DISK_PROBE_BYTES = 2 << 20


class MembershipLifecycle:
    def __init__(self, context: ReplicaContext, gossip: Gossip, service: ReplicaService) -> None:
        self._state: LifecycleState = Unassigned()
        self.fences = FenceSet(context.endpoint, gossip, self._handle_new_fence)
        # Frees a closed replica, which would otherwise count against the next one.
        self.release_memory: Callable[[], Awaitable[None]] | None = None
        self._context = context
        self._gossip = gossip
        self._service = service
        self._joiner = Joiner(context, gossip.range_map, self._report_fatal_error)
        self._locator = MemberLocator(context, gossip.range_map)
        self._departure = Departure(context, gossip.range_map)
        self._unknown_slots = self._departure.unknown_slots
        self._copy = StoredCopy(context, self.fences, self._departure)
        self.tombstones, self.quarantine = self._copy.tombstones, self._copy.quarantine
        self.retention = CopyRetention(context, gossip, self.quarantine)
        self._search = GroupSearch(gossip.range_map, self._joiner, self._departure)
        self._fatal_error: asyncio.Future[TopicringError] = asyncio.Future()
        self._tasks = TaskSet()
        self._changed = Signal()
        self._elector = DisklessVoter(
            context, self.tombstones, self.lacks_copy, self._handle_invitation
        )
        self._removal: asyncio.Task[bool] | None = None  # Makes way for an invitation.
        self._offer = FounderOffer(context.runtime)
        self._founding: FoundedGroup | None = None
        self._recovered_group: RecoveredGroup | None = None
        self._may_have_missed_recovery = False  # Between memberships. `FenceCheck` explains it.
        self._mismatch_warning = MismatchWarning(context.runtime)
        self._read_failure_count = 0  # Of the consecutive attempts to open the stored replica.
        self._was_member = False  # In an earlier membership of this process.
        duplicates = DuplicateMonitor(context, self._has_been_member, self._report_fatal_error)
        self.get_duplicate_error = duplicates.get_error

    @property
    def current(self) -> Membership | None:
        return self._state.membership if isinstance(self._state, Active) else None

    @property
    def fenced_replica(self) -> Replica | None:
        if isinstance(self._state, DiskFailed):
            return self._state.fenced_replica
        return self._state.replica if isinstance(self._state, Fenced) else None

    @property
    def disk_error(self) -> DiskFailedError | None:
        return self._state.error if isinstance(self._state, DiskFailed) else None

    def get_join_refusal(self) -> str | None:
        return self._joiner.refusal

    def get_capacity_warning(self) -> str | None:
        """Return why this peer joins no range, if none fits."""
        return None if self.current else self._joiner.capacity_warning.message

    def get_mismatch_warning(self) -> str | None:
        if message := self._mismatch_warning.get_message():
            return message
        return self.replica.verifier.warning.message if self.replica else None

    @property
    def replica(self) -> Replica | None:
        return self._service.replica

    @property
    def is_copy_inaccessible(self) -> bool:
        """Whether the disk may have a replica that is not open: it failed, or is being changed."""
        is_open = bool(self.replica or self.fenced_replica)
        return bool(self.disk_error) or (self._copy.group_id is not None and not is_open)

    @property
    def has_rival_fork(self) -> bool:
        """Whether `fenced_replica` is closed because its group has two histories."""
        replica = self.fenced_replica
        return replica is not None and self._copy.find_rival(replica) is not None

    def describe_dispute(self) -> str | None:
        """Return why some keys stay stopped until an operator chooses between their copies."""
        return describe_dispute(self.fences, self.has_rival_fork)

    def stop_serving(self) -> None:
        """Call once this peer's ring has been replaced. Without links, it gets no other lease."""
        if self.replica:
            self.replica.log.suspend_service()
            self.replica.log.release_lease()

    def read_watermarks(self) -> dict[GroupId, WatermarkEvidence]:
        return self._elector.read_watermarks()

    async def load_stored_replica(self) -> StoredReplica | None:
        return await self._copy.load_replica()

    async def start(self, stored: StoredReplica | None) -> None:
        """Call after gossip has loaded its contacts and fences."""
        if self._context.endpoint.local.is_gateway:
            self._enter_state(Gateway())
            self._tasks.spawn(self._run_lifecycle())
            return
        self._unknown_slots.is_directory_new = not (stored or self.tombstones.tombstones)
        if stored:
            self._may_have_missed_recovery = True
            changes = (entry.members for entry in reversed(stored.entries) if entry.members)
            await self.fences.fetch_fences(
                next(changes, stored.snapshot.point.configuration.members)
            )
        await self._open_replica(stored)
        self._tasks.spawn(self._run_lifecycle())
        self._tasks.spawn(self.fences.call_missing_peers(self._context.runtime.rng))
        self._tasks.spawn(self._probe_unknown_slots())

    async def _probe_unknown_slots(self) -> None:
        await self._changed.wait_until(lambda: self.current)
        await self._unknown_slots.probe_in_background(self._context.runtime.rng)

    async def close(self) -> None:
        if self.current and self.current.leader:
            await self.current.leader.reconfigurator.transfer_leadership()
        await self._tasks.close()
        await self._close_replica()

    async def leave(self, check_copies: Callable[[], Awaitable[None]]) -> None:
        """Return once no group gives this peer a slot, and its replica is deleted."""
        await self._departure.leave(
            lambda: self._state, self._changed.notify, self.quarantine, check_copies
        )

    async def wait_for_fatal_error(self) -> TopicringError:
        """Return an error that only the operator, or a restart, can resolve."""
        return await asyncio.shield(self._fatal_error)

    def lacks_copy(self, group_id: GroupId) -> bool:
        """Return whether the disk has no copy of the group, and will get none as a founder."""
        self._offer.withdraw_if_expired()
        return not (
            group_id == self._copy.group_id
            or self.disk_error
            or self._context.endpoint.local.is_gateway
            or self._offer.member_id
            or self._founding
        )

    def offer_member_id(self, current_member_id: MemberId | None) -> MemberId:
        if current_member_id is None:
            endpoint = self._context.endpoint
            is_eligible = endpoint.ring_id is None and not endpoint.local.is_gateway
        else:
            is_eligible = bool(
                self.replica and self.replica.identity.member_id == current_member_id
            )
        is_busy = self._departure.is_requested or self._founding or self._elector.invitation
        if is_busy or not is_eligible:
            raise UnavailableError(f"peer {self._context.endpoint.local.name} cannot found a group")
        return self._offer.extend()

    async def create_group(
        self,
        request: FoundRequest,
        content: Content | None = None,
        *,
        needs_content: bool = False,
        clock_offset: float | None = None,
    ) -> None:
        """Become a founder. The sender has committed this peer's removal from its last group.

        `content` is the group's first state. Without it, that has no rows.
        """
        member_ids = [member.id for member in request.members]
        is_complete = content is not None or not needs_content
        if (member_id := self._offer.member_id) and member_id in member_ids and is_complete:
            self._founding = FoundedGroup(request, member_id, content, clock_offset)
            self._offer.withdraw()
            self._changed.notify()
            if self.current:
                identity, position = self.current.replica.identity, request.removal_position
                self.current.handle_removal_notice(
                    RemovalNotice(identity.group_id, identity.member_id, position=position)
                )
        await self._changed.wait_until(lambda: self._founding is None)
        if self._service.get_replica(request.group_id) is None:
            raise UnavailableError(f"peer {self._context.endpoint.local.name} withdrew its offer")

    async def create_recovered_group(
        self, state: RangeState, version: int, replaced: Replica | None, keeps_replaced: bool
    ) -> None:
        """Become the only member of a new group with `state`, in place of a fenced replica."""
        await self._changed.wait_until(lambda: replaced is None or self.replica is not replaced)
        is_unable = self.current or self.disk_error or isinstance(self._state, Gateway)
        if self.fenced_replica is replaced and not is_unable:
            self._recovered_group = RecoveredGroup(state, version, keeps_replaced)
            self._changed.notify()
            try:
                await self._changed.wait_until(
                    lambda: self._recovered_group is None or self.current or self.disk_error
                )
            finally:
                self._recovered_group = None
        if self.replica is None or self.replica.state.generation != state.generation:
            raise UnavailableError(f"peer {self._context.endpoint.local.name} cannot found a group")

    def _is_unassigned(self) -> bool:
        """Return whether the peer holds no replica, and has no request to create one."""
        return isinstance(self._state, Unassigned) and not (
            self._founding or self._recovered_group or self._elector.invitation
        )

    def _can_exit(self) -> bool:
        if isinstance(self._state, Gateway):
            return self._departure.is_requested
        return (
            self._departure.is_requested
            and self._is_unassigned()
            and self._departure.checked_copy_count == self.quarantine.added_count
            and self._departure.is_released(self._fits_no_range())
            and not self._elector.list_campaigning_groups()
        )

    def _fits_no_range(self) -> bool:
        is_refused = self._joiner.exceeds_peer_limit or self.get_capacity_warning() is not None
        return self._gossip.range_map.is_complete and is_refused

    def _has_been_member(self) -> bool:
        return self._was_member or bool(self.replica and self.replica.log.is_admitted)

    async def _run_lifecycle(self) -> None:
        while not self._can_exit():
            self._changed.notify()
            try:
                await self._run_step()
            except DiskFailedError as error:
                logger.error("the disk failed, so this peer holds no replica for now: %s", error)
                # A copy, because the traceback keeps the replica's memory and its deleted files.
                self._enter_state(DiskFailed(type(error)(*error.args), self.fenced_replica))
            except Exception as error:
                self._report_fatal_error(TopicringError(f"the replica failed: {error!r}"))
                raise
        self._enter_state(Left())

    async def _run_step(self) -> None:
        match self._state:
            case Gateway():
                await self._changed.wait_until(self._can_exit)
            case DiskFailed():
                if self.release_memory:
                    await self.release_memory()
                await self._reopen_disk()
            case Active():
                try:
                    # No variable here may refer to the membership, or its memory would stay.
                    await self._hold_membership(self._state.membership)
                except IdExpiredError as error:
                    logger.warning(
                        "continuing under a new member id, because this process may have "
                        "resumed from a memory snapshot: %s",
                        error,
                    )
                    self._may_have_missed_recovery = True
                    self._enter_state(Reloading())
                except ReloadRequiredError:
                    logger.warning("loading the replica again, which is now repaired")
                    self._may_have_missed_recovery = True
                    self._enter_state(Reloading())
                except CopySupersededError as error:
                    logger.warning("discarding the old copy to make room for a snapshot: %s", error)
                    self._may_have_missed_recovery = True
                    self._enter_state(Reloading(error.position))
                finally:
                    self.retention.discard_capture()
                if self.release_memory:
                    await self.release_memory()
            case Reloading(superseded_position=position):
                if position:
                    await clear_replica(self._context.disk, position)
                await self._open_replica(await self._copy.load_replica())
            case Fenced() | Unassigned() if self._recovered_group:
                await self._store_recovered_group(self._recovered_group)
            case Fenced():
                await self._hold_fenced_replica(self._state.replica)
                if self.release_memory and not self.fenced_replica:
                    await self.release_memory()
            case Unassigned() if self._founding:
                await self._store_group(self._founding)
            case Unassigned() if self._elector.invitation:
                await self._create_learner(self._elector.invitation, Configuration(0, ()))
            case Unassigned():
                await self._find_group()

    def _enter_state(self, state: LifecycleState) -> None:
        check_transition(self._state, state)
        self._state = state
        if not isinstance(state, Left):
            self._gossip.set_gateway(isinstance(state, Gateway))
        self._service.replica = state.membership.replica if isinstance(state, Active) else None

    def _report_fatal_error(self, error: TopicringError) -> None:
        if not self._fatal_error.done():
            self._fatal_error.set_result(error)

    def _handle_new_fence(self) -> None:
        if self.current:
            # At once, so that one write stores the fence and its dispute, and a reply has both.
            self.fences.raise_disputes(self.current.replica)
            self.current.replica.log.control_changed.notify()

    def _handle_invitation(self) -> None:
        self._changed.notify()
        if self.current and (self._removal is None or self._removal.done()):
            self._removal = self._tasks.spawn(self.current.request_removal())

    async def _hold_membership(self, membership: Membership) -> None:
        replica = membership.replica
        group_id, winner, origin = replica.identity.group_id, None, None
        is_fenced = False
        try:
            async with self.retention.watch_replica(replica):
                notice = await membership.run()
                was_fenced = membership.is_fenced  # A later fence may lift it during the exit.
            if was_fenced or membership.is_fenced:
                self.fences.raise_disputes(replica)  # It may have adopted fenced keys.
                is_fenced = True
        except (ForkLostError, StateRollbackError, RowMismatchError, RetentionSpaceError) as error:
            if isinstance(error, RowMismatchError):
                self._mismatch_warning.record_mismatch(group_id, error)
            notice, winner, origin = plan_rejoining(replica, error)
            membership.is_copy_redundant = False
            self._joiner.contacts = replica.log.list_contacts()
        except RivalForkError as error:
            logger.error("closing the replica of group %x, and keeping it: %s", group_id, error)
            is_fenced = True
            await self.tombstones.record_rival(group_id, error.rival)
        finally:
            await self._close_replica(is_fenced)
        if is_fenced:
            return
        logger.info("left group %x", group_id)
        if replica.space.is_over_limit or replica.log.cannot_hold_copy:
            self._joiner.record_overflow(group_id)
        if notice.member_id is None:
            self.tombstones.add_dissolved_group(group_id, notice.lineage)
        self._joiner.next_group_id = notice.next_group_id
        is_redundant = membership.is_copy_redundant
        if is_redundant and not await self.retention.confirm_capture_redundant(replica):
            is_redundant, origin = False, CopyOrigin.RETAINED
        position = notice.position and max(notice.position, replica.log.discarded_position)
        await self._copy.discard_replica(group_id, is_redundant, position, winner, origin)

    async def _hold_fenced_replica(self, replica: Replica) -> None:
        group_id, is_empty = replica.identity.group_id, not replica.log.last_index
        if rival := self._copy.find_rival(replica):
            record = self._gossip.range_map.get_record(group_id)
            replica.log.announce_rival(rival, record.members if record else ())
            await self._changed.wait_for(lambda: self._recovered_group, RIVAL_ANNOUNCEMENT_PERIOD)
        elif not self.fences.find_covering(replica):  # A later recovery has found its group live.
            self._enter_state(Unassigned())
            await self._open_replica(await self._copy.load_replica(), replica.state)
        elif await self.fences.confirm_replacement(replica) and not self._recovered_group:
            self._enter_state(Unassigned())
            if not is_empty:
                logger.warning("quarantining the replica of fenced group %x", group_id)
                intervals = self.fences.find_restored_intervals(group_id)
                own_interval = replica.state.interval or KEY_SPACE
                self._search.recovered_intervals = intervals or [own_interval]
            # If the new owner is lost, the next recovery uses the quarantined copy.
            await self._copy.discard_replica(group_id, is_redundant=is_empty)
            self._search.prefer_recovered_group()
        else:
            await self._changed.wait_for(lambda: self._recovered_group, RECOVERY_CHECK_PERIOD)

    async def _find_group(self) -> None:
        runtime = self._context.runtime
        delay = FIRST_JOIN_DELAY

        def is_finished() -> bool:
            return self._can_exit() or not self._is_unassigned()

        while not is_finished():
            # An offer must not outlive the membership that it would end.
            self._offer.withdraw_if_expired()
            if self._offer.member_id is None and self._search.prepare_attempt():
                await self._join_group()
                is_idle = isinstance(self._state, Unassigned)
                self._gossip.set_gateway(is_idle and self.get_capacity_warning() is not None)
            await self._changed.wait_for(is_finished, delay * runtime.rng.uniform(0.5, 1.5))
            delay = min(2 * delay, MAX_JOIN_DELAY)

    async def _join_group(self) -> None:
        """Make one attempt. It ends at an invitation, because that group cannot admit anyone."""
        attempt = self._tasks.spawn(self._request_admission())
        attempt.add_done_callback(lambda _: self._changed.notify())
        await self._changed.wait_until(lambda: attempt.done() or self._elector.invitation)
        if not attempt.cancel() and (admission := attempt.result()):
            if isinstance(admission, DiskFailedError):
                raise admission
            identity, reply = admission
            await self._create_learner(identity, reply.configuration, reply.position)

    async def _request_admission(self) -> tuple[Identity, JoinReply] | DiskFailedError | None:
        """Return a disk failure for the main loop, because a task that raises ends the peer."""
        try:
            return await self._joiner.request_admission(self.tombstones.dissolved_groups)
        except DiskFailedError as error:
            return error

    async def _create_learner(
        self, identity: Identity, configuration: Configuration, admission: Position | None = None
    ) -> None:
        self._offer.withdraw()  # Otherwise a late `create_group` would end this membership.
        self._elector.withdraw_id(identity.group_id)
        await self._unknown_slots.record_membership()
        await self.tombstones.record_membership(identity.group_id, admission)
        await self._open_replica(await create_learner(self._context.disk, identity, configuration))

    async def _store_group(self, group: FoundedGroup) -> None:
        try:
            await self._open_replica(await group.store_replica(self._context))
        finally:
            self._founding = None
            self._changed.notify()

    async def _store_recovered_group(self, group: RecoveredGroup) -> None:
        if (ring_id := self._context.endpoint.ring_id) is not None:
            self._enter_state(Unassigned())
            await self._copy.prepare_replacement(group.keeps_replaced)
            await self._open_replica(await group.store_replica(self._context, ring_id), group.state)
        self._recovered_group = None

    async def _reopen_disk(self) -> None:
        await asyncio.sleep(DISK_RETRY_DELAY)
        disk = self._context.disk
        stored = await load_replica(disk, self._context.runtime.rng)
        await disk.probe_space(DISK_PROBE_BYTES)
        if stored:  # Only an open log detects a pause.
            self._may_have_missed_recovery = True
        await self._open_replica(stored)

    async def _open_replica(
        self, stored: StoredReplica | None, open_state: RangeState | None = None
    ) -> None:
        """The replica shares the segments that `open_state` has in memory."""
        if stored is None:
            if self._copy.group_id is not None:  # `load_replica` may have quarantined it.
                self.quarantine.added_count += 1
            self._copy.group_id = None
            self._enter_state(Unassigned())
            return
        self._elector.withdraw_id(stored.identity.group_id)
        stored = await self._copy.record_membership(stored)
        self._context.endpoint.set_ring_id(stored.identity.ring_id)
        membership = Membership(self._context, self._gossip, self._locator, self.fences, stored)
        if self._may_have_missed_recovery:
            membership.replica.log.suspend_service()
        if open_state:
            membership.replica.machine.shared_segments = open_state.get_shared_segments()
        attempt_count, self._read_failure_count = self._read_failure_count + 1, 0
        try:
            await membership.replica.start()
        except CorruptDataError as error:
            if isinstance(error.__cause__, OSError) and attempt_count < MAX_READ_ATTEMPTS:
                logger.error("cannot read the stored replica, which may be intact: %s", error)
                self._read_failure_count = attempt_count
                self._enter_state(DiskFailed(DiskFailedError(str(error)), None))
                return
            await quarantine_replica(self._context.disk, error)
            self.quarantine.added_count += 1
            self._copy.group_id = None
            self._enter_state(Unassigned())
            return
        if membership.is_fenced or self._copy.find_rival(membership.replica):
            self.fences.raise_disputes(membership.replica)
            self._enter_state(Fenced(membership.replica))
            await membership.replica.close()  # Stops the log before it has sent a message.
            return
        self._enter_state(Active(membership))
        self._joiner.is_address_verified = True
        logger.info("member %x of group %x", stored.identity.member_id, stored.identity.group_id)

    async def _close_replica(self, is_fenced: bool = False) -> None:
        if membership := self.current:
            self._enter_state(Fenced(membership.replica) if is_fenced else Unassigned())
            self._may_have_missed_recovery = membership.replica.log.is_suspended
            self._was_member |= membership.replica.log.is_admitted
            membership.replica.space.limit_reached.notify_satisfied()  # It will not fire again.
            await membership.close()
