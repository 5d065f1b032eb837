"""Describes a plan for the administrator, and checks that a grant covers a plan. Pure."""

import hashlib
from collections import Counter

import msgspec
from msgspec.structs import replace

from topicring.curve.interval import Interval
from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.model.recovery import (
    CopyReport,
    ImportReport,
    RecoveryGrant,
    RecoveryRequest,
    TakeoverReport,
)
from topicring.recovery.planner import Plan
from topicring.recovery.restoration import list_restored_copies
from topicring.recovery.survey import Survey, SurveyedCopy


def compute_plan_id(plan: Plan) -> str:
    return hashlib.blake2b(msgspec.msgpack.encode(plan.assignments), digest_size=8).hexdigest()


def describe_takeovers(survey: Survey, plan: Plan) -> list[TakeoverReport]:
    live = {group.best.identity: group.state for group in survey.groups if group.is_live}
    states = live | {copy.member.identity: copy.state for copy in survey.copies}
    takeovers = []
    for assignment in plan.assignments:
        state = states.get(assignment.copy_identity) if assignment.copy_identity else None
        takeovers.append(
            TakeoverReport(
                peer=assignment.peer.name,
                is_new_group=assignment.identity not in live,
                range=str(assignment.interval),
                restored_ranges=list(map(str, assignment.restored)),
                empty_ranges=list(map(str, assignment.emptied)),
                descriptor_count=state.row_count if state else 0,
                last_write_time=state.last_write_time if state else None,
                imports=[
                    ImportReport(str(imported.interval), imported.peer.name)
                    for imported in assignment.imports
                ],
            )
        )
    return takeovers


def describe_rejected_copies(plan: Plan) -> list[CopyReport]:
    return [
        _describe_copy(choice.interval, copy.holder)
        for choice in plan.choices
        for copy in choice.rivals
        if copy is not choice.copy
    ]


def describe_restored_copies(plan: Plan) -> list[CopyReport]:
    copies = list_restored_copies(plan.choices) if plan.replaced_groups else []
    return [_describe_copy(interval, holder) for interval, holder in copies]


def count_damaged_rows(plan: Plan) -> dict[str, int]:
    """Return the damaged rows of the chosen copies, by peer."""
    holders = {c.copy.holder.member.identity: c.copy.holder for c in plan.choices if c.copy}
    counts: Counter[str] = Counter()
    for holder in holders.values():
        counts[holder.name] += holder.state.damaged_row_count
    return dict(+counts)


def _describe_copy(interval: Interval, holder: SurveyedCopy) -> CopyReport:
    group, state = f"{holder.group_id:016x}", holder.state
    return CopyReport(str(interval), holder.name, group, state.row_count, state.last_write_time)


def check_grant(grant: RecoveryGrant, current: RecoveryRequest, survey: Survey) -> None:
    """Raise unless `current`, the plan of `survey`, is what the administrator has read.

    An edited request therefore gets a grant that no peer accepts, unless it overstates the loss.
    """
    granted = grant.request
    if granted.ring_id != current.ring_id:
        raise InvalidRequestError(
            f"nothing was done: the grant is for ring {granted.ring_id!r}, but this peer belongs "
            f"to ring {current.ring_id}"
        )
    grant.check_time(current.survey_time)
    if difference := _find_difference(granted, current, survey):
        raise build_change_error(difference)


def build_change_error(reason: str) -> UnavailableError:
    return UnavailableError(
        f"the exchange has changed since the survey, so no range was recovered: {reason}. Run "
        "`topicring recover` again; a new plan needs a new grant"
    )


def _find_difference(
    granted: RecoveryRequest, current: RecoveryRequest, survey: Survey
) -> str | None:
    if granted.fence_generations != current.fence_generations:
        return "the grant was already used, or another recovery has run"
    if not current.takeovers:
        return "every range has a leader"
    if names := set(granted.stopped_peers) & {*survey.replies, *current.running_peers}:
        return f"the grant says that {', '.join(sorted(names))} stopped, but they are running"
    given_up_names = {*current.stopped_peers, *current.running_peers}
    if names := given_up_names - {*granted.stopped_peers, *granted.running_peers}:
        return f"the grant does not give up {', '.join(sorted(names))}"
    if group_ids := set(current.lost_groups) - set(granted.lost_groups):
        return f"the grant does not give up the groups {', '.join(sorted(group_ids))}"
    if current.is_minority and not granted.is_minority:
        return "this peer reaches at most half of the ranges, which the grant does not allow"
    damaged_counts = Counter(current.damaged_counts or {}) - Counter(granted.damaged_counts or {})
    if damaged_counts:
        return f"the copy on {min(damaged_counts)} has damage that the grant does not state"
    if _get_fixed_parts(granted) != _get_fixed_parts(current):
        return "the ranges, their new owners or their copies are not those of the grant"
    return None


def _get_fixed_parts(request: RecoveryRequest) -> object:
    """Leave out the figures of live groups, which keep taking writes. No plan prints those."""
    if request.restored_copies:  # Its takeovers depend on who leads, and lose nothing further.
        return request.restored_copies, request.rejected_copies, request.replaced_groups
    takeovers = [
        takeover
        if takeover.is_new_group
        else replace(takeover, descriptor_count=0, last_write_time=None)
        for takeover in request.takeovers
    ]
    return request.plan_id, takeovers, request.rejected_copies, request.replaced_groups
