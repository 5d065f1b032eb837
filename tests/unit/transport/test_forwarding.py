import asyncio

import pytest

from tests.support.transport import ECHO, simulate, start_node
from topicring.model.errors import OverloadedError, TopicringError
from topicring.protocol.method import Method, NoReplyError, NotSentError

REVERSE = Method(5, list[int], list[int], may_forward=True)
FAIL = Method(6, str, None, may_forward=True)


async def start_target(fabric, sender, *relays):
    """Return a node that `sender` reaches through `relays`, and the requests that it handles."""
    target, requests = await start_node(fabric, "target"), []

    def reverse_list(request, _):
        requests.append(request)
        return request[::-1]

    async def raise_error(name, _):
        await asyncio.sleep(10 * (name == "late"))
        raise {"overloaded": OverloadedError, "late": OverloadedError, "nested": NotSentError}[
            name
        ](name)

    target.endpoint.register(REVERSE, reverse_list)
    target.endpoint.register(FAIL, raise_error)
    for node, relay in zip((sender, *relays), relays, strict=False):
        node.endpoint.set_router(lambda *_, relay=relay: relay.peer)
    return target, requests


@simulate
async def test_forwarded_requests_open_no_link_to_their_target(fabric, a, b):
    target, requests = await start_target(fabric, a, b, await start_node(fabric, "c"))
    assert await a.call(target, REVERSE, [1, 2]) == [2, 1]
    await a.run_function(a.endpoint.send, target.peer, REVERSE, [3])
    await asyncio.sleep(1)
    assert requests == [[1, 2], [3]]
    assert [peer.name for peer in target.endpoint.get_connected_peers()] == ["c"]
    assert await a.call(target, ECHO) == b"ping" and a.endpoint.is_connected(target.peer)


@simulate
async def test_routing_loop_ends_with_a_dial(fabric, a, b):
    target, requests = await start_target(fabric, a, b, a)
    assert await a.call(target, REVERSE, [1, 2]) == [2, 1]
    assert len(requests) == 1


@simulate
async def test_forwarded_errors_say_whether_the_request_was_sent(fabric, a, b):
    target, _ = await start_target(fabric, a, b)
    for name, error_type in [
        ("overloaded", OverloadedError),
        ("nested", TopicringError),  # The handler ran, although a call of its own was not sent.
        ("late", NoReplyError),
    ]:
        with pytest.raises(TopicringError) as raised:
            await a.call(target, FAIL, name)
        assert raised.type is error_type
    assert a.endpoint.is_suspected(target.peer) and not a.endpoint.is_suspected(b.peer)
    await a.call(target, REVERSE, [])
    assert not a.endpoint.is_suspected(target.peer)
    target.process.kill()
    await asyncio.sleep(1)
    with pytest.raises(NotSentError):
        await a.call(target, REVERSE, [])
