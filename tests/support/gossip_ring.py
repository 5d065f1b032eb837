"""Peers that run only the transport and gossip, in the simulator, with scripted groups."""

import asyncio

from msgspec.structs import replace

from tests.support.builders import build_interval
from tests.support.simulation.disk import Drive, SimulatedDisk
from tests.support.simulation.host import Host
from tests.support.simulation.network import Fabric, SimulatedNetwork
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.waiting import wait_until_async
from topicring.gossip.gossip import Gossip
from topicring.model.manifest import Manifest
from topicring.model.ring import VOTER_COUNT, Member, PeerInfo, RangeLoad, RangeRecord, generate_id
from topicring.transport.endpoint import Endpoint

RING_ID = 7
MANIFEST = Manifest(exchange_id="gossip")
REGION_COUNT = 4
POLL_INTERVAL = 0.1


class GossipNode:
    def __init__(self, fabric, index):
        self.host = Host(fabric.scheduler, f"host-{index}", f"region-{index % REGION_COUNT}")
        address = f"10.0.{index // 256}.{index % 256}:7000"
        self.peer = PeerInfo(f"peer-{index}", address, self.host.name, self.host.region)
        self.drive = Drive(self.host)
        self._fabric = fabric

    async def start(self, seeds=(), ring_id=None):
        self.process = self.host.start_process(self.peer.name)
        self.accepted_values = []
        await self.process.run(self._start_gossip(seeds, ring_id))

    async def _start_gossip(self, seeds, ring_id):
        runtime = SimulatedRuntime(self.process)
        network = SimulatedNetwork(self._fabric, self.process, self.peer.address)
        self.endpoint = Endpoint(runtime, network, self.peer, MANIFEST)
        self.gossip = Gossip(runtime, self.endpoint, SimulatedDisk(self.drive, self.process), seeds)
        self.gossip.watch_set("list", self._merge_values)
        if ring_id is not None:
            self.endpoint.set_ring_id(ring_id)
        await self.endpoint.start()
        await self.gossip.start()

    def share_value(self, value):
        self.accepted_values.append(value)
        self.gossip.share_set("list", self.accepted_values)

    def _merge_values(self, values):
        self.accepted_values += [value for value in values if value != b"invalid"]
        return self.accepted_values


class GossipRing:
    def __init__(self, scheduler, range_count, group_size):
        self.scheduler = scheduler
        self.fabric = Fabric(scheduler)
        self.rng = scheduler.create_rng("ring")
        self.nodes = {}  # By peer name.
        self.records = [
            self._create_record(build_interval(index, index + 1, range_count), group_size)
            for index in range(range_count)
        ]

    def create_member(self, is_voter=False):
        node = GossipNode(self.fabric, len(self.nodes))
        self.nodes[node.peer.name] = node
        return Member(generate_id(self.rng), node.peer, is_voter)

    def get_leader(self, index):
        return self.nodes[self.records[index].get_leader().name]

    def get_leaders(self):
        return [self.get_leader(index) for index in range(len(self.records))]

    def get_nodes(self, indices=None):
        records = self.records if indices is None else [self.records[index] for index in indices]
        return [self.nodes[member.peer.name] for record in records for member in record.members]

    async def start(self, seeds=(), has_full_maps=True):
        for record in self.records:
            nodes = [self.nodes[member.peer.name] for member in record.members]
            await asyncio.gather(*(node.start(seeds, RING_ID) for node in nodes))
            for node in nodes:
                node.gossip.merge_records(self.records if has_full_maps else [record])
                node.gossip.set_local_group(record.group_id, record.members)

    def publish_record(self, index, **changes):
        """Let the leader of range `index` publish its record with `changes`."""
        record = self.records[index]
        record = self.records[index] = replace(record, sequence=record.sequence + 1, **changes)
        for node in self.get_nodes([index]):
            node.gossip.set_local_group(record.group_id, record.members)
        self.get_leader(index).gossip.publish_record(record)

    def publish_load(self, index, **changes):
        self.publish_record(index, load=replace(self.records[index].load, **changes))

    def publish_members(self, index, members, **changes):
        configuration_index = self.records[index].configuration_index + 1
        self.publish_record(
            index, configuration_index=configuration_index, members=members, **changes
        )

    async def wait_until(self, condition, timeout):
        """Return the virtual seconds until `condition` holds."""
        start = self.scheduler.now
        await wait_until_async(condition, timeout, POLL_INTERVAL)
        return self.scheduler.now - start

    async def wait_until_known(self, timeout, nodes=None):
        """Wait until `nodes`, by default all members, have exactly the published records."""
        pending = list(nodes or self.get_nodes())

        def is_known():
            while pending and pending[-1].gossip.range_map.get_records() == tuple(self.records):
                pending.pop()
            return not pending

        return await self.wait_until(is_known, timeout)

    async def measure_traffic(self, duration, publish=lambda: None):
        """Return the frames and bytes that a peer sends a second. Calls `publish` every 2 s."""
        frame_count, byte_count = self.fabric.frame_count, self.fabric.byte_count
        for _ in range(duration // 2):
            publish()
            await asyncio.sleep(2)
        peer_seconds = duration * len(self.nodes)
        return (
            (self.fabric.frame_count - frame_count) / peer_seconds,
            (self.fabric.byte_count - byte_count) / peer_seconds,
        )

    def publish_steady_loads(self):
        for index in range(len(self.records)):
            self.publish_load(
                index,
                descriptor_count=125_000 + self.rng.randrange(20),
                query_rate=self.rng.gauss(200, 10),
                write_rate=self.rng.uniform(3, 7),
            )

    def _create_record(self, interval, group_size):
        members = tuple(self.create_member(index < VOTER_COUNT) for index in range(group_size))
        load = RangeLoad(descriptor_count=125_000, query_rate=200.0, write_rate=5.0)
        leader_id = self.rng.choice(members[:VOTER_COUNT]).id
        return RangeRecord(generate_id(self.rng), interval, 1, 1, members, 1, 1, leader_id, load)
