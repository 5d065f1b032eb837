"""Gateways beside the ring. They hold nothing, so the fault model does not limit their faults."""

import asyncio
import errno
import logging

from tests.support.simulation.history import ViolationError
from tests.support.simulation.host import Host
from tests.support.simulation.network import Partition, SimulatedNetwork
from tests.support.simulation.node import Node
from topicring.model.ring import PeerInfo

logger = logging.getLogger(__name__)

_MEAN_FAULT_GAP = 10.0
_FINAL_TIMEOUT = 15.0


class _OutboundNetwork(SimulatedNetwork):
    def __init__(self, fabric, gateway):
        super().__init__(fabric, gateway.process, None, gateway.institution, gateway.name)
        self._gateway = gateway

    async def connect(self, address, *arguments):
        gateway = self._gateway
        gateway.dial_count += 1
        if not gateway.can_reach(address):
            await asyncio.sleep(120 if gateway.drops_dials else 0.002)
            raise ConnectionRefusedError(errno.ECONNREFUSED, f"the proxy refuses {address}")
        await super().connect(gateway.aliases.get(address, address), *arguments)


class GatewayNode(Node):
    """It reaches its seeds, and `reachable_share` of the other addresses."""

    def __init__(
        self, exchange, name, host, reachable_share=1.0, drops_dials=False, seeds=(), aliases=()
    ):
        super().__init__(exchange, name, host)
        self.aliases = dict(aliases)  # The advertised address to which each of these is forwarded.
        self.reachable_share = reachable_share
        self.drops_dials = drops_dials  # Otherwise a proxy refuses them at once.
        self.seeds = seeds or exchange.choose_seeds(self)
        self.dial_count = 0
        self._draws = {}  # By address.
        self._rng = exchange.scheduler.create_rng(name)

    @property
    def info(self):
        host = self.host
        return PeerInfo(
            self.name, "", host.name, host.region, self.institution, self.version, is_gateway=True
        )

    def can_reach(self, address):
        draw = self._draws.setdefault(address, self._rng.random())
        return address in self.seeds or draw < self.reachable_share

    def start(self):
        if not self.is_running:
            self._start_process().spawn(self._run_peer())

    async def start_without_supervisor(self):
        """Raise the error with which the start fails."""

        async def start_peer():
            await self._create_peer().start()

        try:
            await self._start_process().run(start_peer())
        finally:
            self.kill()

    def _start_process(self):
        self.process = self.host.start_process(self.label)
        self.process.exit_callbacks.append(self._clear_peer)
        self.network = _OutboundNetwork(self._exchange.fabric, self)
        return self.process

    def replace_stale_seeds(self):
        """As its operator would, once all have left or moved."""
        nodes = self._exchange.nodes.values()
        addresses = [self.aliases.get(seed, seed) for seed in self.seeds]
        if not any(node.address in addresses and node.drive.has_replica for node in nodes):
            self.kill()
            self.seeds = self._exchange.choose_seeds(self)
        self.start()


def add_gateway(exchange, region="region0", **options):
    name = f"gateway{len(exchange.gateways)}"
    institution = exchange.scenario.get_institution(len(exchange.hosts) + len(exchange.gateways))
    host = Host(exchange.scheduler, f"{name}-host", region, institution=institution)
    exchange.gateways.append(gateway := GatewayNode(exchange, name, host, **options))
    gateway.start()
    return gateway


def add_random_gateways(exchange):
    rng, scenario = exchange.scheduler.create_rng("gateways"), exchange.scenario
    for _ in range(scenario.gateway_count):
        add_gateway(
            exchange,
            f"region{rng.randrange(scenario.region_count + 1)}",
            reachable_share=rng.choice((0.0, 0.3, 1.0)),
            drops_dials=rng.random() < 0.5,
            seeds=exchange.choose_seeds(None)[: rng.choice((1, 3))],
        )


async def inject_gateway_faults(injector):
    """Crash, wipe, pause or partition one gateway after another, until the faults stop."""
    exchange = injector.exchange
    rng = exchange.scheduler.create_rng("gateway faults")
    while True:
        await injector.hold_fault(rng.expovariate(1 / _MEAN_FAULT_GAP))
        if injector.is_stopping:
            return
        gateway, name = rng.choice(exchange.gateways), rng.choice(("crash", "pause", "partition"))
        injector.record_fault(f"gateway_{name}", [gateway])
        duration = rng.uniform(0.1, rng.choice((3.0, 40.0)))
        if name == "crash":
            gateway.kill()
            if rng.random() < 0.3:
                gateway.drive.wipe()
            await injector.hold_fault(duration)
            gateway.replace_stale_seeds()
        elif name == "pause":
            gateway.host.pause(stop_clock=rng.random() < 0.5, stop_wall_clock=rng.random() < 0.5)
            await injector.hold_fault(duration)
            gateway.host.resume()
            gateway.host.synchronize_wall_clock()
        else:
            outside = frozenset(label for label in exchange.nodes if rng.random() < 0.7)
            exchange.fabric.add_partition(cut := Partition(frozenset([gateway.label]), outside))
            await injector.hold_fault(duration)
            exchange.fabric.remove_partition(cut)


async def check_gateways(exchange, workload):
    """Require each gateway of a converged ring to get a current map, and to serve in full."""
    for gateway in exchange.gateways:
        gateway.replace_stale_seeds()
        await exchange.wait_until_resolved(lambda node=gateway: _find_problem(exchange, node))
        client, request = workload.client, workload.create_new_rows(5)
        if not await client.send_write(request, _FINAL_TIMEOUT, gateway):
            raise ViolationError(f"a write through {gateway.name} failed after convergence")
        vector = client.history.get_vector(request.writes[0].key)
        if not await client.query(vector, 1000, _FINAL_TIMEOUT, node=gateway):
            raise ViolationError(f"a query through {gateway.name} was not complete")


def _find_problem(exchange, gateway):
    if gateway.peer is None:
        return f"{gateway.name} is not running"
    if reason := gateway.peer.get_status().unready_reason:
        return f"{gateway.name} is not ready: {reason}"
    replicas = [node.replica for node in exchange.nodes.values() if node.is_leader]
    expected = {
        (r.identity.group_id, r.state.generation, r.log.configuration.index) for r in replicas
    }
    records = gateway.peer.gossip.range_map.get_records()
    if {(record.group_id, *record.version[:2]) for record in records} != expected:
        return f"{gateway.name} has an outdated range map"
    return None
