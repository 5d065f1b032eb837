"""Tells the operator of a quarantined copy with writes that its range lacks."""

import asyncio
import dataclasses
import logging

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.fence import Fence
from topicring.gossip.gossip import Gossip
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import TopicringError
from topicring.recovery.copies import COPY_TIMEOUT
from topicring.recovery.messages import INSPECT_COPY
from topicring.recovery.quarantine import summarize_quarantined_copy
from topicring.recovery.ranking import Copy, list_copies
from topicring.recovery.redundancy import list_owners
from topicring.recovery.restoration import find_lost_copies
from topicring.recovery.survey import SurveyedCopy, fetch_survey_replies
from topicring.replica.context import ReplicaContext

logger = logging.getLogger(__name__)

CHECK_PERIOD = 10.0
CALL_TIMEOUT = 3.0
REFRESH_TIMEOUT = 1.0


class LostCopyMonitor:
    """Reads each copy once, and compares it with its keys' owners again after each recovery."""

    def __init__(
        self, context: ReplicaContext, gossip: Gossip, membership: MembershipLifecycle
    ) -> None:
        self._context = context
        self._gossip = gossip
        self._membership = membership
        self._added_count = -1  # That of the `QuarantineStore` when `_holders` were read.
        self._holders: dict[str, SurveyedCopy | None] = {}  # By directory. None if it is corrupt.
        self._compared_fences: list[Fence] | None = None  # None until every owner has answered.
        self._replayed_names: set[str] = set()  # Their holders have a complete `StateSummary`.
        self._notices: list[str] = []

    def get_warning(self) -> str | None:
        return ". ".join(self._notices) or None

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_PERIOD)
            try:
                if not self._membership.disk_error:
                    await self._read_copies()
                    await self._compare_copies()
            except TopicringError as error:
                logger.warning("cannot check the quarantined copies: %s", error)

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

    async def _compare_copies(self) -> None:
        if (fences := self._membership.fences.fences) == self._compared_fences:
            return
        notices, has_all_owners = [], True
        for name, holder in self._holders.items():
            if holder is None or holder.member.identity.ring_id != self._context.endpoint.ring_id:
                continue
            copies = list(list_copies([holder]))
            owners = await self._fetch_owners(copies)
            owned = IntervalSet(owner.interval for owner in owners)
            has_all_owners &= not any(owned.find_gaps(copy.interval) for copy in copies)
            if lost := ", ".join(map(str, await self._find_lost_intervals(name, holder, owners))):
                notices.append(
                    f"{name} in the data directory has writes to {lost} that the ring lacks, and "
                    "they may have been acknowledged. To revert to that copy, run `topicring "
                    f"recover --restore {holder.group_id:016x}`; otherwise move it elsewhere"
                )
        self._notices, self._compared_fences = notices, fences if has_all_owners else None

    async def _find_lost_intervals(
        self, name: str, holder: SurveyedCopy, owners: list[Copy]
    ) -> list[Interval]:
        """Replay the whole copy only if its summary cannot rule them out."""
        # Up to release 0.4, a fence named no copies. That says nothing about what it has lost.
        fences = [f for f in self._membership.fences.fences if f.known_generations is not None]

        def compare_copy() -> list[Interval]:
            choices = find_lost_copies([holder], owners, fences)
            return list(IntervalSet(choice.interval for choice in choices if choice.copy))

        if name not in self._replayed_names and compare_copy():
            endpoint, identity = self._context.endpoint, holder.member.identity
            state = await endpoint.call(endpoint.local, INSPECT_COPY, identity, COPY_TIMEOUT)
            self._holders[name] = holder = dataclasses.replace(holder, state=state)
            self._replayed_names.add(name)
        return compare_copy()

    async def _fetch_owners(self, copies: list[Copy]) -> list[Copy]:
        leaders = []
        for copy in copies:
            await self._gossip.refresh_routes(copy.interval, REFRESH_TIMEOUT)
            leaders += [r.get_leader() for r in self._gossip.range_map.get_records(copy.interval)]
        endpoint, fences = self._context.endpoint, self._membership.fences
        replies = await fetch_survey_replies(endpoint, filter(None, leaders), fences, CALL_TIMEOUT)
        return list_owners(reply.member for reply in replies if reply.member)
