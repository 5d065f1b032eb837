"""Endpoints with a few test methods, on the simulated network and clock."""

import asyncio
import contextlib
import resource

import psutil

from tests.support.simulation.host import Host
from tests.support.simulation.network import Conditions, Fabric, SimulatedNetwork
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.scheduler import Scheduler
from topicring.model.manifest import Manifest
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method
from topicring.transport.endpoint import Endpoint
from topicring.transport.frames import PROTOCOL_VERSION

MANIFEST = Manifest(exchange_id="test")
DELAY = 0.01

ECHO = Method(1, bytes, bytes)
SLEEP = Method(2, float, float)
NOTIFY = Method(3, int, None)
BULK_ECHO = Method(4, bytes, bytes, is_bulk=True)
PRIORITY_ECHO = Method(7, bytes, bytes, has_priority=True)
STORE = Method(200, tuple[bytes, float], int, ends_on_stall=True, may_forward=True)


def register_methods(endpoint):
    """Return the list that collects the received ECHO requests and NOTIFY messages."""
    received = []

    def echo_request(request, sender):
        received.append(request)
        return request

    endpoint.register(ECHO, echo_request)
    endpoint.register(BULK_ECHO, echo_request)
    endpoint.register(PRIORITY_ECHO, echo_request)
    endpoint.register(NOTIFY, echo_request)
    endpoint.register(SLEEP, lambda seconds, sender: asyncio.sleep(seconds, seconds))
    endpoint.register(STORE, lambda request, _: asyncio.sleep(request[1], len(request[0])))
    return received


class Node:
    def __init__(self, fabric, name, host, address, manifest, version):
        self.host = host
        self.process = host.start_process(name)
        self.peer = PeerInfo(name, address, host.name, host.region, version=version)
        self.network = SimulatedNetwork(fabric, self.process, address)
        self.endpoint = Endpoint(SimulatedRuntime(self.process), self.network, self.peer, manifest)
        self.received = register_methods(self.endpoint)

    def run_function(self, function, *arguments):
        async def run_in_process():
            result = function(*arguments)
            return await result if hasattr(result, "__await__") else result

        return self.process.run(run_in_process())

    def call(self, other, method=ECHO, request=b"ping", timeout=2.0):
        return self.run_function(self.endpoint.call, other.peer, method, request, timeout)

    def send(self, other, message):
        return self.run_function(self.endpoint.send, other.peer, NOTIFY, message)


async def start_node(
    fabric, name, *, host=None, address=None, manifest=MANIFEST, drift=0.0, version=PROTOCOL_VERSION
):
    host = host or Host(fabric.scheduler, name, drift=drift)
    node = Node(fabric, name, host, address or f"{name}:1", manifest, version)
    await node.run_function(node.endpoint.start)
    return node


def simulate(test):
    """Run `test(fabric, a, b)` in virtual time, with nodes `a` and `b` on separate hosts."""

    async def run_scenario(scheduler):
        fabric = Fabric(scheduler, Conditions(region_delay=DELAY))
        a = await start_node(fabric, "a", drift=-0.01)
        await test(fabric, a, await start_node(fabric, "b", drift=0.01))

    def run_test():
        for seed in range(3):
            scheduler = Scheduler(seed)
            scheduler.run(run_scenario(scheduler))

    return run_test


@contextlib.contextmanager
def limit_memory_growth(byte_count):
    previous = resource.getrlimit(resource.RLIMIT_AS)
    limit = psutil.Process().memory_info().vms + byte_count
    resource.setrlimit(resource.RLIMIT_AS, (limit, previous[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_AS, previous)
