"""Decides which of the peers that showed no copies a plan gives up, and which block it. Pure."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from topicring.fencing.fence import Fence
from topicring.gossip.range_map import RangeMap
from topicring.model.errors import UnavailableError
from topicring.model.ring import Member
from topicring.recovery.planner import Plan
from topicring.recovery.survey import Survey

_MAX_PRINTED_REASONS = 3


class AbsentPeers(NamedTuple):
    stopped_names: Sequence[str] = ()  # Given up, like the next.
    running_names: Sequence[str] = ()
    ignored_names: Collection[str] = ()  # The plan stands whatever copies these show later.


def classify_absent_peers(
    survey: Survey,
    plan: Plan,
    range_map: RangeMap,
    pending_fences: Sequence[Fence],
    refusals: Mapping[str, str],
    allowed_names: Collection[str],
) -> AbsentPeers:
    """Return the peers whose copies `plan` does without. `refusals` are by address.

    Raises if one that may hold the recovered keys is running, and is not in `allowed_names`.
    """
    starting_names = {peer.name for peer in survey.starting_peers} - survey.replies.keys()
    unreadable_names = {peer.name for peer in survey.stalled_peers}
    unreadable_names |= {
        name for name, survey_reply in survey.replies.items() if survey_reply.tombstones is None
    }
    reasons = {
        p.name: refusals[p.address] for p in survey.unreachable_peers if p.address in refusals
    }
    running_names = starting_names | unreadable_names | reasons.keys()
    names = running_names | {peer.name for peer in survey.unreachable_peers}

    live_ids = {group.id for group in survey.groups if group.is_live}
    records = [record for record in range_map.get_records() if record.group_id in live_ids]
    exempt_names = {member.peer.name for record in records for member in record.members}
    if (holder_names := _list_holders(plan, range_map, pending_fences)) is None:
        # Even a member of a live group may have the last copy of keys that the group gave away.
        holder_names = names
        exempt_names -= starting_names | unreadable_names
    else:
        leaders = (group.best for group in survey.groups if group.is_live)
        exempt_names |= {m.peer.name for leader in leaders for m in leader.configuration.members}
    names = names - exempt_names

    blocking_names = (names & holder_names).difference(allowed_names)
    _check_refusals({name: reasons[name] for name in blocking_names & reasons.keys()})
    _check_startups(blocking_names & starting_names)
    _check_disks(blocking_names & unreadable_names)
    running_names &= names
    ignored_names = running_names | (exempt_names - holder_names)
    return AbsentPeers(sorted(names - running_names), sorted(running_names), ignored_names)


def _list_holders(
    plan: Plan, range_map: RangeMap, pending_fences: Sequence[Fence]
) -> set[str] | None:
    """Return the peers that a log, a record or a fence lists for the recovered keys.

    Return None if any peer may have the best copy, because no present member showed one.
    """
    members: list[Member] = []
    for choice in plan.choices:
        if choice.copy is None or choice.copy.holder.is_quarantined:
            return None
        members += choice.copy.holder.member.configuration.members
    for record in filter(None, map(range_map.get_record, plan.dead_ids)):
        members += record.members + record.absent_members
    fences = (
        f for f in pending_fences if any(f.overlaps(choice.interval) for choice in plan.choices)
    )
    return {m.peer.name for m in members} | {peer.name for f in fences for peer in f.peers}


def _check_refusals(reasons: dict[str, str]) -> None:
    """A peer that refuses a link may have a newer copy, or belong to a majority."""
    if reasons:
        examples = sorted(set(reasons.values()))[:_MAX_PRINTED_REASONS]
        raise _build_error(
            "are running, not lost",
            reasons,
            f"Their links are refused ({'; '.join(examples)}). Correct that",
        )


def _check_startups(names: set[str]) -> None:
    if names:
        raise _build_error(
            "are still starting",
            names,
            "Retry once they have loaded their copies; if their logs show a disk error, repair it",
        )


def _check_disks(names: set[str]) -> None:
    if names:
        raise _build_error(
            "run, but cannot read their copies now",
            names,
            "If `topicring status` shows a failed or slow disk there, free or repair it; a peer "
            "retries its disk every 20 s",
        )


def _build_error(condition: str, names: Collection[str], remedy: str) -> UnavailableError:
    return UnavailableError(
        f"nothing was done: these peers {condition}: {', '.join(sorted(names))}. {remedy}. Only "
        "if a peer's data is to be given up, pass `--give-up PEER`"
    )
