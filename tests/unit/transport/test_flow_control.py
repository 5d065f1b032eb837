"""Priorities, fragments and expiry on a link of 10 Mbit/s."""

import asyncio
import random

import pytest

from tests.support.simulation.interface import Shaper
from tests.support.transport import ECHO, PRIORITY_ECHO, STORE, simulate, start_node
from topicring.model.errors import OverloadedError
from topicring.protocol.method import Method, NoReplyError, NotSentError
from topicring.transport.backlog import MAX_UNSENT_BYTES, MIN_UNSENT_BYTES, adapt_unsent_limit
from topicring.transport.fragments import FragmentAssembler, build_fragment_header
from topicring.transport.frames import (
    FRAGMENT,
    HEADER,
    LAST_FRAGMENT,
    MAX_BODY_BYTES,
    MESSAGE,
    MIN_PROTOCOL_VERSION,
    ProtocolError,
    decode_header,
)

BYTES_PER_SECOND = 1_250_000
DOWNLOAD = Method(8, tuple[int, float], bytes)


async def limit_uplink(fabric, node, other):
    await node.call(other)
    other.received.clear()
    fabric.update_interface(node.host, uplink=Shaper(fabric.scheduler, BYTES_PER_SECOND))


def serve_downloads(node):
    node.endpoint.register(
        DOWNLOAD, lambda request, _: asyncio.sleep(request[1], bytes(request[0]))
    )


@simulate
async def test_priority_frames_pass_queued_requests_and_replies_in_order(fabric, a, b):
    await limit_uplink(fabric, a, b)
    serve_downloads(a)
    sizes = [4 << 20, *[1000] * 2000]
    calls = [b.call(a, DOWNLOAD, (size, 0.0), 60.0) for size in sizes]
    calls += [a.call(b, STORE, (bytes(size), 0.0), 60.0) for size in sizes]
    await asyncio.sleep(0.5)
    for _ in range(10):
        requests = [bytes([index]) * (1 + 20_000 * (index == 2)) for index in range(5)]
        await asyncio.gather(*(a.call(b, PRIORITY_ECHO, request, 0.25) for request in requests))
        assert b.received[-5:] == requests
        await b.call(a, PRIORITY_ECHO, b"", 0.25)
    assert a.endpoint.get_send_delay(b.peer) > 1
    results = await asyncio.gather(*calls)
    assert results == [*map(bytes, sizes), *sizes]
    assert not a.endpoint.get_backlogged_links()


@simulate
async def test_priority_frames_that_fill_the_link_do_not_starve_the_others(fabric, a, b):
    await limit_uplink(fabric, a, b)

    async def send_appends():
        for _ in range(50):
            await a.call(b, PRIORITY_ECHO, bytes(50_000), 5.0)

    appends = asyncio.gather(*(send_appends() for _ in range(4)))
    await asyncio.sleep(1)
    await asyncio.gather(
        b.call(a, ECHO, b"reply", 1.0), a.call(b, STORE, (bytes(200_000), 0.0), 1.0)
    )
    assert not appends.done()
    await appends


@simulate
async def test_small_calls_pass_a_large_one_which_still_arrives(fabric, a, b):
    await limit_uplink(fabric, a, b)
    large_call = a.call(b, STORE, (bytes(2 << 20), 0.0), 5.0)
    while not large_call.done():  # Their ids must not make that of the large call seem a replay.
        await asyncio.gather(*(a.call(b, ECHO, bytes(1000), 0.4) for _ in range(100)))
    assert await large_call == 2 << 20


@simulate
async def test_expired_requests_are_dropped_and_reported_as_unsent(fabric, a, b):
    await limit_uplink(fabric, a, b)
    rng = random.Random(1)
    requests = [rng.randbytes(rng.choice([500, 10_000, 300_000])) for _ in range(200)]
    calls = [a.call(b, ECHO, request, rng.uniform(0.1, 2.0)) for request in requests]
    results = await asyncio.gather(*calls, return_exceptions=True)
    await a.call(b, ECHO, b"", 0.25)
    await asyncio.sleep(30)
    unsent = [type(result) is NotSentError for result in results]
    assert 30 < sum(unsent) < 170
    assert unsent == [request not in b.received for request in requests]


@simulate
async def test_cancelled_request_is_dropped(fabric, a, b):
    await limit_uplink(fabric, a, b)

    async def cancel_call():
        call = a.endpoint.call(b.peer, ECHO, bytes(4 << 20), 60.0)
        await asyncio.sleep(0.5)
        call.cancel()

    await a.run_function(cancel_call)
    await asyncio.sleep(10)
    assert b.received == []
    assert a.endpoint.get_pending_count(b.peer) == 0
    assert b.endpoint.get_link("a")._assembler.byte_count == 0


@simulate
async def test_replies_of_expired_calls_are_dropped(fabric, a, b):
    await limit_uplink(fabric, a, b)
    serve_downloads(a)
    calls = [b.call(a, DOWNLOAD, (size, 0.0), 1.0) for size in [10_000, 1 << 20] * 20]
    calls.append(b.call(a, DOWNLOAD, (10 << 20, 1.5), 1.0))  # Its handler outlasts it.
    live_call = b.call(a, DOWNLOAD, (1 << 20, 0.5), 2.5)
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert sum(isinstance(result, NoReplyError) for result in results) >= 20
    await live_call
    assert not a.endpoint.get_backlogged_links()


@simulate
async def test_previous_release_gets_no_fragment_or_expiry(fabric, a, b):
    old = await start_node(fabric, "old", version=MIN_PROTOCOL_VERSION)
    await limit_uplink(fabric, a, old)
    link, kinds = old.endpoint.get_link("a"), set()

    class Recorder:
        handle_close = link.handle_close

        def handle_frame(self, frame):
            kinds.add(frame[0])
            link.handle_frame(frame)

    link._connection.set_receiver(Recorder())
    assert await a.call(old, STORE, (bytes(1 << 20), 0.0), 5.0) == 1 << 20
    with pytest.raises(NoReplyError):
        await a.call(old, STORE, (b"", 5.0), 1.0)
    await asyncio.sleep(1)
    assert max(kinds) < FRAGMENT


@simulate
async def test_relay_refuses_what_its_link_cannot_carry(fabric, a, b):
    target = await start_node(fabric, "target")
    await a.call(b)
    await limit_uplink(fabric, b, target)
    a.endpoint.set_router(lambda *_: b.peer)
    calls = []
    for _ in range(400):  # Three times the capacity.
        calls.append(a.call(target, STORE, (bytes(75_000), 0.0), 4.0))
        await asyncio.sleep(0.02)
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert set(map(type, results)) == {int, OverloadedError}
    assert results.count(75_000) > 125


def test_unsent_limit_follows_the_rate():
    assert adapt_unsent_limit(MAX_UNSENT_BYTES, 500_000, 0.5, is_empty=False) == 50_000
    assert adapt_unsent_limit(50_000, 10_000, 1.0, is_empty=False) == MIN_UNSENT_BYTES
    assert adapt_unsent_limit(50_000, 64_000, 0.001, is_empty=False) == 100_000
    assert adapt_unsent_limit(50_000, 50_000, 1.0, is_empty=True) == 100_000  # A late poll.


def add_fragment(assembler, kind, frame_key, offset, data):
    argument = decode_header(build_fragment_header(kind, frame_key, offset))[2]
    return assembler.add_fragment(kind, argument, data)


def test_frame_with_a_gap_is_not_delivered():
    assembler, header = FragmentAssembler(), HEADER.pack(MESSAGE, 3, 0)
    add_fragment(assembler, FRAGMENT, -1, 0, b"ab")
    assert add_fragment(assembler, LAST_FRAGMENT, -1, 4, header + b"ef") is None
    assert add_fragment(assembler, LAST_FRAGMENT, -2, 2, header + b"xy") is None
    assert add_fragment(assembler, LAST_FRAGMENT, -1, 2, header + b"cd") == header + b"abcd"


@pytest.mark.parametrize(
    ("kind", "data"),
    [
        (FRAGMENT, bytes(MAX_BODY_BYTES)),
        (LAST_FRAGMENT, b"x"),
        (LAST_FRAGMENT, HEADER.pack(LAST_FRAGMENT, 0, 0)),
    ],
    ids=["too large", "no header", "nested"],
)
def test_malformed_fragment_is_a_protocol_error(kind, data):
    assembler = FragmentAssembler()
    add_fragment(assembler, FRAGMENT, 1, 0, b"a")
    with pytest.raises(ProtocolError):
        add_fragment(assembler, kind, 1, 1, data)
