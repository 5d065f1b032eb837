"""Finds the publishers that had a descriptor deleted between two checks of all ranges.

A listing misses a source whose new vector is registered behind its cursor, and whose old one is
deleted ahead of it. If a publisher had no deletion between a check before a listing and one after
it, the listing has every descriptor that the publisher had at its start.

The first check takes each group's applied index. In the second, each group reports its deletions
above that index, or above 0 if the first check did not see the group. A deletion is in the log of
the group that owned the key at that time. So each group also reports the groups from which it has
adopted keys since, and those must have answered too. By induction, every owner of every key has
then answered. A merge fails that test, because its source no longer exists; a shift and a split
pass it. After a recovery, the group does not know the deletions of its predecessor.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.fanout import Fanout
from topicring.coordinator.key_space import KeySpacePlan
from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupId, RangeRecord
from topicring.protocol.replica_messages import (
    CHECK_DELETIONS,
    DeletionCheckReply,
    DeletionCheckRequest,
    LogPosition,
)


@dataclass(frozen=True, slots=True)
class DeletionCheck:
    positions: dict[GroupId, int]  # For the next check.
    publishers: list[str] | None  # Sorted. None if any publisher may have had a deletion.
    missing: Sequence[Interval] = ()  # The result says nothing about these keys.


async def check_deletions(
    context: CoordinatorContext,
    since: Mapping[GroupId, int] | None,
    skipped: Sequence[Interval],
    allows_partial: bool,
    timeout: float,
) -> DeletionCheck:
    """Return the deletions after the positions `since`. Without them, return only positions.

    A range within `skipped` is not asked: the caller has already found it unreachable.
    """
    plan = DeletionCheckPlan(context, since)
    skipped_keys = IntervalSet(skipped)
    for interval in context.get_partition().intervals:  # So a request cannot multiply the calls.
        if not skipped_keys.find_gaps(interval):
            plan.record_answer(interval, interval.end)
    fanout = Fanout(context, plan, context.scan_hedge_delay, timeout)
    missing = await fanout.run()
    if missing and not (allows_partial and plan.replies):
        raise UnavailableError(f"range {missing[0]} is unreachable: {fanout.last_failure}")
    positions = {reply.position.group_id: reply.position.index for reply in plan.replies}
    if since is None:
        return DeletionCheck(positions, None, missing)
    publishers: set[str] = set()
    for reply in plan.replies:
        if reply.publishers is None or not all(
            source_id in positions for source_id in reply.source_ids
        ):
            return DeletionCheck(positions, None, missing)
        publishers.update(reply.publishers)
    return DeletionCheck(positions, sorted(publishers), missing)


class DeletionCheckPlan(KeySpacePlan):
    """The `ReadPlan` of a check."""

    method = CHECK_DELETIONS

    def __init__(self, context: CoordinatorContext, since: Mapping[GroupId, int] | None) -> None:
        super().__init__(context)
        self.replies: list[DeletionCheckReply] = []
        self._since = since

    def build_request(
        self, interval: Interval, record: RangeRecord, timeout: float
    ) -> DeletionCheckRequest:
        position = None
        if self._since is not None:
            position = LogPosition(record.group_id, self._since.get(record.group_id, 0))
        return DeletionCheckRequest(interval, position, timeout)

    def accept_reply(self, interval: Interval, reply: DeletionCheckReply) -> None:
        self.record_answer(interval, reply.end)
        self.replies.append(reply)
