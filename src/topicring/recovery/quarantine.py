"""Deletes redundant quarantined copies while the peer lacks disk space.

Survivors of one recovery order themselves by their logs and names, and each counts only on those
above it. So they never all give up their copies, and the best one is the last to go.
"""

import asyncio
import contextlib
import logging

from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.membership.liveness import find_leaderless_ids
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT, PeerInfo, RangeRecord, get_live_members
from topicring.raft.storage.disk import CorruptDataError
from topicring.recovery.copies import describe_stored_copy
from topicring.recovery.messages import SURVEY_PEER, MemberReport, SurveyReply, SurveyRequest
from topicring.replica.context import ReplicaContext
from topicring.runtime.tasks import gather_results

logger = logging.getLogger(__name__)

# The delay doubles after each attempt, because each reads the copies.
MIN_DELAY = 1.0
MAX_DELAY = 15.0
CALL_TIMEOUT = 3.0
MIN_REMAINING_COPIES = 2


class QuarantineCleaner:
    def __init__(
        self, context: ReplicaContext, range_map: RangeMap, membership: MembershipLifecycle
    ) -> None:
        self._context = context
        self._range_map = range_map
        self._membership = membership
        self._kept_names: list[str] = []

    def get_warning(self) -> str | None:
        if not (self._kept_names and self._lacks_space()):
            return None
        return (
            f"{', '.join(self._kept_names)} in the data directory may hold writes that too few "
            "other peers have; to free the space, move it elsewhere"
        )

    async def run(self) -> None:
        delay = MIN_DELAY
        while True:
            if self._membership.replica and not self._lacks_space():
                # A reference to the replica would keep it in memory after it has closed.
                signal = self._membership.replica.space.limit_reached
                await signal.wait_for(
                    lambda: self._membership.replica is None or self._lacks_space(), MAX_DELAY
                )
            else:
                await asyncio.sleep(delay)
            if not self._lacks_space():
                delay = MIN_DELAY
                continue
            delay = min(2 * delay, MAX_DELAY)
            try:
                await self._delete_oldest_redundant_copy()
            except TopicringError as error:
                logger.warning("cannot check the quarantined copies: %s", error)

    def _lacks_space(self) -> bool:
        if replica := self._membership.replica:
            return bool(replica.space.warning.message or replica.log.cannot_hold_copy)
        return bool(self._membership.get_capacity_warning())

    async def _delete_oldest_redundant_copy(self) -> None:
        disk = self._context.disk
        names = await disk.list_quarantined()
        for name in names:
            if await self._is_redundant(name):
                logger.warning("deleting the redundant copy %s, to free disk space", name)
                self._kept_names = []
                await disk.delete_quarantined(name)
                return
        self._kept_names = names

    async def _is_redundant(self, name: str) -> bool:
        context, range_map = self._context, self._range_map
        if range_map.gaps:
            return False
        try:
            stored = await context.disk.load_quarantined(name)
        except CorruptDataError:  # Its range is unknown, so all must be healthy.
            return not find_leaderless_ids(range_map, ()) and all(
                sum(member.is_voter for member in get_live_members(record)) >= COPY_COUNT
                for record in range_map.get_records()
            )
        own = describe_stored_copy(stored, context.endpoint.local)
        owners = list(filter(None, [range_map.get_record(own.identity.group_id)]))
        peers: list[PeerInfo] = []
        for fence in self._membership.fences.fences:
            for each in fence.restorations:
                is_same_log = each.group_id == own.identity.group_id and (
                    each.recovery_id == own.lineage.recovery_id
                )
                if is_same_log and own.last_position <= each.position:
                    owners += range_map.get_records(each.interval)
                    peers += fence.peers
        peers += (member.peer for record in owners for member in record.members)
        results = await gather_results(*map(self._survey_peer, dict.fromkeys(peers)))
        replies = {reply.peer.name: reply for reply in results if reply}.values()
        # A later log of the group lacks the retained keys that the group has given away.
        for interval in self._membership.retention.intervals.get(stored.identity, ()):
            if not any(_confirms_ownership(reply, own, interval) for reply in replies):
                return False
        return bool(owners) and all(
            sum(_has_better_copy(reply, owner, own) for reply in replies) >= MIN_REMAINING_COPIES
            for owner in owners
        )

    async def _survey_peer(self, peer: PeerInfo) -> SurveyReply | None:
        request = SurveyRequest(self._membership.fences.fences, None)
        with contextlib.suppress(TopicringError):
            return await self._context.endpoint.call(peer, SURVEY_PEER, request, CALL_TIMEOUT)
        return None


def _confirms_ownership(reply: SurveyReply, own: MemberReport, interval: Interval) -> bool:
    """Return whether `reply` is from the leader of `own`'s group, which still owns `interval`."""
    if reply.member is None or reply.member.identity.group_id != own.identity.group_id:
        return False
    state = reply.member.confirmed_state
    return state is not None and state.interval is not None and state.interval.covers(interval)


def _has_better_copy(reply: SurveyReply, owner: RangeRecord, own: MemberReport) -> bool:
    def is_better(report: MemberReport) -> bool:
        if report.identity.group_id == own.identity.group_id:
            rank, own_rank = ((each.last_position, each.peer.name) for each in (report, own))
            return rank > own_rank and report.lineage.recovery_id == own.lineage.recovery_id
        return report.identity.group_id == owner.group_id and report.last_position > (0, 0)

    return any(map(is_better, filter(None, (reply.member, reply.quarantined))))
