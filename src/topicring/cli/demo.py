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
from topicring.cli.demo_data import Scenario, create_vector_scenario
from topicring.cli.demo_text_data import create_text_scenario
from topicring.cluster.launcher import DEFAULT_START_TIMEOUT, Launcher, stop_peers
from topicring.cluster.manifest import describe_fit
from topicring.cluster.state import ClusterDirectory, ClusterPeer, ClusterState
from topicring.model.api import QueryResponse
from topicring.model.errors import TopicringError
from topicring.oracle.distances import compute_distances, convert_to_stored
from topicring.server.compilation_log import print_compilation_log
from topicring.trust.authority import Authority

_PEER_COUNT = 15
_RESULT_COUNT = 20
# If the killed leader had not announced its last commit, a query waits for the next leader.
_QUERY_TIMEOUT = 15.0
_MODEL_TIMEOUT = 120.0


@click.command("demo")
@click.option("--keep", is_flag=True, help="Leave the peers running, and print commands to try.")
@click.option("--text", "uses_text", is_flag=True, help="Search in words. It downloads a model.")
def run_demo(keep: bool, uses_text: bool) -> None:
    """Start a local exchange, query it, and kill 2 replicas.

    Fits an exchange of 15 peer processes to a sample, loads titled topics, asks for the 20 nearest
    to one topic, kills 2 replicas of the range that holds the nearest, and asks again through
    another peer. Both answers are verified against brute force.

    \b
    Examples:
      topicring demo --keep
      topicring demo --text --keep
    """
    scenario = create_text_scenario() if uses_text else create_vector_scenario()
    directory = ClusterDirectory(Path(tempfile.mkdtemp(prefix="topicring-demo-")))
    launcher = Launcher(directory, is_temporary=not keep)
    with closing(launcher), print_compilation_log(sys.stderr):
        _print_heading(f"1. Starting {_PEER_COUNT} peer processes")
        start_time = time.perf_counter()
        launcher.start_cluster(_PEER_COUNT, scenario.cluster_options, DEFAULT_START_TIMEOUT)
        click.echo(describe_fit(Authority.load(Path(launcher.state.exchange_dir)).manifest))
        click.echo(f"Ready after {time.perf_counter() - start_time:.1f} s.")
        nearest_id = _run_scenario(launcher.state, scenario)
        if keep:
            _print_heading("6. Restarting the killed peers")
            launcher.start_cluster(_PEER_COUNT, scenario.cluster_options, DEFAULT_START_TIMEOUT)
            launcher.detach()
            _print_next_commands(directory, launcher.state, scenario, nearest_id)


def _run_scenario(state: ClusterState, scenario: Scenario) -> str:
    """Load, query, kill and query again. Return the id of the nearest descriptor."""
    catalog = scenario.catalog
    _print_heading(f"2. Registering {len(catalog.sources):,} synthetic data sources")
    ids = _register_catalog(state, scenario)

    _print_heading(f"3. Querying the {_RESULT_COUNT} nearest to: {scenario.topic_name}")
    hits = _run_verified_query(state.peers[0], scenario, ids).results
    width = max(len(hit.metadata["title"]) for hit in hits)
    for rank, hit in enumerate(hits, start=1):
        click.echo(f"{rank:>3}  {hit.distance:.4f}  {hit.metadata['title']:<{width}}  {hit.source}")

    _print_heading("4. Killing 2 replicas of the range that holds the nearest result")
    killed_peers = _kill_replicas(state, hits[0].id)

    _print_heading("5. Querying again at once, through another peer")
    second_peer = next(peer for peer in reversed(state.peers) if peer not in killed_peers)
    _run_verified_query(second_peer, scenario, ids)
    return hits[0].id


def _register_catalog(state: ClusterState, scenario: Scenario) -> list[str]:
    catalog, urls = scenario.catalog, [peer.url for peer in state.peers]
    start_time = time.perf_counter()
    with Client(urls, token=state.token, topic_space=scenario.topic_space) as client:
        descriptor_ids = client.register_many(catalog.vectors, catalog.sources, catalog.metadata)
    click.echo(f"Each is on at least 3 disks after {time.perf_counter() - start_time:.1f} s.")
    return descriptor_ids


def _search_by_brute_force(
    scenario: Scenario, descriptor_ids: list[str], vector: list[float]
) -> list[str]:
    rows = convert_to_stored(scenario.catalog.vectors, scenario.metric)
    [query] = convert_to_stored([vector], scenario.metric)
    distances = compute_distances(rows, query, scenario.metric).tolist()
    ranking = sorted(zip(distances, descriptor_ids, strict=True))
    return [descriptor_id for _, descriptor_id in ranking[:_RESULT_COUNT]]


def _run_verified_query(
    peer: ClusterPeer, scenario: Scenario, descriptor_ids: list[str]
) -> QueryResponse:
    with Client([peer.url]) as client:
        range_count = len(client.get_ring().ranges)
        if scenario.text:
            client.query(text="The first text loads the peer's model.", timeout=_MODEL_TIMEOUT)
        start_time = time.perf_counter()
        answer = client.query(
            scenario.vector,
            _RESULT_COUNT,
            text=scenario.text,
            allow_partial=False,
            timeout=_QUERY_TIMEOUT,
        )
        latency = time.perf_counter() - start_time
    click.echo(
        f"{peer.name} answered in {latency * 1000:.1f} ms; peers contacted: "
        f"{answer.stats.peers_contacted} of {_PEER_COUNT}; ranges searched: "
        f"{answer.stats.ranges_searched} of {range_count}."
    )
    vector = scenario.vector or answer.vector or []
    expected_ids = _search_by_brute_force(scenario, descriptor_ids, vector)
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


def _print_next_commands(
    directory: ClusterDirectory, state: ClusterState, scenario: Scenario, nearest_id: str
) -> None:
    url = state.peers[0].url
    program = (
        "topicring"
        if shutil.which("topicring")
        else shlex.join([sys.executable, "-m", "topicring"])
    )
    topic = f"--vector {','.join(map(str, scenario.vector or ()))}"
    if scenario.text:
        topic = f"--text {shlex.quote(scenario.text)}"
    click.echo(
        f"The exchange keeps running. Open {url} in a browser, or try:\n\n"
        f"  export TOPICRING_URL={url}\n"
        f"  export TOPICRING_TOKEN={state.token}\n"
        f"  {program} status\n"
        f"  {program} register {topic} --source https://data.example/mine\n"
        f"  {program} query {topic}\n"
        f"  {program} query --like {nearest_id}\n\n"
        "Stop it and delete its data with:\n\n"
        f"  {program} cluster down --delete --data-dir {shlex.quote(str(directory.path))}"
    )


def _print_heading(text: str) -> None:
    click.secho(f"\n{text}", bold=True)
