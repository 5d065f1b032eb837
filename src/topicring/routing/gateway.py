"""The dialer of a gateway, which is in no group and so has no partners by pairing.

A firewall or a proxy may let it reach only some peers, and only a dial shows which. So it takes the
first two members of each group that it can link to, and reaches a group with none through relays.
It learns of failures only through those links, so a range that fails its probe gets links to all
its voters: the partners may be the ones that are cut off.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from topicring.gossip.gossip import Gossip
from topicring.model.ring import PARTNER_COUNT, GroupId, Member, PeerInfo, RangeRecord
from topicring.protocol.replica_messages import READ_CLOCK
from topicring.routing.topology import Topology
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet
from topicring.transport.endpoint import Endpoint
from topicring.transport.pool import IDLE_TIMEOUT

PLAN_INTERVAL = 1.0
MIN_PLAN_INTERVAL = 0.05
RECORDS_PER_ITERATION = 16
MAX_CONCURRENT_DIALS = 8
MAX_DIAL_WAIT = 0.5  # The next dials start after this long, even if the last ones hang.
MIN_REDIAL_DELAY = 2.0
MAX_MEMBER_REDIAL_DELAY = 600.0
MAX_REDIAL_DELAY = 30.0  # Of a seed, and of a port that no dial has reached.
# The other side does not know that the link is needed, and a proxy may end an idle tunnel too.
KEEPALIVE_INTERVAL = 0.7 * IDLE_TIMEOUT
KEEPALIVE_TIMEOUT = 5.0

_MemberSetId = tuple[GroupId, int, int]  # With the generation and the configuration index.


@dataclass(slots=True)
class _Backoff:
    delay: float
    retry_time: float


class GatewayDialer:
    def __init__(
        self,
        runtime: Runtime,
        endpoint: Endpoint,
        gossip: Gossip,
        topology: Topology,
        has_failed_probe: Callable[[RangeRecord], bool],
    ) -> None:
        self._has_failed_probe = has_failed_probe
        self._runtime = runtime
        self._endpoint = endpoint
        self._gossip = gossip
        self._topology = topology
        self._backoffs: dict[str | PeerInfo, _Backoff] = {}  # By member, seed address or port.
        self._open_ports: set[str] = set()  # A dial of a member has succeeded at each.
        self._ranked_members: dict[_MemberSetId, list[Member]] = {}
        self._tasks = TaskSet()

    async def run(self) -> None:
        """Return once this peer is no gateway any more."""
        try:
            while self._gossip.is_gateway:
                if dials := self._start_dials(*await self._choose_partners()):
                    await asyncio.wait(dials, timeout=MAX_DIAL_WAIT)
                else:
                    await self._wait_for_change()
                await asyncio.sleep(MIN_PLAN_INTERVAL)
        finally:
            await self._tasks.close()

    async def _wait_for_change(self) -> None:
        range_map = self._gossip.range_map
        revision = range_map.member_revision
        await range_map.structure_changed.wait_for(
            lambda: range_map.member_revision != revision, PLAN_INTERVAL
        )

    async def _choose_partners(self) -> tuple[list[PeerInfo], list[str]]:
        """Use the best open links. Return the members and the seeds that are worth a dial."""
        previous, self._ranked_members = self._ranked_members, {}
        partners: list[PeerInfo] = []
        candidates: list[PeerInfo] = []
        needs_relay = False
        for index, record in enumerate(self._gossip.range_map.get_records()):
            key = record.group_id, record.generation, record.configuration_index
            members = previous.get(key) or self._topology.rank_members(record)
            self._ranked_members[key] = members
            linked, unlinked = self._choose_members(record, members)
            partners += [member.peer for member in linked]
            healthy_count = sum(record.load.is_healthy(member.id) for member in linked)
            needs_relay |= healthy_count < PARTNER_COUNT
            if self._has_failed_probe(record):
                needs_relay, voters = True, (m.peer for m in members if m.is_voter)
                unlinked = [peer for peer in voters if not self._endpoint.is_connected(peer)]
            candidates += unlinked
            if (index + 1) % RECORDS_PER_ITERATION == 0:
                await asyncio.sleep(0)
        self._topology.set_gateway_partners(partners)
        # A seed may be reachable only at another address than the one that it advertises.
        seeds = self._gossip.get_seed_links() if needs_relay else {}
        self._keep_links([*partners, *(link.peer for link in seeds.values() if link)])
        return candidates, [address for address, link in seeds.items() if link is None]

    def _choose_members(
        self, record: RangeRecord, members: list[Member]
    ) -> tuple[list[Member], list[PeerInfo]]:
        """Return the first linked members, and the due ones that would rank among those."""
        linked: list[Member] = []
        unlinked: list[PeerInfo] = []
        if substitute_ids := record.load.substitute_ids:  # They stay readers at any load.
            members = sorted(members, key=lambda member: member.id not in substitute_ids)
        if record.load.unreachable_ids or record.load.impairments:
            members = sorted(members, key=lambda member: not record.load.is_healthy(member.id))
        for member in members:
            if member.peer.name == self._endpoint.local.name:
                continue  # The record of its last group is outdated.
            if any(other.peer.credential_name == member.peer.credential_name for other in linked):
                continue  # The workers of one host fail together.
            if self._endpoint.is_connected(member.peer):
                linked.append(member)
                if len(linked) == PARTNER_COUNT:
                    break
            elif (
                len(linked) + len(unlinked) < PARTNER_COUNT
                and member.id not in record.load.unreachable_ids
                and self._is_dial_due(member.peer)
            ):
                unlinked.append(member.peer)
        return linked, unlinked

    def _is_dial_due(self, peer: PeerInfo) -> bool:
        """A proxy that refuses a port refuses it for thousands of peers, so they share a delay."""
        return self._is_due(peer) and self._is_due(_get_port(peer))

    def _start_dials(self, members: list[PeerInfo], seeds: list[str]) -> list[asyncio.Task[None]]:
        dials = []
        for address in filter(self._is_due, seeds):
            self._extend_backoff(address, MAX_REDIAL_DELAY)
            dials.append(self._tasks.spawn(self._gossip.dial_address(address)))
        self._runtime.rng.shuffle(members)
        for peer in filter(self._is_dial_due, members):
            if len(dials) >= MAX_CONCURRENT_DIALS:
                break
            self._extend_backoff(peer, MAX_MEMBER_REDIAL_DELAY)
            if _get_port(peer) not in self._open_ports:
                self._extend_backoff(_get_port(peer), MAX_REDIAL_DELAY)
            dials.append(self._tasks.spawn(self._dial_member(peer)))
        return dials

    async def _dial_member(self, peer: PeerInfo) -> None:
        if dial := self._endpoint.start_dial(peer):
            await asyncio.wait([dial])
        if self._endpoint.is_connected(peer):
            self._open_ports.add(_get_port(peer))
            self._backoffs.pop(_get_port(peer), None)

    def _keep_links(self, peers: list[PeerInfo]) -> None:
        endpoint, now = self._endpoint, self._runtime.get_time()
        endpoint.pin_links({peer.name for peer in peers})
        for peer in peers:
            if (link := endpoint.get_link(peer.name)) and now > link.used_at + KEEPALIVE_INTERVAL:
                endpoint.call(peer, READ_CLOCK, None, KEEPALIVE_TIMEOUT)
        # Not at once: a member with too many links closes a new one within seconds.
        for peer in peers:
            if peer in self._backoffs and now > self._backoffs[peer].retry_time + IDLE_TIMEOUT:
                del self._backoffs[peer]
        cutoff = now - MAX_MEMBER_REDIAL_DELAY
        self._backoffs = {
            key: backoff for key, backoff in self._backoffs.items() if backoff.retry_time > cutoff
        }

    def _is_due(self, key: str | PeerInfo) -> bool:
        backoff = self._backoffs.get(key)
        return backoff is None or backoff.retry_time <= self._runtime.get_time()

    def _extend_backoff(self, key: str | PeerInfo, max_delay: float) -> None:
        backoff = self._backoffs.setdefault(key, _Backoff(MIN_REDIAL_DELAY / 2, -math.inf))
        backoff.delay = min(2 * backoff.delay, max_delay)
        jitter = self._runtime.rng.uniform(0.5, 1.0)
        backoff.retry_time = self._runtime.get_time() + jitter * backoff.delay


def _get_port(peer: PeerInfo) -> str:
    return peer.address.rpartition(":")[2]
