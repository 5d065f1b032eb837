"""Deletes quarantined copies. `redundancy.py` decides which ones may go, and this module when."""

import asyncio
import dataclasses
import logging
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from topicring.fencing.fence import Fence
from topicring.fencing.quarantine_store import CopyOrigin, QuarantineStore
from topicring.fencing.retention import confirm_owners
from topicring.gossip.gossip import Gossip
from topicring.gossip.range_map import RangeMap
from topicring.health.liveness import find_leaderless_ids
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT, GroupId, RangeRecord
from topicring.recovery.copies import (
    describe_stored_copy,
    format_paths,
    list_commands,
    load_quarantined_log,
    summarize_state,
)
from topicring.recovery.divergence import check_divergence
from topicring.recovery.ranking import list_copies
from topicring.recovery.redundancy import has_current_copies, is_redundant
from topicring.recovery.survey import SurveyedCopy, fetch_survey_replies
from topicring.replica.context import ReplicaContext
from topicring.replica.ownership import predict_ownership
from topicring.replica.state.snapshot import read_ownership
from topicring.runtime.tasks import gather_results
from topicring.storage.disk import Identity
from topicring.storage.errors import CorruptDataError, DiskFailedError

logger = logging.getLogger(__name__)

# The delay doubles after each attempt, because each makes the surveyed peers read their copies.
MIN_DELAY = 1.0
MAX_DELAY = 15.0
CALL_TIMEOUT = 3.0
REFRESH_TIMEOUT = 1.0
# For a peer that lacks space: a group of 2 cannot get a third copy until this peer has room for it.
MIN_REMAINING_COPIES = 2
INSPECTION_COPY_COUNT = 3  # The newest copies stay even if they are redundant, space permitting.


@dataclasses.dataclass(frozen=True)
class UnreadableLog:
    """A quarantined copy whose keys and position are unknown."""

    reason: str
    is_corrupt: bool  # Otherwise a read has failed, and the copy may be intact.
    group_id: GroupId | None = None  # From the header of a corrupt log, if that is intact.

    def may_have_lost_writes(
        self, fences: Sequence[Fence], origins: Mapping[Identity, CopyOrigin], range_map: RangeMap
    ) -> bool:
        """Return False only if no recovery has given up its group, and it has not diverged."""
        group_id = self.group_id
        diverged_ids = {i.group_id for i, o in origins.items() if o is CopyOrigin.DIVERGED}
        if not self.is_corrupt or group_id in diverged_ids:
            return True
        if group_id is None:
            return bool(fences or diverged_ids)
        if record := range_map.get_record(group_id):
            return any(f.covers(group_id, record.generation, record.interval) for f in fences)
        return any(group_id not in fence.live_ids for fence in fences)


class QuarantineCleaner:
    def __init__(
        self, context: ReplicaContext, gossip: Gossip, membership: MembershipLifecycle
    ) -> None:
        self._context = context
        self._gossip = gossip
        self._membership = membership
        self._store = membership.quarantine
        self._copies: dict[str, SurveyedCopy | UnreadableLog] = {}  # By name.
        self._checked_count = -1  # The store's `added_count` at the last check.

    def get_warning(self) -> str | None:
        if not (self._copies and self._lacks_space()):
            return None
        return (
            f"{format_paths(self._context, *self._copies)} in the data directory may hold writes "
            "that too few other peers have; to free the space, move it elsewhere"
        )

    async def run(self) -> None:
        delay = MIN_DELAY
        while True:
            lacked_space = self._lacks_space()
            if self._membership.replica and not lacked_space:
                # A reference to the replica would keep it in memory after it has closed.
                signal = self._membership.replica.space.limit_reached
                await signal.wait_for(
                    lambda: self._membership.replica is None or self._lacks_space(), MAX_DELAY
                )
            else:
                await asyncio.sleep(delay)
            has_new_copy = self._checked_count != self._store.added_count
            is_due = self._lacks_space() or CopyOrigin.RETAINED in self._store.origins.values()
            is_repeated = is_due and not has_new_copy and lacked_space == self._lacks_space()
            delay = min(2 * delay, MAX_DELAY) if is_repeated else MIN_DELAY
            if is_due or has_new_copy:
                try:
                    if await self._delete_oldest_redundant_copy():
                        self._checked_count, delay = -1, MIN_DELAY  # Another may be due.
                except TopicringError as error:
                    logger.warning("cannot check the quarantined copies: %s", error)

    def _lacks_space(self) -> bool:
        if replica := self._membership.replica:
            return bool(replica.space.warning.message or replica.log.cannot_hold_copy)
        return bool(self._membership.get_capacity_warning())

    async def _delete_oldest_redundant_copy(self) -> bool:
        """Return whether a copy was deleted."""
        store, lacks_space = self._store, self._lacks_space()
        self._checked_count = store.added_count
        names = await self._context.disk.list_quarantined()
        excess_names = names if lacks_space else names[:-INSPECTION_COPY_COUNT]
        if not (excess_names or CopyOrigin.RETAINED in store.origins.values()):
            self._copies = {}
            return False
        cached = self._copies if names == list(self._copies) else {}
        self._copies = {
            name: cached[name]
            if is_summary_final(cached.get(name))
            else await self._inspect_copy(name)
            for name in names
        }
        min_copy_count = MIN_REMAINING_COPIES if lacks_space else COPY_COUNT
        for name, copy in self._copies.items():
            identity = copy.member.identity if isinstance(copy, SurveyedCopy) else None
            origin = store.origins.get(identity) if identity else None
            is_candidate = name in excess_names or origin is CopyOrigin.RETAINED
            if is_candidate and await self._check_redundancy(copy, origin, min_copy_count):
                if isinstance(copy, SurveyedCopy) and await check_divergence(
                    self._context, store, name, copy.member
                ):
                    continue
                self._copies = {}
                if await self._inspect_copy(name) != copy:  # An operator has replaced it.
                    return False
                logger.warning("deleting the redundant copy %s", name)
                await store.delete_copy(name, identity)
                await self._context.disk.free_files()
                return True
        return False

    async def _inspect_copy(self, name: str) -> SurveyedCopy | UnreadableLog:
        return await summarize_quarantined_copy(self._context, self._store, name)

    async def _check_redundancy(
        self, copy: SurveyedCopy | UnreadableLog, origin: CopyOrigin | None, min_copy_count: int
    ) -> bool:
        range_map, fences = self._gossip.range_map, self._membership.fences
        if isinstance(copy, UnreadableLog):  # Its keys are unknown, so all must be healthy.
            # The map may be stale, so it only saves the calls that would fail.
            if range_map.gaps or find_leaderless_ids(range_map, ()):
                return False
            checks = (self._check_range(r, min_copy_count) for r in range_map.get_records())
            # The fences are evaluated last, because those calls may reveal one.
            return all(await gather_results(*checks)) and not copy.may_have_lost_writes(
                fences.fences, self._store.origins, range_map
            )
        records = list(filter(None, [range_map.get_record(copy.group_id)]))
        for held_copy in list_copies([copy]):
            await self._gossip.refresh_routes(held_copy.interval, REFRESH_TIMEOUT)
            records += range_map.get_records(held_copy.interval)
        peers = [member.peer for record in records for member in record.members]
        for fence in fences.fences:
            if any(restoration.group_id == copy.group_id for restoration in fence.restorations):
                peers += fence.peers
        replies = await fetch_survey_replies(self._context.endpoint, peers, fences, CALL_TIMEOUT)
        return is_redundant(copy, origin, fences.fences, replies, min_copy_count)

    async def _check_range(self, record: RangeRecord, min_copy_count: int) -> bool:
        """A commit needs 3 disks, and this peer's may be the third once it has the space."""
        if await confirm_owners(self._context, self._gossip, [record.interval]):
            return True
        if min_copy_count >= COPY_COUNT:
            return False
        endpoint, fences = self._context.endpoint, self._membership.fences
        peers = (member.peer for member in record.members)
        replies = await fetch_survey_replies(endpoint, peers, fences, CALL_TIMEOUT)
        return has_current_copies(record.interval, replies, min_copy_count)


def is_summary_final(summary: SurveyedCopy | UnreadableLog | None) -> bool:
    """Return False if the copy was not read yet, or if another read may succeed."""
    return summary.is_corrupt if isinstance(summary, UnreadableLog) else summary is not None


async def summarize_quarantined_copy(
    context: ReplicaContext, store: QuarantineStore, name: str
) -> SurveyedCopy | UnreadableLog:
    """Read only its log: a damaged segment does not make the copy's other writes redundant."""
    manifest = context.manifest
    try:
        stored = await load_quarantined_log(context, name)
        state = await context.runtime.run_in_worker(
            lambda: predict_ownership(
                read_ownership(manifest, stored.snapshot.chunks),
                list_commands(stored, manifest),
            )
        )
    except CorruptDataError as error:
        return UnreadableLog(str(error), True, await context.disk.read_quarantined_group_id(name))
    except DiskFailedError as error:
        return UnreadableLog(str(error), False)
    is_diverged = store.origins.get(stored.identity) is CopyOrigin.DIVERGED
    report = replace(describe_stored_copy(stored, context.endpoint.local), is_diverged=is_diverged)
    return SurveyedCopy(report, summarize_state(state), is_quarantined=True)
