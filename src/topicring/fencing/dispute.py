"""Decides whether a member disputes a fence that covers its group. formal/disputes.pml checks it.

The administrator's statement that a group is lost can be false. Only the group's own members can
know that, so they object instead of giving up their copies.
"""

from collections.abc import Collection

from topicring.fencing.fence import CopyVersion, Dispute, Fence, Restoration
from topicring.model.request_id import get_issue_time
from topicring.protocol.commands import Write
from topicring.replica.ownership import predict_replica_ownership
from topicring.replica.replica import Replica
from topicring.replica.state.range_state import RangeState

MAX_LEADER_SILENCE = 60.0


def build_disputes(
    replica: Replica, fence: Fence, promised_generations: Collection[int]
) -> tuple[Dispute, ...]:
    """Return the keys that `fence` has taken from the group of `replica`, if that was serving.

    A member that the recovery has surveyed, and so has promised its generation, was not given up.
    """
    group_id, log, state = (
        replica.identity.group_id,
        replica.log,
        predict_replica_ownership(replica),
    )
    is_covered = fence.covers(group_id, state.generation, state.interval)
    if state.interval is None or not is_covered or group_id in fence.replaced_ids:
        return ()
    is_given_up = fence.generation not in promised_generations
    has_recent_leader = is_given_up and log.get_time_since_current() <= MAX_LEADER_SILENCE
    if not (has_recent_leader or _has_later_write(replica, fence)):
        return ()
    if not log.is_current() and _is_restored(replica, state, fence):
        return ()  # Its group has lost its leader, and the recovery has kept all its writes.
    parts = filter(None, map(state.interval.intersect, fence.intervals))
    return tuple(Dispute(group_id, part) for part in parts)


def _is_restored(replica: Replica, state: RangeState, fence: Fence) -> bool:
    """Whether `fence` has restored the keys of `state` from copies with all writes of the log."""
    log, lineage = replica.log, replica.log.build_lineage()
    version = CopyVersion(state.generation, log.last_index)
    own_log = replica.identity.group_id, log.last_position, lineage.recovery_id, lineage
    return all(
        source.includes(Restoration(source.interval, version, *own_log))
        for source in fence.restorations
        if state.interval and source.interval.overlaps(state.interval)
    )


def _has_later_write(replica: Replica, fence: Fence) -> bool:
    """Whether its last write was issued after the survey. That evidence outlasts a restart."""
    pending = (
        c.request_key for c in reversed(replica.machine.pending.values()) if isinstance(c, Write)
    )
    request_key = next(pending, None) or next(replica.state.history.iterate_request_keys(), None)
    return bool(
        request_key and fence.survey_time and get_issue_time(request_key) > fence.survey_time
    )
