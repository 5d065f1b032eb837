"""Chooses the copy from which each unowned key is restored. Pure.

Generations order the owners of a key only within one history. Between rival recoveries they are
random, so there the writes decide.
"""

import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from topicring.curve.interval import Interval
from topicring.membership.fence import CopyVersion, Fence, Restoration, find_origin, find_sides
from topicring.raft.core import rules
from topicring.raft.core.state import Position
from topicring.recovery.messages import MemberReport
from topicring.recovery.survey import Survey, SurveyedCopy, SurveyedGroup, is_stale_fork
from topicring.replica.handoff.steps import SourcePhase, TargetPhase


class Copy(NamedTuple):
    version: CopyVersion
    interval: Interval
    holder: SurveyedCopy

    def describe_source(self, interval: Interval) -> Restoration:
        member, lineage = self.holder.member, self.holder.member.lineage
        log = member.last_position, lineage.recovery_id, lineage
        return Restoration(interval, self.version, self.holder.group_id, *log)


class Choice(NamedTuple):
    interval: Interval
    copy: Copy | None
    is_contested: bool  # Rival recoveries have assigned these keys.
    is_verified: bool  # No unreachable peer can have an acknowledged write that `copy` lacks.
    rivals: tuple[Copy, ...] = ()  # Each has writes that the others lack.


def list_copies(holders: Sequence[SurveyedCopy]) -> Iterator[Copy]:
    """Yield each owned interval, and each frozen copy of a handoff's interval.

    The members of one group must be in descending order of their logs.
    """
    versions: dict[int, CopyVersion] = {}
    for holder in holders:
        state, outgoing, incoming = holder.state, holder.state.outgoing, holder.state.incoming
        # Before its Freeze, a source ranks below the copy that its target has sealed.
        is_copying = outgoing is not None and outgoing.phase is SourcePhase.COPYING
        _, last_index = holder.member.last_position
        index = outgoing.begin_index - 1 if outgoing and is_copying else last_index
        version = CopyVersion(state.generation, index, state.is_written)
        # A longer log of an earlier term has entries that never committed.
        version = versions[holder.group_id] = min(version, versions.get(holder.group_id, version))
        if state.interval:
            yield Copy(version, state.interval, holder)
        if incoming and incoming.phase is TargetPhase.SEALED:
            version = CopyVersion(incoming.handoff.source.generation, incoming.begin_index)
            yield Copy(version, incoming.handoff.interval, holder)
        if outgoing and outgoing.phase is SourcePhase.RELEASED:
            version = CopyVersion(outgoing.handoff.generation, 0)
            yield Copy(version, outgoing.handoff.interval, holder)


def choose_copies(
    gaps: Sequence[Interval], copies: Sequence[Copy], survey: Survey, kept_names: Collection[str]
) -> Iterator[Choice]:
    """Divide `gaps` into parts with one best copy each. `kept_names` decide between rivals."""
    intervals = [*(copy.interval for copy in copies), *list_fence_intervals(survey.fences)]
    replies = (reply for name, reply in survey.replies.items() if name in kept_names)
    reports = (each for reply in replies for each in reply.list_reports())
    # A peer's present copy of a group replaces its quarantined one.
    kept_logs = list({(each.peer.name, each.identity.group_id): each for each in reports}.values())
    for gap in gaps:
        for part in split_interval(gap, intervals):
            candidates = [copy for copy in copies if copy.interval.covers(part)]
            choice = _choose_copy(part, candidates, survey, kept_names)
            choice = _choose_fork(choice, candidates, kept_logs)
            yield _choose_diverged_copy(choice, candidates, kept_names)


def list_fence_intervals(fences: Sequence[Fence]) -> Iterator[Interval]:
    for fence in fences:
        yield from (*fence.intervals, *(each.interval for each in fence.restorations))


def split_interval(interval: Interval, others: Sequence[Interval]) -> Iterator[Interval]:
    """Divide `interval` at each boundary of `others`."""
    boundaries = {key for each in others for key in (each.start, each.end)}
    inner = sorted(key for key in boundaries if interval.start < key < interval.end)
    return itertools.starmap(Interval, itertools.pairwise([interval.start, *inner, interval.end]))


def _choose_fork(choice: Choice, copies: list[Copy], kept_logs: list[MemberReport]) -> Choice:
    """If the chosen group has rival histories, only `kept_logs` can decide between them."""
    if choice.copy is None:
        return choice
    group_id, sides = choice.copy.holder.group_id, [choice.copy]
    copies = [copy for copy in copies if copy.holder.group_id == group_id]
    for copy in copies:
        report = copy.holder.member
        if not is_stale_fork(report, [each.holder.member for each in copies]) and all(
            rules.are_forks_rivals(report.lineage, side.holder.member.lineage) for side in sides
        ):
            sides.append(copy)
    if len(sides) == 1:
        return choice
    lineages = [each.lineage for each in kept_logs if each.identity.group_id == group_id]
    kept = [
        side
        for side in sides
        if any(rules.find_fork_index(each, side.holder.member.lineage) is None for each in lineages)
    ]
    best = kept[0] if len(kept) == 1 else None
    return choice._replace(copy=best, is_verified=False, rivals=tuple(sides))


def _choose_diverged_copy(
    choice: Choice, copies: list[Copy], kept_names: Collection[str]
) -> Choice:
    """A later position does not outrank a log whose committed entries a leader has lacked."""
    if choice.copy is None or choice.rivals:
        return choice
    chosen = choice.copy.holder.member
    longest_by_term: dict[int, Copy] = {}
    sides = [choice.copy]
    for copy in copies:
        report = copy.holder.member
        has_lost_writes = _has_lost_writes(copy.holder, choice.copy.holder)
        if (
            report.identity.group_id == chosen.identity.group_id
            and (report.last_position[0] < chosen.last_position[0] or has_lost_writes)
            and rules.find_fork_index(report.lineage, chosen.lineage) is None
        ):
            longest = longest_by_term.setdefault(report.last_position[0], copy)
            is_diverged = has_lost_writes or _has_diverged(copy.holder, choice.copy.holder)
            if is_diverged and longest not in sides:
                sides.append(longest)
    if len(sides) == 1:
        return choice
    for best in sides:
        if all(_has_all_writes(best.holder, side.holder) for side in sides):
            return choice if best is choice.copy else choice._replace(copy=best, is_verified=False)
    kept = [side for side in sides if side.holder.name in kept_names]
    is_decided = len({side.holder.name for side in kept}) == 1
    kept_copy = kept[0] if is_decided else None
    return choice._replace(copy=kept_copy, is_verified=False, rivals=tuple(sides))


def _has_lost_writes(own: SurveyedCopy, other: SurveyedCopy) -> bool:
    """Whether `own` has committed writes that the best log lacks, while `other` has none."""
    return own.has_lost_writes and not other.has_lost_writes


def _has_diverged(own: SurveyedCopy, later: SurveyedCopy) -> bool:
    """Whether `later`, the log of a later term, may lack entries that `own` knows as committed."""
    lineage = own.member.lineage
    committed_index = min(lineage.acknowledged_index, lineage.last_index)
    if own.member.is_diverged or later.member.last_position[1] < committed_index:
        return True
    # A command position may be only that of a snapshot, so the issue times must differ too.
    return _get_command_position(later)[1] < _get_command_position(own)[1] <= committed_index and (
        later.state.last_write_time or 0
    ) < (own.state.last_write_time or 0)


def _get_command_position(holder: SurveyedCopy) -> Position:
    return holder.member.lineage.command_position or holder.member.last_position


def _has_all_writes(own: SurveyedCopy, other: SurveyedCopy) -> bool:
    """Whether `own` has every committed write of `other`, a log of the same group."""
    own_position, other_position = _get_command_position(own), _get_command_position(other)
    # A command of a later term may follow the loss of any entry of `other`.
    if own_position[0] > other.member.last_position[0] or _has_lost_writes(other, own):
        return False
    # A resumed leader reuses the positions of its own term, so the issue times must agree too.
    return other_position <= own_position and (
        (other.state.last_write_time or 0) <= (own.state.last_write_time or 0)
    )


def _choose_copy(
    part: Interval, copies: list[Copy], survey: Survey, kept_names: Collection[str]
) -> Choice:
    if not copies:
        return Choice(part, None, is_contested=False, is_verified=False)
    newest = max(copies, key=lambda copy: copy.version)
    # A settlement that left no copy of these keys has not ordered their rival copies.
    effective = [
        fence
        for fence in survey.fences
        if not (fence.is_settlement and fence.overlaps(part))
        or fence.generation <= newest.version.generation
    ]
    contest, published = _Contest(part, copies, effective), _Contest(part, copies, survey.fences)
    is_verified = contest.is_verified(survey.replies) and published.is_verified(survey.replies)
    if not contest.sides:
        return Choice(part, newest, False, is_verified and newest.holder.is_complete)
    changed = contest.list_changed_copies()
    if len({contest.resolve_version(copy).generation for copy in changed}) <= 1:
        best = max(changed or copies, key=lambda c: (contest.resolve_version(c), c.version))
        missed = contest.list_missed_copies(best)
        for candidate in [best] if changed else [best, *missed]:
            if not contest.list_missed_copies(candidate):
                return Choice(part, candidate, True, is_verified)
        changed = [best]
    for copy in [each for other in changed for each in contest.list_missed_copies(other)]:
        if copy not in changed:
            changed.append(copy)
    # A group that descends from such a settlement is on no side.
    groups = [
        group
        for group in survey.groups
        if find_origin(survey.fences, group.state.generation) in (None, *effective)
    ]
    kept = _find_kept_copies(changed, contest, survey, groups, kept_names)
    return Choice(part, kept[0] if len(kept) == 1 else None, True, False, tuple(changed))


def _find_kept_copies(
    rivals: list[Copy],
    contest: "_Contest",
    survey: Survey,
    groups: list[SurveyedGroup],
    kept_names: Collection[str],
) -> list[Copy]:
    """The closest match decides, so an operator can keep different sides of different ranges."""
    holder_names = [copy.holder.name for copy in rivals]
    # A peer that is listed once stands for that copy, whatever its present group is.
    listed = {
        copy.holder.name: copy
        for copy in rivals
        if copy.holder.name in kept_names and holder_names.count(copy.holder.name) == 1
    }
    kept_ids = {
        member.identity.group_id
        for name, reply in survey.replies.items()
        if name in kept_names
        and (member := reply.member)
        and (name not in listed or listed[name].holder.group_id == member.identity.group_id)
    }
    kept_groups = [group for group in groups if group.id in kept_ids]
    # One name's present group does not outrank the quarantined copy that another is listed for.
    named = [c for c in rivals if c.holder.group_id in kept_ids or c in listed.values()]
    return named or [c for c in rivals if any(contest.is_same_side(c, g) for g in kept_groups)]


class _Contest:
    """The sides of the rival recoveries of `part`, and their copies of it."""

    def __init__(self, part: Interval, copies: list[Copy], fences: list[Fence]) -> None:
        sides = find_sides(fences)
        self._part = part
        self._copies = copies
        self._fences = fences
        self._rivals = {fence.generation: fence for side in sides for fence in side}
        self.sides = sides if any(map(self._find_last_fence, sides)) else []

    def resolve_version(self, copy: Copy) -> CopyVersion:
        """Without a write since its takeover, a copy is as recent as the one it was made from."""
        version = copy.version
        while not version.is_written and (fence := self._rivals.get(version.generation)):
            sources = [each for each in fence.restorations if each.interval.covers(self._part)]
            if not sources:
                break
            version = sources[0].version
        return version

    def list_changed_copies(self) -> list[Copy]:
        """Return the sides' newest copies that may have writes from after the sides parted."""
        changed = []
        for side in self.sides:
            if (copy := self._find_newest_copy(side)) and copy not in changed:
                is_original_owner = self._find_last_fence(side) is None
                if is_original_owner or self._find_rival_origin(self.resolve_version(copy)):
                    changed.append(copy)
        return changed

    def list_missed_copies(self, best: Copy) -> list[Copy]:
        """Return the other sides' newest copies that were restored with writes that `best` lacks.

        Their group may have taken those writes after the sides parted, and before its recovery.
        """
        origin = self._find_rival_origin(best.version)
        sides = [side for side in self.sides if self._find_newest_copy(side) is best]
        own_side = [fence for side in sides or self.sides if origin in side for fence in side]
        own_side = [fence for fence in own_side if fence.generation <= best.version.generation]
        missed = []
        for side in self.sides:
            if (copy := self._find_newest_copy(side)) is None or copy is best:
                continue
            ancestries = self._trace_ancestry(own_side), self._trace_ancestry(side)
            for own, other in ((own_side, side), ancestries):
                source = self._find_source(other, own)
                own_source = self._find_source(own, other) or best.describe_source(self._part)
                if source and not own_source.includes(source):
                    missed.append(copy)
                    break
        return missed

    def is_same_side(self, copy: Copy, group: SurveyedGroup) -> bool:
        """Whether `group` was serving on a side whose newest copy is `copy`."""
        generation, interval = group.state.generation, group.state.interval
        origin = self._find_rival_origin(CopyVersion(generation, 0))
        return interval is not None and any(
            self._find_newest_copy(side) is copy
            and origin in (None, *side)
            and not any(fence.covers(group.id, generation, interval) for fence in side)
            for side in self.sides
        )

    def is_verified(self, surveyed_names: Collection[str]) -> bool:
        """Whether the survey has reached each side's owner, or shows that it never took over."""
        for side in self.sides:
            copy, fence = self._find_newest_copy(side), self._find_last_fence(side)
            if copy and not (fence and copy.version.generation < fence.generation):
                if not copy.holder.is_complete:
                    return False
            elif not (fence and fence.owner_names and set(fence.owner_names) <= {*surveyed_names}):
                return False
        return True

    def _trace_ancestry(self, side: list[Fence]) -> list[Fence]:
        """Return `side` and the shared fences, without those whose copies a settlement discarded.

        After a settlement, the data of two sides can part elsewhere than their known fences do.
        """
        ancestry = []
        excluded = self._rivals.keys() - {fence.generation for fence in side}
        for fence in self._fences:
            if fence.generation in excluded:
                continue
            ancestry.append(fence)
            if fence.is_settlement and (source := self._find_source([fence], [])):
                origin = find_origin(self._fences, source.version.generation)
                if origin is None:
                    excluded.update(fence.known_generations or ())
                elif origin.known_generations is not None:  # Release 0.4 lists none.
                    kept = {origin.generation, *origin.known_generations}
                    excluded.update(set(fence.known_generations or ()) - kept)
        return ancestry

    def _find_source(self, side: list[Fence], other_side: list[Fence]) -> Restoration | None:
        """Return the copy from which `side` first restored the keys without `other_side`."""
        fences = (each for each in side if each not in other_side and each.overlaps(self._part))
        if (first := min(fences, key=lambda fence: fence.generation, default=None)) is None:
            return None
        return first.find_restoration(self._part)

    def _find_last_fence(self, side: list[Fence]) -> Fence | None:
        return next((f for f in side if f.overlaps(self._part)), None)

    def _find_newest_copy(self, side: list[Fence]) -> Copy | None:
        copies = [c for c in self._copies if self._find_rival_origin(c.version) in (None, *side)]
        return max(copies, key=lambda copy: copy.version, default=None)

    def _find_rival_origin(self, version: CopyVersion) -> Fence | None:
        origin = find_origin(self._fences, version.generation)
        return self._rivals.get(origin.generation) if origin else None
