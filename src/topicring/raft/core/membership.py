"""The configurations through which a leader changes the voters: joint consensus, as in Raft.

Unlike a promotion followed by a demotion, a joint replacement never raises the size of a majority.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from topicring.model.ring import Member, MemberId
from topicring.protocol.raft_state import Configuration
from topicring.raft.core import rules


def validate_change(current: Configuration, members: Sequence[Member], leader_id: MemberId) -> None:
    """Raise `ValueError` unless `members` adds, removes or replaces one voter at most."""
    if len({member.id for member in members}) != len(members):
        raise ValueError(f"members has a repeated id: {[member.id for member in members]}")
    old_ids = {member.id for member in current.members if member.is_voter}
    new_ids = {member.id for member in members if member.is_voter}
    if len(old_ids - new_ids) > 1 or len(new_ids - old_ids) > 1:
        raise ValueError(
            f"members may add and remove at most one voter each, but changes "
            f"{sorted(old_ids ^ new_ids)}"
        )
    names = [member.peer.credential_name for member in members if member.is_voter]
    if any(
        member.id in new_ids - old_ids and names.count(member.peer.credential_name) > 1
        for member in members
    ):
        raise ValueError(f"members must give a credential one slot, but the voters are {names}")
    if leader_id not in new_ids:
        raise ValueError(f"members must keep the leader {leader_id} as a voter")


def begin_change(current: Configuration, members: Sequence[Member]) -> Configuration:
    """Return the first step toward `members`. A removed voter is a learner in a joint one."""
    old_ids = rules.get_old_voter_ids(current, members)
    kept_ids = {member.id for member in members}
    retained = [
        replace(member, is_voter=False)
        for member in current.members
        if member.id in old_ids and member.id not in kept_ids
    ]
    # Of the ids of one peer, the last in the list is the newest.
    return _build_configuration(current, [*retained, *members], old_ids)


def finish_change(joint: Configuration, members: Sequence[Member]) -> Configuration:
    return _build_configuration(joint, members, ())


def _build_configuration(
    current: Configuration, members: Sequence[Member], old_voter_ids: tuple[MemberId, ...]
) -> Configuration:
    slot_ids = {member.id for member in members if member.is_voter}.union(old_voter_ids)
    vacant_ids = tuple(
        member_id for member_id in current.settings.vacant_ids if member_id in slot_ids
    )
    settings = replace(current.settings, old_voter_ids=old_voter_ids, vacant_ids=vacant_ids)
    return replace(current, members=tuple(members), settings=settings)
