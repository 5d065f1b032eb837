"""The simulated network: addresses, delays, partitions, and the `Network` of one process."""

import asyncio
import errno
from dataclasses import dataclass, replace

from tests.support.simulation.connection import SimulatedConnection
from tests.support.simulation.interface import HEALTHY_INTERFACE
from topicring.model.worker_names import get_credential_name
from topicring.transport.network import KEEPALIVE_IDLE

_CONNECT_RETRY_DELAYS = (1, 2, 4, 8, 16, 32, 64)  # Linux's SYN retransmission schedule.


@dataclass
class Conditions:
    """Delays are one-way seconds. Rates are probabilities per frame."""

    host_delay: float = 0.00005
    region_delay: float = 0.0005
    min_wide_area_delay: float = 0.01
    max_wide_area_delay: float = 0.08
    jitter: float = 0.2  # The largest extra delay, as a fraction of the link's delay.
    bytes_per_second: float = 100e6
    # Faults that TCP and TLS expose. They keep the frames of one connection in order.
    packet_loss_rate: float = 0.0  # Delays the stream by retransmission timeouts.
    stall_rate: float = 0.0  # Delays the stream by up to max_stall.
    max_stall: float = 60.0
    reset_rate: float = 0.0
    refusal_rate: float = 0.0  # Per connection attempt.
    # Faults that TLS rules out. They spare a connection's first frame, which is the handshake.
    frame_loss_rate: float = 0.0
    frame_duplication_rate: float = 0.0
    frame_reordering_rate: float = 0.0


@dataclass(frozen=True, eq=False)
class Partition:
    """Blocks traffic between the process names in `inside` and `outside` (None: all others)."""

    inside: frozenset
    outside: frozenset | None = None
    blocks_outbound: bool = True
    blocks_inbound: bool = True

    def is_blocking(self, source, destination):
        if source in self.inside:
            return self.blocks_outbound and self._is_outside(destination)
        return self.blocks_inbound and destination in self.inside and self._is_outside(source)

    def _is_outside(self, name):
        return name not in self.inside if self.outside is None else name in self.outside


class Fabric:
    """Everything between the processes."""

    def __init__(self, scheduler, conditions=None):
        self.scheduler = scheduler
        self.conditions = conditions or Conditions()
        self.rng = scheduler.create_rng("network")
        self.listeners = {}
        self.partitions = []
        self.blocked_connections = []
        self.frame_count = 0
        self.handshake_count = 0
        self.byte_count = 0
        self.wide_area_delays = {}  # By the set of two regions. Missing ones are drawn.

    def add_partition(self, partition):
        self.partitions.append(partition)

    def remove_partition(self, partition):
        """Heal `partition`. Connections then retransmit what they sent during it."""
        self.partitions.remove(partition)
        self._retransmit_blocked()

    def update_interface(self, host, **changes):
        """Set fields of the `Interface` of `host`."""
        previous, interface = host.interface, replace(host.interface, **changes)
        host.interface = HEALTHY_INTERFACE if interface == HEALTHY_INTERFACE else interface
        if interface.max_frame_bytes > previous.max_frame_bytes:
            self._retransmit_blocked()

    def _retransmit_blocked(self):
        blocked, self.blocked_connections = self.blocked_connections, []
        for connection in blocked:
            connection.retransmit()

    def is_blocked(self, source, destination):
        return any(partition.is_blocking(source, destination) for partition in self.partitions)

    def get_delay(self, source_host, destination_host):
        conditions = self.conditions
        if source_host is destination_host:
            return conditions.host_delay
        if source_host.region == destination_host.region:
            return conditions.region_delay
        regions = frozenset((source_host.region, destination_host.region))
        if regions not in self.wide_area_delays:
            self.wide_area_delays[regions] = self.rng.uniform(
                conditions.min_wide_area_delay, conditions.max_wide_area_delay
            )
        return self.wide_area_delays[regions]


class SimulatedNetwork:
    """The `Network` of `process`, whose certificate bears `name`, or else the process's name."""

    # The period of the kernel's TCP keepalive, which keeps a connection through a firewall.
    keepalive_interval = KEEPALIVE_IDLE

    def __init__(self, fabric, process, listen_address=None, institution="", name=None):
        self.fabric = fabric
        self.process = process
        self.name = get_credential_name(name or process.name)
        self.institution = institution
        self.connections = {}  # The open ones, as an ordered set.
        self.sent_byte_count = 0
        self.create_receiver = None  # Set while listening.
        self._listen_address = listen_address
        process.exit_callbacks.append(self._close_sockets)

    async def listen(self, create_receiver):
        if self._listen_address is None:
            return
        previous = self.fabric.listeners.get(self._listen_address)
        if previous is not None and previous.create_receiver is not None:
            raise OSError(errno.EADDRINUSE, f"address {self._listen_address} is in use")
        self.create_receiver = create_receiver
        self.fabric.listeners[self._listen_address] = self

    async def connect(self, address, create_receiver, worker_number=1):
        """Each simulated worker has an address of its own."""
        server = await self._exchange_handshake(address)  # TCP.
        is_refused = self.fabric.rng.random() < self.fabric.conditions.refusal_rate
        if is_refused or server.create_receiver is None:
            raise ConnectionRefusedError(errno.ECONNREFUSED, f"{address} refused the connection")
        while server.process.is_paused and server.process.is_alive:
            await asyncio.sleep(0.1)
        self.fabric.handshake_count += 1
        if server.process.processor is not None:
            await self._wait_for_server_handshake(server.process)
        await self._exchange_handshake(address)  # TLS, which needs the server's process to run.
        if server.create_receiver is None:
            raise ConnectionResetError(errno.ECONNRESET, f"{address} reset the connection")
        self.process.charge_operation("handshake")
        SimulatedConnection.open_pair(self, server, create_receiver)

    async def close(self):
        self.create_receiver = None

    async def _wait_for_server_handshake(self, server_process):
        """The server's work queues behind its other events, and is done even if the dial ends."""
        scheduler, completion = self.fabric.scheduler, self.process.create_future()

        def perform_handshake():
            server_process.charge_operation("handshake")
            end_time = server_process.busy_until
            scheduler.deliver_at(end_time, self.process, completion.set_result, None)

        scheduler.deliver_at(scheduler.now, server_process, perform_handshake)
        while server_process.is_alive and not completion.done():
            await asyncio.wait([completion], timeout=1.0)

    async def _exchange_handshake(self, address):
        """Wait for one round trip to `address`, and return the network that last bound it."""
        fabric = self.fabric
        for retry_delay in _CONNECT_RETRY_DELAYS:
            server = fabric.listeners.get(address)
            if server is None:
                await asyncio.sleep(2 * fabric.conditions.region_delay)
                raise ConnectionRefusedError(errno.ECONNREFUSED, f"nothing listens on {address}")
            local_host, host = self.process.host, server.process.host
            if (
                host.is_powered
                and not host.is_paused
                and not fabric.is_blocked(self.process.name, server.process.name)
                and not fabric.is_blocked(server.process.name, self.process.name)
                and (host is local_host or not _is_handshake_dropped(local_host, host, fabric.rng))
                and fabric.rng.random() >= fabric.conditions.packet_loss_rate
            ):
                delay = 2 * fabric.get_delay(local_host, host)
                if host is not local_host:
                    delay += local_host.interface.extra_delay + host.interface.extra_delay
                await asyncio.sleep(delay)
                policies = (local_host.interface.outbound_dials, host.interface.inbound_dials)
                if host is not local_host and "refuse" in policies:
                    raise ConnectionRefusedError(errno.ECONNREFUSED, f"{address} is filtered")
                return server
            await asyncio.sleep(retry_delay)
        raise OSError(errno.EHOSTUNREACH, f"{address} is unreachable")

    def _close_sockets(self):
        self.create_receiver = None
        for connection in list(self.connections):
            connection.handle_process_exit()


def _is_handshake_dropped(client_host, server_host, rng):
    client, server = client_host.interface, server_host.interface
    loss_rate = client.packet_loss_rate + server.packet_loss_rate
    is_lost = loss_rate > 0 and rng.random() < loss_rate
    return is_lost or "drop" in (client.outbound_dials, server.inbound_dials)
