"""The one rule by which a quarantined copy may be deleted. Pure.

Each of its keys must have an owner with a confirmed leader, whose history has all of the copy's
writes, and of which enough peers have a copy. The workers of one credential count once.

Survivors of one recovery order themselves by their logs and names, and each counts only on those
above it. So they never all give up their copies, and the best one is the last to go.
"""

from collections.abc import Iterable, Sequence

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.fence import Fence, Restoration
from topicring.fencing.quarantine_store import CopyOrigin
from topicring.protocol.raft_state import Position
from topicring.recovery.messages import MemberReport, SurveyReply
from topicring.recovery.ranking import Copy, list_copies, list_fence_intervals, split_interval
from topicring.recovery.survey import SurveyedCopy


def is_redundant(
    holder: SurveyedCopy,
    origin: CopyOrigin | None,
    fences: Sequence[Fence],
    replies: Sequence[SurveyReply],
    min_copy_count: int,
) -> bool:
    """`fences` are in descending order of generation, and `replies` are from distinct peers."""
    if origin is CopyOrigin.DIVERGED:
        return False
    fences = [fence.omit_row_losses(holder.name) for fence in fences]
    owners = list_owners(reply.member for reply in replies if reply.member)
    intervals = [*(owner.interval for owner in owners), *list_fence_intervals(fences)]
    later_logs = [owner.describe_source(owner.interval) for owner in owners]
    later_logs += (restoration for fence in fences for restoration in fence.restorations)

    def is_part_redundant(copy: Copy, part: Interval) -> bool:
        candidates = (owner for owner in owners if owner.interval.covers(part))
        owner = max(candidates, key=lambda candidate: candidate.version, default=None)
        if owner is None or owner.version.generation < copy.version.generation:
            return False
        own = copy.describe_source(part)
        sources = trace_sources(copy.version.generation, owner, part, fences)
        if not all(source.lineage and source.includes(own) for source in sources):
            return False
        # A generation orders the copies of two groups only if this log is no fork of its group's.
        if origin is not CopyOrigin.RETAINED and not any(
            log.group_id == holder.group_id and log.includes(own) for log in later_logs
        ):
            return False
        # A log of its group past the last one that had these keys may have given them away.
        positions = (source.position for source in sources if source.group_id == holder.group_id)
        max_position = max(positions, default=(0, 0))
        credential_names = {
            report.peer.credential_name
            for reply in replies
            if _has_owner_copy(reply, owner, holder.member)
            or _has_better_log(reply, holder.member, max_position)
            for report in reply.list_reports()
        }
        return len(credential_names) >= min_copy_count

    return all(
        is_part_redundant(copy, part)
        for copy in list_copies([holder])
        for part in split_interval(copy.interval, intervals)
    )


def has_current_copies(
    interval: Interval, replies: Sequence[SurveyReply], min_copy_count: int
) -> bool:
    """Return whether each key has a confirmed leader, whose acknowledged log enough peers have."""
    members = [reply.member for reply in replies if reply.member]

    def count_copies(leader: MemberReport) -> int:
        min_position = leader.last_position[0], leader.lineage.acknowledged_index
        return len(
            {
                member.peer.credential_name
                for member in members
                if member.identity.group_id == leader.identity.group_id
                and member.last_position >= min_position
            }
        )

    owners = (o for o in list_owners(members) if count_copies(o.holder.member) >= min_copy_count)
    return not IntervalSet(owner.interval for owner in owners).find_gaps(interval)


def list_owners(members: Iterable[MemberReport]) -> list[Copy]:
    """Return the interval that each confirmed leader among `members` owns."""
    leaders = [SurveyedCopy(m, m.confirmed_state) for m in members if m.confirmed_state]
    return [copy for copy in list_copies(leaders) if copy.interval == copy.holder.state.interval]


def trace_sources(
    generation: int, owner: Copy, part: Interval, fences: Sequence[Fence]
) -> list[Restoration]:
    """Return the log of `owner`, and each one from which it got `part` after `generation`."""
    sources = [owner.describe_source(part)]
    for fence in fences:
        is_inherited = generation < fence.generation <= sources[-1].version.generation
        if is_inherited and fence.overlaps(part):
            sources.append(fence.find_restoration(part))
    return sources


def _has_owner_copy(reply: SurveyReply, owner: Copy, own: MemberReport) -> bool:
    member, group_id = reply.member, owner.holder.group_id
    min_position = own.last_position if group_id == own.identity.group_id else (0, 1)
    return bool(
        member and member.identity.group_id == group_id and member.last_position >= min_position
    )


def _has_better_log(reply: SurveyReply, own: MemberReport, max_position: Position) -> bool:
    return any(
        report.identity.group_id == own.identity.group_id
        and report.lineage.recovery_id == own.lineage.recovery_id
        and (report.last_position, report.peer.name) > (own.last_position, own.peer.name)
        and report.last_position <= max_position
        for report in reply.list_reports()
    )
