"""Validation of a proposed configuration."""

from collections.abc import Sequence

from topicring.model.ring import Member, MemberId


def validate_change(old: Sequence[Member], new: Sequence[Member], leader_id: MemberId) -> None:
    """Raise `ValueError` unless every majority of `new` intersects every majority of `old`."""
    if len({member.id for member in new}) != len(new):
        raise ValueError(f"members has a repeated id: {[member.id for member in new]}")
    old_voter_ids = {member.id for member in old if member.is_voter}
    new_voter_ids = {member.id for member in new if member.is_voter}
    changed_ids = sorted(old_voter_ids ^ new_voter_ids)
    if len(changed_ids) > 1:
        raise ValueError(f"members may change at most one voter, but changes {changed_ids}")
    if leader_id not in new_voter_ids:
        raise ValueError(f"members must keep the leader {leader_id} as a voter")
