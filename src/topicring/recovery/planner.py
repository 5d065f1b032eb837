"""Decides which copy takes over each key that no live group owns. Pure."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.gossip.range_map import Route
from topicring.model.ring import GroupId, PeerInfo
from topicring.raft.storage.disk import Identity
from topicring.recovery.survey import Survey, SurveyedGroup
from topicring.replica.handoff.steps import SourcePhase, TargetPhase


class Assignment(msgspec.Struct):
    """One takeover: by the leader of a live group, or by a peer that founds a new group."""

    peer: PeerInfo
    identity: Identity | None
    previous_generation: int
    interval: Interval  # All that it owns afterwards.
    restored: list[Interval] = []  # The unowned keys that it has a copy of.
    emptied: list[Interval] = []  # The unowned keys that it takes without a copy.

    def extend_interval(self, part: Interval) -> bool:
        """Add `part` if it is adjacent."""
        if is_adjacent := part.end == self.interval.start or part.start == self.interval.end:
            self.interval = self.interval.join(part)
        return is_adjacent


class Plan(msgspec.Struct):
    assignments: list[Assignment]
    dead_ids: list[GroupId]


class _Copy(NamedTuple):
    recency: tuple[int, int]  # (generation, log index) of the owner that it was taken from.
    interval: Interval
    group: SurveyedGroup


def plan_recovery(survey: Survey, routes: Sequence[Route], local: PeerInfo) -> Plan:
    """A live group keeps every key that it owns. Each other key goes to its most recent copy."""
    live = {group.id: group for group in survey.groups if group.is_live}
    owners = {
        group.id: _create_assignment(group, group.state.interval)
        for group in live.values()
        if group.state.interval
    }
    dead_ids = _find_dead_ids(survey.groups, routes, _find_gaps(owners))
    blocked_ids = {id_ for id_, group in live.items() if _get_awaited_partner(group) in dead_ids}
    holders = [group for group in survey.groups if group.id in dead_ids | blocked_ids]
    copies = [copy for group in holders for copy in _list_copies(group)]
    for copy in sorted(copies, key=lambda copy: copy.recency, reverse=True):
        _assign_copy(owners, copy)

    # A new group comes first, since a live one may be busy with another handoff.
    candidates = [owners[id_] for id_ in sorted(owners, key=lambda id_: id_ in live)]
    if not candidates:
        member = survey.replies[local.name].member
        identity = member.identity if member else None
        return Plan([Assignment(local, identity, 0, KEY_SPACE, [], [KEY_SPACE])], sorted(dead_ids))
    for gap in _find_gaps(owners):
        next(owner for owner in candidates if owner.extend_interval(gap)).emptied.append(gap)
    assignments = [
        owner
        for id_, owner in owners.items()
        if owner.restored or owner.emptied or id_ in blocked_ids
    ]
    return Plan(sorted(assignments, key=lambda owner: owner.interval), sorted(dead_ids))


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


def _list_copies(group: SurveyedGroup) -> Iterator[_Copy]:
    """Yield the owned interval, and a handoff's interval of which `group` has a frozen copy."""
    state, outgoing, incoming = group.state, group.state.outgoing, group.state.incoming
    if state.interval:
        # Before its Freeze, a source ranks below the copy that its target has sealed.
        is_copying = outgoing is not None and outgoing.phase is SourcePhase.COPYING
        index = outgoing.begin_index - 1 if outgoing and is_copying else group.best.last_position[1]
        yield _Copy((state.generation, index), state.interval, group)
    if incoming and incoming.phase is TargetPhase.SEALED:
        handoff = incoming.handoff
        yield _Copy((handoff.source.generation, incoming.begin_index), handoff.interval, group)
    if outgoing and outgoing.phase is SourcePhase.RELEASED:
        yield _Copy((outgoing.handoff.generation, 0), outgoing.handoff.interval, group)


def _assign_copy(owners: dict[GroupId, Assignment], copy: _Copy) -> None:
    for part in filter(None, map(copy.interval.intersect, _find_gaps(owners))):
        if copy.group.id not in owners:
            owners[copy.group.id] = _create_assignment(copy.group, part)
        elif not owners[copy.group.id].extend_interval(part):
            continue
        owners[copy.group.id].restored.append(part)


def _create_assignment(group: SurveyedGroup, interval: Interval) -> Assignment:
    return Assignment(group.best.peer, group.best.identity, group.state.generation, interval)


def _find_gaps(owners: dict[GroupId, Assignment]) -> list[Interval]:
    return IntervalSet(owner.interval for owner in owners.values()).find_gaps(KEY_SPACE)
