"""The one dialer: it keeps this peer's links equal to the topology.

Both sides of a missing link plan its dial for a random time, so that they seldom dial at once. The
times are spread in proportion to the number of links, which also paces the dials that all other
peers make to one that has just joined or restarted.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from topicring.balancing.capacity import CapacityModel, compute_fair_sizes
from topicring.balancing.counts import compute_range_count
from topicring.gossip.gossip import Gossip
from topicring.model.manifest import Manifest
from topicring.model.ring import GroupId, PeerInfo, RangeRecord, get_live_members
from topicring.routing.gateway import GatewayDialer
from topicring.routing.substitutes import CallerTable
from topicring.routing.topology import Paths, Topology
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint

PLAN_INTERVAL = 2.0  # At least. Without a change or a missing link, no timer runs.
DIAL_SPACING = 0.05
# The next dial starts after this long, even if the last one hangs.
MAX_DIAL_WAIT = 0.5
# Dials yield to other work, but continue at this interval during a lasting overload.
MAX_OVERLOAD_PAUSE = 2.0
MIN_REDIAL_DELAY = 2.0
MAX_REDIAL_DELAY = 60.0
# While this share of the groups or members is new within the window, or is due to be, most new
# links would be obsolete in seconds. Requests open those that they need meanwhile.
REGROUPING_SHARE = 0.1
REGROUPING_WINDOW = 6.0
# The same holds while one range has this many times the mean size: many groups are about to move.
OVERSIZED_RATIO = 2.5
MIN_OVERSIZED_BYTES = 1 << 20
RECORDS_PER_ITERATION = 16  # Pairing takes about 0.1 ms for each.


@dataclass(slots=True)
class _MissingLink:
    dial_time: float
    redial_delay: float = MIN_REDIAL_DELAY


class LinkMaintainer:
    def __init__(
        self,
        runtime: Runtime,
        endpoint: Endpoint,
        manifest: Manifest,
        gossip: Gossip,
        topology: Topology,
        has_failed_probe: Callable[[RangeRecord], bool],
    ) -> None:
        self._has_failed_probe = has_failed_probe
        self._manifest = manifest
        self._runtime = runtime
        self._endpoint = endpoint
        self._gossip = gossip
        self._topology = topology
        self._planned_revision: int | None = None
        self._partner_names: set[str] = set()  # As of the last plan for a stable ring.
        self._callers = CallerTable(endpoint.local.name)
        self._missing: dict[PeerInfo, _MissingLink] = {}
        self._samples: deque[tuple[float, set[GroupId], int]] = deque()  # With member counts.

    async def run(self) -> None:
        runtime, range_map = self._runtime, self._gossip.range_map
        self._endpoint.watch_lost_links(self._handle_lost_link)

        def needs_plan() -> bool:
            return self._planned_revision != range_map.member_revision

        while True:
            await range_map.structure_changed.wait_until(lambda: self._missing or needs_plan())
            if self._gossip.is_gateway:
                self._missing, self._partner_names = {}, set()
                await GatewayDialer(
                    runtime, self._endpoint, self._gossip, self._topology, self._has_failed_probe
                ).run()
            if needs_plan():
                self._planned_revision = range_map.member_revision
                if not await self._plan_dials():
                    self._planned_revision = None
            await self._dial_until(
                runtime.get_time() + PLAN_INTERVAL * runtime.rng.uniform(0.75, 1.25)
            )

    def _handle_lost_link(self) -> None:
        self._planned_revision = None
        self._gossip.range_map.structure_changed.notify()

    async def _plan_dials(self) -> bool:
        """Return False if some dials were postponed."""
        records = [route.record for route in self._gossip.range_map.routes]
        # Pairing after each change would take half of the CPU of a ring that is being founded.
        is_stable = self._is_ring_stable(records)
        all_paths: list[Paths] = []
        own_record = self._gossip.range_map.get_record(self._gossip.local_group_id)
        self._callers.update_groups(own_record, records)
        for record in records if is_stable else ():
            all_paths.append(self._topology.get_paths(record))
            self._callers.add_group(record)
            if len(all_paths) % RECORDS_PER_ITERATION == 0:
                await asyncio.sleep(0)
        siblings = self._topology.list_linked_siblings()
        if is_stable:
            self._partner_names = {name for paths in all_paths for name in paths.partner_names}
        names = self._partner_names
        sibling_names = (member.peer.name for member in siblings)
        # The callers of a substitute dial it, because only they know whether they need the link.
        self._endpoint.pin_links(names.union(sibling_names, self._callers.list_names()))

        local_name = self._endpoint.local.name
        is_voter = any(m.is_voter and m.peer.name == local_name for m in self._gossip.local_members)
        peers = [
            member.peer
            for member in siblings
            # An election needs the links between voters at any time.
            if not member.is_absent and (is_stable or (is_voter and member.is_voter))
        ]
        spreads = dict.fromkeys(peers, DIAL_SPACING * len(peers))
        for paths in all_paths:
            for member in paths.linked:
                is_live = member.id not in paths.record.load.unreachable_ids
                if is_live and member.peer.name in paths.partner_names:
                    spreads[member.peer] = DIAL_SPACING * len(names)
        now, rng = self._runtime.get_time(), self._runtime.rng
        self._missing = {
            peer: self._missing.get(peer) or _MissingLink(now + rng.uniform(0, spread))
            for peer, spread in spreads.items()
            if not self._endpoint.is_connected(peer)
        }
        return is_stable

    def _is_ring_stable(self, records: list[RangeRecord]) -> bool:
        now, samples = self._runtime.get_time(), self._samples
        group_ids = {record.group_id for record in records}
        member_count = sum(len(record.members) + len(record.absent_members) for record in records)
        samples.append((now, group_ids, member_count))
        while len(samples) > 1 and samples[1][0] <= now - REGROUPING_WINDOW:
            samples.popleft()
        sample_time, old_ids, old_count = samples[0]
        live_count = sum(len(get_live_members(record)) for record in records)
        due_count = compute_range_count(self._manifest, live_count) - len(group_ids)
        return (
            sample_time <= now - REGROUPING_WINDOW
            and not _is_load_skewed(self._manifest.dimensions, records)
            and len(group_ids ^ old_ids) + max(0, due_count)
            <= 1 + REGROUPING_SHARE * len(group_ids)
            and abs(member_count - old_count) <= REGROUPING_SHARE * member_count
        )

    async def _dial_until(self, end_time: float) -> None:
        get_time, missing = self._runtime.get_time, self._missing
        for peer in sorted(missing, key=lambda peer: missing[peer].dial_time):
            link = missing[peer]
            if max(link.dial_time, get_time()) >= end_time:
                break
            if not self._endpoint.is_connected(peer):
                await asyncio.sleep(link.dial_time - get_time())
                await self._wait_for_spare_capacity()
            if self._endpoint.is_connected(peer):
                del missing[peer]
                continue
            link.dial_time = get_time() + link.redial_delay * self._runtime.rng.uniform(1, 2)
            link.redial_delay = min(2 * link.redial_delay, MAX_REDIAL_DELAY / 2)
            if dial := self._endpoint.start_dial(peer):
                await asyncio.wait([dial], timeout=MAX_DIAL_WAIT)
        await asyncio.sleep(end_time - get_time())

    async def _wait_for_spare_capacity(self) -> None:
        overload = self._endpoint.overload
        for _ in range(math.ceil(MAX_OVERLOAD_PAUSE / MAX_DIAL_WAIT)):
            if overload.has_spare_capacity():
                return
            overload.request_sample()
            await asyncio.sleep(MAX_DIAL_WAIT)


def _is_load_skewed(dimensions: int, records: list[RangeRecord]) -> bool:
    sizes = [record.load.byte_count for record in records] or [0]
    if max(sizes) <= max(MIN_OVERSIZED_BYTES, OVERSIZED_RATIO * sum(sizes) / len(sizes)):
        return False
    # The ranges of large peers may stay far above the mean.
    model = CapacityModel(dimensions, records)
    capacities = [model.compute_group_capacity(record.members) for record in records]
    row_count = sum(record.load.descriptor_count for record in records)
    max_size = max(compute_fair_sizes(capacities, row_count))
    return max(sizes) * row_count > OVERSIZED_RATIO * max_size * sum(sizes)
