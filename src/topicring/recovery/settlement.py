"""Settles rival recoveries without an operator, if that discards no acknowledged write.

Every group with keys that rival recoveries have assigned is fenced. So is one that has taken part
in a void recovery. Those keys have no owner, but no peer is lost: the fenced copies hold them all.
"""

import functools
import logging

from topicring.gossip.range_map import RangeMap
from topicring.membership.fence import Fence
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT
from topicring.raft.storage.disk import Identity
from topicring.recovery.planner import Plan
from topicring.recovery.procedure import RecoveryProcedure
from topicring.recovery.survey import Survey
from topicring.runtime.environment import Runtime

logger = logging.getLogger(__name__)

# The delay doubles after each attempt, because each surveys the whole ring.
MIN_DELAY = 5.0  # Longer than a settlement waits between its fence and its takeovers.
MAX_DELAY = 300.0


async def settle_conflicts(
    runtime: Runtime,
    range_map: RangeMap,
    membership: MembershipLifecycle,
    procedure: RecoveryProcedure,
) -> None:
    """Recover the ownerless keys whenever a conflict has fenced this peer's copy."""
    fences, delay = membership.fences, MIN_DELAY
    await fences.wait_for_conflict()
    while True:
        replica, known_fences = membership.fenced_replica, fences.fences
        duration = delay * runtime.rng.uniform(1, 2)
        await fences.wait_for_change(duration)
        if not (replica and replica is membership.fenced_replica and known_fences == fences.fences):
            delay = MIN_DELAY
            continue
        delay = min(2 * delay, MAX_DELAY)
        if not (covering := fences.find_covering(replica)):
            continue
        last = covering[0]
        try:
            if fences.has_rivals or (last.is_settlement and not fences.is_finished(last)):
                await procedure.recover_if(functools.partial(can_settle_rivals, replica.identity))
            elif fences.is_void(replica) and fences.is_finished(last):
                await procedure.recover_if(functools.partial(is_lossless, last, range_map))
        except TopicringError as error:
            logger.warning("cannot settle conflicting recoveries yet: %s", error)


def can_settle_rivals(identity: Identity, survey: Survey, plan: Plan) -> bool:
    """Whether `plan` keeps all acknowledged writes, and the member `identity` is to execute it."""
    fenced = [r.member for r in survey.replies.values() if r.member and r.member.is_fenced]
    fenced_ids = {member.identity.group_id for member in fenced}
    # Concurrent runs would break each other's promises.
    executor = max(
        (member for member in fenced if member.last_position > (0, 0)),
        key=lambda member: (member.peer.version, member.peer.name),
        default=None,
    )
    holders = [choice.copy.holder for choice in plan.choices if choice.copy]
    live_ids = {group.id for group in survey.groups if group.is_live}
    return (
        executor is not None
        and executor.identity == identity
        and bool(plan.choices)
        and all(choice.is_verified for choice in plan.choices)
        and all(holder.group_id in fenced_ids | live_ids for holder in holders)
    )


def is_lossless(winner: Fence, range_map: RangeMap, survey: Survey, plan: Plan) -> bool:
    """Whether `plan` replaces only fenced groups, by copies with all their acknowledged writes."""
    members = [reply.member for reply in survey.replies.values() if reply.member]
    fenced_ids = {member.identity.group_id for member in members if member.is_fenced}
    if not all(group.is_live or group.id in fenced_ids for group in survey.groups):
        return False
    if any(assignment.emptied for assignment in plan.assignments):
        return False
    restored = [part for each in plan.assignments for part in each.list_new_intervals()]
    owners = [record for part in restored for record in range_map.get_records(part)]
    if any(record.generation >= winner.generation for record in owners):
        return False  # No void recovery has affected that group, so it is only unreachable.
    records = range_map.get_records()
    lost_names = {peer.name for fence in survey.fences for peer in fence.peers}
    lost_names -= {member.peer.name for record in records for member in record.members}
    # Fewer peers cannot hold all copies of an acknowledged write, or acknowledge another.
    unaccounted_names = {peer.name for peer in survey.find_unaccounted_peers(records)}
    return len(unaccounted_names - lost_names) < COPY_COUNT
