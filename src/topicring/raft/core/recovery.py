"""The two entries with which the winner of a recovery election restores a quorum.

A reboot gives a voter a new id, so after a power cut no configured id is left. A peer with a
slot then votes under any id, as an *elector*. `rules.can_win_recovery_election` says which suffice.

1. The *recovery entry* vacates each slot whose peer has voted under another id. It commits once
   every elector with a copy has synced it. From then on, no log without it can win an election.
2. The next entry gives the vacant slots to their electors, and commits in the ordinary way.

A single entry would be unsafe: two processes of one peer could each fill its slot in another log.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from topicring.model.clocks import LeaseMode
from topicring.model.ring import Member, MemberId
from topicring.protocol.raft_messages import Vote
from topicring.protocol.raft_state import Configuration, Elector, Recovery
from topicring.raft.core import rules
from topicring.raft.core.local import LocalState

_RANDOM_BITS = 20
# Every configuration and vote request repeats the recoveries, so only the last keep their electors.
_MAX_DETAILED_RECOVERIES = 16


def begin_recovery(local: LocalState, electors: Mapping[MemberId, Vote]) -> Configuration:
    """Return the recovery entry's configuration. It adds the new ids as learners.

    The entry cannot wait for a change of the lease mode, so it turns leases off.
    """
    current = local.log.configuration
    milliseconds = min(max(int(local.get_wall_time() * 1000), 1), (1 << (63 - _RANDOM_BITS)) - 1)
    recovery_id = milliseconds << _RANDOM_BITS | local.rng.getrandbits(_RANDOM_BITS)
    holders = {local.id: local.peer} | {
        member_id: vote.peer for member_id, vote in electors.items() if vote.has_copy
    }
    learners = [
        Member(member_id, peer, is_voter=False)
        for member_id, peer in holders.items()
        if current.get_member(member_id) is None
    ]
    recovery = Recovery(
        local.log.last_index + 1,
        recovery_id,
        local.log.last_term,
        local.acknowledged_index,
        tuple(Elector(key, vote.peer.name, vote.peer.host) for key, vote in electors.items()),
    )
    recoveries = [*current.settings.recoveries, recovery]
    if (oldest := len(recoveries) - _MAX_DETAILED_RECOVERIES - 1) >= 0:
        recoveries[oldest] = replace(recoveries[oldest], electors=())
    settings = replace(
        current.settings,
        vacant_ids=rules.get_vacated_ids(current, electors),
        recoveries=tuple(recoveries),
        lease_mode=LeaseMode.QUORUM,
    )
    return replace(current, members=(*current.members, *learners), settings=settings)


def fill_slots(current: Configuration, electors: Mapping[MemberId, Vote]) -> Configuration:
    """Return the configuration after the recovery entry.

    An elector without a copy gets its slot only if a quorum needs it. Otherwise it joins some
    group as a learner, and the slot is filled like that of any failed voter.
    """
    holders = {member_id: vote for member_id, vote in electors.items() if vote.has_copy}
    filled = _assign_slots(current, holders)
    return filled if rules.has_quorum(filled, holders) else _assign_slots(current, electors)


def _assign_slots(current: Configuration, electors: Mapping[MemberId, Vote]) -> Configuration:
    vacant_ids = current.settings.vacant_ids
    elector_ids = {vote.peer.name: member_id for member_id, vote in electors.items()}
    # In a joint configuration, a peer may have another id in each set.
    voter_sets = []
    for slot_ids in current.get_voter_sets():
        new_ids = list(slot_ids)
        for member in current.members:
            elector_id = elector_ids.get(member.peer.name)
            # Release 0.3.0 could give a peer two slots in one set. An id fills only one.
            is_vacant = member.id in slot_ids and member.id in vacant_ids
            if is_vacant and elector_id is not None and elector_id not in new_ids:
                new_ids[slot_ids.index(member.id)] = elector_id
        voter_sets.append(tuple(new_ids))
    slot_ids_after = {voter_id for voter_ids in voter_sets for voter_id in voter_ids}
    predecessors = {member.peer.name: member for member in current.get_slots()}
    members = [
        replace(member, is_voter=member.id in voter_sets[0])
        for member in current.members
        if member.id not in electors
        and (member.id in slot_ids_after or member.peer.name not in elector_ids)
    ]
    members += [
        replace(
            predecessors[vote.peer.name],
            id=member_id,
            peer=vote.peer,
            is_voter=member_id in voter_sets[0],
        )
        for member_id, vote in electors.items()
    ]
    settings = replace(
        current.settings,
        old_voter_ids=voter_sets[1] if current.is_joint else (),
        vacant_ids=tuple(
            member_id
            for member_id in vacant_ids
            if member_id in slot_ids_after and member_id not in electors
        ),
    )
    return replace(current, members=tuple(members), settings=settings)
