"""The `cluster` commands, which run many peers on this host."""

import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, get_args

import click

from topicring.cli.interruption import (
    convert_stop_signals,
    ignore_signals_during_cleanup,
    report_interruption,
)
from topicring.cli.operator_options import (
    ADDRESS,
    DIRECTORY,
    SECONDS,
    add_cors_origin_option,
    add_exchange_directory_option,
    add_first_ring_option,
    add_manifest_options,
    add_replace_ring_option,
    select_given_options,
)
from topicring.cluster.fork_server import LOG_LINE_ID, serve_fork_requests
from topicring.cluster.launcher import DEFAULT_START_TIMEOUT, Launcher, stop_peers
from topicring.cluster.manifest import describe_fit
from topicring.cluster.state import ClusterDirectory
from topicring.model.read_policy import RadiusPrediction
from topicring.runtime.files import path_exists
from topicring.server.compilation_log import print_compilation_log
from topicring.server.forking import preload_peer_code
from topicring.trust.authority import Authority

_DEFAULT_PEER_COUNT = 10
_PRELOADED_MODULES = ("topicring.cli.serve", "topicring.cli.bootstrap")

_add_directory_option = click.option(
    "--data-dir",
    "directory",
    type=DIRECTORY,
    required=True,
    callback=lambda context, parameter, path: ClusterDirectory(path),
    help="Holds cluster.json, and the peers' data, credentials and logs.",
)
_add_timeout_option = click.option(
    "--timeout",
    type=SECONDS,
    default=DEFAULT_START_TIMEOUT,
    help="Fail if no further peer becomes ready for this many seconds.",
)


@contextmanager
def _open_launcher(directory: ClusterDirectory) -> Iterator[Launcher]:
    # As an exception, a signal lets the launcher record the peers that it has started.
    with (
        convert_stop_signals(),
        ignore_signals_during_cleanup(),
        print_compilation_log(sys.stderr),
        closing(Launcher(directory, is_background=True)) as launcher,
    ):
        try:
            yield launcher
        except BaseException:
            if launcher.has_detached:
                click.echo(
                    "The peers that have started keep running. `topicring cluster up` waits for "
                    "them again, and `topicring cluster down` stops the cluster.",
                    err=True,
                )
            raise
        launcher.detach()


@click.group("cluster")
def manage_cluster() -> None:
    """Run many peers on this host, in the background."""


@manage_cluster.command("up")
@click.option(
    "--peers", "peer_count", type=click.IntRange(min=1), help=f"[default: {_DEFAULT_PEER_COUNT}]"
)
@_add_directory_option
@add_manifest_options
@click.option(
    "--base-port",
    type=click.IntRange(1, 65_535),
    help="Peer i serves HTTP on this port + 2i, and peers on the next.  [default: free ports]",
)
@click.option("--exchange-dir", type=DIRECTORY, help="Use this exchange instead of creating one.")
@click.option(
    "--join", "seeds", type=ADDRESS, multiple=True, help="Join this peer's ring; do not found one."
)
@add_first_ring_option
@add_replace_ring_option
@click.option("--listen-host", help="The interface for all listeners.  [default: 127.0.0.1]")
@click.option("--advertise-host", help="How others reach this host.  [default: --listen-host]")
@click.option("--host", help="As for `serve`.")
@click.option("--region", help="As for `serve`.")
@click.option("--institution", help="As for `issue-peer`.")
@click.option(
    "--name-prefix",
    help="Peers are named PREFIX-000 and so on.  [default: peer; with --join, a random one]",
)
@click.option(
    "--behind-tls-proxy", "is_behind_tls_proxy", is_flag=True, default=None, help="As for `serve`."
)
@add_cors_origin_option
@click.option(
    "--radius-prediction", type=click.Choice(get_args(RadiusPrediction)), help="As for `serve`."
)
@click.option(
    "--quorum-reads", "uses_quorum_reads", is_flag=True, default=None, help="As for `serve`."
)
@_add_timeout_option
def start_cluster(
    peer_count: int | None, directory: ClusterDirectory, timeout: float, **options: Any
) -> None:
    """Start a cluster, or restart an existing one.

    Returns once every peer is ready. DATA_DIR/cluster.json then lists the peers' URLs, process ids
    and commands, and a publisher token. An existing cluster keeps its peers and its settings.

    \b
    Examples:
      topicring cluster up --peers 20 --data-dir my-cluster
      topicring cluster up --peers 8 --data-dir east --exchange-dir exchange --join west:20001 \\
          --listen-host 0.0.0.0 --advertise-host east --region east --name-prefix east
    """
    start_time = time.monotonic()
    with _open_launcher(directory) as launcher:
        given_options = select_given_options(options)
        launcher.start_cluster(peer_count or _DEFAULT_PEER_COUNT, given_options, timeout)
    peers = launcher.state.peers
    if "sample" in given_options and (
        description := describe_fit(Authority.load(Path(launcher.state.exchange_dir)).manifest)
    ):
        click.echo(description)
    if peer_count not in (None, len(peers)):
        click.echo(
            f"Ignored --peers {peer_count}: the existing cluster has {len(peers)} peers. "
            "`topicring cluster add` adds more.",
            err=True,
        )
    click.echo(
        f"{len(peers)} peers are ready after {time.monotonic() - start_time:.1f} s. "
        f"The first serves {peers[0].url}\nAll URLs and a token are in {directory.state_path}"
    )


@manage_cluster.command("add")
@click.option("--peers", "peer_count", type=click.IntRange(min=1), required=True)
@_add_directory_option
@_add_timeout_option
def add_peers(peer_count: int, directory: ClusterDirectory, timeout: float) -> None:
    """Start new peers in a running cluster.

    \b
    Example:
      topicring cluster add --peers 5 --data-dir my-cluster
    """
    with _open_launcher(directory) as launcher:
        peers = launcher.add_peers(peer_count, timeout)
    click.echo(f"{len(peers)} new peers are ready, and listed in {directory.state_path}")


@manage_cluster.command("down")
@_add_directory_option
@click.option("--delete", is_flag=True, help="Also delete all data, keys and logs of the cluster.")
@report_interruption(
    "The peers that were signalled continue to stop, and --delete may have deleted some files. "
    "Run the command again to finish."
)
def stop_cluster(directory: ClusterDirectory, delete: bool) -> None:
    """Stop all peers of a cluster. `cluster up` restarts them.

    \b
    Example:
      topicring cluster down --data-dir my-cluster
    """

    def report_wait() -> None:
        click.echo(f"Waiting for another command that uses {directory.path}.", err=True)

    if not path_exists(directory.path):  # A running `cluster up` writes cluster.json later.
        directory.check_exists()
    with directory.hold_lock(is_blocking=True, on_wait=report_wait):
        state = directory.load_state()
        stopped_count = stop_peers(state.peers)
        click.echo(f"Stopped {stopped_count} peers.")
        if delete:
            directory.delete_cluster_and_logs(state)
            click.echo(f"Deleted the cluster in {directory.path}")


@manage_cluster.command("fork-server", hidden=True)
@_add_directory_option
@add_exchange_directory_option
@click.option("--temporary", is_flag=True, help="Delete --data-dir on exit.")
@click.pass_context
def run_fork_server(
    context: click.Context, directory: ClusterDirectory, exchange_directory: Path, temporary: bool
) -> None:
    """Load the peer's code, and fork peers for the launcher that started this process."""
    with print_compilation_log(sys.stdout, f"{LOG_LINE_ID} "):
        preload_peer_code(Authority.load(exchange_directory).manifest, _PRELOADED_MODULES)
    root_command = context.find_root().command
    serve_fork_requests(lambda arguments: root_command.main(arguments, prog_name="topicring"))
    if temporary:
        directory.delete_tree()  # The owner cannot, if it was killed.
