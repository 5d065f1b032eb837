"""Decides which copy takes over each key that no live group owns. Pure."""

import math
from collections.abc import Collection, Iterator, Sequence

import msgspec

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.fence import CopyVersion, Restoration
from topicring.gossip.range_map import Route
from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupId, PeerInfo
from topicring.protocol.steps import SourcePhase
from topicring.recovery.messages import Import
from topicring.recovery.ranking import Choice, Copy, choose_copies, list_copies
from topicring.recovery.survey import Survey, SurveyedCopy, SurveyedGroup
from topicring.storage.disk import Identity


class Assignment(msgspec.Struct):
    """One takeover: by the leader of a live group, or by a peer that founds a new group."""

    peer: PeerInfo
    identity: Identity | None
    copy_identity: Identity | None  # Differs from `identity` if the copy is quarantined.
    previous_generation: int
    interval: Interval  # All that it owns afterwards.
    own_interval: Interval  # The part of it that comes from its own copy.
    restored: list[Interval] = []  # The unowned keys that it has a copy of.
    emptied: list[Interval] = []  # The unowned keys that it takes without a copy.
    imports: list[Import] = []

    @property
    def needs_imports(self) -> bool:
        return bool(self.imports) or self.copy_identity != self.identity

    def list_new_intervals(self) -> list[Interval]:
        return [*self.restored, *(source.interval for source in self.imports), *self.emptied]

    def extend_interval(self, part: Interval) -> bool:
        """Add `part` if it is adjacent."""
        if is_adjacent := part.end == self.interval.start or part.start == self.interval.end:
            self.interval = self.interval.join(part)
        return is_adjacent


class Plan(msgspec.Struct):
    assignments: list[Assignment]
    dead_ids: list[GroupId]
    choices: list[Choice]
    # The keys that live groups keep from their handoffs with dead ones.
    kept_edges: list[Restoration] = []
    replaced_groups: list[SurveyedGroup] = []  # They serve, but a quarantined copy replaces them.

    @property
    def undecided_choices(self) -> list[Choice]:
        return [choice for choice in self.choices if choice.rivals and choice.copy is None]


def plan_recovery(
    survey: Survey,
    routes: Sequence[Route],
    local: PeerInfo,
    kept_names: Collection[str] = (),
    fixed_choices: Sequence[Choice] = (),
    max_founder_count: float = math.inf,
) -> Plan:
    """A live group keeps every key that it owns. Each other key goes to its best copy.

    `fixed_choices`, if any, name those copies instead. They are in key order, and fill all gaps.
    Once the plan has `max_founder_count` new groups, further quarantined copies are imported.
    """
    live = {group.id: group for group in survey.groups if group.is_live}
    leaders = {id_: SurveyedCopy(g.best, g.state) for id_, g in live.items()}
    owners = {
        leader.name: _create_assignment(survey, leader, leader.state.interval)
        for leader in leaders.values()
        if leader.state.interval
    }
    gaps = IntervalSet(owner.interval for owner in owners.values()).find_gaps(KEY_SPACE)
    dead_ids = _find_dead_ids(survey.groups, routes, gaps)
    blocked = [leaders[id_] for id_ in live if _get_awaited_partner(live[id_]) in dead_ids]
    copies = [*list_copies(blocked), *list_copies(survey.copies)]
    choices = _merge_choices(list(fixed_choices or choose_copies(gaps, copies, survey, kept_names)))

    def lacks_capacity(choice: Choice) -> bool:
        """A holder of a quarantined copy needs room for a second one to found a group."""
        holder = choice.copy.holder if choice.copy else None
        return bool(holder and holder.is_quarantined and survey.replies[holder.name].lacks_capacity)

    def is_limited(choice: Choice) -> bool:
        is_quarantined = choice.copy is not None and choice.copy.holder.is_quarantined
        return is_quarantined and max_founder_count < math.inf

    max_owner_count = len(owners) + max_founder_count
    remaining = [
        choice
        for choice in sorted(choices, key=lambda item: (lacks_capacity(item), is_limited(item)))
        if (owners and lacks_capacity(choice))
        or (is_limited(choice) and len(owners) >= max_owner_count)
        or not _assign_to_holder(survey, live, owners, choice)
    ]
    if remaining and not owners:
        if any(choice.copy for choice in remaining):
            raise UnavailableError("the peers with copies are joining a group: retry in a minute")
        leader = next(iter(leaders.values()), None)
        assignment = _create_assignment(survey, leader or local, KEY_SPACE)
        assignment.emptied.append(KEY_SPACE)
        return Plan([assignment], sorted(dead_ids), choices)
    # A new group comes first, since a live one may be busy with another handoff.
    leader_names = {leader.name for leader in leaders.values()}
    _assign_to_neighbours(
        sorted(owners.values(), key=lambda owner: owner.peer.name in leader_names), remaining
    )
    blocked_names = {leader.name for leader in blocked}
    assignments = [
        owner
        for name, owner in owners.items()
        if owner.list_new_intervals() or name in blocked_names
    ]
    assignments.sort(key=lambda owner: owner.interval)
    return Plan(assignments, sorted(dead_ids), choices, list(_list_kept_edges(blocked)))


def _list_kept_edges(blocked: list[SurveyedCopy]) -> Iterator[Restoration]:
    """Between Adopt and Release both groups own these keys, so a rival recovery may keep them too.

    Neither group has written to them since Freeze, so both copies get the same version.
    """
    for leader in blocked:
        owned, progress = leader.state.interval, leader.state.outgoing or leader.state.incoming
        if progress and owned and owned.covers(edge := progress.handoff.interval):
            version = CopyVersion(progress.handoff.generation, 0)
            yield Copy(version, edge, leader).describe_source(edge)


def _find_dead_ids(
    groups: list[SurveyedGroup], routes: Sequence[Route], gaps: list[Interval]
) -> set[GroupId]:
    known_ids = {r.record.group_id for r in routes if any(map(r.interval.overlaps, gaps))}
    exempt_ids = set()
    for group in groups:
        known_ids.add(group.id)
        if not group.is_live:
            continue
        exempt_ids.add(group.id)
        if partner_id := _get_awaited_partner(group):
            known_ids.add(partner_id)
        elif (outgoing := group.state.outgoing) and outgoing.handoff.is_split:
            exempt_ids.add(outgoing.handoff.target.group_id)  # It may still be forming.
    return known_ids - exempt_ids


def _get_awaited_partner(group: SurveyedGroup) -> GroupId | None:
    """Return the group without which `group` cannot end its handoff."""
    outgoing, incoming = group.state.outgoing, group.state.incoming
    if outgoing and outgoing.phase >= SourcePhase.COMMITTED:
        return outgoing.handoff.target.group_id
    return incoming.handoff.source.group_id if incoming else None


def _merge_choices(choices: list[Choice]) -> list[Choice]:
    merged = choices[:1]
    for choice in choices[1:]:
        last = merged[-1]
        is_adjacent = last.interval.end == choice.interval.start
        if is_adjacent and last.copy is choice.copy and last.has_same_rivals(choice):
            merged[-1] = last._replace(
                interval=last.interval.join(choice.interval),
                is_contested=last.is_contested or choice.is_contested,
            )
        else:
            merged.append(choice)
    return merged


def _assign_to_holder(
    survey: Survey, live_ids: Collection[GroupId], owners: dict[str, Assignment], choice: Choice
) -> bool:
    """Return False if the holder cannot own the keys: a group has one contiguous interval."""
    if choice.copy is None:
        return False
    holder = choice.copy.holder
    if (owner := owners.get(holder.name)) is None:
        owner = _create_assignment(survey, holder, choice.interval)
        if holder.is_quarantined and owner.identity and owner.identity.group_id in live_ids:
            return False
        owners[holder.name] = owner
    elif owner.copy_identity != holder.member.identity or not owner.extend_interval(
        choice.interval
    ):
        return False
    owner.own_interval = owner.interval
    owner.restored.append(choice.interval)
    return True


def _assign_to_neighbours(owners: list[Assignment], choices: list[Choice]) -> None:
    """`choices` fill all gaps between `owners`, so one of them is always adjacent to an owner."""
    while choices:
        owner, choice = next(
            (owner, choice)
            for owner in owners
            for choice in choices
            if owner.extend_interval(choice.interval)
        )
        choices = [other_choice for other_choice in choices if other_choice is not choice]
        if choice.copy is None:
            owner.emptied.append(choice.interval)
        else:
            member = choice.copy.holder.member
            owner.imports.append(Import(member.peer, member.identity, choice.interval))


def _create_assignment(
    survey: Survey, holder: SurveyedCopy | PeerInfo, interval: Interval
) -> Assignment:
    reply = survey.replies[holder.name]
    identity = reply.member.identity if reply.member else None
    assignment = Assignment(reply.peer, identity, identity, 0, interval, interval)
    if isinstance(holder, SurveyedCopy):
        assignment.copy_identity = holder.member.identity
        assignment.previous_generation = holder.state.generation
    return assignment
