"""Finds the quarantined copies with writes that their range lacks, and plans their return. Pure."""

import dataclasses
from collections.abc import Collection, Iterable, Iterator, Sequence

from msgspec.structs import replace

from topicring.curve.interval import Interval
from topicring.fencing.fence import Fence, Restoration, build_histories, find_origin
from topicring.gossip.range_map import Route
from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.model.ring import PeerInfo
from topicring.raft.core import rules
from topicring.recovery.messages import SurveyReply
from topicring.recovery.planner import Plan, plan_recovery
from topicring.recovery.ranking import (
    Choice,
    Copy,
    has_all_commands,
    list_copies,
    list_fence_intervals,
    split_interval,
)
from topicring.recovery.redundancy import list_owners, trace_sources
from topicring.recovery.survey import Survey, SurveyedCopy, SurveyedGroup


def find_lost_copies(
    holders: Sequence[SurveyedCopy], owners: Sequence[Copy], fences: Sequence[Fence]
) -> Iterator[Choice]:
    """Yield each part of the keys of `owners`, with the best copy that has writes which it lacks.

    The members of one group in `holders` must be in descending order of their logs.
    """
    copies = list(list_copies(holders))
    intervals = [*(copy.interval for copy in copies), *list_fence_intervals(fences)]
    for owner in owners:
        for part in split_interval(owner.interval, intervals):
            candidates = (c for c in copies if c.interval.covers(part))
            lost = (c for c in candidates if _has_lost_writes(c, owner, part, fences))
            yield Choice(part, max(lost, key=lambda copy: copy.version, default=None))


def _has_lost_writes(copy: Copy, owner: Copy, part: Interval, fences: Sequence[Fence]) -> bool:
    """A copy may not know that its last writes were acknowledged, so each one counts."""
    fences = [fence.omit_row_losses(copy.holder.name) for fence in fences]

    def is_lost(own: Restoration) -> bool:
        sources = trace_sources(own.version.generation, owner, part, fences)
        if copy.holder.member.is_diverged:  # A later position of its group does not include it.
            logs = {(source.version.generation, source.position) for source in sources}
            return (own.version.generation, own.position) not in logs and not (
                _has_diverged_commands(sources[-1], copy.holder)
                and all(source.includes(own) for source in sources)
            )
        return not all(_includes(s, own) or _has_last_write(s, copy) for s in sources)

    equal_logs = list(_list_unchanged_sources(copy, part, fences)) or [copy.describe_source(part)]
    return all(map(is_lost, equal_logs))


def _list_unchanged_sources(
    copy: Copy, part: Interval, fences: Sequence[Fence]
) -> Iterator[Restoration]:
    """Yield what each recovery gave the history of `copy` for `part`, back to its last write.

    Each step follows the restored copy, which may be older than the recovery before it.
    """
    generation, histories = copy.version.generation, build_histories(fences)
    while origin := find_origin(fences, generation):
        history = histories[origin.generation]
        fence = next((f for f in fences if f.generation in history and f.overlaps(part)), None)
        if not fence or not any(
            unwritten_generation == fence.generation and interval.covers(part)
            for unwritten_generation, interval in copy.holder.state.unwritten_intervals
        ):
            return
        source = fence.find_restoration(part)
        yield from (source, source.get_whole_log())
        generation = min(source.version.generation, fence.generation - 1)


def _has_last_write(source: Restoration, copy: Copy) -> bool:
    """Whether `copy` is ahead of `source` only by entries that change no row.

    Its position cannot show that, because a checkpoint hides which entries had a write. Two logs
    of one history are equal up to an index that both know as acknowledged, and the shorter one is a
    prefix if they end in the same term.
    """
    member, state = copy.holder.member, copy.holder.state
    if (
        source.lineage is None
        or source.group_id != copy.holder.group_id
        or source.lineage.recoveries != member.lineage.recoveries
        or source.version.generation != copy.version.generation
        # Until the generation changes, a handoff changes no row of the owned interval.
        or copy.interval != state.interval
    ):
        return False
    term, common_index = source.position
    if term != member.last_position[0]:
        common_index = min(member.lineage.acknowledged_index, source.lineage.acknowledged_index)
    return 0 < state.last_write_index <= common_index


def _has_diverged_commands(source: Restoration, holder: SurveyedCopy) -> bool:
    """Apply the test by which a recovery needs no `--keep`. Only a fence has the issue time."""
    return (
        source.lineage is not None
        and source.group_id == holder.group_id
        and source.last_write_time is not None
        and holder.state.last_write_time is not None  # None until its log has been replayed.
        and has_all_commands(
            source.lineage.command_position or source.position, source.last_write_time, holder
        )
    )


def _includes(source: Restoration, own: Restoration) -> bool:
    """Like `Restoration.includes`, but also for a copy that `--keep` chose: it has no lineage."""
    is_same_generation = source.version.generation == own.version.generation
    if is_same_generation and None in (source.lineage, own.lineage):
        is_same_log = (source.recovery_id, source.position[0]) == (own.recovery_id, own.position[0])
        return is_same_log and own.position <= source.position
    return source.includes(own)


def plan_restoration(
    survey: Survey, routes: Sequence[Route], local: PeerInfo, group_ids: Collection[str]
) -> Plan:
    """Revert the keys whose owners lack writes of the quarantined copies of `group_ids`.

    Those owners are replaced. Their other keys continue from their leaders' copies.
    """
    if plan_recovery(survey, routes, local).assignments:
        raise UnavailableError(
            "nothing was done: some range has no leader; first run `topicring recover` without "
            "--restore"
        )
    holders = [c for c in survey.copies if c.is_quarantined and f"{c.group_id:016x}" in group_ids]
    choices: list[Choice] = []
    replaced: list[SurveyedGroup] = []
    for group in survey.groups:
        for owner in list_owners([group.best]):
            parts = list(find_lost_copies(holders, [owner], survey.fences))
            if any(part.copy for part in parts):
                replaced.append(group)
                choices += (part if part.copy else part._replace(copy=owner) for part in parts)
    found_ids = {f"{holder.group_id:016x}" for _, holder in list_restored_copies(choices)}
    if missing_ids := set(group_ids) - found_ids:
        raise InvalidRequestError(
            f"nothing to restore: no reachable quarantined copy of group {min(missing_ids)!r} "
            "has writes that its range lacks"
        )
    if busy := next((g for g in replaced if g.state.outgoing or g.state.incoming), None):
        raise UnavailableError(f"group {busy.id:016x} is in a handoff; retry once that has ended")
    groups = [
        SurveyedGroup(replace(g.best, confirmed_state=None), g.state) if g in replaced else g
        for g in survey.groups
    ]
    choices.sort(key=lambda choice: choice.interval)
    survey = dataclasses.replace(survey, groups=groups)
    # More groups would share the same members, and one with under 3 voters takes no write.
    plan = plan_recovery(
        survey, routes, local, fixed_choices=choices, max_founder_count=len(replaced)
    )
    return replace(plan, replaced_groups=replaced)


def list_restored_copies(choices: Sequence[Choice]) -> list[tuple[Interval, SurveyedCopy]]:
    holders = ((choice.interval, choice.copy.holder) for choice in choices if choice.copy)
    return [(interval, holder) for interval, holder in holders if holder.is_quarantined]


def has_all_entries(group: SurveyedGroup, replies: Iterable[SurveyReply]) -> bool:
    """Return whether a majority of `group` is fenced, and its surveyed leader has the best log.

    A follower may also have the entries that the leader dropped, uncommitted, when it was fenced.
    A later leader could have committed those only with an entry of its own term on a majority.
    """
    members = [r.member for r in replies if r.member and r.member.identity.group_id == group.id]
    leader = next((member for member in members if member.identity == group.best.identity), None)
    fenced_ids = {member.identity.member_id for member in members if member.is_fenced}
    return (
        leader is not None
        and rules.has_quorum(leader.configuration, fenced_ids)
        and all(
            member.last_position <= max(leader.last_position, leader.dropped_position)
            for member in members
        )
    )
