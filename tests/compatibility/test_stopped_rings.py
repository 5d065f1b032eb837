"""A ring that an earlier release has run and stopped starts whole, without an operator."""

import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from tests.support.faults.exchange import CONDITION_TIMEOUT, get_loopback_host
from tests.support.releases import PREVIOUS_RELEASE, RELEASE_COMMITS, get_release_python
from topicring import Client, InvalidRequestError, OverloadedError, TopicringError

REFUSALS = {  # By whether the entry peer is upgraded.
    True: (InvalidRequestError, "upgrade that peer"),
    False: (OverloadedError, r"replicas of range .* are overloaded"),
}
ROW_COUNT = 3000
VECTORS = np.random.default_rng(0).random((ROW_COUNT + 1, 16), np.float32)


def run_command(python, *arguments):
    command = [python, "-P", "-m", "topicring", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def write_catalog(path, indices):
    rows = (
        {"source": f"https://data.test/{i}", "vector": VECTORS[i].tolist(), "title": f"Snø {i}"}
        for i in indices
    )
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def build_client_options(state):
    return "--url", state["peers"][0]["url"], "--token", state["token"]


def create_stopped_ring(python, directory, peer_count):
    """Return the cluster's state, and the rows that its own release exported last."""
    options = "--data-dir", directory / "cluster"
    host = get_loopback_host()
    run_command(python, "cluster", "up", "--peers", peer_count, "--listen-host", host, *options)
    try:
        state = json.loads((directory / "cluster" / "cluster.json").read_text())
        catalog = write_catalog(directory / "catalog.jsonl", range(ROW_COUNT))
        run_command(python, "import", catalog, *build_client_options(state))
        return state, export_rows(python, state, directory / "before.jsonl")
    finally:
        run_command(python, "cluster", "down", *options)


def export_rows(python, state, path):
    run_command(python, "export", "--output", path, "--url", state["peers"][0]["url"])
    rows = map(json.loads, path.read_text().splitlines())
    fields = "source", "vector", "metadata"
    return {row["id"]: [row[name] for name in fields] for row in rows if "id" in row}


@contextlib.contextmanager
def start_peers(state):
    """Run each peer's own command line on this code, as a service manager would."""
    with contextlib.ExitStack() as resources:
        for peer in state["peers"]:
            log_file = resources.enter_context(Path(peer["log_file"]).open("ab"))
            command = [sys.executable, *peer["command"][1:]]
            process = resources.enter_context(subprocess.Popen(command, stderr=log_file))
            resources.callback(process.terminate)
        deadline = time.monotonic() + CONDITION_TIMEOUT
        while not all(is_ready(peer["url"]) for peer in state["peers"]):
            assert time.monotonic() < deadline, "a peer did not become ready"
            time.sleep(0.5)
        yield


def is_ready(url):
    with contextlib.suppress(TopicringError), Client(url, timeout=1.0) as client:
        return client.get_status().ready


@pytest.mark.parametrize("peer_count", [3, 10])
@pytest.mark.parametrize("release", RELEASE_COMMITS)
def test_stopped_ring_starts_with_every_descriptor(tmp_path, release, peer_count):
    python = get_release_python(release)
    state, expected = create_stopped_ring(python, tmp_path, peer_count)
    assert len(expected) == ROW_COUNT
    with start_peers(state):
        assert export_rows(sys.executable, state, tmp_path / "after.jsonl") == expected
        # The commands of the previous release work with the upgraded peers.
        client_python = python if release == PREVIOUS_RELEASE else sys.executable
        catalog = write_catalog(tmp_path / "added.jsonl", [ROW_COUNT])
        run_command(client_python, "import", catalog, *build_client_options(state))
        rows = export_rows(client_python, state, tmp_path / "last.jsonl")
        assert len(rows) == ROW_COUNT + 1 and rows.items() > expected.items()


@pytest.mark.parametrize("is_entry_upgraded", [True, False])
def test_two_releases_answer_only_the_filters_on_which_they_agree(tmp_path, is_entry_upgraded):
    """Only the entry peer has its release, so one of the two ranges has only the other."""
    python = get_release_python(PREVIOUS_RELEASE)
    state, _ = create_stopped_ring(python, tmp_path, 10)
    entry, others = state["peers"][:1], state["peers"][1:]
    with contextlib.ExitStack() as resources:
        for peer in others if is_entry_upgraded else entry:
            process = subprocess.Popen([python, *peer["command"][1:]], stderr=subprocess.DEVNULL)
            resources.enter_context(process)
            resources.callback(process.terminate)
        resources.enter_context(start_peers({"peers": entry if is_entry_upgraded else others}))
        client = resources.enter_context(Client(entry[0]["url"], timeout=CONDITION_TIMEOUT))
        options = {"k": 1000, "allow_partial": False, "fields": ["absent"]}
        deadline = time.monotonic() + CONDITION_TIMEOUT
        while not all(is_ready(peer["url"]) for peer in state["peers"]):
            assert time.monotonic() < deadline, "a peer did not become ready"
            time.sleep(0.5)
        utc_bound = {"metadata/title": {"gt": {"utc": "2024-01-01T00:00:00Z"}}}
        for conditions in (None, {"any_of": [utc_bound, {"metadata/title": {"prefix": "Sn"}}]}):
            single = client.query(VECTORS[0], filter=conditions, **options)
            [batched] = client.query_many(VECTORS[:1], filter=conditions, **options)
            assert single.results == batched.results and single.stats.ranges_searched == 2
            assert [hit.metadata for hit in single.results] == [{}] * 1000
        facets = client.count_facets(VECTORS[0], k=1000, facets=["publisher"], allow_partial=False)
        assert [item.count for item in facets.facets["publisher"]] == [1000]
        error_type, message = REFUSALS[is_entry_upgraded]
        for condition in ({"words": "snø"}, {"gt": {"time": "2024"}}):
            with pytest.raises(error_type, match=message):
                client.query(VECTORS[0], filter={"metadata.title": condition}, timeout=2, **options)
            assert client.query(VECTORS[0], **options).stats.ranges_searched == 2


def test_sync_works_against_a_ring_of_the_previous_release(tmp_path):
    python, options = get_release_python(PREVIOUS_RELEASE), ("--data-dir", tmp_path / "cluster")
    host = get_loopback_host()
    run_command(python, "cluster", "up", "--peers", 3, "--listen-host", host, *options)
    try:
        state = json.loads((tmp_path / "cluster" / "cluster.json").read_text())
        for indices, expected in ((range(100), (100, 0)), (range(2, 101), (1, 2))):
            catalog = write_catalog(tmp_path / "catalog.jsonl", indices)
            arguments = "sync", catalog, "--json", *build_client_options(state)
            report = json.loads(run_command(sys.executable, *arguments))
            assert (report["registered"], report["deleted"]) == expected
        assert len(export_rows(python, state, tmp_path / "after.jsonl")) == 99
    finally:
        run_command(python, "cluster", "down", *options)
