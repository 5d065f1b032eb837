"""A failure of a callback that all requests wait for is reported as critical, which ends a peer."""

import asyncio

import pytest

from topicring.runtime.scheduler import FairScheduler
from topicring.server.http.read_window import ReadWindow
from topicring.transport.calls import CallTable
from topicring.transport.expiry import ExpiryTimer


@pytest.mark.parametrize(
    "callback",
    [
        FairScheduler._grant_turn,
        ReadWindow._poll_connections,
        CallTable._expire_calls,
        ExpiryTimer._run_due_callbacks,
    ],
)
async def test_failure_is_critical(callback):
    loop = asyncio.get_running_loop()
    report, handler = loop.create_future(), loop.get_exception_handler()
    loop.set_exception_handler(lambda _, context: report.set_result(context))
    loop.call_later(0, callback, object())  # It has none of the attributes.
    context = await report
    loop.set_exception_handler(handler)
    assert context.get("is_critical") and isinstance(context["exception"], AttributeError)
    assert callback.__qualname__ in context["message"]
