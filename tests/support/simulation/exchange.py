"""A simulated exchange: hosts, nodes and the network between them."""

import asyncio
import collections
import itertools
import logging

from tests.support.simulation.convergence import find_unconverged_reason
from tests.support.simulation.disk import SimulatedDisk
from tests.support.simulation.history import ViolationError
from tests.support.simulation.host import Host
from tests.support.simulation.interface import Shaper
from tests.support.simulation.invariants import OwnershipMonitor
from tests.support.simulation.manifests import build_scenario_manifest
from tests.support.simulation.network import Fabric, SimulatedNetwork
from tests.support.simulation.node import Node
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.trust import SimulatedVerifier
from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.membership.founding import bootstrap_ring
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import (
    COPY_COUNT,
    MAX_CLOCK_DRIFT,
    VOTER_COUNT,
    Member,
    PeerInfo,
    generate_id,
)
from topicring.model.worker_names import build_worker_name, parse_worker_name
from topicring.raft.driver.startup import create_founder
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture
from topicring.storage.disk import Identity
from topicring.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

CAPACITY_RATIO = 100
_SEED_COUNT = 3
_POLL_INTERVAL = 0.5


def divide_key_space(range_count):
    """Return `range_count` intervals of equal width."""
    starts = [
        ((index << 16) // range_count).to_bytes(2).ljust(KEY_BYTES, b"\0")
        for index in range(1, range_count)
    ]
    return [
        Interval(*ends) for ends in itertools.pairwise([KEY_SPACE_START, *starts, KEY_SPACE_END])
    ]


class Exchange:
    def __init__(self, scheduler, scenario):
        self.scheduler = scheduler
        self.scenario = scenario
        self.manifest = build_scenario_manifest(scenario)
        self.fabric = Fabric(scheduler)
        self.monitor = OwnershipMonitor()
        self.counters = collections.Counter()
        self.losing_group_ids = set()  # Of a dispute. Their copies stay, by design.
        self.has_changed_rows = False  # Set by a test that changes one member's rows.
        self.traffic = {}
        self.hosts = []
        self.nodes = {}  # By name, without the decommissioned ones.
        self._first_drives = {}  # By credential, with those of decommissioned nodes.
        self.gateways = []  # Not among `nodes`.
        self.watermarks = {}  # By peer name and host, for the nodes whose drives were copied.
        self.founder_images = {}  # The oldest backups.
        self.has_seeds = True  # Whether the nodes that start from now on get `--join` addresses.
        self.older_names = set()  # Of the nodes that are created with the previous version.
        self.verifier = SimulatedVerifier()
        self._clones = []
        self._newest_host = None
        self._worker_numbers = collections.Counter()  # The highest, by credential.
        self._node_indices = itertools.count()
        self._host_indices = itertools.count()
        self._pending_workers = []  # The names that `_newest_host` still lacks.
        self._rng = scheduler.create_rng("exchange")
        self.monitor.handoff_listeners.append(lambda _: self.counters.update(["handoff_steps"]))

    @property
    def drives(self):
        return self._first_drives.values()

    async def bootstrap_ring(self, founder_count):
        """Start `founder_count` peers, found the ring on them, and wait until they are ready."""
        await self.run_bootstrap(await self.start_founders(founder_count))
        await self._wait_for_nodes(lambda node: node.is_ready, "is not ready after founding")
        self.founder_images = {node: node.drive.image for node in self.nodes.values()}

    async def start_founders(self, founder_count):
        founders = [self.add_node() for _ in range(founder_count)]
        while len({node.info.credential_name for node in founders}) < min(
            founder_count, COPY_COUNT
        ):
            founders.append(self.add_node())
        await self._wait_for_nodes(lambda node: node.peer is not None, "has not started")
        return founders

    async def run_bootstrap(self, founders, name="administrator", wall_clock_error=0.0):
        """Run `topicring bootstrap` once, and raise its error, if any."""
        host = Host(self.scheduler, name, founders[0].host.region)
        host.wall_clock_error = wall_clock_error
        process = host.start_process(name)
        try:
            await process.run(self._bootstrap_ring(process, [node.address for node in founders]))
        finally:
            process.kill()

    async def restore_ring(self, group_sizes):
        """Start from the disks of an empty ring with equal ranges, and skip its growth."""
        ring_id = generate_id(self._rng)
        intervals = divide_key_space(len(group_sizes))
        await asyncio.gather(
            *(
                self.store_group(ring_id, interval, [self.create_node() for _ in range(size)])
                for interval, size in zip(intervals, group_sizes, strict=True)
            )
        )
        for node in self.nodes.values():
            node.start()
        if len(group_sizes) == 1 or min(group_sizes) >= VOTER_COUNT:
            await self.wait_until_converged()
        else:  # A smaller group beside another converges only once the balancer has filled it.
            await self._wait_for_nodes(lambda node: node.is_ready, "is not ready")

    def add_node(self, host=None, name=None):
        """Start a new peer, which joins by itself."""
        node = self.create_node(host, name)
        node.start()
        return node

    def add_credential(self):
        """Start a new peer, or with `worker_counts` a new host with all of its workers."""
        self._pending_workers.clear()
        self.add_node()
        while self._pending_workers:
            self.add_node()

    def add_worker(self, node):
        """Start a further worker of the credential of `node`, under a name that is still unused."""
        credential_name = node.info.credential_name
        number = self._worker_numbers[credential_name] + 1
        return self.add_node(node.host, build_worker_name(credential_name, number))

    def get_workers(self, node):
        """Return the nodes with the credential of `node`, in the order of their numbers."""
        name = node.info.credential_name
        return [other for other in self.nodes.values() if other.info.credential_name == name]

    def add_spare_host(self, node):
        """Return a new, empty host in the institution and region of `node`."""
        return self.add_host(node.host.region, node.institution)

    def add_clone(self, node, host=None):
        """Return a stopped node with the certificate of `node`, and a copy of its directory.

        The clone has its own address, on `host` or else a spare one. Decommission it, or call
        `replace_with_clone`, before the run's final checks.
        """
        clone = Node(self, node.name, node.host)
        clone.drive = node.copy_drive(host or self.add_spare_host(node))
        clone.institution, clone.read_policy = node.institution, node.read_policy
        self._clones.append(clone)
        clone.label = f"{node.name}-clone{len(self._clones)}"
        clone.port += 1000 * len(self._clones)
        self.nodes[clone.label] = clone
        return clone

    def replace_with_clone(self, clone):
        """Decommission the original, and restart `clone` as the only node of that name."""
        if original := self.nodes.get(clone.name):
            original.decommission()
        clone.decommission()
        clone.label = clone.name
        self.nodes[clone.label] = clone
        clone.start()

    def get_namesakes(self, node):
        """Return the other nodes that use the certificate of `node`."""
        candidates = dict.fromkeys((self.nodes.get(node.name), *self._clones))
        return [
            other
            for other in candidates
            if other and other is not node and other.name == node.name
            if self.nodes.get(other.label) is other
        ]

    def start_nodes(self, host):
        for node in self.nodes.values():
            if node.host is host:
                node.start()

    def choose_seeds(self, node):
        addresses = self._get_member_addresses(node) if self.has_seeds else []
        return self._rng.sample(addresses, min(_SEED_COUNT, len(addresses)))

    def replace_stale_seeds(self):
        """Restart each joining peer whose seeds have all left or moved, as its operator would."""
        for node in self.nodes.values():
            if node.stored_identity is not None:
                continue
            if set(node.seeds).isdisjoint(self._get_member_addresses(node)):
                node.kill()
                node.start()

    def get_group_nodes(self, group_id):
        names = dict.fromkeys(member.peer.name for member in self.monitor.groups[group_id].members)
        return [self.nodes[name] for name in names if name in self.nodes]

    async def wait_until_converged(self):
        await self.wait_until_resolved(
            lambda: find_unconverged_reason({name: node.peer for name, node in self.nodes.items()})
        )

    async def wait_until_stable(self, duration=90.0):
        """Wait until no range or configuration has changed for `duration`."""
        versions, change_time = None, self.scheduler.now

        def find_change():
            nonlocal versions, change_time
            replicas = [node.replica for node in self.nodes.values()]
            current = [r and (r.state.generation, r.log.configuration.index) for r in replicas]
            if current != versions:
                versions, change_time = current, self.scheduler.now
            is_stable = self.scheduler.now >= change_time + duration
            return None if is_stable else "ranges or members keep changing"

        await self.wait_until_resolved(find_change)

    async def wait_until(self, condition, poll_interval=_POLL_INTERVAL):
        await self.wait_until_resolved(
            lambda: None if condition() else "the script's condition is false", poll_interval
        )

    async def wait_until_resolved(self, find_problem, poll_interval=_POLL_INTERVAL):
        """Wait until `find_problem` returns None, or fail with its text at the timeout."""
        timeout = self.scenario.convergence_timeout
        deadline = self.scheduler.now + timeout
        while (problem := find_problem()) is not None:
            if self.scheduler.now > deadline:
                raise ViolationError(f"no convergence within {timeout} s: {problem}")
            logger.debug("waiting: %s", problem)
            await asyncio.sleep(poll_interval)

    async def _wait_for_nodes(self, condition, problem):
        def find_problem():
            names = [node.name for node in self.nodes.values() if not condition(node)]
            return f"peer {names[0]} {problem}" if names else None

        await self.wait_until_resolved(find_problem)

    def _get_member_addresses(self, excluded):
        nodes = self.nodes.values()
        return [node.address for node in nodes if node.drive.has_replica and node is not excluded]

    def _add_numbered_host(self, host_index):
        region = f"region{host_index % self.scenario.region_count}"
        self._newest_host = self.add_host(region, self.scenario.get_institution(host_index))

    def _reserve_worker_names(self, credential_name, count):
        self._worker_numbers[credential_name] = count
        self._pending_workers = [build_worker_name(credential_name, n) for n in range(count, 0, -1)]

    def create_node(self, host=None, name=None):
        index, scenario = next(self._node_indices), self.scenario
        if host is None and (counts := scenario.worker_counts):
            if not self._pending_workers:
                self._add_numbered_host(host_index := next(self._host_indices))
                self._reserve_worker_names(f"p{index}", counts[host_index % len(counts)])
            name = self._pending_workers.pop()
        elif host is None and (index % scenario.peers_per_host == 0 or self._newest_host is None):
            self._add_numbered_host(index // scenario.peers_per_host)
        name = name or f"p{index}"
        credential_name, number = parse_worker_name(name)
        self._worker_numbers[credential_name] = max(number, self._worker_numbers[credential_name])
        node = self.nodes[name] = Node(self, name, host or self._newest_host)
        if scenario.no_vote_fraction:
            node.avoids_voting = self._rng.random() < scenario.no_vote_fraction
        if limits := scenario.max_bandwidths:
            node.max_bandwidth = limits[index % len(limits)]
        if scenario.min_capacity_bytes:
            exponent = self._rng.choice((0, 1, self._rng.random()))
            node.capacity_bytes = scenario.min_capacity_bytes * CAPACITY_RATIO**exponent
        node.version -= node.name in self.older_names
        if scenario.trusted_fraction:
            node.trusts_disk = self._rng.random() < scenario.trusted_fraction
        if index % 2:
            node.read_policy = ReadPolicy(radius_prediction="always")
        # The drives of one credential count once toward a write's durable copies.
        first_drive = self._first_drives.setdefault(credential_name, node.drive)
        node.drive.sync_records = first_drive.sync_records
        return node

    def add_host(self, region, institution):
        # The extremes are the likeliest to expose a missing drift allowance.
        drift = 0.99 * MAX_CLOCK_DRIFT * self._rng.choice((-1, 1, self._rng.uniform(-1, 1)))
        host = Host(self.scheduler, f"host{len(self.hosts)}", region, drift, institution)
        host.synchronize_wall_clock()
        if bytes_per_second := self.scenario.link_bytes_per_second:
            self.limit_bandwidth(host, bytes_per_second)
        self.hosts.append(host)
        return host

    def limit_bandwidth(self, host, bytes_per_second):
        uplink, downlink = (Shaper(self.scheduler, bytes_per_second) for _ in range(2))
        self.fabric.update_interface(host, uplink=uplink, downlink=downlink)

    async def store_group(self, ring_id, interval, nodes, rows=None):
        """Write a group to the drives of the stopped `nodes`. The first ones are its voters."""
        state = RangeState(self.manifest)
        state.interval, state.generation = interval, 1
        if rows is not None:
            state.table.upsert(rows)
        chunks = list(RangeCapture(state).export_chunks())
        group_id = generate_id(self._rng)
        members = [
            Member(generate_id(self._rng), node.info, is_voter=index < VOTER_COUNT)
            for index, node in enumerate(nodes)
        ]
        for node, member in zip(nodes, members, strict=True):
            process = node.host.start_process(node.name)
            disk, identity = (
                SimulatedDisk(node.drive, process),
                Identity(ring_id, group_id, member.id),
            )
            await process.run(create_founder(disk, identity, members, chunks))
            process.kill()

    async def _bootstrap_ring(self, process, addresses):
        runtime = SimulatedRuntime(process)
        local = PeerInfo(process.name, "", process.host.name, process.host.region)
        endpoint = Endpoint(runtime, SimulatedNetwork(self.fabric, process), local, self.manifest)
        await bootstrap_ring(runtime, endpoint, addresses)
        await endpoint.close()
