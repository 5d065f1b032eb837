"""Keeps a warm link to the preferred replicas of every range, and measures each region."""

import asyncio
import itertools
import statistics
from collections import defaultdict
from collections.abc import Sequence

from topicring.coordinator.context import CoordinatorContext
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.transport.overload import TARGET_LAG

# A write over a new link takes two more round trips. Below this time, they are not worth a link.
MIN_LEADER_ROUND_TRIP = 0.05
# A handshake costs each side milliseconds of CPU, and all peers may have started at once.
MAX_NEW_LINKS_PER_UPDATE = 8
CHECK_INTERVAL = 5.0
IDLE_UPDATE_INTERVAL = 30.0
# If this many groups formed or dissolved between two checks, new links would soon be obsolete.
REGROUPING_THRESHOLD = 3
# The same holds while a range of this many times the mean size splits, which takes longer.
OVERSIZED_RATIO = 2
MAX_UPDATE_POSTPONEMENT = 120.0


async def maintain_links(context: CoordinatorContext) -> None:
    """Update the links when a route or a ranking has changed, and rarely otherwise."""
    runtime = context.runtime
    updated_versions, next_update_time = None, runtime.get_time()
    group_ids: set[GroupId] = set()
    while True:
        await asyncio.sleep(CHECK_INTERVAL * runtime.rng.uniform(0.5, 1.5))
        now = runtime.get_time()
        versions = context.range_map.layout_version, context.selector.ranking_version
        if versions == updated_versions and now < next_update_time:
            continue
        records = context.range_map.get_records()
        previous_ids, group_ids = group_ids, {record.group_id for record in records}
        is_regrouping = len(group_ids ^ previous_ids) >= REGROUPING_THRESHOLD
        is_regrouping |= _is_rebalancing_oversized_range(records)
        if is_regrouping and now < next_update_time + MAX_UPDATE_POSTPONEMENT:
            continue
        context.selector.evict_stale_entries(records, now)
        _measure_regions(context, records)
        is_complete = _warm_links(context, records)
        updated_versions = versions if is_complete else None
        next_update_time = now + IDLE_UPDATE_INTERVAL


def _is_rebalancing_oversized_range(records: Sequence[RangeRecord]) -> bool:
    sizes = [record.load.descriptor_count for record in records]
    has_handoff = any(record.load.handoff for record in records)
    return has_handoff and max(sizes) > OVERSIZED_RATIO * statistics.fmean(sizes)


def _measure_regions(context: CoordinatorContext, records: Sequence[RangeRecord]) -> None:
    samples: defaultdict[str, list[float]] = defaultdict(list)
    for record in records:
        for member in record.members:
            # Peers on this host report 0, which says nothing about their region.
            if round_trip := context.endpoint.get_round_trip(member.peer):
                samples[member.peer.region].append(round_trip)
    for region, round_trips in samples.items():
        context.selector.set_region_round_trip(region, statistics.median_low(round_trips))


def _list_readers(context: CoordinatorContext, records: Sequence[RangeRecord]) -> list[PeerInfo]:
    """Return the first choice of every range, then the second choices."""
    choices = [_choose_readers(context, record) for record in records]
    return [peer for tier in zip(*choices, strict=True) for peer in tier if peer]


def _choose_readers(
    context: CoordinatorContext, record: RangeRecord
) -> tuple[PeerInfo | None, PeerInfo | None]:
    """Return the member for reads and the one for their hedges, on two hosts if possible."""
    peers = (candidate.peer for candidate in context.selector.rank_members(record))
    reachable = itertools.filterfalse(context.endpoint.is_suspected, peers)
    first, second = next(reachable, None), next(reachable, None)
    if first and second and first.host == second.host:
        avoided_hosts = first.host, context.endpoint.local.host
        second = next((peer for peer in reachable if peer.host not in avoided_hosts), second)
    if second and second.host == context.endpoint.local.host:
        return first, None  # On one host, second links double the handshakes of every peer.
    return first, second


def _find_distant_leader(context: CoordinatorContext, record: RangeRecord) -> PeerInfo | None:
    leader = record.get_leader()
    if leader and context.selector.get_region_round_trip(leader.region) >= MIN_LEADER_ROUND_TRIP:
        return leader
    return None


def _warm_links(context: CoordinatorContext, records: Sequence[RangeRecord]) -> bool:
    """Renew the open links and request a few more. Return whether all were already open."""
    # In random order, or every peer would dial the same few ranges at the same time.
    records = context.runtime.rng.sample(records, len(records))
    readers = _list_readers(context, records)
    leaders = filter(None, (_find_distant_leader(context, record) for record in records))
    is_lagging = context.admission.monitor.loop_lag > TARGET_LAG
    max_new_count, cold_count = 0 if is_lagging else MAX_NEW_LINKS_PER_UPDATE, 0
    for index, peer in enumerate([*readers, *leaders]):
        is_connected = context.endpoint.is_connected(peer)
        cold_count += not is_connected
        if is_connected or cold_count <= max_new_count:
            context.endpoint.warm_link(peer, serves_reads=index < len(readers))
    return cold_count == 0
