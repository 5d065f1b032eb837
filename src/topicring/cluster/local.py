"""An exchange of real peer processes on this host, for tests, notebooks and experiments."""

import os
import tempfile
from pathlib import Path
from typing import Any, Self

from topicring.cluster.launcher import DEFAULT_START_TIMEOUT, Launcher, stop_peers
from topicring.cluster.state import ClusterDirectory, ClusterPeer
from topicring.model.errors import InvalidRequestError


class LocalCluster:
    """Starts `peers` peers, and returns once they are ready. They never outlive this process.

    Without `data_dir`, the cluster lives in a temporary directory that `close` deletes. With the
    `data_dir` of an earlier cluster, the same peers restart. `options` are manifest fields
    (`dimensions`, `metric`, `bounds`, `group_size`, `topic_space`, `axis_labels`), fields of
    `ClusterSettings`, an `encoder`, a `sample` (vectors, texts or a file) to fit to, or the
    `exchange_dir` of an existing exchange, with `first_ring` or `replace_ring` as for `cluster up`.
    A start fails after `timeout` seconds without progress.
    """

    def __init__(
        self,
        peers: int = 10,
        data_dir: str | os.PathLike[str] | None = None,
        *,
        timeout: float = DEFAULT_START_TIMEOUT,
        **options: Any,
    ) -> None:
        self._timeout = timeout
        self._is_temporary = data_dir is None
        path = Path(tempfile.mkdtemp(prefix="topicring-") if data_dir is None else data_dir)
        directory = ClusterDirectory(path)
        self.data_dir = directory.path
        self._launcher = Launcher(directory, is_temporary=self._is_temporary)
        try:
            self._launcher.start_cluster(peers, options, timeout)
        except BaseException:
            self._launcher.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def peers(self) -> list[ClusterPeer]:
        return list(self._launcher.state.peers)

    @property
    def urls(self) -> list[str]:
        return [peer.url for peer in self.peers]

    @property
    def token(self) -> str:
        """A publisher token."""
        return self._launcher.state.token

    @property
    def exchange_dir(self) -> Path:
        return Path(self._launcher.state.exchange_dir)

    def get_peer(self, name: str) -> ClusterPeer:
        for peer in self.peers:
            if peer.name == name:
                return peer
        raise InvalidRequestError(f"the cluster has no peer named {name!r}")

    def kill_peer(self, name: str) -> None:
        """Send SIGKILL to a peer, and wait for its exit."""
        stop_peers([self.get_peer(name)], grace_period=0)

    def stop_peer(self, name: str) -> None:
        """Send SIGTERM to a peer, and wait for its exit."""
        stop_peers([self.get_peer(name)])

    def start_peer(self, name: str) -> None:
        """Start a stopped peer, and wait until it listens. It may need others to become ready."""
        self._launcher.restart_peer(self.get_peer(name), self._timeout)

    def add_peers(self, count: int) -> list[ClusterPeer]:
        """Start `count` new peers, and return them once they are ready."""
        return self._launcher.add_peers(count, self._timeout)

    def wait_until_ready(self, timeout: float | None = None) -> None:
        """Wait until every running peer is ready and the ring has stopped splitting."""
        self._launcher.wait_for_running_peers(self._timeout if timeout is None else timeout)

    def close(self) -> None:
        """Stop every peer, and delete a temporary cluster."""
        try:
            self._launcher.load_added_peers()
            if self._is_temporary:
                stop_peers(self.peers, grace_period=0)
            else:
                stop_peers(self.peers)
        finally:
            self._launcher.close()
