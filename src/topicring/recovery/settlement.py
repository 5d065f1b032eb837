"""Completes conflicting recoveries without an operator.

A group that the winning recovery found live may since have taken part in a void one, and is then
fenced with it. Its keys have no owner, but no peer is lost: the fenced copies hold them all.
"""

import asyncio
import functools
import logging

from topicring.gossip.range_map import RangeMap
from topicring.membership.fences import Fence
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT
from topicring.recovery.planner import Plan
from topicring.recovery.procedure import RecoveryProcedure
from topicring.recovery.survey import Survey
from topicring.runtime.environment import Runtime

logger = logging.getLogger(__name__)

# The delay doubles after each attempt, because each surveys the whole ring.
MIN_DELAY = 10.0
MAX_DELAY = 300.0


async def settle_conflicts(
    runtime: Runtime,
    range_map: RangeMap,
    membership: MembershipLifecycle,
    procedure: RecoveryProcedure,
) -> None:
    """Recover the ownerless keys whenever this peer keeps a copy from a void recovery."""
    fences, delay = membership.fences, MIN_DELAY
    await fences.wait_for_conflict()
    while True:
        replica = membership.fenced_replica
        await asyncio.sleep(delay * runtime.rng.uniform(1, 2))
        if not (replica and replica is membership.fenced_replica and fences.is_void(replica)):
            delay = MIN_DELAY
            continue
        delay = min(2 * delay, MAX_DELAY)
        winner = fences.find_covering(replica)[0]
        try:
            if fences.is_finished(winner):
                await procedure.recover_if(functools.partial(is_lossless, winner, range_map))
        except TopicringError as error:
            logger.warning("cannot settle conflicting recoveries yet: %s", error)


def is_lossless(winner: Fence, range_map: RangeMap, survey: Survey, plan: Plan) -> bool:
    """Whether `plan` replaces only fenced groups, by copies with all their acknowledged writes."""
    members = [reply.member for reply in survey.replies.values() if reply.member]
    fenced_ids = {member.identity.group_id for member in members if member.is_fenced}
    if not all(group.is_live or group.id in fenced_ids for group in survey.groups):
        return False
    if any(assignment.emptied for assignment in plan.assignments):
        return False
    restored = [part for assignment in plan.assignments for part in assignment.restored]
    owners = [record for part in restored for record in range_map.get_records(part)]
    if any(record.generation >= winner.generation for record in owners):
        return False  # No void recovery has affected that group, so it is only unreachable.
    records = range_map.get_records()
    lost_names = {peer.name for fence in survey.fences for peer in fence.peers}
    lost_names -= {member.peer.name for record in records for member in record.members}
    # Fewer peers cannot hold all copies of an acknowledged write, or acknowledge another.
    unaccounted_names = {peer.name for peer in survey.find_unaccounted_peers(records)}
    return len(unaccounted_names - lost_names) < COPY_COUNT
