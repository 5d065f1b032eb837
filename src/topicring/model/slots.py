"""Numbers the members that a group has in each region. The numbers determine their links."""

import itertools
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from topicring.model.ring import Member


def assign_slots(members: Sequence[Member]) -> tuple[Member, ...]:
    """Give the lowest free slot of its region to each present member that has none.

    An absent member's slot counts as free, and it loses that slot to the new holder. A further
    membership of the same peer shares the peer's slot, so that a new member id changes no link.
    """
    holders: defaultdict[str, dict[int, str]] = defaultdict(dict)  # Names, by region and slot.
    slots: dict[tuple[str, str], int] = {}  # By region and name.

    def claim_slot(member: Member, slot: int) -> None:
        region, name = member.peer.region, member.peer.name
        if (region, name) not in slots and holders[region].setdefault(slot, name) == name:
            slots[region, name] = slot

    present = [member for member in members if not member.is_absent]
    for member in present:
        if member.slot is not None:
            claim_slot(member, member.slot)
    present_names = {member.peer.name for member in present}
    for member in members:
        if member.is_absent and member.slot is not None and member.peer.name in present_names:
            claim_slot(member, member.slot)
    for member in present:
        used_slots = holders[member.peer.region]
        claim_slot(member, next(slot for slot in itertools.count() if slot not in used_slots))
    for member in members:
        if member.is_absent and member.slot is not None:
            claim_slot(member, member.slot)
    return tuple(
        member if member.slot == slot else replace(member, slot=slot)
        for member in members
        for slot in [slots.get((member.peer.region, member.peer.name))]
    )
