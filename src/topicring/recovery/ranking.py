"""Chooses the copy from which each unowned key is restored. Pure.

Generations order the owners of a key only within one history. Between the sides of a dispute, of
rival recoveries or of rival forks, only an operator may choose.
"""

import itertools
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from topicring.curve.interval import Interval
from topicring.fencing.fence import (
    CopyVersion,
    Fence,
    Restoration,
    build_histories,
    find_open_disputes,
    find_origin,
    find_sides,
    list_dispute_ids,
)
from topicring.model.errors import InvalidRequestError
from topicring.model.ring import GroupId
from topicring.protocol.raft_state import Position
from topicring.protocol.steps import SourcePhase, TargetPhase
from topicring.raft.core import rules
from topicring.recovery.messages import MemberReport
from topicring.recovery.survey import Survey, SurveyedCopy, is_stale_fork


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
    is_contested: bool = False  # A dispute or rival recoveries have stopped these keys.
    rivals: tuple[Copy, ...] = ()  # An operator has to choose one of them.
    emptied_rivals: tuple[Copy, ...] = ()  # Those whose side has restarted these keys empty.

    def prefers_emptied_copy(self) -> bool:
        """Whether `copy` was restarted empty, while a rival has the earlier rows."""
        return self.copy in self.emptied_rivals and len(self.emptied_rivals) < len(self.rivals)

    def has_same_rivals(self, other: "Choice") -> bool:
        return (self.rivals, self.emptied_rivals) == (other.rivals, other.emptied_rivals)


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
        version = CopyVersion(state.generation, index)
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
    """Divide `gaps` into parts with one best copy each. `kept_names` decide between rivals.

    A name in the form PEER:START decides only the run of parts with equal rivals that begins at
    START, as `Interval` prints it. There, it takes the place of all plain names. Only that form
    can prefer a copy that was restarted empty, because a plan does not show what that copy lacks.
    """
    intervals = [*(copy.interval for copy in copies), *list_fence_intervals(survey.fences)]
    intervals += (dispute.interval for fence in survey.fences for dispute in fence.disputes)
    names_by_start: dict[str, list[str]] = {}
    for text in kept_names:
        name, _, start = text.partition(":")
        names_by_start.setdefault(start, []).append(name)
    plain_names = names_by_start.pop("", [])
    for gap in gaps:
        previous, names = Choice(gap, None), plain_names
        for part in split_interval(gap, intervals):
            contest = _Contest(part, copies, survey)
            choice = _choose_copy(contest, survey, ())
            if choice.rivals and not choice.has_same_rivals(previous):
                names = names_by_start.pop(part.start.hex().rstrip("0") or "0", plain_names)
            previous = choice
            if choice.rivals:
                choice = _choose_copy(contest, survey, names)
            is_refused = names is plain_names and choice.prefers_emptied_copy()
            yield choice._replace(copy=None) if is_refused else choice
    for start, names in names_by_start.items():
        raise InvalidRequestError(
            f"--keep {names[0]}:{start}: no range with several copies starts at {start}; "
            "`topicring recover` without --keep lists those ranges"
        )


def _choose_copy(contest: "_Contest", survey: Survey, kept_names: Collection[str]) -> Choice:
    replies = (reply for name, reply in survey.replies.items() if name in kept_names)
    reports = (report for reply in replies for report in reply.list_reports())
    # A peer's present copy of a group replaces its quarantined one.
    kept_logs = list(
        {(report.peer.name, report.identity.group_id): report for report in reports}.values()
    )
    choice = _choose_fork(contest.choose_copy(kept_names), contest.copies, kept_logs)
    return _choose_diverged_copy(choice, contest.copies, kept_names)


def list_fence_intervals(fences: Sequence[Fence]) -> Iterator[Interval]:
    for fence in fences:
        yield from (*fence.intervals, *(restoration.interval for restoration in fence.restorations))


def split_interval(interval: Interval, others: Sequence[Interval]) -> Iterator[Interval]:
    """Divide `interval` at each boundary of `others`."""
    boundaries = {key for interval in others for key in (interval.start, interval.end)}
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
        if not is_stale_fork(report, [copy.holder.member for copy in copies]) and all(
            rules.are_forks_rivals(report.lineage, side.holder.member.lineage) for side in sides
        ):
            sides.append(copy)
    if len(sides) == 1:
        return choice
    lineages = [log.lineage for log in kept_logs if log.identity.group_id == group_id]
    kept = [
        side
        for side in sides
        if any(
            rules.find_fork_index(lineage, side.holder.member.lineage) is None
            for lineage in lineages
        )
    ]
    best = kept[0] if len(kept) == 1 else None
    return choice._replace(copy=best, rivals=tuple(sides))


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
            return choice if best is choice.copy else choice._replace(copy=best)
    kept = [side for side in sides if side.holder.name in kept_names]
    is_decided = len({side.holder.name for side in kept}) == 1
    kept_copy = kept[0] if is_decided else None
    return choice._replace(copy=kept_copy, rivals=tuple(sides))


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
    if _has_lost_writes(other, own):
        return False
    if _has_lost_writes(own, other) and own.member.last_position == other.member.last_position:
        return False  # Each has entries where the other has different ones.
    return has_all_commands(_get_command_position(own), own.state.last_write_time, other)


def has_all_commands(
    command_position: Position, last_write_time: float | None, other: SurveyedCopy
) -> bool:
    """Whether the log of the same group with this last command has every command of `other`."""
    # A command of a later term may follow the loss of any entry of `other`.
    if command_position[0] > other.member.last_position[0]:
        return False
    # A resumed leader reuses the positions of its own term, so the issue times must agree too.
    return _get_command_position(other) <= command_position and (
        (other.state.last_write_time or 0) <= (last_write_time or 0)
    )


class _Side(NamedTuple):
    rejected_generations: set[int]  # Of the fences that this side has not followed.
    copy: Copy | None  # The newest one that descends from none of them.


class _Contest:
    """The sides that claim `part`. There is just one, unless it is disputed or has rival fences."""

    def __init__(self, part: Interval, copies: Sequence[Copy], survey: Survey) -> None:
        self.part = part
        self.copies = [copy for copy in copies if copy.interval.covers(part)]
        self._survey = survey
        self._histories = build_histories(survey.fences)
        newest_generation = max((copy.version.generation for copy in self.copies), default=0)
        # A settlement that left no copy of these keys has not chosen between their sides.
        self._fences = [
            fence
            for fence in survey.fences
            if not (fence.resolves_conflict and fence.overlaps(part))
            or fence.generation <= newest_generation
        ]
        self._sides = [self._build_side(rejected) for rejected in self._list_rejected_generations()]
        self._rivals: list[Copy] = []
        if any(side.copy is not self._sides[0].copy for side in self._sides):
            self._rivals = _list_distinct_copies(side.copy for side in self._sides)

    def choose_copy(self, kept_names: Collection[str]) -> Choice:
        """Choose the one rival that `kept_names` hold, or else the one of their side."""
        if not self._rivals:
            return Choice(self.part, self._sides[0].copy, is_contested=len(self._sides) > 1)
        kept = _list_distinct_copies(map(self._find_named_copy, kept_names))
        kept = kept or _list_distinct_copies(
            side.copy for side in self._sides for name in kept_names if self._is_on(side, name)
        )
        copy, emptied = kept[0] if len(kept) == 1 else None, filter(self._is_emptied, self._rivals)
        return Choice(self.part, copy, True, tuple(self._rivals), tuple(emptied))

    def _is_emptied(self, copy: Copy) -> bool:
        """Whether `copy` descends from an empty restart of the keys that another side rejects."""
        generations = {
            fence.generation
            for fence in self._fences
            if any(fence.generation in side.rejected_generations for side in self._sides)
            and fence.overlaps(self.part)
            and fence.find_restoration(self.part).version.generation == 0
        }
        return self._descends_from(copy.version.generation, generations)

    def _find_named_copy(self, name: str) -> Copy | None:
        """Return the only rival on the peer `name`, or else that of its present group."""
        listed = [copy for copy in self._rivals if copy.holder.name == name]
        if len(listed) == 1:
            return listed[0]
        group_id = self._find_group_id(name)
        return next((copy for copy in self._rivals if copy.holder.group_id == group_id), None)

    def _list_rejected_generations(self) -> list[set[int]]:
        """Return one set for each side of rival recoveries, and one for each disputing group."""
        sides = find_sides(self._fences)
        rivals = [fence for side in sides for fence in side]
        rejected: list[set[int]] = [set()]
        if any(fence.overlaps(self.part) for fence in rivals):
            rejected = [{f.generation for f in rivals if f not in side} for side in sides]
        dispute_ids = list_dispute_ids(self._fences)
        return rejected + [
            {generation for generation, group_id in dispute_ids if group_id == dispute.group_id}
            for _, dispute in find_open_disputes(self._fences)
            if dispute.interval.covers(self.part)
        ]

    def _build_side(self, rejected: set[int]) -> _Side:
        copies = (c for c in self.copies if not self._descends_from(c.version.generation, rejected))
        return _Side(rejected, max(copies, key=lambda copy: copy.version, default=None))

    def _descends_from(self, generation: int, fence_generations: set[int]) -> bool:
        origin = find_origin(self._survey.fences, generation)
        return bool(origin and self._histories[origin.generation] & fence_generations)

    def _find_group_id(self, name: str) -> GroupId | None:
        """Return the group of the peer's replica, or else of its last quarantined copy."""
        reply = self._survey.replies.get(name)
        reports = reply.list_reports() if reply else []
        return reports[-1].identity.group_id if reports else None

    def _is_on(self, side: _Side, name: str) -> bool:
        """Whether the group of the peer `name` would still serve, if only `side` existed."""
        group_id, survey = self._find_group_id(name), self._survey
        states = [group.state for group in survey.groups if group.id == group_id]
        states += (copy.state for copy in survey.copies if copy.group_id == group_id)
        if group_id is None or not states or states[0].interval is None:
            return False
        generation, interval = states[0].generation, states[0].interval
        return (
            # A group that descends from an unfinished settlement is on no side.
            find_origin(survey.fences, generation) in (None, *self._fences)
            and not self._descends_from(generation, side.rejected_generations)
            and not any(
                fence.covers(group_id, generation, interval)
                for fence in self._fences
                if not self._descends_from(fence.generation, side.rejected_generations)
            )
        )


def _list_distinct_copies(copies: Iterable[Copy | None]) -> list[Copy]:
    return list({id(copy): copy for copy in copies if copy}.values())
