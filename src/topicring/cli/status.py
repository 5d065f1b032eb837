"""`topicring status`."""

from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from topicring.cli.options import add_client_options
from topicring.cli.terminal import format_range, print_json, print_line, print_table
from topicring.client.sync_client import Client
from topicring.curve.interval import KEY_SPACE_START
from topicring.model.api import (
    STOP_WINDOW,
    PeerList,
    PeerState,
    Ring,
    RingRange,
    Status,
    StopDecision,
    WorkerStatus,
)
from topicring.model.ring import COPY_COUNT
from topicring.model.worker_names import get_credential_name

_NO_PEERS = PeerList([], [])
_MAX_PRINTED_REFUSALS = 10
_MAX_PRINTED_PEERS = 10
_MIN_DOMAIN_COUNT = 3  # For 5 voters, of which a group can lose 2.


class RingSummary(msgspec.Struct, frozen=True):
    range_count: int
    peer_count: int
    descriptor_count: int
    largest_to_mean: float
    outside_bounds_share: float
    under_replicated_count: int
    leaderless_count: int
    handoff_count: int
    query_rate: float
    write_rate: float


@click.command("status")
@click.option("--ranges", "show_ranges", is_flag=True, help="List healthy ranges too.")
@click.option(
    "--safe-to-stop",
    is_flag=True,
    help="Exit with 0 only if the peer's range stays writable without it.",
)
@click.option(
    "--data-dir",
    "data_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="The peer's data directory. With it, --safe-to-stop also takes the peer's turn to stop, "
    f"for {STOP_WINDOW:g} seconds. Run it on the peer's host, as the peer's user.",
)
@add_client_options
def show_status(
    client: Client,
    as_json: bool,
    show_ranges: bool,
    safe_to_stop: bool,
    data_directory: Path | None,
) -> None:
    """Show a peer's state, and the balance and health of its ring.

    \b
    Examples:
      topicring status --ranges
      topicring status --safe-to-stop --data-dir /var/lib/topicring && reboot
    """
    if safe_to_stop and len(client.urls) != 1:
        raise click.UsageError("--safe-to-stop needs exactly one --url: that of the peer to stop")
    if data_directory and not safe_to_stop:
        raise click.UsageError("--data-dir needs --safe-to-stop")
    peer_list = client.get_peers() if as_json or not safe_to_stop else _NO_PEERS
    peer, ring = client.get_status(), mark_silent_ranges(client.get_ring(), peer_list)
    is_member = peer.group_id is not None
    summary = summarize_ring(ring, is_member)
    decision = StopDecision(find_unsafe_reason(peer, ring), reserved=False)
    if data_directory and decision.reason is None:
        from topicring.cli.stop import reserve_stop  # The rest needs no server code.

        decision = reserve_stop(data_directory, get_credential_name(peer.name))
    unsafe_reason = decision.reason
    if as_json:
        stop_check = {"safe_to_stop": unsafe_reason is None, "unsafe_reason": unsafe_reason}
        lost_names = {"down_peers": _list_names(peer_list, "down")}
        print_json({"peer": peer, "summary": summary, "ring": ring, **stop_check, **lost_names})
    elif safe_to_stop:
        print_line(f"{peer.name} {_describe_decision(decision)}")
    else:
        _print_summary(peer, ring, summary, peer_list)
        _print_workers(peer)
        _print_ranges([entry for entry in ring.ranges if show_ranges or _list_conditions(entry)])
        if peer.refused_links:
            _print_refusals(peer.refused_links)
        elif peer.disputed:
            _print_dispute_hint()
        elif summary.leaderless_count and peer.may_be_cut_off:
            _print_partition_hint()
        elif any(entry.leaderless for entry in ring.ranges) or _count_gaps(ring, is_member):
            _print_recovery_hint()
    if safe_to_stop and unsafe_reason:
        raise click.exceptions.Exit(1)


def _describe_decision(decision: StopDecision) -> str:
    if decision.reason:
        return f"is NOT safe to stop: {decision.reason}"
    if decision.reserved:
        return f"is safe to stop within {STOP_WINDOW:g} seconds"
    return "is safe to stop, unless others stop too: --data-dir or `topicring stop` takes a turn"


def _list_names(peer_list: PeerList, state: PeerState) -> list[str]:
    """Return the most recently seen first."""
    peers = [peer for peer in peer_list.peers if peer.state == state]
    return [peer.name for peer in sorted(peers, key=lambda peer: -(peer.last_seen or 0))]


def mark_silent_ranges(ring: Ring, peer_list: PeerList) -> Ring:
    """A range without a leader cannot update its record, which therefore looks healthy."""
    ranges = [
        replace(entry, leader=None, healthy_voters=[], under_replicated=True)
        if entry.group in peer_list.silent_groups
        else entry
        for entry in ring.ranges
    ]
    return replace(ring, ranges=ranges)


def summarize_ring(ring: Ring, is_member: bool = False) -> RingSummary:
    ranges = ring.ranges
    counts = [entry.descriptor_count for entry in ranges]
    total = sum(counts)
    gap_count = _count_gaps(ring, is_member)
    return RingSummary(
        range_count=len(ranges) + gap_count,
        peer_count=len({name for entry in ranges for name in entry.voters + entry.learners}),
        descriptor_count=total,
        largest_to_mean=max(counts) * len(counts) / total if total else 1.0,
        outside_bounds_share=sum(entry.outside_bounds_count for entry in ranges) / max(total, 1),
        under_replicated_count=sum(entry.under_replicated for entry in ranges) + gap_count,
        leaderless_count=sum(entry.leader is None for entry in ranges) + gap_count,
        handoff_count=len({entry.handoff.range for entry in ranges if entry.handoff}),
        query_rate=sum(entry.query_rate for entry in ranges),
        write_rate=sum(entry.write_rate for entry in ranges),
    )


def _count_gaps(ring: Ring, is_member: bool) -> int:
    """Each stands for at least one range of which no running peer has a record.

    An empty map is a gap only if the peer `is_member` of a group, and so not joining.
    """
    if ring.complete or not (ring.ranges or is_member):
        return 0
    ends = [KEY_SPACE_START.hex(), *(entry.end for entry in ring.ranges)]
    starts = [*(entry.start for entry in ring.ranges), None]
    return sum(end != start for end, start in zip(ends, starts, strict=True))


def find_unsafe_reason(peer: Status, ring: Ring) -> str | None:
    """Return why stopping `peer`, with all its workers, could interrupt service now, or None."""
    names = {name for entry in ring.ranges for name in entry.voters + entry.learners}
    for name in sorted(names.intersection(peer.stopped_workers)):
        return f"worker {name} {peer.stopped_workers[name]}"
    for worker in peer.workers or [peer]:
        if reason := _find_worker_unsafe_reason(worker, ring):
            return f"worker {worker.name}: {reason}" if peer.workers else reason
    return None


def _find_worker_unsafe_reason(peer: WorkerStatus, ring: Ring) -> str | None:
    """A group has at most one voter of a host's workers, so each worker can be judged alone."""
    ranges = [entry for entry in ring.ranges if peer.name in entry.voters + entry.learners]
    if not ranges and peer.group_id is None:
        return None
    # Readiness shows that a majority confirmed the leader recently, so the map is worth trusting.
    if not peer.ready and peer.role != "failed":
        return f"it is not ready, so its view of its group may be outdated ({peer.unready_reason})"
    if not ranges and peer.role != "failed":
        return "its group is not in the ring's map yet"
    for entry in ranges:
        label = f"range {format_range(entry.start, entry.end)}"
        remaining_count = len(set(entry.healthy_voters) - {peer.name})
        required_count = max(COPY_COUNT, len(entry.voters) // 2 + 1)
        if entry.leader is None:
            return f"{label} has no leader"
        if remaining_count < required_count:
            return (
                f"{label} would have {remaining_count} healthy voters, and needs {required_count}"
            )
        names_with_capacity = set(entry.healthy_voters) - set(entry.low_space_voters)
        # A range that is already full loses nothing, and a higher limit needs a restart.
        if peer.name in names_with_capacity and len(names_with_capacity) == required_count:
            return (
                f"{label} would refuse registrations, because there is no room on "
                f"{', '.join(entry.low_space_voters)}"
            )
    return None


def _print_summary(peer: Status, ring: Ring, summary: RingSummary, peer_list: PeerList) -> None:
    position = f" of {format_range(peer.range.start, peer.range.end)}" if peer.range else ""
    readiness = "ready" if peer.ready else f"not ready: {peer.unready_reason}"
    for label, value in {
        "Peer": f"{peer.name}, {peer.role}{position}, {readiness}",
        **_describe_reads(peer),
        **_describe_certificates(peer),
        "Ranges": f"{summary.range_count:,}{'' if ring.complete else ' (the map has gaps)'}",
        "Peers": f"{summary.peer_count:,}",
        **_describe_peer_states(peer_list),
        **_describe_versions(peer, ring),
        "Descriptors": _describe_counts(peer, ring, summary),
        "Balance": f"the largest range holds {summary.largest_to_mean:.2f} times the mean",
        **_describe_capacity(ring),
        "Load": f"{summary.query_rate:,.1f} range searches/s, {summary.write_rate:,.1f} writes/s",
        **_describe_fanout(peer),
        "Outside bounds": f"{summary.outside_bounds_share:.2%} of vectors",
        "Under-replicated": f"{summary.under_replicated_count} of {summary.range_count} ranges",
        "No live leader": f"{summary.leaderless_count} of {summary.range_count} ranges",
        "Handoffs": f"{summary.handoff_count} in progress",
        **_describe_spread(ring),
    }.items():
        print_line(f"{label:<18}{value}")
    for warning in peer.warnings:
        print_line(f"{'Warning':<18}{warning}")


def _print_workers(host: Status) -> None:
    if not host.workers:
        return
    rows = [
        (
            worker.name,
            worker.role,
            format_range(worker.range.start, worker.range.end) if worker.range else "-",
            "not counted" if _has_uncounted_copy(worker) else f"{worker.descriptor_count:,}",
            "; ".join([worker.unready_reason or "ready", *worker.warnings * (index > 0)]),
        )
        for index, worker in enumerate(host.workers)  # The summary has the first one's warnings.
    ]
    rows += [(name, "-", "-", "-", reason) for name, reason in host.stopped_workers.items()]
    print_line()
    print_table(("Worker", "Role", "Range", "Descriptors", "State"), rows, ("Descriptors",))


def _has_copy(peer: WorkerStatus) -> bool:
    return peer.group_id is not None or peer.role == "failed"


def _has_uncounted_copy(peer: WorkerStatus) -> bool:
    return _has_copy(peer) and not (peer.ready or peer.descriptor_count)


def _describe_counts(peer: Status, ring: Ring, summary: RingSummary) -> str:
    """Never print 0 for a copy that is not counted, which would invite an operator to delete it."""
    is_ring_counted = all(map(_is_counted, ring.ranges)) and (ring.complete or not _has_copy(peer))
    total = f"{summary.descriptor_count:,}"
    if not is_ring_counted:
        total = f"{total} in the counted ranges" if summary.descriptor_count else "not counted"
    if _has_uncounted_copy(peer):
        return f"{total} (this peer keeps its copy, and counts it once it is ready)"
    return f"{total} ({peer.descriptor_count:,} on this peer)"


def _describe_capacity(ring: Ring) -> dict[str, str]:
    pairs = [(entry.descriptor_count, entry.capacity) for entry in ring.ranges if entry.capacity]
    if not pairs or len(pairs) < len(ring.ranges):
        return {}
    row_count, capacity = map(sum, zip(*pairs, strict=True))
    max_use = max(count / range_capacity for count, range_capacity in pairs)
    return {
        "Capacity": f"about {capacity:,} descriptors; {row_count / capacity:.0%} used, "
        f"and {max_use:.0%} in the fullest range"
    }


def _is_counted(entry: RingRange) -> bool:
    """Until its group has a leader, a restarted member knows only its last checkpoint."""
    return entry.leader is not None or entry.descriptor_count > 0


def _print_ranges(ranges: list[RingRange]) -> None:
    if not ranges:
        return
    numeric_headers = (
        "Descriptors",
        "Capacity",
        "Used",
        "Searches/s",
        "Healthy voters",
        "Learners",
    )
    rows = [
        (
            format_range(entry.start, entry.end),
            f"{entry.descriptor_count:,}" if _is_counted(entry) else "-",
            f"{entry.capacity:,}" if entry.capacity else "-",
            f"{entry.descriptor_count / entry.capacity:.0%}" if entry.capacity else "-",
            f"{entry.query_rate:,.1f}",
            f"{len(entry.healthy_voters)}/{len(entry.voters)}",
            str(len(entry.learners)),
            entry.leader or "-",
            "; ".join(_list_conditions(entry)),
        )
        for entry in ranges
    ]
    print_line()
    print_table(("Range", *numeric_headers, "Leader", "Conditions"), rows, numeric_headers)


def _describe_spread(ring: Ring) -> dict[str, str]:
    descriptions = {}
    for kind, domain_count in ring.domain_counts.items():
        domains = [
            ring_range.critical_domains[kind]
            for ring_range in ring.ranges
            if kind in ring_range.critical_domains
        ]
        if not domains or (kind == "region" and domain_count == 1):
            continue
        domain, range_count = Counter(domains).most_common(1)[0]
        remedy = (
            f"the peers have {domain_count}, and {_MIN_DOMAIN_COUNT} are needed"
            if domain_count < _MIN_DOMAIN_COUNT
            else f"if this lasts, add peers at other {kind}s"
        )
        descriptions[f"{kind.capitalize()}s"] = (
            f"losing {kind} {domain or '(unnamed)'} stops {range_count} of {len(ring.ranges)} "
            f"ranges; {remedy}"
        )
    return descriptions


def _describe_fanout(peer: Status) -> dict[str, str]:
    parts = []
    if peer.peers_per_query is not None:
        parts.append(f"{peer.peers_per_query:.1f} in this peer's recent queries")
    if peer.expected_peers_per_query is not None:
        parts.append(
            f"{peer.expected_peers_per_query:.1f} predicted from the sample, "
            f"for {peer.expected_peers:,} peers"
        )
    return {"Peers per query": "; ".join(parts)} if parts else {}


def _describe_versions(peer: Status, ring: Ring) -> dict[str, str]:
    parts = [f"release {peer.version} on this peer"] if peer.version else []
    parts += (f"protocol {key} on {count:,} peers" for key, count in ring.protocol_versions.items())
    descriptions = {"Versions": ", ".join(parts)} if parts else {}
    if ring.outdated_peers:
        descriptions["Not upgraded"] = _join_peer_names(ring.outdated_peers)
    if ring.unsupported_peers:
        descriptions["Unsupported release"] = (
            f"{_join_peer_names(ring.unsupported_peers)}; this peer has no link to them, and the "
            "ring has only their release's guarantees until they are upgraded or removed"
        )
    return descriptions


def _describe_peer_states(peer_list: PeerList) -> dict[str, str]:
    return {
        state.capitalize(): _join_peer_names(names)
        for state in ("down", "impaired")
        if (names := _list_names(peer_list, state))
    }


def _join_peer_names(names: list[str]) -> str:
    remainder = ", and more: see `topicring peers`" if len(names) > _MAX_PRINTED_PEERS else ""
    return ", ".join(names[:_MAX_PRINTED_PEERS]) + remainder


def _describe_reads(peer: Status) -> dict[str, str]:
    descriptions = {}
    if peer.read_mode == "lease":
        descriptions["Reads"] = "lease"
    elif peer.read_mode == "quorum":
        descriptions["Reads"] = f"quorum, which takes a round trip more: {peer.read_mode_reason}"
        descriptions["To get leases"] = str(peer.read_mode_remedy)
    if (error := peer.clock_error_seconds) is not None:
        descriptions["Clock"] = (
            f"{abs(error):,.1f} s {'ahead of' if error > 0 else 'behind'} its group's voters; "
            "synchronize it with NTP"
        )
    return descriptions


def _describe_certificates(peer: Status) -> dict[str, str]:
    descriptions = {}
    for label, expires_at in (
        ("Certificate", peer.certificate_expires_at),
        ("HTTPS certificate", peer.https_certificate_expires_at),
    ):
        if expires_at is not None:
            expiry = datetime.fromtimestamp(expires_at, UTC)
            days = (expiry - datetime.now(UTC)).days
            state = "EXPIRED" if days < 0 else f"expires in {days:,} days,"
            descriptions[label] = f"{state} on {expiry:%Y-%m-%d %H:%M} UTC"
    return descriptions


def _print_refusals(refusals: dict[str, str]) -> None:
    print_line()
    print_line(f"Links to {len(refusals):,} running peers are refused. Their data is not lost.")
    for address, reason in sorted(refusals.items())[:_MAX_PRINTED_REFUSALS]:
        print_line(f"  {address}: {reason}")


def _print_dispute_hint() -> None:
    print_line()
    print_line("Disputed keys stay unavailable until the administrator grants a choice of copies.")
    print_line("Keep the peers of all sides running, and empty no data directory.")
    print_line("`topicring recover --dry-run` on a peer's host lists the copies.")


def _print_partition_hint() -> None:
    print_line()
    print_line("This peer reaches at most half of the ranges, so it may be cut off.")
    print_line("Check its network, and compare with `topicring status` at other institutions.")
    print_line("If the missing peers are down, restart them, or tell the exchange's administrator.")


def _print_recovery_hint() -> None:
    print_line()
    print_line("A range with no live leader is unavailable. Restart or reconnect its voters.")
    print_line("`topicring status` on one of its members names the missing ones, and the remedy.")
    print_line("If most of them are permanently lost, run `topicring recover` on a peer's host.")


def _list_conditions(entry: RingRange) -> list[str]:
    if entry.leaderless:
        missing = [f"unreachable: {', '.join(entry.unreachable)}"] if entry.unreachable else []
        return [f"no live leader among its last known voters {', '.join(entry.voters)}", *missing]
    lagging = [f"{name} ({cause.replace('_', ' ')})" for name, cause in entry.impairments.items()]
    conditions = {
        "no leader": entry.leader is None,
        "under-replicated": entry.under_replicated,
        f"unreachable: {', '.join(entry.unreachable)}": entry.unreachable,
        f"lagging: {', '.join(lagging)}": lagging,
        "handoff": entry.handoff,
    }
    return [text for text, is_present in conditions.items() if is_present]
