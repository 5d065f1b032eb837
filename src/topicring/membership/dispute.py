"""Decides whether a member disputes a fence that covers its group. formal/disputes.pml checks it.

The administrator's statement that a group is lost can be false. Only the group's own members can
know that, so they object instead of giving up their copies.
"""

from collections.abc import Collection

from topicring.membership.fence import CopyVersion, Fence, Restoration
from topicring.model.request_id import get_issue_time
from topicring.replica.commands import Write
from topicring.replica.replica import Replica

MAX_LEADER_SILENCE = 60.0


def should_dispute(replica: Replica, fence: Fence, promised_generations: Collection[int]) -> bool:
    """Whether the group of `replica` was serving, although `fence` has given it up.

    A member that the recovery has surveyed, and so has promised its generation, was not given up.
    """
    if replica.identity.group_id in fence.replaced_ids:
        return False
    is_given_up = fence.generation not in promised_generations
    if is_given_up and replica.log.is_current():
        return True
    if _is_restored(replica, fence):
        return False  # Its group has lost its leader, and the recovery has kept all its writes.
    has_recent_leader = replica.log.get_time_since_current() <= MAX_LEADER_SILENCE
    return (is_given_up and has_recent_leader) or _has_later_write(replica, fence)


def _is_restored(replica: Replica, fence: Fence) -> bool:
    """Whether `fence` has restored the keys of `replica` from copies with all its writes."""
    log, state = replica.log, replica.state
    sources = [
        s for s in fence.restorations if state.interval and s.interval.overlaps(state.interval)
    ]
    version, lineage = CopyVersion(state.generation, log.last_index), log.build_lineage()
    own_log = replica.identity.group_id, log.last_position, lineage.recovery_id, lineage
    return bool(sources) and all(
        source.includes(Restoration(source.interval, version, *own_log)) for source in sources
    )


def _has_later_write(replica: Replica, fence: Fence) -> bool:
    """Whether its last write was issued after the survey. That evidence outlasts a restart."""
    pending = (
        c.request_key for c in reversed(replica.machine.pending.values()) if isinstance(c, Write)
    )
    request_key = next(pending, None) or next(reversed(replica.state.history.records), None)
    return bool(
        request_key and fence.survey_time and get_issue_time(request_key) > fence.survey_time
    )
