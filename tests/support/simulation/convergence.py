"""The state that an exchange must reach by itself once the faults stop."""

import collections

from tests.support.simulation.history import ViolationError
from topicring.curve.interval import KEY_SPACE_END, KEY_SPACE_START
from topicring.model.ring import VOTER_COUNT
from topicring.model.worker_names import get_credential_name

_MAX_SIBLING_COUNT = 6  # The workers of one credential that a group of size 5 or 6 admits.


def find_unconverged_reason(peers):
    """Return why `peers`, by name, have not converged, or None. Raises if replicas diverge."""
    groups = collections.defaultdict(list)
    for name, peer in peers.items():
        reason = "not running" if peer is None else peer.get_status().unready_reason
        if reason is not None:
            return f"peer {name} is not ready: {reason}"
        if peer.endpoint.overload.shed_level:
            return f"peer {name} still sheds load"
        if (replica := peer.membership.replica) is not None:
            groups[replica.log.identity.group_id].append(replica)
    for name, peer in peers.items():
        if peer.membership.replica is None and not _is_surplus_worker(name, peers, len(groups)):
            return f"peer {name} fits no range"
    for group_id, replicas in groups.items():
        if reason := _find_group_reason(replicas, peers):
            return f"group {group_id:x} {reason}"
    intervals = sorted(replicas[0].state.interval for replicas in groups.values())
    starts = [interval.start for interval in intervals]
    ends = [interval.end for interval in intervals]
    if [*starts, KEY_SPACE_END] != [KEY_SPACE_START, *ends]:
        return f"the ranges do not tile the key space: {intervals}"
    for group_id, replicas in groups.items():
        states = [replica.state for replica in replicas]
        if len({state.table.compute_checksum(state.interval) for state in states}) > 1:
            raise ViolationError(f"replicas of group {group_id:x} hold different rows at one index")
    versions = {
        group_id: (replicas[0].state.generation, replicas[0].log.configuration.index)
        for group_id, replicas in groups.items()
    }
    for name, peer in peers.items():
        records = peer.gossip.range_map.get_records()
        if any(record.version[:2] != versions.get(record.group_id) for record in records):
            return f"peer {name} has an outdated range map"
    return None


def _is_surplus_worker(name, peers, group_count):
    """Return whether every group has its limit of siblings, and no further group could form."""
    sibling_counts = collections.Counter(
        peer.membership.replica.log.identity.group_id
        for other_name, peer in peers.items()
        if peer.membership.replica and get_credential_name(other_name) == get_credential_name(name)
    )
    willing_counts = collections.Counter(
        get_credential_name(other_name)
        for other_name, peer in peers.items()
        if not peer.endpoint.local.avoids_voting
    )
    # A credential has at most one voter in each group.
    vote_count = sum(min(count, group_count + 1) for count in willing_counts.values())
    is_full = sum(count >= _MAX_SIBLING_COUNT for count in sibling_counts.values()) == group_count
    return is_full and vote_count < VOTER_COUNT * (group_count + 1)


def _is_caught_up(replica, newest):
    """A standby member may always lack the last row check, but no change of rows or members."""
    if replica.log.last_index == replica.log.applied_index == newest.log.applied_index:
        return True
    if not replica.log.is_standby or replica.log.last_index > newest.log.applied_index:
        return False
    states = [
        (r.log.configuration.index, r.state.generation, r.state.last_write_index, r.state.handoff)
        for r in (replica, newest)
    ]
    return states[0] == states[1]


def _find_group_reason(replicas, peers):
    expected_voter_count = min(VOTER_COUNT, len(set(map(get_credential_name, peers))))
    newest = max(replicas, key=lambda replica: replica.log.applied_index)
    log, state = newest.log, newest.state
    indices = [replica.log.applied_index for replica in replicas]
    if not all(_is_caught_up(replica, newest) for replica in replicas):
        return f"has unapplied entries: applied indices are {indices}"
    if state.outgoing is not None or state.incoming is not None:
        return f"has a handoff pending: outgoing={state.outgoing}, incoming={state.incoming}"
    if state.interval is None:
        return "owns no keys"
    # A dead member may remain as absent, and so in no range record; a live one must not.
    members = [member for member in log.configuration.members if not member.is_absent]
    live_ids = {replica.log.identity.member_id for replica in replicas}
    if expected_voter_count < VOTER_COUNT:
        # A dead voter is removed only for a replacement, and so small an exchange has none.
        members = [member for member in members if member.peer.name in peers or not member.is_voter]
    if {member.id for member in members} != live_ids:
        names = [member.peer.name for member in members]
        return f"has {len(replicas)} replicas that differ from its members {names}"
    for member in members:
        if member.peer != peers[member.peer.name].endpoint.local:
            return f"lists {member.peer.name} at the outdated address {member.peer.address}"
    voter_count = sum(member.is_voter for member in members)
    if voter_count != expected_voter_count:
        return f"has {voter_count} live voters, expected {expected_voter_count}"
    return None
