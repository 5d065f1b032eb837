"""Asks each range whether it has a leader, and gateways and recently lost peers whether they run.

It runs only when an operator asks, so the ring pays nothing for a view that is seconds old.
"""

import asyncio
import contextlib
import functools
import heapq
import math
from dataclasses import dataclass, field

from topicring.gossip.gossip import Gossip
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, Member, PeerInfo, RangeRecord
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.gossip_messages import FIND_SILENT_GATEWAYS, Presence
from topicring.protocol.method import CallError, Sender
from topicring.protocol.replica_messages import IS_CURRENT
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import Signal, gather_results
from topicring.transport.endpoint import Endpoint

# A member is current for up to 3.5 s after its leader's last message, so no result is 10 s old.
RESULT_LIFETIME = 3.0
SURVEY_TIMEOUT = 1.5  # Below the default timeout of a read.
FIRST_MEMBER_TIMEOUT = 0.4
CALL_TIMEOUT = 2.0
# The calls to further members, of all ranges that the first has not confirmed. Each gets a minimum.
MAX_FURTHER_CALLS = 256
MIN_FURTHER_MEMBERS = 3
# A peer that moves to another group is in no record meanwhile. Each of these calls may be a dial.
MAX_MOVE_DURATION = 600.0
MAX_LOST_PEER_CALLS = 64
ROSTER_FETCH_COUNT = 2
# Only its monitor is sure to have a link to a gateway. The gateways of further monitors, and those
# of monitors below version 7, count as up until their reports time out.
MAX_MONITOR_CALLS = 256
GATEWAY_CALL_TIMEOUT = 1.0


@dataclass
class Survey:
    wall_time: float
    silent_ids: set[GroupId]  # No member of these has confirmed a leader.
    responsive_names: set[str] = field(default_factory=set)
    silent_gateways: dict[str, float] = field(default_factory=dict)  # Last seen, by name.


class Surveyor:
    def __init__(self, runtime: Runtime, endpoint: Endpoint, gossip: Gossip) -> None:
        self._runtime = runtime
        self._endpoint = endpoint
        self._range_map = gossip.range_map
        self._roster = gossip.roster
        self._survey = Survey(0.0, set())
        self._expiry = -math.inf
        self._layout_version = -1
        self._changed = Signal()
        endpoint.register(FIND_SILENT_GATEWAYS, self._find_silent_gateways)

    async def survey_ring(self) -> Survey:
        """Return a recent result. Calls must not overlap."""
        now, layout_version = self._runtime.get_time(), self._range_map.layout_version
        if now >= self._expiry or layout_version != self._layout_version:
            records = self._range_map.get_records()
            survey = Survey(self._runtime.get_wall_time(), {record.group_id for record in records})
            await gather_results(
                self._ask_ranges(survey, records),
                self._ask_lost_peers(survey),
                *(self._ask_monitor(survey, peer) for peer in self._list_monitors(records)),
            )
            self._survey, self._layout_version = survey, layout_version
            self._expiry = now + RESULT_LIFETIME
        return self._survey

    async def _ask_ranges(self, survey: Survey, records: tuple[RangeRecord, ...]) -> None:
        for record in records:
            self._send_probes(survey, self._rank_members(record, 1), record.group_id)
        await self._changed.wait_for(lambda: not survey.silent_ids, FIRST_MEMBER_TIMEOUT)
        count = max(MIN_FURTHER_MEMBERS, MAX_FURTHER_CALLS // max(1, len(survey.silent_ids)))
        for record in records:
            if record.group_id in survey.silent_ids:
                self._send_probes(survey, self._rank_members(record, count + 1), record.group_id)
        timeout = SURVEY_TIMEOUT - FIRST_MEMBER_TIMEOUT
        await self._changed.wait_for(lambda: not survey.silent_ids, timeout)

    async def _ask_lost_peers(self, survey: Survey) -> None:
        endpoint = self._endpoint
        linked = [
            peer for peer in endpoint.get_connected_peers() if not endpoint.is_suspected(peer)
        ]
        sources = self._runtime.rng.sample(linked, min(ROSTER_FETCH_COUNT, len(linked)))
        recent = [
            entry
            for entry in self._roster.list_entries()
            if entry.presence is Presence.DOWN
            and entry.peer.address
            and entry.last_seen > survey.wall_time - MAX_MOVE_DURATION
        ]
        recent = heapq.nlargest(MAX_LOST_PEER_CALLS, recent, key=lambda entry: entry.last_seen)
        calls = self._send_probes(survey, [entry.peer for entry in recent], 0)
        waits = [self._roster.fetch_entries(peer, SURVEY_TIMEOUT) for peer in sources]
        await gather_results(*waits, *(_wait_for_call(call) for call in calls))

    def _list_monitors(self, records: tuple[RangeRecord, ...]) -> list[PeerInfo]:
        entries = self._roster.list_entries()
        names = {entry.reporter for entry in entries if entry.presence is Presence.UP}
        monitors = {
            member.peer.name: member.peer
            for record in records
            for member in record.members
            if member.peer.name in names and member.peer.version >= PROTOCOL_VERSION_7
        }
        return list(monitors.values())[:MAX_MONITOR_CALLS]

    async def _ask_monitor(self, survey: Survey, monitor: PeerInfo) -> None:
        with contextlib.suppress(TopicringError):  # The monitor's own state then decides.
            call = self._endpoint.call(monitor, FIND_SILENT_GATEWAYS, None, SURVEY_TIMEOUT)
            survey.silent_gateways.update(await call)

    async def _find_silent_gateways(self, _: None, __: Sender) -> dict[str, float]:
        gateways = self._roster.list_monitored_gateways()
        results = await gather_results(*map(self._probe_gateway, gateways))
        return {
            peer.name: last_seen
            for (peer, last_seen), is_running in zip(gateways.items(), results, strict=True)
            if not is_running
        }

    async def _probe_gateway(self, peer: PeerInfo) -> bool:
        if not self._endpoint.is_connected(peer):
            return False  # Its reports keep the link open.
        try:
            await self._endpoint.call(peer, IS_CURRENT, 0, GATEWAY_CALL_TIMEOUT)
        except CallError:
            return False
        return True

    def _rank_members(self, record: RangeRecord, count: int) -> list[PeerInfo]:
        endpoint = self._endpoint

        def rank_member(member: Member) -> tuple[bool, ...]:
            is_usable = record.load.is_healthy(member.id) and not endpoint.is_suspected(member.peer)
            return is_usable, endpoint.is_connected(member.peer), member.is_voter

        return [member.peer for member in heapq.nlargest(count, record.members, key=rank_member)]

    def _send_probes(
        self, survey: Survey, peers: list[PeerInfo], group_id: GroupId
    ) -> list[asyncio.Future[bool]]:
        def record_result(name: str, call: asyncio.Future[bool]) -> None:
            if not call.cancelled() and call.exception() is None:
                survey.responsive_names.add(name)
                if call.result():
                    survey.silent_ids.discard(group_id)
                    self._changed.notify_satisfied()

        calls = [self._endpoint.call(peer, IS_CURRENT, group_id, CALL_TIMEOUT) for peer in peers]
        for peer, call in zip(peers, calls, strict=True):
            call.add_done_callback(functools.partial(record_result, peer.name))
        return calls


async def _wait_for_call(call: asyncio.Future[bool]) -> None:
    await asyncio.wait([call], timeout=SURVEY_TIMEOUT)
