"""Every peer of the ring with its state, from the range map, the roster and a survey."""

from collections.abc import Iterator

from topicring.health.survey import Survey
from topicring.model import api
from topicring.model.ring import PeerInfo, RangeRecord
from topicring.protocol.gossip_messages import Presence, RosterEntry
from topicring.server.peer import Peer
from topicring.server.views import format_id

_STATE_ORDER = ("down", "impaired", "left", "up")
_UNNAMED_RELEASES = {3: "0.3.0", 4: "0.4.0", 5: "0.5.0"}  # By protocol version.


def describe_peers(peer: Peer, survey: Survey) -> api.PeerList:
    """Return the peers that need attention first."""
    entries = {entry.peer.name: entry for entry in peer.gossip.roster.list_entries()}
    peers: dict[str, api.RingPeer] = {}
    for record in peer.gossip.range_map.get_records():
        for member in _describe_members(peer.apply_logged_members(record), entries, survey):
            # A peer is listed twice after a reboot or a move, and its earlier id is silent.
            if member.state != "down" or member.name not in peers:
                peers[member.name] = member
    for name, entry in entries.items():
        is_member = name in peers and peers[name].state != "down"
        if name not in peers or (entry.reporter and not is_member):
            peers[name] = _describe_entry(entry, peers, survey)
    local = peer.endpoint.local
    if local.name not in peers or peers[local.name].state in ("down", "left"):
        peers[local.name] = (
            _describe_peer(local, "up", survey.wall_time, "gateway")
            if peer.gossip.is_gateway
            else _describe_peer(local, "impaired", survey.wall_time, cause="no_range")
        )
    ordered = sorted(peers.values(), key=lambda peer: (_STATE_ORDER.index(peer.state), peer.name))
    return api.PeerList(ordered, sorted(map(format_id, survey.silent_ids)))


def count_down_peers(peer: Peer) -> int:
    """Unlike `describe_peers`, this includes the peers that are moving to another group."""
    endpoint = peer.endpoint
    # The roster also has the running members of a range without a leader.
    return sum(
        not endpoint.is_connected(entry.peer) or endpoint.is_suspected(entry.peer)
        for entry in peer.gossip.roster.list_entries()
        if entry.presence is Presence.DOWN
    )


def _describe_members(
    record: RangeRecord, entries: dict[str, RosterEntry], survey: Survey
) -> Iterator[api.RingPeer]:
    is_silent, impairments = record.group_id in survey.silent_ids, dict(record.load.impairments)
    group = format_id(record.group_id)
    for member in record.members + record.absent_members:
        peer, role = member.peer, "voter" if member.is_voter else "learner"
        cause = impairments[member.id].label if member.id in impairments else None
        if is_silent:
            cause = "no_leader"
        elif cause is None and (member.is_absent or member.id in record.load.unreachable_ids):
            cause = "unreachable"
        if cause is None:
            role = "leader" if member.id == record.leader_id else role
            yield _describe_peer(peer, "up", survey.wall_time, role, group)
        elif peer.name in survey.responsive_names or (member.id in impairments and not is_silent):
            yield _describe_peer(peer, "impaired", survey.wall_time, role, group, cause)
        else:
            last_seen = entries[peer.name].last_seen if peer.name in entries else None
            yield _describe_peer(peer, "down", last_seen, role, group)


def _describe_entry(
    entry: RosterEntry, members: dict[str, api.RingPeer], survey: Survey
) -> api.RingPeer:
    peer = entry.peer
    if entry.presence is Presence.LEFT:
        return _describe_peer(peer, "left", entry.last_seen)
    if entry.presence is Presence.UP and peer.name in survey.silent_gateways:
        return _describe_peer(peer, "down", survey.silent_gateways[peer.name], "gateway")
    # A gateway whose monitor is lost would have reported to another.
    monitor = members.get(entry.reporter)
    if entry.presence is Presence.UP and monitor and monitor.state in ("up", "impaired"):
        return _describe_peer(peer, "up", survey.wall_time, "gateway")
    if peer.name in survey.responsive_names:
        return _describe_peer(peer, "impaired", survey.wall_time, cause="no_range")
    return _describe_peer(peer, "down", entry.last_seen, "gateway" if entry.reporter else None)


def _describe_peer(
    peer: PeerInfo,
    state: api.PeerState,
    last_seen: float | None,
    role: str | None = None,
    group: str | None = None,
    cause: str | None = None,
) -> api.RingPeer:
    return api.RingPeer(
        name=peer.name,
        institution=peer.institution,
        state=state,
        last_seen=None if last_seen is None else int(last_seen),
        version=peer.release or _UNNAMED_RELEASES.get(peer.version),
        protocol_version=peer.version,
        region=peer.region,
        role=role,
        group=group,
        cause=cause,
    )
