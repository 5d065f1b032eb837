import asyncio
from unittest import mock

import pytest

from tests.support.simulation.interface import Shaper
from tests.support.simulation.network import Partition
from tests.support.transport import (
    BULK_ECHO,
    DELAY,
    SLEEP,
    STORE,
    simulate,
    start_node,
)
from topicring.model.manifest import Manifest
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.transport.channel import MAX_BACKOFF
from topicring.transport.frames import FINISH, MIN_PROTOCOL_VERSION
from topicring.transport.hello import DuplicateNameError, IncompatiblePeerError
from topicring.transport.link import Link
from topicring.transport.pool import CONNECT_TIMEOUT, IDLE_TIMEOUT, SWEEP_INTERVAL


@simulate
async def test_backoff_notices_a_restart_within_a_second(fabric, a, b):
    b.process.kill()
    for _ in range(100):
        with pytest.raises(NotSentError, match="refused"):
            await a.call(b)
        await asyncio.sleep(0.1)
    assert a.endpoint.is_suspected(b.peer)
    b = await start_node(fabric, "b")
    await asyncio.sleep(MAX_BACKOFF * 1.02)
    await a.call(b)
    assert not a.endpoint.is_suspected(b.peer)


@simulate
async def test_new_address_is_dialed_while_the_old_one_hangs(fabric, a, b):
    b.host.power_off()
    with pytest.raises(NotSentError, match="no link"):
        await a.call(b, timeout=0.5)
    moved = await start_node(fabric, "b", address="elsewhere:1")
    assert await a.call(moved, timeout=0.5) == b"ping"


@simulate
async def test_second_process_of_a_name_is_refused_while_the_first_one_answers(fabric, a, b):
    await b.call(a)
    link, errors = a.endpoint.get_link("b"), []
    clone = await start_node(fabric, "b", address="elsewhere:1")
    clone.endpoint.watch_duplicates(errors.append)
    with pytest.raises(NotSentError, match="another process runs as peer b, at b:1"):
        await clone.call(a)
    assert list(map(type, errors)) == [DuplicateNameError]
    await a.call(clone, BULK_ECHO)  # A dial that reaches the clone opens no link either.
    assert a.endpoint.get_link("b") is link and not clone.received

    b.process.pause()
    await asyncio.sleep(MAX_BACKOFF)
    await clone.call(a)
    assert a.endpoint.get_link("b").peer == clone.peer


@simulate
async def test_bulk_requests_take_the_link_for_calls_while_dials_fail(fabric, a, b):
    await a.call(b)
    fabric.update_interface(a.host, outbound_dials="drop")
    await a.call(b, BULK_ECHO)
    await asyncio.sleep(CONNECT_TIMEOUT)
    await a.call(b, BULK_ECHO, timeout=0.1)
    assert a.endpoint.has_diverted.is_set() and not a.endpoint.is_suspected(b.peer)

    fabric.update_interface(a.host, outbound_dials="pass")
    await asyncio.sleep(CONNECT_TIMEOUT + MAX_BACKOFF)
    await a.call(b, BULK_ECHO, timeout=0.1)
    await asyncio.sleep(1)
    assert len(a.network.connections) == 2


@simulate
async def test_link_stays_open_while_a_large_frame_makes_progress(fabric, a, b):
    b = await start_node(fabric, "old", version=MIN_PROTOCOL_VERSION)  # It gets no fragments.
    await a.call(b)
    fabric.update_interface(a.host, uplink=Shaper(fabric.scheduler, 50_000))
    call = a.call(b, request=bytes(1_000_000), timeout=30)
    with pytest.raises(NoReplyError):
        await b.call(a, timeout=1)  # The reply waits behind the frame, so `b` probes the link.
    assert len(await call) == 1_000_000


@simulate
async def test_slow_transfer_and_slow_handler_are_no_stall(fabric, a, b):
    await a.call(b)
    a.endpoint.watch_blocked_links(on_blocked := mock.Mock())
    fabric.update_interface(a.host, uplink=Shaper(fabric.scheduler, 20_000))
    assert await a.call(b, STORE, (bytes(200_000), 10.0), timeout=30) == 200_000
    on_blocked.assert_not_called()


@simulate
async def test_call_leaves_a_blocked_link_that_still_receives_frames(fabric, a, b):
    await a.call(b)
    a.endpoint.watch_blocked_links(on_blocked := mock.Mock())
    fabric.update_interface(b.host, max_frame_bytes=9000)
    call = a.call(b, STORE, (bytes(10_000), 0.0), timeout=30)
    for number in range(22):
        await b.send(a, number)
        await asyncio.sleep(0.1)
    assert isinstance(call.exception(), NoReplyError) and len(a.received) == 22
    on_blocked.assert_called_with(b.peer)
    assert a.endpoint.is_suspected(b.peer)
    with pytest.raises(NotSentError, match="stalled"):
        await a.call(b, STORE, (b"", 0.0))


@simulate
async def test_call_leaves_a_paused_peer_whose_link_works_again_later(fabric, a, b):
    await a.call(b)
    a.endpoint.watch_blocked_links(on_blocked := mock.Mock())
    b.process.pause()
    other_call = a.call(b, timeout=30)
    with pytest.raises(NoReplyError, match="no progress"):
        await asyncio.wait_for(a.call(b, STORE, (b"", 0.0), timeout=30), 2.2)
    on_blocked.assert_not_called()
    b.process.resume()
    assert await other_call == b"ping"
    await asyncio.sleep(0.1)
    assert await a.call(b, STORE, (b"row", 0.0)) == 3


@simulate
async def test_probe_fails_behind_an_mtu_black_hole(fabric, a, b):
    fabric.update_interface(b.host, max_frame_bytes=9000)
    await a.run_function(a.endpoint.identify, b.peer.address, 1.0)
    with pytest.raises(NotSentError, match="no answer"):
        await a.run_function(a.endpoint.probe_address, b.peer, 1.0)


@simulate
async def test_black_holed_link_is_replaced_under_one_way_traffic(fabric, a, b):
    await a.call(b)
    next(iter(a.network.connections)).drop_all_traffic()
    for number in range(20):
        await a.send(b, number)
        await asyncio.sleep(0.5)
    assert b.received[-3:] == [17, 18, 19]
    assert await b.call(a) == b"ping"
    await asyncio.sleep(1000)
    assert not b.network.connections


@simulate
async def test_simultaneous_dials_converge_on_one_link(fabric, a, b):
    await asyncio.gather(a.call(b), b.call(a))
    assert len(a.network.connections) == 2
    for _ in range(200):
        await asyncio.gather(a.call(b), b.call(a), asyncio.sleep(1))
    assert len(a.network.connections) == 1


@simulate
async def test_call_that_races_with_an_idle_close_succeeds(fabric, a, b):
    async def wait_for_frame(kind):
        is_sent = asyncio.Event()

        def observe_frame(link, frame, handle_frame=Link.handle_frame):
            handle_frame(link, frame)
            if frame[0] == kind:
                is_sent.set()

        with mock.patch.object(Link, "handle_frame", observe_frame):
            await is_sent.wait()

    await a.call(b)
    await wait_for_frame(FINISH)
    assert await asyncio.gather(a.call(b, SLEEP, 1.0), b.call(a, SLEEP, 1.0)) == [1.0, 1.0]
    await asyncio.sleep(300)
    assert not a.network.connections
    assert not a.endpoint.is_suspected(b.peer)
    assert not b.endpoint.is_suspected(a.peer)


@simulate
async def test_call_may_last_longer_than_the_idle_timeout(fabric, a, b):
    duration = 10 * IDLE_TIMEOUT
    assert await a.call(b, SLEEP, duration, timeout=2 * duration) == duration
    await asyncio.sleep(1)
    assert not a.network.connections and not b.network.connections


@simulate
async def test_finishing_link_closes_after_the_caller_loses_power(fabric, a, b):
    await a.run_function(
        a.endpoint.start_call, b.peer, SLEEP, 1000.0, 2000.0, lambda *_: None, None
    )
    await asyncio.sleep(1.5 * IDLE_TIMEOUT)
    assert b.endpoint.link_count == 1
    a.host.power_off()
    await asyncio.sleep(2 * IDLE_TIMEOUT)
    assert b.endpoint.link_count == 0


@simulate
async def test_pinned_link_stays_open_and_carries_no_frames(fabric, a, b):
    await a.run_function(a.endpoint.pin_links, {"b"})
    await b.run_function(b.endpoint.pin_links, {"a"})
    await a.run_function(a.endpoint.start_dial, b.peer)
    await asyncio.sleep(1000)
    assert fabric.frame_count == 2 + 2  # The hellos, and the acceptor's one ping.
    for local, remote in [(a, b), (b, a)]:
        assert local.endpoint.get_round_trip(remote.peer) == pytest.approx(2 * DELAY, rel=0.25)
    await a.run_function(a.endpoint.pin_links, set())
    await asyncio.sleep(IDLE_TIMEOUT - 1)
    assert a.endpoint.is_connected(b.peer)
    await asyncio.sleep(2 * SWEEP_INTERVAL)
    assert not a.network.connections


@simulate
async def test_unpinned_links_close_at_the_link_limit(fabric, a, b):
    await a.run_function(a.endpoint.pin_links, {"b"})
    await a.call(b)
    with mock.patch("topicring.transport.pool.MAX_LINK_COUNT", 20):
        for index in range(50):
            await (await start_node(fabric, f"peer-{index}")).call(a)
            await asyncio.sleep(0.2)
            assert a.endpoint.link_count == len(a.network.connections) <= 20
    assert a.endpoint.is_connected(b.peer)


@simulate
async def test_call_reaches_only_the_named_peer(fabric, a, b):
    b.process.kill()
    successor = await start_node(fabric, "c", address=b.peer.address)
    with pytest.raises(NotSentError, match="is c, not b"):
        await a.call(b)
    assert successor.received == []


@simulate
async def test_identify_reports_the_peer_or_what_differs(fabric, a, b):
    def identify_node(node):
        return a.run_function(a.endpoint.identify, node.peer.address, 1.0)

    await b.run_function(b.endpoint.set_ring_id, 7)
    hello = await identify_node(b)
    assert (hello.peer, hello.ring_id) == (b.peer, 7)
    assert (await identify_node(a)).peer == a.peer
    await a.run_function(a.endpoint.set_ring_id, 8)
    with pytest.raises(IncompatiblePeerError, match=f"ring id {7:016x}, not {8:016x}"):
        await identify_node(b)
    with pytest.raises(IncompatiblePeerError, match="manifest"):
        await identify_node(await start_node(fabric, "c", manifest=Manifest(exchange_id="other")))
    await asyncio.sleep(1)
    assert not a.network.connections and not b.network.connections


@simulate
async def test_open_link_closes_when_ring_ids_diverge(fabric, a, b):
    await a.call(b)
    await a.run_function(a.endpoint.set_ring_id, 1)
    await b.run_function(b.endpoint.set_ring_id, 2)
    await asyncio.sleep(1)
    with pytest.raises(NotSentError, match="ring id"):
        await a.call(b)


@simulate
async def test_frame_in_flight_from_another_ring_is_not_delivered(fabric, a, b):
    await a.run_function(a.endpoint.set_ring_id, 1)
    await a.call(b)
    b.received.clear()
    await a.send(b, 42)
    await b.run_function(b.endpoint.set_ring_id, 2)
    await asyncio.sleep(1)
    assert b.received == []


@simulate
async def test_revoked_peer_is_disconnected_and_refused(fabric, a, b):
    await a.call(b)
    await b.run_function(b.endpoint.set_revocations, lambda name, _: name == "a")
    await asyncio.sleep(1)
    for caller, callee in [(a, b), (b, a)]:
        with pytest.raises(NotSentError, match="a is revoked"):
            await caller.call(callee)


@simulate
async def test_requests_on_a_failed_link_do_not_arrive_after_a_partition(fabric, a, b):
    await a.call(b)
    partition = Partition(frozenset("a"))
    fabric.add_partition(partition)
    with pytest.raises(NoReplyError):
        await a.call(b, request=b"expired")
    await asyncio.sleep(10)
    fabric.remove_partition(partition)
    await asyncio.sleep(10)
    await a.call(b)
    assert b.received == [b"ping", b"ping"]
