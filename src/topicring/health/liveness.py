"""Finds the groups that have no live leader, for operators and as a hint to the balancer.

Such a group cannot update its own record. So each leader probes the following ranges, up to the
first live one, and lists the others in its own record. A member of a leaderless group does the
same for itself, because there may be no live leader that could tell it.
"""

import asyncio
from collections.abc import Iterable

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


class LivenessMonitor:
    def __init__(self, context: ReplicaContext, range_map: RangeMap, replica: Replica) -> None:
        self.leaderless_groups: tuple[GroupTerm, ...] = ()
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._range_map = range_map
        self._replica = replica
        self._failing_since: dict[GroupTerm, float] = {}

    async def run(self) -> None:
        while True:
            if not self._failing_since:
                await self._replica.log.wait_while_following()
            await asyncio.sleep(PROBE_INTERVAL)
            if self._endpoint.overload.shed_level:
                continue  # Overload makes grants lapse, and the probes would prolong it.
            start_time = self._runtime.get_time()
            failed = [(record.group_id, record.term) for record in await self._find_failed_groups()]
            self._failing_since = {key: self._failing_since.get(key, start_time) for key in failed}
            cutoff = self._runtime.get_time() - LEADERLESS_AFTER
            self.leaderless_groups = tuple(
                key for key, since in self._failing_since.items() if since <= cutoff
            )

    async def _find_failed_groups(self) -> list[RangeRecord]:
        log = self._replica.log
        if log.is_current() and not log.is_leader:
            return []
        records = self._list_clockwise_records()
        if log.is_current():
            records = [
                record for record in records if record.group_id != self._replica.identity.group_id
            ]
        failed: list[RangeRecord] = []
        for size in PROBE_BATCH_SIZES:
            batch, records = records[:size], records[size:]
            results = await asyncio.gather(*map(self._probe_group, batch))
            for record, is_live in zip(batch, results, strict=True):
                if is_live:
                    return failed
                failed.append(record)
        return failed

    def _list_clockwise_records(self) -> list[RangeRecord]:
        """Return the records of the whole ring, starting at this member's range."""
        if (interval := self._replica.state.interval) is None:
            return []
        routes = sorted(self._range_map.routes, key=lambda r: r.interval.end <= interval.start)
        return [route.record for route in routes]

    async def _probe_group(self, record: RangeRecord) -> bool:
        """A current member shows that a majority confirmed a leader within the last seconds."""
        linked = [
            member.peer for member in record.members if self._endpoint.is_connected(member.peer)
        ]
        if linked and await _probe_member(self._endpoint, linked[0], record.group_id):
            return True
        # After a mass failure every member probes, so only leaders call through relays.
        is_own_group = record.group_id == self._replica.identity.group_id
        peers = linked[1:]
        if self._replica.log.is_leader or is_own_group or not linked:
            peers = [member.peer for member in record.members if member.is_voter]
        return await probe_members(self._endpoint, peers, record.group_id)
