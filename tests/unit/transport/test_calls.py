import asyncio

import msgspec
import pytest

from tests.support.transport import BULK_ECHO, ECHO, SLEEP, simulate, start_node
from topicring.model.errors import ForbiddenError, OverloadedError, TopicringError, UnavailableError
from topicring.protocol.method import Method, NoReplyError, NotSentError
from topicring.protocol.replica_messages import SEARCH, SearchRequest
from topicring.transport.dispatch import MAX_RUNNING_HANDLERS
from topicring.transport.frames import MAX_BODY_BYTES, REPLY
from topicring.transport.link import MAX_PENDING_CALLS


@simulate
async def test_one_link_serves_both_directions_and_bulk_has_its_own(fabric, a, b):
    assert await a.call(b, ECHO, b"there") == b"there"
    assert await b.call(a, SLEEP, 0.5) == 0.5
    assert len(a.network.connections) == 1
    assert await b.call(a, BULK_ECHO, b"bulk") == b"bulk"
    assert len(a.network.connections) == 2


@simulate
async def test_messages_arrive_in_order_across_the_dial(fabric, a, b):
    for number in range(50):
        await a.send(b, number)
        await asyncio.sleep(0.003)
    await asyncio.sleep(1)
    assert b.received == list(range(50))


@simulate
async def test_local_call_uses_no_network_and_runs_later(fabric, a, b):
    async def call_self():
        future = a.endpoint.call(a.peer, ECHO, b"self", 1.0)
        assert a.received == []
        return await future

    for _ in range(2):
        assert await a.run_function(call_self) == b"self"
        a.received.clear()
        await asyncio.sleep(1000)
    assert fabric.frame_count == 0


@simulate
async def test_callback_gets_each_result_once_and_after_start_call_returns(fabric, a, b):
    results = []

    def start_call(label, method, request, timeout):
        result_count = len(results)
        a.endpoint.start_call(
            b.peer, method, request, timeout, lambda *result: results.append(result), label
        )
        assert len(results) == result_count

    await a.run_function(start_call, "expired in the queue", ECHO, b"unsent", 0.001)
    await a.run_function(start_call, "reply", ECHO, b"sent", 1.0)
    await a.run_function(start_call, "error", Method(9, bytes, bytes), b"", 1.0)
    await a.run_function(start_call, "timeout", SLEEP, 2.0, 1.0)
    await asyncio.sleep(5)
    await a.run_function(a.endpoint.close)
    await a.run_function(start_call, "closed", ECHO, b"", 1.0)
    await asyncio.sleep(5)
    assert b.received == [b"sent"]
    assert [(label, type(result)) for label, result in results] == [
        ("expired in the queue", NotSentError),
        ("reply", bytes),
        ("error", UnavailableError),
        ("timeout", NoReplyError),
        ("closed", NotSentError),
    ]


@simulate
async def test_invalid_replies_fail_the_call(fabric, a, b):
    b.endpoint.register(Method(9, int, bytes), lambda byte_count, sender: bytes(byte_count))
    with pytest.raises(TopicringError, match="the limit is"):
        await a.call(b, Method(9, int, bytes), MAX_BODY_BYTES)
    assert a.endpoint.is_connected(b.peer)
    with pytest.raises(NoReplyError, match="undecodable body"):
        await a.call(b, Method(9, int, float), 1)


@simulate
async def test_request_with_an_unknown_field_is_refused_and_keeps_the_link(fabric, a, b):
    class NextSearchRequest(SearchRequest):
        filter: str = ""

    b.endpoint.register(SEARCH, lambda request, sender: pytest.fail("the filter is ignored"))
    request = NextSearchRequest(b"", 1, 1.0, b"", b"", 1, 1, 1.0, filter="x")
    with pytest.raises(UnavailableError, match="cannot read this request"):
        await a.call(b, SEARCH, request)
    assert a.endpoint.is_connected(b.peer)


@simulate
async def test_errors_cross_by_code(fabric, a, b):
    def refuse_request(request, sender):
        raise ForbiddenError(f"not for {sender.peer.name}")

    async def refuse_later(request, sender):
        refuse_request(request, sender)

    for number, handler in [(8, refuse_request), (9, refuse_later)]:
        method = Method(number, bytes, bytes)
        with pytest.raises(UnavailableError, match="no handler"):
            await a.call(b, method)
        b.endpoint.register(method, handler)
        with pytest.raises(ForbiddenError, match="not for a"):
            await a.call(b, method)


@simulate
async def test_each_call_times_out_at_its_own_deadline(fabric, a, b):
    await a.call(b)
    started_at = a.host.get_time()
    calls = {timeout: a.call(b, SLEEP, 10.0, timeout) for timeout in (3.0, 0.5, 1.5)}
    for timeout in sorted(calls):
        with pytest.raises(NoReplyError, match="timed out"):
            await calls[timeout]
        assert a.host.get_time() - started_at == pytest.approx(timeout, abs=0.01)
        assert a.endpoint.is_suspected(b.peer)
        await asyncio.sleep(0.1)
        assert not a.endpoint.is_suspected(b.peer)
    assert a.endpoint.get_pending_count(b.peer) == 0


@simulate
async def test_cancelled_and_abandoned_calls_end_silently(fabric, a, b):
    def start_calls():
        a.endpoint.call(b.peer, SLEEP, 0.5, 2.0).cancel()
        a.endpoint.call(b.peer, SLEEP, 5.0, 1.0)

    await a.call(b)
    await a.run_function(start_calls)
    assert a.endpoint.get_pending_count(b.peer) == 2
    await asyncio.sleep(10)
    assert a.endpoint.get_pending_count(b.peer) == 0


@simulate
async def test_handler_runs_at_most_once_when_frames_repeat_and_reorder(fabric, a, b):
    await a.call(b, SLEEP, 0.0)
    fabric.conditions.frame_duplication_rate = fabric.conditions.frame_reordering_rate = 0.3
    requests = [b"%03d" % number for number in range(200)]
    replies = await asyncio.gather(*(a.call(b, ECHO, request, 5.0) for request in requests))
    assert replies == sorted(b.received) == requests


@simulate
async def test_pending_calls_and_running_handlers_are_bounded(fabric, a, b):
    def start_calls():
        for _ in range(max(MAX_PENDING_CALLS, MAX_RUNNING_HANDLERS)):
            a.endpoint.call(b.peer, SLEEP, 60.0, 1.0)

    await a.call(b)
    await a.run_function(start_calls)
    with pytest.raises(NotSentError, match="full"):
        await a.call(b)
    await asyncio.sleep(2)
    with pytest.raises(OverloadedError):
        await a.call(b, SLEEP, 0.0)
    assert await a.call(b, ECHO, b"other method") == b"other method"


@simulate
async def test_send_queue_is_bounded(fabric, a, b):
    await a.call(b)
    b.process.pause()
    calls = [a.call(b, ECHO, bytes(12 << 20)) for _ in range(4)]
    errors = await asyncio.gather(*calls, return_exceptions=True)
    assert list(map(type, errors)) == [NotSentError] * 4
    assert ["is full" in str(error) for error in errors] == [False] * 3 + [True]


@simulate
async def test_close_fails_calls_on_both_sides(fabric, a, b):
    await a.call(b)
    calls = [a.call(b, SLEEP, 50.0, 60.0), b.call(a, SLEEP, 50.0, 60.0)]
    await asyncio.sleep(1)
    await a.run_function(a.endpoint.close)
    errors = await asyncio.gather(*calls, a.call(b), return_exceptions=True)
    assert list(map(type, errors)) == [NoReplyError, NoReplyError, NotSentError]
    assert fabric.scheduler.now < 2


@simulate
async def test_third_peer_cannot_answer_a_call(fabric, a, b):
    c = await start_node(fabric, "c")
    await asyncio.gather(a.call(b), c.call(a))
    reply = a.call(b, SLEEP, 1.0)
    await asyncio.sleep(0.1)
    [call_id] = a.endpoint._pool.call_table.calls
    link = c.endpoint.get_link("a")
    await c.run_function(link.send_reply, REPLY, call_id, msgspec.msgpack.encode(2.0))
    assert await reply == 1.0
