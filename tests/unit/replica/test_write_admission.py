"""Writes that wait for a link of 10 Mbit/s at their entry peer or relay."""

import asyncio

import pytest

from tests.support.simulation.interface import Shaper
from tests.support.transport import STORE, simulate
from topicring.model.errors import OverloadedError
from topicring.raft.core.window import INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES, SendWindow
from topicring.replica.writes.admission import MAX_PAUSE_FRACTION, Flow, WriteAdmission

BYTES_PER_SECOND = 1_250_000
HARVESTER, OTHER = Flow(1, b"harvester", True), Flow(1, b"other", True)


@simulate
async def test_link_is_shared_by_publishers_and_refuses_before_sending(fabric, a, b):
    await a.call(b)
    fabric.update_interface(a.host, uplink=Shaper(fabric.scheduler, BYTES_PER_SECOND))
    admission = WriteAdmission(a.endpoint, a.host.get_time)

    async def send_write(flow, byte_count):
        try:
            turn = await admission.acquire_turn(b.peer, flow, byte_count, 3.0)
        except OverloadedError:
            return 0
        request = bytes(byte_count), 0.0
        return await a.endpoint.call(b.peer, STORE, request, 1.0, on_sent=turn.mark_sent)

    async def send_writes(flow, byte_count, load_factor):
        tasks = []
        for _ in range(int(20 * load_factor * BYTES_PER_SECOND / byte_count)):
            tasks.append(asyncio.create_task(send_write(flow, byte_count)))
            await asyncio.sleep(byte_count / (load_factor * BYTES_PER_SECOND))
        return await asyncio.gather(*tasks)

    initial_bytes = fabric.byte_count
    large_writes, small_writes = await asyncio.gather(
        a.run_function(send_writes, HARVESTER, 250_000, 3.0),
        a.run_function(send_writes, OTHER, 10_000, 0.2),
    )
    saved_bytes = sum(large_writes + small_writes)
    assert all(small_writes)
    assert saved_bytes > 20 * BYTES_PER_SECOND
    assert fabric.byte_count - initial_bytes < 1.01 * saved_bytes
    assert not admission._queues


@simulate
async def test_refusal_of_a_leader_is_repeated_for_its_flow_only(fabric, a, b):
    admission = WriteAdmission(a.endpoint, a.host.get_time)
    admission.record_congestion(HARVESTER, 256 << 10, 10.0)
    with pytest.raises(OverloadedError):
        await admission.acquire_turn(b.peer, HARVESTER, 1000, 1.0)
    await admission.acquire_turn(b.peer, HARVESTER, 1000, 1.0, is_repeat=True)
    for flow in (OTHER, HARVESTER._replace(is_bulk=False), HARVESTER._replace(group_id=2)):
        await admission.acquire_turn(b.peer, flow, 1000, 1.0)
    await asyncio.sleep(11 * MAX_PAUSE_FRACTION)
    await admission.acquire_turn(b.peer, HARVESTER, 1000, 1.0)


def test_window_grows_only_by_what_has_been_in_flight():
    window = SendWindow(1.0, 1000)
    for _ in range(1000):
        window.record_delivery(10_000, 10_000, 0.001)
    assert window.max_bytes == INITIAL_WINDOW_BYTES
    for _ in range(6):
        window.record_delivery(window.max_bytes, window.max_bytes, 0.01)
    assert window.max_bytes == MAX_WINDOW_BYTES


def test_window_decays_only_while_it_is_unused():
    window = SendWindow(1.0, 1000)
    window.max_bytes = MAX_WINDOW_BYTES
    for now in range(60):
        window.record_use(MAX_WINDOW_BYTES // 2 * (now % 4 == 3 or not now), now)
    assert window.max_bytes == MAX_WINDOW_BYTES
    window.record_use(0, 100)
    assert window.max_bytes == INITIAL_WINDOW_BYTES
