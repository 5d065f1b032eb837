"""Settlement makes no unrelated write fail."""

import os

import pytest

from tests.support.client.scripted_replies import ScriptedShell
from tests.support.client.write_outcomes import DESCRIPTOR_ID, create_id_response, settle_writes
from topicring.client import procedures
from topicring.client.effects import HttpResponse
from topicring.client.errors import BulkWriteError
from topicring.client.sync_client import Client
from topicring.model.errors import OutcomeUnknownError, TooLargeError

PROXY_BODY_LIMIT = 1 << 16


def install_proxy(client, monkeypatch, status, is_refused):
    forward_request = client._transport.send_request

    def send_request(request):
        if is_refused(request.body or b""):
            return HttpResponse(status, b"<html>", is_direct=False)
        return forward_request(request)

    monkeypatch.setattr(client._transport, "send_request", send_request)


@pytest.mark.parametrize(
    "fields",
    [
        {"sources": ["s" * PROXY_BODY_LIMIT]},
        {"vectors": [[1] * PROXY_BODY_LIMIT]},
        {"publishers": ["p" * PROXY_BODY_LIMIT]},
        {"metadata": [{"title": "t" * PROXY_BODY_LIMIT}]},
    ],
    ids=",".join,
)
def test_row_above_proxy_limit_does_not_block_later_writes(server, monkeypatch, fields):
    with Client(server.url, server.token) as client:
        install_proxy(client, monkeypatch, 413, lambda body: len(body) > PROXY_BODY_LIMIT)
        with pytest.raises(TooLargeError):
            client.register([1, 2, 3], "s" * PROXY_BODY_LIMIT)
        with pytest.raises(BulkWriteError):
            client.register_many(**{"vectors": [[1, 2, 3]], "sources": ["s"], **fields})
        assert client.delete(client.register([1, 2, 3], "s"))
        client.settle_writes()


def test_source_that_a_proxy_forbids_does_not_block_other_sources(server, monkeypatch):
    with Client(server.url, server.token) as client:
        install_proxy(client, monkeypatch, 403, lambda body: b"../" in body)
        with pytest.raises(OutcomeUnknownError):
            client.register([1, 2, 3], "../data")
        assert client.get(client.register([1, 2, 3], "s")).source == "s"


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("is_finalized", [False, True])
def test_forked_child_does_not_cancel_running_write_of_parent(is_finalized):
    shell = ScriptedShell(create_id_response(prevented=True))
    deletion = procedures.delete_descriptor(shell.session, DESCRIPTOR_ID, None)
    next(deletion)
    if not (process_id := os.fork()):
        try:
            if is_finalized:  # As when the child's garbage collector frees the parent's task.
                deletion.close()
            settle_writes(shell)
        finally:
            os._exit(len(shell.requests))
    request_count = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    deletion.close()
    assert request_count == 0
