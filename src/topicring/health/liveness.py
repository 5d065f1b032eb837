"""Finds the groups that have no live leader, for operators and as a hint to the balancer.

Such a group cannot update its own record. So each leader probes the following ranges, up to the
first live one, and lists the others in its own record. A member of a leaderless group does the
same for itself, because there may be no live leader that could tell it, and so does a peer without
a group.
"""

import abc
import asyncio
from collections.abc import Iterable

from topicring.gossip.gossip import Gossip
from topicring.gossip.range_map import RangeMap
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, GroupTerm, PeerInfo, RangeRecord
from topicring.protocol.replica_messages import IS_CURRENT
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.transport.endpoint import Endpoint

PROBE_INTERVAL = 5.0
PROBE_TIMEOUT = 2.0
# Longer than an election, including the wait for the old leases.
LEADERLESS_AFTER = 8.0
# A batch is probed only if all ranges before it have failed. The total bounds the calls of a
# mass failure; a longer run of leaderless ranges is reported in part.
PROBE_BATCH_SIZES = (1, 3, 28)


def find_leaderless_ids(range_map: RangeMap, local_reports: tuple[GroupTerm, ...]) -> set[GroupId]:
    """Combine all reports. An election outdates one, even if its reporter has failed since."""
    records = range_map.get_records()
    reports = {report for record in records for report in record.load.leaderless_groups}
    reports.update(local_reports)
    return {record.group_id for record in records if (record.group_id, record.term) in reports}


async def probe_members(endpoint: Endpoint, peers: Iterable[PeerInfo], group_id: GroupId) -> bool:
    """Return whether any of `peers` is a current member of the group."""
    return any(await asyncio.gather(*(_probe_member(endpoint, peer, group_id) for peer in peers)))


async def _probe_member(endpoint: Endpoint, peer: PeerInfo, group_id: GroupId) -> bool:
    try:
        return await endpoint.call(peer, IS_CURRENT, group_id, PROBE_TIMEOUT)
    except TopicringError:
        return False


class _RangeProber(abc.ABC):
    def __init__(self, context: ReplicaContext, range_map: RangeMap) -> None:
        self.leaderless_groups: tuple[GroupTerm, ...] = ()
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._range_map = range_map
        self._failing_since: dict[GroupTerm, float] = {}

    async def _probe_ranges(self, records: list[RangeRecord]) -> None:
        """Probe `records` up to the first live one, and forget the failures of all others."""
        start_time = self._runtime.get_time()
        failed = [(record.group_id, record.term) for record in await self._find_failed(records)]
        self._failing_since = {key: self._failing_since.get(key, start_time) for key in failed}
        cutoff = self._runtime.get_time() - LEADERLESS_AFTER
        self.leaderless_groups = tuple(
            key for key, since in self._failing_since.items() if since <= cutoff
        )

    async def _find_failed(self, records: list[RangeRecord]) -> list[RangeRecord]:
        failed: list[RangeRecord] = []
        for size in PROBE_BATCH_SIZES:
            batch, records = records[:size], records[size:]
            results = await asyncio.gather(*map(self._probe_group, batch))
            for record, is_live in zip(batch, results, strict=True):
                if is_live:
                    return failed
                failed.append(record)
        return failed

    async def _probe_group(self, record: RangeRecord) -> bool:
        """A current member shows that a majority confirmed a leader within the last seconds."""
        linked = [
            member.peer for member in record.members if self._endpoint.is_connected(member.peer)
        ]
        if linked and await _probe_member(self._endpoint, linked[0], record.group_id):
            return True
        peers = linked[1:]
        if self._may_use_relays(record) or not linked:
            peers = [member.peer for member in record.members if member.is_voter]
        return await probe_members(self._endpoint, peers, record.group_id)

    @abc.abstractmethod
    def _may_use_relays(self, record: RangeRecord) -> bool:
        """Return whether to probe all voters of `record`, although some member has a link."""


class LivenessMonitor(_RangeProber):
    def __init__(self, context: ReplicaContext, range_map: RangeMap, replica: Replica) -> None:
        super().__init__(context, range_map)
        self._replica = replica

    async def run(self) -> None:
        while True:
            if not self._failing_since:
                await self._replica.log.wait_while_following()
            await asyncio.sleep(PROBE_INTERVAL)
            if self._endpoint.overload.shed_level:
                continue  # Overload makes grants lapse, and the probes would prolong it.
            await self._probe_ranges(self._list_due_records())

    def _list_due_records(self) -> list[RangeRecord]:
        log = self._replica.log
        if log.is_current() and not log.is_leader:
            return []
        records = self._list_clockwise_records()
        if log.is_current():
            records = [
                record for record in records if record.group_id != self._replica.identity.group_id
            ]
        return records

    def _list_clockwise_records(self) -> list[RangeRecord]:
        """Return the records of the whole ring, starting at this member's range."""
        if (interval := self._replica.state.interval) is None:
            return []
        routes = sorted(self._range_map.routes, key=lambda r: r.interval.end <= interval.start)
        return [route.record for route in routes]

    def _may_use_relays(self, record: RangeRecord) -> bool:
        """After a mass failure every member probes, so only leaders call through relays."""
        return self._replica.log.is_leader or record.group_id == self._replica.identity.group_id


class GrouplessLivenessMonitor(_RangeProber):
    """Probes while this peer is a gateway or is joining, and so has no leader that tells it.

    Its map is current only if it reaches some range with a leader. Links to peers that are cut off
    from their groups work, and deliver no new record.
    """

    def __init__(self, context: ReplicaContext, gossip: Gossip) -> None:
        super().__init__(context, gossip.range_map)
        self._gossip = gossip

    async def run(self) -> None:
        gossip, range_map = self._gossip, self._range_map
        while True:
            if gossip.local_group_id is not None:
                await self._probe_ranges([])
                await range_map.structure_changed.wait_until(lambda: gossip.local_group_id is None)
            revision = range_map.revision
            await asyncio.sleep(PROBE_INTERVAL)
            # A new record shows a leader too, which spares the seeds during a mass join.
            is_due = self._failing_since or revision == range_map.revision
            if is_due and gossip.local_group_id is None and not self._endpoint.overload.shed_level:
                await self._probe_ranges(self._list_shuffled_records())

    def has_failed_probe(self, record: RangeRecord) -> bool:
        return (record.group_id, record.term) in self._failing_since

    def is_ring_unreachable(self) -> bool:
        """Return whether every probed range is leaderless. An election ends that at once."""
        records = self._range_map.get_records() if self.leaderless_groups else ()
        count = sum((record.group_id, record.term) in self.leaderless_groups for record in records)
        return 0 < count >= min(len(records), sum(PROBE_BATCH_SIZES))

    def _list_shuffled_records(self) -> list[RangeRecord]:
        """The order is fixed for one process, and spreads the probes of many over the ring."""
        salt = self._endpoint.incarnation
        return sorted(self._range_map.get_records(), key=lambda r: hash((salt, r.group_id)))

    def _may_use_relays(self, record: RangeRecord) -> bool:
        return True  # Its one link into a healthy group may be to a member that is catching up.
