"""Starting and stopping the peers of one cluster directory."""

import signal
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from topicring.cluster.fork_server import ForkServer, describe_log
from topicring.cluster.options import (
    ClusterOptions,
    check_options_match,
    create_state,
    list_bootstrap_flags,
)
from topicring.cluster.ports import PortReservations
from topicring.cluster.provisioning import TOPICRING_COMMAND, list_ports, provision_peers
from topicring.cluster.readiness import wait_until_listening, wait_until_ready
from topicring.cluster.state import ClusterDirectory, ClusterPeer, ClusterState
from topicring.model.errors import InvalidRequestError, TopicringError
from topicring.runtime.files import path_exists
from topicring.server.pid_file import find_process, wait_for_exit
from topicring.trust.authority import Authority

DEFAULT_START_TIMEOUT = 300.0

_STOP_TIMEOUT = 30.0
_MAX_FOUNDER_COUNT = 20  # They form one group. All other peers join at once.


class Launcher:
    """Owns the peers that it starts: `close` kills them, unless `detach` came first.

    With `is_background`, peers of an existing ring are detached as soon as they run. They may be
    a range's majority before they are all ready, so a later failure must not kill them.

    Each `timeout` limits the time without progress, not the total time.
    """

    state: ClusterState  # Set by `start_cluster` and `add_peers`.

    def __init__(
        self,
        directory: ClusterDirectory,
        *,
        is_temporary: bool = False,
        is_background: bool = False,
    ) -> None:
        self.has_detached = False
        self._directory = directory
        self._is_temporary = is_temporary
        self._is_background = is_background
        self._reservations = PortReservations()
        self._fork_server: ForkServer | None = None

    def start_cluster(self, peer_count: int, options: ClusterOptions, timeout: float) -> None:
        """Create the cluster, or start the stopped peers of an existing one; wait until ready."""
        self._directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._directory.hold_lock():
            if path_exists(self._directory.state_path):
                self._load_state()
                check_options_match(self.state, options)
                self._start_peers(self.state.peers, timeout)
            else:
                self._create_cluster(peer_count, options, timeout)
            self._wait_until_ready(self.state.peers, timeout)

    def add_peers(self, peer_count: int, timeout: float) -> list[ClusterPeer]:
        if peer_count < 1:
            raise InvalidRequestError(f"peers must be at least 1, got {peer_count}")
        self._directory.check_exists()
        with self._directory.hold_lock():
            self._load_state()
            seeds = [peer.address for peer in _find_running_peers(self.state.peers)]
            if not seeds and not self.state.settings.seeds:
                raise TopicringError(
                    f"no peer in {self._directory.path} is running; run `topicring cluster up`"
                )
            peers = self._provision_peers(peer_count, seeds)
            self._start_peers(peers, timeout)
            self._wait_until_ready(peers, timeout)
            return peers

    def restart_peer(self, peer: ClusterPeer, timeout: float) -> None:
        with self._directory.hold_lock(is_blocking=True):
            self._reservations.reserve_ports(list_ports(self.load_added_peers()))
            _find_running_peers(self.state.peers)  # Updates the pids, which are saved too.
            self._start_peers([peer], timeout)

    def load_added_peers(self) -> list[ClusterPeer]:
        """Extend `state` by the peers that another command has added, and return them."""
        if not path_exists(self._directory.state_path):
            return []
        names = {peer.name for peer in self.state.peers}
        added = [peer for peer in self._directory.load_state().peers if peer.name not in names]
        self.state.peers += added
        return added

    def wait_for_running_peers(self, timeout: float) -> None:
        self._wait_until_ready(_find_running_peers(self.state.peers), timeout)

    def detach(self) -> None:
        """Let the started peers outlive this process."""
        if self._fork_server is not None:
            self._fork_server.detach()
            self._fork_server = None
        self.has_detached = True

    def close(self) -> None:
        if self._fork_server is not None:
            self._fork_server.close()
            self._fork_server = None
        self._reservations.close()
        if self._is_temporary:
            self._directory.delete_tree()

    def _load_state(self) -> None:
        self.state = self._directory.load_state()
        self._reservations.reserve_ports(list_ports(self.state.peers))

    def _create_cluster(self, peer_count: int, options: ClusterOptions, timeout: float) -> None:
        """Invariant: `cluster.json` exists only if the ring does, so a restart never founds."""
        self.state = create_state(self._directory, peer_count, options)
        try:
            peers = self._provision_peers(peer_count, [])
            founders = [] if self.state.settings.seeds else peers[:_MAX_FOUNDER_COUNT]
            if founders:
                self._bootstrap_ring(founders, list_bootstrap_flags(options), timeout)
            self._directory.save_state(self.state)
        except BaseException:
            # No client has seen the token yet, so there is no data to keep. The logs remain.
            while True:
                with suppress(KeyboardInterrupt):  # No command could use or delete a remainder.
                    self.close()
                    self._directory.delete_cluster(self.state)
                    break
            raise
        self._start_peers(peers[len(founders) :], timeout, is_new_ring=bool(founders))

    def _provision_peers(self, peer_count: int, seeds: Sequence[str]) -> list[ClusterPeer]:
        peers = provision_peers(self._directory, self.state, peer_count, self._reservations, seeds)
        self.state.peers += peers
        return peers

    def _start_peers(
        self, peers: Sequence[ClusterPeer], timeout: float, *, is_new_ring: bool = False
    ) -> None:
        # A peer may hold data as soon as it runs, so it is recorded even if a later fork fails.
        try:
            self._fork_peers(peers)
        finally:
            with _defer_interrupts():
                self._directory.save_state(self.state)
                if self._is_background and not is_new_ring:
                    self.detach()
        wait_until_listening(peers, timeout)

    def _fork_peers(self, peers: Sequence[ClusterPeer]) -> None:
        running_names = {peer.name for peer in _find_running_peers(peers)}
        for peer in peers:
            if peer.name not in running_names:
                arguments = peer.command[len(TOPICRING_COMMAND) :]
                peer.pid = self._get_fork_server().start_command(arguments, peer.log_file)

    def _bootstrap_ring(
        self, peers: Sequence[ClusterPeer], flags: list[str], timeout: float
    ) -> None:
        self._fork_peers(peers)
        wait_until_listening(peers, timeout)
        log_path = self._directory.bootstrap_log_path
        arguments = ["bootstrap", "--exchange-dir", self.state.exchange_dir]
        arguments += ["--timeout", str(timeout), *flags]
        arguments += [peer.address for peer in peers]
        if self._get_fork_server().run_command(arguments, str(log_path)) != 0:
            raise TopicringError(f"founding the ring failed; {describe_log(log_path)}")

    def _wait_until_ready(self, peers: Sequence[ClusterPeer], timeout: float) -> None:
        manifest = Authority.load(Path(self.state.exchange_dir)).manifest
        ring_peers = () if self.state.settings.seeds else self.state.peers
        wait_until_ready(peers, manifest, timeout, ring_peers)

    def _get_fork_server(self) -> ForkServer:
        if self._fork_server is None:
            command = [*TOPICRING_COMMAND, "cluster", "fork-server"]
            command += ["--data-dir", str(self._directory.path)]
            command += ["--exchange-dir", self.state.exchange_dir]
            if self._is_temporary:
                command.append("--temporary")
            self._directory.log_directory.mkdir(exist_ok=True)
            self._fork_server = ForkServer(
                command,
                self._directory.fork_server_log_path,
                self._reservations.get_file_descriptors(),
            )
        return self._fork_server


def stop_peers(peers: Iterable[ClusterPeer], grace_period: float = _STOP_TIMEOUT) -> int:
    """Stop the running peers, whoever started them, and return their number.

    Peers get SIGTERM, and SIGKILL after `grace_period` seconds; with 0, only SIGKILL.
    """
    processes = [process for peer in peers if (process := find_process(Path(peer.pid_file)))]
    if grace_period > 0:
        _signal_processes(processes, signal.SIGTERM)
        _signal_processes(processes, signal.SIGCONT)  # A paused peer handles no signal.
    _signal_processes(wait_for_exit(processes, grace_period), signal.SIGKILL)
    if running := wait_for_exit(processes, _STOP_TIMEOUT):
        pids = [process.pid for process in running]
        raise TopicringError(f"processes {pids} are still running after SIGKILL")
    return len(processes)


@contextmanager
def _defer_interrupts() -> Iterator[None]:
    """Run the handlers of stop signals after the block. A mask would not cover other threads."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    received: list[int] = []
    handlers = {
        number: signal.signal(number, lambda caught, _: received.append(caught))
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT)
        if is_main_thread and callable(signal.getsignal(number))
    }
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
        for caught in received:
            signal.raise_signal(caught)


def _signal_processes(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _find_running_peers(peers: Iterable[ClusterPeer]) -> list[ClusterPeer]:
    """Return the running peers, and update `pid` for those restarted by their `command`."""
    running_peers = []
    for peer in peers:
        if process := find_process(Path(peer.pid_file)):
            peer.pid = process.pid
            running_peers.append(peer)
    return running_peers
