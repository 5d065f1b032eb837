"""The real HTTP server in front of a fake peer, as fixtures."""

import contextlib
import functools
import http.client
import json
import re
from types import SimpleNamespace

import jsonschema
import pytest

from tests.support.fake_peer import FakePeer, serve_peer
from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority


class ServerHarness:
    """Sends requests, and checks every response against the server's own OpenAPI description."""

    def __init__(self, peer, port, token):
        self.peer = peer
        self.coordinator = peer.coordinator
        self.port = port
        self.url = f"http://127.0.0.1:{port}"
        self.token = token

    @functools.cached_property
    def openapi(self):
        return self._send_unchecked("GET", "/openapi.json", None, {}).body

    def send_request(self, method, target, body=None, token=None, headers=None):
        if isinstance(body, dict):
            body = json.dumps(body)
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        response = self._send_unchecked(method, target, body, headers)
        path = re.sub("[0-9a-f]{96}", "{id}", target.partition("?")[0])
        operation = self.openapi["paths"].get(path, {}).get(method.lower())
        if operation:
            content = operation["responses"][str(response.status)]["content"]
            schema = content[response.headers.get_content_type()].get("schema", {})
            schemas = {
                name: {**component, "additionalProperties": False}
                for name, component in self.openapi["components"]["schemas"].items()
            }
            validator = jsonschema.Draft202012Validator(
                {**schema, "components": {"schemas": schemas}}
            )
            validator.validate(response.body)
        return response

    def register_descriptor(self, vector, source="https://data.test/a", token=None, **metadata):
        body = {"vector": vector, "source": source, "metadata": metadata}
        return self.send_request("POST", "/v1/descriptors", body, token).body["id"]

    def _send_unchecked(self, method, target, body, headers):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            content = response.read().decode()
        if content and response.headers.get_content_type() == "application/json":
            content = json.loads(content)
        return SimpleNamespace(status=response.status, headers=response.headers, body=content)


@pytest.fixture(scope="session")
def authority(tmp_path_factory):
    manifest = Manifest(exchange_id="test", dimensions=3, axis_labels=("ice", "sea level", "wind"))
    return Authority.create(tmp_path_factory.mktemp("exchange"), manifest)


@pytest.fixture(scope="session")
def verifier(authority):
    return authority.issue_peer("peer-0").create_token_verifier()


@pytest.fixture
def server(authority, verifier):
    peer = FakePeer(authority.manifest)
    with serve_peer(peer, verifier) as port:
        yield ServerHarness(peer, port, authority.issue_token("alice"))
