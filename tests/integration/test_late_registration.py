"""A registration that arrives after its timeout, and after `delete` or `sync`, on real peers."""

import json
import random
import time
import urllib.error
import urllib.request

import pytest

from tests.support.cluster_commands import run_command
from topicring import Client, LocalCluster
from topicring.model.request_id import format_request_id, generate_request_id
from topicring.trust.authority import Authority

HELD_DESCRIPTOR = {"vector": [0.5, 0.5], "source": "held"}


class OverdueRegistration:
    """Registers `HELD_DESCRIPTOR`, with a key from 60 s ago."""

    def __init__(self, url, token):
        key = format_request_id(generate_request_id(time.time() - 60, random.Random(0)))
        self._url, self._headers = url, {"Authorization": f"Bearer {token}", "Idempotency-Key": key}

    def send_request(self):
        """Return the code of its error, or None."""
        return self._post_body("", HELD_DESCRIPTOR).get("error", {}).get("code")

    def cancel_key(self):
        [result] = self._post_body("/ids", {"descriptors": [HELD_DESCRIPTOR]})["results"]
        assert self._post_body("/cancel", {"ids": [result["id"]]})["results"][0]["prevented"]

    def _post_body(self, path, body):
        url = f"{self._url}/v1/descriptors{path}?timeout_ms=30000"
        request = urllib.request.Request(url, json.dumps(body).encode(), self._headers)
        try:
            response = urllib.request.urlopen(request, timeout=60)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return json.load(response)


@pytest.mark.parametrize("selector", ["--source=held", "--publisher=lab"])
def test_overdue_registration_does_not_undo_a_delete_command(selector):
    with LocalCluster(peers=3, dimensions=2) as cluster, Client(cluster.urls[0]) as client:
        url, token = cluster.urls[0], Authority.load(cluster.exchange_dir).issue_token("lab")
        options = [f"--url={url}", f"--token={token}", "--timeout=30", "--yes"]
        run_command("delete", *options, selector)
        assert OverdueRegistration(url, token).send_request() == "request_expired"
        assert not list(client.list_descriptors(publisher="lab"))


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("old_sources", [["kept", "held"], ["kept"]], ids=["withdrawn", "absent"])
def test_overdue_registration_outlasts_one_sync_unless_cancelled(
    old_sources, is_cancelled, tmp_path
):
    """A write that never completed is concurrent with the `sync`, which deletes only by id."""
    path = tmp_path / "catalog.jsonl"
    path.write_text('{"source": "kept", "vector": [0.25, 0.25]}\n')
    with LocalCluster(peers=3, dimensions=2) as cluster:
        url, token = cluster.urls[0], Authority.load(cluster.exchange_dir).issue_token("lab")
        with Client(url, token=token) as client:

            def list_sources():
                return {
                    descriptor.source for descriptor in client.list_descriptors(publisher="lab")
                }

            client.register_many([[0.25, 0.25]] * len(old_sources), old_sources)
            registration = OverdueRegistration(url, token)
            if is_cancelled:
                registration.cancel_key()
            sync = "sync", path, f"--url={url}", f"--token={token}", "--max-delete=1"
            run_command(*sync)
            assert bool(registration.send_request()) == is_cancelled
            assert list_sources() == ({"kept"} if is_cancelled else {"kept", "held"})
            run_command(*sync)
            assert list_sources() == {"kept"}
