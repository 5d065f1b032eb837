"""One peer's installation: a name, a host and a drive, and the process that currently runs it."""

import contextlib
import logging

from tests.simulation.disk import Drive, SimulatedDisk
from tests.simulation.loop import ProcessKilledError
from tests.simulation.network import SimulatedNetwork
from tests.simulation.runtime import SimulatedRuntime
from topicring.model.errors import UnavailableError
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import PeerInfo
from topicring.raft.storage.disk import DiskFailedError
from topicring.server.peer import Peer

logger = logging.getLogger(__name__)

_SUPERVISOR_RESTART_DELAY = 2.0


class Node:
    def __init__(self, exchange, name, host):
        self.name = name
        self.host = host
        self.port = 7000  # Change it while the node is down to restart at a new address.
        self.drive = Drive(host)
        self.process = self.network = None
        self.peer = None  # Set from the end of `Peer.start` to the start of `Peer.stop` or a kill.
        self.seeds = ()
        self.is_leaving = False
        self.read_policy = ReadPolicy()
        self._exchange = exchange

    @property
    def address(self):
        return f"{self.name}.invalid:{self.port}"

    @property
    def info(self):
        return PeerInfo(self.name, self.address, self.host.name, self.host.region)

    @property
    def is_running(self):
        return self.process is not None and self.process.is_alive

    @property
    def is_ready(self):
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
        if self.is_running or self.name not in exchange.nodes or not self.host.is_powered:
            return
        self.seeds = exchange.choose_seeds(self)
        logger.info("start %s at %s on %s", self.name, self.address, self.host.name)
        self.process = self.host.start_process(self.name)
        self.process.exit_callbacks.append(self._clear_peer)
        self.network = SimulatedNetwork(exchange.fabric, self.process, self.address)
        self.process.spawn(self._run_peer())

    def kill(self):
        if self.process is not None:
            self.process.kill()

    def decommission(self):
        """Remove the node permanently."""
        self._exchange.nodes.pop(self.name, None)
        self.kill()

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

    async def _run_peer(self):
        peer = Peer(
            SimulatedRuntime(self.process),
            self.network,
            SimulatedDisk(self.drive, self.process),
            self._exchange.manifest,
            self.info,
            self.seeds,
            read_policy=self.read_policy,
        )
        self.process.after_callback = _create_observer(peer, self._exchange.monitor)
        try:
            await peer.start()
        except DiskFailedError as error:
            logger.info("exit during start: %r", error)
        else:
            self.peer = peer
            logger.info("exit: %r", await peer.wait_for_fatal_error())
        self._exchange.counters["fatal_exits"] += 1
        self._exchange.scheduler.call_later(_SUPERVISOR_RESTART_DELAY, self.start)
        self.kill()

    async def _stop_peer(self):
        peer, self.peer = self.peer, None
        if peer is not None:
            await peer.stop()
            self.kill()

    def _clear_peer(self):
        self.peer = None


def _create_observer(peer, monitor):
    """Return a function that reports each advance of `peer`'s applied state to `monitor`."""
    replica = applied_index = None

    def observe_peer():
        nonlocal replica, applied_index
        # The previous replica comes first: one callback can both advance and replace it.
        if replica is not None and replica.log.applied_index != applied_index:
            applied_index = replica.log.applied_index
            monitor.observe_replica(replica)
        if peer.membership.replica is not replica:
            replica, applied_index = peer.membership.replica, None
            observe_peer()

    return observe_peer
