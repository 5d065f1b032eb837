"""A registration that arrives after its timeout, and after a `delete` command, on real peers."""

import json
import random
import time
import urllib.error
import urllib.request

import pytest

from tests.integration.test_cluster_commands import run_command
from topicring import Client, LocalCluster
from topicring.model.request_id import format_request_id, generate_request_id
from topicring.trust.authority import Authority


@pytest.mark.parametrize("selector", ["--source=held", "--publisher=lab"])
def test_overdue_registration_does_not_undo_a_delete_command(selector):
    with LocalCluster(peers=3, dimensions=2) as cluster, Client(cluster.urls[0]) as client:
        url, token = cluster.urls[0], Authority.load(cluster.exchange_dir).issue_token("lab")
        request_id = generate_request_id(time.time() - 60, random.Random(0))
        held_request = urllib.request.Request(
            f"{url}/v1/descriptors?timeout_ms=30000",
            json.dumps({"vector": [0.5, 0.5], "source": "held"}).encode(),
            {"Authorization": f"Bearer {token}", "Idempotency-Key": format_request_id(request_id)},
        )
        options = [f"--url={url}", f"--token={token}", "--timeout=30", "--yes"]
        run_command("delete", *options, selector)
        try:
            urllib.request.urlopen(held_request, timeout=60).close()
        except urllib.error.HTTPError as error:
            with error:
                assert json.load(error)["error"]["code"] == "request_expired"
        assert not list(client.list_descriptors(publisher="lab"))
