"""Keeps a warm link to the preferred replicas of every range, and measures each region."""

import asyncio
import itertools
import statistics
from collections import defaultdict
from collections.abc import Sequence

from topicring.coordinator.context import CoordinatorContext
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.routing.selector import Candidate

# A write over a new link takes two more round trips. Below this time, they are not worth a link.
MIN_LEADER_ROUND_TRIP = 0.05
# A handshake costs each side milliseconds of CPU, and all peers may have started at once.
MAX_NEW_LINKS_PER_UPDATE = 40
# If the preferred replicas are on this host, so are all peers, and they share its cores.
MAX_NEW_LOCAL_LINKS_PER_UPDATE = 8
CHECK_INTERVAL = 5.0
# Full updates measure the regions and renew every link. Their interval doubles up to this one.
MAX_FULL_UPDATE_INTERVAL = 60.0
# If this many groups formed or dissolved between two checks, new links would soon be obsolete.
REGROUPING_THRESHOLD = 3
# The same holds while a range of this many times the mean size splits, which takes longer.
OVERSIZED_RATIO = 2
MAX_UPDATE_POSTPONEMENT = 120.0


async def maintain_links(context: CoordinatorContext) -> None:
    """Update the links to the groups whose ranking has changed, and rarely those to all groups."""
    runtime, selector = context.runtime, context.selector
    full_update_interval, full_update_time = CHECK_INTERVAL / 2, runtime.get_time()
    group_ids: set[GroupId] = set()
    # For each group, the ranking for which all links were found open.
    linked_rankings: dict[GroupId, list[Candidate]] = {}
    checked_revision = None
    while True:
        await asyncio.sleep(CHECK_INTERVAL * runtime.rng.uniform(0.5, 1.5))
        now = runtime.get_time()
        if context.range_map.revision == checked_revision and now < full_update_time:
            continue
        records = [route.record for route in context.range_map.routes]
        previous_ids, group_ids = group_ids, {record.group_id for record in records}
        is_regrouping = len(group_ids ^ previous_ids) >= REGROUPING_THRESHOLD
        is_regrouping |= _is_rebalancing_oversized_range(records)
        if is_regrouping and now < full_update_time + MAX_UPDATE_POSTPONEMENT:
            continue
        if now >= full_update_time:
            full_update_interval = min(2 * full_update_interval, MAX_FULL_UPDATE_INTERVAL)
            full_update_time = now + full_update_interval
            selector.evict_stale_entries(records, now)
            _measure_regions(context, records)
            linked_rankings.clear()
        changed = [
            record
            for record in records
            if selector.rank_members(record) is not linked_rankings.get(record.group_id)
        ]
        cold_group_ids = _warm_links(context, changed)
        for record in changed:
            if record.group_id not in cold_group_ids:
                linked_rankings[record.group_id] = selector.rank_members(record)
        checked_revision = None if cold_group_ids else context.range_map.revision


def _is_rebalancing_oversized_range(records: Sequence[RangeRecord]) -> bool:
    if not any(record.load.handoff for record in records):
        return False
    sizes = [record.load.descriptor_count for record in records]
    return max(sizes) > OVERSIZED_RATIO * statistics.fmean(sizes)


def _measure_regions(context: CoordinatorContext, records: Sequence[RangeRecord]) -> None:
    samples: defaultdict[str, list[float]] = defaultdict(list)
    for record in records:
        for member in record.members:
            # Peers on this host report 0, which says nothing about their region.
            if round_trip := context.endpoint.get_round_trip(member.peer):
                samples[member.peer.region].append(round_trip)
    for region, round_trips in samples.items():
        context.selector.set_region_round_trip(region, statistics.median_low(round_trips))


def _choose_readers(
    context: CoordinatorContext, record: RangeRecord
) -> tuple[PeerInfo | None, PeerInfo | None]:
    """Return the member for reads and the one for their hedges, on two hosts if possible."""
    peers = (candidate.peer for candidate in context.selector.rank_members(record))
    reachable = itertools.filterfalse(context.endpoint.is_suspected, peers)
    first, second = next(reachable, None), next(reachable, None)
    if first and second and first.host == second.host:
        second = next((peer for peer in reachable if peer.host != first.host), second)
    if first and second and first.host == second.host == context.endpoint.local.host:
        return first, None  # On one host, second links double the handshakes of every peer.
    return first, second


def _find_distant_leader(context: CoordinatorContext, record: RangeRecord) -> PeerInfo | None:
    leader = record.get_leader()
    if leader and context.selector.get_region_round_trip(leader.region) >= MIN_LEADER_ROUND_TRIP:
        return leader
    return None


def _warm_links(context: CoordinatorContext, records: Sequence[RangeRecord]) -> set[GroupId]:
    """Renew the open links and request some more. Return the groups that lack a link."""
    endpoint = context.endpoint
    # In random order, or every peer would dial the same few ranges at the same time.
    records = context.runtime.rng.sample(records, len(records))
    choices = [
        (*_choose_readers(context, record), _find_distant_leader(context, record))
        for record in records
    ]
    cold_group_ids, cold_count = set(), 0
    # The first choices of all ranges, then the second choices, then the leaders.
    for peers in zip(*choices, strict=True):
        for record, peer in zip(records, peers, strict=True):
            if peer is None:
                continue
            if not endpoint.is_connected(peer):
                cold_group_ids.add(record.group_id)
                cold_count += 1
                is_local = peer.host == endpoint.local.host
                limit = MAX_NEW_LOCAL_LINKS_PER_UPDATE if is_local else MAX_NEW_LINKS_PER_UPDATE
                if cold_count > limit:
                    continue
            endpoint.warm_link(peer)
    return cold_group_ids
