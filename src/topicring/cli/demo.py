"""The `demo` command."""

import shlex
import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import click

from topicring import Client
from topicring.cli.demo_data import AXIS_LABELS, Catalog, build_topic_vector, generate_catalog
from topicring.cluster.launcher import DEFAULT_START_TIMEOUT, Launcher, stop_peers
from topicring.cluster.manifest import describe_fit
from topicring.cluster.state import ClusterDirectory, ClusterPeer, ClusterState
from topicring.model.api import QueryResponse
from topicring.model.errors import TopicringError
from topicring.oracle.distances import compute_distances
from topicring.trust.authority import Authority

_PEER_COUNT = 15
_DESCRIPTOR_COUNT = 30_000
_SAMPLE_ROW_COUNT = 2000
_RESULT_COUNT = 20
_QUERY_WEIGHTS = {"ice": 0.9, "ocean": 0.7, "climate": 0.2, "imagery": 0.2}
_QUERY_VECTOR = build_topic_vector(_QUERY_WEIGHTS)


@click.command("demo")
@click.option("--keep", is_flag=True, help="Leave the peers running, and print commands to try.")
def run_demo(keep: bool) -> None:
    """Start a local exchange, query it, and kill 2 replicas.

    Fits an exchange of 15 peer processes to a sample, loads titled topics, asks for the 20 nearest
    to one topic, kills 2 replicas of the range that holds the nearest, and asks again through
    another peer. Both answers are verified against brute force.

    \b
    Example:
      topicring demo --keep
    """
    directory = ClusterDirectory(Path(tempfile.mkdtemp(prefix="topicring-demo-")))
    with closing(Launcher(directory, is_temporary=not keep)) as launcher:
        _print_heading(f"1. Starting {_PEER_COUNT} peer processes (a first run compiles kernels)")
        start_time = time.perf_counter()
        sample = generate_catalog(_SAMPLE_ROW_COUNT).vectors
        options = {
            "topic_space": "demo",
            "requires_topic_space": False,  # Its vectors are typed by hand, and have no model.
            "axis_labels": AXIS_LABELS,
            "sample": sample,
        }
        launcher.start_cluster(_PEER_COUNT, options, DEFAULT_START_TIMEOUT)
        click.echo(describe_fit(Authority.load(Path(launcher.state.exchange_dir)).manifest))
        click.echo(f"Ready after {time.perf_counter() - start_time:.1f} s.")
        nearest_id = _run_scenario(launcher.state)
        if keep:
            _print_heading("6. Restarting the killed peers")
            launcher.start_cluster(_PEER_COUNT, options, DEFAULT_START_TIMEOUT)
            launcher.detach()
            _print_next_commands(directory, launcher.state, nearest_id)


def _run_scenario(state: ClusterState) -> str:
    """Load, query, kill and query again. Return the id of the nearest descriptor."""
    _print_heading(f"2. Registering {_DESCRIPTOR_COUNT:,} synthetic data sources")
    catalog = generate_catalog(_DESCRIPTOR_COUNT)
    expected_ids = _search_by_brute_force(catalog, _register_catalog(state, catalog))

    topic = ", ".join(f"{label} {weight}" for label, weight in _QUERY_WEIGHTS.items())
    _print_heading(f"3. Querying the {_RESULT_COUNT} nearest to: {topic}")
    first_peer = state.peers[0]
    for rank, hit in enumerate(_run_verified_query(first_peer, expected_ids).results, start=1):
        click.echo(f"{rank:>3}  {hit.distance:.4f}  {hit.metadata['title']:<35} {hit.source}")

    _print_heading("4. Killing 2 replicas of the range that holds the nearest result")
    killed_peers = _kill_replicas(state, expected_ids[0])

    _print_heading("5. Querying again at once, through another peer")
    second_peer = next(peer for peer in reversed(state.peers) if peer not in killed_peers)
    _run_verified_query(second_peer, expected_ids)
    return expected_ids[0]


def _register_catalog(state: ClusterState, catalog: Catalog) -> list[str]:
    metadata = [{"title": title} for title in catalog.titles]
    start_time = time.perf_counter()
    with Client([peer.url for peer in state.peers], token=state.token) as client:
        descriptor_ids = client.register_many(catalog.vectors, catalog.sources, metadata=metadata)
    click.echo(f"Each is on at least 3 disks after {time.perf_counter() - start_time:.1f} s.")
    return descriptor_ids


def _search_by_brute_force(catalog: Catalog, descriptor_ids: list[str]) -> list[str]:
    distances = compute_distances(catalog.vectors, _QUERY_VECTOR, "l2").tolist()
    ranking = sorted(zip(distances, descriptor_ids, strict=True))
    return [descriptor_id for _, descriptor_id in ranking[:_RESULT_COUNT]]


def _run_verified_query(peer: ClusterPeer, expected_ids: list[str]) -> QueryResponse:
    with Client([peer.url]) as client:
        range_count = len(client.get_ring().ranges)
        start_time = time.perf_counter()
        answer = client.query(_QUERY_VECTOR, k=_RESULT_COUNT, allow_partial=False)
        latency = time.perf_counter() - start_time
    click.echo(
        f"{peer.name} answered in {latency * 1000:.1f} ms; peers contacted: "
        f"{answer.stats.peers_contacted} of {_PEER_COUNT}; ranges searched: "
        f"{answer.stats.ranges_searched} of {range_count}."
    )
    actual_ids = [hit.id for hit in answer.results]
    if actual_ids != expected_ids:
        raise TopicringError(f"brute force gives ids {expected_ids}, the answer has {actual_ids}")
    click.secho(f"Verified: all {_RESULT_COUNT} results match brute force, in order.", fg="green")
    return answer


def _kill_replicas(state: ClusterState, descriptor_id: str) -> list[ClusterPeer]:
    with Client([state.peers[0].url]) as client:
        ranges = client.get_ring().ranges
    owner = next(entry for entry in reversed(ranges) if entry.start <= descriptor_id)
    names = sorted(owner.voters, key=lambda name: name != owner.leader)[:2]
    peers = [peer for peer in state.peers if peer.name in names]
    stop_peers(peers, grace_period=0)
    for peer in peers:
        role = "leader" if peer.name == owner.leader else "voter"
        click.echo(f"Sent SIGKILL to {peer.name} ({role}, pid {peer.pid}).")
    return peers


def _print_next_commands(directory: ClusterDirectory, state: ClusterState, nearest_id: str) -> None:
    url = state.peers[0].url
    program = (
        "topicring"
        if shutil.which("topicring")
        else shlex.join([sys.executable, "-m", "topicring"])
    )
    vector = ",".join(map(str, _QUERY_VECTOR))
    click.echo(
        f"The exchange keeps running. Open {url} in a browser, or try:\n\n"
        f"  export TOPICRING_URL={url}\n"
        f"  export TOPICRING_TOKEN={state.token}\n"
        f"  {program} status\n"
        f"  {program} register --vector {vector} --source https://data.example/mine\n"
        f"  {program} query --vector {vector}\n"
        f"  {program} query --like {nearest_id}\n\n"
        "Stop it and delete its data with:\n\n"
        f"  {program} cluster down --delete --data-dir {shlex.quote(str(directory.path))}"
    )


def _print_heading(text: str) -> None:
    click.secho(f"\n{text}", bold=True)
