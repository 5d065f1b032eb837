"""How a member that hears from no leader finds out whether it still belongs to its group."""

import asyncio

from topicring.curve.interval import KEY_SPACE_END, KEY_SPACE_START
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, RangeRecord
from topicring.overlay.membership.messages import (
    GET_FRESH_RECORD,
    GET_STANDING,
    Standing,
    StandingRequest,
)
from topicring.overlay.range_map import RangeMap
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.replica import Replica

CALL_TIMEOUT = 3.0
# Far above the duration of a sweep, as `_is_group_gone` requires.
SILENCE_BEFORE_SWEEP = 10.0


async def fetch_standing(
    context: ReplicaContext, range_map: RangeMap, replica: Replica, is_leaving: bool
) -> Standing | None:
    """Return None if nobody can tell."""
    group_id, member_id = replica.identity.group_id, replica.identity.member_id
    request = StandingRequest(group_id, member_id, is_leaving)
    group = GroupCaller(context, group_id, replica.log.configuration.members)
    try:
        return (await group.call(GET_STANDING, request, CALL_TIMEOUT)).standing
    except TopicringError:
        pass

    def is_cut_off() -> bool:
        return replica.log.get_leader_silence() > SILENCE_BEFORE_SWEEP

    is_on_map = range_map.get_record(group_id) is not None
    if is_cut_off() and range_map.is_complete and not is_on_map:
        is_gone = await _is_group_gone(context, range_map, group_id)
        return Standing.GROUP_GONE if is_gone and is_cut_off() else None
    return None


async def _is_group_gone(context: ReplicaContext, range_map: RangeMap, group_id: GroupId) -> bool:
    """Sweep the ring: do other groups own every key, with none in a handoff with `group_id`?

    The sweep is not atomic. But a group that evades it has committed a handoff on 3 disks
    meanwhile, without this member, whose copy is then just as redundant.
    """

    async def fetch_record(hint: RangeRecord) -> RangeRecord | None:
        group = GroupCaller(context, hint.group_id, hint.members)
        try:
            return (await group.call(GET_FRESH_RECORD, hint.group_id, CALL_TIMEOUT)).record
        except TopicringError:
            return None

    records = await asyncio.gather(*map(fetch_record, range_map.get_records()))
    covered_end = KEY_SPACE_START
    for record in sorted(filter(None, records), key=lambda record: record.interval):
        handoff = record.load.handoff
        if record.interval.start > covered_end or (handoff and handoff.partner_id == group_id):
            return False
        covered_end = max(covered_end, record.interval.end)
    return covered_end == KEY_SPACE_END
