"""A registration that arrives after its timeout, and after `delete` or `sync`, on real peers."""

import json
import random
import time
import urllib.error
import urllib.request

import pytest

from tests.integration.test_cluster_commands import run_command
from tests.open_bugs import mark_open_bug
from topicring import Client, LocalCluster
from topicring.model.request_id import format_request_id, generate_request_id
from topicring.trust.authority import Authority


def send_overdue_registration(url, token):
    """Register the source "held", with a key from 60 s ago."""
    request_id = generate_request_id(time.time() - 60, random.Random(0))
    held_request = urllib.request.Request(
        f"{url}/v1/descriptors?timeout_ms=30000",
        json.dumps({"vector": [0.5, 0.5], "source": "held"}).encode(),
        {"Authorization": f"Bearer {token}", "Idempotency-Key": format_request_id(request_id)},
    )
    try:
        urllib.request.urlopen(held_request, timeout=60).close()
    except urllib.error.HTTPError as error:
        with error:
            assert json.load(error)["error"]["code"] == "request_expired"


@pytest.mark.parametrize("selector", ["--source=held", "--publisher=lab"])
def test_overdue_registration_does_not_undo_a_delete_command(selector):
    with LocalCluster(peers=3, dimensions=2) as cluster, Client(cluster.urls[0]) as client:
        url, token = cluster.urls[0], Authority.load(cluster.exchange_dir).issue_token("lab")
        options = [f"--url={url}", f"--token={token}", "--timeout=30", "--yes"]
        run_command("delete", *options, selector)
        send_overdue_registration(url, token)
        assert not list(client.list_descriptors(publisher="lab"))


@mark_open_bug("8.205: sync records no source marker")
@pytest.mark.parametrize("old_sources", [["kept", "held"], ["kept"]], ids=["withdrawn", "absent"])
def test_overdue_registration_does_not_undo_a_sync(old_sources, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    path = tmp_path / "catalog.jsonl"
    path.write_text('{"source": "kept", "vector": [0.25, 0.25]}\n')
    with LocalCluster(peers=3, dimensions=2) as cluster:
        url, token = cluster.urls[0], Authority.load(cluster.exchange_dir).issue_token("lab")
        with Client(url, token=token) as client:
            client.register_many([[0.25, 0.25]] * len(old_sources), old_sources)
            run_command("sync", path, f"--url={url}", f"--token={token}", "--max-delete=1")
            send_overdue_registration(url, token)
            sources = [each.source for each in client.list_descriptors(publisher="lab")]
    assert sources == ["kept"], "open bug"
