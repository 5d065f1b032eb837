"""One peer's installation: a name, a host and a drive, and the process that currently runs it."""

import contextlib
import logging

from tests.support.simulation.disk import Drive, SimulatedDisk
from tests.support.simulation.loop import ProcessKilledError
from tests.support.simulation.network import SimulatedNetwork
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.small_files import MISS_RATE
from topicring.model.capacity import UNKNOWN_LEVEL, encode_capacity
from topicring.model.errors import UnavailableError
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import PeerInfo
from topicring.server.peer import Peer
from topicring.storage.errors import DiskFailedError
from topicring.transport.frames import PROTOCOL_VERSION

logger = logging.getLogger(__name__)

_SUPERVISOR_RESTART_DELAY = 2.0


class Node:
    def __init__(self, exchange, name, host):
        self.name = name  # As in the certificate, which a clone shares.
        self.label = name  # Unique: the key in `Exchange.nodes`, in partitions and in the log.
        self.institution = host.institution
        self.version = PROTOCOL_VERSION
        self.avoids_voting = False
        self.max_bandwidth = 0
        self.trusts_disk = False  # Applies from the next start on.
        self.capacity_bytes = 1 << 40  # As published at a start. It is not enforced.
        self.port = 7000  # Change it while the node is down to restart at a new address.
        self.drive = Drive(host)  # The data directory. Replace it while the node is down.
        self.process = self.network = None
        self.peer = None  # Set from the end of `Peer.start` to the start of `Peer.stop` or a kill.
        self.seeds = ()
        self.is_leaving = False
        self.read_policy = ReadPolicy()
        self._exchange = exchange

    @property
    def host(self):
        return self.drive.host

    @property
    def address(self):
        return f"{self.label}.invalid:{self.port}"

    @property
    def info(self):
        host = self.host
        is_current = self.version == PROTOCOL_VERSION
        level = encode_capacity(self.capacity_bytes) if is_current else UNKNOWN_LEVEL
        return PeerInfo(
            self.name,
            self.address,
            host.name,
            host.region,
            self.institution,
            self.version,
            host.boot_id,
            self.avoids_voting,
            max_bandwidth=self.max_bandwidth,
            memory_level=level,
            disk_level=level,
        )

    @property
    def is_running(self):
        return self.process is not None and self.process.is_alive

    @property
    def is_ready(self):
        """A peer that fits no range serves, but has not reached the state that scripts await."""
        return self.is_serving and (self.replica is not None or self.info.is_gateway)

    @property
    def is_serving(self):
        return self.peer is not None and self.peer.get_status().unready_reason is None

    @property
    def replica(self):
        return self.peer and self.peer.membership.replica

    @property
    def is_leader(self):
        return self.replica is not None and self.replica.log.is_leader

    @property
    def stored_identity(self):
        replica = self.drive.image.replica
        return replica and replica.identity

    def start(self):
        """Start the peer, unless it is running, is decommissioned or has no power."""
        exchange = self._exchange
        if self.is_running or exchange.nodes.get(self.label) is not self:
            return
        if not self.host.is_powered:
            return
        if self._is_watermark_locked():
            logger.info("exit of %s: another process has locked its watermark", self.label)
            exchange.counters["locked_watermarks"] += 1
            exchange.scheduler.call_later(_SUPERVISOR_RESTART_DELAY, self.start)
            return
        self.seeds = exchange.choose_seeds(self)
        logger.info("start %s at %s on %s", self.label, self.address, self.host.name)
        self.drive.file_system.miss_rate = MISS_RATE * exchange.scenario.has_small_files
        self.process = self.host.start_process(self.label)
        self.process.exit_callbacks.append(self._clear_peer)
        self.network = SimulatedNetwork(
            exchange.fabric, self.process, self.address, self.institution, self.name
        )
        self.process.spawn(self._run_peer())

    def kill(self):
        if self.process is not None:
            self.process.kill()

    def decommission(self):
        """Remove the node permanently."""
        if self._exchange.nodes.get(self.label) is self:
            del self._exchange.nodes[self.label]
        self.kill()

    def reboot(self):
        """Reboot the node's host at once, and start all of that host's nodes."""
        self.host.power_off()
        self.host.power_on()
        self._exchange.start_nodes(self.host)

    def copy_drive(self, host=None):
        """Return a copy of the data directory as it is now, on `host` or else the same host."""
        drive = Drive(host or self.host)
        drive.image, drive.loss_time = self.drive.image, self.drive.loss_time
        # All copies belong to one peer: they count once toward a write's durable copies, and
        # share one watermark on each host.
        drive.sync_records = self.drive.sync_records
        watermarks = self._exchange.watermarks
        watermarks[self.name, self.host] = self.drive.watermarks
        drive.watermarks = watermarks.setdefault((self.name, drive.host), drive.watermarks)
        return drive

    async def stop(self):
        """Stop the peer as SIGTERM does."""
        if self.peer is not None:
            with contextlib.suppress(ProcessKilledError):
                await self.process.run(self._stop_peer())

    async def leave(self):
        """Leave the exchange and decommission the peer. It stays if it is refused or killed."""
        if self.peer is None or self.is_leaving:
            return
        self.is_leaving = True
        try:
            await self.process.run(self.peer.leave())
        except (ProcessKilledError, UnavailableError) as error:
            logger.info("%s did not leave: %r", self.name, error)
        else:
            await self.stop()
            self.decommission()
        self.is_leaving = False

    def _is_watermark_locked(self):
        return any(
            node.is_running and node.drive.watermarks is self.drive.watermarks
            for node in self._exchange.get_namesakes(self)
        )

    async def _run_peer(self):
        try:
            peer = self._create_peer()
            self.process.after_callback = _create_observer(peer, self._exchange.monitor)
            await peer.start()
        except DiskFailedError as error:
            logger.info("exit during start: %r", error)
        else:
            self.peer = peer
            logger.info("exit: %r", await peer.wait_for_fatal_error())
        self._exchange.counters["fatal_exits"] += 1
        self._exchange.scheduler.call_later(_SUPERVISOR_RESTART_DELAY, self.start)
        self.kill()

    def _create_peer(self):
        return Peer(
            SimulatedRuntime(self.process),
            self.network,
            SimulatedDisk(self.drive, self.process),
            self._exchange.manifest,
            self.info,
            self.seeds,
            self._exchange.verifier,
            read_policy=self.read_policy,
            trusts_disk=self.trusts_disk,
        )

    async def _stop_peer(self):
        peer, self.peer = self.peer, None
        if peer is not None:
            await peer.stop()
            self.kill()

    def _clear_peer(self):
        self.peer = None


def _create_observer(peer, monitor):
    """Return a function that reports each advance of `peer`'s applied state to `monitor`."""
    replica = applied_index = fences = None

    def observe_peer():
        nonlocal replica, applied_index, fences
        if peer.membership.fences.fences is not fences:
            fences = peer.membership.fences.fences
            for group_id in (member_id for fence in fences for member_id in fence.dead_ids):
                monitor.fence_group(group_id)
        # The previous replica comes first: one callback can both advance and replace it.
        if replica is not None and replica.log.applied_index != applied_index:
            applied_index = replica.log.applied_index
            monitor.observe_replica(replica)
        if peer.membership.replica is not replica:
            replica, applied_index = peer.membership.replica, None
            observe_peer()

    return observe_peer
