"""Writes through a proxy that loses or repeats requests."""

import json

import pytest

from tests.support.client.scripted_replies import create_error
from topicring.client import settlement, source_deletion
from topicring.client.effects import HttpResponse
from topicring.model import errors
from topicring.server.http import connections

DESCRIPTOR_ID = "ab" * 48
EXPIRED = create_error(errors.RequestExpiredError)


def create_id_response(**fields):
    return HttpResponse(200, json.dumps({"results": [{"id": DESCRIPTOR_ID, **fields}]}).encode())


def settle_writes(shell):
    shell.run_procedure(settlement.settle_writes(shell.session, None))


def delete_source(shell):
    return shell.run_procedure(source_deletion.delete_source(shell.session, "s", None, None, None))


@pytest.fixture
def proxied_server(server, monkeypatch):
    """Reports the id of another connection, as a peer behind a proxy does."""
    monkeypatch.setattr(
        connections, "format_id_headers", lambda *_: b"Topicring-Connection: of the proxy\r\n"
    )
    return server
