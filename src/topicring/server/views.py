"""A peer's state and range map, in the terms of the HTTP API."""

import os
import time
from collections import Counter

from topicring.balancing.capacity import estimate_row_capacities
from topicring.balancing.spread import DOMAIN_KINDS, find_critical_domains
from topicring.curve.interval import Interval
from topicring.health.member_status import list_missing_voters
from topicring.model import api
from topicring.model.ring import VOTER_COUNT, RangeRecord
from topicring.protocol.gossip_messages import Presence
from topicring.runtime.release import RELEASE_VERSION
from topicring.server.peer import Peer
from topicring.transport.frames import MIN_PROTOCOL_VERSION


def describe_ring(peer: Peer) -> api.Ring:
    range_map, leaderless_ids = peer.gossip.range_map, peer.find_leaderless_ids()
    records = [peer.apply_logged_members(route.record) for route in range_map.routes]
    capacities = estimate_row_capacities(peer.manifest.dimensions, records)
    ranges = [
        _describe_range(
            route.interval,
            record,
            record.group_id in leaderless_ids,
            _list_awaited_voters(peer, record),
            capacity,
        )
        for route, record, capacity in zip(range_map.routes, records, capacities, strict=True)
    ]
    peers = [member.peer for record in records for member in record.members]
    domain_counts = {kind: len({getattr(peer, kind) for peer in peers}) for kind in DOMAIN_KINDS}
    versions = {peer.name: peer.version for peer in peers}
    newest_version = max(versions.values(), default=0)
    # No record lists a peer without a group, nor the lower version of a downgraded member.
    gateways = [
        entry.peer
        for entry in peer.gossip.roster.entries.values()
        if entry.presence is Presence.UP
        and entry.reporter in versions
        and entry.peer.name not in versions
    ]
    for other_peer in gateways + peer.endpoint.get_connected_peers():
        if other_peer.version < versions.get(other_peer.name, newest_version):
            versions[other_peer.name] = other_peer.version
    version_counts = Counter(versions.values())
    return api.Ring(
        ranges,
        range_map.is_complete,
        domain_counts,
        protocol_versions={str(key): count for key, count in sorted(version_counts.items())},
        outdated_peers=sorted(
            name for name, version in versions.items() if version < newest_version
        ),
        unsupported_peers=sorted(
            name for name, version in versions.items() if version < MIN_PROTOCOL_VERSION
        ),
    )


def describe_status(peer: Peer, pss_bytes: int | None, mean_fanout: float | None) -> api.Status:
    status, fit = peer.get_status(), peer.manifest.fit
    cause = status.quorum_read_cause
    return api.Status(
        peers_per_query=mean_fanout,
        expected_peers_per_query=fit.expected_fanout if fit else None,
        expected_peers=fit.expected_peers if fit else None,
        name=status.peer.name,
        role=status.role,
        range=None if status.interval is None else api.describe_interval(status.interval),
        descriptor_count=status.descriptor_count,
        address=status.peer.address,
        host=status.peer.host,
        region=status.peer.region,
        ready=status.unready_reason is None,
        unready_reason=status.unready_reason,
        ring_id=None if status.ring_id is None else format_id(status.ring_id),
        group_id=None if status.group_id is None else format_id(status.group_id),
        generation=status.generation,
        term=status.term,
        applied_index=status.applied_index,
        leader_name=status.leader_name,
        search_count=status.search_count,
        handoff_count=status.handoff_count,
        handoff_row_count=status.handoff_row_count,
        pid=os.getpid(),
        cpu_seconds=time.process_time(),
        pss_bytes=pss_bytes,
        institution=status.peer.institution,
        version=RELEASE_VERSION,
        revoked=status.is_revoked,
        refused_links=status.refusals,
        may_be_cut_off=peer.may_be_cut_off(),
        disputed="disputed_range" in status.faults,
        certificate_expires_at=status.certificate_expiries.get("peer"),
        https_certificate_expires_at=status.certificate_expiries.get("https"),
        warnings=list(status.warnings),
        watermark_path=status.watermark_path,
        read_mode="lease" if cause is None else "quorum",
        read_mode_reason=None if cause is None else cause.reason,
        read_mode_remedy=None if cause is None else cause.remedy,
        clock_error_seconds=status.clock_error,
    )


def _list_awaited_voters(peer: Peer, record: RangeRecord) -> list[str]:
    """Return the missing voters of the peer's own group, while no leader can report them."""
    replica = peer.membership.replica
    if replica is None or replica.identity.group_id != record.group_id:
        return []
    return list_missing_voters(peer.endpoint, replica.log)


def _describe_range(
    interval: Interval,
    record: RangeRecord,
    is_leaderless: bool,
    awaited_names: list[str],
    capacity: int | None,
) -> api.RingRange:
    load, members = record.load, record.members
    voters = [member for member in members if member.is_voter]
    # After a reboot, a peer's new id is listed last, and votes only once it has replaced the old.
    latest_ids = {member.peer.name: member.id for member in members}
    healthy_voters = [
        voter.peer.name
        for voter in voters
        if load.is_healthy(voter.id) and latest_ids[voter.peer.name] == voter.id
    ]
    names = {member.id: member.peer.name for member in members}
    impairments = {names[key]: value.label for key, value in load.impairments if key in names}
    unreachable = [names[member_id] for member_id in load.unreachable_ids if member_id in names]
    leader = None if record.leader_id is None else names.get(record.leader_id)
    # Only a leader measures the members' health.
    if is_leaderless or awaited_names or record.leader_id is None:
        leader, healthy_voters = None, []
    if awaited_names:
        unreachable, impairments = awaited_names, {}
    handoff = None
    if (summary := load.handoff) is not None:
        partner = format_id(summary.partner_id)
        handoff = api.Handoff(summary.role, partner, api.describe_interval(summary.interval))
    key_range = api.describe_interval(interval)
    return api.RingRange(
        start=key_range.start,
        end=key_range.end,
        generation=record.generation,
        descriptor_count=load.descriptor_count,
        leader=leader,
        voters=[voter.peer.name for voter in voters],
        learners=[member.peer.name for member in members if not member.is_voter],
        group=format_id(record.group_id),
        query_rate=load.query_rate,
        write_rate=load.write_rate,
        outside_bounds_count=load.outside_bounds_count,
        unreachable=[name for name in unreachable if name not in impairments],
        lagging=list(impairments),
        impairments=impairments,
        healthy_voters=healthy_voters,
        low_space_voters=[
            names[member_id] for member_id in load.low_space_ids if member_id in names
        ],
        under_replicated=len(healthy_voters) < VOTER_COUNT,
        handoff=handoff,
        leaderless=is_leaderless,
        institutions=sorted({member.peer.institution for member in members} - {""}),
        critical_domains=find_critical_domains(voters),
        capacity=capacity,
        standby=[m.peer.name for m in members if m.id in load.standby_ids and not m.is_voter],
    )


def format_id(value: int) -> str:
    """Return a 63-bit id as text, because JavaScript would round it as a number."""
    return f"{value:016x}"
