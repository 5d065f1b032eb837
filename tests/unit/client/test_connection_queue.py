"""Calls of an `AsyncClient` that wait for one of a peer's connections."""

import asyncio
import socket
import threading
from unittest import mock

import aiohttp
import pytest

import topicring
from topicring import AsyncClient
from topicring.client import async_transport
from topicring.client.async_transport import AsyncTransport
from topicring.client.connection_slots import MAX_OPENING_CONNECTIONS
from topicring.server.http.server import HttpServer


@pytest.fixture(autouse=True)
def single_connection(monkeypatch):
    monkeypatch.setattr(async_transport, "MAX_CONNECTIONS_PER_PEER", 1)


@pytest.fixture
def silent_url():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


async def test_wait_for_a_connection_fails_no_attempt(server, monkeypatch):
    run_call, send_request, requests = HttpServer._run_call, AsyncTransport.send_request, []

    async def delay_call(*arguments):
        await asyncio.sleep(0.5)
        return await run_call(*arguments)

    async def record_request(transport, request):
        requests.append(request)
        return await send_request(transport, request)

    monkeypatch.setattr(HttpServer, "_run_call", delay_call)
    monkeypatch.setattr(AsyncTransport, "send_request", record_request)
    async with AsyncClient(server.url, timeout=20) as client:  # An attempt has 6 s.
        await asyncio.gather(*(client.get_status() for _ in range(8)))
    assert len(requests) == 8


async def test_waiting_calls_leave_a_silent_peer(server, silent_url):
    async with AsyncClient([silent_url, server.url]) as client:
        statuses = await asyncio.gather(*(client.get_status() for _ in range(20)))
    assert {status.name for status in statuses} == {"peer-0"}


async def test_wait_ends_at_the_deadline_and_a_cancellation_frees_the_connection(silent_url):
    async with AsyncClient(silent_url, "token") as client:
        for _ in range(2):
            holder = asyncio.create_task(client.get_status(timeout=600))
            await asyncio.sleep(0)
            with pytest.raises(topicring.UnavailableError, match="connections stayed in use"):
                await client.register([1, 2, 3], "s", timeout=0.2)
            holder.cancel()
            await asyncio.wait([holder])
        with pytest.raises(topicring.OutcomeUnknownError):
            await client.register([1, 2, 3], "s", timeout=1)


async def test_close_ends_the_calls_in_progress(server, monkeypatch):
    run_call, has_arrived, may_reply = HttpServer._run_call, threading.Event(), threading.Event()

    async def delay_call(*arguments):
        has_arrived.set()
        await asyncio.to_thread(may_reply.wait, 60)
        return await run_call(*arguments)

    async with AsyncClient(server.url, server.token) as client:
        await client.get_status()
        monkeypatch.setattr(HttpServer, "_run_call", delay_call)
        tasks = [asyncio.create_task(client.register([1, 2, 3], source)) for source in "ab"]
        assert await asyncio.to_thread(has_arrived.wait, 60)
        await client.close()
        may_reply.set()
        sent, waiting = await asyncio.gather(*tasks, return_exceptions=True)
        assert isinstance(sent, topicring.OutcomeUnknownError)
        assert isinstance(waiting, topicring.UnavailableError)
        assert [descriptor async for descriptor in client.list_descriptors(source="b")] == []


async def test_close_ends_calls_that_have_sent_no_request_yet(server):
    async with AsyncClient(server.url, server.token) as client:
        calls = [client.register([1, 2, 3], source) for source in "ab"]
        calls.append(client.register_many([[1, 2, 3]] * 2, ["c", "d"], batch_size=1))
        tasks = list(map(asyncio.create_task, calls))
        await asyncio.sleep(0)
        await client.close()
        _, single_error, bulk_error = await asyncio.gather(*tasks, return_exceptions=True)
        assert isinstance(single_error, topicring.UnavailableError)
        assert list(bulk_error.refused) == [0, 1]
        assert {descriptor.source async for descriptor in client.list_descriptors()} <= {"a"}


async def test_burst_opens_few_connections_at_a_time():
    writers, limit = [], MAX_OPENING_CONNECTIONS
    has_all_openings = asyncio.Event()

    def ignore_handshake(_, writer):
        writers.append(writer)
        if len(writers) == limit:
            has_all_openings.set()

    with (
        mock.patch.multiple(async_transport, MAX_CONNECTIONS_PER_PEER=256, CONNECT_TIMEOUT=600),
        mock.patch.object(aiohttp.TCPConnector, "connect", autospec=True) as connect,
    ):
        connect.side_effect = aiohttp.BaseConnector.connect
        async with await asyncio.start_server(ignore_handshake, "127.0.0.1", 0) as silent:
            url = f"https://127.0.0.1:{silent.sockets[0].getsockname()[1]}"
            async with AsyncClient(url, timeout=600) as client:
                tasks = [asyncio.create_task(client.get_status()) for _ in range(100)]
                await has_all_openings.wait()
                opening_count = connect.call_count
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
            for writer in writers:
                writer.close()
    assert opening_count == limit
