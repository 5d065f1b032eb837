"""Moves learners to the groups that lack credentials for their voters. Pure.

A group has at most one voter for each credential, so a ring with workers cannot count members.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from topicring.balancing.ranges import RangePlan
from topicring.balancing.view import RingView
from topicring.model.ring import VOTER_COUNT, RangeRecord, get_live_members


class CredentialPlan(NamedTuple):
    donations: Counter[tuple[int, int]]  # Learners, by (donor, recipient).
    deficient_indices: set[int]  # The ranges that lack credentials even after those.


class _Group:
    """The live members of one group, by credential."""

    def __init__(self, record: RangeRecord, for_voting: bool) -> None:
        members = [m for m in get_live_members(record) if not (for_voting and m.peer.avoids_voting)]
        self.members = Counter(member.peer.credential_name for member in members)
        self.learners = Counter(m.peer.credential_name for m in members if not m.is_voter)

    def count_spare_slots(self, group_count: int) -> int:
        """Return the possible voters beyond those of `group_count` groups; negative if too few."""
        slot_count = sum(min(count, group_count) for count in self.members.values())
        return slot_count - group_count * VOTER_COUNT

    def list_spare_credentials(self, group_count: int) -> list[str]:
        """Return the credentials with a learner that `group_count` groups do not need as voter."""
        has_spare_slot = self.count_spare_slots(group_count) > 0
        return [
            name
            for name, count in self.learners.items()
            if count and (has_spare_slot or self.members[name] > group_count)
        ]


def plan_credential_donations(
    view: RingView, plan: RangePlan, donors: Sequence[int], for_voting: bool
) -> CredentialPlan:
    """Complete the voters of each group, and then those of both halves of each split."""
    groups = [_Group(record, for_voting) for record in view.records]
    donations: Counter[tuple[int, int]] = Counter()
    for max_group_count in (1, 2):
        group_counts = [min(count, max_group_count) for count in plan.piece_counts]
        spares = {i: groups[i].list_spare_credentials(group_counts[i]) for i in donors}
        for recipient, (group, group_count) in enumerate(zip(groups, group_counts, strict=True)):
            while group.count_spare_slots(group_count) < 0 and not view.is_leaderless[recipient]:
                offers = [
                    (groups[donor].members[name], view.live_counts[donor], donor, name)
                    for donor, names in spares.items()
                    for name in names
                    if group.members[name] < group_count and _can_hold(view, donor, recipient, name)
                ]
                if not offers:
                    break
                *_, donor, name = max(offers)
                groups[donor].members[name] -= 1
                groups[donor].learners[name] -= 1
                group.members[name] += 1
                spares[donor] = groups[donor].list_spare_credentials(group_counts[donor])
                donations[donor, recipient] += 1
    deficient = {
        i for i, group in enumerate(groups) if group.count_spare_slots(group_counts[i]) < 0
    }
    return CredentialPlan(donations, deficient)


def _can_hold(view: RingView, donor: int, recipient: int, credential_name: str) -> bool:
    return not view.is_constrained or any(
        learner.peer.credential_name == credential_name
        for learner in view.list_movable_learners(donor, recipient)
    )


def has_other_credentials(view: RingView, index: int) -> bool:
    """Return whether the ring has a live credential that the group of range `index` lacks."""
    names = {member.peer.credential_name for member in get_live_members(view.records[index])}
    return any(
        member.peer.credential_name not in names
        for record in view.records
        for member in get_live_members(record)
    )
