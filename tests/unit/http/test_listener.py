import asyncio
import contextlib
import socket

import pytest
import uvloop

from topicring.server.http.listener import MAX_ACCEPTS_PER_ITERATION, Listener


def test_burst_of_connections_is_accepted_in_few_iterations():
    transports, client_count = [], 3 * MAX_ACCEPTS_PER_ITERATION

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)
            transport.close()

    async def accept_burst(stack):
        listener = Listener(RecordingProtocol, None)
        address = "127.0.0.1", await listener.start("127.0.0.1", 0)
        for _ in range(client_count):
            stack.enter_context(socket.create_connection(address, 60))
        for _ in range(10):
            await asyncio.sleep(0)
        await listener.close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address, 60)

    with contextlib.ExitStack() as stack:
        uvloop.run(accept_burst(stack))
    assert len(transports) == client_count
