"""Settlement makes no unrelated write fail."""

import os

import pytest

from tests.unit.client.test_retry import REGISTERED, ScriptedShell
from tests.unit.client.test_write_outcomes import DESCRIPTOR_ID, create_id_response, settle_writes
from topicring.client import procedures
from topicring.client.effects import HttpResponse
from topicring.client.sync_client import Client
from topicring.model.errors import TooLargeError, TopicringError

PROXY_BODY_LIMIT = 1 << 20


@pytest.mark.xfail(strict=True, raises=TooLargeError, reason="the request for its id gets 413 too")
def test_row_above_proxy_limit_does_not_block_later_writes(monkeypatch):
    def send_request(request):
        if len(request.body) > PROXY_BODY_LIMIT:
            return HttpResponse(413, b"<html>")
        return REGISTERED if request.target.startswith("/v1/descriptors?") else create_id_response()

    with Client("http://127.0.0.1:1", "secret") as client:
        monkeypatch.setattr(client._transport, "send_request", send_request)
        with pytest.raises(TopicringError):
            client.register([1], "s" * PROXY_BODY_LIMIT)
        assert client.register([1], "valid") == "ab"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a child inherits `running_writes`")
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_does_not_cancel_running_write_of_parent():
    shell = ScriptedShell(create_id_response(prevented=True))
    deletion = procedures.delete_descriptor(shell.session, DESCRIPTOR_ID, None)
    next(deletion)
    if not (process_id := os.fork()):
        try:
            settle_writes(shell)
        finally:
            os._exit(len(shell.requests))
    request_count = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    deletion.close()
    assert request_count == 0
