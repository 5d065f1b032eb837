"""What shows an operator lost peers and slow requests, on real processes."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect

from tests.support.browser import launch_browser
from tests.support.cluster_commands import run_command
from tests.support.host_processes import Gateway
from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.runtime.release import RELEASE_VERSION
from topicring.server.http.slow_requests import LINE_BURST, LINES_PER_SECOND, SLOW_REQUEST_MESSAGE

DASHBOARD_PATH = Path(__file__).parents[2] / "deploy" / "topicring.dashboard.json"
ROW_COUNT = 200


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(12, dimensions=2, group_size=6) as cluster:
        with Client(cluster.urls, cluster.token) as client:
            vectors = [[row / ROW_COUNT, row % 7 / 7] for row in range(ROW_COUNT)]
            client.register_many(vectors, [f"s{row}" for row in range(ROW_COUNT)])
        cluster.wait_until_ready()
        yield cluster


@pytest.fixture(scope="module")
def gateway(cluster, tmp_path_factory):
    gateway = Gateway(cluster, tmp_path_factory.mktemp("gateway"))
    try:
        wait_until(lambda: (fetch_status(gateway) or {}).get("ready"))
        yield gateway
    finally:
        gateway.process.kill()
        gateway.process.wait()


def fetch_ranges(peer):
    with Client(peer.url) as client:
        return client.get_ring().ranges


def fetch_peers(peer):
    with Client(peer.url, timeout=TIMEOUT) as client:
        return {listed.name: listed for listed in client.get_peers().peers}


def wait_for_states(peer, expected_states):
    def get_matching_peers():
        peers = fetch_peers(peer)
        states = {name: listed.state for name, listed in peers.items() if listed.state != "up"}
        return states == expected_states and peers

    return wait_until(get_matching_peers, interval=0.2)


def read_slow_requests(log_path):
    lines = Path(log_path).read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines if f'"{SLOW_REQUEST_MESSAGE}"' in line]


def send_query(peer, **options):
    body = json.dumps({"vector": [0.5, 0.5], "k": ROW_COUNT, **options}).encode()
    url = f"{peer.url}/v1/query?timeout_ms=60000"
    request = urllib.request.Request(url, body, {"X-Request-Id": "portal-7"})
    with urllib.request.urlopen(request, timeout=TIMEOUT) as response:
        return response.headers["X-Request-Id"], json.load(response)


def test_dashboard_uses_only_metrics_that_exist(cluster, tmp_path):
    send_query(cluster.peers[0])
    with urllib.request.urlopen(f"{cluster.urls[0]}/metrics", timeout=TIMEOUT) as response:
        text = response.read().decode()
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel["targets"]]
    names = set(re.findall(r"(?:topicring|process)_\w+", " ".join(expressions)))
    assert len(names) > 15
    assert names <= set(re.findall(r"^(?:# TYPE )?(\w+)", text, re.MULTILINE))
    if shutil.which("promtool"):
        rules = [
            {"record": f"panel_{index}", "expr": expression.replace("$__rate_interval", "1m")}
            for index, expression in enumerate(expressions)
        ]
        rules_path = tmp_path / "rules.yml"
        rules_path.write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
        subprocess.run(["promtool", "check", "rules", rules_path], check=True)


def test_log_and_explain_name_the_paused_range(cluster):
    own, paused = fetch_ranges(cluster.peers[0])
    entry, paused_names = cluster.get_peer(own.leader), paused.voters + paused.learners

    def send_signal(number):
        for name in paused_names:
            os.kill(cluster.get_peer(name).pid, number)

    for options in ({}, {"explain": True}):
        send_signal(signal.SIGSTOP)
        threading.Timer(1.0, send_signal, [signal.SIGCONT]).start()
        request_id, answer = send_query(entry, **options)
        if request_id is None:
            pytest.skip("the machine was too slow to send the query during the pause")
        [line] = wait_until(
            lambda key=request_id: [
                record
                for record in read_slow_requests(entry.log_file)
                if record["request_id"] == key
            ]
        )
        assert (line["operation"], line["status"]) == ("query", 200)
        assert (line["client_request_id"], line["peer"]) == ("portal-7", entry.name)
        calls = [call for call in line["calls"] if call["range"]["start"] == paused.start]
        assert calls and {call["peer"] for call in calls} <= set(paused_names)
        assert all(call["start_milliseconds"] <= line["milliseconds"] for call in calls)
    explained = {(call["peer"], call["round"]) for call in answer["stats"]["calls"]}
    assert explained >= {(call["peer"], call["round"]) for call in line["calls"]}


def test_slow_writes_batches_and_listings_are_logged_at_a_bounded_rate(cluster, gateway):
    start_time = time.monotonic()
    request_ids = [send_query(gateway)[0] for _ in range(5 * LINE_BURST)]
    max_count = LINE_BURST + LINES_PER_SECOND * (time.monotonic() - start_time)
    assert all(request_ids[:LINE_BURST]) and sum(map(bool, request_ids)) <= max_count
    with Client(gateway.url, cluster.token) as client:
        client.get(client.register([0.1, 0.1], "slow"))
        list(client.query_many([[0.1, 0.1], [0.9, 0.9]]))

    def get_last_lines():
        lines = {line["operation"]: line for line in read_slow_requests(gateway.log_path)}
        return "query_batch" in lines and lines

    lines = wait_until(get_last_lines)
    assert len(lines) == 4 and all(line["calls"] for line in lines.values())
    assert lines["register"]["idempotency_key"]
    assert cluster.token not in gateway.log_path.read_text()


def test_status_does_not_trust_the_record_of_a_killed_group(cluster):
    own, killed = fetch_ranges(cluster.peers[-1])
    observer = cluster.get_peer(own.leader)
    for name in killed.voters + killed.learners:
        cluster.kill_peer(name)
    with Client(observer.url, timeout=TIMEOUT) as client:
        wait_until(lambda: killed.group in client.get_peers().silent_groups, interval=0.2)
    status = json.loads(run_command("status", "--json", "--url", observer.url).stdout)
    entry = status["ring"]["ranges"][1]
    assert (entry["leader"], entry["healthy_voters"], entry["under_replicated"]) == (None, [], True)
    assert set(killed.voters) <= set(status["down_peers"])
    for name in killed.voters + killed.learners:
        cluster.start_peer(name)
    cluster.wait_until_ready()


def test_lost_peers_stay_listed_on_later_and_restarted_peers(cluster, gateway):
    first, second = fetch_ranges(cluster.peers[0])
    observer, killed_name = cluster.get_peer(first.leader), second.leader
    wait_until(lambda: "gateway" in fetch_peers(observer), interval=0.2)
    peers = wait_for_states(observer, {})
    assert len(peers) == 13 and peers["gateway"].role == "gateway"
    assert {peer.version for peer in peers.values()} == {RELEASE_VERSION}

    cluster.kill_peer(killed_name)
    departed = cluster.get_peer(first.learners[0])
    for directory in (departed.data_dir, gateway.data_directory):
        run_command("leave", "--data-dir", directory)
    expected = {killed_name: "down", departed.name: "left", "gateway": "left"}
    peers = wait_for_states(observer, expected)
    assert all(time.time() - 600 < peers[name].last_seen <= time.time() for name in expected)
    assert re.search(rf"Down +{killed_name}\n", run_command("status", "--url", observer.url).stdout)
    output = run_command("peers", "--url", observer.url, "--state", "down").stdout
    assert [line.split()[:2] for line in output.splitlines()[1:]] == [[killed_name, "down"]]

    [added] = cluster.add_peers(1)
    cluster.stop_peer(observer.name)
    cluster.start_peer(observer.name)
    for peer in (added, observer):
        wait_for_states(peer, expected)
    with launch_browser() as browser:
        page = browser.new_page()
        page.goto(added.url)
        page.click("#peers summary")
        expect(page.locator("#peer-counts")).to_have_text("11 up, 1 down, 2 left")
        page.fill("#peer-filter", "down")
        expect(page.locator("#peer-rows td:first-child")).to_have_text([killed_name])
