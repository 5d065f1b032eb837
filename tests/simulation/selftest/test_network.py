import asyncio

import pytest

from tests.support.simulation.interface import Shaper
from tests.support.simulation.network import Conditions, Fabric, Partition, SimulatedNetwork
from tests.support.simulation.selftest_harness import run_in_simulator, start_process

FRAMES = [bytes([index]) for index in range(200)]


class Recorder:
    def __init__(self, fabric, name):
        self.process = start_process(fabric.scheduler, name)
        self.network = SimulatedNetwork(fabric, self.process, f"{name}:1")
        self.frames = []
        self.is_closed = False

    def attach_connection(self, connection):
        self.connection = connection
        return self

    def handle_frame(self, frame):
        self.frames.append(frame)

    def handle_close(self):
        self.is_closed = True

    async def connect(self):
        attempt = self.network.connect("server:1", self.attach_connection)
        await self.process.run(asyncio.wait_for(attempt, 5))

    def send_frames(self):
        for frame in FRAMES:
            self.connection.send_frame(frame)


async def connect_pair(scheduler, **conditions):
    fabric = Fabric(scheduler, Conditions(**conditions))
    client, server = Recorder(fabric, "client"), Recorder(fabric, "server")
    await server.network.listen(server.attach_connection)
    await client.connect()
    await asyncio.sleep(1)
    return fabric, client, server


@run_in_simulator
async def test_stream_keeps_its_order_and_outlives_a_killed_sender(scheduler):
    fabric, client, server = await connect_pair(scheduler, packet_loss_rate=0.1, stall_rate=0.1)
    client.send_frames()
    client.process.kill()
    await asyncio.sleep(1)
    assert len(server.frames) < len(FRAMES)
    await asyncio.sleep(60)
    assert server.frames == FRAMES
    assert server.is_closed and not client.is_closed
    assert fabric.byte_count == client.network.sent_byte_count == len(FRAMES)


@run_in_simulator
async def test_unreliable_frames_are_lost_repeated_and_reordered(scheduler):
    _, client, server = await connect_pair(
        scheduler, frame_loss_rate=0.1, frame_duplication_rate=0.1, frame_reordering_rate=0.1
    )
    client.send_frames()
    await asyncio.sleep(5)
    first_copies = list(dict.fromkeys(server.frames))
    assert len(first_copies) < min(len(FRAMES), len(server.frames))
    assert first_copies != sorted(first_copies)


@run_in_simulator
async def test_one_way_partition_holds_frames_until_it_heals(scheduler):
    fabric, client, server = await connect_pair(scheduler)
    partition = Partition(frozenset(["client"]), blocks_inbound=False)
    fabric.add_partition(partition)
    client.send_frames()
    server.send_frames()
    with pytest.raises(TimeoutError):
        await client.connect()
    assert (client.frames, server.frames) == (FRAMES, [])
    fabric.remove_partition(partition)
    await asyncio.sleep(10)
    assert server.frames == FRAMES


@run_in_simulator
async def test_power_loss_is_silent_until_the_host_is_back(scheduler):
    _, client, server = await connect_pair(scheduler)
    server.process.host.power_off()
    client.send_frames()
    with pytest.raises(TimeoutError):
        await client.connect()
    assert not client.is_closed
    server.process.host.power_on()
    client.send_frames()
    await asyncio.sleep(1)
    assert client.is_closed
    with pytest.raises(ConnectionRefusedError):
        await client.connect()


@run_in_simulator
async def test_reset_closes_both_ends_and_loses_frames_in_flight(scheduler):
    _, client, server = await connect_pair(scheduler)
    client.send_frames()
    client.connection.reset()
    await asyncio.sleep(1)
    assert (server.frames, server.is_closed, client.is_closed) == ([], True, True)


@run_in_simulator
async def test_black_hole_delivers_neither_frames_nor_the_close(scheduler):
    _, client, server = await connect_pair(scheduler)
    server.connection.drop_all_traffic()
    client.send_frames()
    client.connection.close()
    await asyncio.sleep(100)
    assert (server.frames, server.is_closed) == ([], False)


@run_in_simulator
async def test_thin_uplink_is_shared_equally_by_its_connections(scheduler):
    fabric, client, server = await connect_pair(scheduler)
    fabric.update_interface(client.process.host, uplink=Shaper(scheduler, 100_000))
    large_frame = bytes(1_000_000)
    client.connection.send_frame(large_frame)
    await client.connect()
    client.connection.send_frame(b"small")
    await asyncio.sleep(9.5)
    assert server.frames == [b"small"]
    await asyncio.sleep(1)
    assert server.frames == [b"small", large_frame]


@run_in_simulator
async def test_large_frame_blocks_its_stream_behind_an_mtu_black_hole(scheduler):
    fabric, client, server = await connect_pair(scheduler)
    fabric.update_interface(server.process.host, max_frame_bytes=1400)
    frames = [b"first", bytes(1401), b"last"]
    for frame in frames:
        client.connection.send_frame(frame)
    await asyncio.sleep(100)
    assert server.frames == frames[:1]
    fabric.update_interface(server.process.host, max_frame_bytes=1500)
    await asyncio.sleep(10)
    assert server.frames == frames


@run_in_simulator
async def test_firewall_stops_new_and_idle_connections_but_not_active_ones(scheduler):
    fabric, client, server = await connect_pair(scheduler)
    fabric.update_interface(server.process.host, inbound_dials="drop", idle_timeout=10.0)
    with pytest.raises(TimeoutError):
        await client.connect()
    fabric.update_interface(server.process.host, inbound_dials="refuse")
    with pytest.raises(ConnectionRefusedError):
        await client.connect()
    for frame, idle_time in ((b"active", 9), (b"still active", 11), (b"idle", 1)):
        client.connection.send_frame(frame)
        await asyncio.sleep(idle_time)
    assert server.frames == [b"active", b"still active"]
