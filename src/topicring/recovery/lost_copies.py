"""Tells the operator of a quarantined copy with writes that its range lacks."""

import asyncio
import dataclasses
import logging

from msgspec.structs import replace

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.fence import Fence
from topicring.gossip.gossip import Gossip
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import TopicringError, UnavailableError
from topicring.recovery.copies import (
    CopyReader,
    format_paths,
    load_quarantined_copy,
    load_quarantined_log,
)
from topicring.recovery.divergence import check_divergence
from topicring.recovery.quarantine import (
    UnreadableLog,
    is_summary_final,
    summarize_quarantined_copy,
)
from topicring.recovery.ranking import Copy, list_copies
from topicring.recovery.redundancy import list_owners
from topicring.recovery.restoration import find_lost_copies
from topicring.recovery.survey import SurveyedCopy, fetch_survey_replies
from topicring.replica.context import ReplicaContext
from topicring.storage.errors import CorruptDataError, DiskFailedError

logger = logging.getLogger(__name__)

CHECK_PERIOD = 10.0
CALL_TIMEOUT = 3.0
REFRESH_TIMEOUT = 1.0
DEPARTURE_TIMEOUT = 10.0  # Longer than an election.


class LostCopyMonitor:
    """Reads each copy once, and compares it with its keys' owners again after each recovery."""

    def __init__(
        self,
        context: ReplicaContext,
        gossip: Gossip,
        membership: MembershipLifecycle,
        copies: CopyReader,
    ) -> None:
        self._context = context
        self._gossip = gossip
        self._membership = membership
        self._added_count = -1  # That of the `QuarantineStore` when `_holders` were read.
        self._holders: dict[str, SurveyedCopy | UnreadableLog] = {}  # By directory.
        self._compared_fences: list[Fence] | None = None  # None until every owner has answered.
        self._replayed_names: set[str] = set()  # Their holders have a complete `StateSummary`.
        self._damages: dict[str, str | None] = {}  # Of the copies with lost writes, by directory.
        self._has_lost_keys: dict[tuple[str, bytes], bool] = {}  # By directory and a fence's keys.
        self._notices: list[str] = []
        self._unowned_names: list[str] = []  # Of the copies with keys whose owner did not answer.
        self._copies = copies
        self._lock = asyncio.Lock()

    def get_warning(self) -> str | None:
        return ". ".join(self._notices) or None

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_PERIOD)
            try:
                await self._check_copies()
            except TopicringError as error:
                logger.warning("cannot check the quarantined copies: %s", error)

    async def check_departure(self) -> None:
        """Raise if a copy may have writes that the ring lacks. No recovery asks a departed peer."""
        get_time = self._context.runtime.get_time
        deadline = get_time() + DEPARTURE_TIMEOUT
        while True:
            try:
                await self._check_copies()
            except TopicringError as error:  # A retiring worker tries again only after this type.
                raise UnavailableError(f"cannot check the quarantined copies: {error}") from error
            if self._notices or not self._unowned_names:
                break
            if get_time() > deadline:
                paths = format_paths(self._context, *self._unowned_names)
                raise UnavailableError(
                    f"{paths} in the data directory may be needed for a "
                    "recovery, because some of its keys have no owner that answers; wait for that "
                    "range, run `topicring recover`, or move the copy elsewhere"
                )
            await asyncio.sleep(REFRESH_TIMEOUT)
        if warning := self.get_warning():
            raise UnavailableError(warning)

    async def _check_copies(self) -> None:
        async with self._lock:
            if not self._membership.disk_error:
                await self._read_copies()
                await self._compare_copies()

    async def _read_copies(self) -> None:
        store = self._membership.quarantine
        added_count = store.added_count
        if added_count == self._added_count and not self._holders:
            return
        names = await self._context.disk.list_quarantined()
        if (added_count, names) != (self._added_count, list(self._holders)):
            self._holders = {
                name: await summarize_quarantined_copy(self._context, store, name) for name in names
            }
            self._added_count, self._compared_fences = added_count, None
            self._replayed_names.clear()
            self._damages.clear()
            self._has_lost_keys.clear()
            return
        for name in names:
            if not is_summary_final(self._holders[name]):
                self._holders[name] = await summarize_quarantined_copy(self._context, store, name)
                self._compared_fences = None

    async def _compare_copies(self) -> None:
        if (fences := self._membership.fences.fences) == self._compared_fences:
            return
        notices, unowned_names, is_final = [], [], True
        for name, holder in self._holders.items():
            path = format_paths(self._context, name)
            if isinstance(holder, UnreadableLog):
                origins = self._membership.quarantine.origins
                if holder.may_have_lost_writes(fences, origins, self._gossip.range_map):
                    is_final = False  # The range map may still lack its group.
                    notices.append(
                        f"{path} in the data directory may have acknowledged writes that the ring "
                        f"lacks, and its log is unreadable ({holder.reason}). Repair it and "
                        "restart the peer, or move it elsewhere"
                    )
                continue
            if holder.member.identity.ring_id != self._context.endpoint.ring_id:
                continue
            copies = list(list_copies([holder]))
            owners = await self._fetch_owners(copies)
            owned = IntervalSet(owner.interval for owner in owners)
            store = self._membership.quarantine
            if any(owned.find_gaps(copy.interval) for copy in copies):
                unowned_names.append(name)
            elif await check_divergence(self._context, store, name, holder.member):
                member = replace(holder.member, is_diverged=True)
                self._holders[name] = holder = dataclasses.replace(holder, member=member)
            if lost := ", ".join(map(str, await self._find_lost_intervals(name, holder, owners))):
                is_final &= name in self._replayed_names
                if name not in self._damages:
                    self._damages[name] = await self._find_damage(name)
                damage = self._damages[name]
                repair_step = f"repair it ({damage}), and " if damage else ""
                notices.append(
                    f"{path} in the data directory has writes to {lost} that the ring lacks, and "
                    f"they may have been acknowledged. To revert to that copy, {repair_step}run "
                    f"`topicring recover --restore {holder.group_id:016x}`; otherwise move it "
                    "elsewhere"
                )
        self._notices, self._unowned_names = notices, unowned_names
        self._compared_fences = fences if is_final and not unowned_names else None

    async def _find_damage(self, name: str) -> str | None:
        """Return why a recovery cannot use the copy."""
        try:
            await load_quarantined_copy(self._context, name)
        except CorruptDataError as error:
            return str(error)
        except DiskFailedError as error:
            return str(error.__cause__)
        return None

    async def _find_lost_intervals(
        self, name: str, holder: SurveyedCopy, owners: list[Copy]
    ) -> list[Interval]:
        """Replay the copy's log only if its summary cannot rule them out."""
        # Up to release 0.4, a fence named no copies. That says nothing about what it has lost.
        fences = [f for f in self._membership.fences.fences if f.known_generations is not None]

        def compare_copy() -> list[Interval]:
            choices = find_lost_copies([holder], owners, fences)
            return list(IntervalSet(choice.interval for choice in choices if choice.copy))

        if name not in self._replayed_names and compare_copy():
            try:
                log = await load_quarantined_log(self._context, name)
                state = await self._copies.inspect_copy(log.identity, log)
            except (CorruptDataError, DiskFailedError) as error:
                logger.warning("cannot replay the log of %s: %s", name, error)
                return compare_copy()
            self._holders[name] = holder = dataclasses.replace(holder, state=state)
            self._replayed_names.add(name)
        if compare_copy():
            fences = [await self._omit_unheld_losses(name, holder, fence) for fence in fences]
        return compare_copy()

    async def _omit_unheld_losses(self, name: str, holder: SurveyedCopy, fence: Fence) -> Fence:
        """The rows that `fence` gave up as unreadable are no lost writes of a copy without them."""
        if not (keys := fence.get_lost_keys()):
            return fence
        if (name, keys) not in self._has_lost_keys:
            try:
                has_key = await self._copies.has_any_key(holder.member.identity, keys)
            except TopicringError as error:
                logger.warning("cannot read the keys of %s: %s", name, error)
                has_key = True
            self._has_lost_keys[name, keys] = has_key
        return fence if self._has_lost_keys[name, keys] else fence.omit_all_row_losses()

    async def _fetch_owners(self, copies: list[Copy]) -> list[Copy]:
        leaders = []
        for copy in copies:
            await self._gossip.refresh_routes(copy.interval, REFRESH_TIMEOUT)
            leaders += [r.get_leader() for r in self._gossip.range_map.get_records(copy.interval)]
        endpoint, fences = self._context.endpoint, self._membership.fences
        replies = await fetch_survey_replies(endpoint, filter(None, leaders), fences, CALL_TIMEOUT)
        return list_owners(reply.member for reply in replies if reply.member)
