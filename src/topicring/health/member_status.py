"""A member that hears from no leader: whether it still belongs to its group, and why it waits."""

import asyncio

from topicring.curve.interval import KEY_SPACE
from topicring.curve.interval_set import IntervalSet
from topicring.gossip.range_map import RangeMap
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, RangeRecord
from topicring.protocol.membership_messages import (
    GET_FRESH_RECORD,
    GET_MEMBER_STATUS,
    MemberStatus,
    MemberStatusReply,
    MemberStatusRequest,
)
from topicring.raft.core import rules
from topicring.raft.driver.log import ReplicatedLog
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.replica import Replica
from topicring.transport.endpoint import Endpoint

CALL_TIMEOUT = 3.0
# Far above the duration of a sweep, as `is_group_dissolved` requires.
MIN_SILENCE_BEFORE_SWEEP = 10.0
# Longer than an ordinary election, which needs no operator.
MIN_SILENCE_BEFORE_ADVICE = 5.0


def build_status_request(replica: Replica, is_leaving: bool) -> MemberStatusRequest:
    identity, lineage = replica.identity, replica.log.build_lineage()
    return MemberStatusRequest(identity.group_id, identity.member_id, is_leaving, lineage)


async def fetch_member_status(
    context: ReplicaContext, range_map: RangeMap, replica: Replica, is_leaving: bool
) -> MemberStatusReply | None:
    """Return None if neither the group nor a sweep of the ring determines the status."""
    group_id, request = replica.identity.group_id, build_status_request(replica, is_leaving)
    group = GroupCaller(context, group_id, replica.log.list_contacts())
    try:
        return await group.call(GET_MEMBER_STATUS, request, CALL_TIMEOUT)
    except TopicringError:
        pass

    def is_leader_silent() -> bool:
        return replica.log.get_leader_silence() > MIN_SILENCE_BEFORE_SWEEP

    is_dissolved = is_leader_silent() and await is_group_dissolved(context, range_map, group_id)
    if is_dissolved and is_leader_silent():
        # A group that has evaded the sweep may still need this peer's vote.
        return MemberStatusReply(MemberStatus.GROUP_DISSOLVED, None, replica.log.last_position)
    return None


def describe_removal_obstacle(reply: MemberStatusReply | None) -> str | None:
    if reply is None:
        return "No leader of its group answered"
    if reply.handoff_failure is None:
        return None
    return (
        "Unless a new peer joins, its group must merge with a neighbour, and the last handoff "
        f"failed: {reply.handoff_failure}"
    )


def list_missing_voters(endpoint: Endpoint, log: ReplicatedLog) -> list[str]:
    """Return the peers with a slot that do not answer; none unless the group waits for a leader.

    Only then does every member keep calling all of them.
    """
    is_waiting = log.is_suspended or log.get_leader_silence() >= MIN_SILENCE_BEFORE_ADVICE
    if log.leader or not (is_waiting and log.last_index):
        return []
    peers = (slot.peer for slot in log.latest_configuration.get_slots())
    return sorted(
        {p.name for p in peers if not endpoint.is_connected(p) or endpoint.is_suspected(p)}
    )


def describe_election_obstacle(endpoint: Endpoint, log: ReplicatedLog) -> str | None:
    """Return why the group of `log` has no leader, and the remedy; None if it needs no operator."""
    if log.lacks_election_evidence:
        return (
            "most voters have lost or old disks, so an unreachable later member may hold more "
            "writes: start all peers, and if this persists, run `topicring recover`"
        )
    if endpoint.get_refusals():
        return None  # Peers that refuse a link are not lost, so the advice would be wrong.
    configuration, missing_names = log.latest_configuration, list_missing_voters(endpoint, log)
    if missing_names:
        obstacle = (
            f"the group has no leader, and is waiting for {', '.join(missing_names)}; start or "
            "reconnect every voter"
        )
        names = {slot.peer.name for slot in configuration.get_slots()}.difference(missing_names)
        if rules.has_slot_majority(configuration, names):
            return f"{obstacle}, or run `topicring recover` on this peer to resume with a majority"
        return obstacle
    is_waiting = not log.leader and log.get_leader_silence() >= MIN_SILENCE_BEFORE_ADVICE
    if is_waiting and log.last_index and rules.list_small_sets(configuration):
        return (
            "the group has no leader. If most of its voters have rebooted, it is too small to rule "
            "out restored disks by itself: run `topicring recover` on this peer to confirm them"
        )
    return None


async def fetch_fresh_record(context: ReplicaContext, hint: RangeRecord) -> RangeRecord | None:
    """Return None unless the group of `hint` commits an entry, and owns some keys."""
    group = GroupCaller(context, hint.group_id, hint.members)
    try:
        return (await group.call(GET_FRESH_RECORD, hint.group_id, CALL_TIMEOUT)).record
    except TopicringError:
        return None


async def is_group_dissolved(
    context: ReplicaContext, range_map: RangeMap, group_id: GroupId
) -> bool:
    """Sweep the ring: do other groups own every key, with none in a handoff with `group_id`?

    The sweep is not atomic. But a group that evades it has committed a handoff on 3 disks
    meanwhile, without this member, whose copy is then just as redundant.
    """
    if range_map.get_record(group_id) is not None or not range_map.is_complete:
        return False
    hints = range_map.get_records()
    replies = await asyncio.gather(*(fetch_fresh_record(context, hint) for hint in hints))
    owned = IntervalSet()
    for record in filter(None, replies):
        if record.load.handoff and record.load.handoff.partner_id == group_id:
            return False
        owned.add(record.interval)
    return not owned.find_gaps(KEY_SPACE)
