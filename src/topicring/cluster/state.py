"""The layout of a cluster directory, and `cluster.json`, which describes its peers."""

import fcntl
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Literal

import msgspec

from topicring.model.errors import InvalidRequestError, TopicringError
from topicring.model.read_policy import RadiusPrediction
from topicring.runtime.files import list_paths, path_exists, write_private_file
from topicring.storage import watermark
from topicring.trust.credentials import Credentials


class ClusterSettings(msgspec.Struct, frozen=True, kw_only=True):
    """What all peers of one cluster directory share. Fixed when the cluster is created."""

    base_port: int | None = None  # Peer i gets base_port + 2i for HTTP, and the next for peers.
    listen_host: str = "127.0.0.1"
    advertise_host: str | None = None
    host: str | None = None
    region: str | None = None
    institution: str | None = None
    name_prefix: str = "peer"
    is_behind_tls_proxy: bool = False
    cors_origins: tuple[str, ...] = ()
    radius_prediction: RadiusPrediction | None = None
    uses_quorum_reads: bool = False
    seeds: tuple[str, ...] = ()  # If any, the peers join that ring instead of founding one.


class ClusterPeer(msgspec.Struct, kw_only=True):
    name: str
    url: str
    address: str  # Of the peer protocol.
    pid: int = 0  # Of the last start by the launcher.
    data_dir: str
    log_file: str
    pid_file: str
    command: list[str]

    def find_watermark_path(self) -> Path:
        return find_watermark_path(Path(self.command[self.command.index("--credentials") + 1]))


def find_watermark_path(credentials_path: Path) -> Path:
    """Return where the peer with these credentials keeps its watermark by default."""
    credentials = Credentials.load(credentials_path)
    return watermark.get_watermark_path(
        watermark.DEFAULT_RUNTIME_DIRECTORY, credentials.manifest.exchange_id, credentials.name
    )


class ClusterState(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    token: str
    exchange_dir: str
    owns_exchange: bool  # False if the exchange existed before the cluster.
    settings: ClusterSettings
    peers: list[ClusterPeer]


def _list_files(directory: Path, pattern: str) -> list[Path]:
    return list_paths(directory, pattern) if path_exists(directory) else []


class ClusterDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.state_path = self.path / "cluster.json"
        self.exchange_directory = self.path / "exchange"
        self.credentials_directory = self.path / "credentials"
        self.data_directory = self.path / "peers"
        self.log_directory = self.path / "logs"
        self.bootstrap_log_path = self.log_directory / "bootstrap.log"
        self.fork_server_log_path = self.log_directory / "fork-server.log"

    def check_exists(self) -> None:
        if not path_exists(self.state_path):
            raise InvalidRequestError(
                f"{self.path} holds no cluster; start one with `topicring cluster up`"
            )

    def load_state(self) -> ClusterState:
        self.check_exists()
        try:
            state = msgspec.json.decode(self.state_path.read_bytes(), type=ClusterState)
        except ValueError as error:
            raise InvalidRequestError(f"cannot read {self.state_path}: {error}") from error
        for peer in state.peers:
            # Paths are absolute, so a copy would start, stop or delete the original's peers.
            if Path(peer.data_dir).parent != self.data_directory:
                raise InvalidRequestError(
                    f"the cluster in {self.path} was created in {Path(peer.data_dir).parents[1]}, "
                    "and works only there"
                )
        return state

    def save_state(self, state: ClusterState) -> None:
        # Peers that have not been started are left out: a reader must never signal pid 0.
        state = msgspec.structs.replace(state, peers=[peer for peer in state.peers if peer.pid])
        write_private_file(self.state_path, msgspec.json.format(msgspec.json.encode(state)))

    @contextmanager
    def hold_lock(
        self, *, is_blocking: bool = False, on_wait: Callable[[], None] = lambda: None
    ) -> Iterator[None]:
        """Exclude other commands that start or stop this cluster's peers."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                if not is_blocking:
                    message = f"another command is starting or stopping peers in {self.path}"
                    raise TopicringError(message) from None
                on_wait()
                fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def check_unused(self, owns_exchange: bool) -> None:
        """Refuse to create a cluster over files that `delete_cluster` would later delete."""
        for path in self._list_owned_directories(owns_exchange):
            if path_exists(path):
                raise InvalidRequestError(
                    f"{path} exists but {self.state_path} does not; choose another directory"
                )

    def delete_cluster(self, state: ClusterState) -> None:
        """Delete all that a stopped cluster created, except its logs, and nothing else."""
        self._delete_watermarks()
        for path in self._list_owned_directories(state.owns_exchange):
            with suppress(FileNotFoundError):
                shutil.rmtree(path)
        self.state_path.unlink(
            missing_ok=True
        )  # Last, so that an interrupted call can be repeated.

    def delete_cluster_and_logs(self, state: ClusterState) -> None:
        """Also delete the directories that this leaves empty."""
        peer_log_paths = [Path(peer.log_file) for peer in state.peers]
        for path in (*peer_log_paths, self.bootstrap_log_path, self.fork_server_log_path):
            path.unlink(missing_ok=True)
        self.delete_cluster(state)
        for path in (self.log_directory, self.path):
            with suppress(OSError):
                path.rmdir()

    def delete_tree(self) -> None:
        """Delete a temporary cluster directory entirely."""
        self._delete_watermarks()
        shutil.rmtree(self.path, ignore_errors=True)

    def _list_owned_directories(self, owns_exchange: bool) -> list[Path]:
        paths = [self.credentials_directory, self.data_directory]
        return [*paths, self.exchange_directory] if owns_exchange else paths

    def _delete_watermarks(self) -> None:
        # Credentials list every peer, also one whose data directory was deleted.
        for credentials_path in _list_files(self.credentials_directory, "*.json"):
            # Damaged credentials must not prevent a deletion. A locked watermark belongs to a peer
            # of the same name in another cluster.
            with (
                suppress(InvalidRequestError, watermark.PeerRunningError),
                closing(watermark.WatermarkFile(find_watermark_path(credentials_path))) as file,
            ):
                file.delete()
